// The requests of `twinfer load`, and the distinct input of each.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "model/program.h"

namespace twinfer::cli {

constexpr size_t kHospitalCount = 40;
constexpr size_t kMaxLoadRequestCount = 5'000'000;
constexpr double kMaxLoadDurationS = 7 * 24 * 3600;
// The pixels that hold a request's scan_index.
constexpr size_t kMarkPixelCount = 32;

struct ScheduledRequest {
  double time_s = 0;
  uint32_t hospital = 0;
  uint32_t scan_index = 0;
  std::string model;

  bool operator==(const ScheduledRequest&) const = default;
};

// Poisson arrivals. Hospital h has the weight 1 / (h + 1), and scan_index counts the requests.
Result<std::vector<ScheduledRequest>> generate_workload(const std::string& model, double rate_scans_per_s,
                                                        double duration_s, uint64_t seed);

// Parses JSON Lines, and sorts the requests by time. Skips each line that is not an object with the four keys of
// ScheduledRequest. A line that has all four and an invalid value or invalid JSON is an error.
Result<std::vector<ScheduledRequest>> parse_trace(std::string_view text);

// Copies `scan`, the input of `program`, and sets every channel of pixel i to white if bit i of `scan_index` is set
// and to black otherwise, for the first kMarkPixelCount pixels in row order.
RingArray mark_scan(const model::Program& program, std::span<const uint32_t> scan, uint32_t scan_index);

}  // namespace twinfer::cli
