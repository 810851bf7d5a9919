// HTTP responses, and the conversion of JSON and errors to them.
#pragma once

#include "base/result.h"
#include "gateway/core/json.h"
#include "transport/http_message.h"

namespace twinfer::gateway {

using transport::HttpResponse;

HttpResponse make_json_response(const Json& value, int status = 200);
// {"error": message}.
HttpResponse make_error_response(int status, std::string_view message);
HttpResponse make_error_response(const Error& error);

}  // namespace twinfer::gateway
