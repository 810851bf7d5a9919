// A SQLite spool with damaged pages.
#include "gateway/recovery/spool_recovery.h"

#include <fstream>

#include "base/file.h"
#include "base/testing/error_matcher.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class SpoolRecoveryTest : public testing::SpoolFixture {
 protected:
  struct StoredRequest {
    RequestRecord record;
    std::string delivery_context;            // Empty if no report is due.
    std::vector<std::string> stored_values;  // What the request needs of the file.
  };

  // Delivered, withdrawn, undelivered and pending requests, over several pages of each table.
  void fill_spool() {
    for (size_t index = 0; index < 48; ++index) {
      const std::string name = std::to_string(index);
      const std::string context = name + std::string(index % 16 == 15 ? 9000 : 300, '.');
      const RequestRecord record = add_request({.delivery_context = context,
                                                .identity = {name, std::to_string(index / 2 * 2 + index % 4 / 3)},
                                                .input_seed = index / 2});
      requests_.push_back({record, context});
      for (StoredRequest& request : requests_) {
        if (index == 12 || std::ranges::count(record.superseded_ids, request.record.id) > 0) {
          request.delivery_context.clear();
        }
      }
      if (index == 12) {
        deliver_reports();
      } else if (index == 32) {
        end_pending_requests();
      }
    }
    ASSERT_TRUE(spool_->get_documents().put_document("kind", "key", "value").is_ok());
    run_in_transaction([&](Transaction& transaction) {
      for (StoredRequest& request : requests_) {
        for (const SqlRow& row : transaction.query_rows(
                 "SELECT record FROM requests WHERE id = ?1 UNION ALL SELECT input FROM inputs WHERE request_id = ?1 "
                 "UNION ALL SELECT context FROM reports WHERE request_id = ?1 UNION ALL SELECT description FROM "
                 "versions",
                 {request.record.id.bytes})) {
          request.stored_values.push_back(row[0].bytes);
        }
      }
    });
    spool_.reset();
  }

  // Returns the delivery contexts.
  std::set<std::string> release_reports() {
    EXPECT_TRUE(spool_->get_reports().release_all_holds().is_ok());
    const std::vector<std::string> contexts = deliver_reports();
    return {contexts.begin(), contexts.end()};
  }

  // Whether `damaged_bytes` held any 16 consecutive bytes of the request's values, or what precedes them in their cell.
  static bool is_affected(const StoredRequest& request, std::string_view damaged_bytes) {
    constexpr size_t kPieceBytes = 16;
    return damaged_bytes.find(request.record.id.to_bytes()) != std::string::npos ||
           std::ranges::any_of(request.stored_values, [&](std::string_view value) {
             for (size_t offset = 0; offset + kPieceBytes <= value.size(); offset += kPieceBytes) {
               if (damaged_bytes.find(value.substr(offset, kPieceBytes)) != std::string::npos) {
                 return true;
               }
             }
             return false;
           });
  }

  const std::filesystem::path path_ = directory_ / kSpoolFileName;
  std::vector<StoredRequest> requests_;
};

TEST_F(SpoolRecoveryTest, EveryRequestOutsideADamagedPageIsRecovered) {
  fill_spool();
  const std::string intact_file = *read_file(path_, 1 << 30);
  for (size_t offset = 0; offset < intact_file.size(); offset += kSpoolPageBytes) {
    SCOPED_TRACE(offset / kSpoolPageBytes + 1);
    std::string file = intact_file;
    random_.fill_bytes({reinterpret_cast<uint8_t*>(&file[offset]), kSpoolPageBytes});
    ASSERT_TRUE(write_file_durably(path_, file).is_ok());
    const Result<RecoverySummary> summary = recover_spool(options_);
    ASSERT_TRUE(summary.is_ok()) << summary.get_error().message;
    EXPECT_EQ(*read_file(summary->damaged_file, 1 << 30), file);
    reopen_spool();
    end_pending_requests();
    EXPECT_FALSE(claim_report());
    std::set<std::string> contexts = release_reports();
    // Only table leaves and overflow pages hold values. An index's page has only their ids.
    const bool has_values = intact_file[offset] == 0x0d || intact_file[offset] == 0;
    const std::string_view damaged_bytes =
        std::string_view(intact_file).substr(offset, has_values ? kSpoolPageBytes : 0);
    for (const StoredRequest& request : requests_) {
      const Result<RequestRecord> record = spool_->read_request(request.record.id);
      const bool has_result = record.is_ok() && record->state == RequestState::kSucceeded;
      const bool has_report = request.delivery_context.empty() || contexts.erase(request.delivery_context) == 1;
      const bool is_listed =
          std::ranges::count(summary->incomplete_requests, request.record.id, &IncompleteRequest::id) > 0;
      EXPECT_TRUE(!has_result || record->logits_fixed_point == compute_reference(request.record));
      EXPECT_TRUE((has_result && has_report && !is_listed) || is_affected(request, damaged_bytes));
      EXPECT_TRUE(has_report || is_listed);
    }
    EXPECT_THAT(contexts, ::testing::IsEmpty());
    spool_.reset();
  }
}

TEST_F(SpoolRecoveryTest, DamagedHeadersOfAllTableLeavesLoseNothing) {
  fill_spool();
  std::string file = *read_file(path_, 1 << 30);
  for (size_t offset = 0; offset < file.size(); offset += kSpoolPageBytes) {
    if (file[offset] == 0x0d) {
      file.replace(offset, 10, 10, '\xff');
    }
  }
  ASSERT_TRUE(write_file_durably(path_, file).is_ok());
  EXPECT_THAT(Spool::open_spool(options_).get_error().message, HasSubstr("twinfer spool recover"));
  const RecoverySummary summary = *recover_spool(options_);
  EXPECT_TRUE(summary.incomplete_requests.empty());
  EXPECT_EQ(summary.recovered.request_count, requests_.size());
  reopen_spool();
  EXPECT_EQ(release_reports().size(), std::ranges::count_if(requests_, [](const StoredRequest& request) {
              return !request.delivery_context.empty();
            }));
  EXPECT_THAT(*spool_->get_documents().list_documents("kind"), ElementsAre(std::pair("key", "value")));
}

TEST_F(SpoolRecoveryTest, UndeliveredReportsForSeveralDestinationsAreNoLoss) {
  NewRequest request = create_request({.delivery_context = "report"});
  request.routes = {{.destination = "first"}, {.destination = "second"}};
  ASSERT_TRUE(spool_->get_admission().add_request(request).is_ok());
  end_pending_requests();
  ASSERT_EQ(spool_->run_maintenance()->undelivered_count, 2);
  spool_.reset();
  const RecoverySummary summary = *recover_spool(options_);
  EXPECT_TRUE(summary.incomplete_requests.empty());
  EXPECT_FALSE(summary.has_unlisted_loss);
}

TEST_F(SpoolRecoveryTest, RepetitionReportsTheLossOfAReportUntilTheSpoolIsOpened) {
  send_image("A", 1);
  end_pending_requests();
  std::string context;
  run_in_transaction([&](Transaction& transaction) {
    context = transaction.query_rows("SELECT context FROM reports").at(0)[0].bytes;
  });
  spool_.reset();
  std::string file = *read_file(path_, 1 << 30);
  file.at(file.find(context)) ^= 1;
  ASSERT_TRUE(write_file_durably(path_, file).is_ok());
  EXPECT_EQ(recover_spool(options_)->incomplete_requests.size(), 1);
  EXPECT_TRUE(recover_spool(options_)->has_unlisted_loss);
  reopen_spool();
  spool_.reset();
  EXPECT_FALSE(recover_spool(options_)->has_unlisted_loss);
}

TEST_F(SpoolRecoveryTest, NewReportsStayHeldDuringAnOpenRestore) {
  for (const bool is_state_damaged : {false, true}) {
    for (const bool is_recovered : {false, true}) {
      const std::string name = fmt::format("damaged {}, recovered {}", is_state_damaged, is_recovered);
      add_request();
      ASSERT_TRUE(spool_->get_database().declare_restored("the test says so").is_ok());
      spool_.reset();
      if (is_state_damaged) {
        const auto connection = *open_spool_connection(options_);
        const auto damage_state = [&] { connection->execute_statement("UPDATE spool SET state = key_digest"); };
        ASSERT_TRUE(connection->run_transaction(damage_state).is_ok());
      }
      ASSERT_TRUE(!is_recovered || recover_spool(options_).is_ok());
      reopen_spool();
      add_request({.delivery_context = name, .identity = {name, name}});
      EXPECT_THAT(deliver_reports(), ::testing::IsEmpty());
    }
  }
}

TEST_F(SpoolRecoveryTest, DamageThatAReadFindsRefusesEveryLaterWrite) {
  const RequestRecord record = add_request();
  ASSERT_TRUE(spool_->run_maintenance().is_ok());
  uint64_t page_number = 0;
  run_in_transaction([&](Transaction& transaction) {
    page_number =
        transaction.query_rows("SELECT rootpage FROM sqlite_schema WHERE name = 'documents'").at(0)[0].integer;
  });
  ASSERT_TRUE(spool_->get_documents().put_document("kind", "key", "value").is_ok());
  ASSERT_TRUE(spool_->run_maintenance().is_ok());
  std::fstream(path_).seekp(std::streamoff((page_number - 1) * kSpoolPageBytes)).put('\xff');
  const Status status = spool_->get_database().run_read([](Transaction& transaction) {
    transaction.query_rows("PRAGMA shrink_memory");
    transaction.query_rows("SELECT contents FROM documents");
    return Status();
  });
  EXPECT_EQ(status.get_error().code, ErrorCode::kDataLoss);
  EXPECT_THAT(submit_request({}).get_error().message, HasSubstr("twinfer spool recover"));
  EXPECT_THAT(spool_->run_maintenance(), IsError(ErrorCode::kDataLoss, "twinfer spool recover"));
  EXPECT_TRUE(spool_->get_database().is_damaged());
  EXPECT_EQ(spool_->get_database().get_health().get_error().code, ErrorCode::kDataLoss);
  EXPECT_TRUE(spool_->read_request(record.id).is_ok());
}

TEST_F(SpoolRecoveryTest, CommitsInTheLogOfAFileWithADamagedHeaderAreRecovered) {
  ASSERT_TRUE(spool_->run_maintenance().is_ok());
  send_image("A", 1);
  std::string file = *read_file(path_, 1 << 30);
  const std::string log = *read_file(path_.string() + "-wal", 1 << 30);
  spool_.reset();
  file.replace(0, kSpoolPageBytes, kSpoolPageBytes, '\xff');
  ASSERT_TRUE(write_file_durably(path_, file).is_ok());
  ASSERT_TRUE(write_file_durably(path_.string() + "-wal", log).is_ok());
  const Result<RecoverySummary> summary = recover_spool(options_);
  ASSERT_TRUE(summary.is_ok()) << summary.get_error().message;
  reopen_spool();
  EXPECT_THAT(release_reports(), ElementsAre("A"));
}

TEST_F(SpoolRecoveryTest, OpenSpoolOrAnotherKeyIsRefusedAndLeavesTheFile) {
  const RequestRecord record = add_request();
  EXPECT_THAT(recover_spool(options_).get_error().message, HasSubstr("locked"));
  spool_.reset();
  SpoolOptions options = options_;
  options.key_file = directory_ / "other.key";
  ASSERT_TRUE(SpoolKey::create_file(options.key_file).is_ok());
  EXPECT_THAT(recover_spool(options).get_error().message, HasSubstr("no row of format 7 is intact"));
  reopen_spool();
  EXPECT_TRUE(spool_->read_request(record.id).is_ok());
}

TEST_F(SpoolRecoveryTest, RetractedRequestKeepsItsUndeliveredReport) {
  const RequestId id = add_request({.delivery_context = "held"}).id;
  end_pending_requests();
  hold_report(id);
  change_record(id.to_bytes(), [](wire::SpooledRequest& stored) { stored.set_is_withdrawn(true); });
  spool_.reset();
  const Result<RecoverySummary> summary = recover_spool(options_);
  EXPECT_EQ(summary->recovered.report_count, 1);
  EXPECT_FALSE(summary->has_unlisted_loss);
  reopen_spool();
  EXPECT_EQ(spool_->run_maintenance()->held_count, 1);
}

}  // namespace
}  // namespace twinfer::gateway
