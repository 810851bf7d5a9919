#include "imaging/equalization.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

namespace twinfer::imaging {
namespace {

constexpr size_t kLevelCount = 256;
constexpr size_t kTileCountPerAxis = 8;

using Histogram = std::array<size_t, kLevelCount>;
using LookupTable = std::array<uint8_t, kLevelCount>;

// One channel of an image.
struct Plane {
  Image& image;
  size_t channel;

  uint8_t& get_sample(size_t pixel_index) const { return image.samples[pixel_index * image.channel_count + channel]; }
};

uint8_t round_to_level(float value) { return static_cast<uint8_t>(std::min(std::nearbyint(value), 255.0F)); }

// Maps each level to its cumulative count, where `total_count` becomes white.
LookupTable accumulate_histogram(const Histogram& histogram, size_t total_count) {
  const float scale = 255.0F / static_cast<float>(total_count);
  LookupTable table{};
  size_t sum = 0;
  for (size_t level = 0; level < kLevelCount; ++level) {
    sum += histogram[level];
    table[level] = round_to_level(static_cast<float>(sum) * scale);
  }
  return table;
}

LookupTable create_global_table(Histogram histogram, size_t pixel_count, Equalization equalization) {
  LookupTable table{};
  std::iota(table.begin(), table.end(), 0);
  const auto is_used = [](size_t count) { return count > 0; };
  if (equalization == Equalization::kOpenCv) {
    const size_t darkest_count = std::exchange(*std::ranges::find_if(histogram, is_used), 0);
    return darkest_count == pixel_count ? table : accumulate_histogram(histogram, pixel_count - darkest_count);
  }
  const size_t step = (pixel_count - *std::find_if(histogram.rbegin(), histogram.rend(), is_used)) / 255;
  size_t sum = step / 2;
  for (size_t level = 0; step > 0 && level < kLevelCount; ++level) {
    table[level] = std::min<size_t>(sum / step, 255);
    sum += histogram[level];
  }
  return table;
}

void equalize_globally(const Plane& plane, Equalization equalization) {
  const size_t pixel_count = plane.image.get_pixel_count();
  Histogram histogram{};
  for (size_t index = 0; index < pixel_count; ++index) {
    ++histogram[plane.get_sample(index)];
  }
  const LookupTable table = create_global_table(histogram, pixel_count, equalization);
  for (size_t index = 0; index < pixel_count; ++index) {
    plane.get_sample(index) = table[plane.get_sample(index)];
  }
}

// Limits each count to `max_count`, and spreads the excess over all levels.
void clip_histogram(Histogram& histogram, size_t max_count) {
  size_t excess = 0;
  for (size_t& count : histogram) {
    excess += count - std::min(count, max_count);
    count = std::min(count, max_count);
  }
  for (size_t& count : histogram) {
    count += excess / kLevelCount;
  }
  const size_t remainder = excess % kLevelCount;
  for (size_t index = 0; index < remainder; ++index) {
    ++histogram[index * (kLevelCount / remainder)];
  }
}

// OpenCV's BORDER_REFLECT_101.
size_t reflect_index(size_t index, size_t length) {
  if (index < length) {
    return index;
  }
  const size_t period = std::max<size_t>(2 * (length - 1), 1);
  return std::min(index % period, period - index % period);
}

// The two tiles along one axis whose tables a pixel interpolates.
struct TilePair {
  size_t first = 0;
  size_t second = 0;
  float second_weight = 0;
};

TilePair find_tiles(size_t index, size_t tile_length) {
  const float position = static_cast<float>(index) * (1.0F / static_cast<float>(tile_length)) - 0.5F;
  const float left = std::floor(position);
  return {static_cast<size_t>(std::max(left, 0.0F)), std::min(static_cast<size_t>(left + 1), kTileCountPerAxis - 1),
          position - left};
}

void equalize_adaptively(const Plane& plane, double clip_limit) {
  const size_t height = plane.image.height;
  const size_t width = plane.image.width;
  // Unless the tiles divide both sides, OpenCV extends both.
  const size_t extension = height % kTileCountPerAxis == 0 && width % kTileCountPerAxis == 0 ? 0 : 1;
  const size_t tile_height = height / kTileCountPerAxis + extension;
  const size_t tile_width = width / kTileCountPerAxis + extension;
  const size_t tile_area = tile_height * tile_width;
  std::vector<LookupTable> tables;
  for (size_t tile = 0; tile < kTileCountPerAxis * kTileCountPerAxis; ++tile) {
    Histogram histogram{};
    for (size_t row = 0; row < tile_height; ++row) {
      const size_t row_offset = reflect_index(tile / kTileCountPerAxis * tile_height + row, height) * width;
      for (size_t column = 0; column < tile_width; ++column) {
        ++histogram[plane.get_sample(row_offset +
                                     reflect_index(tile % kTileCountPerAxis * tile_width + column, width))];
      }
    }
    clip_histogram(histogram, std::max<size_t>(clip_limit * static_cast<double>(tile_area) / kLevelCount, 1));
    tables.push_back(accumulate_histogram(histogram, tile_area));
  }
  for (size_t row = 0; row < height; ++row) {
    const TilePair rows = find_tiles(row, tile_height);
    for (size_t column = 0; column < width; ++column) {
      const TilePair columns = find_tiles(column, tile_width);
      uint8_t& sample = plane.get_sample(row * width + column);
      const auto interpolate_row = [&](size_t tile_row) {
        return tables[tile_row * kTileCountPerAxis + columns.first][sample] * (1 - columns.second_weight) +
               tables[tile_row * kTileCountPerAxis + columns.second][sample] * columns.second_weight;
      };
      sample = round_to_level(interpolate_row(rows.first) * (1 - rows.second_weight) +
                              interpolate_row(rows.second) * rows.second_weight);
    }
  }
}

// A uniform image is unchanged.
void stretch_levels(Image& image) {
  const auto [minimum, maximum] = find_level_range(image);
  image.fractions.resize(image.samples.size(), kExactFraction);
  for (size_t index = 0; minimum < maximum && index < image.samples.size(); ++index) {
    image.set_level(index, 255.0 * (image.get_level(index) - minimum) / (maximum - minimum));
  }
}

}  // namespace

void equalize_image(Image& image, Equalization equalization, double clahe_clip_limit) {
  if (equalization == Equalization::kNone) {
    return;
  }
  if (equalization == Equalization::kMinMax) {
    stretch_levels(image);
    return;
  }
  image.fractions.clear();
  for (size_t channel = 0; channel < image.channel_count; ++channel) {
    if (equalization == Equalization::kClahe) {
      equalize_adaptively({image, channel}, clahe_clip_limit);
    } else {
      equalize_globally({image, channel}, equalization);
    }
  }
}

}  // namespace twinfer::imaging
