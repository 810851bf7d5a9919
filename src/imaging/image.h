// A decoded image, and the operations on it that every format shares.
#pragma once

#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"

namespace twinfer::imaging {

// The fraction of a sample that rounding has not changed.
inline constexpr uint8_t kExactFraction = 128;

// 8-bit samples, channels-last. 0 is black.
struct Image {
  uint32_t height = 0;
  uint32_t width = 0;
  uint32_t channel_count = 0;
  std::vector<uint8_t> samples;
  // What rounding to 8 bits has removed, for a pipeline that computes in floating point. Empty, or one per sample.
  std::vector<uint8_t> fractions;

  // The sample before its rounding, from 0 to 255.
  float get_level(size_t index) const {
    return fractions.empty() ? samples[index] : samples[index] + (fractions[index] - kExactFraction) / 256.0F;
  }
  // Clamps `level` to that range. Requires `fractions`.
  void set_level(size_t index, double level);
  size_t get_pixel_count() const { return size_t{height} * width; }
  size_t get_row_size() const { return size_t{width} * channel_count; }
};

Image allocate_image(uint32_t height, uint32_t width, uint32_t channel_count);

// A decoder calls this before it allocates any pixels.
Status check_image_size(uint32_t height, uint32_t width);

// The smallest and the largest Image::get_level().
std::pair<float, float> find_level_range(const Image& image);

// Converts gray or RGB to gray, with the ITU-R BT.601 weights. That drops the fractions of RGB.
Image convert_to_gray(Image image);

// The reversals apply first.
struct Reorientation {
  bool reverses_rows = false;
  bool reverses_columns = false;
  bool is_transposed = false;
};

Image reorient_image(Image image, Reorientation reorientation);

// Rotates and mirrors `image` upright. Ignores an `orientation` outside TIFF's 1 to 8.
Image apply_tiff_orientation(Image image, uint16_t orientation);

// The same with the orientation in `tiff_data`, which is an EXIF block from its TIFF header on, or empty.
Image apply_exif_orientation(Image image, std::string_view tiff_data);

Image crop_image(const Image& image, uint32_t top, uint32_t left, uint32_t height, uint32_t width);

// Centres `image` in a frame of `height` x `width`, which is not smaller. An odd row or column goes after the image.
Image pad_image(const Image& image, uint32_t height, uint32_t width, uint8_t gray_level);

}  // namespace twinfer::imaging
