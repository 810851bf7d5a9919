#include "supply/two_party_source/ot_stream.h"

#include <spdlog/spdlog.h>

namespace twinfer::supply {

OtStream::OtStream(OtStreamContext context) : context_(std::move(context)) {
  spdlog::info("the session generates OTs with {}", context_.parameters.name);
  context_.loop.post(lifetime_.bind_callback([this] {
    const auto job = std::make_shared<OtBootstrapJob>(context_.parameters, context_.party, context_.random);
    run_job({pipeline::JobKind::kOtBootstrap, context_.session_id.bytes}, get_party_index(context_.party), job, {},
            [this, &job = *job] {
              bases_ = std::make_shared<OtBases>(job.take_bases());
              for (auto request = requests_.begin(); request != requests_.end(); ++request) {
                start_pad_job(request);
              }
            });
  }));
}

OtStream::~OtStream() { report_failed_check(); }

void OtStream::request_pads(BundleId bundle_id, std::shared_ptr<const PadPlan> plan,
                            std::shared_ptr<protocol::BundleDraft> draft, TimePoint due_time, Task on_checked) {
  requests_.push_back({bundle_id, std::move(plan), std::move(draft), due_time, std::move(on_checked)});
  advance_due_time(bundle_id, due_time);
  if (is_bootstrapped()) {
    start_pad_job(std::prev(requests_.end()));
  }
}

void OtStream::advance_due_time(BundleId bundle_id, TimePoint due_time) {
  const auto last = std::ranges::find(requests_, bundle_id, &Request::bundle_id);
  if (last == requests_.end()) {
    return;
  }
  for (auto request = requests_.begin(); request != std::next(last); ++request) {
    request->due_time = std::min(request->due_time, due_time);
    context_.engine.advance_job_due_time({pipeline::JobKind::kPads, request->bundle_id.bytes}, due_time);
  }
}

void OtStream::report_failed_check() {
  if (std::ranges::any_of(jobs_, &OtJob::has_failed_check) && context_.on_failed_check) {
    std::exchange(context_.on_failed_check, nullptr)();
  }
}

void OtStream::run_job(const pipeline::JobId& id, protocol::Role role, std::shared_ptr<OtJob> job, TimePoint due_time,
                       Task on_success) {
  const auto entry = jobs_.insert(jobs_.end(), std::move(job));
  auto on_done = [this, entry, on_success = std::move(on_success)](const Status& outcome) mutable {
    if (!outcome.is_ok()) {
      report_failed_check();
      context_.on_failure(outcome.get_error());
      return;
    }
    on_success();
    // Wiping a job's state takes milliseconds, which the loop cannot spare.
    context_.workers.submit(0, [job = std::move(*entry)]() mutable { job.reset(); });
    jobs_.erase(entry);
  };
  const Status status =
      context_.engine.start_job(id, role, *entry, due_time, lifetime_.bind_callback(std::move(on_done)));
  if (!status.is_ok()) {
    context_.on_failure(status.get_error());
  }
}

void OtStream::start_pad_job(std::list<Request>::iterator request) {
  run_job({pipeline::JobKind::kPads, request->bundle_id.bytes}, request->draft->get_role(),
          create_pad_job(request->plan, bases_, request->draft, context_.random), request->due_time, [this, request] {
            Task on_checked = std::move(request->on_checked);
            requests_.erase(request);
            on_checked();
          });
}

}  // namespace twinfer::supply
