// A test fixture with a ready pair, the tiny model, a full pool and one hospital.
#pragma once

#include <gmock/gmock.h>

#include "model/evaluator.h"
#include "model/testing/test_models.h"
#include "server/testing/test_hospital.h"
#include "wire/load_codec.h"

namespace twinfer::server::testing {

class PairFixture : public ::testing::Test {
 protected:
  void start_pair(HarnessOptions options = {}, transport::testing::MessageObserver observer = nullptr) {
    hospital_.reset();
    expected_logits_.clear();
    harness_.emplace(std::move(options));
    harness_->get_internet().set_message_observer(std::move(observer));
    version_id_ = harness_->publish_model(model_);
    TWINFER_CHECK(harness_->wait_until_ready());
    hospital_.emplace(*harness_, "hospital");
    run_for(std::chrono::seconds(2));
  }

  // The leader then admits a burst before it has measured its rate.
  static void relax_latency_target(config::ServerConfig& config) { config.latency_target = std::chrono::minutes(1); }

  void run_for(Duration duration) { harness_->get_loop().run_for(duration); }

  // Every scan has its own input.
  AttemptId submit_scan(TestHospital& hospital, const model::CompiledModel& model, ModelVersionId version_id) {
    const RingArray input = model::testing::generate_input(model.manifest.program, expected_logits_.size());
    const AttemptId attempt_id = hospital.submit_scan(version_id, input);
    expected_logits_[attempt_id] =
        *model::Evaluator::create(model.manifest.program, model.parameters)->evaluate_scan(input);
    return attempt_id;
  }
  AttemptId submit_scan() { return submit_scan(*hospital_, model_, version_id_); }
  void submit_scans(size_t scan_count, Duration interval) {
    for (size_t index = 0; index < scan_count; ++index) {
      submit_scan();
      run_for(interval);
    }
  }
  // Waits, like a client, until the leader has spare capacity for `scan_count` more scans.
  void wait_for_capacity(ModelVersionId version_id, uint32_t scan_count = 1) {
    const auto has_capacity = [&] {
      const wire::LoadReport report = harness_->get_server(Party::kLeader).report_load();
      admission::PairLoad load = decode_load(report, version_id).value_or(admission::PairLoad());
      load.add_scans(scan_count - 1);
      return report.queued_scan_count() == 0 &&
             admission::is_admitted(admission::decide_admission(load, {.is_bulk = true}));
    };
    run_for(std::chrono::milliseconds(20));  // The earlier shares arrive.
    TWINFER_CHECK(harness_->get_loop().run_until(has_capacity, std::chrono::seconds(30)));
  }

  // Checks every result of `hospital` against the plaintext evaluation, and returns their number.
  size_t count_exact_results(const TestHospital& hospital, const model::CompiledModel& model) {
    size_t result_count = 0;
    for (const auto& [attempt_id, history] : hospital.get_histories()) {
      EXPECT_LE(history.answers[0].final_update_count, 1);
      EXPECT_LE(history.answers[1].final_update_count, 1);
      if (history.has_outputs()) {
        EXPECT_EQ(history.get_logits(model.manifest.program), expected_logits_.at(attempt_id));
        const BundleId bundle_id = *BundleId::parse_bytes(history.answers[0].final_update.output().bundle_id());
        EXPECT_EQ(history.answers[1].final_update.output().bundle_id(), bundle_id.to_bytes());
        EXPECT_TRUE(harness_->get_ledger(Party::kLeader).has_bundle(bundle_id));
        EXPECT_TRUE(harness_->get_ledger(Party::kFollower).has_bundle(bundle_id));
        ++result_count;
      }
    }
    return result_count;
  }
  size_t count_exact_results() { return count_exact_results(*hospital_, model_); }

  void expect_service() {
    const size_t previous_count = count_exact_results();
    const TimePoint end_time = harness_->get_loop().get_time() + std::chrono::seconds(5);
    AttemptId attempt_id;
    do {  // A new session has no bundle yet.
      attempt_id = submit_scan();
      harness_->get_loop().run_until([&] { return hospital_->get_history(attempt_id).is_answered(); },
                                     end_time - harness_->get_loop().get_time());
    } while (get_refusal(attempt_id).error().code() == static_cast<uint32_t>(ErrorCode::kResourceExhausted) &&
             harness_->get_loop().get_time() < end_time);
    EXPECT_TRUE(hospital_->get_history(attempt_id).has_outputs()) << get_refusal(attempt_id).error().message();
    EXPECT_GT(count_exact_results(), previous_count);
  }

  const wire::AttemptRefused& get_refusal(AttemptId attempt_id, Party party = Party::kLeader) const {
    return hospital_->get_history(attempt_id).answers[get_party_index(party)].final_update.refused();
  }
  size_t count_records(Party party, RecordKind kind) {
    return static_cast<size_t>(
        std::ranges::count(harness_->get_ledger(party).get_records(), kind, &LedgerRecord::kind));
  }

  model::CompiledModel model_ = model::testing::build_tiny_model(1);
  std::optional<PairHarness> harness_;
  std::optional<TestHospital> hospital_;
  ModelVersionId version_id_;
  std::map<AttemptId, std::vector<int64_t>> expected_logits_;
};

}  // namespace twinfer::server::testing
