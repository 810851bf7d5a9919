// Pillow's Image.resize(): a kernel that widens with the reduction, 22-bit fixed-point coefficients, and a horizontal
// and then a vertical pass that each round to 8 bits.
#include "imaging/resize.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "imaging/row_kernels.h"

namespace twinfer::imaging {
namespace {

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
      filter.coefficients.push_back(
          std::trunc(std::copysign(0.5, tap.weight) + tap.weight * (1 << kCoefficientFractionBits)));
    }
  }
  return filters;
}

// Transposes each strip of rows, so that a vector's lanes have one coefficient.
Image resize_horizontally(const Image& image, ResizeAxis columns, ResizeFilter resize_filter) {
  constexpr size_t kStripHeight = 64;
  const std::vector<Filter> filters = compute_filters(image.width, columns, resize_filter);
  Image output = allocate_image(image.height, columns.count, image.channel_count);
  const size_t input_size = image.get_row_size();
  const size_t output_size = output.get_row_size();
  const size_t pixel_stride = image.channel_count * kStripHeight;
  std::vector<uint8_t> input_strip(input_size * kStripHeight);
  std::vector<uint8_t> output_strip(output_size * kStripHeight);
  for (size_t row = 0; row < image.height; row += kStripHeight) {
    const size_t row_count = std::min(kStripHeight, image.height - row);
    transpose_bytes(&image.samples[row * input_size], input_size, row_count, input_size, input_strip.data(),
                    kStripHeight);
    for (size_t column = 0; column < filters.size(); ++column) {
      sum_weighted_rows(&input_strip[filters[column].first_input_index * pixel_stride], pixel_stride,
                        filters[column].coefficients, {&output_strip[column * pixel_stride], pixel_stride});
    }
    transpose_bytes(output_strip.data(), kStripHeight, output_size, row_count, &output.samples[row * output_size],
                    output_size);
  }
  return output;
}

Image resize_vertically(const Image& image, ResizeAxis rows, ResizeFilter resize_filter) {
  Image output = allocate_image(rows.count, image.width, image.channel_count);
  const size_t row_size = image.get_row_size();
  for (size_t row = 0; const Filter& filter : compute_filters(image.height, rows, resize_filter)) {
    sum_weighted_rows(&image.samples[filter.first_input_index * row_size], row_size, filter.coefficients,
                      {&output.samples[row++ * row_size], row_size});
  }
  return output;
}

Image resize_like_pillow(const Image& image, ResizeAxis rows, ResizeAxis columns, ResizeFilter resize_filter) {
  return resize_vertically(resize_horizontally(image, columns, resize_filter), rows, resize_filter);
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
