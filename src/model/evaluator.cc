#include "model/evaluator.h"

#include <algorithm>

#include "model/bounds.h"
#include "model/manifest.h"
#include "model/window.h"

namespace twinfer::model {
namespace {

using Tensor = std::span<const uint32_t>;

Status check_range(Tensor values, Interval range) {
  const auto minimum = static_cast<uint32_t>(range.minimum);
  uint32_t largest_offset = 0;
  for (const uint32_t value : values) {
    largest_offset = std::max(largest_offset, value - minimum);
  }
  if (largest_offset > range.maximum - range.minimum) {
    return make_error(ErrorCode::kInvalidArgument, "a value is outside the declared range [{}, {}]", range.minimum,
                      range.maximum);
  }
  return {};
}

void repeat_values(Tensor values, std::span<uint32_t> output) {
  for (size_t offset = 0; offset < output.size(); offset += values.size()) {
    std::ranges::copy(values, output.subspan(offset).begin());
  }
}

// Computes one node's tensor modulo 2^32.
struct NodeEvaluator {
  const Program& program;
  TensorIndex node_index;
  const std::optional<ring::Convolution>& convolution;
  Tensor bias;
  const std::vector<RingArray>& tensors;
  std::span<uint32_t> output;
  size_t& clamped_count;
  const Node& node = program.nodes[node_index];

  Tensor get_input(size_t index = 0) const { return tensors[node.inputs[index]]; }

  template <typename Function>
  void pool_input(const ring::Window& window, uint32_t initial_value, Function combine_values) const {
    const ring::Shape& input_shape = program.nodes[node.inputs[0]].shape;
    const size_t channel_count = node.shape.channel_count;
    std::ranges::fill(output, initial_value);
    for (size_t pixel = 0; pixel < output.size() / channel_count; ++pixel) {
      uint32_t* results = &output[pixel * channel_count];
      for (uint32_t tap = 0; tap < window.rows.size * window.columns.size; ++tap) {
        const int64_t row = get_input_position(window.rows, pixel / node.shape.width, tap / window.columns.size);
        const int64_t column = get_input_position(window.columns, pixel % node.shape.width, tap % window.columns.size);
        if (is_inside(row, input_shape.height) && is_inside(column, input_shape.width)) {
          const uint32_t* values = &get_input()[(row * input_shape.width + column) * channel_count];
          std::transform(results, results + channel_count, values, results, combine_values);
        }
      }
    }
  }

  Status operator()(const Input& input) const { return check_range(output, {input.minimum, input.maximum}); }
  Status operator()(const Convolution& /*operation*/) const {
    TWINFER_CHECK(convolution.has_value());
    repeat_values(bias, output);
    convolution->accumulate_region(get_input(), output, {{0, node.shape.height}, {0, node.shape.channel_count}});
    return {};
  }
  Status operator()(const WeightedSum& sum) const {
    std::ranges::fill(output, static_cast<uint32_t>(sum.constant));
    for (size_t term = 0; term < node.inputs.size(); ++term) {
      const auto multiplier = static_cast<uint32_t>(sum.multipliers[term]);
      std::ranges::transform(output, get_input(term), output.begin(),
                             [multiplier](uint32_t total, uint32_t value) { return total + multiplier * value; });
    }
    return {};
  }
  Status operator()(const Constant& /*constant*/) const {
    repeat_values(bias, output);
    return {};
  }
  Status operator()(const Concatenation& /*concatenation*/) const {
    auto destination = output.begin();
    for (size_t pixel = 0; destination != output.end(); ++pixel) {
      for (size_t index = 0; index < node.inputs.size(); ++index) {
        const size_t channel_count = program.nodes[node.inputs[index]].shape.channel_count;
        destination =
            std::ranges::copy(get_input(index).subspan(pixel * channel_count, channel_count), destination).out;
      }
    }
    return {};
  }
  Status operator()(const SumPool& pool) const {
    pool_input(pool.window, 0, std::plus<>());
    return {};
  }
  Status operator()(const MaxPool& pool) const {
    TWINFER_RETURN_IF_ERROR(check_range(get_input(), get_allowed_range(pool)));
    pool_input(pool.window, pool.minimum, [](uint32_t left, uint32_t right) {
      return static_cast<uint32_t>(std::max(static_cast<int32_t>(left), static_cast<int32_t>(right)));
    });
    return {};
  }
  Status operator()(const Requantize& requantize) const {
    TWINFER_RETURN_IF_ERROR(check_range(get_input(), get_allowed_range(requantize)));
    const auto minimum = static_cast<uint32_t>(requantize.minimum);
    const int32_t limit = 1 << requantize.activation_bits;
    const RangeChecks checks = get_range_checks(requantize);
    const int32_t lowest_exact = checks.checks_lower ? 0 : INT32_MIN;
    const int32_t highest_exact = checks.checks_upper ? limit - 1 : INT32_MAX;
    const uint32_t shift = requantize.shift;
    const Tensor input = get_input();
    uint32_t inexact_count = 0;
    for (size_t index = 0; index < input.size(); ++index) {
      const int32_t value = static_cast<int32_t>(input[index] - (minimum << shift)) >> shift;
      inexact_count += static_cast<uint32_t>(value < lowest_exact) + static_cast<uint32_t>(value > highest_exact);
      output[index] = minimum + std::clamp(value, 0, limit);
    }
    clamped_count += inexact_count;
    return {};
  }
};

// For each node, whether an output depends on it. The servers evaluate no other node.
std::vector<bool> find_used_nodes(const Program& program) {
  std::vector<bool> is_used(program.nodes.size());
  for (const Output& output : program.outputs) {
    is_used[output.tensor] = true;
  }
  for (size_t index = is_used.size(); index-- > 0;) {
    for (const TensorIndex input : program.nodes[index].inputs) {
      is_used[input] = is_used[input] || is_used[index];
    }
  }
  return is_used;
}

}  // namespace

Result<Evaluator> Evaluator::create(const Program& program, const Parameters& parameters) {
  TWINFER_RETURN_IF_ERROR(validate_program(program));
  TWINFER_RETURN_IF_ERROR(verify_no_wraparound(program, parameters));
  Evaluator evaluator;
  evaluator.program_ = program;
  evaluator.nodes_.resize(program.nodes.size());
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    PreparedNode& prepared = evaluator.nodes_[index];
    if (std::holds_alternative<Convolution>(program.nodes[index].operation)) {
      prepared.convolution.emplace(get_convolution_shape(program, index), parameters[index].weights, 32);
    }
    prepared.bias = RingArray::copy_from(parameters[index].bias);
    for (const TensorIndex input : program.nodes[index].inputs) {
      evaluator.nodes_[input].last_consumer = index;
    }
  }
  for (const Output& output : program.outputs) {
    evaluator.nodes_[output.tensor].last_consumer = program.nodes.size();
  }
  return evaluator;
}

Result<std::vector<int64_t>> Evaluator::evaluate_scan(std::span<const uint32_t> input) const {
  TWINFER_ASSIGN_OR_RETURN(Evaluation evaluation, evaluate_with_clamp_count(input));
  return std::move(evaluation.logits_fixed_point);
}

Result<Evaluation> Evaluator::evaluate_with_clamp_count(std::span<const uint32_t> input) const {
  size_t clamped_count = 0;
  TWINFER_ASSIGN_OR_RETURN(const auto tensors, evaluate_nodes(input, /*keeps_all_tensors=*/false, clamped_count));
  std::vector<uint32_t> ring_values;
  for (const Output& output : program_.outputs) {
    ring_values.insert(ring_values.end(), tensors[output.tensor].begin(), tensors[output.tensor].end());
  }
  return Evaluation{decode_outputs(program_, ring_values), clamped_count};
}

Result<std::vector<RingArray>> Evaluator::evaluate_tensors(std::span<const uint32_t> input) const {
  size_t clamped_count = 0;
  return evaluate_nodes(input, /*keeps_all_tensors=*/true, clamped_count);
}

Result<std::vector<RingArray>> Evaluator::evaluate_nodes(std::span<const uint32_t> input, bool keeps_all_tensors,
                                                         size_t& clamped_count) const {
  if (const size_t expected_size = program_.nodes[0].shape.get_element_count(); input.size() != expected_size) {
    return make_error(ErrorCode::kInvalidArgument, "the input has {} elements, expected {}", input.size(),
                      expected_size);
  }
  const std::vector<bool> reaches_output = find_used_nodes(program_);
  size_t ignored_count = 0;
  std::vector<RingArray> tensors(nodes_.size());
  for (TensorIndex index = 0; index < nodes_.size(); ++index) {
    const Node& node = program_.nodes[index];
    tensors[index] = index == 0 ? RingArray::copy_from(input) : RingArray(node.shape.get_element_count());
    const NodeEvaluator evaluator{program_,
                                  index,
                                  nodes_[index].convolution,
                                  nodes_[index].bias,
                                  tensors,
                                  tensors[index],
                                  reaches_output[index] ? clamped_count : ignored_count};
    if (const Status status = std::visit(evaluator, node.operation); !status.is_ok()) {
      return add_context(status.get_error(), describe_node(program_, index));
    }
    for (const TensorIndex consumed : node.inputs) {
      if (!keeps_all_tensors && nodes_[consumed].last_consumer == index) {
        tensors[consumed] = {};
      }
    }
  }
  for (const Output& output : program_.outputs) {
    if (const Status status = check_range(tensors[output.tensor], get_allowed_range(output)); !status.is_ok()) {
      return add_context(status.get_error(), "output " + describe_node(program_, output.tensor));
    }
  }
  return tensors;
}

}  // namespace twinfer::model
