// Masks and heat maps that a compiler up to release 0.3.0 has built wrongly, as far as the program shows that.
#pragma once

#include "model.pb.h"

namespace twinfer::model {

// Whether the manifest names no compiler release, and has an image output whose values the servers have already turned
// into probabilities, and which either has a further activation or is a heat map that the compiler now makes a mask.
// Also whether it has a mask of a cropped tensor that claims the whole input.
// `message` is untrusted, and has the whole program.
bool has_miscompiled_map(const wire::Manifest& message);

}  // namespace twinfer::model
