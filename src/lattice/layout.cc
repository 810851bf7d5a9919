#include "lattice/layout.h"

#include <algorithm>
#include <bit>
#include <span>
#include <tuple>

#include "lattice/noise.h"

namespace twinfer::lattice {
namespace {

using ring::divide_rounding_up;
using ring::Range;

// The digests of a panel take at least 0.3 MB, so these limits exclude only masks of tens of GB.
constexpr size_t kMaxPanelCount = size_t{1} << 17;
constexpr size_t kMaxProductCount = size_t{1} << 17;
// Windows are split until they span at most this part of a tile, which bounds the overlap of tiles.
constexpr size_t kTilePixelsPerWindowPixel = 4;
// A fold pads each window with zero weights. This many more terms take less time than the saved polynomial products.
constexpr size_t kMaxAddedTermCount = 64;
// The FFTs of a polynomial of weights take about as long as this many of its terms.
constexpr size_t kMaxDirectTermsPerPolynomial = 24;

// The first output whose first input is at least `input_index`.
size_t find_first_output(const ProductAxis& axis, int64_t input_index) {
  return divide_rounding_up(static_cast<size_t>(std::max<int64_t>(0, input_index - axis.offset)), axis.stride);
}

// Splits a window's axis into parts that span at most `max_span` inputs. Omits those that read only padding.
std::vector<ProductAxis> split_window(const ring::ConvolutionShape& shape, size_t axis_index, size_t max_span) {
  const ring::WindowAxis& window = axis_index == 0 ? shape.window.rows : shape.window.columns;
  const size_t input_size = axis_index == 0 ? shape.input.height : shape.input.width;
  const size_t output_size = axis_index == 0 ? shape.output.height : shape.output.width;
  const size_t part_count = divide_rounding_up(window.size, (max_span - 1) / window.dilation + 1);
  std::vector<ProductAxis> parts;
  for (size_t index = 0; index < part_count; ++index) {
    const Range taps{index * window.size / part_count, (index + 1) * window.size / part_count};
    ProductAxis part{taps, window.stride, window.dilation,
                     static_cast<int64_t>(taps.begin * window.dilation) - window.pad_begin};
    part.outputs = {find_first_output(part, 1 - static_cast<int64_t>(part.get_span())),
                    std::min(output_size, find_first_output(part, static_cast<int64_t>(input_size)))};
    if (part.outputs.begin < part.outputs.end) {
      parts.push_back(part);
    }
  }
  return parts;
}

// The inputs that an opening's tiles must cover along one axis.
struct Coverage {
  size_t input_size = 0;
  // The whole input is covered even if no window reads part of it, so that every pixel gets a mask.
  int64_t begin = 0;
  int64_t end = static_cast<int64_t>(input_size);
  size_t span = 1;  // Of the longest window.

  void add_window(const ProductAxis& axis) {
    begin = std::min(begin, axis.get_first_input(axis.outputs.begin));
    end = std::max(end, axis.get_first_input(axis.outputs.end - 1) + static_cast<int64_t>(axis.get_span()));
    span = std::max(span, axis.get_span());
  }
  size_t get_size() const { return static_cast<size_t>(end - begin); }
  // The fewest tiles of at most `max_extent` inputs.
  TileAxis create_tiles(size_t max_extent) const {
    const size_t origin_count = get_size() - span + 1;
    const size_t tile_count = divide_rounding_up(origin_count, max_extent - span + 1);
    const size_t step = divide_rounding_up(origin_count, tile_count);
    return {input_size, begin, step, step + span - 1, tile_count};
  }
};

std::array<Coverage, 2> compute_coverage(const ring::Shape& shape, std::span<const Product> products) {
  std::array<Coverage, 2> coverage{{{shape.height}, {shape.width}}};
  for (const Product& product : products) {
    coverage[0].add_window(product.axes[0]);
    coverage[1].add_window(product.axes[1]);
  }
  return coverage;
}

// Selects the fewest tiles, and then the smallest.
std::array<TileAxis, 2> select_tiles(const std::array<Coverage, 2>& coverage, size_t degree) {
  std::array<TileAxis, 2> best_axes;
  std::pair best_cost{SIZE_MAX, SIZE_MAX};
  const size_t max_row_count = std::min(coverage[0].get_size(), degree / coverage[1].span);
  for (size_t row_count = coverage[0].span; row_count <= max_row_count; ++row_count) {
    const std::array axes{coverage[0].create_tiles(row_count), coverage[1].create_tiles(degree / row_count)};
    const std::pair cost{axes[0].tile_count * axes[1].tile_count, axes[0].extent * axes[1].extent};
    if (cost < best_cost) {
      std::tie(best_axes, best_cost) = std::tie(axes, cost);
    }
  }
  return best_axes;
}

void share_padding(Opening& opening, const Coverage& columns) {
  if (TileAxis& axis = opening.axes[1]; axis.tile_count == 1) {
    // A row stays as wide as a window, so that no two taps have the same offset.
    opening.shared_padding_count =
        std::min({static_cast<size_t>(-columns.begin), static_cast<size_t>(columns.end) - columns.input_size,
                  axis.extent - columns.span});
    axis.extent -= opening.shared_padding_count;
  }
}

// Requires that the block size is 1, or the stride of an undilated window.
ring::WindowAxis fold_window(const ring::WindowAxis& axis, uint32_t block_size) {
  const uint32_t leading_count = count_leading_taps(axis, block_size);
  return {static_cast<uint32_t>(divide_rounding_up(leading_count + axis.size, block_size)), axis.stride / block_size,
          axis.dilation, (axis.pad_begin + leading_count) / block_size};
}

ring::Shape fold_shape(const ring::Shape& shape, Fold fold) {
  return {shape.height / fold.row_count, shape.width / fold.column_count, shape.channel_count * fold.get_pixel_count()};
}

Fold select_fold(const Layout& layout, const OpeningShape& opening) {
  if (opening.uses.empty() || size_t{opening.shape.height} * opening.shape.width <= layout.parameters.degree) {
    return {};
  }
  const ring::Window& first_window = layout.layers[opening.uses.front().layer_index].shape.window;
  const Fold fold{first_window.rows.stride, first_window.columns.stride};
  const auto fits_axis = [](const ring::WindowAxis& axis, uint32_t block_size, uint32_t input_size) {
    return axis.stride == block_size && axis.dilation == 1 && input_size % block_size == 0;
  };
  const auto fits_use = [&](const LayerInput& use) {
    const ring::ConvolutionShape& shape = layout.layers[use.layer_index].shape;
    const auto& [rows, columns] = shape.window;
    if (shape.group_count != 1 || !fits_axis(rows, fold.row_count, opening.shape.height) ||
        !fits_axis(columns, fold.column_count, opening.shape.width)) {
      return false;
    }
    const size_t tap_count = size_t{fold_window(rows, fold.row_count).size} *
                             fold_window(columns, fold.column_count).size * fold.get_pixel_count();
    return (tap_count - size_t{rows.size} * columns.size) * opening.shape.channel_count <= kMaxAddedTermCount;
  };
  return std::ranges::all_of(opening.uses, fits_use) ? fold : Fold{};
}

Status append_products(Layout& layout, const OpeningShape& opening, Fold fold, std::array<size_t, 2> max_spans) {
  for (const LayerInput& use : opening.uses) {
    ring::ConvolutionShape shape = layout.layers[use.layer_index].shape;
    shape.input = fold_shape(opening.shape, fold);
    shape.window = {fold_window(shape.window.rows, fold.row_count),
                    fold_window(shape.window.columns, fold.column_count)};
    const std::vector<ProductAxis> row_parts = split_window(shape, 0, max_spans[0]);
    const std::vector<ProductAxis> column_parts = split_window(shape, 1, max_spans[1]);
    if (layout.products.size() + row_parts.size() * column_parts.size() > kMaxProductCount) {
      return make_error(ErrorCode::kResourceExhausted,
                        "the convolutions have more than {} concatenated inputs and window parts", kMaxProductCount);
    }
    for (const ProductAxis& rows : row_parts) {
      for (const ProductAxis& columns : column_parts) {
        layout.products.push_back({static_cast<uint32_t>(layout.openings.size()), use, {rows, columns}});
      }
    }
  }
  return {};
}

Status append_opening(Layout& layout, const OpeningShape& shape) {
  const size_t degree = layout.parameters.degree;
  const size_t first_product_index = layout.products.size();
  const Fold fold = select_fold(layout, shape);
  const ring::Shape folded_shape = fold_shape(shape.shape, fold);
  const auto get_coverage = [&] {
    return compute_coverage(folded_shape, std::span(layout.products).subspan(first_product_index));
  };
  TWINFER_RETURN_IF_ERROR(append_products(layout, shape, fold, {UINT32_MAX, UINT32_MAX}));
  if (const auto [rows, columns] = get_coverage(); rows.get_size() * columns.get_size() > degree) {
    std::array max_spans{rows.span, columns.span};
    while (max_spans[0] * max_spans[1] * kTilePixelsPerWindowPixel > degree) {
      size_t& span = *std::ranges::max_element(max_spans);
      span = divide_rounding_up(span, 2);
    }
    layout.products.resize(first_product_index);
    TWINFER_RETURN_IF_ERROR(append_products(layout, shape, fold, max_spans));
  }
  Opening opening{folded_shape, shape.ring_bits, select_tiles(get_coverage(), degree)};
  opening.fold = fold;
  share_padding(opening, get_coverage()[1]);
  opening.pixel_stride = std::bit_floor(degree / opening.get_tile_pixel_count());
  opening.polynomial_count = divide_rounding_up(folded_shape.channel_count, opening.pixel_stride);
  opening.first_key_index = layout.key_count;
  layout.key_count += opening.get_tile_count();
  layout.polynomial_count = std::max(layout.polynomial_count, opening.polynomial_count);
  layout.openings.push_back(opening);
  return {};
}

Status append_panels(Layout& layout, uint32_t product_index) {
  const Product& product = layout.products[product_index];
  const ring::ConvolutionShape& shape = layout.layers[product.use.layer_index].shape;
  const size_t group_input_count = shape.input.channel_count / shape.group_count;
  const size_t group_output_count = shape.output.channel_count / shape.group_count;
  const size_t first_input = product.use.first_input_channel;
  const Opening& opening = layout.openings[product.opening_index];
  const size_t end_input = first_input + opening.shape.channel_count / opening.fold.get_pixel_count();
  const size_t first_panel = first_input / group_input_count * group_output_count / kPanelWidth;
  const size_t end_output = divide_rounding_up(end_input, group_input_count) * group_output_count;
  for (size_t channel = first_panel * kPanelWidth; channel < end_output; channel += kPanelWidth) {
    if (layout.panels.size() == kMaxPanelCount) {
      return make_error(ErrorCode::kResourceExhausted, "the convolutions need more than {} panels of {} digests",
                        kMaxPanelCount, kPanelWidth);
    }
    const Range output_channels{channel, std::min<size_t>(channel + kPanelWidth, shape.output.channel_count)};
    layout.panels.push_back({product_index, output_channels, layout.find_input_channels(product, output_channels)});
  }
  return {};
}

}  // namespace

Range TileAxis::get_owned_offsets(size_t tile_index) const {
  const auto first_offset = static_cast<int64_t>(tile_index == 0 ? 0 : extent - step);
  const auto find_offset = [&](size_t input_index) {
    return static_cast<size_t>(std::clamp(static_cast<int64_t>(input_index) - get_input_index(tile_index, 0),
                                          first_offset, static_cast<int64_t>(extent)));
  };
  return {find_offset(0), find_offset(input_size)};
}

size_t Opening::find_folded_index(size_t element_index) const {
  // A row of a block is contiguous in both tensors.
  const size_t run_size = shape.channel_count / fold.row_count;
  const size_t run_index = element_index / run_size;
  const size_t row = run_index / shape.width;
  const size_t pixel_index = row / fold.row_count * shape.width + run_index % shape.width;
  return pixel_index * shape.channel_count + row % fold.row_count * run_size + element_index % run_size;
}

std::vector<TilePixel> Opening::list_tile_pixels(size_t tile_index) const {
  const auto [tile_row, tile_column] = split_tile_index(tile_index);
  const Range owned_rows = axes[0].get_owned_offsets(tile_row);
  const Range owned_columns = axes[1].get_owned_offsets(tile_column);
  std::vector<TilePixel> pixels;
  pixels.reserve(get_tile_pixel_count());
  for (size_t row = 0; row < axes[0].extent; ++row) {
    for (size_t column = 0; column < axes[1].extent; ++column) {
      // A negative index wraps to one beyond the input.
      const auto input_row = static_cast<size_t>(axes[0].get_input_index(tile_row, row));
      const auto input_column = static_cast<size_t>(axes[1].get_input_index(tile_column, column));
      pixels.push_back({.is_inside = input_row < shape.height && input_column < shape.width,
                        .is_owned = row >= owned_rows.begin && row < owned_rows.end && column >= owned_columns.begin &&
                                    column < owned_columns.end,
                        .input_pixel_index = input_row * shape.width + input_column});
    }
  }
  pixels.resize(get_tile_pixel_count());
  return pixels;
}

std::vector<Range> Opening::list_batch_channels(size_t batch_index) const {
  const Range polynomials = select_batch({0, polynomial_count}, batch_index);
  std::vector<Range> channels;
  for (size_t first = polynomials.begin; first < shape.channel_count; first += polynomial_count) {
    channels.push_back({first, std::min<size_t>(first + polynomials.get_size(), shape.channel_count)});
  }
  return channels;
}

size_t Opening::count_sample_bytes(size_t tile_index, size_t batch_index) const {
  const auto [tile_row, tile_column] = split_tile_index(tile_index);
  const size_t corrected_pixel_count = get_tile_pixel_count() - axes[0].get_owned_offsets(tile_row).get_size() *
                                                                    axes[1].get_owned_offsets(tile_column).get_size();
  size_t channel_count = 0;
  for (const Range channels : list_batch_channels(batch_index)) {
    channel_count += channels.get_size();
  }
  return divide_rounding_up(
      channel_count * (get_tile_pixel_count() * precision.fraction_bits + corrected_pixel_count * ring_bits), 8);
}

size_t ProductAxis::find_tile(const TileAxis& axis, size_t output_index) const {
  return static_cast<size_t>(std::min((get_first_input(output_index) - axis.origin) / static_cast<int64_t>(axis.step),
                                      static_cast<int64_t>(axis.tile_count - 1)));
}

Range ProductAxis::find_outputs(const TileAxis& axis, size_t tile_index) const {
  const auto find_boundary = [&](size_t index) {
    return index == axis.tile_count
               ? outputs.end
               : std::clamp(find_first_output(*this, axis.get_input_index(index, 0)), outputs.begin, outputs.end);
  };
  return {find_boundary(tile_index), find_boundary(tile_index + 1)};
}

LaneBitCounts Layout::get_dropped_key_bits(size_t batch_index) const {
  LaneBitCounts bit_counts{};
  const Range keys = select_batch({0, key_count}, batch_index);
  for (size_t lane = 0; lane < keys.get_size(); ++lane) {
    const auto next_opening = std::ranges::upper_bound(openings, keys.begin + lane, {}, &Opening::first_key_index);
    bit_counts[lane] = std::prev(next_opening)->precision.dropped_key_bits;
  }
  return bit_counts;
}

LaneBitCounts Layout::get_dropped_digest_bits(const Panel& panel) const {
  LaneBitCounts bit_counts{};
  bit_counts.fill(has_short_fractions ? get_opening(panel).precision.get_dropped_digest_bits() : 0);
  return bit_counts;
}

bool Layout::has_direct_digests(const Panel& panel) const {
  return count_terms(panel) <=
         kMaxDirectTermsPerPolynomial * std::min(panel.input_channels.get_size(), get_opening(panel).polynomial_count);
}

bool Layout::has_dense_window(const Panel& panel) const {
  return get_opening(panel).get_slice_depth() == kLaneCount && panel.input_channels.begin % kLaneCount == 0 &&
         panel.input_channels.end % kLaneCount == 0 &&
         std::ranges::all_of(get_product(panel).axes, [](const ProductAxis& axis) {
           return axis.taps.get_size() == 3 && axis.stride == 1 && axis.dilation == 1 && axis.outputs.get_size() >= 3;
         });
}

Range Layout::find_input_channels(const Product& product, Range output_channels) const {
  const ring::ConvolutionShape& shape = layers[product.use.layer_index].shape;
  if (shape.group_count == 1) {
    return {0, openings[product.opening_index].shape.channel_count};
  }
  const size_t group_output_count = shape.output.channel_count / shape.group_count;
  const size_t first_input = product.use.first_input_channel;
  const auto find_group_begin = [&](size_t group_index) {
    return std::clamp<size_t>(group_index * (shape.input.channel_count / shape.group_count), first_input,
                              first_input + openings[product.opening_index].shape.channel_count) -
           first_input;
  };
  return {find_group_begin(output_channels.begin / group_output_count),
          find_group_begin(divide_rounding_up(output_channels.end, group_output_count))};
}

std::vector<uint32_t> Layout::list_tap_offsets(const Product& product) const {
  const auto& [rows, columns] = product.axes;
  const size_t row_size = openings[product.opening_index].axes[1].extent;
  std::vector<uint32_t> offsets;
  for (size_t row = 0; row < rows.taps.get_size(); ++row) {
    for (size_t column = 0; column < columns.taps.get_size(); ++column) {
      offsets.push_back(static_cast<uint32_t>(row * rows.dilation * row_size + column * columns.dilation));
    }
  }
  return offsets;
}

TileOutputs Layout::list_tile_outputs(const Product& product, size_t tile_index) const {
  const Opening& opening = openings[product.opening_index];
  const std::array<size_t, 2> tile = opening.split_tile_index(tile_index);
  const auto get_offset = [&](size_t axis, size_t output_index) {
    return static_cast<size_t>(product.axes[axis].get_first_input(output_index) -
                               opening.axes[axis].get_input_index(tile[axis], 0));
  };
  const Range rows = product.axes[0].find_outputs(opening.axes[0], tile[0]);
  const Range columns = product.axes[1].find_outputs(opening.axes[1], tile[1]);
  const size_t output_width = layers[product.use.layer_index].shape.output.width;
  TileOutputs outputs{.column_count = columns.get_size()};
  outputs.window_origins.reserve(rows.get_size() * columns.get_size());
  outputs.output_pixels.reserve(rows.get_size() * columns.get_size());
  for (size_t row = rows.begin; row < rows.end; ++row) {
    for (size_t column = columns.begin; column < columns.end; ++column) {
      outputs.window_origins.push_back(
          static_cast<uint32_t>(get_offset(0, row) * opening.axes[1].extent + get_offset(1, column)));
      outputs.output_pixels.push_back(static_cast<uint32_t>(row * output_width + column));
    }
  }
  return outputs;
}

Range select_batch(Range range, size_t batch_index) {
  return {std::min(range.begin + batch_index * kLaneCount, range.end),
          std::min(range.begin + (batch_index + 1) * kLaneCount, range.end)};
}

Result<Layout> create_layout(const Parameters& parameters, std::vector<Layer> layers,
                             const std::vector<OpeningShape>& openings) {
  TWINFER_CHECK(parameters.degree >= 16 && parameters.degree <= kMaxDegree && std::has_single_bit(parameters.degree) &&
                std::countr_zero(parameters.degree) % 2 == 0);
  Layout layout{parameters, std::move(layers)};
  for (size_t index = 0; index < layout.layers.size(); ++index) {
    const size_t sum_index = layout.get_sum_index(index);
    TWINFER_CHECK(sum_index >= index && sum_index < layout.layers.size());
    const Layer& sum = layout.layers[sum_index];
    TWINFER_CHECK(!sum.sum_layer_index && sum.ring_bits == layout.layers[index].ring_bits &&
                  sum.shape.output == layout.layers[index].shape.output);
  }
  for (const OpeningShape& opening : openings) {
    TWINFER_CHECK(opening.ring_bits >= 1);
    if (opening.ring_bits > kMaxRingBits) {
      return make_error(ErrorCode::kResourceExhausted, "a convolution has a ring of {} bits, and the limit is {}",
                        opening.ring_bits, kMaxRingBits);
    }
    layout.word_bits = opening.ring_bits > 32 ? 64 : layout.word_bits;
    TWINFER_RETURN_IF_ERROR(append_opening(layout, opening));
  }
  for (uint32_t index = 0; index < layout.products.size(); ++index) {
    TWINFER_RETURN_IF_ERROR(append_panels(layout, index));
  }
  std::ranges::stable_sort(layout.panels, {}, [&](const Panel& panel) {
    return std::pair{layout.get_product(panel).use.layer_index, panel.output_channels.begin};
  });
  layout.has_short_fractions = select_short_precisions(layout);
  if (!layout.has_short_fractions) {
    TWINFER_RETURN_IF_ERROR(select_precisions(layout));
  }
  return layout;
}

}  // namespace twinfer::lattice
