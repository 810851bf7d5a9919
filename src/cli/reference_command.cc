#include "base/worker_pool.h"
#include "cli/approval_option.h"
#include "cli/command.h"
#include "cli/scan_output.h"
#include "imaging/scan_list.h"
#include "model/evaluator.h"
#include "model/model_file.h"

namespace twinfer::cli {
namespace {

struct ReferenceOptions {
  std::filesystem::path model_path;
  std::vector<std::filesystem::path> scan_paths;
  bool prints_json = false;
  imaging::SiteFilter filter;
};

nlohmann::ordered_json evaluate_file(imaging::DecoderPool& decoders, const std::filesystem::path& path,
                                     const model::Manifest& manifest, const model::Evaluator& evaluator,
                                     const imaging::SiteFilter& filter) {
  const Result<RingArray> input = load_scan(decoders, path, manifest, filter);
  const auto evaluation = input.is_ok() ? evaluator.evaluate_with_clamp_count(*input) : input.get_error();
  if (!evaluation.is_ok()) {
    return describe_failure(path, evaluation.get_error());
  }
  nlohmann::ordered_json result =
      describe_success(path, manifest, evaluation->logits_fixed_point, evaluation->is_out_of_range());
  result["clamped_activation_count"] = evaluation->clamped_count;
  return result;
}

Status run_reference(const ReferenceOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const auto model, model::read_model_file(options.model_path));
  TWINFER_ASSIGN_OR_RETURN(const auto paths, imaging::list_scans(options.scan_paths));
  TWINFER_ASSIGN_OR_RETURN(const auto evaluator, model::Evaluator::create(model.manifest.program, model.parameters));
  imaging::DecoderPool decoders({.process_count = get_available_core_count()});
  const size_t group_size = 4 * get_available_core_count();
  size_t failed_count = 0;
  for (size_t offset = 0; offset < paths.size(); offset += group_size) {
    std::vector<nlohmann::ordered_json> results(std::min(group_size, paths.size() - offset));
    run_in_parallel(results.size(), [&](size_t index) {
      results[index] = evaluate_file(decoders, paths[offset + index], model.manifest, evaluator, options.filter);
    });
    for (const nlohmann::ordered_json& result : results) {
      print_scan_result(result, options.prints_json);
      failed_count += result.contains("error") ? 1 : 0;
    }
  }
  if (failed_count > 0) {
    return make_error(ErrorCode::kInvalidArgument, "{} of {} scans failed", failed_count, paths.size());
  }
  return {};
}

}  // namespace

void add_reference_command(CLI::App& parent) {
  const auto options = std::make_shared<ReferenceOptions>();
  CLI::App& command =
      *parent.add_subcommand("reference", "Evaluate scans in plaintext, giving the bits that a cluster must give");
  command.add_option("model", options->model_path, "The compiled model (.twm)")->required();
  command.add_option("scans", options->scan_paths, "Image files or directories")->required();
  command.add_flag("--json", options->prints_json, "Print one line of JSON per scan");
  add_approval_option(command, options->filter);
  command.footer("Example:\n  twinfer reference chest.twm scan.png --json");
  set_action(command, [options] { return run_reference(*options); });
}

}  // namespace twinfer::cli
