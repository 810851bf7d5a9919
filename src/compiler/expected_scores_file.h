// The CSV file of `--expected-scores`: image names and the scores that the vendor's own pipeline gives them.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace twinfer::compiler {

struct ExpectedScan {
  std::filesystem::path path;
  std::vector<double> scores;  // One per label.
};

struct ExpectedScores {
  std::vector<ExpectedScan> scans;  // Not empty.
  // Half a unit of the last decimal that any score in the file has.
  double rounding_error = 0;
};

// kTruth: the values are 0 and 1, so a row of integers is data even if other cells have decimals.
enum class ScoreKind : uint8_t { kPrediction, kTruth };

// An image's name is relative to the file, to `calibration_directory` or to the working directory, or is the name of
// one file below `calibration_directory`. The columns are matched by name if a header has the labels, and by order
// otherwise.
Result<ExpectedScores> read_expected_scores(const std::filesystem::path& path,
                                            const std::filesystem::path& calibration_directory,
                                            std::span<const std::string> labels, ScoreKind kind);

}  // namespace twinfer::compiler
