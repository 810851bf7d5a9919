// HTTP responses, and the conversion of JSON and errors to them.
#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "base/result.h"

namespace twinfer::gateway {

struct HttpResponse {
  int status = 200;
  std::string content_type;
  std::string body;
  std::map<std::string, std::string> headers;
};

using Json = nlohmann::ordered_json;

// Invalid UTF-8 becomes U+FFFD.
std::string format_json(const Json& value);
HttpResponse make_json_response(const Json& value, int status = 200);
// {"error": message}.
HttpResponse make_error_response(int status, std::string_view message);
HttpResponse make_error_response(const Error& error);

}  // namespace twinfer::gateway
