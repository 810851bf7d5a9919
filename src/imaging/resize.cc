#include "imaging/resize.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

namespace twinfer::imaging {
namespace {

constexpr int kFractionBits = 22;

// One output sample is the weighted sum of consecutive input samples.
struct Filter {
  size_t first_input_index = 0;
  std::vector<uint32_t> coefficients;
};

// Uses only correctly rounded IEEE 754 operations, so the coefficients are the same on every CPU.
std::vector<Filter> compute_filters(uint32_t input_size, uint32_t output_size) {
  const double scale = static_cast<double>(input_size) / output_size;
  const double radius = std::max(scale, 1.0);
  const double inverse_radius = 1.0 / radius;
  std::vector<Filter> filters(output_size);
  for (size_t output_index = 0; output_index < output_size; ++output_index) {
    const double center = (output_index + 0.5) * scale;
    const int begin = std::max(static_cast<int>(std::floor(center - radius + 0.5)), 0);
    const int end = std::min(static_cast<int>(std::floor(center + radius + 0.5)), static_cast<int>(input_size));
    std::vector<double> weights;
    for (int input_index = begin; input_index < end; ++input_index) {
      weights.push_back(std::max(1.0 - std::abs((input_index - center + 0.5) * inverse_radius), 0.0));
    }
    const double weight_sum = std::accumulate(weights.begin(), weights.end(), 0.0);
    filters[output_index].first_input_index = begin;
    for (const double weight : weights) {
      filters[output_index].coefficients.push_back(std::floor(0.5 + weight / weight_sum * (1 << kFractionBits)));
    }
  }
  return filters;
}

uint8_t round_to_sample(uint32_t sum) { return std::min((sum + (1U << (kFractionBits - 1))) >> kFractionBits, 255U); }

template <size_t kChannelCount>
Image resize_horizontally(const Image& image, uint32_t width) {
  const std::vector<Filter> filters = compute_filters(image.width, width);
  Image output = allocate_image(image.height, width, kChannelCount);
  uint8_t* destination = output.samples.data();
  for (size_t row = 0; row < image.height; ++row) {
    for (const Filter& filter : filters) {
      const uint8_t* source = &image.samples[(row * image.width + filter.first_input_index) * kChannelCount];
      std::array<uint32_t, kChannelCount> sums{};
      for (const uint32_t coefficient : filter.coefficients) {
        for (uint32_t& sum : sums) {
          sum += coefficient * *source++;
        }
      }
      destination = std::transform(sums.begin(), sums.end(), destination, round_to_sample);
    }
  }
  return output;
}

Image resize_vertically(const Image& image, uint32_t height) {
  Image output = allocate_image(height, image.width, image.channel_count);
  uint8_t* destination = output.samples.data();
  for (const Filter& filter : compute_filters(image.height, height)) {
    const uint8_t* source = &image.samples[filter.first_input_index * image.get_row_size()];
    std::vector<uint32_t> sums(image.get_row_size());
    for (const uint32_t coefficient : filter.coefficients) {
      for (uint32_t& sum : sums) {
        sum += coefficient * *source++;
      }
    }
    destination = std::transform(sums.begin(), sums.end(), destination, round_to_sample);
  }
  return output;
}

}  // namespace

Image resize_image(const Image& image, uint32_t height, uint32_t width) {
  TWINFER_CHECK(image.channel_count == 1 || image.channel_count == 3);
  return resize_vertically(
      image.channel_count == 1 ? resize_horizontally<1>(image, width) : resize_horizontally<3>(image, width), height);
}

}  // namespace twinfer::imaging
