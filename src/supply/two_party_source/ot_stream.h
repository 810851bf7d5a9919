// A session's OTs: the bootstrap, and then pad jobs, which overlap and consume the bases in the order of their
// creation. A bundle has one pad job, or one per part if its order is preemptible. See docs/internals/generation.md.
#pragma once

#include <list>

#include "pipeline/engine.h"
#include "supply/bundle_source.h"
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
  size_t max_open_part_count = 2;  // Of all preemptible requests together.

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
  void request_pads(const BundleOrder& order, std::shared_ptr<const PadPlan> plan,
                    std::shared_ptr<protocol::BundleDraft> draft, TimePoint due_time, Task on_checked);
  // Implements its namesake in BundleSource.
  Status add_pad_part(BundleId bundle_id, size_t iteration_count);
  // Also advances the jobs that the bundle's follow. Ignores a bundle without an incomplete request.
  void advance_due_time(BundleId bundle_id, TimePoint due_time);
  // Calls `on_failed_check` if it is due. For failures of the session outside the stream.
  void report_failed_check();

 private:
  struct Request {
    BundleOrder order;
    BundlePads pads;
    size_t remaining_iteration_count = 0;  // Those that are in no part yet.
    TimePoint due_time;
    Task on_checked;
  };
  // One pad job. It is the whole of a request that is not preemptible.
  struct Part {
    std::list<Request>::iterator request;
    pipeline::JobId job_id;
    size_t iteration_count = 0;
    TimePoint due_time;
  };

  void run_job(const pipeline::JobId& id, protocol::Role role, std::shared_ptr<OtJob> job, TimePoint due_time,
               Task on_success);
  std::list<Request>::iterator find_request(BundleId bundle_id);
  void append_part(std::list<Request>::iterator request, size_t iteration_count);
  // At the leader, appends and announces the next parts of preemptible requests.
  void schedule_parts();
  void start_pad_job(std::list<Part>::iterator part);

  OtStreamContext context_;
  std::shared_ptr<OtBases> bases_;          // Null until the bootstrap is complete.
  std::list<std::shared_ptr<OtJob>> jobs_;  // Running or failed.
  std::list<Request> requests_;             // Incomplete, oldest first.
  std::list<Part> parts_;                   // Incomplete, in the order of their iterations.
  // Those of the last request that was not preemptible, so that such a request waits only for jobs of its own size.
  size_t part_iteration_count_ = 1;
  size_t passing_request_count_ = 0;  // Since the last preemptible part.
  Lifetime lifetime_;
};

}  // namespace twinfer::supply
