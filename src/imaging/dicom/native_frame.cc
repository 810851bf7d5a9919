#include "imaging/dicom/native_frame.h"

#include <algorithm>
#include <cstdlib>
#include <functional>
#include <numeric>

#include "imaging/histogram.h"

namespace twinfer::imaging {
namespace {

// A reading of the samples that is less rough than this fraction of the declared one contradicts the attributes.
constexpr double kMaxRoughnessRatio = 0.8;

// A lossy codec overshoots the stored range by at most this fraction of it, except at a few sharp edges.
constexpr double kMaxOvershoot = 1.0 / 32;
constexpr double kMaxEdgeFraction = 0.01;

// Above this fraction of the pixels, carries show a wrong bit count, or a wrong sign. A wrong sign has fewer, but a
// white label with smooth edges on black has some too.
constexpr double kMaxCarryFraction = 0.0002;
constexpr double kMaxSignCarryFraction = 0.002;

// Two row lengths' fractions of rows that end in a discontinuity differ by less than this by chance.
constexpr double kMinDiscontinuityExcess = 0.25;
// The columns of a radiograph can be rougher than those of its sheared reading by up to this fraction.
constexpr double kShearMargin = 0.05;
// Row ends with less than this fraction of another reading's variance lie in a border, and the other's cut the picture.
constexpr double kMaxBorderVarianceRatio = 1.0 / 4;
// The sum of this many adjacent samples suppresses a fine periodic pattern, such as that of an anti-scatter grid.
constexpr size_t kBoxFilterWidth = 16;

// The mean difference between samples that are `distance` apart.
double measure_roughness(std::span<const uint16_t> samples, size_t distance) {
  uint64_t sum = 0;
  for (size_t index = distance; index < samples.size(); ++index) {
    sum += std::abs(samples[index] - samples[index - distance]);
  }
  return static_cast<double>(sum) / static_cast<double>(samples.size());
}

Result<std::vector<uint16_t>> read_samples(DcmPixelData& element, uint32_t bits_allocated) {
  const size_t sample_count = element.getLength() / (bits_allocated / 8);
  if (Uint8* bytes = nullptr; bits_allocated == 8 && element.getUint8Array(bytes).good() && bytes != nullptr) {
    return std::vector<uint16_t>(bytes, bytes + sample_count);
  }
  Uint16* words = nullptr;
  if (bits_allocated == 8 || element.getUint16Array(words).bad() || words == nullptr) {
    return make_attribute_error(DCM_PixelData, "cannot be read");
  }
  if (bits_allocated == 16) {
    return std::vector<uint16_t>(words, words + sample_count);
  }
  std::vector<uint16_t> samples(sample_count);
  for (size_t index = 0; index < sample_count; ++index) {
    if (const uint16_t high_word = words[2 * index + 1]; high_word != 0 && high_word != UINT16_MAX) {
      return make_wide_value_error();
    }
    samples[index] = words[2 * index];
  }
  return samples;
}

// Whether the samples after the first `height` rows of `row_size` are padding rather than a sign of wrong dimensions.
bool is_excess_padding(std::span<const uint16_t> samples, size_t height, size_t row_size) {
  const std::span excess = samples.subspan(height * row_size);
  if (excess.size() <= 1) {
    return true;
  }
  if (excess.size() >= row_size && std::ranges::count(excess, excess[0]) != std::ssize(excess)) {
    return false;
  }
  // The end of a wider image may be constant too. Its rows would then continue each other at that width.
  const std::span frame = samples.first(height * row_size);
  return samples.size() / height >= frame.size() / 2 ||
         measure_roughness(frame, samples.size() / height) >= kMaxRoughnessRatio * measure_roughness(frame, row_size);
}

// The fraction of the rows of `row_size` that end in a discontinuity, as the right side of a picture and its left side
// do. The ends that rows of `other_row_size` have too do not count.
double measure_row_discontinuities(std::span<const uint16_t> frame, size_t row_size, size_t other_row_size) {
  const auto get_step = [&](size_t index) { return std::abs(frame[index] - frame[index - 1]); };
  size_t count = 0;
  for (size_t index = row_size; index < frame.size(); index += row_size) {
    const bool is_discontinuous = get_step(index) > 2 * std::max(get_step(index - 1), get_step(index + 1));
    count += is_discontinuous && index % other_row_size != 0 ? 1 : 0;
  }
  return static_cast<double>(count * row_size) / static_cast<double>(frame.size());
}

// The variance of the first samples of the rows of `row_size`, plus that of their last samples.
double measure_row_end_variance(std::span<const uint16_t> frame, size_t row_size) {
  double variance = 0;
  for (const size_t offset : {size_t{0}, row_size - 1}) {
    double row_count = 0;
    double sum = 0;
    double square_sum = 0;
    for (size_t index = offset; index < frame.size(); index += row_size) {
      ++row_count;
      sum += frame[index];
      square_sum += static_cast<double>(frame[index]) * frame[index];
    }
    variance += (square_sum - sum * sum / row_count) / row_count;
  }
  return variance;
}

// The sum of the differences between sums of `filter_width` adjacent samples that are 1 to `max_row_distance` rows of
// `row_size` apart.
double sum_column_differences(std::span<const uint16_t> frame, const FrameLayout& layout, size_t row_size,
                              size_t max_row_distance, size_t filter_width) {
  const size_t stride = select_pixel_stride(layout.height, layout.width);
  double sum = 0;
  size_t row_distance = 0;
  for (size_t index = max_row_distance * std::max(layout.height, layout.width); index + filter_width <= frame.size();
       index += stride) {
    row_distance = row_distance % max_row_distance + 1;
    const std::span lower = frame.subspan(index, filter_width);
    sum += std::abs(std::inner_product(lower.begin(), lower.end(), &frame[index - row_distance * row_size], 0,
                                       std::plus(), std::minus()));
  }
  return sum;
}

// Whether the rows continue each other better at the length of a column, unless they visibly end where declared.
bool has_swapped_dimensions(std::span<const uint16_t> frame, const FrameLayout& layout) {
  constexpr size_t kRowCount = 64;
  const size_t height = layout.height;
  const size_t width = layout.width;
  if (height < kRowCount || height == width || height >= 2 * width || width >= 2 * height) {
    return false;
  }
  const double declared_excess =
      measure_row_discontinuities(frame, width, height) - measure_row_discontinuities(frame, height, width);
  if (declared_excess > kMinDiscontinuityExcess) {
    return false;
  }
  const bool has_swapped_row_ends = -declared_excess > kMinDiscontinuityExcess;
  // With nearly equal sides, the wrong reading is a shear. Noise hides it between adjacent rows, so the distance goes
  // up to a shift of an eighth of the width.
  const size_t max_row_distance =
      std::max<size_t>(1, width / (8 * static_cast<size_t>(std::abs(layout.height - layout.width))));
  const auto is_smoother_if_swapped = [&](double max_ratio, size_t filter_width) {
    return sum_column_differences(frame, layout, height, max_row_distance, filter_width) <
           max_ratio * sum_column_differences(frame, layout, width, max_row_distance, filter_width);
  };
  const std::span rows = frame.subspan((height - kRowCount) / 2 * width, kRowCount * width);
  const bool has_smoother_adjacent_rows = 2 * measure_roughness(rows, height) < measure_roughness(rows, width);
  if (has_swapped_row_ends) {
    return has_smoother_adjacent_rows || (max_row_distance > 2 && is_smoother_if_swapped(1 + 2 * kShearMargin, 1));
  }
  // A shear also straightens a tilted picture or a diagonal grid. The former's border, and the anatomy behind the
  // latter, then confirm the declared rows.
  const bool has_declared_border =
      measure_row_end_variance(frame, width) < kMaxBorderVarianceRatio * measure_row_end_variance(frame, height);
  return (has_smoother_adjacent_rows ||
          (max_row_distance > 2 && !has_declared_border && is_smoother_if_swapped(1 - kShearMargin, 1))) &&
         is_smoother_if_swapped(1 + 2 * kShearMargin, kBoxFilterWidth);
}

std::vector<uint16_t> repeat_chrominances(const std::vector<uint16_t>& samples) {
  std::vector<uint16_t> pixels;
  for (size_t index = 0; index < samples.size(); index += 4) {
    const uint16_t* pair = &samples[index];
    pixels.insert(pixels.end(), {pair[0], pair[2], pair[3], pair[1], pair[2], pair[3]});
  }
  return pixels;
}

// The values of `bit_count` bits, without the clamp to `bits_stored`.
std::vector<int32_t> list_unclamped_values(const SampleFormat& format, uint32_t bit_count) {
  std::vector<int32_t> values(kRawValueCount);
  for (uint32_t sample = 0; sample < kRawValueCount; ++sample) {
    values[sample] = get_stored_value(sample, {format.low_bit, bit_count, bit_count, format.is_signed});
  }
  return values;
}

Histogram count_mapped_samples(const RawView& image, const std::vector<int32_t>& values) {
  std::vector<Histogram::Bin> bins =
      Histogram::count_samples<uint16_t>(image.samples, select_pixel_stride(image.height, image.width)).get_bins();
  for (Histogram::Bin& bin : bins) {
    bin.value = values[static_cast<size_t>(bin.value)];
  }
  return Histogram(std::move(bins));
}

bool exceeds_overshoot(const RawView& image, const SampleFormat& format) {
  const Histogram histogram =
      count_mapped_samples(image, list_unclamped_values(format, format.bit_count)).remove_extremes();
  const double value_count = 1 << format.bits_stored;
  const double minimum = format.is_signed ? -value_count / 2 : 0;
  return histogram.get_quantile(kMaxEdgeFraction) < minimum - kMaxOvershoot * value_count ||
         histogram.get_quantile(1 - kMaxEdgeFraction) > minimum + (1 + kMaxOvershoot) * value_count;
}

// Compares vertical neighbours in the declared reading of their bits with another reading.
struct JumpFractions {
  double declared = 0;  // Of the pairs that jump between the ends of the declared range.
  double other = 0;     // Likewise in the other reading.
  double carries = 0;   // Of those that jump only as declared, and are close in the other reading.
};

JumpFractions measure_jumps(const RawView& image, const SampleFormat& format, const std::vector<int32_t>& other,
                            int32_t max_carry_difference) {
  const size_t row_size = size_t{image.width} * image.channel_count;
  const size_t stride = select_pixel_stride(image.height, image.width);
  const std::vector<int32_t> declared = list_unclamped_values(format, format.bit_count);
  const Histogram histogram = count_mapped_samples(image, declared);
  // Padding and markers have these values, and sharp edges.
  const auto is_extreme = [&](uint16_t sample) {
    return declared[sample] == histogram.get_bins().front().value ||
           declared[sample] == histogram.get_bins().back().value;
  };
  const double weight = static_cast<double>(stride) / static_cast<double>(image.samples.size());
  JumpFractions fractions;
  for (size_t index = row_size; index < image.samples.size(); index += stride) {
    const uint16_t upper = image.samples[index - row_size];
    const uint16_t lower = image.samples[index];
    if (!is_extreme(upper) && !is_extreme(lower)) {
      const bool is_jump = 4 * std::abs(declared[upper] - declared[lower]) > 3 << format.bit_count;
      const int32_t other_difference = std::abs(other[upper] - other[lower]);
      fractions.declared += is_jump ? weight : 0;
      fractions.other += 4 * other_difference > 3 << format.bit_count ? weight : 0;
      fractions.carries += is_jump && other_difference <= max_carry_difference ? weight : 0;
    }
  }
  return fractions;
}

// Whether every sample, as a 16-bit integer, is in the range of `bit_count` bits.
bool fits_bit_count(const RawView& image, uint32_t bit_count, bool is_signed) {
  const uint16_t offset = is_signed ? 1U << (bit_count - 1) : 0;
  uint16_t bits = 0;
  for (const uint16_t sample : image.samples) {
    bits |= static_cast<uint16_t>(sample + offset);
  }
  return bits < 1U << bit_count;
}

// Whether both outer quarters of the declared range have values beyond the ringing that lossy compression adds to
// a white label on black. Such a label has as many carries as a wrong sign.
bool fills_outer_quarters(const RawView& image, const SampleFormat& format) {
  const Histogram histogram = count_mapped_samples(image, list_unclamped_values(format, format.bit_count));
  const double value_count = 1 << format.bit_count;
  const double middle = format.is_signed ? 0 : value_count / 2;
  double sample_count = 0;
  std::array<double, 2> quarter_counts{};
  for (const auto& [value, count] : histogram.get_bins()) {
    sample_count += static_cast<double>(count);
    if (const double offset = std::abs(value - middle) / value_count;
        offset > 0.25 && offset < 0.5 - 2 * kMaxOvershoot) {
      quarter_counts[value > middle ? 1 : 0] += static_cast<double>(count);
    }
  }
  return std::ranges::min(quarter_counts) > 2 * kMaxEdgeFraction * sample_count;
}

// Whether the values continue smoothly across the ends of their range if they have the other PixelRepresentation.
bool has_other_sign(const RawView& image, const SampleFormat& format) {
  SampleFormat other_format = format;
  other_format.is_signed = !format.is_signed;
  const JumpFractions jumps =
      measure_jumps(image, format, list_unclamped_values(other_format, format.bit_count), (1 << format.bit_count) / 32);
  if (jumps.carries <= kMaxSignCarryFraction || jumps.declared <= 2 * jumps.other) {
    return false;
  }
  // Lossy compression is usual only below 16 bits, and its ringing extends no sign into the unused bits.
  const bool has_extended_signs =
      !format.is_signed && format.low_bit == 0 && fits_bit_count(image, format.bit_count, /*is_signed=*/true);
  return format.bits_stored == 16 || has_extended_signs ||
         (jumps.carries > 4 * jumps.other && fills_outer_quarters(image, format));
}

// Whether vertical neighbours of unsigned samples are closer with the bits above `mask`. So is a black label under an
// overlay bit on a bright region. Unlike a region that saturates at mask + 1 it has sharp edges, which count against.
bool is_smoother_with_excess_bits(std::span<const uint16_t> samples, size_t row_size, uint16_t mask) {
  const int min_edge_difference = mask / 16;
  const int black = std::ranges::min(samples, {}, [=](uint16_t sample) { return sample & mask; }) & mask;
  const auto is_label = [=](uint16_t sample) { return sample > mask && (sample & mask) == black; };
  int64_t gain = 0;
  for (size_t index = row_size; index < samples.size(); ++index) {
    const uint16_t upper = samples[index - row_size];
    const uint16_t lower = samples[index];
    const int difference = std::abs(upper - lower);
    const int pair_gain = std::abs((upper & mask) - (lower & mask)) - difference;
    const bool is_label_edge = difference > min_edge_difference && (is_label(upper) || is_label(lower));
    gain += is_label_edge ? -min_edge_difference : pair_gain;
  }
  return gain > 0;
}

// Whether the samples are scaled up from fewer bits, as 8-bit values times 257 are, and wrap around in `mask`. Their
// steps are too large to count as carries. With such steps, `mask` and an overlay bit hold at most 2 * kMaxLevelCount
// values.
bool wraps_in_coarse_steps(std::span<const uint16_t> samples, uint16_t mask) {
  constexpr size_t kMaxLevelCount = 16;
  const Histogram histogram = Histogram::count_samples(samples);
  const std::vector<Histogram::Bin>& bins = histogram.get_bins();
  size_t coarse_step_count = 0;
  for (size_t index = 1; index < bins.size(); ++index) {
    coarse_step_count += kMaxLevelCount * (bins[index].value - bins[index - 1].value) > mask ? 1 : 0;
  }
  const auto get_masked_value = [=](const Histogram::Bin& bin) { return static_cast<uint16_t>(bin.value) & mask; };
  return std::ranges::all_of(samples, [](uint16_t sample) { return sample % 256 == 0; }) ||
         (coarse_step_count > std::max(2 * kMaxLevelCount, bins.size() / 2) &&
          !std::ranges::is_sorted(bins, {}, get_masked_value));
}

// Whether the values are in the low bits, apart from black, and from markers or an overlay in the high bits.
bool is_mostly_low_aligned(const RawView& image, const SampleFormat& format) {
  const int32_t value_count = 1 << format.bit_count;
  size_t nonzero_count = 0;
  size_t fitting_count = 0;
  size_t unaligned_count = 0;
  const size_t stride = select_pixel_stride(image.height, image.width);
  for (size_t index = 0; index < image.samples.size(); index += stride) {
    const uint16_t sample = image.samples[index];
    const bool is_extended = format.is_signed && sample >= (1 << image.bit_depth) - value_count / 2;
    nonzero_count += sample != 0 ? 1 : 0;
    fitting_count += sample != 0 && (sample < value_count || is_extended) ? 1 : 0;
    unaligned_count += sample % (1 << format.low_bit) != 0 ? 1 : 0;
  }
  return 10 * fitting_count > 9 * nonzero_count && 4 * unaligned_count > nonzero_count;
}

}  // namespace

Error make_wide_value_error() {
  return make_attribute_error(DCM_BitsStored, "is at most 16, but the pixel values have more bits");
}

Result<RawView> read_native_frame(DcmPixelData& element, std::span<const uint16_t> file_words,
                                  const FrameLayout& layout, RawImage& buffer) {
  if (layout.is_subsampled && layout.width % 2 != 0) {
    return make_attribute_error(DCM_Columns, "is odd, which YBR_FULL_422 does not allow");
  }
  const size_t row_size = size_t{layout.width} * (layout.is_subsampled ? 2 : layout.channel_count);
  const size_t expected_byte_count = layout.height * row_size * layout.bits_allocated / 8;
  const auto make_length_error = [&](const char* problem) {
    return make_attribute_error(DCM_PixelData, fmt::format("is {}: it has {} bytes, expected {}", problem,
                                                           element.getLength(), expected_byte_count));
  };
  if (element.getLength() < expected_byte_count) {
    return make_length_error("truncated");
  }
  if (layout.channel_count == 1 && layout.bits_allocated == 16 && file_words.size_bytes() == expected_byte_count) {
    return RawView{layout.height, layout.width, 1, 16, file_words};
  }
  TWINFER_ASSIGN_OR_RETURN(std::vector<uint16_t> samples, read_samples(element, layout.bits_allocated));
  if (!is_excess_padding(samples, layout.height, row_size)) {
    return make_length_error("too long");
  }
  samples.resize(layout.height * row_size);
  RawImage image = {layout.height, layout.width, layout.channel_count, std::min<uint32_t>(layout.bits_allocated, 16),
                    layout.is_subsampled ? repeat_chrominances(samples) : std::move(samples)};
  buffer = layout.is_planar && !layout.is_subsampled ? interleave_planes(std::move(image)) : std::move(image);
  return buffer.get_view();
}

Status check_row_length(const RawView& image, const FrameLayout& layout) {
  std::vector<uint16_t> first_channel(image.channel_count > 1 ? size_t{image.height} * image.width : 0);
  for (size_t index = 0; index < first_channel.size(); ++index) {
    first_channel[index] = image.samples[index * image.channel_count];
  }
  if (has_swapped_dimensions(image.channel_count > 1 ? std::span<const uint16_t>(first_channel) : image.samples,
                             layout)) {
    return make_attribute_error(DCM_Columns, "contradicts the pixels, whose rows have the length that Rows gives");
  }
  return {};
}

Status check_pixel_representation(const RawView& image, const SampleFormat& format) {
  if (has_other_sign(image, format)) {
    return make_attribute_error(DCM_PixelRepresentation, "contradicts the pixel values, which wrap around");
  }
  return {};
}

Status reconcile_sample_format(const RawView& image, SampleFormat& format) {
  const auto mask = static_cast<uint16_t>((1U << format.bit_count) - 1);
  // A codec's depth may be below BitsStored, and its highest bit is then a sign or a part of the value.
  const uint32_t whole_bit_count = std::max(image.bit_depth, format.is_signed ? format.bits_stored : 0);
  const auto make_bit_count_error = [&] {
    return make_attribute_error(DCM_BitsStored,
                                fmt::format("is {}, but the pixel values have more bits", format.bits_stored));
  };
  if (format.bit_count > format.bits_stored && exceeds_overshoot(image, format)) {
    return make_bit_count_error();
  }
  if (format.bit_count >= whole_bit_count) {
    return {};
  }
  // A signed value may be extended into the unused bits.
  const bool has_excess_bits = !fits_bit_count(image, format.bit_count, /*is_signed=*/false) &&
                               !(format.is_signed && fits_bit_count(image, format.bit_count, /*is_signed=*/true));
  if (!has_excess_bits || (format.low_bit > 0 && is_mostly_low_aligned(image, format))) {
    format.low_bit = 0;
  }
  if (format.low_bit > 0 || (!has_excess_bits && !format.is_signed)) {
    return {};
  }
  if (has_excess_bits && wraps_in_coarse_steps(image.samples, mask)) {
    return make_bit_count_error();
  }
  const size_t row_size = size_t{image.width} * image.channel_count;
  const JumpFractions jumps = measure_jumps(image, format, list_unclamped_values(format, whole_bit_count), mask / 4);
  // The unused bits may hold an overlay, which makes the image rougher. The high bits of the value make it smoother,
  // unless the low bits are mere noise. They then still carry into the high bits, which an overlay never does.
  const bool is_smoother_as_whole =
      format.is_signed ? jumps.declared > 2 * jumps.other : is_smoother_with_excess_bits(image.samples, row_size, mask);
  // A white label on black looks like carries between signed values, but not between their bits.
  SampleFormat unsigned_format = format;
  unsigned_format.is_signed = false;
  const bool has_carries =
      has_excess_bits && jumps.carries > kMaxCarryFraction &&
      measure_jumps(image, unsigned_format, list_unclamped_values(unsigned_format, whole_bit_count), mask / 4).carries >
          kMaxCarryFraction;
  if (!is_smoother_as_whole && !has_carries) {
    return {};
  }
  return format.bit_count < format.bits_stored
             ? make_attribute_error(DCM_PixelRepresentation,
                                    fmt::format("is signed, but the compressed frame's values wrap around as signed "
                                                "values of its {} bits",
                                                format.bit_count))
             : make_bit_count_error();
}

}  // namespace twinfer::imaging
