// Runs two servers' OT streams on two engines.
#pragma once

#include "base/testing/simulated_event_loop.h"
#include "pipeline/testing/engine_pair.h"
#include "supply/two_party_source/ot_stream.h"

namespace twinfer::supply::testing {

using Drafts = protocol::ByRole<std::shared_ptr<protocol::BundleDraft>>;

class OtSession {
 public:
  struct Counts {
    size_t checked_count = 0;  // Of requests.
    size_t failure_count = 0;
    size_t failed_check_count = 0;
  };

  // Runs the bootstrap. `engines` has a plan of Mode::kPair and outlives the session.
  OtSession(pipeline::testing::EnginePair& engines, const ot::Parameters& parameters, RandomSource& random);

  // Returns the drafts that will get the pads.
  Drafts request_pads(protocol::Role leader_role, bool is_preemptible = false);
  // The bundles whose pads the leader has completed, as indexes of request_pads() calls.
  const std::vector<size_t>& get_completion_order() const { return completion_order_; }
  // Aborts on a timeout.
  void wait_for_pads(size_t max_incomplete_count = 0);

  size_t get_part_count() const { return part_count_; }
  OtStream& get_stream(size_t party_index) { return *streams_[party_index]; }
  const PadPlan& get_plan() const { return *plan_; }
  const Counts& get_counts(size_t party_index) const { return counts_[party_index]; }

 private:
  pipeline::testing::EnginePair& engines_;
  RandomSource& random_;
  twinfer::testing::SimulatedExecutor workers_{engines_.get_loop()};
  std::shared_ptr<const PadPlan> plan_;
  size_t request_count_ = 0;
  size_t part_count_ = 0;  // That the leader has announced.
  std::vector<size_t> completion_order_;
  std::array<Counts, 2> counts_;
  std::array<std::optional<OtStream>, 2> streams_;  // By party.
};

}  // namespace twinfer::supply::testing
