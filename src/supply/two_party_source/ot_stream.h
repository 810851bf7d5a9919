// A session's OTs: the bootstrap, and then one pad job per bundle, which overlap. See docs/internals/generation.md.
#pragma once

#include <list>

#include "pipeline/engine.h"
#include "supply/two_party_source/bundle_pads.h"

namespace twinfer::supply {

// The references outlive the stream.
struct OtStreamContext {
  EventLoop& loop;
  Executor& workers;
  RandomSource& random;
  pipeline::Engine& engine;
  const ot::Parameters& parameters;
  Party party = Party::kLeader;
  SessionId session_id;

  // Must end the session, but not destroy the stream inside the call.
  Callback<void(const Error&)> on_failure;
  // Called at most once, before `on_failure` or from the destructor, if the partner has failed a check at this server.
  Task on_failed_check;
};

class OtStream {
 public:
  // Posts the start of the bootstrap.
  explicit OtStream(OtStreamContext context);
  ~OtStream();

  bool is_bootstrapped() const { return bases_ != nullptr; }

  // Stores the pads of `draft`, and calls `on_checked` once both servers have verified them. Both servers must make
  // the same requests in the same order, also before the bootstrap is complete. A request cannot be cancelled,
  // and may complete before an earlier one.
  void request_pads(BundleId bundle_id, std::shared_ptr<const PadPlan> plan,
                    std::shared_ptr<protocol::BundleDraft> draft, TimePoint due_time, Task on_checked);
  // Also advances the earlier requests, which that one follows. Ignores a bundle without an incomplete request.
  void advance_due_time(BundleId bundle_id, TimePoint due_time);
  // Calls `on_failed_check` if it is due. For failures of the session outside the stream.
  void report_failed_check();

 private:
  struct Request {
    BundleId bundle_id;
    std::shared_ptr<const PadPlan> plan;
    std::shared_ptr<protocol::BundleDraft> draft;
    TimePoint due_time;
    Task on_checked;
  };

  void run_job(const pipeline::JobId& id, protocol::Role role, std::shared_ptr<OtJob> job, TimePoint due_time,
               Task on_success);
  void start_pad_job(std::list<Request>::iterator request);

  OtStreamContext context_;
  std::shared_ptr<OtBases> bases_;          // Null until the bootstrap is complete.
  std::list<std::shared_ptr<OtJob>> jobs_;  // Running or failed.
  std::list<Request> requests_;             // Incomplete, oldest first.
  Lifetime lifetime_;
};

}  // namespace twinfer::supply
