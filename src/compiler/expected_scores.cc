#include "compiler/expected_scores.h"

#include <fmt/format.h>

#include <numeric>
#include <set>

#include "base/file.h"
#include "base/worker_pool.h"
#include "compiler/model_description.h"
#include "compiler/pipeline_search.h"
#include "imaging/dicom_attributes.h"
#include "model/contract.h"
#include "model/evaluator.h"
#include "model/masks.h"
#include "model/scan_input.h"

namespace twinfer::compiler {
namespace {

// One row per scan, and one column per label.
using ScoreTable = Eigen::Array<double, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;

// A smaller difference than the limit divided by this leaves enough of it to the program's rounding.
constexpr double kSignificantErrorRatio = 3;
// A setting that leaves the limit divided by this is the vendor's.
constexpr double kNegligibleErrorRatio = 30;
// The means of two runtimes' float32 masks differ by less.
constexpr double kMaskMeanNoise = 2e-6;

Result<ScoreTable> collect_rows(std::vector<Result<std::vector<double>>> rows, std::span<const ExpectedScan> scans) {
  ScoreTable table(scans.size(), scans[0].scores.size());
  for (Eigen::Index index = 0; index < table.rows(); ++index) {
    if (!rows[index].is_ok()) {
      return add_context(rows[index].get_error(), fmt::format("image {}", scans[index].path.string()));
    }
    table.row(index) = ChannelVector::Map(rows[index]->data(), table.cols());
  }
  return table;
}

ScoreTable tabulate_scores(std::span<const ExpectedScan> scans) {
  std::vector<Result<std::vector<double>>> rows;
  std::ranges::transform(scans, std::back_inserter(rows), &ExpectedScan::scores);
  return *collect_rows(std::move(rows), scans);
}

// NaN counts as an infinite difference.
ScoreTable compute_errors(const ScoreTable& actual, const ScoreTable& expected) {
  return actual.isNaN().select(INFINITY, (actual - expected).abs());
}

std::string describe_cause(const std::optional<PipelineCause>& cause, double limit) {
  if (!cause) {
    return fmt::format(
        "No common setting explains it. Check that the file is from this model in evaluation mode, and compare "
        "--input-range, --mean, --deviation, --resize, --resize-filter, --input-bits, --truncate and --transpose with "
        "your preprocessing. If only its rounding differs, as with another image decoder, hospitals get that "
        "difference too: set --tolerance to {} times the largest difference, and state that tolerance to them",
        kSignificantErrorRatio);
  }
  return fmt::format("{}: your pipeline uses {}. With that, the largest difference is {:.2g}",
                     cause->error <= limit ? "Likely cause" : "Possible part of the cause", cause->description,
                     cause->error);
}

// The causes that need no other evaluation of the model.
std::optional<std::string> find_format_cause(const ScoreTable& actual, const ScoreTable& expected,
                                             std::span<const std::string> labels, double limit) {
  if (compute_errors(actual, expected / 100).maxCoeff() <= limit && expected.abs().maxCoeff() > 1) {
    return "the file has percentages; divide them by 100";
  }
  if (compute_errors(actual, expected.exp()).maxCoeff() <= limit) {
    return "the file has logarithms, but the scores are probabilities";
  }
  std::vector<Eigen::Index> unused_columns(actual.cols());
  std::iota(unused_columns.begin(), unused_columns.end(), 0);
  std::vector<std::string> order;
  for (const auto& column : actual.colwise()) {
    const auto get_error = [&](Eigen::Index other) { return (column - expected.col(other)).abs().maxCoeff(); };
    const auto nearest = std::ranges::min_element(unused_columns, {}, get_error);
    if (!(get_error(*nearest) <= limit)) {
      return std::nullopt;
    }
    order.push_back(labels[*nearest]);
    unused_columns.erase(nearest);
  }
  return fmt::format("the labels or the file's columns are in another order than the model's outputs, which match {}",
                     fmt::join(order, ","));
}

std::string describe_difference(const ScoreTable& actual, const ExpectedScores& expected,
                                std::span<const std::string> labels, double limit) {
  const ScoreTable errors = compute_errors(actual, tabulate_scores(expected.scans));
  Eigen::Index row = 0;
  Eigen::Index column = 0;
  errors.maxCoeff(&row, &column);
  return fmt::format("the scores of {} of {} images differ by more than {:.3g}: {} has {} = {:.4g}, expected {:.4g}",
                     (errors.rowwise().maxCoeff() > limit).count(), errors.rows(), limit,
                     expected.scans[row].path.string(), labels[column], actual(row, column),
                     expected.scans[row].scores[column]);
}

// The file's rounding may at most double the limit.
double compute_limit(const ExpectedScores& expected, double tolerance) {
  return tolerance + std::min(expected.rounding_error, tolerance);
}

// A mask's mean moves far less than its cells, so the tolerance itself would pass a wrong crop or filter. If every cell
// is within the tolerance, the mean is within the tolerance times the mask's uncertainty. Smaller differences that
// another setting explains fail too, since those of a filter nearly cancel.
Status check_mask_means(PipelineSearch& search, const ScoreTable& actual, const ExpectedScores& expected,
                        std::span<const std::string> labels, size_t mask_count, double tolerance) {
  const double noise = kMaskMeanNoise + expected.rounding_error;
  const ScoreTable all_errors = compute_errors(actual, tabulate_scores(expected.scans));
  const ScoreTable errors = all_errors.rightCols(mask_count);
  if (mask_count == 0 || errors.maxCoeff() <= noise) {
    return {};
  }
  const double explained_error = all_errors.maxCoeff() / kNegligibleErrorRatio + noise;
  const std::optional<PipelineCause> cause = search.find_cause(explained_error);
  ScoreTable limits = ScoreTable::Constant(errors.rows(), errors.cols(), noise);
  if (!cause || cause->error > std::min(explained_error, all_errors.maxCoeff() / kSignificantErrorRatio)) {
    for (Eigen::Index row = 0; row < limits.rows(); ++row) {
      TWINFER_ASSIGN_OR_RETURN(const auto uncertainties, search.compute_mask_uncertainties(expected.scans[row]));
      limits.row(row) += tolerance * ChannelVector::Map(uncertainties.data(), limits.cols());
    }
  }
  Eigen::Index row = 0;
  Eigen::Index mask_index = 0;
  if ((errors / limits).maxCoeff(&row, &mask_index) <= 1) {
    return {};
  }
  const Eigen::Index column = actual.cols() - errors.cols() + mask_index;
  return make_error(ErrorCode::kFailedPrecondition,
                    "the mask {} of {} has the mean {:.6f}, expected {:.6f}, so its cells may differ by more than the "
                    "tolerance, unless the file's means are rounded.\n{}",
                    labels[column], expected.scans[row].path.string(), actual(row, column),
                    expected.scans[row].scores[column], describe_cause(cause, explained_error));
}

// One for each of list_checked_labels().
std::vector<double> list_checked_scores(const model::Manifest& manifest, const model::Evaluation& evaluation) {
  model::Prediction prediction = model::compute_prediction(manifest, evaluation.logits_fixed_point);
  for (const model::HeatMap& mask : prediction.masks) {
    prediction.scores.push_back(ChannelVector::Map(mask.values.data(), std::ssize(mask.values)).mean());
  }
  return std::move(prediction.scores);
}

// Whether each other windowing would miss `limit` on one of `scans`. A file without a window cannot tell its own
// windowing from that by its extremes.
bool excludes_other_windowings(model::Manifest manifest, const model::Evaluator& evaluator,
                               imaging::DecoderPool& decoders, std::span<const ExpectedScan> scans, double limit) {
  const auto has_other_scores = [&](const ExpectedScan& scan) -> Result<bool> {
    TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_file(scan.path, imaging::kMaxFileByteCount));
    TWINFER_ASSIGN_OR_RETURN(const RingArray input, model::prepare_scan(decoders, manifest, contents));
    TWINFER_ASSIGN_OR_RETURN(const model::Evaluation evaluation, evaluator.evaluate_with_clamp_count(input));
    return !std::ranges::equal(list_checked_scores(manifest, evaluation), scan.scores,
                               [&](double actual, double expected) { return std::abs(actual - expected) <= limit; });
  };
  const imaging::Windowing declared = manifest.preprocessing.windowing;
  return std::ranges::all_of(model::kWindowingNames, [&](const auto& entry) {
    manifest.preprocessing.windowing = entry.second;
    return entry.second == declared || std::ranges::any_of(scans, [&](const ExpectedScan& scan) {
             const Result<bool> is_excluded = has_other_scores(scan);
             return !is_excluded.is_ok() || *is_excluded;
           });
  });
}

}  // namespace

std::vector<std::string> list_checked_labels(const model::Manifest& manifest) {
  std::vector<std::string> labels = manifest.labels;
  for (const model::OutputDescription& output : manifest.outputs) {
    for (const std::string& label : output.map_labels) {
      if (output.is_mask) {
        labels.push_back(std::ranges::count(manifest.labels, label) == 0 ? label : label + "_mask");
      }
    }
  }
  return labels;
}

Status check_float_scores(const Graph& graph, const CompileOptions& options, const ExpectedScores& expected) {
  PipelineSearch search(graph, options, expected);
  TWINFER_ASSIGN_OR_RETURN(const ScoreTable actual, collect_rows(search.compute_declared_scores(), expected.scans));
  const ScoreTable expected_table = tabulate_scores(expected.scans);
  const ScoreTable errors = compute_errors(actual, expected_table);
  const double limit = compute_limit(expected, options.tolerance);
  const double negligible_error = limit / kNegligibleErrorRatio + expected.rounding_error;
  const model::Manifest manifest = *describe_model(graph, options);
  const std::vector<std::string> labels = list_checked_labels(manifest);
  if (errors.maxCoeff() <= limit) {
    // A wrong setting that stays within the limit on these images would exceed it on others.
    const double significant_error = limit / kSignificantErrorRatio + expected.rounding_error;
    const std::optional<PipelineCause> cause =
        errors.maxCoeff() > significant_error ? search.find_cause(negligible_error) : std::nullopt;
    if (!cause || cause->error > negligible_error) {
      return check_mask_means(search, actual, expected, labels, labels.size() - manifest.labels.size(),
                              options.tolerance);
    }
    return make_error(ErrorCode::kFailedPrecondition, "{}.\n{}",
                      describe_difference(actual, expected, labels, significant_error), describe_cause(cause, limit));
  }
  const std::optional<std::string> cause = errors.maxCoeff() <= expected.rounding_error + options.tolerance
                                               ? "the file's scores have too few decimals for the tolerance"
                                               : find_format_cause(actual, expected_table, labels, limit);
  return make_error(ErrorCode::kFailedPrecondition, "{}.\n{}", describe_difference(actual, expected, labels, limit),
                    cause ? "Likely cause: " + *cause : describe_cause(search.find_cause(negligible_error), limit));
}

Result<ScoreEvidence> check_compiled_scores(const model::CompiledModel& model, const ExpectedScores& expected,
                                            const CompileOptions& options) {
  const double tolerance = options.tolerance;
  model::Manifest manifest = model.manifest;
  manifest.eligibility.views = {imaging::kAnyTerm};  // A hospital can approve a view that a file does not name.
  TWINFER_ASSIGN_OR_RETURN(const auto evaluator, model::Evaluator::create(manifest.program, model.parameters));
  imaging::DecoderPool decoders({.process_count = get_available_core_count()});
  std::vector<RowKind> kinds(expected.scans.size());
  std::vector<model::Digest> input_digests(kinds.size());
  std::vector<uint8_t> dicom_flags(kinds.size());  // Of the rows with an uncertain score.
  const auto score_scan = [&](size_t index) -> Result<std::vector<double>> {
    const ExpectedScan& scan = expected.scans[index];
    TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_file(scan.path, imaging::kMaxFileByteCount));
    imaging::Preview preview;
    TWINFER_ASSIGN_OR_RETURN(const RingArray input, model::prepare_scan(decoders, manifest, contents, {}, &preview));
    TWINFER_ASSIGN_OR_RETURN(const model::Evaluation evaluation, evaluator.evaluate_with_clamp_count(input));
    if (evaluation.is_out_of_range()) {
      kinds[index] = RowKind::kOutOfRange;
      return scan.scores;  // A hospital gets no score that could differ.
    }
    kinds[index] = classify_row(preview, scan.scores, manifest.preprocessing, tolerance);
    dicom_flags[index] = uint8_t{imaging::is_dicom(contents) && !are_all_saturated(scan.scores, tolerance)};
    input_digests[index] = model::compute_digest(
        {Bytes(reinterpret_cast<const uint8_t*>(input.data()), input.size() * sizeof(*input.data()))});
    return list_checked_scores(manifest, evaluation);
  };
  std::vector<Result<std::vector<double>>> rows(expected.scans.size(), std::vector<double>());
  run_in_parallel(rows.size(), [&](size_t index) { rows[index] = score_scan(index); });
  TWINFER_ASSIGN_OR_RETURN(const ScoreTable actual, collect_rows(std::move(rows), expected.scans));
  const double error = compute_errors(actual, tabulate_scores(expected.scans)).maxCoeff();
  if (const double limit = compute_limit(expected, tolerance); error > limit) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "{}.\nThe graph agrees in float32. Likely cause: the image is unlike the calibration images, so "
        "add such images to them; or your preprocessing differs slightly, as with another --resize-filter",
        describe_difference(actual, expected, list_checked_labels(manifest), limit));
  }
  ScoreEvidence evidence = {.row_count = kinds.size(), .max_score_error = error};
  std::vector<ExpectedScan> dicom_scans;
  for (size_t index = 0; index < kinds.size(); ++index) {
    dicom_scans.insert(dicom_scans.end(), dicom_flags[index], expected.scans[index]);
  }
  // Only a DICOM file has a windowing, so a vendor without one can only declare the file's own.
  const bool is_windowing_known =
      options.is_windowing_declared
          ? manifest.preprocessing.windowing == imaging::Windowing::kFromFile || !dicom_scans.empty()
          : excludes_other_windowings(manifest, evaluator, decoders, dicom_scans, compute_limit(expected, tolerance));
  const bool has_rounded_means =
      model::count_mask_elements(manifest) > 0 && expected.rounding_error > std::pow(10.0, -kMinMaskMeanDecimalCount);
  const RowKind best_kind = has_rounded_means    ? RowKind::kRoundedMeans
                            : is_windowing_known ? RowKind::kConclusive
                                                 : RowKind::kNoWindowing;
  std::set<model::Digest> counted_digests;
  for (size_t index = 0; index < kinds.size(); ++index) {
    if (kinds[index] == RowKind::kConclusive) {
      kinds[index] = counted_digests.insert(input_digests[index]).second ? best_kind : RowKind::kDuplicate;
    }
    ++evidence.row_counts_by_kind[kinds[index]];
  }
  return evidence;
}

}  // namespace twinfer::compiler
