// Statistics that a few outliers, such as a burned-in marker, do not change.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace twinfer::imaging {

// The distance between the pixels that represent an image well enough for a quantile: about 65,536, from every column.
size_t select_pixel_stride(size_t height, size_t width);

// The number of samples with each value.
class Histogram {
 public:
  struct Bin {
    double value = 0;
    size_t count = 0;
  };

  // `bins` may be in any order, and may have empty bins.
  explicit Histogram(std::vector<Bin> bins);

  template <typename Sample>
  static Histogram count_samples(std::span<const Sample> samples, size_t stride = 1) {
    std::vector<uint32_t> counts(size_t{1} << (8 * sizeof(Sample)));  // An image has fewer than 2^32 samples.
    for (size_t index = 0; index < samples.size(); index += stride) {
      ++counts[samples[index]];
    }
    std::vector<Bin> bins;
    for (size_t value = 0; value < counts.size(); ++value) {
      if (counts[value] != 0) {
        bins.push_back({static_cast<double>(value), counts[value]});
      }
    }
    return Histogram(std::move(bins));
  }

  // The bins that are not empty, in ascending order.
  const std::vector<Bin>& get_bins() const { return bins_; }

  // The value below which `fraction` of the samples lie. 0 gives the minimum and 1 the maximum. Requires a sample.
  double get_quantile(double fraction) const;

  // The distance between the quantiles `tail_fraction` and 1 - `tail_fraction`.
  double get_spread(double tail_fraction) const {
    return get_quantile(1 - tail_fraction) - get_quantile(tail_fraction);
  }

  // Without the smallest and the largest value, which borders and markers have, unless there is no other.
  Histogram remove_extremes() const;

 private:
  std::vector<Bin> bins_;
  size_t sample_count_ = 0;
};

}  // namespace twinfer::imaging
