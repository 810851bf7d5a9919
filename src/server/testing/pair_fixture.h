// A test fixture with a ready pair, the tiny model, a full pool and one hospital.
#pragma once

#include <gmock/gmock.h>

#include "model/evaluator.h"
#include "model/testing/test_models.h"
#include "server/testing/test_hospital.h"

namespace twinfer::server::testing {

class PairFixture : public ::testing::Test {
 protected:
  void start_pair(HarnessOptions options = {}) {
    hospital_.reset();
    expected_logits_.clear();
    harness_.emplace(std::move(options));
    version_id_ = harness_->publish_model(model_);
    TWINFER_CHECK(harness_->wait_until_ready());
    hospital_.emplace(*harness_, "hospital");
    run_for(std::chrono::seconds(2));
  }

  void run_for(Duration duration) { harness_->get_loop().run_for(duration); }

  // Every scan has its own input.
  AttemptId submit_scan(TestHospital& hospital, const model::CompiledModel& model, ModelVersionId version_id,
                        Duration deadline) {
    const RingArray input = model::testing::generate_input(model.manifest.program, expected_logits_.size());
    const AttemptId attempt_id = hospital.submit_scan(version_id, input, deadline);
    expected_logits_[attempt_id] =
        *model::Evaluator::create(model.manifest.program, model.parameters)->evaluate_scan(input);
    return attempt_id;
  }
  AttemptId submit_scan(Duration deadline = std::chrono::seconds(3)) {
    return submit_scan(*hospital_, model_, version_id_, deadline);
  }
  void submit_scans(size_t scan_count, Duration interval) {
    for (size_t index = 0; index < scan_count; ++index) {
      submit_scan();
      run_for(interval);
    }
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
    const AttemptId attempt_id = submit_scan();
    harness_->get_loop().run_until([&] { return hospital_->get_history(attempt_id).is_answered(); },
                                   std::chrono::seconds(5));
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
