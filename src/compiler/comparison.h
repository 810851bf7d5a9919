// Compares a compiled model with the float32 evaluation of its ONNX file, on a vendor's test set.
#pragma once

#include <filesystem>

#include "compiler/progress.h"
#include "model/manifest.h"

namespace twinfer::compiler {

struct ScanComparison {
  bool is_out_of_range = false;
  double error = 0;  // The largest of any score or mask's cell.
  std::vector<double> float_scores;
  std::vector<double> compiled_scores;
};

// One result per path. Fails if an image cannot be read, or if the ONNX file's input or outputs are not the model's.
Result<std::vector<ScanComparison>> compare_model(const model::CompiledModel& model,
                                                  const std::filesystem::path& onnx_path,
                                                  std::span<const std::filesystem::path> scan_paths,
                                                  const ProgressCallback& report_progress);

// The area under the ROC curve, in which a tie counts half. Nothing unless both lists have a score.
std::optional<double> compute_auc(std::span<const double> positive_scores, std::vector<double> negative_scores);

}  // namespace twinfer::compiler
