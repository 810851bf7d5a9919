// How tensors and kernels map to polynomials. A layout is public, and both parties derive the same one.
//
// An opening is cut into overlapping tiles of at most `degree` pixels, which cover the tensor and its padding. Channel
// c of pixel i of a tile is coefficient i * pixel_stride + c / polynomial_count of polynomial c % polynomial_count. A
// weight is the coefficient of X^-n, where n is its input's distance from the window's first coefficient, so that the
// product's coefficient there is the output. This extends the coefficient packing of Cheetah (Huang, Lu, Hong and Ding,
// USENIX Security 2022). New here: the interleaving of channels, the splitting of windows, and the shared padding.
//
// If all windows of a large opening have one stride, each block of that many pixels may be *folded* into the channels
// of one pixel. The windows then have stride 1, so fewer tiles give the same outputs.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/result.h"
#include "lattice/parameters.h"
#include "ring/range.h"
#include "ring/shape.h"
#include "ring/word.h"

namespace twinfer::lattice {

// A convolution of a concatenation of one or more openings.
struct Layer {
  ring::ConvolutionShape shape;
  unsigned ring_bits = 0;
  // A later layer of the same output shape and ring, which has no such index itself. Its output is then the sum of
  // both products under one guard bit, and this layer has no output.
  std::optional<uint32_t> sum_layer_index;
  // In each output channel, the squares of W add up to less than 2^squared_norm_bits. 0 if that is unknown, or if W
  // is not shared modulo 2^64.
  unsigned squared_norm_bits = 0;
};

struct LayerInput {
  uint32_t layer_index = 0;
  uint32_t first_input_channel = 0;
};

// A tensor with one input mask, and all the layers that read it.
struct OpeningShape {
  ring::Shape shape;
  unsigned ring_bits = 0;
  std::vector<LayerInput> uses;
};

// Tile t holds the `extent` input indices from origin + t * step on. Those outside the input are padding.
struct TileAxis {
  size_t input_size = 0;
  int64_t origin = 0;
  size_t step = 0;
  size_t extent = 0;
  size_t tile_count = 0;

  int64_t get_input_index(size_t tile_index, size_t offset) const {
    return origin + static_cast<int64_t>(tile_index * step + offset);
  }
  // The offsets whose mask the tile defines: those inside the input that no earlier tile holds.
  ring::Range get_owned_offsets(size_t tile_index) const;
};

// The accuracy of an opening's fractions and keys, and of the float64 sums.
struct Precision {
  unsigned fraction_bits = 0;
  size_t block_term_count = 0;    // A float64 sum is converted to fixed point after this many products.
  bool is_split = false;          // The first kExactFractionBits bits are multiplied separately, and so exactly.
  unsigned dropped_key_bits = 0;  // The low bits of each coefficient of a key that are not sent.

  // With short fractions. Digests are sent once, so they take only a sixteenth of the keys' noise.
  unsigned get_dropped_digest_bits() const { return std::max(dropped_key_bits, 2U) - 2; }
};

inline constexpr unsigned kExactFractionBits = 14;
inline constexpr size_t kMaxBlockTermCount = 256;

// The fractional bits of the 64-bit fixed-point sums, in a layout with words of `word_bits` bits.
constexpr unsigned get_fixed_point_bits(unsigned word_bits) { return word_bits == 32 ? 32 : 64 - kMaxRingBits; }

// A pixel of a tile.
struct TilePixel {
  bool is_inside = false;  // Otherwise it is padding, whose mask is zero.
  bool is_owned = false;   // Otherwise its mask is prescribed, and it gets a correction.
  size_t input_pixel_index = 0;
};

// The rows and columns of the tensor that one pixel of an opening holds. Its channels are ordered by row, by column
// and then by the tensor's channel.
struct Fold {
  uint32_t row_count = 1;
  uint32_t column_count = 1;

  uint32_t get_pixel_count() const { return row_count * column_count; }
};

// The taps by which a window moves to start at the first pixel of a block of `block_size`.
constexpr uint32_t count_leading_taps(const ring::WindowAxis& axis, uint32_t block_size) {
  return (block_size - axis.pad_begin % block_size) % block_size;
}

struct Opening {
  ring::Shape shape;  // After the fold.
  unsigned ring_bits = 0;
  std::array<TileAxis, 2> axes;  // Rows, then columns. Tiles and their pixels are numbered row by row.
  size_t pixel_stride = 0;       // A power of two.
  size_t polynomial_count = 0;
  size_t first_key_index = 0;  // Each tile of a bundle has a secret and a key of its own.
  Precision precision;
  // Where a tile holds whole rows, a window reads this much of its row's right padding from the next row's left
  // padding. As many pixels of padding follow the tile's last row.
  size_t shared_padding_count = 0;
  Fold fold;

  size_t get_tile_count() const { return axes[0].tile_count * axes[1].tile_count; }
  size_t get_tile_pixel_count() const { return axes[0].extent * axes[1].extent + shared_padding_count; }
  // With short fractions, a tile is indexed by slice, by pixel and then by this many channels. A kernel reads a few
  // channels of many pixels, which would otherwise share the cache's sets.
  size_t get_slice_depth() const { return shape.channel_count % kLaneCount == 0 ? kLaneCount : shape.channel_count; }
  size_t find_slice_index(size_t channel) const {
    return channel / get_slice_depth() * get_slice_depth() * get_tile_pixel_count() + channel % get_slice_depth();
  }
  size_t get_batch_count() const { return ring::divide_rounding_up(polynomial_count, kLaneCount); }
  std::array<size_t, 2> split_tile_index(size_t tile_index) const {
    return {tile_index / axes[1].tile_count, tile_index % axes[1].tile_count};
  }
  // The index, after the fold, of an element of the tensor.
  size_t find_folded_index(size_t element_index) const;
  std::vector<TilePixel> list_tile_pixels(size_t tile_index) const;
  // Element i holds the channels of coefficient i of a pixel in that batch of polynomials, one per lane.
  std::vector<ring::Range> list_batch_channels(size_t batch_index) const;
  // The size of the fractions and corrections of one batch of one tile.
  size_t count_sample_bytes(size_t tile_index, size_t batch_index) const;
};

// Consecutive taps of a window. Output i reads the inputs offset + i * stride + k * dilation, for k < taps.get_size().
struct ProductAxis {
  ring::Range taps;
  size_t stride = 0;
  size_t dilation = 0;
  int64_t offset = 0;
  ring::Range outputs;  // The others read only padding.

  int64_t get_first_input(size_t output_index) const { return offset + static_cast<int64_t>(output_index * stride); }
  size_t get_span() const { return (taps.get_size() - 1) * dilation + 1; }
  // The tile that computes an output, and its inverse.
  size_t find_tile(const TileAxis& axis, size_t output_index) const;
  ring::Range find_outputs(const TileAxis& axis, size_t tile_index) const;
};

// The part of a layer's sums that comes from one use of an opening and from one rectangle of the window.
struct Product {
  uint32_t opening_index = 0;
  LayerInput use;
  std::array<ProductAxis, 2> axes;

  size_t get_tap_count() const { return axes[0].taps.get_size() * axes[1].taps.get_size(); }
};

// Up to kPanelWidth output channels of a product. Each has one digest. Weights outside a channel's group are zero.
struct Panel {
  uint32_t product_index = 0;
  ring::Range output_channels;  // Bounded by multiples of kPanelWidth, or by the layer's last channel.
  ring::Range input_channels;   // Of the opening.
};

// The outputs that a product gets from one tile.
struct TileOutputs {
  std::vector<uint32_t> window_origins;  // Pixels of the tile.
  std::vector<uint32_t> output_pixels;   // Pixels of the layer's output.
  size_t column_count = 0;
};

struct Layout {
  Parameters parameters;
  std::vector<Layer> layers;
  std::vector<Opening> openings;
  std::vector<Product> products;
  std::vector<Panel> panels;    // Ordered by layer, and then by first output channel.
  size_t polynomial_count = 0;  // The largest of any opening.
  size_t key_count = 0;
  // Of masks, weights and shares: 64 if any ring has over 32 bits. Every opening is then split, and the exact bits of
  // its fractions join the integer product, which has kMaxRingBits + kExactFractionBits bits.
  unsigned word_bits = 32;
  // Whether the scheme is that of short_fractions/. It needs 32-bit words, and every layer's norm within its budget.
  bool has_short_fractions = false;

  const Product& get_product(const Panel& panel) const { return products[panel.product_index]; }
  const Opening& get_opening(const Panel& panel) const { return openings[get_product(panel).opening_index]; }
  // The layer whose output includes this layer's product.
  size_t get_sum_index(size_t layer_index) const { return layers[layer_index].sum_layer_index.value_or(layer_index); }
  size_t get_batch_size() const { return parameters.degree * kLaneCount; }
  // The float64 products per fraction.
  size_t count_float_parts(const Opening& opening) const {
    return opening.precision.is_split && word_bits == 32 ? 2 : 1;
  }
  LaneBitCounts get_dropped_key_bits(size_t batch_index) const;
  LaneBitCounts get_dropped_digest_bits(const Panel& panel) const;
  // With short fractions: whether a panel's digests are summed term by term instead of by FFT, and whether its outputs
  // take Winograd's algorithm.
  bool has_direct_digests(const Panel& panel) const;
  bool has_dense_window(const Panel& panel) const;
  size_t count_terms(const Panel& panel) const {
    return get_product(panel).get_tap_count() * panel.input_channels.get_size();
  }
  // The channels of the product's opening that `output_channels` read.
  ring::Range find_input_channels(const Product& product, ring::Range output_channels) const;
  // The distance in pixels of each tap from the window's origin.
  std::vector<uint32_t> list_tap_offsets(const Product& product) const;
  TileOutputs list_tile_outputs(const Product& product, size_t tile_index) const;
};

// The lanes of batch `batch_index` of `range`, where each batch takes the next kLaneCount elements.
ring::Range select_batch(ring::Range range, size_t batch_index);

// Requires shapes that model::validate_program() accepts. Fails quickly if the layout would be too large.
Result<Layout> create_layout(const Parameters& parameters, std::vector<Layer> layers,
                             const std::vector<OpeningShape>& openings);

}  // namespace twinfer::lattice
