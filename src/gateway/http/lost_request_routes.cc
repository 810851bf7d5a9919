// The confirmed requests that a restore of the spool has lost.
#include "gateway/http/routes.h"
#include "gateway/spool/gateway_registry.h"
#include "gateway/spool/lost_requests.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kMaxLostRequestCount = 1000;

Result<HttpResponse> describe_lost_requests(const RouteContext& context, HttpRequest& request) {
  constexpr std::string_view kAction = "list_lost_requests";
  TWINFER_RETURN_IF_ERROR(check_administrator(context, request, kAction));
  TWINFER_RETURN_IF_ERROR(check_parameter_names(request, {"after"}));
  TWINFER_ASSIGN_OR_RETURN(const std::optional<RequestId> after_id, parse_after_id(request));
  TWINFER_RETURN_IF_ERROR(context.spool.get_database().run_read([&](Transaction& transaction) {
    return check_other_gateways(transaction, context.spool.get_options().gateway_name);
  }));
  TWINFER_ASSIGN_OR_RETURN(const LostRequestPage page,
                           list_lost_requests(context.spool.get_database(), after_id, kMaxLostRequestCount));
  Json descriptions = Json::array();
  AccessEvent event = {kAction};
  for (const LostRequest& lost : page.requests) {
    event.request_ids.push_back(lost.id);
    descriptions.push_back(
        {{"request_id", lost.id.to_hex()}, {"last_status", get_name(lost.state)}, {"time", format_time(lost.time)}});
  }
  context.service.get_access_log().record_event(request.caller, event);
  const Json next_id = page.last_id ? Json(page.last_id->to_hex()) : Json();
  return make_json_response({{"requests", std::move(descriptions)}, {"next_after", next_id}});
}

}  // namespace

HttpResponse make_loss_response(RequestId id, RequestState last_state) {
  return make_error_response(
      410, fmt::format("a restore of the spool has lost request {}, whose last known status was {}; submit the scan "
                       "again",
                       id.to_hex(), get_name(last_state)));
}

Result<HttpResponse> explain_read_error(const RouteContext& context, RequestId id, const Error& error) {
  if (error.code != ErrorCode::kNotFound) {
    return error;
  }
  TWINFER_ASSIGN_OR_RETURN(const std::optional<LostRequest> lost, find_lost_request(context.spool.get_database(), id));
  return lost ? make_loss_response(id, lost->state) : make_error_response(error);
}

void add_lost_request_routes(HttpServer& server, const RouteContext& context) {
  server.add_route(HttpServer::Method::kGet, "/v1/requests/lost", create_handler(context, describe_lost_requests));
}

}  // namespace twinfer::gateway
