#include "gateway/spool/request_search.h"

#include "base/file.h"
#include "gateway/spool/exclusion_table.h"
#include "gateway/spool/tombstone_store.h"
#include "gateway/testing/lossy_connection.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

class RequestSearchTest : public testing::SpoolFixture {
 protected:
  RequestId add_scan(const std::string& patient_id, const RequestOptions& options, const std::string& issuer = "") {
    NewRequest request = create_request(options);
    request.origin.mutable_identifiers()->set_patient_id(patient_id);
    request.origin.mutable_identifiers()->set_issuer_of_patient_id(issuer);
    return spool_->get_admission().add_request(request)->record.id;
  }
  RequestId add_scan(const std::string& patient_id) { return add_scan(patient_id, {.delivery_context = patient_id}); }

  void add_exclusion(const std::string& patient_id) {
    wire::Exclusion exclusion;
    exclusion.mutable_identifiers()->set_patient_id(patient_id);
    run_in_transaction([&](Transaction& transaction) { store_exclusion(transaction, exclusion); });
  }

  SearchResult find_patient(const std::string& patient_id, const std::optional<std::string>& issuer = {}) {
    return *find_requests(spool_->get_database(), {IdentifierKind::kPatientId, patient_id, issuer});
  }
  void erase_patient(const std::string& patient_id) {
    ASSERT_TRUE(erase_requests(spool_->get_database(), find_patient(patient_id)).is_ok());
  }
  SqlRows query_rows(const std::string& query) {
    SqlRows rows;
    run_in_transaction([&](Transaction& transaction) { rows = transaction.query_rows(query); });
    return rows;
  }
};

TEST_F(RequestSearchTest, ErasureRemovesRequestsInEveryStateAndRestoresTheCounters) {
  add_scan("erased");
  deliver_reports();
  add_scan("erased");
  const RequestId held_id = add_scan("erased");
  hold_report(held_id);
  end_pending_requests();
  const LeasedReport leased_report = claim_report().value();
  for (size_t index = 0; index < 70; ++index) {  // Several batches.
    add_scan("erased");
  }
  const LeasedRequest running = claim_requests().at(0);
  add_exclusion("erased");
  ASSERT_EQ(find_patient("erased").requests.size(), 73);

  erase_patient("erased");
  EXPECT_FALSE(store_outcome(running, compute_reference(running.record)));
  EXPECT_FALSE(*spool_->get_reports().start_delivery(leased_report, "reference"));
  ASSERT_TRUE(spool_->run_maintenance().is_ok());  // Compacts the table `queues`.
  for (const char* table : {"requests", "pending", "inputs", "queues", "reports", "identifiers", "exclusions"}) {
    EXPECT_THAT(query_rows(fmt::format("SELECT 1 FROM {}", table)), IsEmpty()) << table;
  }
  const SpoolUsage usage = *spool_->run_maintenance();
  EXPECT_THAT((std::array{usage.undelivered_count, usage.held_count}), ElementsAre(0, 0));
  run_in_transaction([](Transaction& transaction) { EXPECT_EQ(transaction.get_state().used_bytes(), 0); });
}

TEST_F(RequestSearchTest, ErasureByIdIncludesTheExclusionsOfItsImageUnderItsPatient) {
  const auto create_image = [](const std::string& patient_id, const std::string& uid) {
    wire::ImageIdentifiers image;
    image.set_patient_id(patient_id);
    image.set_study_instance_uid("1");
    image.set_sop_instance_uid(uid);
    return image;
  };
  const auto exclude_image = [&](const wire::ImageIdentifiers& image, const std::string& cause) {
    wire::Exclusion exclusion;
    *exclusion.mutable_identifiers() = image;
    exclusion.set_cause(cause);
    exclusion.set_is_temporary(false);
    run_in_transaction([&](Transaction& transaction) { store_exclusion(transaction, exclusion); });
  };
  exclude_image(create_image("patient", "1.1"), "view");
  exclude_image(create_image("patient", "1.2"), "view");
  exclude_image(create_image("patient", "1.3"), "body part");
  exclude_image(create_image("other", "1.1"), "view");
  NewRequest request = create_request({});
  *request.origin.mutable_identifiers() = create_image("patient", "1.1");
  ASSERT_TRUE(spool_->get_admission().add_request(request).is_ok());

  SpoolDatabase& database = spool_->get_database();
  const SearchResult matches = *find_requests(database, {IdentifierKind::kRequestId, request.record.id.to_bytes()});
  ASSERT_TRUE(matches.check_single_patient().is_ok());
  ASSERT_TRUE(erase_requests(database, matches).is_ok());
  const SearchResult remaining = find_patient("patient");
  ASSERT_EQ(remaining.exclusions.size(), 1);
  EXPECT_EQ(remaining.exclusions.begin()->second.cause(), "body part");
  EXPECT_EQ(find_patient("other").exclusions.size(), 1);
  EXPECT_TRUE(database.get_tombstones().check_image(create_image("patient", "1.2")).is_ok());
}

TEST_F(RequestSearchTest, ErasureIncludesACorrectionThatFollowsItsSearch) {
  const auto add_image = [&](const std::string& uid, uint64_t input_seed) {
    NewRequest request = create_request({.identity = {uid, uid}, .input_seed = input_seed});
    request.origin.mutable_identifiers()->set_patient_id("erased");
    request.origin.mutable_identifiers()->set_sop_instance_uid(uid);
    return spool_->get_admission().add_request(request)->record.id;
  };
  const RequestId original_id = add_image("1.1", 1);
  const SearchResult matches = find_patient("erased");
  const RequestId correction_id = add_image("1.1", 2);
  const RequestId other_id = add_image("1.2", 3);

  SearchResult erased = *erase_requests(spool_->get_database(), matches);
  std::vector<RequestId> logged_ids;
  ASSERT_TRUE(erase_late_copies(spool_->get_database(), {IdentifierKind::kPatientId, "erased"}, erased,
                                [&](const SearchResult& copies) { logged_ids = copies.list_request_ids(); })
                  .is_ok());
  EXPECT_THAT(erased.list_request_ids(), ElementsAre(original_id, correction_id));
  EXPECT_THAT(logged_ids, ElementsAre(correction_id));
  EXPECT_THAT(find_patient("erased").list_request_ids(), ElementsAre(other_id));
}

// An operation that follows the erasure in the same group commit must already refuse the image.
TEST_F(RequestSearchTest, ErasedImageIsRefusedBeforeTheCommitReturns) {
  std::atomic<bool> loses_next_response = false;
  bool is_erasing = false;
  bool is_refused = false;
  options_.wrap_connection = [&](std::unique_ptr<storage::SqlConnection> connection) {
    return std::make_unique<testing::LossyConnection>(std::move(connection), loses_next_response, [&] {
      is_refused = is_erasing && !spool_->get_database().get_tombstones().check_image("erased", "1.1").is_ok();
    });
  };
  reopen_spool();
  TombstoneStore& tombstones = spool_->get_database().get_tombstones();
  const TombstoneBatch batch = {tombstones.create_image_tombstone(wire::Tombstone::ERASED_IMAGE, "erased", "1.1")};
  is_erasing = true;
  EXPECT_TRUE(tombstones.add_tombstones(std::span(&batch, 1)).is_ok());
  EXPECT_TRUE(is_refused);
  spool_.reset();
}

TEST_F(RequestSearchTest, CorrectionIsFoundWithTheRequestThatNamedTheWrongPatient) {
  const RequestId wrong_id = add_scan("wrong", {.identity = {"wrong", "1.2.3"}, .input_seed = 1});
  const RequestId correct_id = add_scan("correct", {.identity = {"correct", "1.2.3"}, .input_seed = 1});
  EXPECT_THAT(find_patient("correct").list_request_ids(), UnorderedElementsAre(wrong_id, correct_id));
  EXPECT_TRUE(find_patient("correct").check_single_patient().is_ok());
  EXPECT_THAT(find_patient("wrong").list_request_ids(), ElementsAre(wrong_id));
}

TEST_F(RequestSearchTest, IssuersDistinguishPatientsWithOneId) {
  const RequestId first_id = add_scan("1", {}, "");
  const RequestId second_id = add_scan("1", {}, "clinic");
  EXPECT_EQ(find_patient("1").check_single_patient().get_error().code, ErrorCode::kFailedPrecondition);
  EXPECT_THAT(find_patient("1", "").list_request_ids(), ElementsAre(first_id));
  EXPECT_THAT(find_patient("1", "clinic").list_request_ids(), ElementsAre(second_id));
}

// Release 0.2.0 stored the bytes of a value that it could not convert.
TEST_F(RequestSearchTest, UnconvertedPatientIdIsFoundAndReplayedInUtf8) {
  const RequestOptions options = {.identity = {"key"}, .input_seed = 1};
  const RequestId former_id = add_scan("\xd8K2", options, "\xd8K2");
  add_exclusion("\xd8K2");
  const RequestId current_id = add_scan("ØK2", {}, "ØK2");
  EXPECT_THAT(find_patient("ØK2", "ØK2").list_request_ids(), UnorderedElementsAre(former_id, current_id));
  EXPECT_TRUE(find_patient("ØK2", "ØK2").check_single_patient().is_ok());
  EXPECT_EQ(find_patient("ØK2").exclusions.size(), 1);
  for (const char* text : {"ØK2", "ŘK2"}) {
    ResendKey key = create_request(options).resend_key;
    key.patient.emplace().set_patient_id(text);
    key.patient->set_issuer_of_patient_id(text);
    EXPECT_TRUE(spool_->get_admission().find_equal_request(key, Priority::kLive, request_timeout_).is_ok());
  }
  add_scan("é");
  EXPECT_THAT(find_patient("Ã©").requests, IsEmpty());  // Its Latin-1 bytes are those of "é" in UTF-8.
}

TEST_F(RequestSearchTest, UnconvertedPatientIdHasAnotherCharacterSetOnlyInTheSameStudy) {
  const auto has_single_patient = [](const std::string& second_study) {
    SearchResult matches = {.requests = std::vector<FoundRequest>(2)};
    for (const auto& [index, patient_id, study] : {std::tuple(0, "\xd8K2", "1"), {1, "ŘK2", second_study.c_str()}}) {
      wire::ImageIdentifiers& image = *matches.requests[index].stored.mutable_origin()->mutable_identifiers();
      image.set_patient_id(patient_id);
      image.set_study_instance_uid(study);
    }
    return matches.check_single_patient().is_ok();
  };
  EXPECT_TRUE(has_single_patient("1"));
  EXPECT_FALSE(has_single_patient("2"));
  add_scan("\xd8K2");
  EXPECT_THAT(find_patient("ŘK2").requests, IsEmpty());
}

TEST_F(RequestSearchTest, ExclusionInTheStudyOfARequestIsNoSecondPatient) {
  SearchResult matches = {.requests = std::vector<FoundRequest>(1)};
  wire::ImageIdentifiers& image = *matches.requests[0].stored.mutable_origin()->mutable_identifiers();
  image.set_patient_id("right");
  image.set_study_instance_uid("1");
  wire::ImageIdentifiers& note = *matches.exclusions["note"].mutable_identifiers();
  note.set_patient_id("wrong");
  note.set_study_instance_uid("1");
  EXPECT_TRUE(matches.check_single_patient().is_ok());
  note.set_study_instance_uid("2");
  EXPECT_FALSE(matches.check_single_patient().is_ok());
  matches.exclusions["note"].set_cause(std::string(kRejectionNoteCause));
  EXPECT_FALSE(matches.check_single_patient().is_ok());
  note.set_patient_id("right");
  image.set_issuer_of_patient_id("issuer");
  EXPECT_TRUE(matches.check_single_patient().is_ok());
  note.set_issuer_of_patient_id("other");
  EXPECT_FALSE(matches.check_single_patient().is_ok());
}

// Release 0.1.0 ignored the header Patient-ID.
TEST_F(RequestSearchTest, RequestWithoutAnOriginIsReplayedForAnyPatientId) {
  const RequestOptions options = {.identity = {"key"}, .input_seed = 1};
  const std::string id = add_scan("", options).to_bytes();
  ResendKey key = create_request(options).resend_key;
  key.patient.emplace().set_patient_id("4711");
  EXPECT_FALSE(spool_->get_admission().find_equal_request(key, Priority::kLive, request_timeout_).is_ok());
  change_record(id, [&](wire::SpooledRequest& stored) { stored.clear_origin(); });
  EXPECT_TRUE(spool_->get_admission().find_equal_request(key, Priority::kLive, request_timeout_).is_ok());
}

TEST_F(RequestSearchTest, RequestWithoutAPatientDigestBelongsToThePatientOfItsStudy) {
  const auto has_single_patient = [&](const std::string& study, const std::string& patient_id,
                                      const std::optional<std::string>& digest) {
    NewRequest request = create_request({});
    wire::ImageIdentifiers& image = *request.origin.mutable_identifiers();
    image.set_study_instance_uid(study);
    image.set_patient_id(patient_id);
    if (digest) {
      image.set_patient_digest(*digest);
    }
    EXPECT_TRUE(spool_->get_admission().add_request(request).is_ok());
    return find_requests(spool_->get_database(), {IdentifierKind::kStudyInstanceUid, study})
        ->check_single_patient()
        .is_ok();
  };
  for (const std::string patient_id : {"", "4711"}) {
    EXPECT_TRUE(has_single_patient("1" + patient_id, patient_id, std::nullopt));
    EXPECT_TRUE(has_single_patient("1" + patient_id, patient_id, "first"));
    EXPECT_FALSE(has_single_patient("1" + patient_id, patient_id, "second"));
  }
  EXPECT_TRUE(has_single_patient("2", "4711", ""));
  EXPECT_FALSE(has_single_patient("2", "4711", "right-justified"));
}

TEST_F(RequestSearchTest, IndexAndExclusionsExpireWithTheResults) {
  add_scan("patient");
  deliver_reports();
  add_exclusion("patient");
  add_exclusion("patient");
  ASSERT_TRUE(spool_->run_maintenance().is_ok());
  ASSERT_EQ(find_patient("patient").exclusions.size(), 1);
  EXPECT_EQ(find_patient("patient").exclusions.begin()->second.submission_count(), 2);
  advance_clock(options_.retention + std::chrono::seconds(1));
  EXPECT_EQ(count_stored_bytes(), 0);
  EXPECT_THAT(query_rows("SELECT id FROM identifiers UNION ALL SELECT id FROM exclusions"), IsEmpty());
}

TEST_F(RequestSearchTest, OnlyTheLastExclusionsAreKept) {
  add_exclusion("old");
  run_in_transaction(
      [](Transaction& transaction) { transaction.get_mutable_state().set_exclusion_count(kMaxExclusionCount); });
  add_exclusion("new");
  ASSERT_TRUE(spool_->run_maintenance().is_ok());
  EXPECT_EQ(find_patient("old").exclusions.size(), 0);
  EXPECT_EQ(find_patient("new").exclusions.size(), 1);
}

TEST_F(RequestSearchTest, HistoryKeepsTheFirstAndLastAttemptsOfAllLeases) {
  add_scan("patient");
  for (uint32_t pair_id = 0; pair_id < 20; ++pair_id) {
    wire::EvaluationHistory history;
    history.set_attempt_count(1);
    history.add_attempts()->set_pair_id(pair_id);
    ASSERT_TRUE(
        spool_->exchange_work({.ended_leases = {{claim_requests().at(0).lease, std::nullopt, history}}}).is_ok());
  }
  const wire::EvaluationHistory history = find_patient("patient").requests.at(0).stored.history();
  std::vector<uint32_t> pair_ids;
  std::ranges::transform(history.attempts(), std::back_inserter(pair_ids), &wire::EvaluationHistory::Attempt::pair_id);
  EXPECT_EQ(history.attempt_count(), 20);
  EXPECT_THAT(pair_ids, ElementsAre(0, 1, 2, 3, 12, 13, 14, 15, 16, 17, 18, 19));
}

using SqliteErasureTest = RequestSearchTest;

// Records grow with their outcomes and reports, so SQLite moves them between pages before they are erased.
TEST_F(SqliteErasureTest, NoFileKeepsARecordOrAnIdentifierDigest) {
  constexpr size_t kPatientCount = 600;
  std::multimap<std::string, std::string> values;  // By request id.
  const auto collect_values = [&] {
    for (const SqlRow& row :
         query_rows("SELECT id, digest FROM identifiers UNION ALL SELECT id, substr(record, 13, 16) "
                    "FROM requests UNION ALL SELECT request_id, context FROM reports")) {
      values.emplace(row[0].bytes, row[1].bytes);
    }
  };
  for (size_t index = 0; index < kPatientCount; ++index) {
    add_scan(std::to_string(index));
  }
  erase_patient("unknown");  // Zeroes every page, so that the later erasures visit only the written ones.
  collect_values();
  end_pending_requests();
  collect_values();
  deliver_reports();
  collect_values();
  for (size_t index = 0; index < kPatientCount; index += 2) {
    erase_patient(std::to_string(index));
  }
  for (const SqlRow& row : query_rows("SELECT id FROM requests")) {
    values.erase(row[0].bytes);
  }
  ASSERT_GE(values.size(), kPatientCount);
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    const std::string contents = *read_file(entry.path(), 1 << 30);
    EXPECT_EQ(std::ranges::count_if(
                  values, [&](const auto& value) { return contents.find(value.second) != std::string::npos; }),
              0)
        << entry.path();
  }
  reopen_spool();  // Checks every page.
  EXPECT_EQ(spool_->list_recent(kPatientCount)->size(), kPatientCount / 2);
}

}  // namespace
}  // namespace twinfer::gateway
