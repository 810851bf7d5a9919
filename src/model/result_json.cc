#include "model/result_json.h"

namespace twinfer::model {

nlohmann::ordered_json describe_result(const Manifest& manifest, std::span<const int64_t> outputs) {
  using Json = nlohmann::ordered_json;
  const Prediction prediction = compute_prediction(manifest, outputs);
  // The labels are distinct, so appending avoids a linear search per key.
  Json::object_t scores;
  Json::object_t findings;
  for (size_t index = 0; index < manifest.labels.size(); ++index) {
    scores.emplace_back(manifest.labels[index], prediction.scores[index]);
    if (const std::optional<bool> finding = prediction.findings[index]) {
      findings.emplace_back(manifest.labels[index], *finding);
    }
  }
  Json::object_t heat_maps;
  Json::object_t regions;
  for (const HeatMap& map : prediction.heat_maps) {
    regions.emplace_back(map.label, Json{{"top", map.region.rows.begin},
                                         {"left", map.region.columns.begin},
                                         {"height", map.region.rows.length},
                                         {"width", map.region.columns.length}});
    Json& rows = heat_maps.emplace_back(map.label, Json::array()).second;
    for (auto row = map.values.begin(); row != map.values.end(); row += map.width) {
      rows.push_back(std::vector(row, row + map.width));
    }
  }
  Json result = {{"logits_fixed_point", prediction.logits_fixed_point},
                 {"logits", prediction.logits},
                 {"scores", std::move(scores)}};
  if (!findings.empty()) {
    result["findings"] = std::move(findings);
  }
  if (!heat_maps.empty()) {
    result["heat_maps"] = std::move(heat_maps);
    result["heat_map_regions"] = std::move(regions);
    result["heat_maps_fixed_point"] = outputs.subspan(manifest.labels.size());
  }
  return result;
}

}  // namespace twinfer::model
