// Seeded histories of sends, corrections, notes, erasures, restores and moves, on either database. The checker knows
// only what the spool has confirmed, and what a simulated PACS has.
#include <gmock/gmock.h>

#include "gateway/recovery/access_log_import.h"
#include "gateway/recovery/spool_recovery.h"
#include "gateway/recovery/spool_transfer.h"
#include "gateway/spool/exclusion_table.h"
#include "gateway/spool/request_search.h"
#include "gateway/spool/tombstone_store.h"
#include "gateway/testing/lossy_connection.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

constexpr std::array kTableNames = {"spool",  "counter_changes", "versions",  "requests",    "pending",    "queues",
                                    "inputs", "reports",         "documents", "identifiers", "exclusions", "previews"};

// In InstanceVersion::uid: another image, with other patients and pixels, that has the same SOP instance UID.
constexpr char kSecondImageSuffix = '+';

struct InstanceVersion {
  std::string uid;
  std::string patient;
  uint64_t pixel_seed = 0;
  std::string name;

  std::string get_sop_instance_uid() const { return uid.substr(0, uid.find(kSecondImageSuffix)); }
  uint64_t get_input_seed() const { return pixel_seed + (uid.ends_with(kSecondImageSuffix) ? 100 : 0); }
  std::string get_key() const { return uid + "/" + patient; }
  std::string format_context() const { return fmt::format("{}/{}/{}", get_key(), pixel_seed, name); }
};

class RandomHistoryTest : public testing::SpoolFixture {
 protected:
  struct ConfirmedRequest {
    InstanceVersion version;
    bool is_erased = false;
    bool may_be_lost = false;  // By a restore.
    bool is_in_backup = false;
    bool is_transmitted = false;
    bool is_restored = false;  // A restore has replaced its row.
    bool may_repeat = false;   // It was transmitted before the last restore, and not since.
    // By its id: since its report was last stopped, and since the last note that lists its image.
    bool is_released = false;
    bool is_released_from_notes = false;
  };

  RandomHistoryTest() {
    options_.wrap_connection = [this](std::unique_ptr<storage::SqlConnection> connection) {
      return std::make_unique<testing::LossyConnection>(std::move(connection), loses_next_response_);
    };
    restart_gateway();
  }
  ~RandomHistoryTest() override { spool_.reset(); }

  size_t draw_index(size_t count) { return choices_->generate_uint64() % count; }

  void restart_gateway() {
    leased_reports_.clear();
    reopen_spool();
    ASSERT_TRUE(open_tombstone_file(spool_->get_database(), directory_ / "tombstones", "").is_ok());
    advance_clock(kLeaseDuration);
  }

  NewRequest create_submission(const InstanceVersion& version) {
    NewRequest request = create_request({.delivery_context = version.format_context(),
                                         .input_seed = version.get_input_seed(),
                                         .model_index = active_model_index_});
    request.model_name = request.record.version->manifest.name;
    request.resend_key = compute_resend_key(Interface::kDicom, request.model_name, get_identity(version));
    *request.origin.mutable_identifiers() = get_identifiers(version);
    return request;
  }
  static ResendIdentity get_identity(const InstanceVersion& version) {
    return {version.get_key(), version.get_sop_instance_uid(), version.name};
  }
  static wire::ImageIdentifiers get_identifiers(const InstanceVersion& version) {
    wire::ImageIdentifiers image;
    image.set_patient_id(version.patient);
    image.set_study_instance_uid(version.get_key());
    image.set_sop_instance_uid(version.get_sop_instance_uid());
    return image;
  }

  // Like a sender, repeats the instance after an error of the whole message.
  Result<Acceptance> send_instance(Spool& spool, const InstanceVersion& version, const Status& refusal = {}) {
    for (;;) {
      NewRequest request = create_submission(version);
      request.status = refusal;
      if (auto results = spool.get_admission().add_instance(std::span(&request, 1), get_identity(version));
          results.is_ok()) {
        return results->at(0);
      }
    }
  }

  void send_version(Spool& spool, const InstanceVersion& version) {
    last_versions_[version.uid] = version;
    expected_ids_.erase(version.uid);
    const Result<Acceptance> acceptance = send_instance(spool, version);
    if (&spool == spool_.get()) {
      ASSERT_EQ(acceptance.is_ok(), !erased_keys_.contains(version.get_key()));
    }
    if (acceptance.is_ok()) {
      const RequestId id = acceptance->record.id;
      input_seeds_[id] = version.get_input_seed();
      requests_.try_emplace(id, ConfirmedRequest{version});
      valid_contexts_[version.get_key()] = version.format_context();
      expected_ids_[version.uid] = id;
    }
  }

  // The PACS has the result.
  InstanceVersion correct_image(const std::string& uid) {
    InstanceVersion version = pacs_images_.try_emplace(uid, InstanceVersion{uid, uid + "-0", 1}).first->second;
    const size_t changes = draw_index(8);
    version.patient = (changes & 1) != 0 ? fmt::format("{}-{}", uid, draw_index(3)) : version.patient;
    version.pixel_seed = (changes & 2) != 0 ? 1 + draw_index(3) : version.pixel_seed;
    version.name = (changes & 4) != 0 ? std::to_string(draw_index(2)) : version.name;
    return pacs_images_[uid] = version;
  }

  void stop_reports(const InstanceVersion& version) {
    valid_contexts_.erase(version.get_key());
    expected_ids_.erase(version.uid);
    for (auto& [id, request] : requests_) {
      request.is_released &= request.version.get_key() != version.get_key();
    }
  }

  void refuse_version(InstanceVersion version) {
    version.name = "lateral";
    EXPECT_FALSE(send_instance(*spool_, version, Error{ErrorCode::kInvalidArgument, "ineligible"}).is_ok());
    stop_reports(version);
  }

  void send_note(Spool& spool, const InstanceVersion& version, bool lists_image) {
    wire::Exclusion note;
    *note.mutable_identifiers() = get_identifiers(version);
    note.mutable_identifiers()->set_sop_instance_uid(fmt::format("note{}", ++note_count_));
    if (lists_image) {
      note.add_rejected_uids(version.get_sop_instance_uid());
      rejected_keys_.insert(version.get_key());
      for (auto& [id, request] : requests_) {
        request.is_released_from_notes &= request.version.get_key() != version.get_key();
      }
    }
    ASSERT_TRUE(spool.get_admission().add_rejection_note(note).is_ok());
    stop_reports(version);
  }

  void remove_patient(const InstanceVersion& version, bool is_erasure) {
    SpoolDatabase& database = spool_->get_database();
    const SearchResult matches = *find_requests(database, {IdentifierKind::kPatientId, version.patient});
    ASSERT_TRUE((is_erasure ? erase_requests(database, matches)
                            : cancel_requests(database, matches, {ErrorCode::kFailedPrecondition, "cancelled"}))
                    .is_ok());
    for (const FoundRequest& match : matches.requests) {
      if (const auto request = requests_.find(match.id); request != requests_.end()) {
        request->second.is_erased |= is_erasure;
      }
    }
    for (const auto& [id, request] : requests_) {
      EXPECT_TRUE(!is_erasure || request.version.patient != version.patient || request.is_erased ||
                  request.may_be_lost);
    }
    if (is_erasure && !database.get_tombstones().check_image(version.patient, version.get_sop_instance_uid()).is_ok()) {
      erased_keys_.insert(version.get_key());
    }
    stop_reports(version);
  }

  void lift_erasure(const InstanceVersion& version) {
    EXPECT_EQ(
        spool_->get_database().get_tombstones().lift_image(version.patient, version.get_sop_instance_uid()).is_ok(),
        erased_keys_.erase(version.get_key()) == 1);
  }

  void drop_report(const std::string& uid) {
    if (const auto expected = expected_ids_.find(uid); expected != expected_ids_.end()) {
      if (spool_->get_reports().drop_report(expected->second).is_ok()) {
        dropped_ids_.insert(expected->second);
      }
      expected_ids_.erase(expected);
    }
  }

  // Another gateway accepts the version on SQLite, and its spool then moves.
  void move_version(const InstanceVersion& version) {
    expected_ids_.erase(version.uid);  // The PACS has `version`, also if an erasure prevents its submission.
    if (!erased_keys_.contains(version.get_key())) {
      const auto source = *Spool::open_spool({.data_directory = directory_ / fmt::format("source{}", ++move_count_)});
      send_version(*source, version);
      ASSERT_TRUE(copy_spool(*source, *spool_).is_ok());
    }
  }

  void back_up_tables() {
    run_in_transaction([&](Transaction& transaction) {
      for (const char* table : kTableNames) {
        transaction.execute_statement(fmt::format("DROP TABLE IF EXISTS backup_{}", table));
        transaction.execute_statement(fmt::format("CREATE TABLE backup_{0} AS SELECT * FROM {0}", table));
      }
    });
    has_backup_ = true;
    for (auto& [id, request] : requests_) {
      request.is_in_backup = true;
    }
  }

  // Without `is_declared`, nothing shows the restore, as with a snapshot of the whole volume.
  void restore_tables(bool is_declared) {
    spool_.reset();
    {
      const auto connection = *open_spool_connection(options_);
      const auto copy_tables = [&] {
        for (const char* table : kTableNames) {
          connection->execute_statement(fmt::format("DELETE FROM {}", table));
          connection->execute_statement(fmt::format("INSERT INTO {0} SELECT * FROM backup_{0}", table));
        }
      };
      ASSERT_TRUE(connection->run_transaction(copy_tables).is_ok());
    }
    std::filesystem::remove(directory_ / kWatermarkFileName);
    restart_gateway();
    if (is_declared) {
      ASSERT_TRUE(spool_->get_database().declare_restored("the test says so").is_ok());
    }
    for (auto& [id, request] : requests_) {
      request.may_be_lost |= !request.is_in_backup;
      request.is_restored = true;
      request.may_repeat = request.is_transmitted;
    }
    expected_ids_.clear();
  }

  void transmit_report(const LeasedReport& report) {
    const std::string& context = report.delivery_context;
    const std::string key = context.substr(0, context.find('/', context.find('/') + 1));
    if (pacs_images_.at(key.substr(0, key.find('/'))).get_key() != key) {
      ASSERT_TRUE(spool_->get_reports().defer_report(report, "absent", std::chrono::hours(1)).is_ok());
    } else if (*spool_->get_reports().start_delivery(report, context)) {
      ConfirmedRequest& request = requests_.at(report.record.id);
      EXPECT_FALSE(request.is_erased || dropped_ids_.contains(report.record.id));
      EXPECT_TRUE(!rejected_keys_.contains(key) || request.is_released_from_notes) << context;
      // A restore may repeat a report, under its UID.
      EXPECT_TRUE(std::exchange(request.may_repeat, false) ||
                  (!request.is_transmitted && (valid_contexts_[key] == context || request.is_released)))
          << context;
      request.is_transmitted = true;
      last_delivered_contexts_[key] = context;
      EXPECT_EQ(report.record.logits_fixed_point, compute_reference(report.record));
      ASSERT_TRUE(spool_->get_reports().mark_delivered(report).is_ok());
    }
  }

  // The reports that it claims are transmitted in the next call, after other steps.
  void advance_deliveries() {
    for (const LeasedReport& report : std::exchange(leased_reports_, {})) {
      transmit_report(report);
    }
    end_pending_requests();
    ASSERT_TRUE(spool_->get_reports().retry_reports(std::nullopt).is_ok());
    while (std::optional<LeasedReport> report = claim_report()) {
      leased_reports_.push_back(*std::move(report));
    }
  }

  // A copy of the last version begins before `run_step`, and ends after it.
  void delay_copy(const std::string& uid, const std::function<void()>& run_step) {
    NewRequest copy = create_submission(last_versions_.at(uid));
    copy.receipt = {spool_->get_database().get_position(), [] { return false; }, choices_->generate_uint64()};
    const InstanceVersion version = last_versions_.at(uid);
    run_step();
    advance_clock(Receipt::kMaxAge + std::chrono::seconds(1));
    const auto results = spool_->get_admission().add_instance(std::span(&copy, 1), get_identity(version));
    if (results.is_ok() && results->at(0).is_ok()) {
      requests_.try_emplace(results->at(0)->record.id, ConfirmedRequest{version});
    }
  }

  void change_image(const std::string& uid) {
    const InstanceVersion known = pacs_images_.contains(uid) ? pacs_images_[uid] : correct_image(uid);
    const size_t choice = draw_index(14);
    if (choice < 7) {
      loses_next_response_ = choice == 0;
      send_version(*spool_, correct_image(uid));
    } else if (choice == 7) {
      refuse_version(correct_image(uid));
    } else if (choice == 8) {
      send_note(*spool_, known, /*lists_image=*/false);
    } else if (choice == 9) {
      drop_report(uid);
    } else if (choice < 12) {
      remove_patient(known, /*is_erasure=*/choice == 11);
    } else {
      lift_erasure(known);
    }
  }

  void run_step(const std::string& uid) {
    const size_t choice = draw_index(32);
    if (choice < 15) {
      change_image(uid);
    } else if (choice < 17 && expected_ids_.contains(uid)) {
      delay_copy(uid, [&] { change_image(uid); });
    } else if (choice == 17) {
      correct_image(uid);  // Nobody tells the gateway.
      expected_ids_.erase(uid);
    } else if (choice == 18) {
      active_model_index_ = 1 - active_model_index_;
    } else if (choice == 19) {
      move_version(correct_image(uid));
    } else if (choice == 20 || choice == 21) {
      back_up_tables();
    } else if ((choice == 22 || choice == 23) && has_backup_) {
      restore_tables(/*is_declared=*/choice == 22);
    } else if (choice == 24) {
      ASSERT_TRUE(spool_->get_reports().release_all_holds().is_ok());
    } else if (choice == 25) {
      restart_gateway();
    } else {
      advance_deliveries();
    }
    ASSERT_TRUE(spool_->run_maintenance().is_ok());
  }

  // Such a spool has this one's key and an earlier clock, so that this one's erasures could select its requests.
  std::shared_ptr<Spool> create_source_spool() {
    return *Spool::open_spool({.data_directory = directory_ / fmt::format("source{}", ++move_count_),
                               .key_file = get_key_path(options_),
                               .clock = [] { return std::chrono::microseconds(std::chrono::hours(1)); }});
  }

  // Another site has another person with the Patient ID of `version`.
  void move_other_patient(InstanceVersion version) {
    version.uid = fmt::format("other{}", move_count_);
    NewRequest request = create_submission(version);
    request.origin.mutable_identifiers()->set_issuer_of_patient_id("other site");
    const auto source = create_source_spool();
    ASSERT_TRUE(source->get_admission().add_request(request).is_ok());
    ASSERT_TRUE(copy_spool(*source, *spool_).is_ok());
    SpoolDatabase& database = spool_->get_database();
    const SearchResult matches = *find_requests(database, {IdentifierKind::kRequestId, request.record.id.to_bytes()});
    EXPECT_EQ(matches.requests.size(), 1);
    ASSERT_TRUE(erase_requests(database, matches).is_ok());
  }

  void evict_exclusions() {
    run_in_transaction(
        [](Transaction& transaction) { transaction.add_counters({.exclusion_count = kMaxExclusionCount}); });
  }

  void expire_results() {
    end_pending_requests();
    std::set<RequestId> finished_ids;
    for (const auto& [id, request] : requests_) {
      const SearchResult matches = *find_requests(spool_->get_database(), {IdentifierKind::kRequestId, id.to_bytes()});
      if (!matches.requests.empty() && matches.requests[0].reports.empty()) {
        finished_ids.insert(id);
      }
    }
    advance_clock(options_.retention + std::chrono::seconds(1));
    for (const RequestId& id : finished_ids) {
      requests_.at(id).may_be_lost = true;
    }
  }

  // The damage has destroyed the table `exclusions`, and the gateway has lost its tombstone file.
  void recover_file() {
    run_in_transaction([&](Transaction& transaction) {
      transaction.execute_statement("DELETE FROM exclusions");
      for (const char* table : kTableNames) {
        transaction.execute_statement(fmt::format("DROP TABLE IF EXISTS backup_{}", table));
      }
    });
    has_backup_ = false;
    spool_.reset();
    std::filesystem::remove(directory_ / "tombstones");
    const Result<RecoverySummary> summary = recover_spool(options_);
    ASSERT_TRUE(summary.is_ok());
    std::filesystem::remove(summary->damaged_file);
    restart_gateway();
    for (auto& [id, request] : requests_) {
      request.is_restored = true;
    }
  }

  void release_held_report() {
    const std::vector<HeldReport> reports = *spool_->get_reports().list_held_reports(std::nullopt, 10000);
    if (!reports.empty()) {
      const HeldReport& report = reports[draw_index(reports.size())];
      ASSERT_TRUE(spool_->get_reports().release_hold(report.request_id).is_ok());
      ConfirmedRequest& request = requests_.at(report.request_id);
      request.is_released = true;
      request.is_released_from_notes |= report.cause >= HoldCause::kPossibleCorrection;
    }
  }

  void run_step_with_notes(const std::string& uid) {
    database_time_ = database_time_.load() + std::chrono::milliseconds(1);
    const InstanceVersion known = pacs_images_.contains(uid) ? pacs_images_[uid] : correct_image(uid);
    const size_t choice = draw_index(24);
    if (choice < 2) {
      send_note(*spool_, known, /*lists_image=*/true);
    } else if (choice == 2) {
      const auto source = create_source_spool();
      send_note(*source, known, /*lists_image=*/true);
      ASSERT_TRUE(copy_spool(*source, *spool_).is_ok());
    } else if (choice == 3) {
      move_other_patient(known);
    } else if (choice == 4) {
      evict_exclusions();
    } else if (choice == 5) {
      expire_results();
    } else if (choice == 6 && !spool_->is_shared() && draw_index(2) == 0) {
      recover_file();
    } else if (choice == 7) {
      release_held_report();
    } else {
      run_step(uid);
    }
    ASSERT_TRUE(spool_->run_maintenance().is_ok());
  }

  void run_histories(uint64_t default_count, const std::function<void(uint64_t seed)>& run_next_step) {
    const char* count_text = std::getenv("TWINFER_TEST_HISTORY_COUNT");
    const uint64_t history_count = count_text != nullptr ? std::stoull(count_text) : default_count;
    for (uint64_t seed = 0; seed < history_count && !HasFailure(); ++seed) {
      SCOPED_TRACE(seed);
      choices_.emplace(seed);
      requests_.clear();
      expected_ids_.clear();
      has_backup_ = false;
      for (int step = 0; step < 48 && !HasFailure(); ++step) {
        SCOPED_TRACE(step);
        run_next_step(seed);
      }
      check_final_state();
    }
  }

  // Then erases what the history has left, so that the next one starts with an empty spool.
  void check_final_state() {
    advance_clock(kLeaseDuration);
    advance_deliveries();
    advance_deliveries();
    const std::vector<HeldReport> held_reports = *spool_->get_reports().list_held_reports(std::nullopt, 10000);
    for (const auto& [uid, id] : expected_ids_) {
      const ConfirmedRequest& request = requests_.at(id);
      const InstanceVersion& version = last_versions_.at(uid);
      // A restored spool does not know the reports that followed its backup.
      const bool is_current =
          request.is_transmitted && request.version.format_context() == version.format_context() &&
          (request.is_restored || last_delivered_contexts_[version.get_key()] == version.format_context());
      EXPECT_TRUE(is_current || std::ranges::count(held_reports, id, &HeldReport::request_id) == 1)
          << version.format_context();
    }
    for (const auto& [id, request] : requests_) {
      EXPECT_TRUE(spool_->read_request(id).is_ok() ? !request.is_erased : request.is_erased || request.may_be_lost);
    }
    EXPECT_EQ(spool_->run_maintenance()->held_count, held_reports.size());
    const std::vector<RequestRecord> records = *spool_->list_recent(10000);
    for (const RequestRecord& record : records) {
      SpoolDatabase& database = spool_->get_database();
      ASSERT_TRUE(erase_requests(database, *find_requests(database, {IdentifierKind::kRequestId, record.id.to_bytes()}))
                      .is_ok());
    }
    const SpoolUsage usage = *spool_->run_maintenance();
    EXPECT_EQ(usage.used_bytes + usage.result_bytes + usage.undelivered_count + usage.held_count, 0);
  }

  std::optional<twinfer::testing::SeededRandom> choices_;
  std::atomic<bool> loses_next_response_ = false;
  size_t active_model_index_ = 0;
  size_t move_count_ = 0;
  size_t note_count_ = 0;
  bool has_backup_ = false;
  std::vector<LeasedReport> leased_reports_;
  std::map<RequestId, ConfirmedRequest> requests_;
  std::set<RequestId> dropped_ids_;
  // By SOP instance UID.
  std::map<std::string, InstanceVersion> pacs_images_;
  std::map<std::string, InstanceVersion> last_versions_;  // That were sent.
  std::map<std::string, RequestId> expected_ids_;         // Whose report must be sent or held.
  // By InstanceVersion::get_key().
  std::map<std::string, std::string> valid_contexts_;  // Of the only report that may be sent.
  std::map<std::string, std::string> last_delivered_contexts_;
  std::set<std::string> erased_keys_;
  std::set<std::string> rejected_keys_;  // A note has listed their image.
};

TEST_F(RandomHistoryTest, PacsGetsTheLastVersionAndNothingOutdatedOrErased) {
  run_histories(70, [&](uint64_t seed) { run_step(fmt::format("{}.{}", seed, draw_index(2))); });
}

TEST_F(RandomHistoryTest, NoRejectedImageGetsAReportAndNoOtherPatientIsErased) {
  run_histories(40, [&](uint64_t seed) {
    run_step_with_notes(std::to_string(seed) + std::string(draw_index(2), kSecondImageSuffix));
  });
}

}  // namespace
}  // namespace twinfer::gateway
