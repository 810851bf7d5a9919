#include "cli/scan_output.h"

#include <cstdio>

#include "base/file.h"
#include "model/result_json.h"
#include "model/scan_input.h"

namespace twinfer::cli {
namespace {

std::string format_text_line(const nlohmann::ordered_json& result) {
  std::string line = result.at("scan").get<std::string>() + ":";
  if (result.contains("scores")) {
    for (const auto& score : result.at("scores").items()) {
      line += fmt::format("  {} {:.4f}", score.key(), score.value().get<double>());
      line += result.contains("findings") && result.at("findings").value(score.key(), false) ? " (positive)" : "";
    }
    for (const auto areas = result.value("mask_areas", nlohmann::ordered_json::object());
         const auto& area : areas.items()) {
      line += fmt::format("  {} {:.1f}% of the area", area.key(), 100 * area.value().get<double>());
    }
  } else if (result.value("is_out_of_range", false)) {
    line += "  out of range: " + result.at("notice").get<std::string>();
  } else {
    line += fmt::format("  {}: {}", result.at("status").get<std::string>(), result.at("error").get<std::string>());
  }
  if (const auto count = result.value("clamped_activation_count", size_t{0}); count > 0) {
    line += fmt::format("  ({} activations clamped)", count);
  }
  if (result.contains("retry_delay_s")) {
    line += fmt::format("; retry in {:.0f} s", result.at("retry_delay_s").get<double>());
  }
  if (result.contains("latency_s") && result.at("latency_s").is_number()) {
    line += fmt::format("  ({:.2f} s)", result.at("latency_s").get<double>());
  }
  return line;
}

}  // namespace

Result<RingArray> load_scan(imaging::DecoderPool& decoders, const std::filesystem::path& path,
                            const model::Manifest& manifest, const imaging::SiteFilter& filter) {
  TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_file(path, imaging::kMaxFileByteCount));
  Result<RingArray> input = model::prepare_scan(decoders, manifest, contents, filter);
  if (!input.is_ok()) {
    return add_context(input.get_error(), path.string());
  }
  return input;
}

nlohmann::ordered_json describe_success(const std::string& scan, const model::Manifest& manifest,
                                        std::span<const int64_t> logits_fixed_point, bool is_out_of_range) {
  nlohmann::ordered_json result = {{"scan", escape_text(scan)}, {"status", "succeeded"}};
  result.update(model::describe_result(manifest, logits_fixed_point, is_out_of_range));
  return result;
}

nlohmann::ordered_json describe_failure(const std::string& scan, const Error& error, bool is_refused) {
  return {{"scan", escape_text(scan)}, {"status", is_refused ? "refused" : "failed"}, {"error", error.message}};
}

void print_scan_result(const nlohmann::ordered_json& result, bool prints_json) {
  fmt::print("{}\n", prints_json ? format_json_line(result) : format_text_line(result));
  std::fflush(stdout);
}

}  // namespace twinfer::cli
