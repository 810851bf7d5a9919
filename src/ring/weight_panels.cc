#include "ring/weight_panels.h"

#include <algorithm>
#include <cstring>

#include "ring/panel_product.h"

namespace twinfer::ring {
namespace {

constexpr size_t kPrefetchRowCount = 8;

// `row` is tap * input channel count + input channel.
size_t get_panel_row(const ConvolutionShape& shape, Algorithm algorithm, size_t row) {
  if (algorithm == Algorithm::kDirect) {
    return row;
  }
  const size_t tap_count = size_t{shape.window.rows.size} * shape.window.columns.size;
  const size_t channel = row % shape.input.channel_count;
  return (channel / kSliceDepth * tap_count + row / shape.input.channel_count) * kSliceDepth + channel % kSliceDepth;
}

}  // namespace

size_t get_panel_row_count(const ConvolutionShape& shape) {
  return shape.get_weight_count() / shape.output.channel_count;
}

bool is_depthwise(const ConvolutionShape& shape) {
  return shape.group_count > 1 && shape.group_count == shape.input.channel_count &&
         shape.group_count == shape.output.channel_count;
}

std::vector<Range> list_panel_channels(const ConvolutionShape& shape) {
  const size_t channel_count = shape.output.channel_count;
  if (is_depthwise(shape)) {
    return {{0, channel_count}};
  }
  const size_t group_size = channel_count / shape.group_count;
  std::vector<Range> panels;
  for (size_t group_begin = 0; group_begin < channel_count; group_begin += group_size) {
    for (size_t offset = 0; offset < group_size; offset += kPanelWidth) {
      panels.push_back({group_begin + offset, group_begin + std::min(offset + kPanelWidth, group_size)});
    }
  }
  return panels;
}

size_t count_panel_words(const ConvolutionShape& shape) {
  return is_depthwise(shape) ? shape.get_weight_count()
                             : list_panel_channels(shape).size() * get_panel_row_count(shape) * kPanelWidth;
}

template <RingWord Word>
void write_panels(const ConvolutionShape& shape, Algorithm algorithm, size_t first_index, std::span<const Word> weights,
                  Word* panels) {
  if (is_depthwise(shape)) {
    std::ranges::copy(weights, panels + first_index);
    return;
  }
  const size_t row_size = shape.output.channel_count;
  const size_t end_index = first_index + weights.size();
  const size_t row_count = get_panel_row_count(shape);
  const std::vector<Range> panel_channels = list_panel_channels(shape);
  for (size_t row = first_index / row_size; row * row_size < end_index; ++row) {
    const size_t panel_row = get_panel_row(shape, algorithm, row);
    const size_t prefetched_row = get_panel_row(shape, algorithm, std::min(row + kPrefetchRowCount, row_count - 1));
    for (size_t panel = 0; panel < panel_channels.size(); ++panel) {
      const Range& channels = panel_channels[panel];
      const Range whole{row * row_size + channels.begin, row * row_size + channels.end};
      const Range part{std::max(whole.begin, first_index), std::min(whole.end, end_index)};
      Word* destination = panels + (panel * row_count + panel_row) * kPanelWidth;
      const Word* prefetched = panels + (panel * row_count + prefetched_row) * kPanelWidth;
      __builtin_prefetch(prefetched, 0, 2);
      __builtin_prefetch(prefetched + kPanelWidth / 2, 0, 2);
      if (part.begin + kPanelWidth == part.end) {
        std::memcpy(destination, &weights[part.begin - first_index], kPanelWidth * sizeof(Word));
      } else if (part.begin < part.end) {
        std::copy_n(&weights[part.begin - first_index], part.get_size(), destination + (part.begin - whole.begin));
        if (part.end == whole.end) {
          std::fill(destination + whole.get_size(), destination + kPanelWidth, 0);
        }
      }
    }
  }
}

template void write_panels(const ConvolutionShape&, Algorithm, size_t, std::span<const uint32_t>, uint32_t*);
template void write_panels(const ConvolutionShape&, Algorithm, size_t, std::span<const uint64_t>, uint64_t*);

}  // namespace twinfer::ring
