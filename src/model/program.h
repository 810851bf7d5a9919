// The integer program: the public part of a compiled model. Its meaning is defined on unbounded integers. The
// compiler proves that every declared bit width holds for every input, so ring arithmetic gives the same values.
#pragma once

#include <bit>
#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "ring/shape.h"

namespace twinfer::model {

// Node i produces tensor i.
using TensorIndex = uint32_t;

// The scan. Each element is in [minimum, maximum].
struct Input {
  int32_t minimum = 0;
  int32_t maximum = 255;
  // Whether the servers spend one or two more flights on a third of the enforced range. See get_enforced_range().
  bool is_reduced_exactly = false;
  // Whether the servers enforce [minimum, maximum] itself. Not stored: decode_manifest() sets it for the models of
  // release 0.1.0, whose proof covers no other values.
  bool is_clamped = false;
};

// Secret weights, zero padding, and a secret bias per output channel. Also matrix products and per-channel affine maps.
struct Convolution {
  ring::Window window;
  uint32_t group_count = 1;
  // In each output channel, the sum of the squared weights is below 2^squared_norm_bits. 0: undeclared. See
  // weight_norms.h.
  uint32_t squared_norm_bits = 0;
};

// The sum of multipliers[i] * inputs[i], plus a public constant. The inputs have the output's shape.
struct WeightedSum {
  std::vector<int32_t> multipliers;
  int32_t constant = 0;
};

// A secret tensor, held in the node's bias: one value per channel, or one per element. Has no inputs.
struct Constant {
  bool is_per_element = false;
};

// Joins the inputs along the channel axis.
struct Concatenation {};

// The sum over a window, with zero padding. With a 1x1 window it pads or subsamples.
struct SumPool {
  ring::Window window;
};

// The maximum over the part of a window that is inside the input. Each input element is in
// [minimum, minimum + 2^value_bits].
struct MaxPool {
  ring::Window window;
  int32_t minimum = 0;
  uint32_t value_bits = 0;
};

// clamp(floor(x / 2^shift), minimum, minimum + 2^activation_bits).
// With range_size = 2^(shift + activation_bits) and u = x - minimum * 2^shift, each input element satisfies
// -(2^(input_bits - 1) - 2 * range_size) <= u < 2^(input_bits - 1) - range_size,
// and shift + activation_bits + 3 <= input_bits <= get_max_ring_bits().
struct Requantize {
  uint32_t input_bits = 0;
  uint32_t shift = 0;
  uint32_t activation_bits = 0;
  int32_t minimum = 0;
  // Whether the upper limit is that of a Clip in the float model, so that reaching it is no error.
  bool is_clip = false;
  // In each channel, `minimum` and all values of floor(x / 2^shift) differ by less than 2^activation_bits. So the upper
  // limit is never reached, and a MaxPool can compare the unclamped values in activation_bits + 1 bits.
  bool has_narrow_input = false;
  // Replaces the domain by 0 <= u < range_size - 2^shift, so that the servers only shift. Requires shift >= 1,
  // input_bits = shift + activation_bits + 1 and no has_narrow_input.
  bool is_unclamped = false;

  uint64_t get_min_input_bits() const { return uint64_t{shift} + activation_bits + (is_unclamped ? 1 : 3); }
};

// A public piecewise-linear function f of t = floor(x / 2^shift). With T = 2^get_table_bits(), and `table` as in
// spline.h:
//   t >= get_first_input() + 2^range_bits:  f = limit
//   otherwise, with is_rectifier:           f = max(t, 0) + (u < T ? table(u) : 0), where u = t < 0 ? -1 - t : t
//   otherwise:                              f = 0 <= t < T ? table(t) : 0
// Each input element satisfies -2^(input_bits - 1) <= x - get_first_input() * 2^shift < 2^(input_bits - 1), and
// get_min_input_bits() <= input_bits <= get_max_ring_bits().
struct Spline {
  uint32_t input_bits = 0;
  uint32_t shift = 0;
  uint32_t fraction_bits = 0;  // A segment has 2^fraction_bits inputs.
  // One of each per segment. The count is a power of two. A slope is the rise over a whole segment.
  std::vector<int32_t> intercepts;
  std::vector<int32_t> slopes;
  uint32_t range_bits = 0;  // At least get_table_bits() + is_rectifier.
  int32_t limit = 0;
  bool is_rectifier = false;
  // The limits that the float model lacks. Reaching one sets the out-of-range bit.
  bool checks_lower = false;  // t < get_first_input()
  bool checks_upper = false;  // t >= get_first_input() + 2^range_bits

  uint32_t get_index_bits() const { return std::bit_width(intercepts.size() / 2); }
  uint32_t get_table_bits() const { return get_index_bits() + fraction_bits; }
  int64_t get_first_input() const { return is_rectifier ? -(int64_t{1} << get_table_bits()) : 0; }
  uint64_t get_min_input_bits() const { return uint64_t{shift} + range_bits + 2; }
};

// Each output element is one input element, or 0. The output's element index is a mixed-radix number with one digit per
// axis, the first most significant, so the product of the axes' sizes is the output's element count. The element is
// input[the sum of axes[i][digit i]], or 0 if one of these offsets is kZeroOffset. The axes need not be those of either
// shape: a transposition, a slice, a padding, a flip and an upsampling each take one offset per index of each axis.
struct Gather {
  static constexpr int32_t kZeroOffset = -1;

  std::vector<std::vector<int32_t>> axes;
};

// A product of secret tensors. Shapes are height x width x channels.
struct Product {
  enum class Kind {
    // inputs[0] * inputs[1], element by element. The output has the shape of inputs[0]. Each dimension of inputs[1] is
    // the output's, or 1 to broadcast it.
    kBroadcast = 0,
    // The sum of the squares of the only input's channels: H x W x C gives H x W x 1.
    kSumOfSquares = 1,
    // One matrix product per row: B x M x K times B x K x N gives B x M x N.
    kMatrix = 2,
  };

  Kind kind = Kind::kBroadcast;
};

// With d = x - threshold: max(d, 0) + offset, or min(d, 0) + offset if the flip bit is 1. Each |d| is below
// 2^value_bits.
struct Threshold {
  // The biases have one row for each, with one value per channel.
  enum Row : uint8_t { kThresholds, kFlipBits, kOffsets, kRowCount };
  static constexpr uint32_t kMaxValueBits = 29;

  uint32_t value_bits = 0;
};

using Operation = std::variant<Input, Convolution, WeightedSum, Constant, Concatenation, SumPool, MaxPool, Requantize,
                               Spline, Gather, Product, Threshold>;

struct Node {
  std::string name;
  Operation operation;
  std::vector<TensorIndex> inputs;  // Earlier nodes.
  ring::Shape shape;
};

// A tensor that goes to the client. Each element is in [-2^(ring_bits - 1), 2^(ring_bits - 1)).
struct Output {
  TensorIndex tensor = 0;
  uint32_t ring_bits = 32;
};

// How the servers evaluate Requantize and MaxPool. The results are identical.
enum class Conversion {
  kTable,
  // The conventional parallel-prefix adder. It gains nothing: it takes about three times the flights and five times
  // the bytes between the servers. Use it only as a baseline in benchmarks. See journal/adder-conversion.md.
  kAdder,
};

// Node 0 is the only Input. A scan's result is the elements of all outputs, in order.
struct Program {
  std::vector<Node> nodes;
  std::vector<Output> outputs;
  Conversion conversion = Conversion::kTable;
  // Of parameters and their shares: 32, or 64, which allows rings of up to kMaxWideRingBits bits. Weights, activations
  // and outputs have at most 32 bits either way.
  uint32_t word_bits = 32;
};

inline constexpr uint32_t kMaxWideRingBits = 56;

inline uint32_t get_max_ring_bits(const Program& program) { return program.word_bits == 64 ? kMaxWideRingBits : 32; }

// The secret values of one node, or one party's shares of them, in two's complement. Empty for nodes without any.
struct NodeParameters {
  RingArray weights;  // In the order of ring::ConvolutionShape.
  RingArray bias;
  // With 64-bit words, the upper 32 bits of each. Otherwise empty, except for has_wide_weight_shares().
  RingArray high_weights;
  RingArray high_bias;
};

// Element `index` of NodeParameters' weights or bias.
inline int64_t join_words(const RingArray& low_words, const RingArray& high_words, size_t index) {
  return high_words.empty() ? static_cast<int32_t>(low_words[index])
                            : static_cast<int64_t>(uint64_t{high_words[index]} << 32 | low_words[index]);
}

// Indexed by node.
using Parameters = std::vector<NodeParameters>;

inline constexpr size_t kMaxNodeCount = 8192;
inline constexpr size_t kMaxNodeInputCount = 256;
inline constexpr uint32_t kMaxSideLength = 4096;
inline constexpr size_t kMaxParameterCount = size_t{1} << 28;
inline constexpr size_t kMaxTotalElementCount = size_t{1} << 30;
inline constexpr double kMaxOperationCount = 0x1p38;
// A server receives no larger share. Earlier releases compiled such models, so validate_program() accepts them.
inline constexpr size_t kMaxInputShareBytes = size_t{16} << 20;
inline constexpr uint32_t kMaxSplineIndexBits = 8;
inline constexpr uint32_t kMaxSplineTableBits = 18;
inline constexpr uint32_t kMaxSplineRangeBits = 29;
inline constexpr int32_t kMaxSplineCoefficient = 1 << 28;  // In magnitude, of intercepts and slopes.
inline constexpr size_t kMaxGatherAxisCount = 8;
inline constexpr size_t kMaxGatherOffsetCount = 65536;  // Of all axes of one Gather.
inline constexpr size_t kMaxOutputCount = 64;
inline constexpr size_t kMaxOutputElementCount = 32768;          // Of the scores. See validate_output_sizes().
inline constexpr size_t kMaxMaskElementCount = size_t{1} << 22;  // Of all masks, which only a manifest can tell apart.

// Checks the size limits of one tensor.
Status validate_shape(const ring::Shape& shape);

Status validate_input_share(const ring::Shape& input_shape);

// Checks the structure, shapes and size limits of a program from an untrusted source.
Status validate_program(const Program& program);

// Requires a Convolution node.
ring::ConvolutionShape get_convolution_shape(const Program& program, TensorIndex node_index);

// Checks that `parameters` has the sizes that a valid `program` declares.
Status validate_parameters(const Program& program, const Parameters& parameters);

// The operation's name in lower case, such as "max_pool".
const char* get_operation_name(const Operation& operation);

// Names a node in an error message.
std::string describe_node(const Program& program, TensorIndex node_index);

size_t get_weight_count(const Program& program, TensorIndex node_index);
size_t get_bias_count(const Program& program, TensorIndex node_index);
size_t get_output_element_count(const Program& program);

}  // namespace twinfer::model
