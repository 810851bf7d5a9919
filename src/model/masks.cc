#include "model/masks.h"

#include "model/operations/common.h"

namespace twinfer::model {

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

}  // namespace twinfer::model
