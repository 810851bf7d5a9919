#include "model/label_digest.h"

#include <fmt/format.h>

#include "model/digest.h"

namespace twinfer::model {

std::string compute_label_digest(const Manifest& manifest) {
  std::string text;
  const auto append_labels = [&](std::string_view kind, const std::vector<std::string>& labels) {
    for (const std::string& label : labels) {
      text += fmt::format("{} {} {}", kind, label.size(), label);
    }
  };
  append_labels("score", manifest.labels);
  for (const OutputDescription& output : manifest.outputs) {
    append_labels(output.is_mask ? "mask" : "map", output.map_labels);
  }
  return std::string(view_as_text(compute_digest({view_as_bytes(text)})));
}

}  // namespace twinfer::model
