// The canaries' verdicts, and the readmission of a pair.
#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "gateway/evaluation/canary_service.h"
#include "gateway/http/routes.h"

namespace twinfer::gateway {
namespace {

Result<HttpResponse> describe_verdicts(const RouteContext& context, HttpRequest& /*request*/) {
  TWINFER_ASSIGN_OR_RETURN(Json descriptions, describe_canary_verdicts(context.spool));
  return make_json_response({{"verdicts", std::move(descriptions)}});
}

Result<HttpResponse> handle_readmission(const RouteContext& context, HttpRequest& request) {
  TWINFER_RETURN_IF_ERROR(authorize_change(context, request, "readmit"));
  client::PairId pair_id = 0;
  if (!absl::SimpleAtoi(request.path_groups[0], &pair_id)) {
    return make_error(ErrorCode::kInvalidArgument, "the pair id is '{:.32}', expected an integer from 0",
                      request.path_groups[0]);
  }
  TWINFER_RETURN_IF_ERROR(readmit_pair(context.spool, pair_id, context.telemetry.get_state().listed_pair_ids));
  spdlog::warn("the client {} at {} readmitted pair {}", request.caller.name, request.peer_address, pair_id);
  return describe_verdicts(context, request);
}

}  // namespace

Result<Json> describe_canary_verdicts(Spool& spool) {
  TWINFER_ASSIGN_OR_RETURN(const auto verdicts, list_verdicts(spool));
  Json descriptions = Json::array();
  for (const auto& [pair_id, verdict] : verdicts) {
    descriptions.push_back(
        {{"pair_id", pair_id}, {"verdict", get_name(verdict.verdict)}, {"model_version", verdict.version_id.to_hex()}});
  }
  return descriptions;
}

void add_canary_routes(HttpServer& server, const RouteContext& context) {
  using enum HttpServer::Method;
  server.add_route(kGet, "/v1/canaries", create_handler(context, describe_verdicts));
  server.add_route(kPost, "/v1/canaries/([^/]+)/readmit", create_handler(context, handle_readmission));
}

}  // namespace twinfer::gateway
