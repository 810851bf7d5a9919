// The reduced copy of a scan on which an overlay is drawn.
#pragma once

#include "imaging/image.h"
#include "imaging/preprocessing.h"

namespace twinfer::imaging {

inline constexpr uint32_t kMaxPreviewSideLength = 1024;

struct Preview {
  Image image;  // Windowed and upright, as the preprocessing receives it. Gray or RGB.
  // Of the upright image before the reduction.
  uint32_t source_height = 0;
  uint32_t source_width = 0;
  Reorientation reorientation;  // From the pixels as a viewer shows the file to `image`.
};

// `image` is the decoded `file_contents`.
Result<Preview> create_preview(const Image& image, std::string_view file_contents);

// Keeps the aspect ratio.
Image resize_long_side(const Image& image, uint32_t length);

enum class PreviewCoding : uint8_t {
  kRaw,
  // These two change each sample by at most 2 levels.
  kResiduals,
  kJpegLs,  // In the spools of releases up to 0.2.1.
};

// kResiduals or kJpegLs, for a preview that has one of them.
PreviewCoding find_stored_coding(std::string_view encoded);

std::string encode_preview(const Preview& preview, PreviewCoding coding);
Result<Preview> decode_preview(std::string_view encoded, PreviewCoding coding);

}  // namespace twinfer::imaging
