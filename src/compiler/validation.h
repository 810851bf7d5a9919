// Measures a compiled model against the float32 evaluation of its graph.
#pragma once

#include <span>

#include "compiler/graph.h"

namespace twinfer::compiler {

struct Sample {
  imaging::PixelTensor pixels;
  std::vector<double> float_logits;
};

struct ScanError {
  Eigen::VectorXd logit_errors;
  // The largest of the errors of its scores and its masks' cells. For an output without an activation, the score is the
  // logit.
  double score_error = 0;
  bool is_clamped = false;
  std::optional<double> min_map_correlation;
  std::vector<double> map_miss_rates;  // For each map output, the fraction of its cells beyond kHeatMapTolerance.
  std::vector<double> scores;          // The compiled model's.
  // The Requantize and Spline nodes that come close to a checked limit. For a calibrated scan, the ranges leave more
  // room than that in float32, so rounding errors have used it.
  std::vector<model::TensorIndex> nearly_clamped_tensors;
};

// Sets the `typical_magnitude` of each map output.
void measure_map_magnitudes(Graph& graph, std::span<const model::OutputDescription> outputs,
                            std::span<const Sample> samples);

Result<std::vector<ScanError>> measure_errors(const Graph& graph, const model::CompiledModel& model,
                                              std::span<const Sample> samples);

// The images that would get no score. See model::Evaluation::is_out_of_range().
Result<size_t> count_out_of_range_images(const Graph& graph, const model::CompiledModel& model,
                                         std::span<const imaging::PixelTensor> images);

struct ErrorSummary {
  size_t scan_count = 0;
  size_t clamped_scan_count = 0;
  double max_score_error = 0;
  std::optional<double> min_map_correlation;  // Absent without heat maps.
};

ErrorSummary summarize_errors(std::span<const ScanError> errors);

struct MapMisses {
  size_t map_index = 0;
  double rate = 0;                 // The mean over the scans.
  bool is_mostly_clamped = false;  // Most of the misses are in scans with clamped activations.
};

// The map output with the highest miss rate. The rate is 0 without heat maps.
MapMisses find_worst_map(std::span<const ScanError> errors);

struct AccuracyReport {
  double tolerance = 0;
  size_t distinct_image_count = 0;  // Including the held-out ones.
  size_t calibration_image_count = 0;
  size_t out_of_range_count = 0;  // Of the calibration images.
  // The fraction of scans whose rounding error exceeds the tolerance.
  double predicted_miss_rate = 0;
  ErrorSummary held_out;
  ErrorSummary perturbed;                 // Copies of the held-out images.
  bool has_imprecise_empty_maps = false;  // A Sigmoid map lacks GraphOutput::is_precise_when_empty.
};

// Lines of text for the vendor.
std::string format_accuracy_report(const AccuracyReport& report);

}  // namespace twinfer::compiler
