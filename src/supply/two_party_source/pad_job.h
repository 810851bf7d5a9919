// The random OTs of one bundle, or of a part: ot/extension.h in both directions. See docs/internals/generation.md.
#pragma once

#include <memory>

#include "ot/extension.h"
#include "supply/two_party_source/ot_bootstrap_job.h"

namespace twinfer::supply {

// The working memory of one worker.
size_t get_pad_task_bytes(const ot::Parameters& parameters);

// What all pad jobs of one model version share. Immutable, and without secrets.
struct PadPlan {
  // `parameters` outlives the plan.
  PadPlan(const ot::Parameters& parameters, const protocol::ByRole<size_t>& sender_batch_counts);

  // The memory of a running job, without the session's OtBases, the bundle and the engine's state.
  size_t get_working_bytes(size_t worker_count) const;
  // Of the direction with more.
  size_t get_iteration_count() const { return std::max(segment_counts[0].size(), segment_counts[1].size()); }

  const ot::Parameters& parameters;
  // Both by the role of the direction's sender.
  protocol::ByRole<size_t> batch_counts;
  protocol::ByRole<std::vector<size_t>> segment_counts;
  pipeline::JobDescription description;
};

struct PadSinks {
  ot::PadSink sender;
  ot::PadSink receiver;
  // Called once, when both servers have verified the OTs.
  std::function<void()> accept_pads = [] {};
};

// Advances the session's bases. Both servers create and start their pad jobs in the same order, and any number may run:
// a job's segments follow those of the previous one without waiting for its check. The job of a dropped bundle must
// finish, or the session must end. The stored OTs are unchecked until the job has succeeded.
class PadJob final : public OtJob {
 public:
  // Only the constructor uses `random`.
  PadJob(std::shared_ptr<const PadPlan> plan, std::shared_ptr<OtBases> bases, protocol::Role role, PadSinks sinks,
         RandomSource& random);

  const pipeline::JobDescription& get_description() const override { return plan_->description; }
  Status run_task(const pipeline::JobTask& task, Bytes received, MutableBytes message) override;
  bool has_failed_check() const override { return receiver_.has_failed_check(); }

 private:
  const std::shared_ptr<const PadPlan> plan_;
  const std::shared_ptr<OtBases> bases_;
  const protocol::Role role_;
  const PadSinks sinks_;
  ot::ExtensionSender sender_;
  ot::ExtensionReceiver receiver_;
};

}  // namespace twinfer::supply
