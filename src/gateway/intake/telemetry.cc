#include "gateway/intake/telemetry.h"

namespace twinfer::gateway {
namespace {

template <typename Builder>
auto& add_family(Builder builder, prometheus::Registry& registry, const std::string& name, const std::string& help) {
  return builder.Name("twinfer_gateway_" + name).Help(help).Register(registry);
}

prometheus::Gauge& add_gauge(prometheus::Registry& registry, const std::string& name, const std::string& help) {
  return add_family(prometheus::BuildGauge(), registry, name, help).Add({});
}

int64_t get_interval_index(WallTime time) { return time.time_since_epoch() / Telemetry::kIntervalDuration; }
WallTime get_interval_start(int64_t index) { return WallTime(index * Telemetry::kIntervalDuration); }

}  // namespace

prometheus::Histogram::BucketBoundaries get_bucket_boundaries_s() {
  return {0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.25, 0.5, 1, 1.5, 2, 2.5, 3, 5, 10, 60, 600};
}

const char* get_outcome_name(const Result<Acceptance>& acceptance) {
  if (acceptance.is_ok()) {
    return acceptance->is_duplicate ? "duplicate" : "accepted";
  }
  if (imaging::find_ineligibility_cause(acceptance.get_error())) {
    return "ineligible";
  }
  switch (acceptance.get_error().code) {
    case ErrorCode::kNotFound:
    case ErrorCode::kPermissionDenied:
      return "unknown_model";
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kFailedPrecondition:
      return "invalid";
    case ErrorCode::kResourceExhausted:
      return "spool_full";
    default:
      return "unavailable";
  }
}

Telemetry::Telemetry(prometheus::Registry& registry)
    : submissions_(add_family(prometheus::BuildCounter(), registry, "submissions_total", "Submitted scans")),
      skipped_instances_(
          add_family(prometheus::BuildCounter(), registry, "skipped_instances_total", "Ineligible images")),
      ended_requests_(add_family(prometheus::BuildCounter(), registry, "ended_requests_total", "Stored outcomes")),
      http_responses_(add_family(prometheus::BuildCounter(), registry, "http_responses_total", "HTTP responses")),
      acceptance_seconds_(add_family(prometheus::BuildHistogram(), registry, "acceptance_seconds",
                                     "From a received scan to its sync, including decoding")),
      request_seconds_(
          add_family(prometheus::BuildHistogram(), registry, "request_seconds", "From acceptance to the outcome")),
      pending_request_count_(add_family(prometheus::BuildGauge(), registry, "pending_request_count",
                                        "Accepted requests without an outcome")),
      oldest_pending_age_seconds_(add_family(prometheus::BuildGauge(), registry, "oldest_pending_age_seconds",
                                             "Since the acceptance of the oldest request without an outcome")),
      ready_pair_count_(add_gauge(registry, "ready_pair_count", "Connected pairs that take scans")),
      spool_used_bytes_(add_gauge(registry, "spool_used_bytes", "Counted against spool_limit_mib")),
      spool_limit_bytes_(add_gauge(registry, "spool_limit_bytes", "spool_limit_mib")),
      result_used_bytes_(add_gauge(registry, "result_used_bytes", "Counted against result_limit_mib")),
      result_limit_bytes_(add_gauge(registry, "result_limit_bytes", "result_limit_mib")),
      undelivered_result_count_(add_gauge(registry, "undelivered_result_count", "Results that await delivery")),
      refused_report_count_(
          add_gauge(registry, "refused_report_count", "Undelivered reports that the PACS keeps refusing")),
      held_report_count_(add_gauge(registry, "held_report_count", "Reports that may name the wrong patient")),
      misfiled_report_count_(
          add_gauge(registry, "misfiled_report_count", "Reports that the PACS may show for a wrong patient")),
      unchecked_report_count_(
          add_gauge(registry, "unchecked_report_count", "Requests whose last recheck in the PACS has failed")),
      spool_healthy_(add_gauge(registry, "spool_healthy", "1 while writes to the spool succeed")),
      spool_damaged_(add_gauge(registry, "spool_damaged", "1 once the database has reported a damaged page")),
      spool_lacks_standby_(add_gauge(registry, "spool_lacks_standby", "1 if database_url has no synchronous standby")) {
  // A series that starts at 1 shows no increase, so an alert would miss the first failure.
  for (const Priority priority : kPriorities) {
    ended_requests_.Add({{"priority", get_name(priority)}, {"status", get_name(RequestState::kFailed)}});
  }
  for (const Interface interface : {Interface::kUpload, Interface::kInferenceProtocol, Interface::kDicom}) {
    submissions_.Add({{"interface", get_name(interface)}, {"outcome", get_outcome_name(Error{ErrorCode::kNotFound})}});
  }
  for (const char* cause : imaging::kIneligibilityCauseNames) {
    skipped_instances_.Add({{"cause", cause}});
  }
}

void Telemetry::record_submission(Interface interface, const Result<Acceptance>& acceptance, Duration duration) {
  submissions_.Add({{"interface", get_name(interface)}, {"outcome", get_outcome_name(acceptance)}}).Increment();
  if (!acceptance.is_ok() && imaging::find_ineligibility_cause(acceptance.get_error())) {
    const std::optional<std::string> description = imaging::find_unapproved_description(acceptance.get_error());
    const std::lock_guard lock(mutex_);
    if (description &&
        (unapproved_counts_.size() < kMaxDescriptionCount || unapproved_counts_.contains(*description))) {
      ++unapproved_counts_[*description];
    }
  }
  if (acceptance.is_ok() && !acceptance->is_duplicate) {
    acceptance_seconds_.Add({{"interface", get_name(interface)}}, get_bucket_boundaries_s())
        .Observe(to_seconds(duration));
  }
}

void Telemetry::record_skipped_image(std::span<const Result<Acceptance>> acceptances) {
  const auto find_cause = [](const Result<Acceptance>& acceptance) {
    return acceptance.is_ok() ? std::nullopt : imaging::find_ineligibility_cause(acceptance.get_error());
  };
  if (!acceptances.empty() &&
      std::ranges::all_of(acceptances, [&](const auto& entry) { return find_cause(entry).has_value(); })) {
    const auto index = size_t(find_cause(acceptances[0]).value_or(imaging::IneligibilityCause()));
    skipped_instances_.Add({{"cause", imaging::kIneligibilityCauseNames[index]}}).Increment();
  }
}

void Telemetry::record_outcome(const RequestRecord& record) {
  const double latency_s = to_seconds(record.end_time - record.acceptance_time);
  const bool has_succeeded = record.state == RequestState::kSucceeded;
  ended_requests_.Add({{"priority", get_name(record.priority)}, {"status", get_name(record.state)}}).Increment();
  request_seconds_.Add({{"priority", get_name(record.priority)}}, get_bucket_boundaries_s()).Observe(latency_s);

  const int64_t index = get_interval_index(record.end_time);
  const std::lock_guard lock(mutex_);
  HistoryInterval& interval = history_[index % kIntervalCount];
  if (interval.start_time != get_interval_start(index)) {
    interval = {get_interval_start(index)};
  }
  ++(has_succeeded ? interval.succeeded_count : interval.failed_count);
  if (has_succeeded && record.priority != Priority::kBackfill) {
    interval.live_latencies_s.push_back(static_cast<float>(latency_s));
  }
}

void Telemetry::record_http_response(int status) {
  http_responses_.Add({{"code", std::to_string(status)}}).Increment();
}

void Telemetry::set_state(GatewayState state) {
  for (const Priority priority : kPriorities) {
    pending_request_count_.Add({{"priority", get_name(priority)}}).Set(double(state.pending_counts[size_t(priority)]));
    oldest_pending_age_seconds_.Add({{"priority", get_name(priority)}})
        .Set(to_seconds(state.spool.oldest_pending_ages[size_t(priority)]));
  }
  ready_pair_count_.Set(
      double(std::ranges::count_if(state.pairs, [](const PairHealth& pair) { return pair.readiness.is_ok(); })));
  spool_used_bytes_.Set(double(state.spool.used_bytes));
  spool_limit_bytes_.Set(double(state.spool_limit_bytes));
  result_used_bytes_.Set(double(state.spool.result_bytes));
  result_limit_bytes_.Set(double(state.result_limit_bytes));
  undelivered_result_count_.Set(double(state.spool.undelivered_count));
  refused_report_count_.Set(double(state.spool.refused_count));
  held_report_count_.Set(double(state.spool.held_count));
  misfiled_report_count_.Set(double(state.spool.rechecks.misfiled_count));
  unchecked_report_count_.Set(double(state.spool.rechecks.unchecked_count));
  spool_damaged_.Set(double(state.is_spool_damaged));
  spool_healthy_.Set(double(state.is_spool_healthy));
  spool_lacks_standby_.Set(double(state.lacks_standby));
  const std::lock_guard lock(mutex_);
  if (state.spool.erasure_count != state_.spool.erasure_count) {
    unapproved_counts_.clear();
  }
  state_ = std::move(state);
}

GatewayState Telemetry::get_state() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

std::map<std::string, uint64_t> Telemetry::get_skipped_counts() const {
  std::map<std::string, uint64_t> counts;
  for (const char* cause : imaging::kIneligibilityCauseNames) {
    counts[cause] = uint64_t(skipped_instances_.Add({{"cause", cause}}).Value());
  }
  return counts;
}

std::map<std::string, uint64_t> Telemetry::get_unapproved_counts() const {
  const std::lock_guard lock(mutex_);
  return unapproved_counts_;
}

std::vector<HistoryInterval> Telemetry::get_history(WallTime now) const {
  std::vector<HistoryInterval> intervals;
  const std::lock_guard lock(mutex_);
  for (int64_t index = get_interval_index(now) - kIntervalCount + 1; index <= get_interval_index(now); ++index) {
    const HistoryInterval& interval = history_[index % kIntervalCount];
    intervals.push_back(interval.start_time == get_interval_start(index) ? interval
                                                                         : HistoryInterval{get_interval_start(index)});
  }
  return intervals;
}

}  // namespace twinfer::gateway
