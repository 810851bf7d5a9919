// Makes a model take pixel levels, so that its input has no rounding error and a gray scan is sent only once.
#pragma once

#include "compiler/graph.h"

namespace twinfer::compiler {

// Moves each channel's mean and deviation into `graph`, and merges three input channels into one if the
// preprocessing gives gray images. `manifest` describes the input of `graph`, before and after.
Graph fold_input(Graph graph, model::Manifest& manifest);

// The value of white in a folded graph's input. Black is 0.
double get_white_level(const model::InputDescription& input);

// A folded graph's input for `pixels`, which have the manifest's preprocessing.
Matrix create_graph_input(const model::Manifest& manifest, const imaging::PixelTensor& pixels);

// The input of the graph before fold_input(), for the same `pixels`.
Matrix create_onnx_input(const model::Manifest& manifest, const imaging::PixelTensor& pixels);

}  // namespace twinfer::compiler
