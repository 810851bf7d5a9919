// Measures a compiled model against the float32 evaluation of its graph.
#pragma once

#include <span>

#include "model/manifest.h"

namespace twinfer::compiler {

struct Sample {
  imaging::PixelTensor pixels;
  std::vector<double> float_logits;
};

struct AccuracyReport {
  size_t image_count = 0;
  // For an output without an activation, the score is the logit.
  double max_score_error = 0;
  double max_logit_error = 0;
  double rms_logit_error = 0;
  // The fraction of activations at the upper limit of their range, or at a negative lower limit.
  double clamped_fraction = 0;
};

Result<AccuracyReport> measure_accuracy(const model::CompiledModel& model, std::span<const Sample> samples);

}  // namespace twinfer::compiler
