// What the rechecks have found in the PACS: the lists for administrators, and the part of an erasure's response.
#include "gateway/delivery/delivery_service.h"
#include "gateway/http/explanation.h"
#include "gateway/http/routes.h"
#include "gateway/spool/expired_alerts.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kMaxMarkedRequestCount = 1000;

template <RecheckMark kMark>
Result<HttpResponse> list_rechecked_reports(const RouteContext& context, HttpRequest& request) {
  const char* action = kMark == RecheckMark::kMisfiled ? "list_misfiled_reports" : "list_unchecked_reports";
  TWINFER_RETURN_IF_ERROR(check_administrator(context, request, action));
  TWINFER_RETURN_IF_ERROR(check_parameter_names(request, {"after"}));
  TWINFER_ASSIGN_OR_RETURN(const std::optional<RequestId> after_id, parse_after_id(request));
  TWINFER_ASSIGN_OR_RETURN(const Json page,
                           describe_marked_requests(context.spool, kMark, after_id, kMaxMarkedRequestCount));
  AccessEvent event = {action};
  for (const Json& report : page["reports"]) {
    event.request_ids.push_back(*RequestId::parse_hex(report["request_id"].get<std::string>()));
  }
  context.service.get_access_log().record_event(request.caller, event);
  return make_json_response(page);
}

}  // namespace

Result<Json> describe_marked_requests(Spool& spool, RecheckMark mark, std::optional<RequestId> after_id,
                                      size_t max_count) {
  TWINFER_ASSIGN_OR_RETURN(std::vector<RecheckedRequest> requests,
                           list_marked_requests(spool.get_database(), mark, after_id, max_count));
  if (mark == RecheckMark::kMisfiled) {
    TWINFER_ASSIGN_OR_RETURN(const auto alerts, list_expired_alerts(spool.get_database(), after_id, max_count));
    requests.insert(requests.end(), alerts.begin(), alerts.end());
    std::ranges::sort(requests, {}, [](const RecheckedRequest& request) { return request.id.to_bytes(); });
    requests.resize(std::min(requests.size(), max_count));
  }
  Json descriptions = Json::array();
  for (const RecheckedRequest& request : requests) {
    const wire::ImageIdentifiers& image = request.stored.origin().identifiers();
    descriptions.push_back({{"request_id", request.id.to_hex()},
                            {"study_instance_uid", image.study_instance_uid()},
                            {"sop_instance_uid", image.sop_instance_uid()},
                            {"recheck", describe_recheck(request.stored.recheck())}});
  }
  const Json next_id = requests.size() == max_count ? descriptions.back()["request_id"] : Json();
  return Json{{"reports", std::move(descriptions)}, {"next_after", next_id}};
}

Status recheck_erased_requests(const RouteContext& context, const RequestSelector& selector, SearchResult& matches) {
  std::map<RequestId, FoundRequest*> matches_by_id;
  std::vector<RecheckedRequest> requests;
  for (FoundRequest& match : matches.requests) {
    matches_by_id[match.id] = &match;
    if (needs_recheck(match.stored)) {
      requests.push_back(
          {match.id, match.stored, match.is_restored, match.version, match.event_number, match.is_rejected});
    }
  }
  const std::string patient_id = selector.kind == IdentifierKind::kPatientId ? selector.value : "";
  for (RecheckedRequest& request :
       context.delivery_service.recheck_requests(std::move(requests), patient_id, /*is_final=*/true)) {
    matches_by_id.at(request.id)->stored = std::move(request.stored);
  }
  // Precedes the list, so that the age is an upper bound.
  TWINFER_ASSIGN_OR_RETURN(matches.orphaned_ids_age, context.delivery_service.read_max_recheck_age());
  TWINFER_ASSIGN_OR_RETURN(matches.orphaned_ids, list_orphaned_ids(context.spool.get_database()));
  return {};
}

void add_recheck_routes(HttpServer& server, const RouteContext& context) {
  using enum HttpServer::Method;
  server.add_route(kGet, "/v1/reports/misfiled",
                   create_handler(context, list_rechecked_reports<RecheckMark::kMisfiled>));
  server.add_route(kGet, "/v1/reports/unchecked",
                   create_handler(context, list_rechecked_reports<RecheckMark::kUnchecked>));
}

}  // namespace twinfer::gateway
