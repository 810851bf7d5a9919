// Samples at the bit depth of their file, and their reduction to 8 bits.
#pragma once

#include <optional>
#include <span>

#include "imaging/image.h"

namespace twinfer::imaging {

// A RawImage whose samples are elsewhere, such as in the file.
struct RawView {
  uint32_t height = 0;
  uint32_t width = 0;
  uint32_t channel_count = 0;
  uint32_t bit_depth = 0;
  std::span<const uint16_t> samples;
};

// Channels-last.
struct RawImage {
  uint32_t height = 0;
  uint32_t width = 0;
  uint32_t channel_count = 0;
  uint32_t bit_depth = 0;
  std::vector<uint16_t> samples;

  RawView get_view() const { return {height, width, channel_count, bit_depth, samples}; }
};

inline constexpr size_t kRawValueCount = size_t{1} << 16;

// Whether every sample is a value of `source_bits` bits that was shifted or multiplied up to the image's bit depth.
bool is_scaled_up(const RawImage& image, uint32_t source_bits);

// Makes an image whose samples are stored one channel after the other channels-last.
RawImage interleave_planes(RawImage image);

// Replaces each sample with its entry in `table`, which is 256 * sample + fraction. Only a gray image gets fractions.
Image map_samples(const RawView& image, std::span<const uint16_t, kRawValueCount> table, bool needs_fractions = true);

// White is the largest value of `bit_depth` bits. `significant_bits` is a PNG's sBIT: the samples are then scaled up
// from that depth, as the standard demands, or recognisably unscaled. Without it, an image of more than 8 bits that
// stays below a quarter of white, apart from outliers such as a marker, is refused: it may be dark, or hold a
// detector's narrower values unscaled. So is a 16-bit image that may hold 15-bit values.
Result<Image> reduce_to_8_bits(const RawImage& image, std::optional<uint32_t> significant_bits = {});

}  // namespace twinfer::imaging
