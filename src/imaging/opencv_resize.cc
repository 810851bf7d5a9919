// cv2.resize() on 8-bit images: no antialiasing except for INTER_AREA, and replicated borders.
#include <algorithm>
#include <cmath>

#include "imaging/resize.h"

namespace twinfer::imaging {
namespace {

// For 8-bit images, OpenCV rounds its linear and cubic weights to multiples of 1 / kWeightScale.
constexpr float kWeightScale = 2048;

// The taps of one axis, for a pixel's index in the resized image.
class TapBuilder {
 public:
  TapBuilder(uint32_t input_length, uint32_t resized_length)
      : input_length_(input_length),
        resized_length_(resized_length),
        inverse_scale_(static_cast<double>(resized_length) / input_length),
        scale_(1 / inverse_scale_) {}

  Taps build_taps(uint32_t index, ResizeFilter filter, bool is_reduction) const {
    const auto center = static_cast<float>((index + 0.5) * scale_ - 0.5);
    const float left = std::floor(center);
    switch (filter) {
      case ResizeFilter::kOpenCvLinear:
        return build_adjacent_taps(left, {1 - (center - left), center - left});
      case ResizeFilter::kOpenCvCubic:
      case ResizeFilter::kOpenCvIppCubic:
        return build_cubic_taps(left, center - left);
      case ResizeFilter::kOpenCvArea:
        return is_reduction ? build_area_taps(index) : build_enlarging_area_taps(index);
      case ResizeFilter::kOpenCvNearest:
        return {{clamp_index(index * scale_), 1}};
      default:
        return {{clamp_index(compute_pillow_position(index)), 1}};
    }
  }

 private:
  size_t clamp_index(double position) const { return std::clamp<double>(position, 0, input_length_ - 1); }

  // Pillow adds its step once per pixel. A product would round differently, and select the other neighbour at a tie.
  double compute_pillow_position(uint32_t index) const {
    const double step = static_cast<double>(input_length_) / resized_length_;
    double position = step / 2;
    for (; index > 0; --index) {
      position += step;
    }
    return position;
  }

  Taps build_adjacent_taps(double first_position, std::initializer_list<float> weights) const {
    Taps taps;
    for (const float weight : weights) {
      taps.push_back({clamp_index(first_position + taps.size()), weight});
    }
    return taps;
  }

  Taps build_cubic_taps(double left, float fraction) const {
    constexpr float kSlope = -0.75F;
    const auto compute_inner_weight = [](float distance) {
      return ((kSlope + 2) * distance - (kSlope + 3)) * distance * distance + 1;
    };
    const float distance = fraction + 1;
    const float first = ((kSlope * distance - 5 * kSlope) * distance + 8 * kSlope) * distance - 4 * kSlope;
    const float second = compute_inner_weight(fraction);
    const float third = compute_inner_weight(1 - fraction);
    return build_adjacent_taps(left - 1, {first, second, third, 1 - first - second - third});
  }

  Taps build_area_taps(uint32_t index) const {
    const double begin = index * scale_;
    const double end = std::min<double>(begin + scale_, input_length_);
    Taps taps;
    for (size_t input_index = clamp_index(begin); input_index < end; ++input_index) {
      const double overlap = std::min<double>(input_index + 1, end) - std::max<double>(input_index, begin);
      taps.push_back({input_index, overlap / (end - begin)});
    }
    return taps;
  }

  Taps build_enlarging_area_taps(uint32_t index) const {
    const double left = std::floor(index * scale_);
    const auto excess = static_cast<float>(index + 1 - (left + 1) * inverse_scale_);
    const float fraction = excess <= 0 ? 0 : excess - std::floor(excess);
    return build_adjacent_taps(left, {1 - fraction, fraction});
  }

  uint32_t input_length_;
  uint32_t resized_length_;
  double inverse_scale_;
  double scale_;
};

std::vector<Taps> list_rounded_taps(uint32_t input_length, ResizeAxis axis, ResizeFilter filter, bool is_reduction) {
  std::vector<Taps> taps = list_opencv_taps(input_length, axis, filter, is_reduction);
  if (filter != ResizeFilter::kOpenCvIppCubic && (filter != ResizeFilter::kOpenCvArea || !is_reduction)) {
    for (Taps& pixel_taps : taps) {
      for (Tap& tap : pixel_taps) {
        tap.weight = std::nearbyint(tap.weight * kWeightScale) / kWeightScale;
      }
    }
  }
  return taps;
}

// OpenCV's vertical linear pass truncates each row's value to 7 fraction bits, and each product to 2.
double multiply_truncated(double row_value, double weight) {
  return std::floor(std::floor(row_value * 128) * weight / 32) / 4;
}

}  // namespace

std::vector<Taps> list_opencv_taps(uint32_t input_length, ResizeAxis axis, ResizeFilter filter, bool is_reduction) {
  const TapBuilder builder(input_length, axis.resized_length);
  std::vector<Taps> taps(axis.count);
  for (uint32_t index = 0; index < axis.count; ++index) {
    taps[index] = builder.build_taps(axis.offset + index, filter, is_reduction);
  }
  return taps;
}

Image resize_like_opencv(const Image& image, ResizeAxis rows, ResizeAxis columns, ResizeFilter filter) {
  const bool is_reduction = rows.resized_length <= image.height && columns.resized_length <= image.width;
  const bool is_linear =
      filter == ResizeFilter::kOpenCvLinear || (filter == ResizeFilter::kOpenCvArea && !is_reduction);
  const std::vector<Taps> taps_by_column = list_rounded_taps(image.width, columns, filter, is_reduction);
  Image output = allocate_image(rows.count, columns.count, image.channel_count);
  uint8_t* destination = output.samples.data();
  for (const Taps& row_taps : list_rounded_taps(image.height, rows, filter, is_reduction)) {
    std::vector<double> sums(output.get_row_size());
    for (const Tap& row_tap : row_taps) {
      const uint8_t* row = &image.samples[row_tap.input_index * image.get_row_size()];
      for (size_t index = 0; index < sums.size(); ++index) {
        double row_value = 0;
        for (const Tap& tap : taps_by_column[index / image.channel_count]) {
          row_value += tap.weight * row[tap.input_index * image.channel_count + index % image.channel_count];
        }
        sums[index] += is_linear ? multiply_truncated(row_value, row_tap.weight) : row_value * row_tap.weight;
      }
    }
    destination = std::transform(sums.begin(), sums.end(), destination, [&](double sum) {
      const double level = filter == ResizeFilter::kOpenCvIppCubic ? std::nearbyint(sum) : std::round(sum);
      return static_cast<uint8_t>(std::clamp(level, 0.0, 255.0));
    });
  }
  return output;
}

}  // namespace twinfer::imaging
