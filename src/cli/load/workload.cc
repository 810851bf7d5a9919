#include "cli/load/workload.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <random>
#include <sstream>

namespace twinfer::cli {
namespace {

constexpr std::array kRequestKeys = {"time_s", "hospital", "scan_index", "model"};

Result<uint32_t> parse_index(const nlohmann::json& line, const char* key) {
  const nlohmann::json& value = line[key];
  // Data frame libraries export integers as 3.0.
  if (!value.is_number() || value.get<double>() < 0 || value.get<double>() > UINT32_MAX ||
      value.get<double>() != std::floor(value.get<double>())) {
    return make_error(ErrorCode::kInvalidArgument, "{} is {}, expected an integer from 0 to {}", key, value.dump(),
                      UINT32_MAX);
  }
  return value.get<uint32_t>();
}

Result<ScheduledRequest> parse_request(const nlohmann::json& line) {
  const nlohmann::json& time_s = line["time_s"];
  if (!time_s.is_number() || time_s < 0 || time_s > kMaxLoadDurationS) {
    return make_error(ErrorCode::kInvalidArgument, "time_s is {}, expected a number from 0 to {}", time_s.dump(),
                      kMaxLoadDurationS);
  }
  if (!line["model"].is_string()) {
    return make_error(ErrorCode::kInvalidArgument, "model is {}, expected a string", line["model"].dump());
  }
  ScheduledRequest request = {.time_s = time_s, .model = line["model"]};
  TWINFER_ASSIGN_OR_RETURN(request.hospital, parse_index(line, "hospital"));
  TWINFER_ASSIGN_OR_RETURN(request.scan_index, parse_index(line, "scan_index"));
  return request;
}

Error make_size_error() {
  return make_error(ErrorCode::kInvalidArgument, "the workload is above the limit of {} requests",
                    kMaxLoadRequestCount);
}

}  // namespace

Result<std::vector<ScheduledRequest>> generate_workload(const std::string& model, double rate_scans_per_s,
                                                        double duration_s, uint64_t seed) {
  if (!(rate_scans_per_s * duration_s <= kMaxLoadRequestCount)) {
    return make_size_error();
  }
  std::vector<double> weights;
  for (size_t rank = 1; rank <= kHospitalCount; ++rank) {
    weights.push_back(1.0 / rank);
  }
  std::mt19937_64 generator(seed);
  std::discrete_distribution<uint32_t> hospitals(weights.begin(), weights.end());
  std::exponential_distribution<double> gaps_s(rate_scans_per_s);
  std::vector<ScheduledRequest> requests;
  double time_s = gaps_s(generator);
  while (time_s < duration_s) {
    requests.push_back({time_s, hospitals(generator), static_cast<uint32_t>(requests.size()), model});
    time_s += gaps_s(generator);
  }
  return requests;
}

Result<std::vector<ScheduledRequest>> parse_trace(std::string_view text) {
  std::vector<ScheduledRequest> requests;
  std::istringstream lines{std::string(text)};
  size_t line_number = 0;
  size_t skipped_line_count = 0;
  size_t first_skipped_line_number = 0;
  for (std::string line_text; std::getline(lines, line_text);) {
    ++line_number;
    const auto line = nlohmann::json::parse(line_text, nullptr, /*allow_exceptions=*/false);
    const auto has_key_text = [&](const char* key) { return line_text.find(key) != std::string::npos; };
    if (line.is_discarded() && line_text.starts_with('{') && std::ranges::all_of(kRequestKeys, has_key_text)) {
      return make_error(ErrorCode::kInvalidArgument, "trace line {} is not valid JSON, expected one object per line",
                        line_number);
    }
    const auto lacks_key = [&](const char* key) { return !line.contains(key); };
    const auto missing_key_count = std::ranges::count_if(kRequestKeys, lacks_key);
    if (missing_key_count == 1) {
      return make_error(ErrorCode::kInvalidArgument, "trace line {} lacks the key {}", line_number,
                        *std::ranges::find_if(kRequestKeys, lacks_key));
    }
    if (missing_key_count > 1) {
      if (line_text.find_first_not_of(" \t\r") != std::string::npos && skipped_line_count++ == 0) {
        first_skipped_line_number = line_number;
      }
      continue;
    }
    Result<ScheduledRequest> request = parse_request(line);
    if (!request.is_ok()) {
      return add_context(request.get_error(), fmt::format("trace line {}", line_number));
    }
    if (requests.size() == kMaxLoadRequestCount) {
      return make_size_error();
    }
    requests.push_back(*std::move(request));
  }
  if (requests.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the trace has no line that is a JSON object with time_s, hospital, scan_index and model");
  }
  if (skipped_line_count > 0) {
    spdlog::warn("skipped {} trace lines that lack time_s, hospital, scan_index or model; the first is line {}",
                 skipped_line_count, first_skipped_line_number);
  }
  std::ranges::stable_sort(requests, {}, &ScheduledRequest::time_s);
  return requests;
}

RingArray mark_scan(const model::Program& program, std::span<const uint32_t> scan, uint32_t scan_index) {
  const auto& range = std::get<model::Input>(program.nodes[0].operation);
  const size_t channel_count = program.nodes[0].shape.channel_count;
  RingArray input = RingArray::copy_from(scan);
  for (size_t index = 0; index < std::min(input.size(), kMarkPixelCount * channel_count); ++index) {
    input[index] = (scan_index >> (index / channel_count) & 1) != 0 ? range.maximum : range.minimum;
  }
  return input;
}

}  // namespace twinfer::cli
