#include "imaging/histogram.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"

namespace twinfer::imaging {

size_t select_pixel_stride(size_t height, size_t width) {
  constexpr size_t kSelectedPixelCount = size_t{1} << 16;
  size_t stride = std::max<size_t>(height * width / kSelectedPixelCount, 1);
  while (std::gcd(stride, width) != 1) {
    --stride;
  }
  return stride;
}

Histogram::Histogram(std::vector<Bin> bins) {
  std::erase_if(bins, [](const Bin& bin) { return bin.count == 0; });
  if (!std::ranges::is_sorted(bins, {}, &Bin::value)) {
    std::ranges::sort(bins, {}, &Bin::value);
  }
  bins_.reserve(bins.size());
  for (const Bin& bin : bins) {
    if (bins_.empty() || bins_.back().value != bin.value) {
      bins_.push_back({bin.value, 0});
    }
    bins_.back().count += bin.count;
    sample_count_ += bin.count;
  }
}

double Histogram::get_quantile(double fraction) const {
  TWINFER_CHECK(!bins_.empty());
  size_t cumulative_count = 0;
  for (const Bin& bin : bins_) {
    cumulative_count += bin.count;
    if (static_cast<double>(cumulative_count) > fraction * static_cast<double>(sample_count_)) {
      return bin.value;
    }
  }
  return bins_.back().value;
}

Histogram Histogram::remove_extremes() const {
  return bins_.size() <= 2 ? *this : Histogram({bins_.begin() + 1, bins_.end() - 1});
}

}  // namespace twinfer::imaging
