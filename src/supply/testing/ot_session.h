// Runs a session's OT jobs on two engines. Arrays are indexed by role.
#pragma once

#include "pipeline/testing/engine_pair.h"
#include "supply/two_party_source/bundle_pads.h"

namespace twinfer::supply::testing {

using Drafts = protocol::ByRole<std::shared_ptr<protocol::BundleDraft>>;

class OtSession {
 public:
  // Runs the bootstrap. `engines` has a plan of Mode::kPair and outlives the session.
  OtSession(pipeline::testing::EnginePair& engines, const ot::Parameters& parameters, RandomSource& random);

  // Returns drafts that have their pads.
  Drafts generate_pads(protocol::Role leader_role);
  const PadPlan& get_plan() const { return *plan_; }

 private:
  // `jobs` is indexed by party. Aborts unless both succeed.
  void run_jobs(pipeline::JobKind kind, protocol::Role leader_role, const std::array<std::shared_ptr<OtJob>, 2>& jobs);

  pipeline::testing::EnginePair& engines_;
  RandomSource& random_;
  std::shared_ptr<const PadPlan> plan_;
  std::array<OtBases, 2> bases_;  // By party.
};

}  // namespace twinfer::supply::testing
