#include "compiler/pipeline_search.h"

#include <fmt/format.h>

#include <numeric>
#include <set>

#include "base/file.h"
#include "base/worker_pool.h"
#include "compiler/float_evaluator.h"
#include "compiler/model_description.h"
#include "compiler/transposition.h"

namespace twinfer::compiler {
namespace {

constexpr size_t kSearchScanCount = 6;
// The search ends after this many steps, or after a later one that finds nothing better.
constexpr int kMinStepCount = 3;
// The search follows this many hypotheses, since one of two needed changes alone can increase the difference.
constexpr size_t kBeamWidth = 3;
// Any change can reduce the difference a little by chance.
constexpr double kMinErrorRatio = 4;

std::vector<std::string> list_fields(const std::map<std::string, PipelineChange>& changes,
                                     std::string PipelineChange::*field) {
  std::vector<std::string> values(changes.size());
  std::ranges::transform(changes, values.begin(), [&](const auto& entry) { return entry.second.*field; });
  return values;
}

// The graph's input, channels-last.
Result<std::vector<float>> read_onnx_values(const model::Manifest& manifest, const ExpectedScan& scan,
                                            bool is_inverted) {
  TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_file(scan.path, imaging::kMaxFileByteCount));
  TWINFER_ASSIGN_OR_RETURN(imaging::PixelTensor pixels, imaging::preprocess_image(contents, manifest.preprocessing));
  if (is_inverted) {
    std::ranges::transform(pixels, pixels.begin(), [](float pixel) { return 1 - pixel; });
  }
  return model::map_pixels_to_onnx_values(manifest.input, pixels);
}

std::vector<double> compute_float_logits(const Graph& graph, std::span<const float> values) {
  const GraphNode& input = graph.nodes[0];
  return collect_logits(
      graph, evaluate_graph(graph, Matrix::Map(values.data(), input.get_position_count(), input.shape.channel_count)));
}

}  // namespace

PipelineSearch::PipelineSearch(const Graph& graph, const CompileOptions& options, const ExpectedScores& expected)
    : graph_(graph), options_(options), expected_(expected) {}

Result<std::vector<double>> PipelineSearch::compute_scan_scores(const Changes& changes, const ExpectedScan& scan) {
  CompileOptions options = options_;
  for (const auto& [subject, change] : changes) {
    change.apply(options);
  }
  if (!options.preprocessing.uses_pad_level()) {
    options.preprocessing.pad_level = 0;
  }
  TWINFER_RETURN_IF_ERROR(validate_options(options));
  const bool is_transposed = options.preprocessing.is_transposed != options_.preprocessing.is_transposed;
  const Graph& graph = is_transposed ? transposed_graph_ : graph_;
  TWINFER_ASSIGN_OR_RETURN(const model::Manifest manifest, describe_model(graph, options));
  TWINFER_ASSIGN_OR_RETURN(const std::vector<float> values,
                           read_onnx_values(manifest, scan, changes.contains(kPolaritySubject)));
  const std::pair key = {
      is_transposed,
      model::compute_digest({Bytes(reinterpret_cast<const uint8_t*>(values.data()), values.size() * sizeof(float))})};
  std::unique_lock lock(mutex_);
  if (!logits_by_input_.contains(key)) {
    lock.unlock();
    std::vector<double> logits = compute_float_logits(graph, values);
    // Only the scores keep their logits, since a hypothesis can change their activations.
    const std::vector<double> means = compute_mask_means(graph, apply_outputs(graph, manifest.outputs, logits));
    logits.resize(manifest.labels.size());
    logits.insert(logits.end(), means.begin(), means.end());
    lock.lock();
    logits_by_input_.emplace(key, std::move(logits));
  }
  std::vector<double> result = logits_by_input_.at(key);
  std::ranges::copy(compute_scores(graph, manifest.outputs, result), result.begin());
  return result;
}

std::vector<Result<std::vector<double>>> PipelineSearch::compute_declared_scores() {
  std::vector<Result<std::vector<double>>> rows(expected_.scans.size(), std::vector<double>());
  run_evaluations(graph_, 1, rows.size(),
                  [&](size_t index) { rows[index] = compute_scan_scores({}, expected_.scans[index]); });
  return rows;
}

Result<std::vector<double>> PipelineSearch::compute_mask_uncertainties(const ExpectedScan& scan) const {
  TWINFER_ASSIGN_OR_RETURN(const model::Manifest manifest, describe_model(graph_, options_));
  TWINFER_ASSIGN_OR_RETURN(const std::vector<float> input, read_onnx_values(manifest, scan, /*is_inverted=*/false));
  std::vector<double> values = apply_outputs(graph_, manifest.outputs, compute_float_logits(graph_, input));
  std::ranges::transform(values, values.begin(), [](double value) { return 4 * value * (1 - value); });
  return compute_mask_means(graph_, values);
}

double PipelineSearch::measure_scan_error(const Changes& changes, const ExpectedScan& scan) {
  const Result<std::vector<double>> scores = compute_scan_scores(changes, scan);
  if (!scores.is_ok()) {
    return INFINITY;
  }
  const ChannelVector errors = (ChannelVector::Map(scores->data(), std::ssize(*scores)) -
                                ChannelVector::Map(scan.scores.data(), std::ssize(scan.scores)))
                                   .abs();
  return errors.hasNaN() ? INFINITY : errors.maxCoeff();
}

std::vector<double> PipelineSearch::measure_scan_errors(const Changes& changes) {
  std::vector<double> errors(expected_.scans.size());
  run_evaluations(graph_, 1, errors.size(),
                  [&](size_t index) { errors[index] = measure_scan_error(changes, expected_.scans[index]); });
  return errors;
}

// The hypotheses with one more step than one of `parents`. A step replaces a change of the same subject.
std::vector<PipelineSearch::Hypothesis> PipelineSearch::extend_hypotheses(
    const std::vector<Hypothesis>& parents) const {
  std::vector<Hypothesis> results;
  std::set<std::vector<std::string>> seen_descriptions;
  for (const Hypothesis& parent : parents) {
    for (const std::vector<PipelineChange>& step : list_pipeline_steps(options_)) {
      Hypothesis hypothesis = {parent.changes, parent.error};
      for (const PipelineChange& change : step) {
        hypothesis.changes.insert_or_assign(change.subject, change);
      }
      if (seen_descriptions.insert(list_fields(hypothesis.changes, &PipelineChange::description)).second) {
        results.push_back(std::move(hypothesis));
      }
    }
  }
  return results;
}

// The best hypotheses, in order. Only those that can still be among them are evaluated on a further scan.
std::vector<PipelineSearch::Hypothesis> PipelineSearch::select_beam(std::vector<Hypothesis> hypotheses,
                                                                    std::span<const ExpectedScan> scans,
                                                                    double target_error) {
  const size_t batch_size = get_available_core_count();
  while (true) {
    std::vector<Hypothesis*> ranking(hypotheses.size());
    std::iota(ranking.begin(), ranking.end(), hypotheses.data());
    std::ranges::stable_sort(ranking, {}, &Hypothesis::error);
    std::vector<Hypothesis> beam;
    std::vector<Hypothesis*> batch;
    // Resizing changes the scores little, so its many choices would otherwise fill the beam.
    std::set<std::vector<std::string>> beam_subjects;
    for (Hypothesis* hypothesis : ranking) {
      const std::vector<std::string> subjects = list_fields(hypothesis->changes, &PipelineChange::subject);
      const bool is_complete = hypothesis->scan_count == scans.size();
      if (beam_subjects.contains(subjects) || std::isinf(hypothesis->error) ||
          (is_complete && hypothesis->error == hypothesis->parent_error)) {
        continue;
      }
      if (!is_complete && batch.size() < batch_size) {
        batch.push_back(hypothesis);
      } else if (batch.empty()) {
        beam.push_back(*hypothesis);
        beam_subjects.insert(subjects);
        if (beam.size() == kBeamWidth || hypothesis->error <= target_error) {
          break;
        }
      }
    }
    if (batch.empty()) {
      return beam;
    }
    run_evaluations(graph_, 1, batch.size(), [&](size_t index) {
      Hypothesis& hypothesis = *batch[index];
      hypothesis.error =
          std::max(hypothesis.error, measure_scan_error(hypothesis.changes, scans[hypothesis.scan_count++]));
    });
  }
}

// Searches on the scans with the largest differences, and confirms the result on all.
std::optional<PipelineCause> PipelineSearch::find_cause(double target_error) {
  transposed_graph_ = graph_;
  transpose_graph(transposed_graph_);
  const std::vector<double> errors = measure_scan_errors({});
  std::vector<size_t> indices(errors.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::stable_sort(indices, std::greater(), [&](size_t index) { return errors[index]; });
  std::vector<ExpectedScan> scans(std::min(indices.size(), kSearchScanCount));
  std::ranges::generate(scans, [&, index = indices.begin()]() mutable { return expected_.scans[*index++]; });
  Hypothesis best = {.error = errors[indices[0]]};
  std::vector<Hypothesis> beam = {best};
  for (int step_count = 0, max_step_count = kMinStepCount; step_count < max_step_count && best.error > target_error;
       ++step_count) {
    beam = select_beam(extend_hypotheses(beam), scans, target_error);
    if (!beam.empty() && beam[0].error < best.error / kMinErrorRatio) {
      best = beam[0];
      max_step_count = std::max(max_step_count, step_count + 2);
    }
  }
  const double error = std::ranges::max(measure_scan_errors(best.changes));
  // A library's defaults may include changes that are declared already, or that these scans do not show.
  for (const std::string& subject : list_fields(best.changes, &PipelineChange::subject)) {
    Changes fewer_changes = best.changes;
    fewer_changes.erase(subject);
    if (std::ranges::all_of(expected_.scans, [&](const ExpectedScan& scan) {
          return measure_scan_error(fewer_changes, scan) <= error;
        })) {
      best.changes = std::move(fewer_changes);
    }
  }
  if (best.changes.empty() || std::isinf(error)) {
    return std::nullopt;
  }
  return PipelineCause{fmt::to_string(fmt::join(list_fields(best.changes, &PipelineChange::description), " and ")),
                       error};
}

}  // namespace twinfer::compiler
