// The parts of a manifest that follow from the options and the graph's inputs and outputs.
#pragma once

#include "compiler/compiler.h"
#include "compiler/graph.h"

namespace twinfer::compiler {

Status validate_options(const CompileOptions& options);

// The manifest without the program and the output scales.
Result<model::Manifest> describe_model(const Graph& graph, const CompileOptions& options);

}  // namespace twinfer::compiler
