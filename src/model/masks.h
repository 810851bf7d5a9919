// Segmentation masks: the outputs with OutputDescription::is_mask.
#pragma once

#include "model/manifest.h"

namespace twinfer::model {

// A cell belongs to a mask from this probability on.
inline constexpr double kMaskThreshold = 0.5;
inline constexpr size_t kMaxMaskCount = 64;
// An overlay omits the mask with this label.
inline constexpr char kBackgroundLabel[] = "background";

// Up to kMaxMaskCount heat maps may have this many cells, instead of sharing kMaxOutputElementCount with the scores.
inline constexpr size_t kMaxHeatMapElementCount = size_t{1} << 20;

struct OutputSizes {
  size_t score_count = 0;
  size_t heat_map_count = 0;
  size_t heat_map_element_count = 0;
  size_t mask_count = 0;
  size_t mask_element_count = 0;

  void add_map(const ring::Shape& shape, bool is_mask) {
    (is_mask ? mask_count : heat_map_count) += shape.channel_count;
    (is_mask ? mask_element_count : heat_map_element_count) += shape.get_element_count();
  }
};

Status validate_output_sizes(const OutputSizes& sizes);

// Checks the masks' descriptions, and the size limits of all outputs. Requires one description per output.
Status validate_masks(const Manifest& manifest);

size_t count_mask_elements(const Manifest& manifest);

// The fraction of the cells that belong to the mask. The work does not depend on their values.
double compute_mask_area(const HeatMap& mask);

// The fraction of an image that the mask covers, without the cells on its padding. `input_region` is the part of the
// image that the model's input covers. The work does not depend on the cells' values.
double compute_image_fraction(const HeatMap& mask, const imaging::ImageRegion& input_region);

}  // namespace twinfer::model
