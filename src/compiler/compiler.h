// The model compiler: import, rewrites, calibration, bit allocation, quantization, overflow proof and validation.
#pragma once

#include <filesystem>

#include "compiler/progress.h"
#include "compiler/score_evidence.h"
#include "compiler/validation.h"
#include "model/manifest.h"

namespace twinfer::compiler {

struct CompileOptions {
  std::string name;
  std::vector<std::string> labels;  // Empty: class_0, class_1, ...
  double black_value = 0;
  double white_value = 1;
  // The ONNX input is (value - mean) / deviation. One number for all channels, or one for each.
  std::vector<double> means = {0};
  std::vector<double> deviations = {1};
  model::ImageNormalization normalization = model::ImageNormalization::kNone;
  // Height and width. Required if the ONNX input's are dynamic.
  std::optional<std::pair<uint32_t, uint32_t>> input_size;
  imaging::Preprocessing preprocessing;  // The size and the channel count are taken from the graph.
  bool is_windowing_declared = false;    // Otherwise `preprocessing` has the default.
  imaging::Eligibility eligibility;
  // One for each output, or one for all that end without a Softmax or Sigmoid. Required if there is such an output.
  std::vector<model::OutputActivation> output_activations;
  // The largest allowed difference between a score and its float32 value.
  double tolerance = 0.01;
  // Otherwise a model with three input channels takes one gray channel, unless a calibration image has colour.
  bool keeps_colour = false;
  // A CSV file with the vendor's own scores, which the model must reproduce. Empty: no such check.
  std::filesystem::path expected_scores_path;
  // Off because hospitals then learn more about the weights. See prepare_heat_maps().
  bool has_heat_maps = false;
  // As in model::Manifest.
  std::vector<std::optional<double>> thresholds;
  std::string vendor;
  std::string intended_use;
  ProgressCallback report_progress = [](std::string_view /*stage*/, size_t /*done_count*/, size_t /*total_count*/) {};
  // If set, gets a draft of a large model early. Its costs are about the result's, but its scores are unchecked.
  std::function<void(const model::CompiledModel&)> report_draft;
};

// The usual --input-bits of a pipeline that computes in floating point.
inline constexpr uint32_t kFloatingPointInputBits = 12;

inline uint32_t get_default_input_bits(imaging::ResizeFilter filter) {
  return imaging::is_floating_point_filter(filter) ? kFloatingPointInputBits : imaging::kMinInputBits;
}

struct Compilation {
  model::CompiledModel model;
  AccuracyReport accuracy;
  ScoreEvidence expected_scores;  // Against the file of CompileOptions::expected_scores_path.
};

inline constexpr size_t kMinImageCount = 8;

// Holds out every fourth image of `calibration_directory`. Fails if the model misses the tolerance on those or on
// perturbed copies of them, or if it cannot reach the tolerance in the widest rings.
Result<Compilation> compile_model(const std::filesystem::path& onnx_path,
                                  const std::filesystem::path& calibration_directory, const CompileOptions& options);

}  // namespace twinfer::compiler
