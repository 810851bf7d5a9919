// twinfer model compare
#include <fmt/format.h>

#include <cmath>

#include "cli/command.h"
#include "cli/field_output.h"
#include "cli/progress_bar.h"
#include "compiler/comparison.h"
#include "compiler/compiler.h"
#include "compiler/expected_scores_file.h"
#include "compiler/image_finder.h"
#include "imaging/scan_list.h"
#include "model/model_file.h"

namespace twinfer::cli {
namespace {

using compiler::ScanComparison;

struct CompareOptions {
  std::filesystem::path model_path;
  std::filesystem::path onnx_path;
  std::filesystem::path scan_directory;
  std::filesystem::path truth_path;
  double tolerance = compiler::CompileOptions().tolerance;
  bool prints_json = false;
};

struct TestSet {
  std::vector<std::filesystem::path> paths;
  std::vector<std::vector<double>> truths;    // For each scan, 0 or 1 per label. Empty without --truth.
  std::vector<std::string> unlabelled_paths;  // The files of the directory that --truth omits.
};

Result<TestSet> read_test_set(const CompareOptions& options, std::span<const std::string> labels) {
  TWINFER_ASSIGN_OR_RETURN(const auto scans, imaging::list_scans({options.scan_directory}));
  if (options.truth_path.empty()) {
    return TestSet{scans};
  }
  auto rows =
      compiler::read_expected_scores(options.truth_path, options.scan_directory, labels, compiler::ScoreKind::kTruth);
  if (!rows.is_ok()) {
    return add_context(rows.get_error(), fmt::format("--truth {}", options.truth_path.string()));
  }
  TestSet test_set;
  std::set accounted_paths = {compiler::resolve_parent_directory(options.truth_path)};
  for (compiler::ExpectedScan& row : rows->scans) {
    accounted_paths.insert(compiler::resolve_parent_directory(row.path));
    test_set.paths.push_back(std::move(row.path));
    test_set.truths.push_back(std::move(row.scores));
  }
  for (const std::filesystem::path& scan : scans) {
    if (!accounted_paths.contains(compiler::resolve_parent_directory(scan))) {
      test_set.unlabelled_paths.push_back(scan.string());
    }
  }
  return test_set;
}

nlohmann::ordered_json describe_label(const TestSet& test_set, std::span<const ScanComparison> results,
                                      size_t label_index) {
  double max_error = 0;
  for (const ScanComparison& result : results) {
    if (!result.is_out_of_range) {
      max_error = std::max(max_error, std::abs(result.compiled_scores[label_index] - result.float_scores[label_index]));
    }
  }
  nlohmann::ordered_json description = {{"max_error", max_error}};
  for (const auto& [key, member] : {std::pair("float_auc", &ScanComparison::float_scores),
                                    std::pair("compiled_auc", &ScanComparison::compiled_scores)}) {
    std::vector<double> positive_scores;
    std::vector<double> negative_scores;
    for (size_t scan = 0; scan < test_set.truths.size(); ++scan) {
      if (!results[scan].is_out_of_range) {
        (test_set.truths[scan][label_index] == 1 ? positive_scores : negative_scores)
            .push_back((results[scan].*member)[label_index]);
      }
    }
    if (!test_set.truths.empty()) {
      description["positive_count"] = positive_scores.size();
      description["negative_count"] = negative_scores.size();
    }
    if (const std::optional<double> auc = compiler::compute_auc(positive_scores, std::move(negative_scores))) {
      description[key] = *auc;
    }
  }
  return description;
}

// A scan that is out of range gets no score, and so has no error.
nlohmann::ordered_json describe_comparison(const TestSet& test_set, std::span<const ScanComparison> results,
                                           std::span<const std::string> labels, double tolerance) {
  std::vector<std::string> out_of_range_scans;
  std::vector<std::string> missed_scans;
  double max_error = 0;
  double squared_error_sum = 0;
  for (size_t scan = 0; scan < results.size(); ++scan) {
    const double error = results[scan].is_out_of_range ? 0 : results[scan].error;
    if (results[scan].is_out_of_range || !(error <= tolerance)) {
      (results[scan].is_out_of_range ? out_of_range_scans : missed_scans).push_back(test_set.paths[scan].string());
    }
    max_error = std::max(max_error, error);
    squared_error_sum += error * error;
  }
  const auto scored_count = static_cast<double>(std::max<size_t>(results.size() - out_of_range_scans.size(), 1));
  nlohmann::ordered_json description = {{"scan_count", results.size()},
                                        {"max_error", max_error},
                                        {"rms_error", std::sqrt(squared_error_sum / scored_count)},
                                        {"scans_above_tolerance", missed_scans},
                                        {"scans_out_of_range", out_of_range_scans},
                                        {"labels", nlohmann::ordered_json::object()}};
  if (!test_set.truths.empty()) {
    description["files_without_truth"] = test_set.unlabelled_paths;
  }
  for (size_t index = 0; index < labels.size(); ++index) {
    description["labels"][labels[index]] = describe_label(test_set, results, index);
  }
  return description;
}

void print_comparison(const nlohmann::ordered_json& description, double tolerance) {
  fmt::print("{} scans against float32: largest error {:.5f}, RMS of each scan's largest {:.5f}\n",
             description["scan_count"].get<size_t>(), description["max_error"].get<double>(),
             description["rms_error"].get<double>());
  const auto print_scans = [&](const char* key, const std::string& title) {
    fmt::print("{} {}\n", description[key].size(), title);
    for (const auto& path : description[key]) {
      fmt::print("  {}\n", path.get<std::string>());
    }
  };
  print_scans("scans_above_tolerance", fmt::format("above the tolerance {}", tolerance));
  print_scans("scans_out_of_range", "out of range, and so without a score");
  if (description.contains("files_without_truth")) {
    print_scans("files_without_truth", "without a row in --truth, and so not compared");
  }
  for (const auto& [label, values] : description["labels"].items()) {
    fmt::print("{}: largest error {:.5f}", label, values["max_error"].get<double>());
    if (values.contains("float_auc")) {
      fmt::print(", AUC {:.5f} in float32 and {:.5f} compiled", values["float_auc"].get<double>(),
                 values["compiled_auc"].get<double>());
    }
    if (values.contains("positive_count")) {
      fmt::print(", {}of {} positive and {} negative scans", values.contains("float_auc") ? "" : "no AUC ",
                 values["positive_count"].get<size_t>(), values["negative_count"].get<size_t>());
    }
    fmt::print("\n");
  }
}

Status run_compare(const CompareOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const auto model, model::read_model_file(options.model_path));
  TWINFER_ASSIGN_OR_RETURN(const TestSet test_set, read_test_set(options, model.manifest.labels));
  StagedProgressBar progress;
  TWINFER_ASSIGN_OR_RETURN(const auto results,
                           compiler::compare_model(model, options.onnx_path, test_set.paths,
                                                   std::bind_front(&StagedProgressBar::show_progress, &progress)));
  progress.erase_line();
  const auto description = describe_comparison(test_set, results, model.manifest.labels, options.tolerance);
  if (options.prints_json) {
    fmt::print("{}\n", format_json_line(description));
  } else {
    print_comparison(description, options.tolerance);
  }
  return {};
}

}  // namespace

void add_compare_command(CLI::App& parent) {
  const auto options = std::make_shared<CompareOptions>();
  CLI::App& command = *parent.add_subcommand("compare", "Compare a compiled model's scores with its ONNX file's");
  command.add_option("model", options->model_path, "The compiled model (.twm)")->required();
  command.add_option("onnx", options->onnx_path, "The ONNX file that it was compiled from")->required();
  command.add_option("scans", options->scan_directory, "Directory of test images")->required();
  command
      .add_option(
          "--truth", options->truth_path,
          "CSV file of image names, with 0 or 1 for each label. Compares only those images, and gives both AUCs")
      ->check(CLI::ExistingFile);
  command.add_option("--tolerance", options->tolerance, "List the scans with a larger error")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command.add_flag("--json", options->prints_json, "Print JSON");
  command.footer("Example:\n  twinfer model compare chest.twm model.onnx test_scans --truth findings.csv");
  set_action(command, [options] { return run_compare(*options); });
}

}  // namespace twinfer::cli
