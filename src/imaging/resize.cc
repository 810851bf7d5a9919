// Pillow's Image.resize(): a kernel that widens with the reduction, 22-bit fixed-point coefficients, and a horizontal
// and then a vertical pass that each round to 8 bits.
#include "imaging/resize.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>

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

// Apart from Lanczos's sine, uses only correctly rounded IEEE 754 operations, which are the same on every CPU.
std::vector<Filter> compute_filters(uint32_t input_size, ResizeAxis axis, Kernel kernel) {
  const double scale = static_cast<double>(input_size) / axis.resized_length;
  const double radius = kernel.radius * std::max(scale, 1.0);
  const double inverse_scale = 1.0 / std::max(scale, 1.0);
  std::vector<Filter> filters(axis.count);
  for (size_t output_index = 0; output_index < axis.count; ++output_index) {
    const double center = (axis.offset + output_index + 0.5) * scale;
    const int begin = std::max(static_cast<int>(std::floor(center - radius + 0.5)), 0);
    const int end = std::min(static_cast<int>(std::floor(center + radius + 0.5)), static_cast<int>(input_size));
    std::vector<double> weights;
    for (int input_index = begin; input_index < end; ++input_index) {
      weights.push_back(kernel.compute_weight(std::abs((input_index - center + 0.5) * inverse_scale)));
    }
    const double weight_sum = std::accumulate(weights.begin(), weights.end(), 0.0);
    filters[output_index].first_input_index = begin;
    for (const double weight : weights) {
      filters[output_index].coefficients.push_back(
          std::trunc(std::copysign(0.5, weight) + weight / weight_sum * (1 << kFractionBits)));
    }
  }
  return filters;
}

uint8_t round_to_sample(int32_t sum) { return std::clamp((sum + (1 << (kFractionBits - 1))) >> kFractionBits, 0, 255); }

template <size_t kChannelCount>
Image resize_horizontally(const Image& image, ResizeAxis columns, Kernel kernel) {
  const std::vector<Filter> filters = compute_filters(image.width, columns, kernel);
  Image output = allocate_image(image.height, columns.count, kChannelCount);
  uint8_t* destination = output.samples.data();
  for (size_t row = 0; row < image.height; ++row) {
    for (const Filter& filter : filters) {
      const uint8_t* source = &image.samples[(row * image.width + filter.first_input_index) * kChannelCount];
      std::array<int32_t, kChannelCount> sums{};
      for (const int32_t coefficient : filter.coefficients) {
        for (int32_t& sum : sums) {
          sum += coefficient * *source++;
        }
      }
      destination = std::transform(sums.begin(), sums.end(), destination, round_to_sample);
    }
  }
  return output;
}

Image resize_vertically(const Image& image, ResizeAxis rows, Kernel kernel) {
  Image output = allocate_image(rows.count, image.width, image.channel_count);
  uint8_t* destination = output.samples.data();
  for (const Filter& filter : compute_filters(image.height, rows, kernel)) {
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

Image resize_like_pillow(const Image& image, ResizeAxis rows, ResizeAxis columns, Kernel kernel) {
  const auto resize_rows = image.channel_count == 1 ? resize_horizontally<1> : resize_horizontally<3>;
  return resize_vertically(resize_rows(image, columns, kernel), rows, kernel);
}

}  // namespace

double compute_bicubic_weight(double distance) {
  constexpr double kSlope = -0.5;
  if (distance < 1) {
    return ((kSlope + 2) * distance - (kSlope + 3)) * distance * distance + 1;
  }
  return distance < 2 ? (((distance - 5) * distance + 8) * distance - 4) * kSlope : 0;
}

Image resize_image(const Image& image, ResizeAxis rows, ResizeAxis columns, ResizeFilter filter) {
  TWINFER_CHECK(image.channel_count == 1 || image.channel_count == 3);
  switch (filter) {
    case ResizeFilter::kPillowBilinear:
      return resize_like_pillow(image, rows, columns, {1, compute_triangle_weight});
    case ResizeFilter::kPillowBicubic:
      return resize_like_pillow(image, rows, columns, {2, compute_bicubic_weight});
    case ResizeFilter::kPillowLanczos:
      return resize_like_pillow(image, rows, columns, {3, compute_lanczos_weight});
    default:
      return resize_like_opencv(image, rows, columns, filter);
  }
}

}  // namespace twinfer::imaging
