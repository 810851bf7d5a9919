// The ONNX graph's input.
#pragma once

#include "compiler/onnx_importer.h"
#include "compiler/onnx_view.h"

namespace twinfer::compiler {

// What replaces a dynamic channel count.
struct ChannelAxis {
  int axis = 0;
  int64_t size = 0;  // 0: the input declares its channels.
};

// The possible channels of the graph's input, with the preferred ones first. Never empty.
std::vector<ChannelAxis> list_channel_axes(const onnx::GraphProto& graph);

// Adds node 0 to the empty `graph`.
Result<TensorValue> import_input(const onnx::ValueInfoProto& input, InputSize input_size, ChannelAxis channels,
                                 Graph& graph);

}  // namespace twinfer::compiler
