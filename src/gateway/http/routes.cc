#include "gateway/http/routes.h"
#include "model/result_json.h"

#include "gateway/core/image_identifiers.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kMaxIdempotencyKeyLength = 256;

}  // namespace

HttpServer::Handler create_handler(const RouteContext& context,
                                   Result<HttpResponse> (*handle_request)(const RouteContext&, HttpRequest&)) {
  return [context, handle_request](HttpRequest& request) {
    Result<HttpResponse> response = handle_request(context, request);
    return response.is_ok() ? *std::move(response) : make_error_response(response.get_error());
  };
}

Result<ModelVersionId> parse_version_id(const std::string& text) {
  const Result<ModelVersionId> version_id = ModelVersionId::parse_hex(text);
  return version_id.is_ok() ? version_id : add_context(version_id.get_error(), "invalid model version");
}

Status check_parameter_names(const HttpRequest& request, std::initializer_list<std::string_view> names) {
  for (const auto& [name, value] : request.parameters) {
    if (std::ranges::count(names, name) == 0) {
      return make_error(ErrorCode::kInvalidArgument, "unknown query parameter '{}'; see /openapi.json", name);
    }
    if (request.parameters.count(name) > 1) {
      return make_error(ErrorCode::kInvalidArgument, "the query parameter '{}' is repeated, expected one value", name);
    }
  }
  return {};
}

Result<Submission> parse_submission(const HttpRequest& request, Interface interface, std::string_view extra_parameter) {
  TWINFER_RETURN_IF_ERROR(check_parameter_names(request, {"priority", extra_parameter}));
  Submission submission = {.model_name = request.path_groups[0],
                           .priority = request.claimant.priority,
                           .interface = interface,
                           .sender = request.claimant.sender,
                           .identity = {request.get_header("Idempotency-Key")},
                           .receipt = request.receipt,
                           .caller = request.caller};
  submission.identifiers.set_patient_id(normalize_identifier(request.get_header("Patient-ID")));
  submission.identifiers.set_issuer_of_patient_id(normalize_identifier(request.get_header("Issuer-Of-Patient-ID")));
  if (submission.identity.key.size() > kMaxIdempotencyKeyLength) {
    return make_error(ErrorCode::kInvalidArgument, "Idempotency-Key has {} bytes, limit {}",
                      submission.identity.key.size(), kMaxIdempotencyKeyLength);
  }
  return submission;
}

Status check_administrator(const RouteContext& context, const HttpRequest& request, std::string_view action) {
  if (!request.is_administrator) {
    context.service.get_access_log().record_event(request.caller, {.action = action, .outcome = "denied"});
    return make_error(ErrorCode::kPermissionDenied, "the client {} is not in http.administrators", request.caller.name);
  }
  return {};
}

Status authorize_change(const RouteContext& context, const HttpRequest& request, std::string_view action) {
  TWINFER_RETURN_IF_ERROR(check_administrator(context, request, action));
  if (request.receipt.is_abandoned()) {
    return Error{ErrorCode::kUnavailable, "the client has closed its side of the connection, so nothing has changed"};
  }
  return {};
}

HttpResponse respond_when_ended(const RouteContext& context, HttpRequest& request, const RequestRecord& record,
                                Duration timeout, std::function<HttpResponse(const RequestRecord&)> create_response) {
  const auto disclose_record = [&service = context.service, caller = request.caller,
                                create_response = std::move(create_response)](const RequestRecord& current) {
    service.record_read(caller, current);
    return current.state == RequestState::kFailed && current.has_lost_success
               ? make_loss_response(current.id, RequestState::kSucceeded)
               : create_response(current);
  };
  if (record.state != RequestState::kPending || timeout == Duration::zero()) {
    return disclose_record(record);
  }
  // The request is accepted, so the client gets `record` after the timeout even if the spool cannot be read.
  // The time to format an outcome depends on its values, so the event loop, which submits scans, only passes it on.
  const auto send_outcome = [claimant = request.claimant, responder = request.responder,
                             run_on_thread = request.run_on_thread,
                             disclose_record](const RequestService::SharedOutcome& outcome) {
    const Result<RequestRecord>& current = *outcome;
    if (current.is_ok() ? current->state == RequestState::kPending : current.get_error().code != ErrorCode::kNotFound) {
      return;
    }
    responder->cancel_tasks();
    run_on_thread(claimant, [responder, disclose_record, outcome] {
      responder->send_response(catch_handler_exception(
          [&] { return outcome->is_ok() ? disclose_record(**outcome) : make_error_response(outcome->get_error()); }));
    });
  };
  request.wait_timeout = timeout;
  request.subscription = context.service.watch_request(record.id, send_outcome);
  send_outcome(std::make_shared<const Result<RequestRecord>>(context.service.read_request(record.id)));
  return disclose_record(record);
}

void mark_replay(bool is_duplicate, HttpResponse& response) {
  if (is_duplicate) {
    response.headers["Idempotent-Replayed"] = "true";
  }
}

void add_unchecked_range_notice(Json& object) {
  const std::string other_notice = object.value("notice", "");
  object["notice"] = fmt::format("{}{}{}", kUncheckedRangeNotice, other_notice.empty() ? "" : " ", other_notice);
}

Json describe_request(const RequestRecord& record) {
  const model::Manifest& manifest = record.version->manifest;
  Json description = {{"request_id", record.id.to_hex()},
                      {"status", get_name(record.state)},
                      {"model", manifest.name},
                      {"model_version", record.is_unbound ? Json() : Json(record.version->id.to_hex())},
                      {"priority", get_name(record.priority)},
                      {"interface", get_name(record.interface)},
                      {"accepted_at", format_time(record.acceptance_time)}};
  for (const RequestId& id : record.superseded_ids) {
    description["supersedes"].push_back(id.to_hex());
  }
  if (record.superseding_id) {
    description["superseded_by"] = record.superseding_id->to_hex();
  }
  if (record.state != RequestState::kPending) {
    description["latency_s"] = to_seconds(record.end_time - record.acceptance_time);
  }
  if (record.state == RequestState::kFailed) {
    description["error"] = record.error.message;
  } else if (record.state == RequestState::kSucceeded) {
    // An object copies its values when it grows, so it gets room for the result and a notice.
    Json result = model::describe_result(manifest, record.logits_fixed_point, record.is_out_of_range);
    auto& fields = description.get_ref<Json::object_t&>();
    fields.reserve(fields.size() + result.size() + 1);
    for (auto& [key, value] : result.get_ref<Json::object_t&>()) {
      fields.emplace_back(key, std::move(value));
    }
  }
  if (record.is_range_unchecked) {
    description["is_out_of_range"] = nullptr;
    add_unchecked_range_notice(description);
  }
  return description;
}

}  // namespace twinfer::gateway
