// A saturated decision node hides the rounding errors of its input, so those are measured before it
// (journal/bugs/saturated-decision-hides-errors.md).
#pragma once

#include "compiler/quantizer.h"
#include "compiler/validation.h"

namespace twinfer::compiler {

// For each element of `sensitivity.decision_gradients`: the first-order error that the decisions' inputs would cause
// along its score's direction. `samples` are the validation scans, and one with `errors[i].is_clamped` gives 0.
Result<Eigen::ArrayXd> measure_boundary_errors(const Graph& graph, const Sensitivity& sensitivity,
                                               const model::CompiledModel& model,
                                               const std::map<NodeIndex, ActivationInput>& activation_inputs,
                                               std::span<const Sample> samples, std::span<const ScanError> errors);

}  // namespace twinfer::compiler
