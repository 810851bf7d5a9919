// The files and the clock of a spool in SQLite.
#include "base/file.h"
#include "gateway/core/input_codec.h"
#include "gateway/spool/request_search.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

class SqliteSpoolTest : public testing::SpoolFixture {
 protected:
  bool is_on_disk(std::string_view bytes) const {
    return std::ranges::any_of(std::filesystem::directory_iterator(directory_), [&](const auto& entry) {
      return read_file(entry.path(), 1 << 30)->find(bytes) != std::string::npos;
    });
  }

  std::string read_value(const std::string& query) {
    std::string value;
    run_in_transaction([&](Transaction& transaction) { value = transaction.query_rows(query).at(0)[0].bytes; });
    return value;
  }

  // Requests that were pending in the backup and have succeeded since then can no longer be evaluated.
  void expect_restore_to_mark_failures(const std::vector<std::string>& file_names) {
    const RequestRecord record = add_request({.delivery_context = "context"});
    spool_.reset();
    std::map<std::string, std::string> backup;
    for (const std::string& name : file_names) {
      backup[name] = *read_file(directory_ / name, 1 << 30);
    }
    reopen_spool();
    end_pending_requests();
    ASSERT_TRUE(spool_->run_maintenance().is_ok());
    spool_.reset();
    for (const auto& [name, contents] : backup) {
      ASSERT_TRUE(write_file_durably(directory_ / name, contents).is_ok());
    }
    reopen_spool();
    const RequestRecord later = add_request({.delivery_context = "later"});
    end_pending_requests(Error{ErrorCode::kNotFound, "the version is retired"});
    const Result<RequestRecord> failed = spool_->read_request(record.id);
    ASSERT_TRUE(failed.is_ok());
    EXPECT_EQ(failed->state, RequestState::kFailed);
    EXPECT_THAT(failed->error.message, HasSubstr("the version is retired; the spool may be a restored copy"));
    EXPECT_EQ(spool_->read_request(later.id)->error.message, "the version is retired");
    const bool has_current_watermark = file_names.size() == 1;  // It shows that the spool has lost events.
    EXPECT_EQ(*spool_->get_reports().release_all_holds(HoldCause::kPossibleReplay), has_current_watermark ? 1 : 0);
    const std::optional<LeasedReport> report = claim_report();
    EXPECT_EQ(report.value().record.id, later.id);
    EXPECT_FALSE(claim_report());
    EXPECT_EQ(spool_->get_reports().list_held_reports(std::nullopt, 10)->at(0).request_id, record.id);
    EXPECT_EQ(*spool_->get_reports().release_all_holds(), 0);
    EXPECT_TRUE(spool_->get_reports().release_hold(record.id).is_ok());
    EXPECT_EQ(claim_report().value().record.id, record.id);
  }
};

TEST_F(SqliteSpoolTest, FilesHoldNoPlaintextOrUnkeyedDigestAndDeletedValuesAreErased) {
  const NewRequest request =
      create_request({.delivery_context = "PatientID=4711-secret", .identity = {"accession", "instance", "name"}});
  const RequestRecord record = spool_->get_admission().add_request(request)->record;
  const std::string input = read_value("SELECT substr(input, 1, 24) FROM inputs");
  const std::string context = read_value("SELECT context FROM reports");
  const Buffer encoded = encode_input(record, generate_input(record));
  for (const std::string_view secret : std::initializer_list<std::string_view>{
           model::view_as_text(encoded).substr(32, 24), request.delivery_context, request.resend_key.key_digest,
           request.resend_key.instance_digest, request.resend_key.contents_digest}) {
    EXPECT_FALSE(is_on_disk(secret));
  }
  ASSERT_TRUE(is_on_disk(input));
  end_pending_requests();
  ASSERT_TRUE(spool_->run_maintenance().is_ok());
  EXPECT_FALSE(is_on_disk(input));
  ASSERT_TRUE(is_on_disk(context));
  ASSERT_TRUE(spool_->get_reports().mark_delivered(*claim_report()).is_ok());
  ASSERT_TRUE(spool_->run_maintenance().is_ok());
  EXPECT_FALSE(is_on_disk(context));
}

TEST_F(SqliteSpoolTest, ClockStepsDeleteNoResultFailNoRequestAndDelayNoReport) {
  const RequestRecord plain = add_request();
  add_request({.delivery_context = "context"});
  end_pending_requests();
  const RequestRecord pending = add_request();
  for (const auto step : {8 * 24h, -8 * 24h, -365 * 24h, 365 * 24h}) {
    database_time_ = database_time_.load() + step;
    ASSERT_TRUE(spool_->run_maintenance().is_ok());
    ASSERT_TRUE(spool_->exchange_work({})->stored_records.empty());
    ASSERT_TRUE(spool_->get_reports().mark_refused(claim_report().value(), "refused").is_ok());
    for (int second = 0; second < 5; ++second) {
      database_time_ = database_time_.load() + 1s;
      ASSERT_TRUE(spool_->run_maintenance().is_ok());
    }
  }
  EXPECT_TRUE(spool_->read_request(plain.id).is_ok());
  EXPECT_EQ(spool_->read_request(pending.id)->state, RequestState::kPending);
}

TEST_F(SqliteSpoolTest, RestoredDatabaseFileMarksAFailureThatMayContradictASuccess) {
  expect_restore_to_mark_failures({kSpoolFileName});
}

TEST_F(SqliteSpoolTest, RestoredDirectoryMarksAFailureThatMayContradictASuccess) {
  ASSERT_TRUE(spool_->run_maintenance().is_ok());
  expect_restore_to_mark_failures({kSpoolFileName, "spool.anchor", "spool.watermark", kDefaultKeyFileName});
}

TEST_F(SqliteSpoolTest, DowntimeAboveTheLimitHoldsNoReportAndOnlyMarksTheCanaries) {
  const RequestRecord record = add_request({.delivery_context = "context"});
  for (const bool is_above_limit : {false, true}) {
    spool_.reset();
    database_time_ = database_time_.load() + 10min + (is_above_limit ? 1s : -1s);
    reopen_spool();
    EXPECT_EQ(spool_->get_documents().read_restore_mark()->downtime.empty(), !is_above_limit);
  }
  end_pending_requests(Error{ErrorCode::kNotFound, "the version is retired"});
  EXPECT_EQ(spool_->read_request(record.id)->state, RequestState::kFailed);
  EXPECT_EQ(claim_report().value().record.id, record.id);
}

TEST_F(SqliteSpoolTest, FailureAfterAPlainRestartIsReported) {
  const RequestRecord record = add_request({.delivery_context = "context"});
  ASSERT_TRUE(spool_->run_maintenance().is_ok());
  reopen_spool();
  end_pending_requests(Error{ErrorCode::kNotFound, "the version is retired"});
  EXPECT_EQ(claim_report().value().record.id, record.id);
}

TEST_F(SqliteSpoolTest, FilesArePrivateAndOpenInOneGatewayOnly) {
  using std::filesystem::perms;
  add_request();
  EXPECT_EQ(std::filesystem::status(directory_).permissions(), perms::owner_all);
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    EXPECT_EQ(entry.status().permissions(), perms::owner_read | perms::owner_write) << entry.path();
  }
  EXPECT_THAT(Spool::open_spool(options_).get_error().message, HasSubstr("locked"));
}

TEST_F(SqliteSpoolTest, DeletedFileRefusesRequests) {
  std::filesystem::remove(directory_ / kSpoolFileName);
  EXPECT_EQ(submit_request({}).get_error().code, ErrorCode::kIoFailure);
}

TEST_F(SqliteSpoolTest, MissingKeyIsNamedAndNotReplaced) {
  spool_.reset();
  std::filesystem::remove(directory_ / kDefaultKeyFileName);
  EXPECT_THAT(Spool::open_spool(options_).get_error().message, HasSubstr("spool.key is missing"));
  EXPECT_FALSE(std::filesystem::exists(directory_ / kDefaultKeyFileName));
}

TEST_F(SqliteSpoolTest, LaterFormatVersionIsRefused) {
  spool_.reset();
  ASSERT_TRUE(storage::SqliteDatabase::open_file(directory_ / kSpoolFileName, SQLITE_OPEN_READWRITE)
                  ->run_script("PRAGMA user_version = 8")
                  .is_ok());
  EXPECT_THAT(Spool::open_spool(options_).get_error().message, HasSubstr("version is 8, expected 7"));
}

TEST_F(SqliteSpoolTest, CancellationThatChangesNoRowIsNoRestore) {
  const RequestId id = add_request().id;
  const SearchResult matches = *find_requests(spool_->get_database(), {IdentifierKind::kRequestId, id.to_bytes()});
  end_pending_requests();
  ASSERT_TRUE(cancel_requests(spool_->get_database(), matches, {ErrorCode::kFailedPrecondition, "cancelled"}).is_ok());
  add_request({.delivery_context = "later"});
  EXPECT_THAT(deliver_reports(), ::testing::ElementsAre("later"));
}

TEST_F(SqliteSpoolTest, LostOutcomeWithTheHoldCauseOfFormat3StaysHeldAfterTheGeneralRelease) {
  add_request({.delivery_context = "scores"});
  end_pending_requests();
  add_request({.delivery_context = "failure"});
  ASSERT_TRUE(spool_->get_database().declare_restored("the test declares it").is_ok());
  end_pending_requests(Error{ErrorCode::kNotFound, "the version is retired"});
  run_in_transaction([](Transaction& transaction) {
    transaction.execute_statement("UPDATE reports SET hold_cause = ?1", {uint64_t(HoldCause::kRestoredSpool)});
  });
  reopen_spool();
  ASSERT_TRUE(spool_->get_reports().release_all_holds().is_ok());
  EXPECT_THAT(deliver_reports(), ::testing::ElementsAre("scores"));
}

}  // namespace
}  // namespace twinfer::gateway
