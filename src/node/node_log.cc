#include "node/node_log.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace twinfer::node {
namespace {

// Messages can quote a peer's text, which must not break the line or the JSON.
class JsonMessageFormatter final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& entry, const std::tm&, spdlog::memory_buf_t& destination) override {
    destination.append(nlohmann::json(std::string(entry.payload.begin(), entry.payload.end()))
                           .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<JsonMessageFormatter>(); }
};

}  // namespace

void start_structured_log(const identity::Identity& node) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<JsonMessageFormatter>('j').set_pattern(
      fmt::format(R"({{"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l","role":"{}","node":"{}","message":%j}})",
                  identity::get_role_name(node.role), node.name));
  spdlog::set_formatter(std::move(formatter));
}

}  // namespace twinfer::node
