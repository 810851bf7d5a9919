#pragma once

#include "compiler/onnx_constant.h"

namespace twinfer::compiler {

// Replaces each call of a model-local function by the function's nodes. Fails if calls are recursive, or expand to too
// many nodes or bytes.
Status inline_local_functions(onnx::ModelProto& model);

}  // namespace twinfer::compiler
