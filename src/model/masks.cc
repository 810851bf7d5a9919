#include "model/masks.h"

#include "model/operations/common.h"

namespace twinfer::model {

Status validate_masks(const Manifest& manifest) {
  size_t mask_count = 0;
  for (const OutputDescription& output : manifest.outputs) {
    TWINFER_RETURN_IF_ERROR(
        require_that(output.is_mask || mask_count == 0, "output '{}' follows a mask, but is none", output.name));
    if (output.is_mask) {
      TWINFER_RETURN_IF_ERROR(require_that(
          !output.map_labels.empty() && output.activation != OutputActivation::kNone && output.map_floors.empty(),
          "the mask '{}' needs labels, a sigmoid or softmax, and no floors", output.name));
      mask_count += output.map_labels.size();
    }
  }
  const size_t mask_element_count = count_mask_elements(manifest);
  TWINFER_RETURN_IF_ERROR(require_that(mask_count <= kMaxMaskCount && mask_element_count <= kMaxMaskElementCount,
                                       "there are {} masks with {} cells, above the limit of {} masks or {} cells",
                                       mask_count, mask_element_count, kMaxMaskCount, kMaxMaskElementCount));
  const size_t other_count = get_output_element_count(manifest.program) - mask_element_count;
  return require_that(other_count <= kMaxOutputElementCount, "the outputs have {} elements, above the limit of {}",
                      other_count, kMaxOutputElementCount);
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
