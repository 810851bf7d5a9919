#include "compiler/draft.h"

#include "compiler/input_folding.h"
#include "compiler/ring_fitting.h"
#include "model/weight_norms.h"

namespace twinfer::compiler {
namespace {

constexpr double kMinDraftMultiplicationCount = 0x1p25;
constexpr size_t kMaxDraftImageCount = 12;
constexpr Eigen::Index kDraftBlockSize = 32;
// Stands for the perturbed copies, which the draft lacks.
constexpr double kDraftMarginFactor = 2;

Result<model::CompiledModel> quantize_draft(const Graph& graph, const model::Manifest& manifest,
                                            const CalibrationInputs& inputs, double tolerance) {
  TWINFER_ASSIGN_OR_RETURN(Calibration calibration, calibrate_ranges(graph, inputs, kDraftMarginFactor));
  Ranges& ranges = calibration.ranges;
  TWINFER_ASSIGN_OR_RETURN(const Sensitivity sensitivity,
                           measure_sensitivity(graph, manifest.outputs, ranges, inputs, 0, kDraftBlockSize));
  AllocationLimits limits = fit_allocation_limits(graph, manifest, sensitivity, ranges, kCheapestVarianceGrowth,
                                                  graph.has_spline_or_product() ? kWideRingBits : kNarrowRingBits);
  limits.tolerance = tolerance;
  BitAllocation allocation;
  TWINFER_ASSIGN_OR_RETURN(
      QuantizedGraph quantized,
      fit_rings(graph, ranges, sensitivity, std::vector<int>(graph.nodes.size()), limits, allocation));
  TWINFER_ASSIGN_OR_RETURN(model::CompiledModel draft, assemble_model(graph, manifest, std::move(quantized)));
  model::declare_weight_norms(draft.manifest.program, draft.parameters);
  return draft;
}

}  // namespace

std::optional<model::CompiledModel> compile_draft(Graph graph, const model::Manifest& manifest,
                                                  std::span<const imaging::PixelTensor> images, double tolerance) {
  double multiplication_count = 0;
  for (const GraphNode& node : graph.nodes) {
    multiplication_count += static_cast<double>(node.get_position_count() * node.weights.size());
  }
  if (multiplication_count < kMinDraftMultiplicationCount) {
    return std::nullopt;
  }
  for (const NodeIndex stem : find_pooled_stems(graph)) {
    graph.nodes[stem].has_narrow_input = true;
  }
  const CalibrationInputs inputs{std::min(images.size(), kMaxDraftImageCount),
                                 [&](size_t index) { return create_graph_input(manifest, images[index]); },
                                 get_white_level(manifest.input)};
  Result<model::CompiledModel> draft = quantize_draft(graph, manifest, inputs, tolerance);
  return draft.is_ok() ? std::optional(*std::move(draft)) : std::nullopt;
}

}  // namespace twinfer::compiler
