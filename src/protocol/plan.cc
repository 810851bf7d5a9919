// Lowers each node of a program to steps.
#include "protocol/plan.h"

#include <algorithm>
#include <bit>
#include <map>

#include "model/bounds.h"
#include "model/evaluator.h"
#include "protocol/plan_memory.h"
#include "protocol/steps/convolution_step.h"
#include "protocol/steps/local_steps.h"
#include "protocol/steps/nonlinear_steps.h"
#include "protocol/steps/pooling_steps.h"

namespace twinfer::protocol {
namespace {

struct TensorWidths {
  unsigned ring_bits = 0;    // What the widest consumer needs; 0 if no output depends on the tensor.
  unsigned opened_bits = 0;  // What the widest convolution of the tensor, or of a concatenation with it, needs.
  bool is_read_unopened = false;
};

// An output counts as a consumer.
std::vector<size_t> count_consumers(const model::Program& program) {
  std::vector<size_t> consumer_counts(program.nodes.size());
  for (const model::Output& output : program.outputs) {
    ++consumer_counts[output.tensor];
  }
  for (const model::Node& node : program.nodes) {
    for (const model::TensorIndex input : node.inputs) {
      ++consumer_counts[input];
    }
  }
  return consumer_counts;
}

// For each node, the Requantize that is its only use, directly or with multiplier 1 in sums.
std::vector<std::optional<model::TensorIndex>> find_consuming_gates(const model::Program& program) {
  const std::vector<size_t> consumer_counts = count_consumers(program);
  std::vector<std::optional<model::TensorIndex>> gates(program.nodes.size());
  for (auto node_index = static_cast<model::TensorIndex>(gates.size()); node_index-- > 0;) {
    const model::Node& node = program.nodes[node_index];
    const auto* sum = std::get_if<model::WeightedSum>(&node.operation);
    for (size_t index = 0; index < node.inputs.size(); ++index) {
      if (consumer_counts[node.inputs[index]] != 1) {
        continue;
      }
      if (std::holds_alternative<model::Requantize>(node.operation)) {
        gates[node.inputs[index]] = node_index;
      } else if (sum != nullptr && sum->multipliers[index] == 1) {
        gates[node.inputs[index]] = gates[node_index];
      }
    }
  }
  return gates;
}

// For each node, whether it is a Requantize that only truncates, because the MaxPool that consumes it clamps.
std::vector<bool> find_deferred_clamps(const model::Program& program) {
  const std::vector<size_t> consumer_counts = count_consumers(program);
  std::vector<bool> is_deferred(program.nodes.size());
  for (const model::Node& node : program.nodes) {
    for (const model::TensorIndex input : node.inputs) {
      is_deferred[input] =
          program.conversion == model::Conversion::kTable && consumer_counts[input] == 1 &&
          (is_narrow_pool(program.nodes[input], node) || should_clamp_after_pool(program.nodes[input], node)) &&
          keeps_range_bit(program.nodes[input], node);
    }
  }
  return is_deferred;
}

RangeCheck get_range_check(const model::Requantize& requantize) {
  const model::RangeChecks checks = model::get_range_checks(requantize);
  if (checks.checks_lower) {
    return checks.checks_upper ? RangeCheck::kBoth : RangeCheck::kLower;
  }
  return checks.checks_upper ? RangeCheck::kUpper : RangeCheck::kNone;
}

unsigned get_required_input_bits(const model::Node& node, size_t input_index, unsigned output_bits) {
  if (const auto* requantize = std::get_if<model::Requantize>(&node.operation)) {
    return requantize->input_bits;
  }
  if (const auto* pool = std::get_if<model::MaxPool>(&node.operation)) {
    return get_difference_bits(*pool);
  }
  if (const auto* sum = std::get_if<model::WeightedSum>(&node.operation)) {
    const unsigned shift = std::countr_zero(static_cast<uint32_t>(sum->multipliers[input_index]));
    return output_bits - std::min(shift, output_bits - 1);
  }
  return output_bits;
}

unsigned get_truncation_bits(const model::Requantize& requantize) {
  return requantize.shift + get_difference_bits(requantize);
}

std::vector<TensorWidths> derive_widths(const model::Program& program) {
  const std::vector<bool> is_clamp_deferred = find_deferred_clamps(program);
  std::vector<TensorWidths> widths(program.nodes.size());
  for (const model::Output& output : program.outputs) {
    widths[output.tensor].ring_bits = std::max(widths[output.tensor].ring_bits, output.ring_bits);
    widths[output.tensor].is_read_unopened = true;
  }
  for (size_t node_index = widths.size(); node_index-- > 0;) {
    const model::Node& node = program.nodes[node_index];
    const unsigned ring_bits = widths[node_index].ring_bits;
    for (size_t index = 0; ring_bits > 0 && index < node.inputs.size(); ++index) {
      TensorWidths& input = widths[node.inputs[index]];
      input.ring_bits = std::max(input.ring_bits, is_clamp_deferred[node_index]
                                                      ? get_truncation_bits(std::get<model::Requantize>(node.operation))
                                                      : get_required_input_bits(node, index, ring_bits));
      if (std::holds_alternative<model::Convolution>(node.operation)) {
        input.opened_bits = std::max(input.opened_bits, ring_bits);
      } else if (std::holds_alternative<model::Concatenation>(node.operation)) {
        input.opened_bits = std::max(input.opened_bits, widths[node_index].opened_bits);
        input.is_read_unopened |= widths[node_index].is_read_unopened;
      } else {
        input.is_read_unopened = true;
      }
    }
  }
  return widths;
}

class Lowering {
 public:
  Lowering(model::Program program, Mode mode, const LinkProfile& link)
      : widths_(derive_widths(program)),
        is_clamp_deferred_(find_deferred_clamps(program)),
        consuming_gates_(find_consuming_gates(program)),
        values_(program.nodes.size()),
        builder_(std::move(program), mode, link) {}

  std::shared_ptr<const Plan> lower_program(size_t expression_bytes) && {
    const model::Program& program = builder_.get_program();
    for (node_index_ = 0; node_index_ < program.nodes.size(); ++node_index_) {
      if (node_index_ == 0 || get_ring_bits() > 0) {
        builder_.begin_node(node_index_);
        values_[node_index_] =
            std::visit([this](const auto& operation) { return lower_node(operation); }, get_node().operation);
      }
    }
    for (const model::Output& output : program.outputs) {
      builder_.begin_node(output.tensor);
      builder_.add_output(store_output(builder_, values_[output.tensor], output.ring_bits));
    }
    return std::move(builder_).finish_plan(expression_bytes);
  }

 private:
  const model::Node& get_node() const { return builder_.get_program().nodes[node_index_]; }
  unsigned get_ring_bits() const { return widths_[node_index_].ring_bits; }
  Expression& get_input(size_t input_index = 0) { return values_[get_node().inputs[input_index]]; }
  void store_value(Expression& value) { value = create_expression(store_expression(builder_, value)); }

  // A client's shares may add up to anything, so only their low bits count. That enforces the range which the compiler
  // proves. A ring that is no wider needs no gate, because each of its elements is the residue of a value in that
  // range.
  Expression lower_node(const model::Input& input) {
    const NarrowRing ring{static_cast<uint32_t>(input.minimum), model::count_level_bits(input) + 1};
    if (input.is_clamped) {
      return clamp_to_range(builder_, ring, static_cast<uint32_t>(input.maximum),
                            create_expression(builder_.add_input()), get_ring_bits());
    }
    return (input.is_reduced_exactly ? reduce_to_range : widen_ring)(
        builder_, ring, create_expression(builder_.add_input()), get_ring_bits());
  }

  Expression lower_node(const model::Constant&) { return create_expression(load_constant(builder_, node_index_)); }

  Expression lower_node(const model::Convolution&) {
    const std::optional<model::TensorIndex> gate =
        builder_.get_mode() == Mode::kPair ? consuming_gates_[node_index_] : std::nullopt;
    if (gate) {
      deferred_products_[*gate].push_back(node_index_);
    }
    return create_expression(
        apply_convolution(builder_, node_index_, open_tensor(get_node().inputs[0]), get_ring_bits(), gate.has_value()));
  }

  // The input of the current node, which is a Requantize.
  Accumulator create_accumulator() {
    const auto products = deferred_products_.extract(node_index_);
    return {get_input(), products ? std::optional(builder_.add_product_sum(products.mapped())) : std::nullopt};
  }

  // Opens each tensor once. A concatenation is opened through its parts, which other concatenations may share.
  const OpenedInput& open_tensor(model::TensorIndex tensor) {
    if (!opened_inputs_.contains(tensor)) {
      opened_inputs_.emplace(tensor, open_input(builder_, values_[tensor], widths_[tensor].opened_bits));
    }
    return opened_inputs_.at(tensor);
  }

  Expression lower_node(const model::WeightedSum& sum) {
    Expression result{.shape = get_node().shape, .constant = static_cast<uint32_t>(sum.constant)};
    for (size_t index = 0; index < sum.multipliers.size(); ++index) {
      if (get_input(index).terms.size() > kMaxInlinedTermCount) {
        store_value(get_input(index));
      }
      add_expression(result, get_input(index), static_cast<uint32_t>(sum.multipliers[index]));
    }
    return result;
  }

  Expression lower_node(const model::Concatenation&) {
    if (widths_[node_index_].opened_bits > 0) {
      std::vector<OpenedInput> parts;
      for (const model::TensorIndex input : get_node().inputs) {
        parts.push_back(open_tensor(input));
      }
      opened_inputs_.emplace(node_index_, concatenate_openings(builder_, parts));
    }
    if (!widths_[node_index_].is_read_unopened) {
      return {};
    }
    std::vector<Tensor> parts;
    for (size_t index = 0; index < get_node().inputs.size(); ++index) {
      store_value(get_input(index));
      parts.push_back(get_input(index).terms[0].tensor);
    }
    return concatenate_tensors(parts);
  }

  Expression lower_node(const model::SumPool& pool) {
    return apply_sum_pool(builder_, pool, get_input(), get_node().shape);
  }

  Expression lower_node(const model::MaxPool& pool) {
    const model::TensorIndex input = get_node().inputs[0];
    if (!is_clamp_deferred_[input]) {
      return apply_max_pool(builder_, pool, get_input(), get_node().shape, get_ring_bits());
    }
    const auto& requantize = std::get<model::Requantize>(builder_.get_program().nodes[input].operation);
    if (requantize.has_narrow_input) {
      const auto minimum = static_cast<uint32_t>(requantize.minimum);
      return add_constant(apply_narrow_max_pool(builder_, pool.window, add_constant(get_input(), -minimum),
                                                get_node().shape, get_difference_bits(requantize), get_ring_bits()),
                          minimum);
    }
    return lower_requantize({requantize.input_bits - requantize.shift, 0, requantize.activation_bits,
                             requantize.minimum, requantize.is_clip},
                            {apply_three_row_max_pool(builder_, pool.window, get_input(), get_node().shape,
                                                      get_difference_bits(requantize))});
  }

  Expression lower_node(const model::Requantize& requantize) {
    if (!is_clamp_deferred_[node_index_]) {
      return lower_requantize(requantize, create_accumulator());
    }
    return apply_truncate(builder_, {requantize.shift, get_difference_bits(requantize)}, create_accumulator());
  }

  Expression lower_requantize(const model::Requantize& requantize, Accumulator input) {
    const auto minimum = static_cast<uint32_t>(requantize.minimum);
    input.value.constant -= minimum << requantize.shift;
    if (requantize.is_unclamped) {
      const unsigned quotient_bits = std::min(requantize.activation_bits + 1, get_ring_bits());
      return add_constant(apply_truncate(builder_, {requantize.shift, quotient_bits, get_ring_bits()}, input), minimum);
    }
    const RequantizeWidths widths{requantize.input_bits, requantize.shift, requantize.activation_bits, get_ring_bits(),
                                  get_range_check(requantize)};
    return add_constant(apply_requantize(builder_, widths, input), minimum);
  }

  std::vector<TensorWidths> widths_;
  std::vector<bool> is_clamp_deferred_;
  std::vector<std::optional<model::TensorIndex>> consuming_gates_;
  std::map<model::TensorIndex, std::vector<model::TensorIndex>> deferred_products_;  // The convolutions of each gate.
  std::vector<Expression> values_;
  PlanBuilder builder_;
  std::map<model::TensorIndex, OpenedInput> opened_inputs_;
  model::TensorIndex node_index_ = 0;
};

}  // namespace

std::vector<unsigned> derive_ring_bits(const model::Program& program) {
  std::vector<unsigned> ring_bits;
  std::ranges::transform(derive_widths(program), std::back_inserter(ring_bits), &TensorWidths::ring_bits);
  return ring_bits;
}

Result<std::shared_ptr<const Plan>> create_plan(model::Program program, Mode mode, size_t max_memory_bytes,
                                                const LinkProfile& link) {
  TWINFER_RETURN_IF_ERROR(model::validate_program(program));
  if (program.word_bits != 32) {
    return make_error(ErrorCode::kInvalidArgument, "the program has {}-bit words, and the gates take only 32",
                      program.word_bits);
  }
  const PlanMemoryBound bound = bound_plan_memory(program);
  TWINFER_RETURN_IF_ERROR(check_plan_memory(bound.total_bytes, max_memory_bytes));
  return Lowering(std::move(program), mode, link).lower_program(bound.expression_bytes);
}

}  // namespace twinfer::protocol
