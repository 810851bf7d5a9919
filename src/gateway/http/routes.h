// The gateway's HTTP endpoints. openapi.json describes them.
#pragma once

#include "gateway/http/server.h"
#include "gateway/intake/request_service.h"
#include "gateway/intake/telemetry.h"
#include "gateway/spool/request_search.h"

namespace twinfer::gateway {

class DeliveryService;

// The references outlive the server.
struct RouteContext {
  RequestService& service;
  Spool& spool;
  DeliveryService& delivery_service;
  const Telemetry& telemetry;
  std::string gateway_name;
  std::string default_model;
  Duration synchronous_timeout;
};

// /v1/models/... and /v1/requests/...
void add_upload_routes(HttpServer& server, const RouteContext& context);
// /v2/...: the Open Inference Protocol.
void add_inference_protocol_routes(HttpServer& server, const RouteContext& context);
// /v1/reports/...
void add_report_routes(HttpServer& server, const RouteContext& context);
// /v1/requests/find, cancel, erase and lift.
void add_patient_routes(HttpServer& server, const RouteContext& context);
// /v1/reports/misfiled and unchecked.
void add_recheck_routes(HttpServer& server, const RouteContext& context);
// /v1/requests/lost. Precedes add_upload_routes(), which would take that name for an id.
void add_lost_request_routes(HttpServer& server, const RouteContext& context);
// /v1/canaries...
void add_canary_routes(HttpServer& server, const RouteContext& context);
// /v1/statistics.
void add_statistics_routes(HttpServer& server, const RouteContext& context);
// The status page, its data, and /openapi.json.
void add_status_routes(HttpServer& server, const RouteContext& context);

// Turns an Error into its response.
HttpServer::Handler create_handler(const RouteContext& context,
                                   Result<HttpResponse> (*handle_request)(const RouteContext&, HttpRequest&));

Result<ModelVersionId> parse_version_id(const std::string& text);
// The query parameter `after`.
Result<std::optional<RequestId>> parse_after_id(const HttpRequest& request);
// Refuses a repeated query parameter, and one that is not in `names`.
Status check_parameter_names(const HttpRequest& request, std::initializer_list<std::string_view> names);
// Reads the header Idempotency-Key and the query parameter `priority`, and refuses other query parameters than
// `priority` and `extra_parameter`. The model's name is the first path group.
Result<Submission> parse_submission(const HttpRequest& request, Interface interface,
                                    std::string_view extra_parameter = {});
// The body of /v1/requests/find, cancel and erase.
Result<RequestSelector> parse_selector(std::string_view text);
// Records a refusal as `action` in the access log.
Status check_administrator(const RouteContext& context, const HttpRequest& request, std::string_view action);
// The same, and kUnavailable if the client has closed the connection: it may have repeated the command at another
// gateway, and this copy must not act on what came later.
Status authorize_change(const RouteContext& context, const HttpRequest& request, std::string_view action);
// The status 410, for a confirmed request or outcome that a restore has lost.
HttpResponse make_loss_response(RequestId id, RequestState last_state);
// The response for an `error` of RequestService::read_request(), which may show such a loss.
Result<HttpResponse> explain_read_error(const RouteContext& context, RequestId id, const Error& error);
// Returns the response for `record`. If that is pending, the server instead sends the response for the ended request
// if it ends within `timeout`. No thread waits meanwhile.
HttpResponse respond_when_ended(const RouteContext& context, HttpRequest& request, const RequestRecord& record,
                                Duration timeout, std::function<HttpResponse(const RequestRecord&)> create_response);
// Sets the header Idempotent-Replayed if `is_duplicate`.
void mark_replay(bool is_duplicate, HttpResponse& response);
// Prepends kUncheckedRangeNotice to the key `notice` of `object`.
void add_unchecked_range_notice(Json& object);
// The schema Request of openapi.json.
Json describe_request(const RequestRecord& record);
// Follows the erasure of `matches`, so that a slow PACS does not delay it. Adds what the rechecks find, and the other
// orphaned requests.
Status recheck_erased_requests(const RouteContext& context, const RequestSelector& selector, SearchResult& matches);
// `change_spool` calls `log_command` before its change, so that no change lacks `event`. After an error, a `failed`
// entry follows.
Status run_logged_change(const RouteContext& context, const HttpRequest& request, const AccessEvent& event,
                         const std::function<Status(const std::function<void()>& log_command)>& change_spool);
// The schema RecheckedReports, with the first `max_count` requests above `after_id` that have `mark`.
Result<Json> describe_marked_requests(Spool& spool, RecheckMark mark, std::optional<RequestId> after_id,
                                      size_t max_count);
// An array of the schema CanaryVerdict.
Result<Json> describe_canary_verdicts(Spool& spool);

}  // namespace twinfer::gateway
