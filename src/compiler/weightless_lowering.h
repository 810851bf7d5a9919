// Lowers the nodes that have no secret weights and are no activations.
#pragma once

#include "compiler/program_builder.h"

namespace twinfer::compiler {

// Both results are multiplied by get_common_divisor(node).
model::TensorIndex lower_average_pool(ProgramBuilder& builder, const GraphNode& node, model::TensorIndex input);
model::TensorIndex lower_resampling(ProgramBuilder& builder, const GraphNode& node, model::TensorIndex input);

model::TensorIndex lower_flattening(ProgramBuilder& builder, const GraphNode& node, model::TensorIndex input);
model::TensorIndex lower_grouping(ProgramBuilder& builder, const GraphNode& node, model::TensorIndex input);

// input / 2^shift, rounded. A result beyond `activation_bits` signed bits may put the scan out of range. Without
// `activation_bits`, none does.
Result<model::TensorIndex> lower_truncation(ProgramBuilder& builder, const GraphNode& node, model::TensorIndex input,
                                            int shift, std::optional<int> activation_bits);

Result<model::TensorIndex> lower_centering(ProgramBuilder& builder, const GraphNode& node, model::TensorIndex input);

// The result has the scale range / 2^activation_bits. One above `range` puts the scan out of range.
Result<model::TensorIndex> lower_inverse_deviation(ProgramBuilder& builder, const GraphNode& node,
                                                   model::TensorIndex input, double input_scale, double range,
                                                   int activation_bits);

}  // namespace twinfer::compiler
