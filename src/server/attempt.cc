#include "server/attempt.h"

#include <spdlog/spdlog.h>

#include "model/input_share.h"
#include "protocol/range_sum.h"
#include "ring/elementwise.h"
#include "server/wire_format.h"

namespace twinfer::server {
namespace {

RefusalCause get_implied_cause(ErrorCode code) {
  switch (code) {
    case ErrorCode::kResourceExhausted:
      return RefusalCause::kOverload;
    case ErrorCode::kDeadlineExceeded:
      return RefusalCause::kUnmatchedShare;
    case ErrorCode::kNotFound:
      return RefusalCause::kUnknownVersion;
    case ErrorCode::kInvalidArgument:
      return RefusalCause::kInvalid;
    case ErrorCode::kPermissionDenied:
      return RefusalCause::kRestricted;
    default:
      return RefusalCause::kUnavailable;
  }
}

}  // namespace

Attempt::~Attempt() {
  if (!is_answered_) {
    abort_attempt(make_error(ErrorCode::kUnavailable, "the session between the pair's servers ended"));
  }
}

void Attempt::abort_attempt(const Error& error) {
  if (is_answered_) {
    return;
  }
  if (acceptance_time_) {
    send_failure(error);
    return;
  }
  send_refusal(error);
  const auto* seeded = std::get_if<SeededShare>(&input_share_);
  input_share_ = SeededShare{{}, seeded != nullptr ? seeded->element_count : std::get<RingArray>(input_share_).size()};
  request_.share_checksum.reset();
}

void Attempt::send_refusal(const Error& error, Duration retry_delay) {
  wire::AttemptUpdate update;
  *update.mutable_refused()->mutable_error() = encode_error(error);
  update.mutable_refused()->set_retry_delay_ms(static_cast<uint32_t>(retry_delay / std::chrono::milliseconds(1)));
  send_update(std::move(update),
              server_.metrics.get_refusal_counter(refusal_cause_.value_or(get_implied_cause(error.code))));
}

RingArray Attempt::send_acceptance() {
  acceptance_time_ = server_.loop.get_time();
  if (!is_answered_) {
    server_.metrics.queue_seconds.Observe(to_seconds(*acceptance_time_ - request_.arrival_time));
  }
  client_->release_queue_quota();
  wire::AttemptUpdate update;
  update.mutable_accepted();
  send_update(std::move(update), server_.metrics.accepted_attempts);
  if (const auto* seeded = std::get_if<SeededShare>(&input_share_)) {
    input_share_ = model::expand_input_share(seeded->seed, seeded->element_count);
  }
  // Both ledgers hold the attempt, so it is evaluated even if the checksum differs.
  is_input_intact_ =
      !request_.share_checksum || request_.share_checksum == ring::compute_checksum(std::get<RingArray>(input_share_));
  return std::get<RingArray>(std::move(input_share_));
}

void Attempt::send_failure(const Error& error) {
  wire::AttemptUpdate update;
  *update.mutable_failed() = encode_error(error);
  send_update(std::move(update), server_.metrics.failed_attempts);
}

void Attempt::send_output(BundleId bundle_id, const RingArray& output_share, const std::string& canary_key,
                          bool is_output_intact) {
  TWINFER_CHECK(acceptance_time_.has_value());
  if (!is_input_intact_ || !is_output_intact) {
    const Error error =
        make_error(ErrorCode::kUnavailable, "the {} share of attempt {} has changed in memory, which may be faulty",
                   is_input_intact_ ? "output" : "input", request_.id.to_hex());
    spdlog::error("{}", error.message);
    send_failure(error);
  }
  if (is_answered_) {
    return;
  }
  server_.metrics.evaluation_seconds.Observe(to_seconds(server_.loop.get_time() - *acceptance_time_));
  server_.metrics.attempt_seconds.Observe(to_seconds(server_.loop.get_time() - request_.arrival_time));
  report_phases(bundle_id);
  const std::span<const uint32_t> words =
      std::span(output_share).first(output_share.size() - protocol::kRangeSumWordCount);
  const uint64_t range_sum = protocol::read_range_sum(output_share);
  wire::AttemptUpdate update;
  update.mutable_output()->set_out_of_range_sum(range_sum);
  update.mutable_output()->set_share_checksum(ring::compute_checksum(words) + range_sum);
  update.mutable_output()->set_version_id(request_.version_id.to_bytes());
  update.mutable_output()->set_bundle_id(bundle_id.to_bytes());
  update.mutable_output()->set_canary_key(canary_key);
  const Bytes bytes(reinterpret_cast<const uint8_t*>(words.data()), words.size_bytes());
  send_update(std::move(update), server_.metrics.succeeded_attempts, Buffer::copy_from(bytes));
}

void Attempt::report_phases(BundleId bundle_id) const {
  const pipeline::ScanPhases& phases = evaluation_phases_;
  const Duration evaluation_time =
      phases.compute + phases.loop_wait + phases.worker_wait + phases.send_wait + phases.partner_wait;
  const std::array<std::pair<const char*, Duration>, 8> durations{
      {{"queue", admission_time_ - request_.arrival_time},
       {"commit", *acceptance_time_ - admission_time_},
       {"compute", phases.compute},
       {"loop_wait", phases.loop_wait},
       {"worker_wait", phases.worker_wait},
       {"send_wait", phases.send_wait},
       {"partner_wait", phases.partner_wait},
       {"output", server_.loop.get_time() - *acceptance_time_ - evaluation_time}}};
  std::string text;
  for (const auto& [name, duration] : durations) {
    server_.metrics.attempt_phase_seconds.Add({{"phase", name}}).Increment(to_seconds(duration));
    text += fmt::format("{}={:.4f} ", name, to_seconds(duration));
  }
  spdlog::debug("phases of bundle {}: {}task_time={:.4f}", bundle_id.to_hex(), text, to_seconds(phases.task_time));
}

void Attempt::send_update(wire::AttemptUpdate update, prometheus::Counter& counter, Buffer payload) {
  if (is_answered_) {
    return;
  }
  is_answered_ = !update.has_accepted();
  counter.Increment();
  update.set_attempt_id(request_.id.to_bytes());
  client_->send_update(update, std::move(payload));
}

}  // namespace twinfer::server
