#include "model/result_json.h"

#include "model/result_policy.h"

namespace twinfer::model {

nlohmann::ordered_json describe_result(const Manifest& manifest, std::span<const int64_t> outputs,
                                       bool is_out_of_range) {
  using Json = nlohmann::ordered_json;
  if (is_out_of_range) {
    return {{"is_out_of_range", true}, {"notice", describe_out_of_range(manifest)}};
  }
  Prediction prediction = compute_prediction(manifest, outputs);
  const bool withholds_maps = restrict_heat_maps(manifest, prediction.heat_maps);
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
    for (auto row = map.values.begin(); !map.is_empty && row != map.values.end(); row += map.width) {
      rows.push_back(std::vector(row, row + map.width));
    }
  }
  Json result = {{"is_out_of_range", false},
                 {"logits_fixed_point", prediction.logits_fixed_point},
                 {"logits", prediction.logits},
                 {"scores", std::move(scores)}};
  if (!findings.empty()) {
    result["findings"] = std::move(findings);
  }
  if (outputs.size() > manifest.labels.size()) {
    result["heat_maps"] = std::move(heat_maps);
    result["heat_map_regions"] = std::move(regions);
    result["heat_maps_fixed_point"] = outputs.subspan(manifest.labels.size());
  }
  if (const auto labels = list_empty_maps(prediction.heat_maps); !labels.empty()) {
    result["empty_heat_maps"] = labels;
  }
  if (withholds_maps) {
    result["notice"] = describe_compilation_advice(manifest);
  }
  return result;
}

}  // namespace twinfer::model
