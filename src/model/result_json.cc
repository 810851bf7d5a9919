#include "model/result_json.h"

#include <cmath>

#include "model/masks.h"
#include "model/result_policy.h"

namespace twinfer::model {
namespace {

using Json = nlohmann::ordered_json;

Json describe_region(const imaging::ImageRegion& region) {
  return {{"top", region.rows.begin},
          {"left", region.columns.begin},
          {"height", region.rows.length},
          {"width", region.columns.length}};
}

// Four decimals keep the text short. Rounding down keeps each cell on its side of kMaskThreshold.
Json describe_mask_rows(const HeatMap& mask) {
  Json rows = Json::array();
  std::vector<double> row(mask.width);
  for (auto values = mask.values.begin(); values != mask.values.end(); values += mask.width) {
    std::transform(values, values + mask.width, row.begin(),
                   [](double value) { return std::floor(value * 1e4) / 1e4; });
    rows.push_back(row);
  }
  return rows;
}

}  // namespace

nlohmann::ordered_json describe_result(const Manifest& manifest, std::span<const int64_t> outputs,
                                       bool is_out_of_range) {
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
    regions.emplace_back(map.label, describe_region(map.region));
    Json& rows = heat_maps.emplace_back(map.label, Json::array()).second;
    for (auto row = map.values.begin(); !map.is_empty && row != map.values.end(); row += map.width) {
      rows.push_back(std::vector(row, row + map.width));
    }
  }
  Json result = {{"is_out_of_range", false},
                 {"logits_fixed_point", prediction.logits_fixed_point},
                 {"logits", prediction.logits},
                 {"scores", std::move(scores)}};
  constexpr size_t kMaxKeyCount = 16;
  result.get_ref<Json::object_t&>().reserve(kMaxKeyCount);  // An object copies its values when it grows.
  if (!findings.empty()) {
    result["findings"] = std::move(findings);
  }
  const std::span<const int64_t> cells = outputs.subspan(manifest.labels.size());
  const size_t mask_cell_count = cells.empty() ? 0 : count_mask_elements(manifest);
  if (cells.size() > mask_cell_count) {
    result["heat_maps"] = std::move(heat_maps);
    result["heat_map_regions"] = std::move(regions);
    result["heat_maps_fixed_point"] = cells.first(cells.size() - mask_cell_count);
  }
  for (const HeatMap& mask : prediction.masks) {
    result["mask_areas"][mask.label] = compute_mask_area(mask);
    result["mask_regions"][mask.label] = describe_region(mask.region);
    result["masks"][mask.label] = describe_mask_rows(mask);
  }
  if (mask_cell_count > 0) {
    result["masks_fixed_point"] = cells.last(mask_cell_count);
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
