// Divisions of a tensor by its own norm, which exporters spell in several nodes.
#pragma once

#include <onnx/onnx_pb.h>

#include <set>

namespace twinfer::compiler {

// x * min(numerator / max(sqrt(max(sum(x^exponent) + epsilon, square_limit)), limit), inverse_limit), with the divisor
// expanded to a shape. The operator has the first two inputs and the attributes of a reduction, and these optional
// ones.
inline constexpr const char* kDivisionByNormType = "Div by norm";
inline constexpr int kNormExponentInput = 2;
inline constexpr int kNormEpsilonInput = 3;
inline constexpr int kNormLimitInput = 4;
inline constexpr int kNormShapeInput = 5;
inline constexpr int kNormSquareLimitInput = 6;
inline constexpr int kNormInverseLimitInput = 7;
inline constexpr int kNormNumeratorInput = 8;
inline constexpr const char* kNormIsMeanAttribute = "is_mean";  // Instead of the sum.

// Replaces each such Div or Mul of a computed tensor, as in torch.nn.functional.normalize, Keras's UnitNormalization
// and a layer normalization before opset 17. Removes the nodes that only it used.
void replace_normalization_patterns(onnx::GraphProto& graph);

// Removes those of `matched_nodes`, which have one output each, that no output or remaining node reads.
void remove_unused_nodes(const std::set<const onnx::NodeProto*>& matched_nodes, onnx::GraphProto& graph);

}  // namespace twinfer::compiler
