// One importer per supported ONNX operator.
#pragma once

#include <map>

#include "compiler/onnx_node.h"

namespace twinfer::compiler {

// Returns the node's first output: a constant, a view of an input, or a node that it has added to the graph.
using OperatorImporter = Result<Value> (*)(const OnnxNode&, Graph&);

// By operator type, for the default ONNX domain.
using OperatorImporters = std::map<std::string, OperatorImporter>;

OperatorImporters list_elementwise_importers();
OperatorImporters list_shape_importers();
OperatorImporters list_window_importers();

}  // namespace twinfer::compiler
