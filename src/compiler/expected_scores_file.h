// The CSV files of `--expected-scores` and `--truth`: image names, with the vendor's own value for each label.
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

enum class ScoreKind : uint8_t {
  kPrediction,
  kUnnamedPrediction,  // Of a model with placeholder labels, so a header may have any names.
  kTruth,              // The values are 0 and 1. No score verifies a row's image, and each image counts once.
};

// An image's name is relative to the file, to `scan_directory` or to the working directory, or ends like the path of
// one file below `scan_directory`. The columns are matched by name, and by order only if they have none.
Result<ExpectedScores> read_expected_scores(const std::filesystem::path& path,
                                            const std::filesystem::path& scan_directory,
                                            std::span<const std::string> labels, ScoreKind kind);

}  // namespace twinfer::compiler
