// The reports that await the PACS: list, retry, release and drop.
#include <absl/strings/numbers.h>

#include "gateway/delivery/delivery_service.h"
#include "gateway/http/routes.h"
#include "gateway/rendering/report.h"
#include "gateway/spool/expired_alerts.h"
#include "gateway/spool/gateway_registry.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kMaxListedReportCount = 1000;

// For a route whose path may name a request.
Result<std::optional<RequestId>> parse_optional_id(const HttpRequest& request) {
  std::optional<RequestId> id;
  if (!request.path_groups[0].empty()) {
    TWINFER_ASSIGN_OR_RETURN(id, RequestId::parse_hex(request.path_groups[0]));
  }
  return id;
}

Result<bool> parse_flag(const HttpRequest& request, const char* name) {
  const std::string text = request.parameters.contains(name) ? request.get_parameter(name) : "false";
  if (text != "true" && text != "false") {
    return make_error(ErrorCode::kInvalidArgument, "{} is '{:.32}', expected true or false", name, text);
  }
  return text == "true";
}

// `change_reports` returns the number of changed reports. Its error does not rule out that the change takes effect.
Result<HttpResponse> run_report_action(const RouteContext& context, const HttpRequest& request, std::string_view action,
                                       std::optional<RequestId> id,
                                       const std::function<Result<size_t>()>& change_reports) {
  size_t report_count = 0;
  TWINFER_RETURN_IF_ERROR(run_logged_change(context, request,
                                            {action, id ? std::vector{*id} : std::vector<RequestId>()},
                                            [&](const std::function<void()>& log_command) -> Status {
                                              log_command();
                                              TWINFER_ASSIGN_OR_RETURN(report_count, change_reports());
                                              return {};
                                            }));
  return make_json_response({{"report_count", report_count}});
}

Result<size_t> count_single_report(const Status& status) {
  TWINFER_RETURN_IF_ERROR(status);
  return size_t{1};
}

HttpResponse make_page_response(Json descriptions) {
  // A request has a report for each destination, and a page has all of them.
  const Json next_id = descriptions.size() >= kMaxListedReportCount ? descriptions.back()["request_id"] : Json();
  return make_json_response({{"reports", std::move(descriptions)}, {"next_after", next_id}});
}

Result<HttpResponse> list_reports(const RouteContext& context, HttpRequest& request) {
  TWINFER_RETURN_IF_ERROR(check_parameter_names(request, {"min_refusal_count", "overdue", "after"}));
  TWINFER_ASSIGN_OR_RETURN(const bool is_overdue_required, parse_flag(request, "overdue"));
  uint32_t min_refusal_count = 0;
  if (const std::string text = request.get_parameter("min_refusal_count");
      request.parameters.contains("min_refusal_count") && !absl::SimpleAtoi(text, &min_refusal_count)) {
    return make_error(ErrorCode::kInvalidArgument, "min_refusal_count is '{:.32}', expected an integer from 0", text);
  }
  TWINFER_ASSIGN_OR_RETURN(const std::optional<RequestId> after_id, parse_after_id(request));
  TWINFER_ASSIGN_OR_RETURN(const std::vector<ReportSummary> reports,
                           context.service.get_report_queue().list_reports(min_refusal_count, after_id,
                                                                           kMaxListedReportCount, is_overdue_required));
  Json descriptions = Json::array();
  AccessEvent event = {"list_reports"};
  for (const ReportSummary& report : reports) {
    if (event.request_ids.empty() || event.request_ids.back() != report.request_id) {
      event.request_ids.push_back(report.request_id);
    }
    descriptions.push_back({{"request_id", report.request_id.to_hex()},
                            {"destination", report.destination},
                            {"priority", get_name(report.priority)},
                            {"refusal_count", report.refusal_count},
                            {"is_overdue", report.is_overdue},
                            {"last_error", report.last_error.empty() ? Json() : Json(report.last_error)},
                            {"retry_delay_s", report.retry_delay ? Json(to_seconds(*report.retry_delay)) : Json()}});
  }
  context.service.get_access_log().record_event(request.caller, event);
  return make_page_response(std::move(descriptions));
}

// The UIDs let a person send the image again. The patient's attributes stay in the spool.
Result<HttpResponse> list_held_reports(const RouteContext& context, HttpRequest& request) {
  TWINFER_RETURN_IF_ERROR(check_parameter_names(request, {"after"}));
  TWINFER_ASSIGN_OR_RETURN(const std::optional<RequestId> after_id, parse_after_id(request));
  TWINFER_ASSIGN_OR_RETURN(const std::vector<HeldReport> reports,
                           context.service.get_report_queue().list_held_reports(after_id, kMaxListedReportCount));
  Json descriptions = Json::array();
  AccessEvent event = {"list_held_reports"};
  for (const HeldReport& report : reports) {
    event.request_ids.push_back(report.request_id);
    const Result<imaging::DicomAttributes> image = decode_delivery_context(report.delivery_context);
    descriptions.push_back({{"request_id", report.request_id.to_hex()},
                            {"cause", get_name(report.cause)},
                            {"study_instance_uid", image.is_ok() ? Json(image->study_instance_uid) : Json()},
                            {"sop_instance_uid", image.is_ok() ? Json(image->sop_instance_uid) : Json()}});
  }
  context.service.get_access_log().record_event(request.caller, event);
  return make_page_response(std::move(descriptions));
}

Result<HttpResponse> release_holds(const RouteContext& context, HttpRequest& request) {
  TWINFER_RETURN_IF_ERROR(authorize_change(context, request, "release_reports"));
  TWINFER_ASSIGN_OR_RETURN(const std::optional<RequestId> id, parse_optional_id(request));
  TWINFER_RETURN_IF_ERROR(id ? check_parameter_names(request, {"skip_query"})
                             : check_parameter_names(request, {"cause"}));
  TWINFER_ASSIGN_OR_RETURN(const bool skips_query, parse_flag(request, "skip_query"));
  TWINFER_RETURN_IF_ERROR(context.spool.get_database().run_read([&](Transaction& transaction) {
    return check_other_gateways(transaction, context.spool.get_options().gateway_name);
  }));
  if (id) {
    return run_report_action(context, request, skips_query ? "release_unverified_report" : "release_reports", id, [&] {
      return count_single_report(context.service.get_report_queue().release_hold(*id, request.receipt, skips_query));
    });
  }
  const bool has_cause = request.parameters.contains("cause");
  const HoldCause max_cause = has_cause ? HoldCause::kPossibleReplay : HoldCause::kRestoredSpool;
  if (has_cause && request.get_parameter("cause") != get_name(max_cause)) {
    return make_error(ErrorCode::kInvalidArgument, "cause is '{:.32}', expected {}", request.get_parameter("cause"),
                      get_name(max_cause));
  }
  return run_report_action(context, request, "release_reports", id,
                           [&] { return context.service.get_report_queue().release_all_holds(max_cause); });
}

Result<HttpResponse> retry_reports(const RouteContext& context, HttpRequest& request) {
  TWINFER_RETURN_IF_ERROR(check_parameter_names(request, {}));
  TWINFER_ASSIGN_OR_RETURN(const std::optional<RequestId> id, parse_optional_id(request));
  return run_report_action(context, request, "retry_reports", id,
                           [&] { return context.service.get_report_queue().retry_reports(id); });
}

Result<HttpResponse> drop_report(const RouteContext& context, HttpRequest& request) {
  TWINFER_RETURN_IF_ERROR(authorize_change(context, request, "drop_report"));
  TWINFER_RETURN_IF_ERROR(check_parameter_names(request, {}));
  TWINFER_ASSIGN_OR_RETURN(const RequestId id, RequestId::parse_hex(request.path_groups[0]));
  TWINFER_RETURN_IF_ERROR(
      run_logged_change(context, request, {"drop_report", {id}}, [&](const std::function<void()>& log_command) {
        return context.service.get_report_queue().drop_report(id, request.receipt, log_command);
      }));
  return make_json_response({{"report_count", 1}});
}

Result<HttpResponse> drop_destination(const RouteContext& context, HttpRequest& request) {
  TWINFER_RETURN_IF_ERROR(authorize_change(context, request, "drop_report"));
  TWINFER_RETURN_IF_ERROR(check_parameter_names(request, {"destination"}));
  const std::string destination = request.get_parameter("destination");
  if (destination.empty() || context.delivery_service.has_destination(destination)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "destination is '{:.80}', expected one that this gateway's configuration no longer has",
                      destination);
  }
  return run_report_action(context, request, "drop_report", std::nullopt,
                           [&] { return context.service.get_report_queue().drop_destination(destination); });
}

Result<HttpResponse> acknowledge_alert(const RouteContext& context, HttpRequest& request) {
  TWINFER_RETURN_IF_ERROR(authorize_change(context, request, "acknowledge_alert"));
  TWINFER_RETURN_IF_ERROR(check_parameter_names(request, {}));
  TWINFER_ASSIGN_OR_RETURN(const RequestId id, RequestId::parse_hex(request.path_groups[0]));
  return run_report_action(context, request, "acknowledge_alert", id, [&]() -> Result<size_t> {
    TWINFER_ASSIGN_OR_RETURN(const bool has_expired, acknowledge_expired_alert(context.spool.get_database(), id));
    return count_single_report(has_expired ? Status() : acknowledge_copy_alert(context.spool.get_database(), id));
  });
}

}  // namespace

Result<std::optional<RequestId>> parse_after_id(const HttpRequest& request) {
  std::optional<RequestId> id;
  if (request.parameters.contains("after")) {
    TWINFER_ASSIGN_OR_RETURN(id, RequestId::parse_hex(request.get_parameter("after")));
  }
  return id;
}

void add_report_routes(HttpServer& server, const RouteContext& context) {
  using enum HttpServer::Method;
  server.add_route(kGet, "/v1/reports", create_handler(context, list_reports));
  server.add_route(kPost, "/v1/reports(?:/([^/]+))?/retry", create_handler(context, retry_reports));
  server.add_route(kGet, "/v1/reports/held", create_handler(context, list_held_reports));
  server.add_route(kPost, "/v1/reports(?:/([^/]+))?/release", create_handler(context, release_holds));
  server.add_route(kPost, "/v1/reports/([^/]+)/drop", create_handler(context, drop_report));
  server.add_route(kPost, "/v1/reports/drop", create_handler(context, drop_destination));
  server.add_route(kPost, "/v1/reports/([^/]+)/acknowledge", create_handler(context, acknowledge_alert));
}

}  // namespace twinfer::gateway
