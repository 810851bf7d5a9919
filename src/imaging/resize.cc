// Pillow's Image.resize(): a kernel that widens with the reduction, 22-bit fixed-point coefficients, and a horizontal
// and then a vertical pass that each round to 8 bits.
#include "imaging/resize.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

namespace twinfer::imaging {
namespace {

constexpr int kFractionBits = 22;

// One output sample is the weighted sum of consecutive input samples.
struct Filter {
  size_t first_input_index = 0;
  std::vector<int32_t> coefficients;
};

struct Kernel {
  double radius;
  double (*compute_weight)(double distance);
};

double compute_triangle_weight(double distance) { return std::max(1.0 - distance, 0.0); }

double compute_lanczos_weight(double distance) {
  const auto compute_sinc = [](double value) {
    return value == 0 ? 1 : std::sin(value * std::numbers::pi) / (value * std::numbers::pi);
  };
  return distance < 3 ? compute_sinc(distance) * compute_sinc(distance / 3) : 0;
}

Kernel select_kernel(ResizeFilter filter) {
  switch (filter) {
    case ResizeFilter::kPillowBicubic:
      return {2, compute_bicubic_weight};
    case ResizeFilter::kPillowLanczos:
      return {3, compute_lanczos_weight};
    default:
      return {1, compute_triangle_weight};
  }
}

std::vector<Filter> compute_filters(uint32_t input_size, ResizeAxis axis, ResizeFilter resize_filter) {
  std::vector<Filter> filters;
  for (const Taps& taps : list_pillow_taps(input_size, axis, resize_filter)) {
    Filter& filter = filters.emplace_back(Filter{taps[0].input_index});
    for (const Tap& tap : taps) {
      filter.coefficients.push_back(std::trunc(std::copysign(0.5, tap.weight) + tap.weight * (1 << kFractionBits)));
    }
  }
  return filters;
}

uint8_t round_to_sample(int32_t sum) { return std::clamp((sum + (1 << (kFractionBits - 1))) >> kFractionBits, 0, 255); }

// A filter's coefficients as `high` * 2^kLowBitCount + `low`, padded with zeros to whole vectors. Every CPU has a
// vector instruction for the dot product of 16-bit integers.
struct SplitFilter {
  static constexpr int kLowBitCount = 11;
  static constexpr size_t kVectorSize = 8;

  size_t first_input_index;
  size_t vector_count;
  std::vector<int16_t> high;
  std::vector<int16_t> low;

  explicit SplitFilter(const Filter& filter)
      : first_input_index(filter.first_input_index),
        vector_count((filter.coefficients.size() + kVectorSize - 1) / kVectorSize),
        high(vector_count * kVectorSize),
        low(high.size()) {
    for (size_t index = 0; index < filter.coefficients.size(); ++index) {
      high[index] = static_cast<int16_t>(filter.coefficients[index] >> kLowBitCount);
      low[index] = static_cast<int16_t>(filter.coefficients[index] & ((1 << kLowBitCount) - 1));
    }
  }

  // `row` is followed by kVectorSize further samples.
  int32_t compute_sum(const int16_t* row) const {
    int32_t high_sum = 0;
    int32_t low_sum = 0;
    for (size_t index = 0; index < vector_count * kVectorSize; ++index) {
      high_sum += high[index] * row[first_input_index + index];
      low_sum += low[index] * row[first_input_index + index];
    }
    return static_cast<int32_t>(int64_t{high_sum} * (1 << kLowBitCount) + low_sum);
  }
};

template <size_t kChannelCount>
Image resize_horizontally(const Image& image, ResizeAxis columns, ResizeFilter resize_filter) {
  const std::vector<Filter> whole_filters = compute_filters(image.width, columns, resize_filter);
  const std::vector<SplitFilter> filters(whole_filters.begin(), whole_filters.end());
  Image output = allocate_image(image.height, columns.count, kChannelCount);
  const size_t width = image.width;
  std::vector<int16_t> samples(width + SplitFilter::kVectorSize);
  for (size_t row = 0; row < image.height; ++row) {
    for (size_t channel = 0; channel < kChannelCount; ++channel) {
      const uint8_t* source = &image.samples[row * image.get_row_size() + channel];
      for (size_t column = 0; column < width; ++column) {
        samples[column] = source[column * kChannelCount];
      }
      uint8_t* destination = &output.samples[row * output.get_row_size() + channel];
      for (size_t index = 0; const SplitFilter& filter : filters) {
        destination[kChannelCount * index++] = round_to_sample(filter.compute_sum(samples.data()));
      }
    }
  }
  return output;
}

Image resize_vertically(const Image& image, ResizeAxis rows, ResizeFilter resize_filter) {
  Image output = allocate_image(rows.count, image.width, image.channel_count);
  uint8_t* destination = output.samples.data();
  for (const Filter& filter : compute_filters(image.height, rows, resize_filter)) {
    const uint8_t* source = &image.samples[filter.first_input_index * image.get_row_size()];
    std::vector<int32_t> sums(image.get_row_size());
    for (const int32_t coefficient : filter.coefficients) {
      for (int32_t& sum : sums) {
        sum += coefficient * *source++;
      }
    }
    destination = std::transform(sums.begin(), sums.end(), destination, round_to_sample);
  }
  return output;
}

Image resize_like_pillow(const Image& image, ResizeAxis rows, ResizeAxis columns, ResizeFilter resize_filter) {
  const auto resize_rows = image.channel_count == 1 ? resize_horizontally<1> : resize_horizontally<3>;
  return resize_vertically(resize_rows(image, columns, resize_filter), rows, resize_filter);
}

}  // namespace

double compute_bicubic_weight(double distance) {
  constexpr double kSlope = -0.5;
  if (distance < 1) {
    return ((kSlope + 2) * distance - (kSlope + 3)) * distance * distance + 1;
  }
  return distance < 2 ? (((distance - 5) * distance + 8) * distance - 4) * kSlope : 0;
}

// Apart from Lanczos's sine, uses only correctly rounded IEEE 754 operations, which are the same on every CPU.
std::vector<Taps> list_pillow_taps(uint32_t input_length, ResizeAxis axis, ResizeFilter filter) {
  const Kernel kernel = select_kernel(filter);
  const double scale = static_cast<double>(input_length) / axis.resized_length;
  const double radius = kernel.radius * std::max(scale, 1.0);
  const double inverse_scale = 1.0 / std::max(scale, 1.0);
  std::vector<Taps> taps(axis.count);
  for (size_t output_index = 0; output_index < axis.count; ++output_index) {
    const double center = (axis.offset + output_index + 0.5) * scale;
    const int begin = std::max(static_cast<int>(std::floor(center - radius + 0.5)), 0);
    const int end = std::min(static_cast<int>(std::floor(center + radius + 0.5)), static_cast<int>(input_length));
    double weight_sum = 0;
    for (int input_index = begin; input_index < end; ++input_index) {
      const double weight = kernel.compute_weight(std::abs((input_index - center + 0.5) * inverse_scale));
      taps[output_index].push_back({static_cast<size_t>(input_index), weight});
      weight_sum += weight;
    }
    for (Tap& tap : taps[output_index]) {
      tap.weight /= weight_sum;
    }
  }
  return taps;
}

Image resize_image(const Image& image, ResizeAxis rows, ResizeAxis columns, ResizeFilter filter) {
  TWINFER_CHECK((image.channel_count == 1 || image.channel_count == 3) && !is_floating_point_filter(filter));
  return filter <= ResizeFilter::kPillowLanczos ? resize_like_pillow(image, rows, columns, filter)
                                                : resize_like_opencv(image, rows, columns, filter);
}

}  // namespace twinfer::imaging
