#include "ring/direct_convolution.h"

#include <algorithm>
#include <utility>

#include "ring/depthwise_product.h"
#include "ring/panel_product.h"
#include "ring/weight_panels.h"

namespace twinfer::ring {
namespace {

// All classes of a padded kernel together have about taps^2 / 2 segments, so only this many are built at a time.
constexpr size_t kMaxBatchSegmentCount = 1 << 12;

// Consecutive output indices of one axis whose windows have the same taps inside the input.
struct TapRun {
  Range outputs;
  Range taps;
};

// Omits the outputs whose windows lie entirely in the padding.
std::vector<TapRun> list_tap_runs(const WindowAxis& axis, size_t input_size, Range outputs) {
  const auto count_taps_before = [&](size_t origin, size_t limit) {
    return origin >= limit ? 0 : std::min<size_t>(axis.size, divide_rounding_up(limit - origin, axis.dilation));
  };
  std::vector<TapRun> runs;
  for (size_t index = outputs.begin; index < outputs.end; ++index) {
    const size_t origin = index * axis.stride;  // In the padded input.
    const Range taps{count_taps_before(origin, axis.pad_begin), count_taps_before(origin, axis.pad_begin + input_size)};
    if (!runs.empty() && runs.back().taps == taps && runs.back().outputs.end == index) {
      ++runs.back().outputs.end;
    } else if (taps.get_size() > 0) {
      runs.push_back({{index, index + 1}, taps});
    }
  }
  return runs;
}

size_t get_input_index(const WindowAxis& axis, size_t output_index, size_t tap) {
  return output_index * axis.stride + tap * axis.dilation - axis.pad_begin;
}

// A rectangle of output pixels that use the same taps. Each pixel's input offset is that of its first tap.
struct PixelClass {
  std::vector<Segment> segments;
  std::vector<PixelOffsets> pixels;
};

PixelClass create_pixel_class(const ConvolutionShape& shape, const TapRun& rows, const TapRun& columns) {
  const Window& window = shape.window;
  const size_t input_channel_count = shape.input.channel_count;
  const size_t depth = input_channel_count / shape.group_count;
  const bool are_columns_contiguous = shape.group_count == 1 && window.columns.dilation == 1;
  const size_t taps_per_segment = are_columns_contiguous ? columns.taps.get_size() : 1;
  PixelClass result;
  for (size_t row = rows.taps.begin; row < rows.taps.end; ++row) {
    for (size_t column = columns.taps.begin; column < columns.taps.end; column += taps_per_segment) {
      const size_t pixel_offset = (row - rows.taps.begin) * window.rows.dilation * shape.input.width +
                                  (column - columns.taps.begin) * window.columns.dilation;
      result.segments.push_back(
          {pixel_offset * input_channel_count, (row * window.columns.size + column) * depth, taps_per_segment * depth});
    }
  }
  result.pixels.resize(rows.outputs.get_size() * columns.outputs.get_size());
  PixelOffsets* pixel = result.pixels.data();
  for (size_t row = rows.outputs.begin; row < rows.outputs.end; ++row) {
    const size_t input_row = get_input_index(window.rows, row, rows.taps.begin);
    for (size_t column = columns.outputs.begin; column < columns.outputs.end; ++column) {
      const size_t input_column = get_input_index(window.columns, column, columns.taps.begin);
      *pixel++ = {(input_row * shape.input.width + input_column) * input_channel_count,
                  (row * shape.output.width + column) * shape.output.channel_count};
    }
  }
  return result;
}

template <typename Word>
void accumulate_classes(const ConvolutionShape& shape, unsigned ring_bits, std::vector<PixelClass> classes,
                        const Word* prepared_weights, const Word* input, Word* output, const OutputRegion& region) {
  // The largest class goes first, since it hides the most of a panel's transfer from memory.
  std::ranges::stable_sort(classes, std::greater(), [](const PixelClass& item) { return item.pixels.size(); });
  const size_t depth = shape.input.channel_count / shape.group_count;
  const size_t group_size = shape.output.channel_count / shape.group_count;
  using Kernel = void (*)(const PanelProduct<Word>&);
  const Kernel compute_product =
      is_depthwise(shape) ? Kernel{compute_depthwise_product} : Kernel{compute_panel_product};
  const Word* panel = prepared_weights;
  for (const Range& channels : list_panel_channels(shape)) {
    if (channels.begin >= region.channels.begin && channels.end <= region.channels.end) {
      for (const PixelClass& pixel_class : classes) {
        compute_product({.input = input + channels.begin / group_size * depth,
                         .panel = panel,
                         .output = output + channels.begin,
                         .segments = pixel_class.segments,
                         .pixels = pixel_class.pixels,
                         .channel_count = channels.get_size(),
                         .ring_bits = ring_bits});
      }
    }
    panel += is_depthwise(shape) ? 0 : get_panel_row_count(shape) * kPanelWidth;
  }
}

}  // namespace

template <RingWord Word>
void accumulate_direct(const ConvolutionShape& shape, unsigned ring_bits, const Word* prepared_weights,
                       const Word* input, Word* output, const OutputRegion& region) {
  const auto column_runs = list_tap_runs(shape.window.columns, shape.input.width, {0, shape.output.width});
  std::vector<PixelClass> classes;
  size_t segment_count = 0;
  for (const TapRun& rows : list_tap_runs(shape.window.rows, shape.input.height, region.rows)) {
    for (const TapRun& columns : column_runs) {
      if (segment_count >= kMaxBatchSegmentCount) {
        accumulate_classes(shape, ring_bits, std::exchange(classes, {}), prepared_weights, input, output, region);
        segment_count = 0;
      }
      classes.push_back(create_pixel_class(shape, rows, columns));
      segment_count += classes.back().segments.size();
    }
  }
  accumulate_classes(shape, ring_bits, std::move(classes), prepared_weights, input, output, region);
}

template void accumulate_direct(const ConvolutionShape&, unsigned, const uint32_t*, const uint32_t*, uint32_t*,
                                const OutputRegion&);
template void accumulate_direct(const ConvolutionShape&, unsigned, const uint64_t*, const uint64_t*, uint64_t*,
                                const OutputRegion&);

}  // namespace twinfer::ring
