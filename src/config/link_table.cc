#include "config/link_table.h"

#include <algorithm>
#include <cmath>

#include "config/table_reader.h"

namespace twinfer::config {

LinkProfile create_link_profile(double round_trip_ms, double bandwidth_mbit_s, double latency_target_s) {
  const auto round_value = [](double value, uint32_t minimum, uint32_t maximum) {
    return static_cast<uint32_t>(std::clamp<double>(std::round(value), minimum, maximum));
  };
  return {round_value(round_trip_ms, 0, kMaxLinkProfile.round_trip_ms),
          round_value(bandwidth_mbit_s, 1, kMaxLinkProfile.bandwidth_mbit_s),
          round_value(latency_target_s * 1e3, 1, kMaxLinkProfile.latency_target_ms)};
}

LinkProfile read_link_profile(TableReader& table) {
  const auto read_key = [&](std::string_view key, uint32_t LinkProfile::*field, double divisor) {
    double value = LinkProfile().*field / divisor;
    table.read_number(key, value, 0, kMaxLinkProfile.*field / divisor);
    return value;
  };
  const double round_trip_ms = read_key("round_trip_ms", &LinkProfile::round_trip_ms, 1);
  const double bandwidth_mbit_s = read_key("bandwidth_mbit_s", &LinkProfile::bandwidth_mbit_s, 1);
  return create_link_profile(round_trip_ms, bandwidth_mbit_s,
                             read_key("latency_target_s", &LinkProfile::latency_target_ms, 1e3));
}

std::string format_link_profile(const LinkProfile& link) {
  return fmt::format("link.round_trip_ms={} link.bandwidth_mbit_s={} link.latency_target_s={}", link.round_trip_ms,
                     link.bandwidth_mbit_s, link.latency_target_ms / 1e3);
}

}  // namespace twinfer::config
