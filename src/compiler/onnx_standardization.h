// Layer, group and instance normalizations that Keras spells as means, squares and an inverse root.
#pragma once

#include <onnx/onnx_pb.h>

namespace twinfer::compiler {

// (x - mean(x)) / sqrt(variance(x) + epsilon) * scale + bias. It has the attributes `epsilon` and `axes`, without which
// the axes are those of a GlobalAveragePool. The inputs after x are optional.
inline constexpr const char* kStandardizationType = "Mul by inverse deviation";

// Replaces the last node of each such normalization, and removes the nodes that only it used.
void replace_standardizations(onnx::GraphProto& graph);

}  // namespace twinfer::compiler
