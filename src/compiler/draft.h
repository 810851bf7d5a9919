// A quick compilation from a few scans, for an early estimate of a model's costs.
#pragma once

#include "compiler/graph.h"

namespace twinfer::compiler {

// `graph` is rewritten. Returns nothing if its real compilation takes only seconds, or if the draft fails.
std::optional<model::CompiledModel> compile_draft(Graph graph, const model::Manifest& manifest,
                                                  std::span<const imaging::PixelTensor> images, double tolerance);

}  // namespace twinfer::compiler
