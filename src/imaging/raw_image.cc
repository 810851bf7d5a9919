#include "imaging/raw_image.h"

#include <algorithm>
#include <array>
#include <cstdlib>

#include "imaging/histogram.h"

namespace twinfer::imaging {
namespace {

uint32_t get_max_value(uint32_t bit_depth) { return (1U << bit_depth) - 1; }

// Disregards the extremes, and counts no value for more than 0.5% of the samples. So a border or a label has little
// weight, however large it is: it has few values.
Histogram count_varying_samples(const RawImage& image) {
  std::vector<Histogram::Bin> bins = Histogram::count_samples<uint16_t>(image.samples).remove_extremes().get_bins();
  for (Histogram::Bin& bin : bins) {
    bin.count = std::min(bin.count, image.samples.size() / 200 + 1);
  }
  return Histogram(std::move(bins));
}

// Whether a 16-bit image's values end at 2^15, apart from an annotation, and are not scaled up from fewer bits.
bool may_have_15_bits(const RawImage& image, const Histogram& histogram) {
  constexpr double kLimit = 1 << 15;
  size_t sample_count = 0;
  size_t continuing_count = 0;
  for (const Histogram::Bin& bin : histogram.get_bins()) {
    sample_count += bin.count;
    continuing_count += bin.value >= kLimit && bin.value < 1.125 * kLimit ? bin.count : 0;
  }
  return image.bit_depth == 16 && histogram.get_quantile(0.9) < kLimit && 100 * continuing_count < sample_count &&
         std::ranges::none_of(std::array{8U, 10U, 12U, 14U}, [&](uint32_t bits) { return is_scaled_up(image, bits); });
}

// Black is 0, and white is `white_level` after `shift` low bits are dropped.
Image scale_samples(const RawImage& image, uint32_t shift, uint32_t white_level) {
  std::array<uint16_t, kRawValueCount> table{};
  table.fill(kExactFraction);
  for (uint32_t value = 0; value <= get_max_value(image.bit_depth); ++value) {
    table[value] = std::min(value >> shift, white_level) * 255 * 256 / white_level + kExactFraction;
  }
  return map_samples(image.get_view(), table);
}

// Selects one byte of each sample's entry. A table of bytes takes half of the cache, and 14 bits of it fit into L1.
void look_up_bytes(std::span<const uint16_t> samples, std::span<const uint16_t, kRawValueCount> table, int shift,
                   std::span<uint8_t> output) {
  std::array<uint8_t, kRawValueCount> bytes{};
  std::ranges::transform(table, bytes.begin(), [=](uint16_t entry) { return entry >> shift; });
#pragma GCC unroll 8
  for (size_t index = 0; index < samples.size(); ++index) {
    output[index] = bytes[samples[index]];
  }
}

}  // namespace

bool is_scaled_up(const RawImage& image, uint32_t source_bits) {
  const uint32_t shift = image.bit_depth - source_bits;
  return std::ranges::all_of(image.samples, [&](uint16_t sample) {
    const int64_t source = sample >> shift;
    const int64_t multiplied = source * get_max_value(image.bit_depth) / get_max_value(source_bits);
    // With one added bit, every value is within 1 of a scaled one, but only those of the upper half can be odd.
    const bool may_be_rounded = shift > 1 || sample >> source_bits != 0;
    return sample == source << shift || (may_be_rounded && std::abs(sample - multiplied) <= 1);
  });
}

RawImage interleave_planes(RawImage image) {
  if (image.channel_count > 1) {
    const std::vector<uint16_t> planes = image.samples;
    const size_t pixel_count = planes.size() / image.channel_count;
    for (size_t index = 0; index < planes.size(); ++index) {
      image.samples[index] = planes[index % image.channel_count * pixel_count + index / image.channel_count];
    }
  }
  return image;
}

Image map_samples(const RawView& image, std::span<const uint16_t, kRawValueCount> table, bool needs_fractions) {
  Image mapped = allocate_image(image.height, image.width, image.channel_count);
  look_up_bytes(image.samples, table, /*shift=*/8, mapped.samples);
  if (needs_fractions && image.channel_count == 1 &&
      std::ranges::any_of(table, [](uint16_t entry) { return entry % 256 != kExactFraction; })) {
    mapped.fractions.resize(image.samples.size());
    look_up_bytes(image.samples, table, /*shift=*/0, mapped.fractions);
  }
  return mapped;
}

Result<Image> reduce_to_8_bits(const RawImage& image, std::optional<uint32_t> significant_bits) {
  const uint32_t white_level = get_max_value(image.bit_depth);
  if (image.bit_depth <= 8) {
    return scale_samples(image, 0, white_level);
  }
  // A border, or an annotation with several gray levels, may use the file's whole range, whatever the image's own
  // depth.
  const Histogram histogram = count_varying_samples(image);
  const double max_sample = histogram.get_quantile(0.9);
  if (significant_bits) {
    const bool is_unscaled = max_sample <= get_max_value(*significant_bits) && !is_scaled_up(image, *significant_bits);
    return scale_samples(image, is_unscaled ? 0 : image.bit_depth - *significant_bits,
                         get_max_value(*significant_bits));
  }
  const bool is_below_quarter = 4 * max_sample <= white_level;
  if (is_below_quarter ? !is_scaled_up(image, 8) : may_have_15_bits(image, histogram)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the white level is ambiguous: apart from outliers, this {}-bit image is below {} of {}, so it "
                      "is either dark or holds unscaled values of fewer bits. Scale it to the full range, or save "
                      "it as a PNG whose sBIT chunk gives the bit depth",
                      image.bit_depth, is_below_quarter ? "a quarter" : "half", white_level);
  }
  return scale_samples(image, 0, white_level);
}

}  // namespace twinfer::imaging
