// Heat maps from which a hospital could solve for a layer's weights. See journal/bugs/heat-map-reveals-weights.md.
#pragma once

#include "model/manifest.h"

namespace twinfer::model {

// Fails if only one layer of weights separates a heat map from the scan in a deeper network, or separates another
// output from a heat map with more channels than the model has scores. Requires a valid model.
Status check_weight_exposure(const CompiledModel& model);

}  // namespace twinfer::model
