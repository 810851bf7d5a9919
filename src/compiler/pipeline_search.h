// Searches for the preprocessing options with which a float graph gives the vendor's own scores.
#pragma once

#include <map>
#include <mutex>

#include "compiler/expected_scores_file.h"
#include "compiler/graph.h"
#include "compiler/pipeline_changes.h"
#include "model/digest.h"

namespace twinfer::compiler {

struct PipelineCause {
  std::string description;  // The flags to change.
  double error = 0;         // The largest score difference that remains, on all scans.
};

class PipelineSearch {
 public:
  // `graph` is the imported one, transposed if `options` say so. All three must outlive this object.
  PipelineSearch(const Graph& graph, const CompileOptions& options, const ExpectedScores& expected);

  // The float32 scores of each scan with the declared options.
  std::vector<Result<std::vector<double>>> compute_declared_scores();

  // For each mask with the declared options, the mean of 4p(1 - p) over its cells' probabilities p.
  Result<std::vector<double>> compute_mask_uncertainties(const ExpectedScan& scan) const;

  // The fewest changes that reduce the largest difference several times, if there are any. Stops at `target_error`.
  std::optional<PipelineCause> find_cause(double target_error);

 private:
  using Changes = std::map<std::string, PipelineChange>;  // By subject.

  struct Hypothesis {
    Changes changes;
    double parent_error = NAN;
    // The largest difference on the first `scan_count` search scans, which bounds that on all of them from below.
    double error = 0;
    size_t scan_count = 0;
  };

  Result<std::vector<double>> compute_scan_scores(const Changes& changes, const ExpectedScan& scan);
  // Infinite if the options are invalid, or a score is NaN.
  double measure_scan_error(const Changes& changes, const ExpectedScan& scan);
  std::vector<double> measure_scan_errors(const Changes& changes);
  std::vector<Hypothesis> extend_hypotheses(const std::vector<Hypothesis>& parents) const;
  std::vector<Hypothesis> select_beam(std::vector<Hypothesis> hypotheses, std::span<const ExpectedScan> scans,
                                      double target_error);

  const Graph& graph_;
  const CompileOptions& options_;
  const ExpectedScores& expected_;
  Graph transposed_graph_;  // Empty before find_cause().
  std::mutex mutex_;
  // Many changes leave a scan's input as it is, such as --windowing for a PNG file.
  // For a model without scores, the means of its masks instead.
  std::map<std::pair<bool, model::Digest>, std::vector<double>> logits_by_input_;
};

}  // namespace twinfer::compiler
