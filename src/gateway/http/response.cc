#include "gateway/http/response.h"

namespace twinfer::gateway {
namespace {

int get_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return 400;
    case ErrorCode::kPermissionDenied:
      return 403;
    case ErrorCode::kNotFound:
      return 404;
    case ErrorCode::kFailedPrecondition:
      return 409;
    case ErrorCode::kUnavailable:
    case ErrorCode::kIoFailure:
      return 503;
    case ErrorCode::kDeadlineExceeded:
      return 504;
    case ErrorCode::kResourceExhausted:
      return 507;
    default:
      return 500;
  }
}

}  // namespace

HttpResponse make_json_response(const Json& value, int status) {
  return {status, "application/json", format_json(value) + "\n"};
}

HttpResponse make_error_response(int status, std::string_view message) {
  HttpResponse response = make_json_response({{"error", message}}, status);
  if (status == 503 || status == 507) {
    response.headers.emplace("Retry-After", "1");
  }
  return response;
}

HttpResponse make_error_response(const Error& error) {
  return make_error_response(get_http_status(error.code), error.message);
}

}  // namespace twinfer::gateway
