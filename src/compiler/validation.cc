#include "compiler/validation.h"

#include <Eigen/Core>
#include <cmath>

#include "compiler/float_evaluator.h"
#include "compiler/heat_maps.h"
#include "model/evaluator.h"
#include "model/validation_record.h"

namespace twinfer::compiler {
namespace {

constexpr double kMaxUsedRangeFraction = 0.9;

bool is_nearly_clamped(const model::Operation& operation, model::Interval values) {
  const auto minimum = static_cast<double>(values.minimum);
  const auto maximum = static_cast<double>(values.maximum);
  if (const auto* requantize = std::get_if<model::Requantize>(&operation)) {
    const model::RangeChecks checks = model::get_range_checks(*requantize);
    const double upper_limit = requantize->minimum + std::exp2(requantize->activation_bits);
    return (checks.checks_lower && minimum < kMaxUsedRangeFraction * requantize->minimum) ||
           (checks.checks_upper && maximum > kMaxUsedRangeFraction * upper_limit);
  }
  const auto* spline = std::get_if<model::Spline>(&operation);
  return spline != nullptr && spline->checks_upper && maximum > kMaxUsedRangeFraction * spline->limit;
}

Eigen::VectorXd subtract_values(const std::vector<double>& actual, const std::vector<double>& expected) {
  return Eigen::VectorXd::Map(actual.data(), actual.size()) - Eigen::VectorXd::Map(expected.data(), expected.size());
}

Result<ScanError> measure_sample(const Graph& graph, const model::Manifest& manifest, const model::Evaluator& evaluator,
                                 const Sample& sample) {
  TWINFER_ASSIGN_OR_RETURN(const RingArray input, model::quantize_pixels(manifest, sample.pixels));
  std::vector<model::TensorIndex> nearly_clamped_tensors;
  const auto visit_gate = [&](model::TensorIndex tensor, model::Interval values) {
    if (is_nearly_clamped(manifest.program.nodes[tensor].operation, values)) {
      nearly_clamped_tensors.push_back(tensor);
    }
  };
  TWINFER_ASSIGN_OR_RETURN(const model::Evaluation evaluation, evaluator.evaluate_with_clamp_count(input, visit_gate));
  const model::Prediction actual = model::compute_prediction(manifest, evaluation.logits_fixed_point);
  const std::vector<double> expected_scores = compute_scores(graph, manifest.outputs, sample.float_logits);
  std::vector<double> logits;
  for (size_t index = 0; index < graph.outputs.size(); ++index) {
    for (size_t count = graph.nodes[graph.outputs[index].node].shape.get_element_count(); count > 0; --count) {
      logits.push_back(static_cast<double>(evaluation.logits_fixed_point[logits.size()]) *
                       manifest.outputs[index].scales[0]);
    }
  }
  ScanError error{subtract_values(logits, sample.float_logits),
                  subtract_values(actual.scores, expected_scores).lpNorm<Eigen::Infinity>(),
                  evaluation.is_out_of_range()};
  error.scores = actual.scores;
  error.nearly_clamped_tensors = std::move(nearly_clamped_tensors);
  if (model::has_heat_maps(manifest)) {
    const std::vector<double> expected = apply_outputs(graph, manifest.outputs, sample.float_logits);
    if (!actual.heat_maps.empty()) {
      error.min_map_correlation =
          compute_min_correlation(graph, actual.heat_maps, std::span(expected).subspan(expected_scores.size()));
    }
    const std::vector<double> values = apply_outputs(graph, manifest.outputs, std::move(logits));
    for (const auto& [index, offset] : list_map_offsets(graph)) {
      if (graph.outputs[index].is_mask) {
        const auto size = static_cast<Eigen::Index>(graph.nodes[graph.outputs[index].node].shape.get_element_count());
        error.score_error = std::max(error.score_error, (Eigen::VectorXd::Map(&values[offset], size) -
                                                         Eigen::VectorXd::Map(&expected[offset], size))
                                                            .lpNorm<Eigen::Infinity>());
        continue;
      }
      error.map_miss_rates.push_back(compute_map_miss_rate(
          graph, graph.outputs[index], std::span(values).subspan(offset), std::span(expected).subspan(offset)));
    }
  }
  return error;
}

std::string format_summary(std::string_view description, const ErrorSummary& summary) {
  std::string text = fmt::format("  largest score error {:.5f} on {} {}, of which {} are out of range\n",
                                 summary.max_score_error, summary.scan_count, description, summary.clamped_scan_count);
  if (summary.min_map_correlation) {
    text += fmt::format("    lowest correlation of a heat map: {:.5f}\n", *summary.min_map_correlation);
  }
  return text;
}

}  // namespace

void measure_map_magnitudes(Graph& graph, std::span<const model::OutputDescription> outputs,
                            std::span<const Sample> samples) {
  std::vector<std::vector<double>> results;
  for (const Sample& sample : samples) {
    results.push_back(apply_outputs(graph, outputs, sample.float_logits));
  }
  for (const auto& [index, offset] : list_map_offsets(graph)) {
    GraphOutput& map = graph.outputs[index];
    const auto element_count = static_cast<Eigen::Index>(graph.nodes[map.node].shape.get_element_count());
    double sum = 0;
    for (const std::vector<double>& values : results) {
      sum += Eigen::ArrayXd::Map(&values[offset], element_count).square().mean();
    }
    map.typical_magnitude = std::sqrt(sum / static_cast<double>(samples.size()));
  }
}

Result<std::vector<ScanError>> measure_errors(const Graph& graph, const model::CompiledModel& model,
                                              std::span<const Sample> samples) {
  TWINFER_ASSIGN_OR_RETURN(const auto evaluator, model::Evaluator::create(model.manifest.program, model.parameters));
  std::vector<Result<ScanError>> results(samples.size(), ScanError{});
  run_evaluations(graph, 1, samples.size(), [&](size_t index) {
    results[index] = measure_sample(graph, model.manifest, evaluator, samples[index]);
  });
  std::vector<ScanError> errors;
  for (Result<ScanError>& result : results) {
    TWINFER_ASSIGN_OR_RETURN(errors.emplace_back(), std::move(result));
  }
  return errors;
}

Result<size_t> count_out_of_range_images(const Graph& graph, const model::CompiledModel& model,
                                         std::span<const imaging::PixelTensor> images) {
  TWINFER_ASSIGN_OR_RETURN(const auto evaluator, model::Evaluator::create(model.manifest.program, model.parameters));
  std::vector<Result<model::Evaluation>> evaluations(images.size(), model::Evaluation{});
  run_evaluations(graph, 1, images.size(), [&](size_t index) {
    const Result<RingArray> input = model::quantize_pixels(model.manifest, images[index]);
    evaluations[index] = input.is_ok() ? evaluator.evaluate_with_clamp_count(*input) : input.get_error();
  });
  size_t count = 0;
  for (const Result<model::Evaluation>& evaluation : evaluations) {
    TWINFER_RETURN_IF_ERROR(evaluation);
    count += evaluation->is_out_of_range() ? 1 : 0;
  }
  return count;
}

ErrorSummary summarize_errors(std::span<const ScanError> errors) {
  ErrorSummary summary{errors.size()};
  for (const ScanError& error : errors) {
    summary.clamped_scan_count += error.is_clamped ? 1 : 0;
    summary.max_score_error = std::max(summary.max_score_error, error.score_error);
    if (error.min_map_correlation) {
      summary.min_map_correlation = std::min(summary.min_map_correlation.value_or(1), *error.min_map_correlation);
    }
  }
  return summary;
}

MapMisses find_worst_map(std::span<const ScanError> errors) {
  MapMisses worst;
  for (size_t index = 0; index < errors[0].map_miss_rates.size(); ++index) {
    double sum = 0;
    double clamped_sum = 0;
    for (const ScanError& error : errors) {
      sum += error.map_miss_rates[index];
      clamped_sum += error.is_clamped ? error.map_miss_rates[index] : 0;
    }
    if (const double rate = sum / static_cast<double>(errors.size()); rate > worst.rate) {
      worst = {index, rate, 2 * clamped_sum > sum};
    }
  }
  return worst;
}

std::string format_accuracy_report(const AccuracyReport& report) {
  std::string notes =
      fmt::format("Out of range, and so without a score: {} of {} calibration and {} of {} held-out images.\n",
                  report.out_of_range_count, report.calibration_image_count, report.held_out.clamped_scan_count,
                  report.held_out.scan_count);
  if (report.has_imprecise_empty_maps) {
    notes +=
        "The rings are too narrow for nearly empty Sigmoid maps: those far below their usual magnitude get no cells.\n";
  }
  if (report.distinct_image_count < model::kMinCalibrationImageCount) {
    return notes + fmt::format(
                       "The accuracy is unknown: {} distinct images are too few to measure it. Calibrate on at "
                       "least {} real scans "
                       "before any real use.\n",
                       report.distinct_image_count, model::kMinCalibrationImageCount);
  }
  return notes + fmt::format(
                     "Against float32, with the tolerance {}:\n{}{}  predicted miss rate {:.1e}: the fraction of "
                     "such scans whose "
                     "rounding error exceeds the tolerance\n"
                     "These figures hold only for scans like the calibration images.\n",
                     report.tolerance, format_summary("held-out images", report.held_out),
                     format_summary("perturbed copies", report.perturbed), report.predicted_miss_rate);
}

}  // namespace twinfer::compiler
