// The evidence that a model needs before it is published to hospitals.
#pragma once

#include "model/manifest.h"

namespace twinfer::model {

// With fewer distinct images, the held-out ones say too little about the accuracy on other scans.
inline constexpr uint32_t kMinCalibrationImageCount = 100;
// Of distinct rows that can show a wrong preprocessing. A wrong resize filter exceeds the tolerance only on some.
inline constexpr uint32_t kMinExpectedScoreImageCount = 20;

// The error names a heat map that reveals weights, or the flags of `model compile` that supply the missing evidence.
Status check_publishable_model(const CompiledModel& model);

}  // namespace twinfer::model
