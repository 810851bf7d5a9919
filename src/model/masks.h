// Segmentation masks: the outputs with OutputDescription::is_mask.
#pragma once

#include "model/manifest.h"

namespace twinfer::model {

// A cell belongs to a mask from this probability on.
inline constexpr double kMaskThreshold = 0.5;
inline constexpr size_t kMaxMaskCount = 64;
// An overlay omits the mask with this label.
inline constexpr char kBackgroundLabel[] = "background";

// Checks the masks' descriptions, and the size limits of all outputs. Requires one description per output.
Status validate_masks(const Manifest& manifest);

size_t count_mask_elements(const Manifest& manifest);

// The fraction of the cells that belong to the mask. The work does not depend on their values.
double compute_mask_area(const HeatMap& mask);

}  // namespace twinfer::model
