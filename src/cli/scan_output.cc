#include "cli/scan_output.h"

#include <cstdio>

namespace twinfer::cli {
namespace {

std::string format_text_line(const nlohmann::ordered_json& result) {
  std::string line = result.at("scan").get<std::string>() + ":";
  if (result.contains("scores")) {
    for (const auto& score : result.at("scores").items()) {
      line += fmt::format("  {} {:.4f}", score.key(), score.value().get<double>());
    }
  } else {
    line += fmt::format("  {}: {}", result.at("status").get<std::string>(), result.at("error").get<std::string>());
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
                            const model::Manifest& manifest) {
  TWINFER_ASSIGN_OR_RETURN(const imaging::PixelTensor pixels, decoders.load_scan(path, manifest.preprocessing));
  return model::quantize_pixels(manifest, pixels);
}

nlohmann::ordered_json describe_success(const std::string& scan, const model::Manifest& manifest,
                                        std::span<const int64_t> logits_fixed_point) {
  const model::Prediction prediction = model::compute_prediction(manifest, logits_fixed_point);
  // The labels are distinct, so appending avoids a linear search per key.
  nlohmann::ordered_json::object_t scores;
  for (size_t index = 0; index < manifest.labels.size(); ++index) {
    scores.emplace_back(manifest.labels[index], prediction.scores[index]);
  }
  return {{"scan", scan},
          {"status", "succeeded"},
          {"logits_fixed_point", prediction.logits_fixed_point},
          {"logits", prediction.logits},
          {"scores", std::move(scores)}};
}

nlohmann::ordered_json describe_failure(const std::string& scan, const Error& error, bool is_refused) {
  return {{"scan", scan}, {"status", is_refused ? "refused" : "failed"}, {"error", error.message}};
}

std::string format_json_line(const nlohmann::ordered_json& value) {
  return value.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
}

void print_scan_result(const nlohmann::ordered_json& result, bool prints_json) {
  fmt::print("{}\n", prints_json ? format_json_line(result) : format_text_line(result));
  std::fflush(stdout);
}

void print_fields(const nlohmann::ordered_json& fields, bool prints_json) {
  if (prints_json) {
    fmt::print("{}\n", format_json_line(fields));
    return;
  }
  size_t key_width = 0;
  for (const auto& field : fields.items()) {
    key_width = std::max(key_width, field.key().size());
  }
  for (const auto& field : fields.items()) {
    const nlohmann::ordered_json& value = field.value();
    fmt::print("{:<{}}  {}\n", field.key(), key_width,
               value.is_number_float() ? fmt::format("{:.3f}", value.get<double>()) : format_json_line(value));
  }
}

}  // namespace twinfer::cli
