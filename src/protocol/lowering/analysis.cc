#include "protocol/lowering/analysis.h"

#include "protocol/lowering/lowering.h"
#include "protocol/steps/pooling_steps.h"

namespace twinfer::protocol {
namespace {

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
      if (std::holds_alternative<model::Requantize>(node.operation) ||
          std::holds_alternative<model::Spline>(node.operation)) {
        gates[node.inputs[index]] = node_index;
      } else if (sum != nullptr && sum->multipliers[index] == 1) {
        gates[node.inputs[index]] = gates[node_index];
      }
    }
  }
  return gates;
}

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

std::vector<TensorWidths> derive_widths(const model::Program& program, const std::vector<bool>& is_clamp_deferred) {
  std::vector<TensorWidths> widths(program.nodes.size());
  for (const model::Output& output : program.outputs) {
    widths[output.tensor].ring_bits = std::max(widths[output.tensor].ring_bits, output.ring_bits);
    widths[output.tensor].is_read_unopened = true;
  }
  for (size_t node_index = widths.size(); node_index-- > 0;) {
    const model::Node& node = program.nodes[node_index];
    for (size_t index = 0; widths[node_index].ring_bits > 0 && index < node.inputs.size(); ++index) {
      const TensorWidths required = visit_lowering(node, [&](const auto& lowering, const auto& operation) {
        return lowering.get_required_widths(operation, {index, widths[node_index], is_clamp_deferred[node_index]});
      });
      TensorWidths& input = widths[node.inputs[index]];
      input = {std::max(input.ring_bits, required.ring_bits), std::max(input.opened_bits, required.opened_bits),
               input.is_read_unopened || required.is_read_unopened};
    }
  }
  return widths;
}

}  // namespace

ProgramAnalysis analyze_program(const model::Program& program) {
  const std::vector<bool> is_clamp_deferred = find_deferred_clamps(program);
  return {derive_widths(program, is_clamp_deferred), is_clamp_deferred, find_consuming_gates(program)};
}

}  // namespace twinfer::protocol
