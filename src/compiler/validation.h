// Measures a compiled model against the float32 evaluation of its graph.
#pragma once

#include <map>
#include <span>

#include "compiler/graph.h"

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
  // The fraction of activations at the upper limit of their range, or at a negative lower limit. The limit of a
  // Clip does not count.
  double clamped_fraction = 0;
};

// For the tensor of each clipped ReLU, the channels whose upper limit is that of the float graph.
using ClippedChannels = std::map<model::TensorIndex, Eigen::Array<bool, 1, Eigen::Dynamic>>;

Result<AccuracyReport> measure_accuracy(const Graph& graph, const model::CompiledModel& model,
                                        const ClippedChannels& clipped_channels, std::span<const Sample> samples);

}  // namespace twinfer::compiler
