// The proof that no input overflows a ring: interval analysis, per channel, from the weights.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "model/program.h"

namespace twinfer::model {

// The closed interval [minimum, maximum].
struct Interval {
  int64_t minimum = 0;
  int64_t maximum = 0;

  bool contains_interval(const Interval& other) const { return minimum <= other.minimum && other.maximum <= maximum; }
  bool operator==(const Interval&) const = default;
};

// One interval per channel, which holds for every position and every valid input.
using ChannelBounds = std::vector<Interval>;

Interval get_hull(const ChannelBounds& bounds);

// The bits of an input element minus its minimum.
unsigned count_level_bits(const Input& input);

// The values that arbitrary shares of an input element can give, once the servers have reduced them to a narrow ring
// and extended them. It has 2^count_level_bits() values with is_reduced_exactly, and otherwise about three times as
// many. With is_clamped it is the declared range.
Interval get_enforced_range(const Input& input);

// The inputs for which a proof holds. The compiler proves kEnforced, so that no client can make a ring wrap around.
enum class InputRange { kDeclared, kEnforced };

// The bounds of one node, given those of all earlier nodes. Reads no declared width, so a compiler can call it while
// it builds a program. Requires consistent shapes and parameter sizes. Fails if a bound exceeds 2^60.
Result<ChannelBounds> compute_node_bounds(const Program& program, TensorIndex node_index,
                                          const NodeParameters& parameters,
                                          std::span<const ChannelBounds> earlier_bounds, InputRange input_range);

// The bounds of every node.
Result<std::vector<ChannelBounds>> compute_bounds(const Program& program, const Parameters& parameters,
                                                  InputRange input_range = InputRange::kDeclared);

// The values that a node's or an output's declared width allows.
Interval get_allowed_range(const Requantize& requantize);
Interval get_allowed_range(const MaxPool& pool);
Interval get_allowed_range(const Spline& spline);
Interval get_allowed_range(const Output& output);
// The same for the first input of any operation. Nothing for a linear one.
std::optional<Interval> get_declared_range(const Operation& operation);

// The smallest valid input_bits and Output::ring_bits. The result can exceed the largest ring.
uint32_t get_required_input_bits(const Requantize& requantize, Interval input, uint32_t max_ring_bits = 32);
uint32_t get_required_input_bits(const Spline& spline, Interval input);
uint32_t get_required_output_bits(Interval output);

// The smallest Requantize::activation_bits that allows has_narrow_input.
uint32_t get_narrow_activation_bits(const Requantize& requantize, const ChannelBounds& input);

// Sets every input_bits, MaxPool::minimum, MaxPool::value_bits and Output::ring_bits, then validates the
// program. Fails with the name of the first node that needs too many bits.
Status assign_bit_widths(Program& program, const Parameters& parameters,
                         InputRange input_range = InputRange::kDeclared);

// Proves that the declared widths of a valid program, and each Requantize::has_narrow_input, hold for every input.
Status verify_bit_widths(const Program& program, const Parameters& parameters,
                         InputRange input_range = InputRange::kDeclared);

// Proves less: that the low Program::word_bits bits of each value show whether it is within its declared width.
Status verify_no_wraparound(const Program& program, const Parameters& parameters);

}  // namespace twinfer::model
