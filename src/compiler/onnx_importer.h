// ONNX to the float graph.
#pragma once

#include <filesystem>

#include "compiler/graph.h"

namespace twinfer::compiler {

// Validates an untrusted file. An unsupported graph gets one error that lists every offending node.
Result<Graph> import_onnx_file(const std::filesystem::path& path);

}  // namespace twinfer::compiler
