#include "model/masks.h"

#include <cmath>
#include <numeric>

#include "model/operations/common.h"

namespace twinfer::model {
namespace {

struct AxisCoverage {
  std::vector<double> weights;  // By cell: its fraction that is no padding.
  double image_length = 0;      // In cells.
};

// Receptive fields may extend beyond an input without padding. Those cells count whole, and the area stays within 1.
AxisCoverage compute_axis_coverage(uint32_t cell_count, const imaging::AxisRange& map,
                                   const imaging::AxisRange& input) {
  const double image_length = cell_count / (map.length * input.length);
  const double image_begin = -(input.begin + map.begin * input.length) * image_length;
  const double begin = input.begin < 0 ? image_begin : -INFINITY;
  const double end = input.begin + input.length > 1 ? image_begin + image_length : INFINITY;
  std::vector<double> weights(cell_count);
  for (uint32_t index = 0; index < cell_count; ++index) {
    weights[index] = std::max(0.0, std::min<double>(index + 1, end) - std::max<double>(index, begin));
  }
  return {weights, std::max(image_length, std::reduce(weights.begin(), weights.end()))};
}

}  // namespace

Status validate_output_sizes(const OutputSizes& sizes) {
  TWINFER_RETURN_IF_ERROR(require_that(sizes.score_count <= kMaxOutputElementCount,
                                       "the outputs have {} elements, above the limit of {}", sizes.score_count,
                                       kMaxOutputElementCount));
  const bool has_small_maps = sizes.score_count + sizes.heat_map_element_count <= kMaxOutputElementCount;
  TWINFER_RETURN_IF_ERROR(require_that(
      has_small_maps ||
          (sizes.heat_map_count <= kMaxMaskCount && sizes.heat_map_element_count <= kMaxHeatMapElementCount),
      "there are {} heat maps with {} cells, above the limit of {} maps with {} cells, or of {} values with the scores",
      sizes.heat_map_count, sizes.heat_map_element_count, kMaxMaskCount, kMaxHeatMapElementCount,
      kMaxOutputElementCount));
  const size_t max_cell_count = kMaxMaskElementCount - (has_small_maps ? 0 : sizes.heat_map_element_count);
  return require_that(sizes.mask_count <= kMaxMaskCount && sizes.mask_element_count <= max_cell_count,
                      "there are {} masks with {} cells, above the limit of {} masks or {} cells", sizes.mask_count,
                      sizes.mask_element_count, kMaxMaskCount, max_cell_count);
}

Status validate_masks(const Manifest& manifest) {
  OutputSizes sizes;
  for (size_t index = 0; index < manifest.outputs.size(); ++index) {
    const OutputDescription& output = manifest.outputs[index];
    TWINFER_RETURN_IF_ERROR(
        require_that(output.is_mask || sizes.mask_count == 0, "output '{}' follows a mask, but is none", output.name));
    TWINFER_RETURN_IF_ERROR(require_that(
        !output.is_mask || (!output.map_labels.empty() && output.has_probabilities() && output.map_floors.empty()),
        "the mask '{}' needs labels, a sigmoid or softmax, and no floors", output.name));
    if (output.map_labels.empty()) {
      sizes.score_count += get_output_shape(manifest, index).get_element_count();
    } else {
      sizes.add_map(get_output_shape(manifest, index), output.is_mask);
    }
  }
  return validate_output_sizes(sizes);
}

size_t count_mask_elements(const Manifest& manifest) {
  size_t element_count = 0;
  for (size_t index = 0; index < manifest.outputs.size(); ++index) {
    element_count += manifest.outputs[index].is_mask ? get_output_shape(manifest, index).get_element_count() : 0;
  }
  return element_count;
}

double compute_mask_area(const HeatMap& mask) {
  size_t cell_count = 0;
  for (const double probability : mask.values) {
    cell_count += static_cast<size_t>(probability >= kMaskThreshold);
  }
  return static_cast<double>(cell_count) / static_cast<double>(mask.values.size());
}

double compute_image_fraction(const HeatMap& mask, const imaging::ImageRegion& input_region) {
  const AxisCoverage rows = compute_axis_coverage(mask.height, mask.region.rows, input_region.rows);
  const AxisCoverage columns = compute_axis_coverage(mask.width, mask.region.columns, input_region.columns);
  double cell_count = 0;
  auto probability = mask.values.begin();
  for (const double row_weight : rows.weights) {
    for (const double column_weight : columns.weights) {
      cell_count += row_weight * column_weight * static_cast<int>(*probability++ >= kMaskThreshold);
    }
  }
  return cell_count / (rows.image_length * columns.image_length);
}

}  // namespace twinfer::model
