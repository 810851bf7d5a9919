// Finds the cheapest integer program for a tolerance, and checks its predicted errors by measurement.
#pragma once

#include "compiler/compiler.h"

namespace twinfer::compiler {

// `graph` is `imported` after folding and rewriting, and `manifest` lacks only the program and the output scales. The
// held-out images are compared with `imported`, so that a wrong rewrite shows. They have no influence on the result,
// unless they miss the tolerance: the search then repeats with wider margins. A Sigmoid map is precise even when it
// is nearly empty, if the rings allow that.
Result<Compilation> tune_model(const Graph& imported, Graph graph, model::Manifest manifest,
                               std::vector<imaging::PixelTensor> calibration,
                               std::vector<imaging::PixelTensor> held_out, const CompileOptions& options);

}  // namespace twinfer::compiler
