// The model compiler: import, rewrites, calibration, bit allocation, quantization, overflow proof and validation.
#pragma once

#include <filesystem>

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
  imaging::ResizeMode resize_mode = imaging::ResizeMode::kStretch;
  imaging::Windowing windowing = imaging::Windowing::kFromFile;
  // Unset: sigmoid for an output with one element, otherwise softmax.
  std::optional<model::OutputActivation> output_activation;
  // The largest allowed difference between a score and its float32 value.
  double tolerance = 0.01;
};

struct Compilation {
  model::CompiledModel model;
  size_t calibration_image_count = 0;
  AccuracyReport accuracy;  // On images that had no influence on the model.
};

inline constexpr size_t kMinImageCount = 8;

// Holds out every fourth image of `calibration_directory`. Fails if the model misses the tolerance on those, or if it
// cannot reach the tolerance in 32-bit rings.
Result<Compilation> compile_model(const std::filesystem::path& onnx_path,
                                  const std::filesystem::path& calibration_directory, const CompileOptions& options);

}  // namespace twinfer::compiler
