// The cluster file's `[link]` table. See docs/reference/configuration.md.
#pragma once

#include <string>

#include "base/link_profile.h"

namespace twinfer::config {

class TableReader;

// Rounds each value and limits it to kMaxLinkProfile.
LinkProfile create_link_profile(double round_trip_ms, double bandwidth_mbit_s,
                                double latency_target_s = LinkProfile().latency_target_ms / 1e3);

// Reports errors to `table`.
LinkProfile read_link_profile(TableReader& table);

// With the keys of the cluster file.
std::string format_link_profile(const LinkProfile& link);

}  // namespace twinfer::config
