// Finds, cancels and erases the requests of a patient or study. Identifiers go in the body, since proxies log URLs.
#include "gateway/core/image_identifiers.h"
#include "gateway/delivery/erasure_preparation.h"
#include "gateway/http/explanation.h"
#include "gateway/http/routes.h"
#include "gateway/spool/expired_reports.h"
#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kMaxSelectorBytes = 4096;
// By IdentifierKind.
constexpr std::array<std::string_view, 4> kSelectorKeys = {"patient_id", "study_instance_uid", "accession_number",
                                                           "request_id"};
constexpr const char* kIssuerKey = "issuer_of_patient_id";

Json parse_small_body(std::string_view text) {
  return text.size() <= kMaxSelectorBytes ? Json::parse(text, nullptr, /*allow_exceptions=*/false) : Json();
}

Result<SearchResult> find_matches(const RouteContext& context, const HttpRequest& request) {
  TWINFER_RETURN_IF_ERROR(check_parameter_names(request, {}));
  TWINFER_ASSIGN_OR_RETURN(const RequestSelector selector, parse_selector(request.body.get_contents()));
  return find_requests(context.spool.get_database(), selector);
}

Result<SearchResult> find_matches_to_change(const RouteContext& context, const HttpRequest& request,
                                            std::string_view action) {
  TWINFER_RETURN_IF_ERROR(authorize_change(context, request, action));
  TWINFER_ASSIGN_OR_RETURN(SearchResult matches, find_matches(context, request));
  Status status = matches.check_command_order(request.receipt);
  status = status.is_ok() ? matches.check_single_patient() : status;
  if (!status.is_ok()) {
    context.service.get_access_log().record_event(request.caller, {action, matches.list_request_ids(), "refused"});
    return status.get_error();
  }
  TWINFER_ASSIGN_OR_RETURN(const RequestSelector selector, parse_selector(request.body.get_contents()));
  TWINFER_RETURN_IF_ERROR(record_selector_change(context.spool.get_database(), selector));
  return matches;
}

HttpResponse make_matches_response(const RouteContext& context, const SearchResult& matches) {
  return make_json_response(explain_matches(matches, context.telemetry.get_state().readiness));
}

AccessEvent create_change_event(std::string_view action, const SearchResult& matches) {
  AccessEvent event = {action, matches.list_request_ids()};
  for (const auto& [id, exclusion] : matches.exclusions) {
    event.exclusion_ids.push_back(id);
  }
  for (size_t index = 0; action == "cancel" && index < matches.requests.size(); ++index) {
    if (!matches.requests[index].is_pending()) {
      std::swap(event.request_ids[index], event.request_ids[event.ended_count++]);
    }
  }
  return event;
}

// Replaces `matches` with their state at the change.
Status apply_change(const RouteContext& context, const HttpRequest& request, std::string_view action,
                    SearchResult& matches, const std::function<Result<SearchResult>()>& change_spool) {
  return run_logged_change(context, request, create_change_event(action, matches),
                           [&](const std::function<void()>& log_command) -> Status {
                             log_command();
                             TWINFER_ASSIGN_OR_RETURN(matches, change_spool());
                             return {};
                           });
}

Result<HttpResponse> handle_search(const RouteContext& context, HttpRequest& request) {
  TWINFER_RETURN_IF_ERROR(check_administrator(context, request, "find"));
  TWINFER_ASSIGN_OR_RETURN(const SearchResult matches, find_matches(context, request));
  context.service.get_access_log().record_event(request.caller, {"find", matches.list_request_ids()});
  return make_matches_response(context, matches);
}

Result<HttpResponse> handle_cancellation(const RouteContext& context, HttpRequest& request) {
  TWINFER_ASSIGN_OR_RETURN(SearchResult matches, find_matches_to_change(context, request, "cancel"));
  matches.exclusions.clear();
  TombstoneBatch finished_requests;  // A backup may have their reports as undelivered.
  std::erase_if(matches.requests, [&](const FoundRequest& match) {
    const bool is_finished = !match.is_pending() && match.reports.empty();
    if (is_finished && match.stored.report_outcome() == wire::REPORT_OUTCOME_DELIVERED) {
      finished_requests.push_back(create_cancellation(match.id, ""));
    }
    return is_finished;
  });
  TWINFER_RETURN_IF_ERROR(apply_change(context, request, "cancel", matches, [&] {
    return cancel_requests(context.spool.get_database(), matches,
                           make_error(ErrorCode::kFailedPrecondition, "cancelled by {}", request.caller.name),
                           request.receipt);
  }));
  if (!finished_requests.empty()) {
    TWINFER_RETURN_IF_ERROR(
        context.spool.get_database().get_tombstones().add_tombstones(std::span(&finished_requests, 1)));
  }
  return make_matches_response(context, matches);
}

// An erasure that fails may still have deleted the matches, and its repetition then finds nothing. So the error lists
// them.
Result<HttpResponse> handle_erasure(const RouteContext& context, HttpRequest& request) {
  TWINFER_ASSIGN_OR_RETURN(SearchResult matches, find_matches_to_change(context, request, "erase"));
  const RequestSelector selector = matches.selector.value();
  SpoolDatabase& database = context.spool.get_database();
  // Without a match, only the expired results show whether the selection has one patient.
  const bool has_matches = !matches.requests.empty() || !matches.exclusions.empty();
  Result<std::vector<std::string>> expired_keys =
      has_matches ? std::vector<std::string>() : select_expired_reports(database, matches);
  if (const Status status = expired_keys.is_ok() ? prepare_erasure(context.delivery_service, database, matches)
                                                 : expired_keys.get_error();
      !status.is_ok()) {
    context.service.get_access_log().record_event(request.caller, {"erase", matches.list_request_ids(), "refused"});
    return status.get_error();
  }
  const SearchResult selection = matches;  // A match may expire before its erasure.
  Status status = apply_change(context, request, "erase", matches,
                               [&] { return erase_requests(database, matches, request.receipt); });
  const auto log_copies = [&](const SearchResult& copies) {
    context.service.get_access_log().record_event(request.caller, create_change_event("erase", copies));
  };
  status = status.is_ok() ? erase_late_copies(database, selector, matches, log_copies, request.receipt) : status;
  if (status.is_ok()) {
    expired_keys = has_matches ? select_expired_reports(database, selection) : expired_keys;
    status = expired_keys.is_ok() ? erase_expired_reports(database, *expired_keys) : expired_keys.get_error();
  }
  const Status recheck_status = recheck_erased_requests(context, selector, matches);
  status = status.is_ok() ? recheck_status : status;
  if (status.is_ok()) {
    return make_matches_response(context, matches);
  }
  HttpResponse response = make_error_response(status.get_error());
  Json body = explain_matches(matches, context.telemetry.get_state().readiness);
  body["error"] = status.get_error().message;
  response.body = make_json_response(body).body;
  return response;
}

Result<HttpResponse> handle_lift(const RouteContext& context, HttpRequest& request) {
  TWINFER_RETURN_IF_ERROR(authorize_change(context, request, "lift"));
  TWINFER_RETURN_IF_ERROR(check_parameter_names(request, {}));
  Json body = parse_small_body(request.body.get_contents());
  if (!body.is_object() || body.size() != 2 || !body["patient_id"].is_string() ||
      !body["sop_instance_uid"].is_string()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected a JSON object of at most {} bytes with the strings patient_id and sop_instance_uid",
                      kMaxSelectorBytes);
  }
  TWINFER_RETURN_IF_ERROR(run_logged_change(context, request, {"lift"}, [&](const std::function<void()>& log_command) {
    return context.spool.get_database().get_tombstones().lift_image(normalize_identifier(body["patient_id"]),
                                                                    normalize_identifier(body["sop_instance_uid"]),
                                                                    request.receipt, log_command);
  }));
  return make_json_response({{"image_count", 1}});
}

}  // namespace

Status run_logged_change(const RouteContext& context, const HttpRequest& request, const AccessEvent& event,
                         const std::function<Status(const std::function<void()>& log_command)>& change_spool) {
  const AccessLog& access_log = context.service.get_access_log();
  bool is_logged = false;
  Status status = change_spool([&] {
    access_log.record_event(request.caller, event);
    is_logged = true;
  });
  if (!status.is_ok()) {
    access_log.record_event(request.caller, {event.action, event.request_ids, is_logged ? "failed" : "refused"});
  }
  return status;
}

Result<RequestSelector> parse_selector(std::string_view text) {
  Json body = parse_small_body(text);
  RequestSelector selector;
  if (body.contains("patient_id") && body.contains(kIssuerKey) && body[kIssuerKey].is_string()) {
    selector.issuer = normalize_identifier(body[kIssuerKey]);
    body.erase(kIssuerKey);
  }
  const bool has_one_string = body.is_object() && body.size() == 1 && body.front().is_string();
  const auto* key = has_one_string ? std::ranges::find(kSelectorKeys, body.begin().key()) : kSelectorKeys.end();
  if (key == kSelectorKeys.end()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "expected a JSON object of at most {} bytes with one of the strings {}; patient_id may come with {}",
        kMaxSelectorBytes, fmt::join(kSelectorKeys, ", "), kIssuerKey);
  }
  selector.kind = IdentifierKind(key - kSelectorKeys.begin());
  selector.value = normalize_identifier(body.front());
  if (selector.value.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} is empty", *key);
  }
  if (selector.kind == IdentifierKind::kRequestId) {
    TWINFER_ASSIGN_OR_RETURN(const RequestId id, RequestId::parse_hex(selector.value));
    selector.value = id.to_bytes();
  }
  return selector;
}

void add_patient_routes(HttpServer& server, const RouteContext& context) {
  using enum HttpServer::Method;
  server.add_route(kPost, "/v1/requests/find", create_handler(context, handle_search));
  server.add_route(kPost, "/v1/requests/cancel", create_handler(context, handle_cancellation));
  server.add_route(kPost, "/v1/requests/erase", create_handler(context, handle_erasure));
  server.add_route(kPost, "/v1/requests/lift", create_handler(context, handle_lift));
}

}  // namespace twinfer::gateway
