// The Open Inference Protocol (KServe V2) over HTTP.
#include "gateway/http/inference_codec.h"
#include "gateway/http/routes.h"

namespace twinfer::gateway {
namespace {

// The time after a request's timeout in which its stored failure, which names the cause, can still arrive.
constexpr Duration kFailureReportTimeout = std::chrono::seconds(2);

// The second path group is "/versions/ID" or empty.
Result<std::optional<ModelVersionId>> parse_version_path(const HttpRequest& request) {
  std::optional<ModelVersionId> version_id;
  if (!request.path_groups[1].empty()) {
    TWINFER_ASSIGN_OR_RETURN(version_id, parse_version_id(request.path_groups[2]));
  }
  return version_id;
}

Result<std::shared_ptr<const model::ModelVersion>> resolve_path(const RouteContext& context,
                                                                const HttpRequest& request) {
  TWINFER_ASSIGN_OR_RETURN(const auto version_id, parse_version_path(request));
  return context.service.resolve_model(request.path_groups[0], version_id);
}

// A resend belongs to the version of its request, which may be inactive or retired by now.
Result<std::shared_ptr<const model::ModelVersion>> resolve_submission(const RouteContext& context,
                                                                      Submission& submission) {
  std::shared_ptr<const model::ModelVersion> version;
  if (!submission.identity.key.empty()) {
    const ResendKey key = compute_resend_key(submission.interface, submission.model_name, submission.identity);
    TWINFER_ASSIGN_OR_RETURN(version, context.spool.get_admission().find_request_version(key));
  }
  return version != nullptr ? version
                            : context.service.resolve_model(submission.model_name, submission.version_id,
                                                            &submission.is_resolved_version_expired);
}

Result<HttpResponse> describe_server(const RouteContext&, HttpRequest&) {
  return make_json_response(
      {{"name", "twinfer"}, {"version", TWINFER_VERSION}, {"extensions", Json::array({"binary_tensor_data"})}});
}

Result<HttpResponse> check_liveness(const RouteContext&, HttpRequest&) { return make_json_response({{"live", true}}); }

Status get_readiness(const RouteContext& context) {
  const Status readiness = context.telemetry.get_state().readiness;
  return readiness.is_ok() ? readiness : Error{ErrorCode::kUnavailable, readiness.get_error().message};
}

Result<HttpResponse> check_readiness(const RouteContext& context, HttpRequest&) {
  TWINFER_RETURN_IF_ERROR(get_readiness(context));
  return make_json_response({{"ready", true}});
}

Result<HttpResponse> check_model_readiness(const RouteContext& context, HttpRequest& request) {
  TWINFER_ASSIGN_OR_RETURN(const auto version, resolve_path(context, request));
  TWINFER_RETURN_IF_ERROR(get_readiness(context));
  if (!context.telemetry.get_state().servable_version_ids.contains(version->id)) {
    return make_error(ErrorCode::kUnavailable,
                      "no connected pair has both shares and a supply of bundles for version {} of model {}",
                      version->id.to_hex(), version->manifest.name);
  }
  return make_json_response({{"name", request.path_groups[0]}, {"ready", true}});
}

Result<HttpResponse> get_model_metadata(const RouteContext& context, HttpRequest& request) {
  TWINFER_ASSIGN_OR_RETURN(const auto version, resolve_path(context, request));
  return make_json_response(describe_model(*version));
}

HttpResponse make_inference_response(const InferenceRequest& inference, const RequestRecord& record) {
  if (record.state == RequestState::kPending) {
    return make_error_response(504,
                               "the request has not ended; its result will be at /v1/requests/" + record.id.to_hex());
  }
  if (record.state == RequestState::kFailed) {
    return make_error_response(record.error.code == ErrorCode::kDeadlineExceeded ? 504 : 502, record.error.message);
  }
  return encode_inference_response(inference, record);
}

Result<HttpResponse> infer_tensor(const RouteContext& context, HttpRequest& request) {
  TWINFER_ASSIGN_OR_RETURN(Submission submission, parse_submission(request, Interface::kInferenceProtocol));
  TWINFER_ASSIGN_OR_RETURN(submission.version_id, parse_version_path(request));
  const auto record_if_refused = [&](auto result) {
    if (!result.is_ok()) {
      context.service.record_refusal(submission, result.get_error());
    }
    return result;
  };
  TWINFER_ASSIGN_OR_RETURN(submission.resolved_version, record_if_refused(resolve_submission(context, submission)));
  // The protocol has no polling, so the request is not retried after its client has given up.
  submission.timeout = context.synchronous_timeout;
  TWINFER_ASSIGN_OR_RETURN(
      InferenceRequest inference,
      record_if_refused(parse_inference_request(submission.resolved_version->manifest, request.body.get_contents(),
                                                request.get_header(kJsonLengthHeader))));
  request.body.release_contents();
  if (inference.priority) {
    if (request.parameters.contains("priority") && *inference.priority != submission.priority) {
      return make_error(ErrorCode::kInvalidArgument, "priority is {} in the query, but {} in the body",
                        get_name(submission.priority), get_name(*inference.priority));
    }
    submission.priority = *inference.priority;
    TWINFER_RETURN_IF_ERROR(request.transfer_reservation(submission.priority, submission.model_name));
  }
  TWINFER_ASSIGN_OR_RETURN(const Acceptance acceptance,
                           context.service.submit_tensor(submission, std::exchange(inference.tensor, {})));
  return respond_when_ended(
      context, request, acceptance.record, context.synchronous_timeout + kFailureReportTimeout,
      [inference, is_duplicate = acceptance.is_duplicate, memory = request.result_memory](const RequestRecord& record) {
        const ResultMemory::Reservation reservation =
            memory->wait_for_reservation(ResultMemory::estimate_bytes(record));
        HttpResponse response = make_inference_response(inference, record);
        mark_replay(is_duplicate, response);
        return response;
      });
}

}  // namespace

void add_inference_protocol_routes(HttpServer& server, const RouteContext& context) {
  using enum HttpServer::Method;
  const std::string model_path = "/v2/models/([^/]+)(/versions/([^/]*))?";
  server.add_immediate_route("/v2/?", create_handler(context, describe_server));
  server.add_immediate_route("/v2/health/live", create_handler(context, check_liveness));
  server.add_immediate_route("/v2/health/ready", create_handler(context, check_readiness));
  server.add_route(kGet, model_path, create_handler(context, get_model_metadata));
  server.add_route(kGet, model_path + "/ready", create_handler(context, check_model_readiness));
  server.add_route(kPost, model_path + "/infer", create_handler(context, infer_tensor));
}

}  // namespace twinfer::gateway
