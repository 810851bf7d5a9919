// Prints the flights, bytes and CPU time of each form of the gates, for the layers of one compiled model.
#include <fmt/core.h>

#include <map>

#include "../model_benchmark.h"
#include "digit_tree_gate.h"
#include "measurement.h"
#include "point_function_gate.h"
#include "protocol/gates/adder_gates.h"
#include "protocol/gates/requantize_gate.h"
#include "protocol/plan.h"
#include "protocol/steps/pooling_steps.h"

namespace twinfer::protocol {
namespace {

constexpr InputOffset kAllowed = InputOffset::kAllowed;
constexpr InputOffset kPropagated = InputOffset::kPropagated;
constexpr InputOffset kAbsent = InputOffset::kAbsent;

struct Layer {
  RequantizeWidths widths;
  size_t element_count = 0;
};

Layer describe_layer(const model::Node& node, unsigned output_bits) {
  const auto& requantize = std::get<model::Requantize>(node.operation);
  return {{requantize.input_bits, requantize.shift, requantize.activation_bits, output_bits},
          node.shape.get_element_count()};
}

std::vector<GateUse> create_narrow_gate_and_extension(const Layer& layer) {
  RequantizeWidths narrow = layer.widths;
  narrow.output_bits = std::min(narrow.output_bits, narrow.activation_bits + 2);
  std::vector<GateUse> uses{{create_requantize_gate(narrow), layer.element_count, kAllowed}};
  if (narrow.output_bits < layer.widths.output_bits) {
    uses.push_back({create_extend_gate(narrow.output_bits, layer.widths.output_bits, kAbsent), layer.element_count});
  }
  return uses;
}

void compare_requantize_gates(const std::map<size_t, Layer>& layers_by_node) {
  const auto print_uses = [&](const std::string& name, const auto& list_uses) {
    std::vector<GateUse> uses;
    size_t element_count = 0;
    for (const auto& [node_index, layer] : layers_by_node) {
      std::ranges::copy(list_uses(layer), std::back_inserter(uses));
      element_count += layer.element_count;
    }
    print_table_row(name, uses, element_count);
  };
  const auto print_gate = [&](const std::string& name, const auto& create_gate) {
    print_uses(name, [&](const Layer& layer) {
      return std::vector<GateUse>{{create_gate(layer.widths), layer.element_count, kAllowed}};
    });
  };
  print_table_header("The other requantize layers");
  for (const uint64_t weight : {2, 4, 6, 12, 24}) {
    const CostWeights weights{.dealer_bit = 2 * kOnlineBitCost / weight};
    print_gate(fmt::format("Tables, online bit weight {}{}", weight,
                           weights.dealer_bit == CostWeights().dealer_bit ? " (default)" : ""),
               [&](const RequantizeWidths& widths) { return create_requantize_gate(widths, weights); });
  }
  print_uses("Narrow output, then extend", create_narrow_gate_and_extension);
  for (const unsigned digit_bits : {4, 3, 2, 1}) {
    print_gate(fmt::format("AND tree on {}-bit digits", digit_bits),
               [&](const RequantizeWidths& widths) { return create_digit_tree_gate(widths, digit_bits); });
  }
  print_gate("Adder", create_adder_requantize_gate);
  print_uses("Point functions", [](const Layer& layer) {
    return std::vector<GateUse>{
        {create_point_function_gate(layer.widths), layer.element_count, kAllowed, 1, count_key_bits(layer.widths)}};
  });
}

// For a 3x3 window: two comparisons for each result along the columns, and two for each result along the rows.
void compare_pooling_forms(const Layer& layer, const model::Node& pool, const ring::Shape& input_shape,
                           unsigned wide_bits) {
  const unsigned bits = get_difference_bits(std::get<model::MaxPool>(pool.operation));
  const size_t row_count = pool.shape.get_element_count();
  const size_t column_count = row_count / pool.shape.height * input_shape.height;
  RequantizeWidths wide_widths = layer.widths;
  wide_widths.output_bits = wide_bits;

  const GateUse first{create_requantize_gate(layer.widths), layer.element_count, kAllowed};
  const GateUse extend{create_extend_gate(bits, wide_bits, kAbsent), row_count};
  GateUse parallel_extend = extend;
  parallel_extend.is_parallel = true;
  const auto use_rectify = [&](unsigned input_bits, unsigned output_bits, InputOffset offset) {
    const std::shared_ptr<const Gate> gate = create_rectify_gate(input_bits, output_bits, offset);
    return std::pair{GateUse{gate, column_count, offset}, GateUse{gate, row_count, offset}};
  };
  const auto [narrow_column, narrow_row] = use_rectify(bits, bits, kAbsent);
  const auto [wide_column, wide_row] = use_rectify(bits, wide_bits, kAbsent);
  const unsigned raw_bits = layer.widths.input_bits + 1;
  const auto [raw_column, raw_row] = use_rectify(raw_bits, raw_bits, kPropagated);
  const GateUse three_way_column{create_three_way_gate(bits), column_count, kPropagated, 2};
  const GateUse three_way_row{three_way_column.gate, row_count, kPropagated, 2};

  print_table_header("Max pool and its requantize layer");
  const auto print_form = [&](const std::string& name, const std::vector<GateUse>& uses) {
    print_table_row(name, uses, row_count);
  };
  print_form("Narrow tournament, widened at the last level",
             {first, narrow_column, narrow_column, narrow_row, wide_row, parallel_extend});
  print_form("Narrow tournament, then extend", {first, narrow_column, narrow_column, narrow_row, narrow_row, extend});
  print_form("Wide tournament", {{create_requantize_gate(wide_widths), layer.element_count, kAllowed},
                                 wide_column,
                                 wide_column,
                                 wide_row,
                                 wide_row});
  print_form("Tournament before the requantize gate",
             {raw_column, raw_column, raw_row, raw_row, {create_requantize_gate(wide_widths), row_count, kAllowed}});
  const GateUse offset_extend{create_extend_gate(bits, wide_bits, kAllowed), row_count, kAllowed};
  GateUse parallel_offset_extend = offset_extend;
  parallel_offset_extend.is_parallel = true;
  print_form("Three-way along the columns", {first, three_way_column, use_rectify(bits, bits, kPropagated).second,
                                             use_rectify(bits, wide_bits, kAllowed).second, parallel_offset_extend});
  print_form("Three-way along the rows, then extend",
             {first, narrow_column, narrow_column, three_way_row, offset_extend});
  print_form("Three-way along both, then extend", {first, three_way_column, three_way_row, offset_extend});

  const std::shared_ptr<const Gate> adder = create_adder_rectify_gate(bits, bits, kAbsent);
  print_form("Adder", {{create_adder_requantize_gate(layer.widths), layer.element_count, kAllowed},
                       {adder, column_count},
                       {adder, column_count},
                       {adder, row_count},
                       {create_adder_rectify_gate(bits, wide_bits, kAbsent), row_count},
                       parallel_extend});

  const unsigned shift = layer.widths.shift;
  const unsigned truncated_bits = raw_bits - shift;
  const GateUse truncate{create_truncate_gate({shift, truncated_bits}), layer.element_count, kAllowed};
  const GateUse clamp{
      create_requantize_gate({layer.widths.input_bits - shift, 0, layer.widths.activation_bits, wide_bits}), row_count};
  const auto [column, row] = use_rectify(truncated_bits, truncated_bits, kPropagated);
  const std::shared_ptr<const Gate> three_way = create_three_way_gate(truncated_bits);
  const GateUse three_rows{three_way, row_count, kPropagated, 2};
  print_form("Truncate, tournament, clamp", {truncate, column, column, row, row, clamp});
  print_form("Truncate, three-way along the rows, clamp (default)", {truncate, column, column, three_rows, clamp});
  print_form("Truncate, three-way along both, clamp",
             {truncate, {three_way, column_count, kPropagated, 2}, three_rows, clamp});
}

// Such a layer has the widths of its unclamped values, which do not suit the other forms.
void measure_narrow_pool(const Layer& layer, const ring::Shape& pool_shape, const ring::Shape& input_shape,
                         unsigned wide_bits) {
  const unsigned bits = layer.widths.activation_bits + 1;
  const size_t row_count = pool_shape.get_element_count();
  const std::shared_ptr<const Gate> rectify = create_rectify_gate(bits, bits, kPropagated);
  const GateUse column{rectify, row_count / pool_shape.height * input_shape.height, kPropagated};
  GateUse relu{rectify, row_count / 4, kPropagated};
  relu.is_parallel = true;
  print_table_header("Max pool and its requantize layer");
  print_table_row("Narrow pool",
                  {{create_truncate_gate({layer.widths.shift, bits}), layer.element_count, kAllowed},
                   column,
                   relu,
                   column,
                   {create_three_way_gate(bits), row_count, kPropagated, 2},
                   {create_extend_gate(bits, wide_bits, kPropagated), row_count, kPropagated}},
                  row_count);
}

Status compare_gates(const model::CompiledModel& model) {
  const std::vector<model::Node>& nodes = model.manifest.program.nodes;
  const std::vector<unsigned> ring_bits = derive_ring_bits(model.manifest.program);
  std::map<size_t, Layer> layers_by_node;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const model::Node& node = nodes[index];
    const auto* pool = std::get_if<model::MaxPool>(&node.operation);
    if (std::holds_alternative<model::Requantize>(node.operation) && ring_bits[index] > 0) {
      layers_by_node[index] = describe_layer(node, ring_bits[index]);
    } else if (pool != nullptr && pool->window.columns.size == 3 && layers_by_node.contains(node.inputs[0]) &&
               should_clamp_after_pool(nodes[node.inputs[0]], node) && ring_bits[index] > get_difference_bits(*pool)) {
      compare_pooling_forms(layers_by_node.extract(node.inputs[0]).mapped(), node, nodes[node.inputs[0]].shape,
                            ring_bits[index]);
    } else if (pool != nullptr && layers_by_node.contains(node.inputs[0]) &&
               is_narrow_pool(nodes[node.inputs[0]], node) && ring_bits[index] > get_difference_bits(*pool)) {
      measure_narrow_pool(layers_by_node.extract(node.inputs[0]).mapped(), node.shape, nodes[node.inputs[0]].shape,
                          ring_bits[index]);
    }
  }
  compare_requantize_gates(layers_by_node);
  return {};
}

}  // namespace
}  // namespace twinfer::protocol

int main(int argument_count, char** arguments) {
  return twinfer::run_model_benchmark(std::span(arguments, argument_count),
                                      "Compares the forms of the gates on the layers of a model.",
                                      twinfer::protocol::compare_gates);
}
