// One decoder per file format. Each returns an upright gray or RGB image, and refuses truncated and corrupt data.
#pragma once

#include <string_view>

#include "imaging/image.h"
#include "imaging/preprocessing.h"

namespace twinfer::imaging {

// Ignores alpha, gamma and colour profiles.
Result<Image> decode_png(std::string_view file_contents);

// Ignores colour profiles.
Result<Image> decode_jpeg(std::string_view file_contents);

// One page. Ignores alpha and colour profiles.
Result<Image> decode_tiff(std::string_view file_contents);

// One frame, rendered for display. Ignores overlays and shutters.
Result<Image> decode_dicom(std::string_view file_contents, Windowing windowing, bool needs_fractions = true);

}  // namespace twinfer::imaging
