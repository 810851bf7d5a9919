#include "compiler/comparison.h"

#include "base/file.h"
#include "compiler/float_evaluator.h"
#include "compiler/heat_maps.h"
#include "compiler/input_folding.h"
#include "compiler/map_geometry.h"
#include "compiler/onnx_importer.h"
#include "compiler/transposition.h"
#include "compiler/validation.h"

namespace twinfer::compiler {
namespace {

constexpr size_t kComparisonBatchSize = 64;

// As fractions of the input.
constexpr double kMaxRegionError = 1e-3;

// The --output-activation of `manifest`: its scores come first, and then the maps in the order of `graph`.
std::vector<model::OutputActivation> list_activations(const Graph& graph, const model::Manifest& manifest) {
  std::vector<model::OutputActivation> activations;
  for (const model::OutputDescription& output : manifest.outputs) {
    if (output.map_labels.empty()) {
      activations.push_back(output.activation);
    }
  }
  for (const GraphOutput& output : graph.outputs) {
    const auto description = std::ranges::find(manifest.outputs, output.name, &model::OutputDescription::name);
    if (description != manifest.outputs.end() && !description->map_labels.empty()) {
      activations.push_back(description->activation);
    }
  }
  return activations;
}

// The cells' values would agree even if an earlier compiler has misread an output's kind or position.
Status check_map_descriptions(const Graph& graph, const model::Manifest& manifest) {
  const auto is_near = [](imaging::AxisRange left, imaging::AxisRange right) {
    return std::max(std::abs(left.begin - right.begin), std::abs(left.length - right.length)) <= kMaxRegionError;
  };
  for (const GraphOutput& map : std::span(graph.outputs).subspan(graph.get_score_outputs().size())) {
    const auto description = std::ranges::find(manifest.outputs, map.name, &model::OutputDescription::name);
    if (description == manifest.outputs.end()) {
      continue;
    }
    TWINFER_ASSIGN_OR_RETURN(const imaging::ImageRegion region, find_map_region(graph, map));
    if (map.is_mask != description->is_mask || !is_near(region.rows, description->map_region.rows) ||
        !is_near(region.columns, description->map_region.columns)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "model {} gives the {} '{}' another kind or position than the graph does; compile it again",
                        manifest.name, map.is_mask ? "mask" : "heat map", map.name);
    }
  }
  return {};
}

// With the outputs of `manifest`.
Result<Graph> import_source_graph(const model::Manifest& manifest, const std::filesystem::path& onnx_path) {
  const Error outdated_error = make_error(ErrorCode::kFailedPrecondition,
                                          "model {} is from an earlier release; compile it again", manifest.name);
  if (manifest.input.encoding != model::InputEncoding::kPixelLevels) {
    return outdated_error;
  }
  const ring::Shape shape = model::get_onnx_shape(manifest);
  TWINFER_ASSIGN_OR_RETURN(Graph graph, import_onnx_file(onnx_path, std::pair(shape.height, shape.width)));
  const bool has_input_shape = graph.nodes[0].shape == shape;
  if (manifest.preprocessing.is_transposed) {
    transpose_graph(graph);
  }
  const Status status = prepare_heat_maps(graph, model::has_heat_maps(manifest), 1, list_activations(graph, manifest));
  if (has_input_shape && status.is_ok()) {
    TWINFER_RETURN_IF_ERROR(check_map_descriptions(graph, manifest));
  }
  if (has_input_shape && !status.is_ok()) {
    return add_context(status.get_error(),
                       fmt::format("{} has other outputs than model {}; give the file that it was compiled from, or "
                                   "compile it again. With that model's options",
                                   onnx_path.string(), manifest.name));
  }
  if (manifest.withholds_maps) {
    return outdated_error;
  }
  bool is_source = has_input_shape && graph.outputs.size() == manifest.outputs.size();
  for (size_t index = 0; is_source && index < graph.outputs.size(); ++index) {
    is_source = graph.nodes[graph.outputs[index].node].shape == model::get_output_shape(manifest, index);
  }
  if (!is_source) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has another input or other outputs than model {}; give the file that it was compiled from",
                      onnx_path.string(), manifest.name);
  }
  return graph;
}

Status load_sample(const Graph& graph, const model::Manifest& manifest, const std::filesystem::path& path,
                   Sample& sample) {
  TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_file(path, imaging::kMaxFileByteCount));
  TWINFER_ASSIGN_OR_RETURN(sample.pixels, imaging::preprocess_image(contents, manifest.preprocessing));
  sample.float_logits = collect_logits(graph, evaluate_graph(graph, create_onnx_input(manifest, sample.pixels)));
  return {};
}

}  // namespace

Result<std::vector<ScanComparison>> compare_model(const model::CompiledModel& model,
                                                  const std::filesystem::path& onnx_path,
                                                  std::span<const std::filesystem::path> scan_paths,
                                                  const ProgressCallback& report_progress) {
  const model::Manifest& manifest = model.manifest;
  TWINFER_ASSIGN_OR_RETURN(const Graph graph, import_source_graph(manifest, onnx_path));
  std::vector<ScanComparison> results;
  while (results.size() < scan_paths.size()) {
    report_progress("Comparing", results.size(), scan_paths.size());
    const auto paths =
        scan_paths.subspan(results.size(), std::min(kComparisonBatchSize, scan_paths.size() - results.size()));
    std::vector<Sample> samples(paths.size());
    std::vector<Status> statuses(paths.size());
    run_evaluations(graph, 1, paths.size(), [&](size_t index) {
      statuses[index] = load_sample(graph, manifest, paths[index], samples[index]);
    });
    for (size_t index = 0; index < paths.size(); ++index) {
      if (!statuses[index].is_ok()) {
        return add_context(statuses[index].get_error(), fmt::format("image {}", paths[index].string()));
      }
    }
    TWINFER_ASSIGN_OR_RETURN(std::vector<ScanError> errors, measure_errors(graph, model, samples));
    for (size_t index = 0; index < paths.size(); ++index) {
      results.push_back({errors[index].is_clamped, errors[index].score_error,
                         compute_scores(graph, manifest.outputs, samples[index].float_logits),
                         std::move(errors[index].scores)});
    }
  }
  return results;
}

std::optional<double> compute_auc(std::span<const double> positive_scores, std::vector<double> negative_scores) {
  if (positive_scores.empty() || negative_scores.empty()) {
    return std::nullopt;
  }
  std::ranges::sort(negative_scores);
  double win_count = 0;
  for (const double score : positive_scores) {
    const auto [first, last] = std::equal_range(negative_scores.begin(), negative_scores.end(), score);
    win_count += static_cast<double>(first - negative_scores.begin()) + static_cast<double>(last - first) / 2;
  }
  return win_count / static_cast<double>(positive_scores.size() * negative_scores.size());
}

}  // namespace twinfer::compiler
