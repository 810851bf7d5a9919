// Resizing without rounding to 8 bits: Pillow and OpenCV on float32 images, scikit-image, and PyTorch's area mode.
#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <numeric>

#include "imaging/resize.h"

namespace twinfer::imaging {
namespace {

// The weights of scipy.ndimage.gaussian_filter() for scikit-image's anti-aliasing. The middle one is the pixel's own.
std::vector<double> compute_gaussian_weights(double scale) {
  constexpr double kRadiusInDeviations = 4;
  const double deviation = std::max((scale - 1) / 2, 0.0);
  const int radius = static_cast<int>(std::floor(kRadiusInDeviations * deviation + 0.5));
  std::vector<double> weights;
  for (int offset = -radius; offset <= radius; ++offset) {
    // The rounding to float hides the last bit of exp(), which can differ between CPUs.
    weights.push_back(offset == 0 ? 1 : static_cast<float>(std::exp(-0.5 * offset * offset / (deviation * deviation))));
  }
  const double weight_sum = std::accumulate(weights.begin(), weights.end(), 0.0);
  std::ranges::transform(weights, weights.begin(), [&](double weight) { return weight / weight_sum; });
  return weights;
}

// A Gaussian filter and then linear interpolation, each of which extends its own input. With kSkimage, the weights
// that are missing from a sum of 1 are those of the padding.
std::vector<Taps> list_skimage_taps(int64_t input_length, ResizeAxis axis, ResizeFilter filter) {
  const auto extend_index = [&](int64_t index) {
    if (filter == ResizeFilter::kSkimage) {
      return index < input_length ? index : -1;
    }
    const int64_t period = std::max<int64_t>(2 * (input_length - 1), 1);
    return std::min(std::abs(index) % period, period - std::abs(index) % period);
  };
  const double scale = static_cast<double>(input_length) / axis.resized_length;
  const std::vector<double> gaussian = compute_gaussian_weights(scale);
  std::vector<Taps> taps(axis.count);
  for (size_t output_index = 0; output_index < axis.count; ++output_index) {
    const double center = (axis.offset + output_index + 0.5) * scale - 0.5;
    for (const double neighbour : {std::floor(center), std::floor(center) + 1}) {
      const int64_t filtered_index = extend_index(static_cast<int64_t>(neighbour));
      for (int64_t tap = 0; filtered_index >= 0 && tap < std::ssize(gaussian); ++tap) {
        if (const int64_t index = extend_index(filtered_index + tap - std::ssize(gaussian) / 2); index >= 0) {
          taps[output_index].push_back(
              {static_cast<size_t>(index), (1 - std::abs(center - neighbour)) * gaussian[tap]});
        }
      }
    }
  }
  return taps;
}

// Adaptive average pooling: each input pixel that an output pixel touches has the same weight.
std::vector<Taps> list_torch_area_taps(size_t input_length, ResizeAxis axis) {
  std::vector<Taps> taps(axis.count);
  for (size_t output_index = 0; output_index < axis.count; ++output_index) {
    const size_t position = axis.offset + output_index;
    const size_t begin = position * input_length / axis.resized_length;
    const size_t end = ((position + 1) * input_length + axis.resized_length - 1) / axis.resized_length;
    for (size_t index = begin; index < end; ++index) {
      taps[output_index].push_back({index, 1.0 / static_cast<double>(end - begin)});
    }
  }
  return taps;
}

std::vector<Taps> list_taps(uint32_t input_length, ResizeAxis axis, ResizeFilter filter, bool is_reduction) {
  switch (filter) {
    case ResizeFilter::kPillowBilinear:
    case ResizeFilter::kPillowBicubic:
    case ResizeFilter::kPillowLanczos:
      return list_pillow_taps(input_length, axis, filter);
    case ResizeFilter::kSkimage:
    case ResizeFilter::kSkimageReflect:
      return list_skimage_taps(input_length, axis, filter);
    case ResizeFilter::kTorchArea:
      return list_torch_area_taps(input_length, axis);
    default:
      return list_opencv_taps(input_length, axis, filter, is_reduction);
  }
}

}  // namespace

Image resize_in_floating_point(const Image& image, ResizeAxis rows, ResizeAxis columns, ResizeFilter filter,
                               uint8_t pad_level) {
  const bool is_reduction = rows.resized_length <= image.height && columns.resized_length <= image.width;
  // The sums are relative to the padding, which therefore needs no taps. scikit-image clips to the input's range.
  const float origin = filter == ResizeFilter::kSkimage ? pad_level : 0;
  const auto [minimum, maximum] = filter == ResizeFilter::kSkimage ? find_level_range(image) : std::pair(0.0F, 255.0F);
  const std::vector<Taps> taps_by_column = list_taps(image.width, columns, filter, is_reduction);
  Image output = allocate_image(rows.count, columns.count, image.channel_count);
  output.fractions.resize(output.samples.size());
  size_t output_index = 0;
  for (const Taps& row_taps : list_taps(image.height, rows, filter, is_reduction)) {
    std::vector<float> row(image.get_row_size());
    for (const Tap& tap : row_taps) {
      const auto weight = static_cast<float>(tap.weight);
      const size_t offset = tap.input_index * row.size();
      for (size_t index = 0; index < row.size(); ++index) {
        row[index] += weight * (image.get_level(offset + index) - origin);
      }
    }
    for (size_t index = 0; index < output.get_row_size(); ++index) {
      double level = origin;
      for (const Tap& tap : taps_by_column[index / image.channel_count]) {
        level += tap.weight * row[tap.input_index * image.channel_count + index % image.channel_count];
      }
      output.set_level(output_index++, std::clamp<double>(level, minimum, maximum));
    }
  }
  return output;
}

}  // namespace twinfer::imaging
