#include "gateway/spool/picture_sketch.h"

#include <algorithm>
#include <cmath>
#include <cstring>

namespace twinfer::gateway {
namespace {

constexpr size_t kMinSketchSideLength = 16;
constexpr size_t kMinCommonSignCount = 100;
// Of the signs' correlation. Distinct radiographs stay below the first, and strongly compressed copies above the
// second.
constexpr double kMaxDistinctCorrelation = 0.55;
constexpr double kMinNearlyEqualCorrelation = 0.7;
// In a smooth picture, most signs are rounding noise, and only those at its edges survive a compression.
constexpr size_t kMinCommonStrongCount = 12;
constexpr double kMaxDistinctStrongCorrelation = 0.9;
constexpr size_t kOrientationCount = 8;

struct SketchCell {
  double sum = 0;
  size_t pixel_count = 0;
  bool is_saturated = false;  // It has the darkest or the brightest value, to which a window may have clipped others.

  double get_mean() const { return sum / double(pixel_count); }
};

std::vector<SketchCell> compute_cells(const ring::Shape& shape, std::span<const uint32_t> input, size_t side_length) {
  std::vector<int64_t> pixels(size_t{shape.height} * shape.width);
  auto value = input.begin();
  for (int64_t& pixel : pixels) {
    for (size_t channel = 0; channel < shape.channel_count; ++channel) {
      pixel += int32_t(*value++);
    }
  }
  const auto [minimum, maximum] = std::ranges::minmax(pixels);
  // By the pixel's centre, so that a mirrored picture has mirrored cells.
  const auto get_cell_index = [&](size_t index, size_t length) { return (2 * index + 1) * side_length / (2 * length); };
  std::vector<SketchCell> cells(side_length * side_length);
  for (size_t row = 0; row < shape.height; ++row) {
    for (size_t column = 0; column < shape.width; ++column) {
      SketchCell& cell = cells[get_cell_index(row, shape.height) * side_length + get_cell_index(column, shape.width)];
      const int64_t pixel = pixels[row * shape.width + column];
      cell.sum += double(pixel);
      ++cell.pixel_count;
      cell.is_saturated |= pixel == minimum || pixel == maximum;
    }
  }
  return cells;
}

}  // namespace

PictureSketch::PictureSketch(const ring::Shape& shape, std::span<const uint32_t> input) {
  const auto side_length = std::min<size_t>({shape.height, shape.width, kMaxSideLength});
  if (side_length < kMinSketchSideLength) {
    return;
  }
  const std::vector<SketchCell> cells = compute_cells(shape, input, side_length);
  orientations_.resize(kOrientationCount);
  const auto [darkest, brightest] = std::ranges::minmax(cells, {}, &SketchCell::get_mean);
  const double min_strong_difference = (brightest.get_mean() - darkest.get_mean()) / 100;
  const size_t last_index = side_length - 2;
  for (size_t row = 0; row <= last_index; ++row) {
    for (size_t column = 0; column <= last_index; ++column) {
      const size_t index = row * side_length + column;
      const std::array square = {cells[index], cells[index + 1], cells[index + side_length],
                                 cells[index + side_length + 1]};
      const double difference =
          (square[0].get_mean() - square[1].get_mean()) - (square[2].get_mean() - square[3].get_mean());
      if (difference == 0 || std::ranges::any_of(square, &SketchCell::is_saturated)) {
        continue;
      }
      add_sign(row, column, last_index, difference > 0, std::abs(difference) > min_strong_difference);
    }
  }
}

PictureSketch::PictureSketch(const ring::Shape& shape, std::string_view serialized_signs) {
  Signs signs;
  if (serialized_signs.size() != sizeof(signs)) {
    return;
  }
  serialized_signs.copy(reinterpret_cast<char*>(&signs), sizeof(signs));
  orientations_.resize(kOrientationCount);
  const auto side_length = std::min<size_t>({shape.height, shape.width, kMaxSideLength});
  for (size_t row = 0; row + 1 < side_length; ++row) {
    for (size_t column = 0; column + 1 < side_length; ++column) {
      if (const size_t index = row * kMaxSideLength + column; signs.is_known[index]) {
        add_sign(row, column, side_length - 2, signs.is_positive[index], signs.is_strong[index]);
      }
    }
  }
}

void PictureSketch::add_sign(size_t row, size_t column, size_t last_index, bool is_positive, bool is_strong) {
  for (size_t orientation = 0; orientation < kOrientationCount; ++orientation) {
    const size_t y = (orientation & 1) != 0 ? last_index - row : row;
    const size_t x = (orientation & 2) != 0 ? last_index - column : column;
    const size_t bit_index = (orientation & 4) != 0 ? x * kMaxSideLength + y : y * kMaxSideLength + x;
    orientations_[orientation].is_known[bit_index] = true;
    orientations_[orientation].is_positive[bit_index] = is_positive;
    orientations_[orientation].is_strong[bit_index] = is_strong;
  }
}

bool PictureSketch::has_few_signs() const { return !is_empty() && count_signs() < 2 * kMinCommonSignCount; }

std::string PictureSketch::serialize_signs() const {
  return is_empty() ? "" : std::string(reinterpret_cast<const char*>(orientations_.data()), sizeof(Signs));
}

PictureRelation PictureSketch::compare_signs(std::string_view serialized_signs) const {
  Signs other;
  static_assert(sizeof(other) == 384 && std::is_trivially_copyable_v<Signs>);
  serialized_signs.copy(reinterpret_cast<char*>(&other), sizeof(other));
  const bool is_comparable = (orientations_.at(0).is_known & other.is_known).count() >= kMinCommonSignCount;
  PictureRelation relation = is_comparable ? PictureRelation::kDistinct : PictureRelation::kUnknown;
  for (const Signs& signs : orientations_) {
    // The absolute value, since a reflection or an inversion negates every sign.
    const auto compute_correlation = [&](const Mask& is_common, size_t min_count) {
      const size_t different_count = ((signs.is_positive ^ other.is_positive) & is_common).count();
      return is_common.count() < min_count ? 0 : std::abs(1 - 2 * double(different_count) / double(is_common.count()));
    };
    const double correlation = compute_correlation(signs.is_known & other.is_known, kMinCommonSignCount);
    if (correlation >= kMinNearlyEqualCorrelation) {
      return PictureRelation::kNearlyEqual;
    }
    if (correlation > kMaxDistinctCorrelation ||
        compute_correlation(signs.is_strong & other.is_strong, kMinCommonStrongCount) > kMaxDistinctStrongCorrelation) {
      relation = PictureRelation::kUnknown;
    }
  }
  return relation;
}

}  // namespace twinfer::gateway
