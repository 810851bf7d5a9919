#include "supply/two_party_source/ot_stream.h"

#include <spdlog/spdlog.h>

#include <bit>

namespace twinfer::supply {

OtStream::OtStream(OtStreamContext context) : context_(std::move(context)) {
  spdlog::info("the session generates OTs with {}", context_.parameters.name);
  context_.loop.post(lifetime_.bind_callback([this] {
    const auto job = std::make_shared<OtBootstrapJob>(context_.parameters, context_.party, context_.random);
    run_job({pipeline::JobKind::kOtBootstrap, context_.session_id.bytes}, get_party_index(context_.party), job, {},
            [this, &job = *job] {
              bases_ = std::make_shared<OtBases>(job.take_bases());
              for (auto part = parts_.begin(); part != parts_.end(); ++part) {
                start_pad_job(part);
              }
            });
  }));
}

OtStream::~OtStream() { report_failed_check(); }

void OtStream::request_pads(const BundleOrder& order, std::shared_ptr<const PadPlan> plan,
                            std::shared_ptr<protocol::BundleDraft> draft, TimePoint due_time, Task on_checked) {
  const size_t iteration_count = plan->get_iteration_count();
  const auto request = requests_.insert(requests_.end(), {order, BundlePads(std::move(plan), std::move(draft)),
                                                          iteration_count, due_time, std::move(on_checked)});
  if (!order.is_preemptible) {
    part_iteration_count_ = iteration_count;
    ++passing_request_count_;
    append_part(request, iteration_count);
  }
  schedule_parts();
}

Status OtStream::add_pad_part(BundleId bundle_id, size_t iteration_count) {
  const auto request = find_request(bundle_id);
  const size_t remaining_count = request == requests_.end() ? 0 : request->remaining_iteration_count;
  if (iteration_count == 0 || iteration_count > remaining_count) {
    return make_error(ErrorCode::kProtocolViolation,
                      "a part of the pads of bundle {} has iteration_count {}, and {} iterations remain",
                      bundle_id.to_hex(), iteration_count, remaining_count);
  }
  append_part(request, iteration_count);
  return {};
}

std::list<OtStream::Request>::iterator OtStream::find_request(BundleId bundle_id) {
  return std::ranges::find(requests_, bundle_id, [](const Request& request) { return request.order.bundle_id; });
}

void OtStream::append_part(std::list<Request>::iterator request, size_t iteration_count) {
  request->remaining_iteration_count -= iteration_count;
  // The subjects of a bundle's parts differ, and that of the last is the bundle's id.
  auto subject = std::bit_cast<std::array<uint64_t, 2>>(request->order.bundle_id.bytes);
  subject[0] ^= request->remaining_iteration_count;
  const pipeline::JobId job_id{pipeline::JobKind::kPads, std::bit_cast<decltype(job_id.subject)>(subject)};
  const auto part = parts_.insert(parts_.end(), {request, job_id, iteration_count, request->due_time});
  advance_due_time(request->order.bundle_id, request->due_time);
  if (is_bootstrapped()) {
    start_pad_job(part);
  }
}

void OtStream::schedule_parts() {
  const auto is_preemptible = [](const Part& part) { return part.request->order.is_preemptible; };
  const auto is_urgent = [&](const Part& part) {
    return !is_preemptible(part) && part.due_time <= context_.loop.get_time();
  };
  for (auto request = requests_.begin(); request != requests_.end(); ++request) {
    while (request->order.announce_pad_part && request->remaining_iteration_count > 0) {
      if (std::cmp_greater_equal(std::ranges::count_if(parts_, is_preemptible), context_.max_open_part_count) ||
          (passing_request_count_ < pipeline::kPreemptionRatio && std::ranges::any_of(parts_, is_urgent))) {
        return;
      }
      const size_t iteration_count = std::min(part_iteration_count_, request->remaining_iteration_count);
      passing_request_count_ = 0;
      request->order.announce_pad_part(iteration_count);
      append_part(request, iteration_count);
    }
  }
}

void OtStream::advance_due_time(BundleId bundle_id, TimePoint due_time) {
  const auto request = find_request(bundle_id);
  if (request == requests_.end()) {
    return;
  }
  request->due_time = std::min(request->due_time, due_time);
  for (auto part =
           std::find_if(parts_.rbegin(), parts_.rend(), [&](const Part& last) { return last.request == request; });
       part != parts_.rend(); ++part) {
    part->due_time = std::min(part->due_time, due_time);
    context_.engine.advance_job_due_time(part->job_id, due_time);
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

void OtStream::start_pad_job(std::list<Part>::iterator part) {
  BundlePads& pads = part->request->pads;
  run_job(part->job_id, pads.get_role(), pads.create_next_job(part->iteration_count, bases_, context_.random),
          part->due_time, [this, part] {
            const auto request = part->request;
            parts_.erase(part);
            schedule_parts();
            if (request->remaining_iteration_count == 0 && std::ranges::count(parts_, request, &Part::request) == 0) {
              Task on_checked = std::move(request->on_checked);
              requests_.erase(request);
              on_checked();
            }
          });
}

}  // namespace twinfer::supply
