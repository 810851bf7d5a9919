// Connects pad jobs to a bundle's storage.
#pragma once

#include <atomic>

#include "protocol/pair_bundle.h"
#include "supply/two_party_source/pad_job.h"

namespace twinfer::supply {

std::shared_ptr<const PadPlan> create_pad_plan(const ot::Parameters& parameters,
                                               const protocol::PairBundleLayout& layout);

// Divides one draft's OTs among pad jobs. Each job stores the batches of the plan's next iterations, and the draft's
// pads are accepted once every job has been verified.
class BundlePads {
 public:
  // `plan` is that of the draft's layout.
  BundlePads(std::shared_ptr<const PadPlan> plan, std::shared_ptr<protocol::BundleDraft> draft);

  // Requires that `iteration_count` is positive, and that earlier jobs have left as many. The job plays the draft's
  // role.
  std::shared_ptr<PadJob> create_next_job(size_t iteration_count, std::shared_ptr<OtBases> bases, RandomSource& random);
  protocol::Role get_role() const { return draft_->get_role(); }

 private:
  std::shared_ptr<const PadPlan> plan_;
  std::shared_ptr<protocol::BundleDraft> draft_;
  size_t next_iteration_index_ = 0;
  std::shared_ptr<std::atomic<size_t>> unchecked_iteration_count_;
};

}  // namespace twinfer::supply
