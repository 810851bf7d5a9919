#include "gateway/http/explanation.h"

#include "gateway/core/access_log.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kMaxListedCount = 1000;

double convert_to_seconds(int64_t microseconds) { return double(std::max<int64_t>(microseconds, 0)) / 1e6; }
std::string format_unix_time(int64_t time_us) { return format_time(WallTime(WallTime::duration(time_us))); }

Json describe_source(const std::string& client_name, const wire::ImageIdentifiers& image) {
  return {{"client", client_name},
          {"patient_id", image.patient_id()},
          {"issuer_of_patient_id", image.issuer_of_patient_id()},
          {"accession_number", image.accession_number()},
          {"study_instance_uid", image.study_instance_uid()},
          {"sop_instance_uid", image.sop_instance_uid()}};
}

Json describe_attempts(const wire::EvaluationHistory& history) {
  Json descriptions = Json::array();
  for (const auto& attempt : history.attempts()) {
    descriptions.push_back(
        {{"pair_id", attempt.pair_id()},
         {"start_s", convert_to_seconds(attempt.start_us())},
         {"acceptance_s", attempt.has_acceptance_us() ? Json(convert_to_seconds(attempt.acceptance_us())) : Json()},
         {"end_s", convert_to_seconds(attempt.end_us())},
         {"error", attempt.error_message().empty() ? Json() : Json(attempt.error_message())}});
  }
  return descriptions;
}

// The stages from `spool` to `commit` are consecutive, and add up to the request's latency.
Json describe_stages(const FoundRequest& request) {
  const wire::SpooledRequest& stored = request.stored;
  const wire::EvaluationHistory& history = stored.history();
  const int64_t end_time_us = request.is_pending() ? get_wall_time().time_since_epoch().count() : stored.end_time_us();
  const int64_t latency_us = std::max<int64_t>(end_time_us - stored.acceptance_time_us(), 0);
  Json stages = {{"intake", convert_to_seconds(stored.origin().intake_us())}};
  int64_t elapsed_us = 0;
  const auto end_stage = [&](const char* name, int64_t offset_us) {
    offset_us = std::clamp(offset_us, elapsed_us, latency_us);
    stages[name] = convert_to_seconds(offset_us - std::exchange(elapsed_us, offset_us));
  };
  const auto result =
      std::ranges::find_if(history.attempts(), [](const auto& attempt) { return attempt.error_message().empty(); });
  if (!history.has_dispatch_us()) {
    const bool is_recorded = request.is_pending() ? !request.is_leased : stored.has_history();
    end_stage(is_recorded ? "spool" : "unrecorded", latency_us);
  } else {
    end_stage("spool", history.dispatch_us());
    end_stage("routing", history.attempts().empty() ? latency_us : history.attempts(0).start_us());
    end_stage("retries", result == history.attempts().end() ? latency_us : result->start_us());
  }
  if (result != history.attempts().end()) {
    end_stage("admission", result->acceptance_us());
    end_stage("evaluation", result->end_us());
    end_stage("commit", latency_us);
  }
  if (!stored.deliveries().empty() && stored.deliveries(0).outcome() == wire::REPORT_OUTCOME_DELIVERED) {
    stages["report"] = convert_to_seconds(stored.deliveries(0).end_time_us() - stored.end_time_us());
  }
  return stages;
}

struct ReportStatus {
  const char* name;
  std::string cause;
};

ReportStatus explain_undelivered_report(const ReportColumns& report, bool is_pending, const std::string& outage) {
  if (report.hold_cause == HoldCause::kPossibleReplay) {
    return {"held", fmt::format("{}; finish the restore with /v1/reports/release?cause=possible_replay",
                                get_name(*report.hold_cause))};
  }
  if (report.hold_cause == HoldCause::kCancelledImage) {
    return {"held",
            fmt::format(
                "{}; an earlier report of the image was cancelled or dropped, so drop or release this one by its id",
                get_name(*report.hold_cause))};
  }
  if (report.hold_cause) {
    return {"held", fmt::format("{}; send the image again, or see /v1/reports/held", get_name(*report.hold_cause))};
  }
  if (is_pending) {
    return {"waiting", "the request has no outcome yet"};
  }
  if (report.refusal_count >= ReportQueue::kMaxRefusalCount) {
    return {"refused", report.last_error + "; only /v1/reports/retry causes another attempt"};
  }
  if (!outage.empty()) {
    return {"queued", outage};
  }
  if (report.refusal_count == 0 && !report.last_error.empty()) {  // It was deferred.
    return {"queued", report.last_error};
  }
  return report.refusal_count > 0 ? ReportStatus{"refused", report.last_error}
                                  : ReportStatus{"queued", "it is being sent, or waits behind other reports"};
}

ReportStatus explain_absent_report(const wire::SpooledRequest& stored, const wire::Delivery& delivery) {
  switch (delivery.outcome()) {
    case wire::REPORT_OUTCOME_DELIVERED:
      return {"delivered",
              delivery.destination() == kPacsDestination ? "the PACS confirmed it" : "the peer confirmed it"};
    case wire::REPORT_OUTCOME_DROPPED:
      return {"dropped",
              delivery.drop_cause().empty() ? "a client dropped it; see the access log" : delivery.drop_cause()};
    case wire::REPORT_OUTCOME_SUPERSEDED:
      return {"superseded", "a resend corrected or retried the request"};
    case wire::REPORT_OUTCOME_WITHDRAWN:
      return {"withdrawn", "a correction of the image was refused, or had nearly the same picture"};
    case wire::REPORT_OUTCOME_CANCELLED:
      return {"cancelled", "a client cancelled it; see the access log"};
    default:
      break;
  }
  if (Interface(stored.interface()) != Interface::kDicom) {
    return {"not_requested", "only C-STORE and STOW-RS create reports"};
  }
  if (stored.is_withdrawn() || !stored.has_origin()) {
    return {"unknown", "an earlier release or a recovery of the spool has not recorded it"};
  }
  return {"not_requested", "the gateway had no [dicom.reports], or no destination for its model and sender"};
}

using Outages = std::map<std::string, std::string>;

Json describe_report(const FoundRequest& request, const wire::Delivery& delivery, const Outages& outages) {
  const auto report = request.reports.find(delivery.destination());
  const auto outage = outages.find(delivery.destination());
  const bool is_undelivered = report != request.reports.end();
  const auto [name, cause] = is_undelivered ? explain_undelivered_report(report->second, request.is_pending(),
                                                                         outage == outages.end() ? "" : outage->second)
                                            : explain_absent_report(request.stored, delivery);
  return {{"status", name},
          {"cause", cause},
          {"refusal_count", is_undelivered ? report->second.refusal_count : delivery.refusal_count()},
          {"may_be_in_pacs", !request.stored.report_reference().empty() || std::string_view(name) == "unknown"}};
}

// `report` is the first destination's, which is the PACS if that has one. `destinations` has each if there are others.
Json describe_reports(const FoundRequest& request, const Outages& outages) {
  const auto& deliveries = request.stored.deliveries();
  Json description = {
      {"report", describe_report(request, deliveries.empty() ? wire::Delivery() : deliveries[0], outages)}};
  for (const wire::Delivery& delivery : deliveries) {
    if (deliveries.size() > 1 || delivery.destination() != kPacsDestination) {
      (description["destinations"][delivery.destination()] = describe_report(request, delivery, outages))
          .erase("may_be_in_pacs");
    }
  }
  return description;
}

std::string explain_wait(const FoundRequest& request, const Status& readiness) {
  const std::string& last_error = request.stored.history().last_error_message();
  const std::string cause = !readiness.is_ok()  ? "the gateway is not ready: " + readiness.get_error().message
                            : request.is_leased ? "a gateway is running it"
                                                : "it waits in the spool behind other requests";
  return last_error.empty() ? cause : fmt::format("{}; the last error: {}", cause, last_error);
}

Json explain_request(const FoundRequest& request, const Outages& outages, const Status& readiness) {
  const wire::SpooledRequest& stored = request.stored;
  if (request.is_damaged) {
    return {{"request_id", request.id.to_hex()}, {"status", "damaged"}};
  }
  Json explanation = {{"request_id", request.id.to_hex()},
                      {"status", get_name(RequestState(stored.state()))},
                      {"model", request.model_name},
                      {"priority", get_name(Priority(stored.priority()))},
                      {"interface", get_name(Interface(stored.interface()))},
                      {"accepted_at", format_unix_time(stored.acceptance_time_us())}};
  explanation.update(describe_source(stored.origin().client_name(), stored.origin().identifiers()));
  if (const auto id = ModelVersionId::parse_bytes(stored.version_id()); id.is_ok()) {
    explanation["model_version"] =
        stored.is_unbound() && RequestState(stored.state()) != RequestState::kSucceeded ? Json() : Json(id->to_hex());
  }
  if (const auto id = RequestId::parse_bytes(stored.superseding_id()); id.is_ok()) {
    explanation["superseded_by"] = id->to_hex();
  }
  if (RequestState(stored.state()) != RequestState::kSucceeded) {
    explanation["cause"] = request.is_pending() ? explain_wait(request, readiness) : stored.error_message();
  }
  explanation.update({{"stages_s", describe_stages(request)},
                      {"attempt_count", stored.history().attempt_count()},
                      {"attempts", describe_attempts(stored.history())}});
  explanation.update(describe_reports(request, outages));
  if (stored.has_recheck()) {
    explanation["recheck"] = describe_recheck(stored.recheck());
  }
  return explanation;
}

Json explain_exclusions(const SearchResult& matches) {
  std::vector<const wire::Exclusion*> exclusions;
  std::ranges::transform(matches.exclusions, std::back_inserter(exclusions),
                         [](const auto& entry) { return &entry.second; });
  std::ranges::sort(exclusions, {}, &wire::Exclusion::time_us);
  Json explanations = Json::array();
  for (const wire::Exclusion* exclusion : std::span(exclusions).last(std::min(exclusions.size(), kMaxListedCount))) {
    explanations.push_back({{"model", exclusion->model_name()},
                            {"cause", exclusion->cause()},
                            {"submission_count", exclusion->submission_count()},
                            {"received_at", format_unix_time(exclusion->time_us())}});
    explanations.back().update(describe_source(exclusion->client_name(), exclusion->identifiers()));
  }
  return explanations;
}

}  // namespace

Json describe_recheck(const wire::RecheckState& state) {
  const auto convert_uids = [](const auto& uids) { return std::vector<std::string>(uids.begin(), uids.end()); };
  const char* alert = state.alert() == wire::RecheckState::ALERT_IMAGE_ABSENT         ? "image_absent"
                      : state.alert() == wire::RecheckState::ALERT_REPORT_REJECTED    ? "report_rejected"
                      : state.alert() == wire::RecheckState::ALERT_COPY_ORPHANED      ? "copy_orphaned"
                      : state.alert() == wire::RecheckState::ALERT_DUPLICATE_EXPOSURE ? "duplicate_exposure"
                      : state.alert() == wire::RecheckState::ALERT_REPORT_MISSING     ? "report_missing"
                                                                                      : "several_patients";
  return {{"is_orphaned", state.is_orphaned()},
          {"alert", state.alert() == wire::RecheckState::ALERT_NONE ? Json() : Json(alert)},
          {"alert_detail", state.alert_detail()},
          {"misfiled_instance_uids", convert_uids(state.misfiled_instance_uids())},
          {"rejected_instance_uids", convert_uids(state.rejected_instance_uids())},
          {"error", state.error_message().empty() ? Json() : Json(state.error_message())}};
}

Json explain_matches(const SearchResult& matches, const Status& readiness) {
  const std::span requests(matches.requests);
  Json explanations = Json::array();
  for (const FoundRequest& request : requests.last(std::min(requests.size(), kMaxListedCount))) {
    explanations.push_back(explain_request(request, matches.report_outages, readiness));
  }
  std::vector<std::string> kept_copy_ids;
  std::ranges::transform(matches.kept_copy_ids, std::back_inserter(kept_copy_ids), &RequestId::to_hex);
  std::vector<std::string> orphaned_ids;
  std::ranges::transform(matches.orphaned_ids, std::back_inserter(orphaned_ids), &RequestId::to_hex);
  return {{"request_count", requests.size()},
          {"exclusion_count", matches.exclusions.size()},
          {"has_unindexed_requests", matches.has_unindexed_requests},
          {"other_patient_request_ids", kept_copy_ids},
          {"orphaned_request_ids", orphaned_ids},
          {"orphaned_list_age_s", matches.orphaned_ids_age ? Json(to_seconds(*matches.orphaned_ids_age)) : Json()},
          {"requests", std::move(explanations)},
          {"exclusions", explain_exclusions(matches)}};
}

}  // namespace twinfer::gateway
