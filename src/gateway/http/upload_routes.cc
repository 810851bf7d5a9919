// Upload of an image file: synchronous, or submit and poll.
#include <absl/strings/numbers.h>

#include "gateway/http/routes.h"

namespace twinfer::gateway {
namespace {

constexpr double kMaxWaitSeconds = 60;

// Formats a request as its client prefers, also after the handler has returned.
struct UploadFormatter {
  explicit UploadFormatter(const HttpRequest& request)
      : is_minimal(request.get_header("Prefer") == "return=minimal"), memory(request.result_memory) {}

  size_t estimate_bytes(const RequestRecord& record) const {
    return is_minimal ? 0 : ResultMemory::estimate_bytes(record);
  }

  // Requires a reservation of estimate_bytes().
  HttpResponse format_reserved_record(const RequestRecord& record, int status = 200) const {
    if (!is_minimal || record.logits_fixed_point.size() <= record.version->manifest.labels.size()) {
      return make_json_response(describe_request(record), status);
    }
    RequestRecord minimal_record = record;
    minimal_record.logits_fixed_point.resize(record.version->manifest.labels.size());
    return make_json_response(describe_request(minimal_record), status);
  }

  HttpResponse format_record(const RequestRecord& record, int status = 200) const {
    const ResultMemory::Reservation reservation = memory->wait_for_reservation(estimate_bytes(record));
    return format_reserved_record(record, status);
  }

  bool is_minimal;  // RFC 7240. Such a result has no heat maps and no masks.
  ResultMemory* memory;
};

Result<Acceptance> accept_upload(const RouteContext& context, HttpRequest& request) {
  TWINFER_ASSIGN_OR_RETURN(Submission submission, parse_submission(request, Interface::kUpload, "version"));
  submission.revalidates_replay = request.get_header("Cache-Control") == "no-cache";
  if (request.parameters.contains("version")) {
    TWINFER_ASSIGN_OR_RETURN(submission.version_id, parse_version_id(request.get_parameter("version")));
  }
  if (request.body.get_contents().empty()) {
    return Error{ErrorCode::kInvalidArgument, "the body is empty, expected a PNG, JPEG or DICOM file"};
  }
  Result<Acceptance> acceptance = context.service.submit_image(submission, request.body.get_contents());
  request.body.release_contents();
  return acceptance;
}

std::string get_location(const HttpRequest& request, const Acceptance& acceptance) {
  return request.get_external_path("/v1/requests/" + acceptance.record.id.to_hex());
}

HttpResponse make_acceptance_response(const RequestRecord& record, int status, const std::string& location,
                                      bool is_duplicate, const UploadFormatter& formatter) {
  HttpResponse response = formatter.format_record(record, status);
  response.headers["Location"] = location;
  mark_replay(is_duplicate, response);
  return response;
}

Result<HttpResponse> submit_upload(const RouteContext& context, HttpRequest& request) {
  TWINFER_ASSIGN_OR_RETURN(const Acceptance acceptance, accept_upload(context, request));
  context.service.record_read(request.caller, acceptance.record);
  return make_acceptance_response(acceptance.record, 202, get_location(request, acceptance), acceptance.is_duplicate,
                                  UploadFormatter(request));
}

Result<HttpResponse> infer_upload(const RouteContext& context, HttpRequest& request) {
  TWINFER_ASSIGN_OR_RETURN(const Acceptance acceptance, accept_upload(context, request));
  return respond_when_ended(
      context, request, acceptance.record, context.synchronous_timeout,
      [location = get_location(request, acceptance), is_duplicate = acceptance.is_duplicate,
       formatter = UploadFormatter(request)](const RequestRecord& record) {
        const RequestState state = record.state;
        const int status = state == RequestState::kSucceeded ? 200 : state == RequestState::kPending ? 202 : 502;
        return make_acceptance_response(record, status, location, is_duplicate, formatter);
      });
}

Result<HttpResponse> poll_request(const RouteContext& context, HttpRequest& request) {
  TWINFER_ASSIGN_OR_RETURN(const RequestId id, RequestId::parse_hex(request.path_groups[0]));
  const std::string wait_text = request.get_parameter("wait_s");
  double wait_s = 0;
  if (!wait_text.empty() && !(absl::SimpleAtod(wait_text, &wait_s) && wait_s >= 0 && wait_s <= kMaxWaitSeconds)) {
    return make_error(ErrorCode::kInvalidArgument, "wait_s is '{}', expected a number from 0 to {}", wait_text,
                      kMaxWaitSeconds);
  }
  const UploadFormatter formatter(request);
  Result<RequestRecord> stored = context.service.read_request(id);
  const size_t result_bytes = stored.is_ok() ? formatter.estimate_bytes(*stored) : 0;
  ResultMemory::Reservation reservation = request.result_memory->try_reserve(result_bytes);
  if (reservation == nullptr) {  // A waiting thread keeps no logits.
    stored->logits_fixed_point = Logits();
    reservation = request.result_memory->wait_for_reservation(result_bytes);
    stored = context.service.read_request(id);
  }
  if (!stored.is_ok()) {
    return explain_read_error(context, id, stored.get_error());
  }
  const RequestRecord& record = *stored;
  wait_s = request.has_waited ? 0 : wait_s;
  if (record.state == RequestState::kPending && wait_s > 0) {
    request.repeats_after_wait = true;  // Another gateway may end the request while this one cannot read the spool.
    TWINFER_RETURN_IF_ERROR(request.transfer_reservation(record.priority, record.version->manifest.name));
  }
  return respond_when_ended(context, request, record, from_seconds(wait_s),
                            [formatter, is_reserved = result_bytes > 0](const RequestRecord& current) {
                              return is_reserved ? formatter.format_reserved_record(current)
                                                 : formatter.format_record(current);
                            });
}

// The gateway keeps no upload, so the client sends its file again. Only a holder of the scan can get the picture.
Result<HttpResponse> render_overlay(const RouteContext& context, HttpRequest& request) {
  TWINFER_RETURN_IF_ERROR(check_parameter_names(request, {"priority"}));
  TWINFER_ASSIGN_OR_RETURN(const RequestId id, RequestId::parse_hex(request.path_groups[0]));
  TWINFER_ASSIGN_OR_RETURN(const RequestRecord record, context.service.read_request(id));
  if (record.state != RequestState::kSucceeded) {
    return make_error(ErrorCode::kFailedPrecondition, "the status of request {} is {}, so it has no overlay",
                      id.to_hex(), get_name(record.state));
  }
  Result<std::string> picture = context.service.render_overlay(record, request.body.get_contents(), request.claimant);
  if (!picture.is_ok()) {
    context.service.get_access_log().record_event(request.caller, {"read", {id}, "denied"});
    return picture.get_error();
  }
  context.service.record_read(request.caller, record);
  return HttpResponse{200, "image/png", *std::move(picture)};
}

}  // namespace

void add_upload_routes(HttpServer& server, const RouteContext& context) {
  using enum HttpServer::Method;
  server.add_route(kPost, "/v1/models/([^/]+)/infer", create_handler(context, infer_upload));
  server.add_route(kPost, "/v1/models/([^/]+)/requests", create_handler(context, submit_upload));
  server.add_route(kGet, "/v1/requests/([^/]+)", create_handler(context, poll_request));
  server.add_route(kPost, "/v1/requests/([^/]+)/overlay", create_handler(context, render_overlay));
}

}  // namespace twinfer::gateway
