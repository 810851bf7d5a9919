#pragma once

#include <string>

#include "model/manifest.h"

namespace twinfer::model {

// Equal for two manifests whose scores, heat maps and masks have the same labels in the same order.
std::string compute_label_digest(const Manifest& manifest);

}  // namespace twinfer::model
