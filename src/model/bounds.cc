#include "model/bounds.h"

#include <algorithm>
#include <bit>

#include "model/window.h"

namespace twinfer::model {
namespace {

// A sum of up to 2^28 products of a 32-bit weight and a bound stays below 2^127.
constexpr int64_t kMaxMagnitude = int64_t{1} << 60;

struct WideInterval {
  __int128_t minimum = 0;
  __int128_t maximum = 0;

  void add_product(int64_t factor, const Interval& value) {
    minimum += __int128_t{factor} * (factor < 0 ? value.maximum : value.minimum);
    maximum += __int128_t{factor} * (factor < 0 ? value.minimum : value.maximum);
  }
};

Interval join_intervals(const Interval& left, const Interval& right) {
  return {std::min(left.minimum, right.minimum), std::max(left.maximum, right.maximum)};
}

Result<ChannelBounds> narrow_bounds(const std::vector<WideInterval>& wide_bounds) {
  ChannelBounds bounds;
  for (const WideInterval& wide : wide_bounds) {
    if (wide.minimum < -kMaxMagnitude || wide.maximum > kMaxMagnitude) {
      return make_error(ErrorCode::kInvalidArgument, "values can exceed 2^60");
    }
    bounds.push_back({static_cast<int64_t>(wide.minimum), static_cast<int64_t>(wide.maximum)});
  }
  return bounds;
}

bool can_read_padding(const ring::WindowAxis& axis, uint32_t tap, uint32_t input_size, uint32_t output_size) {
  return !is_inside(get_input_position(axis, 0, tap), input_size) ||
         !is_inside(get_input_position(axis, output_size - 1, tap), input_size);
}

struct BoundsCalculator {
  const Program& program;
  const Node& node;
  const NodeParameters& parameters;
  std::span<const ChannelBounds> earlier_bounds;
  InputRange input_range;

  const ChannelBounds& get_input_bounds() const { return earlier_bounds[node.inputs[0]]; }

  // Calls `function(tap, channel, values)` for each tap and input channel, in the order of the weights.
  template <typename Function>
  void visit_window_inputs(const ring::Window& window, Function function) const {
    const ring::Shape& input_shape = program.nodes[node.inputs[0]].shape;
    const ChannelBounds& input_bounds = get_input_bounds();
    for (uint32_t row = 0; row < window.rows.size; ++row) {
      for (uint32_t column = 0; column < window.columns.size; ++column) {
        const bool is_padded = can_read_padding(window.rows, row, input_shape.height, node.shape.height) ||
                               can_read_padding(window.columns, column, input_shape.width, node.shape.width);
        for (uint32_t channel = 0; channel < input_shape.channel_count; ++channel) {
          function(size_t{row} * window.columns.size + column, channel,
                   is_padded ? join_intervals(input_bounds[channel], {0, 0}) : input_bounds[channel]);
        }
      }
    }
  }

  Result<ChannelBounds> operator()(const Input& input) const {
    return ChannelBounds(node.shape.channel_count, input_range == InputRange::kEnforced
                                                       ? get_enforced_range(input)
                                                       : Interval{input.minimum, input.maximum});
  }
  Result<ChannelBounds> operator()(const Convolution& convolution) const {
    const size_t output_count = node.shape.channel_count;
    const size_t group_input_count = get_input_bounds().size() / convolution.group_count;
    const size_t group_output_count = output_count / convolution.group_count;
    std::vector<WideInterval> sums;
    for (const uint32_t bias : parameters.bias) {
      sums.push_back({static_cast<int32_t>(bias), static_cast<int32_t>(bias)});
    }
    visit_window_inputs(convolution.window, [&](size_t tap, size_t channel, Interval values) {
      const size_t weight_offset = (tap * group_input_count + channel % group_input_count) * output_count;
      const size_t first_output = channel / group_input_count * group_output_count;
      for (size_t output = first_output; output < first_output + group_output_count; ++output) {
        sums[output].add_product(static_cast<int32_t>(parameters.weights[weight_offset + output]), values);
      }
    });
    return narrow_bounds(sums);
  }
  Result<ChannelBounds> operator()(const WeightedSum& sum) const {
    std::vector<WideInterval> sums(node.shape.channel_count, {sum.constant, sum.constant});
    for (size_t term = 0; term < node.inputs.size(); ++term) {
      for (size_t channel = 0; channel < sums.size(); ++channel) {
        sums[channel].add_product(sum.multipliers[term], earlier_bounds[node.inputs[term]][channel]);
      }
    }
    return narrow_bounds(sums);
  }
  Result<ChannelBounds> operator()(const Constant& /*constant*/) const {
    ChannelBounds bounds(node.shape.channel_count, {kMaxMagnitude, -kMaxMagnitude});
    for (size_t index = 0; index < parameters.bias.size(); ++index) {
      const auto value = static_cast<int32_t>(parameters.bias[index]);
      Interval& interval = bounds[index % bounds.size()];
      interval = join_intervals(interval, {value, value});
    }
    return bounds;
  }
  Result<ChannelBounds> operator()(const Concatenation& /*concatenation*/) const {
    ChannelBounds bounds;
    for (const TensorIndex input : node.inputs) {
      bounds.insert(bounds.end(), earlier_bounds[input].begin(), earlier_bounds[input].end());
    }
    return bounds;
  }
  Result<ChannelBounds> operator()(const SumPool& pool) const {
    std::vector<WideInterval> sums(node.shape.channel_count);
    visit_window_inputs(pool.window,
                        [&](size_t /*tap*/, size_t channel, Interval values) { sums[channel].add_product(1, values); });
    return narrow_bounds(sums);
  }
  Result<ChannelBounds> operator()(const MaxPool& /*pool*/) const { return get_input_bounds(); }
  Result<ChannelBounds> operator()(const Requantize& requantize) const {
    if (requantize.get_min_input_bits() > 32) {
      return make_error(ErrorCode::kInvalidArgument,
                        "shift {} and activation_bits {} need a ring of {} bits, which exceeds 32 bits",
                        requantize.shift, requantize.activation_bits, requantize.get_min_input_bits());
    }
    const auto apply_gate = [&](int64_t value) {
      return std::clamp<int64_t>(value >> requantize.shift, requantize.minimum,
                                 requantize.minimum + (int64_t{1} << requantize.activation_bits));
    };
    ChannelBounds bounds;
    for (const Interval& input : get_input_bounds()) {
      bounds.push_back({apply_gate(input.minimum), apply_gate(input.maximum)});
    }
    return bounds;
  }
};

// The smallest `bits` with value <= 2^bits.
uint32_t get_ceiling_log2(int64_t value) { return value <= 1 ? 0 : std::bit_width(static_cast<uint64_t>(value - 1)); }

// The range is public, so it depends on the weights only through a bit count.
void assign_pool_range(MaxPool& pool, const Operation& producer, Interval input) {
  if (const auto* requantize = std::get_if<Requantize>(&producer)) {
    pool.minimum = requantize->minimum;
    pool.value_bits = std::max(1U, requantize->activation_bits);
  } else if (const auto* earlier_pool = std::get_if<MaxPool>(&producer)) {
    pool.minimum = earlier_pool->minimum;
    pool.value_bits = earlier_pool->value_bits;
  } else if (input.minimum >= 0) {
    pool.minimum = 0;
    pool.value_bits = std::max(1U, get_ceiling_log2(input.maximum));
  } else {
    pool.value_bits = get_ceiling_log2(std::max(-input.minimum, input.maximum)) + 1;
    pool.minimum = static_cast<int32_t>(-(int64_t{1} << (std::min(pool.value_bits, 32U) - 1)));
  }
}

Status check_bit_count(const Program& program, TensorIndex node_index, uint32_t bit_count) {
  if (bit_count > 32) {
    return make_error(ErrorCode::kInvalidArgument, "{} needs a ring of {} bits, above the limit of 32",
                      describe_node(program, node_index), bit_count);
  }
  return {};
}

// Checks each tensor that a non-linear node or an output reads against `widen_range(declared range)`.
template <typename Function>
Status verify_ranges(const Program& program, const std::vector<ChannelBounds>& bounds, Function widen_range) {
  const auto check_range = [&](TensorIndex consumer, TensorIndex tensor, Interval declared) -> Status {
    if (!widen_range(declared).contains_interval(get_hull(bounds[tensor]))) {
      return make_error(ErrorCode::kInvalidArgument, "{} can overflow its declared range [{}, {}]",
                        describe_node(program, consumer), declared.minimum, declared.maximum);
    }
    return {};
  };
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    const Node& node = program.nodes[index];
    if (const auto* requantize = std::get_if<Requantize>(&node.operation)) {
      TWINFER_RETURN_IF_ERROR(check_range(index, node.inputs[0], get_allowed_range(*requantize)));
    } else if (const auto* pool = std::get_if<MaxPool>(&node.operation)) {
      TWINFER_RETURN_IF_ERROR(check_range(index, node.inputs[0], get_allowed_range(*pool)));
    }
  }
  for (const Output& output : program.outputs) {
    TWINFER_RETURN_IF_ERROR(check_range(output.tensor, output.tensor, get_allowed_range(output)));
  }
  return {};
}

}  // namespace

Interval get_hull(const ChannelBounds& bounds) {
  Interval hull = bounds.front();
  for (const Interval& interval : bounds) {
    hull = join_intervals(hull, interval);
  }
  return hull;
}

unsigned count_level_bits(const Input& input) { return get_ceiling_log2(int64_t{input.maximum} - input.minimum + 1); }

Interval get_enforced_range(const Input& input) {
  const int64_t level_count = int64_t{1} << count_level_bits(input);
  if (input.is_clamped) {
    return {input.minimum, input.maximum};
  }
  if (input.is_reduced_exactly) {
    return {input.minimum, input.minimum + level_count - 1};
  }
  return {input.minimum - level_count, input.minimum + 2 * level_count - 2};
}

Result<ChannelBounds> compute_node_bounds(const Program& program, TensorIndex node_index,
                                          const NodeParameters& parameters,
                                          std::span<const ChannelBounds> earlier_bounds, InputRange input_range) {
  const Node& node = program.nodes[node_index];
  auto bounds = std::visit(BoundsCalculator{program, node, parameters, earlier_bounds, input_range}, node.operation);
  if (!bounds.is_ok()) {
    return add_context(bounds.get_error(), describe_node(program, node_index));
  }
  return bounds;
}

Result<std::vector<ChannelBounds>> compute_bounds(const Program& program, const Parameters& parameters,
                                                  InputRange input_range) {
  TWINFER_RETURN_IF_ERROR(validate_parameters(program, parameters));
  std::vector<ChannelBounds> bounds;
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    TWINFER_ASSIGN_OR_RETURN(auto node_bounds,
                             compute_node_bounds(program, index, parameters[index], bounds, input_range));
    bounds.push_back(std::move(node_bounds));
  }
  return bounds;
}

Interval get_allowed_range(const Requantize& requantize) {
  const int64_t range_size = int64_t{1} << (requantize.shift + requantize.activation_bits);
  const int64_t half_ring = int64_t{1} << (requantize.input_bits - 1);
  const int64_t offset = requantize.minimum * (int64_t{1} << requantize.shift);
  if (requantize.is_unclamped) {
    return {offset, offset + range_size - (int64_t{1} << requantize.shift) - 1};
  }
  return {offset - half_ring + 2 * range_size, offset + half_ring - range_size - 1};
}

Interval get_allowed_range(const MaxPool& pool) {
  return {pool.minimum, pool.minimum + (int64_t{1} << pool.value_bits)};
}

Interval get_allowed_range(const Output& output) {
  const int64_t half_ring = int64_t{1} << (output.ring_bits - 1);
  return {-half_ring, half_ring - 1};
}

uint32_t get_required_input_bits(const Requantize& requantize, Interval input) {
  Requantize candidate = requantize;
  candidate.input_bits = static_cast<uint32_t>(requantize.get_min_input_bits());
  if (candidate.input_bits <= 32) {
    while (candidate.input_bits < 63 && !get_allowed_range(candidate).contains_interval(input)) {
      ++candidate.input_bits;
    }
  }
  return candidate.input_bits;
}

uint32_t get_required_output_bits(Interval output) {
  return get_ceiling_log2(std::max(-output.minimum, output.maximum + 1)) + 1;
}

uint32_t get_narrow_activation_bits(const Requantize& requantize, const ChannelBounds& input) {
  uint64_t max_difference = 1;
  for (const Interval& values : input) {
    const Interval hull = join_intervals({values.minimum >> requantize.shift, values.maximum >> requantize.shift},
                                         {requantize.minimum, requantize.minimum});
    max_difference = std::max<uint64_t>(max_difference, hull.maximum - hull.minimum);
  }
  return std::bit_width(max_difference);
}

Status assign_bit_widths(Program& program, const Parameters& parameters, InputRange input_range) {
  TWINFER_ASSIGN_OR_RETURN(const auto bounds, compute_bounds(program, parameters, input_range));
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    Node& node = program.nodes[index];
    if (auto* requantize = std::get_if<Requantize>(&node.operation)) {
      requantize->input_bits = get_required_input_bits(*requantize, get_hull(bounds[node.inputs[0]]));
      TWINFER_RETURN_IF_ERROR(check_bit_count(program, index, requantize->input_bits));
    } else if (auto* pool = std::get_if<MaxPool>(&node.operation)) {
      assign_pool_range(*pool, program.nodes[node.inputs[0]].operation, get_hull(bounds[node.inputs[0]]));
      TWINFER_RETURN_IF_ERROR(check_bit_count(program, index, pool->value_bits + 3));
    }
  }
  for (Output& output : program.outputs) {
    output.ring_bits = get_required_output_bits(get_hull(bounds[output.tensor]));
    TWINFER_RETURN_IF_ERROR(check_bit_count(program, output.tensor, output.ring_bits));
  }
  return validate_program(program);
}

Status verify_bit_widths(const Program& program, const Parameters& parameters, InputRange input_range) {
  TWINFER_ASSIGN_OR_RETURN(const auto bounds, compute_bounds(program, parameters, input_range));
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    const auto* requantize = std::get_if<Requantize>(&program.nodes[index].operation);
    if (requantize == nullptr || !requantize->has_narrow_input) {
      continue;
    }
    const uint32_t bits = get_narrow_activation_bits(*requantize, bounds[program.nodes[index].inputs[0]]);
    if (bits > requantize->activation_bits) {
      return make_error(ErrorCode::kInvalidArgument, "{} has activation_bits {}, but has_narrow_input needs {}",
                        describe_node(program, index), requantize->activation_bits, bits);
    }
  }
  return verify_ranges(program, bounds, [](Interval declared) { return declared; });
}

Status verify_no_wraparound(const Program& program, const Parameters& parameters) {
  TWINFER_ASSIGN_OR_RETURN(const auto bounds, compute_bounds(program, parameters));
  // No value of the widened range outside the declared one is congruent modulo 2^32 to a value inside it.
  return verify_ranges(program, bounds, [](Interval declared) {
    constexpr int64_t kRingSize = int64_t{1} << 32;
    return Interval{declared.maximum - kRingSize + 1, declared.minimum + kRingSize - 1};
  });
}

}  // namespace twinfer::model
