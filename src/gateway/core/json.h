#pragma once

#include <nlohmann/json.hpp>

namespace twinfer::gateway {

using Json = nlohmann::ordered_json;

// Invalid UTF-8 becomes U+FFFD.
inline std::string format_json(const Json& value) { return value.dump(-1, ' ', false, Json::error_handler_t::replace); }

}  // namespace twinfer::gateway
