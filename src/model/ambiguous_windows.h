// Windows that release 0.1.0 may have compiled to another function than ONNX Runtime computes.
#pragma once

#include "model/manifest.h"

namespace twinfer::model {

// Fails for a model of release 0.1.0 with a window that an ambiguous `auto_pad=SAME_*` gives. The program does not say
// whether the graph had explicit pads instead. The error is kUnavailable, so that a sender keeps its scan for the next
// version.
Status check_ambiguous_windows(const Manifest& manifest);

}  // namespace twinfer::model
