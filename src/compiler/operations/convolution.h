#pragma once

#include "compiler/operations/definition.h"

namespace twinfer::compiler {

Matrix evaluate_convolution(const GraphNode& node, const ring::Shape& input_shape, const Matrix& input);

// For each column of `output_gradient`, one row with the gradients by an output channel's weights. Each group of the
// convolution has the same number of columns, which need not be its number of channels.
Matrix compute_weight_gradients(const GraphNode& node, const ring::Shape& input_shape, const Matrix& input,
                                const Matrix& output_gradient);

WeightSums sum_weights(const GraphNode& node);

}  // namespace twinfer::compiler
