// Checks the whole path from an image file to its scores against the vendor's own pipeline.
#pragma once

#include "compiler/compiler.h"
#include "compiler/expected_scores_file.h"

namespace twinfer::compiler {

// The columns of the file: the labels of the model's scores, and then those of its masks. A mask's column has its mean.
std::vector<std::string> list_checked_labels(const model::Manifest& manifest);

// Compares `expected` with the float32 scores of the imported `graph`, which needs no calibration. Fails if they
// differ by more than the tolerance, or by a large part of it that other options explain. The error names those.
Status check_float_scores(const Graph& graph, const CompileOptions& options, const ExpectedScores& expected);

// Compares `expected` with the scores that a hospital gets, and classifies the rows. Starts decoder processes.
Result<ScoreEvidence> check_compiled_scores(const model::CompiledModel& model, const ExpectedScores& expected,
                                            const CompileOptions& options);

}  // namespace twinfer::compiler
