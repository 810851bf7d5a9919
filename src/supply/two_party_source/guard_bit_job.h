// Removes the guard bits that no gate takes: one OT and k + 1 bits per output of a convolution in a ring of k bits.
// It is the last job of a bundle. A guard bit depends on the partner's digests, so it leaves only under a pad, and each
// pad masks one message: the job must run once, and only after the draft's OTs have passed their checks.
// The exchanges of the Products' triples have the same requirements, so they are further tasks of this job.
#pragma once

#include <memory>
#include <vector>

#include "pipeline/job.h"
#include "protocol/pair_bundle.h"

namespace twinfer::supply {

pipeline::JobDescription describe_guard_bit_job(const protocol::PairBundleLayout& layout);

class GuardBitJob final : public pipeline::Job {
 public:
  // The draft's pads, masks and products must be stored before the first task runs. The job's role is the draft's.
  explicit GuardBitJob(std::shared_ptr<protocol::BundleDraft> draft);

  const pipeline::JobDescription& get_description() const override { return description_; }
  // Never fails, because every received bit is valid.
  Status run_task(const pipeline::JobTask& task, Bytes received, MutableBytes message) override;

  // Consecutive blocks of one guard record, or one unit of a triple's exchange.
  struct Unit {
    size_t record_index = 0;
    ring::Range blocks;
    std::optional<size_t> exchange_unit_index;
  };

 private:
  std::shared_ptr<protocol::BundleDraft> draft_;
  std::vector<Unit> units_;
  pipeline::JobDescription description_;
};

}  // namespace twinfer::supply
