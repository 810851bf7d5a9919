#include "compiler/ring_fitting.h"

#include <set>

#include "compiler/heat_maps.h"
#include "model/bounds.h"

namespace twinfer::compiler {
namespace {

std::vector<int> limit_accumulators(const Graph& graph, std::vector<int> headroom_bits, int max_ring_bits) {
  // A gate that leaves its clamp until after a max pool needs another bit (protocol/steps/pooling_steps.h). With a
  // narrow input it declares two more than it uses.
  std::set<NodeIndex> pooled_nodes;
  for (const GraphNode& node : graph.nodes) {
    if (node.kind == NodeKind::kMaxPool && pooled_nodes.insert(node.inputs[0]).second) {
      headroom_bits[node.inputs[0]] += graph.nodes[node.inputs[0]].has_narrow_input ? 2 : 1;
    }
  }
  for (const GraphOutput& output : graph.outputs) {
    headroom_bits[output.node] += max_ring_bits - get_max_output_bits(max_ring_bits);
  }
  std::ranges::transform(headroom_bits, headroom_bits.begin(), [&](int bits) {
    return std::clamp(max_ring_bits - bits, kMinBits, get_max_accumulator_bits(max_ring_bits));
  });
  return headroom_bits;
}

}  // namespace

AllocationLimits fit_allocation_limits(const Graph& graph, const model::Manifest& manifest,
                                       const Sensitivity& sensitivity, Ranges& ranges, double max_variance_growth,
                                       int max_ring_bits) {
  const imaging::Preprocessing& preprocessing = manifest.preprocessing;
  return {.is_input_exact =
              manifest.input.normalization == model::ImageNormalization::kNone && !preprocessing.is_floating_point(),
          .max_accumulator_bits = limit_accumulators(
              graph, fit_headroom_bits(graph, sensitivity, ranges, max_variance_growth), max_ring_bits),
          .min_input_bits = static_cast<int>(preprocessing.input_bits),
          .max_ring_bits = max_ring_bits};
}

Result<QuantizedGraph> fit_rings(const Graph& graph, const Ranges& ranges, const Sensitivity& sensitivity,
                                 std::span<const int> guard_bits, AllocationLimits& limits, BitAllocation& allocation) {
  while (true) {
    allocation = allocate_bits(graph, ranges, sensitivity, limits);
    for (NodeIndex index = 0; index < graph.nodes.size(); ++index) {
      allocation.precisions[index].guard_bits = guard_bits[index];
    }
    TWINFER_ASSIGN_OR_RETURN(auto quantized,
                             quantize_graph(graph, ranges, sensitivity, allocation.precisions, limits.max_ring_bits));
    if (std::ranges::max(quantized.excess_bits) == 0) {
      return quantized;
    }
    for (NodeIndex index = 0; index < graph.nodes.size(); ++index) {
      int& max_bits = limits.max_accumulator_bits[index];
      if (const int excess_bits = quantized.excess_bits[index]; excess_bits > 0) {
        max_bits = allocation.precisions[index].accumulator_bits - excess_bits;
      }
      if (max_bits < kMinBits) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "node '{}' can overflow a {}-bit ring at any precision: its weights allow values far "
                          "outside its calibrated range",
                          graph.nodes[index].name, limits.max_ring_bits);
      }
    }
  }
}

Result<model::CompiledModel> assemble_model(const Graph& graph, const model::Manifest& manifest,
                                            QuantizedGraph quantized) {
  model::CompiledModel model{manifest, std::move(quantized.parameters)};
  model.manifest.program = std::move(quantized.program);
  for (size_t index = 0; index < graph.outputs.size(); ++index) {
    model.manifest.outputs[index].scales = {quantized.output_scales[index]};
    if (!graph.outputs[index].is_mask) {
      model.manifest.outputs[index].map_floors.assign(manifest.outputs[index].map_labels.size(),
                                                      get_map_floor(graph.outputs[index]));
    }
  }
  TWINFER_RETURN_IF_ERROR(
      model::assign_bit_widths(model.manifest.program, model.parameters, model::InputRange::kEnforced));
  TWINFER_RETURN_IF_ERROR(model::validate_manifest(model.manifest));
  return model;
}

}  // namespace twinfer::compiler
