#include "compiler/compiler.h"

#include <map>
#include <set>

#include "base/file.h"
#include "base/worker_pool.h"
#include "compiler/bit_allocation.h"
#include "compiler/expected_scores.h"
#include "compiler/float_evaluator.h"
#include "compiler/heat_maps.h"
#include "compiler/input_folding.h"
#include "compiler/model_description.h"
#include "compiler/onnx_importer.h"
#include "compiler/rewrites.h"
#include "compiler/thresholds.h"
#include "compiler/transposition.h"
#include "compiler/tuning.h"
#include "imaging/scan_list.h"
#include "model/canary.h"
#include "model/contract.h"
#include "model/weight_norms.h"

namespace twinfer::compiler {
namespace {

constexpr size_t kMaxImageCount = 512;
constexpr size_t kMaxExtremeImageCount = 128;
constexpr size_t kHoldOutPeriod = 4;
// Leaves most of the tolerance to the program's own rounding, and to scans that calibration does not have.
constexpr int kRoundingMargin = 3;
constexpr int kMapRoundingMargin = 2;
// The tensors of an attention's program with one element per head, query and key.
constexpr size_t kMinAttentionTensorCount = 5;

// Refuses, before any calibration, what model::validate_program() would refuse after it.
Status validate_graph_size(const Graph& graph) {
  const uint32_t channel_count = graph.nodes[0].shape.channel_count;
  if (channel_count != 1 && channel_count != 3) {
    return make_error(ErrorCode::kInvalidArgument, "input '{}' has {} channels, but must have 1 or 3",
                      graph.nodes[0].name, channel_count);
  }
  size_t element_count = 0;
  double operation_count = 0;
  for (const GraphNode& node : graph.nodes) {
    element_count += node.shape.get_element_count();
    if (node.kind == NodeKind::kAttention) {
      element_count +=
          kMinAttentionTensorCount * node.group_count * node.get_position_count() * node.key_window.get_element_count();
    }
    operation_count += static_cast<double>(node.shape.get_element_count()) *
                       static_cast<double>(std::max<Eigen::Index>(node.weights.rows(), node.get_tap_count()));
  }
  if (graph.nodes.size() > model::kMaxNodeCount || element_count > model::kMaxTotalElementCount ||
      operation_count > model::kMaxOperationCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the model has {} nodes, {} tensor elements and {:.3g} operations per scan, above the limits of "
                      "{}, {} and {:.3g}",
                      graph.nodes.size(), element_count, operation_count, model::kMaxNodeCount,
                      model::kMaxTotalElementCount, model::kMaxOperationCount);
  }
  return {};
}

// Whether the channels of an RGB image differ by more than one level on average, which a JPEG's artefacts do not.
bool has_colour(const imaging::PixelTensor& pixels) {
  const auto channels = Matrix::Map(pixels.data(), static_cast<Eigen::Index>(pixels.size() / 3), 3);
  return (channels.rowwise().maxCoeff() - channels.rowwise().minCoeff()).mean() > 1.0F / 255;
}

struct ImageSets {
  std::vector<imaging::PixelTensor> calibration;
  std::vector<imaging::PixelTensor> held_out;
  size_t distinct_count = 0;
  std::vector<std::filesystem::path> omitted_paths;  // Of a directory with more than kMaxImageCount images.
};

Result<std::vector<imaging::PixelTensor>> read_images(std::span<const std::filesystem::path> paths,
                                                      const imaging::Preprocessing& preprocessing) {
  std::vector<Result<imaging::PixelTensor>> results(paths.size(), imaging::PixelTensor{});
  run_in_parallel(paths.size(), [&](size_t index) {
    const Result<std::string> contents = read_file(paths[index], imaging::kMaxFileByteCount);
    results[index] = contents.is_ok() ? imaging::preprocess_image(*contents, preprocessing) : contents.get_error();
  });
  std::vector<imaging::PixelTensor> images;
  for (size_t index = 0; index < paths.size(); ++index) {
    if (!results[index].is_ok()) {
      return add_context(results[index].get_error(), fmt::format("calibration image {}", paths[index].string()));
    }
    images.push_back(std::move(*results[index]));
  }
  return images;
}

Result<ImageSets> load_images(const std::filesystem::path& directory, const imaging::Preprocessing& preprocessing) {
  TWINFER_ASSIGN_OR_RETURN(const auto paths, imaging::list_scans({directory}));
  ImageSets sets;
  std::vector<std::filesystem::path> sampled_paths;
  for (size_t index = 0; index < paths.size(); ++index) {
    const bool is_sampled = index == sampled_paths.size() * paths.size() / std::min(paths.size(), kMaxImageCount);
    (is_sampled ? sampled_paths : sets.omitted_paths).push_back(paths[index]);
  }
  TWINFER_ASSIGN_OR_RETURN(std::vector<imaging::PixelTensor> images, read_images(sampled_paths, preprocessing));
  const std::set<imaging::PixelTensor> distinct_images(images.begin(), images.end());
  for (size_t index = 0; index < images.size(); ++index) {
    ((index + 1) % kHoldOutPeriod == 0 ? sets.held_out : sets.calibration).push_back(std::move(images[index]));
  }
  if (images.size() < kMinImageCount) {
    return make_error(ErrorCode::kInvalidArgument, "{} has {} calibration images, but at least {} are needed",
                      directory.string(), images.size(), kMinImageCount);
  }
  sets.distinct_count = distinct_images.size();
  return sets;
}

// Adds the omitted images that have the largest activations in relation to the calibration images', if they exceed
// those. So a scan that a vendor adds for its range is always used.
Status add_extreme_images(const Graph& graph, const model::Manifest& manifest, ImageSets& images) {
  if (images.omitted_paths.empty()) {
    return {};
  }
  const auto measure_peaks = [&](std::span<const imaging::PixelTensor> batch) {
    Eigen::ArrayXXf peaks = Eigen::ArrayXXf::Zero(std::ssize(graph.nodes), std::ssize(batch));
    run_evaluations(graph, 1, batch.size(), [&](size_t scan) {
      const std::vector<Matrix> tensors = evaluate_graph(graph, create_graph_input(manifest, batch[scan]));
      std::ranges::transform(tensors, peaks.col(static_cast<Eigen::Index>(scan)).begin(),
                             [](const Matrix& tensor) { return tensor.lpNorm<Eigen::Infinity>(); });
    });
    return peaks;
  };
  const Eigen::ArrayXf limits =
      measure_peaks(images.calibration).rowwise().maxCoeff().max(std::numeric_limits<float>::min());
  std::multimap<float, imaging::PixelTensor, std::greater<>> images_by_excess;
  for (std::span<const std::filesystem::path> paths = images.omitted_paths; !paths.empty();) {
    TWINFER_ASSIGN_OR_RETURN(std::vector<imaging::PixelTensor> batch,
                             read_images(paths.first(std::min(paths.size(), kMaxImageCount)), manifest.preprocessing));
    paths = paths.subspan(batch.size());
    const Eigen::ArrayXXf ratios = measure_peaks(batch).colwise() / limits;
    for (Eigen::Index scan = 0; scan < ratios.cols(); ++scan) {
      if (const float excess = ratios.col(scan).maxCoeff(); excess > 1) {
        images_by_excess.emplace(excess, std::move(batch[scan]));
      }
      if (images_by_excess.size() > kMaxExtremeImageCount) {
        images_by_excess.erase(std::prev(images_by_excess.end()));
      }
    }
  }
  for (auto& [excess, image] : images_by_excess) {
    images.calibration.push_back(std::move(image));
  }
  return {};
}

// The integer program keeps more bits than a quantized ONNX model, so it computes that model without its rounding.
// Fails if that changes the scores or the maps too much. `graph` is folded.
Status remove_rounding(Graph& graph, const model::Manifest& manifest, const ImageSets& images, double tolerance) {
  if (std::ranges::none_of(graph.nodes, &GraphNode::is_rounded)) {
    return {};
  }
  const Graph rounded_graph = graph;
  std::ranges::for_each(graph.nodes, [](GraphNode& node) { node.is_rounded = false; });
  std::vector<double> errors(images.calibration.size());
  Eigen::ArrayXd map_miss_rates = Eigen::ArrayXd::Zero(std::ssize(errors));
  run_evaluations(graph, 1, errors.size(), [&](size_t index) {
    const Matrix input = create_graph_input(manifest, images.calibration[index]);
    const auto compute_values = [&](const Graph& variant) {
      return apply_outputs(variant, manifest.outputs, collect_logits(variant, evaluate_graph(variant, input)));
    };
    const std::vector<double> expected = compute_values(rounded_graph);
    std::vector<double> values = compute_values(graph);
    for (size_t element = 0; element < values.size(); ++element) {
      const double error = values[element] - expected[element];
      errors[index] = std::max(errors[index], element < manifest.labels.size() ? std::abs(error) : 0);
      values[element] = expected[element] + kMapRoundingMargin * error;
    }
    for (const auto& [output_index, offset] : list_map_offsets(graph)) {
      map_miss_rates[index] += compute_map_miss_rate(
          graph, graph.outputs[output_index], std::span(values).subspan(offset), std::span(expected).subspan(offset));
    }
  });
  if (const double error = std::ranges::max(errors); error * kRoundingMargin > tolerance) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the rounding of the model's QuantizeLinear nodes, which the integer program omits, changes a "
                      "score by {:.3g}, above 1/{} of the tolerance {}. Compile the model from before its "
                      "quantization, or raise the tolerance",
                      error, kRoundingMargin, tolerance);
  }
  if (map_miss_rates.mean() > kMaxMissRate) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the rounding of the model's QuantizeLinear nodes, which the integer program omits, changes cells of a "
        "heat map by more than {:.2g} standard deviations. Compile the model from before its quantization, or "
        "without that map",
        kHeatMapTolerance / kMapRoundingMargin);
  }
  return {};
}

Result<Compilation> compile_graph(Graph imported, model::Manifest manifest,
                                  const std::filesystem::path& calibration_directory, const CompileOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(ImageSets images, load_images(calibration_directory, manifest.preprocessing));
  // Converting images that have colour to gray would change their scores.
  if (manifest.preprocessing.channel_count == 3 && !options.keeps_colour &&
      std::ranges::none_of(images.calibration, has_colour) && std::ranges::none_of(images.held_out, has_colour)) {
    manifest.preprocessing.channel_count = 1;
    TWINFER_ASSIGN_OR_RETURN(images, load_images(calibration_directory, manifest.preprocessing));
  }
  Graph graph = fold_input(imported, manifest);
  TWINFER_RETURN_IF_ERROR(remove_rounding(graph, manifest, images, options.tolerance));
  std::ranges::for_each(imported.nodes, [](GraphNode& node) { node.is_rounded = false; });
  graph = replace_with_thresholds(rewrite_graph(std::move(graph)));
  TWINFER_RETURN_IF_ERROR(validate_graph_size(graph));
  TWINFER_RETURN_IF_ERROR(model::validate_input_share(graph.nodes[0].shape));
  TWINFER_RETURN_IF_ERROR(add_extreme_images(graph, manifest, images));
  TWINFER_ASSIGN_OR_RETURN(Compilation compilation,
                           tune_model(imported, std::move(graph), std::move(manifest), std::move(images.calibration),
                                      std::move(images.held_out), options));
  model::declare_weight_norms(compilation.model.manifest.program, compilation.model.parameters);
  TWINFER_RETURN_IF_ERROR(model::evaluate_canary(compilation.model));
  compilation.accuracy.distinct_image_count = images.distinct_count;
  compilation.model.validation.calibration_image_count = images.distinct_count;
  return compilation;
}

}  // namespace

Result<Compilation> compile_model(const std::filesystem::path& onnx_path,
                                  const std::filesystem::path& calibration_directory, const CompileOptions& options) {
  TWINFER_RETURN_IF_ERROR(validate_options(options));
  TWINFER_ASSIGN_OR_RETURN(Graph imported, import_onnx_file(onnx_path, options.input_size));
  TWINFER_RETURN_IF_ERROR(validate_graph_size(imported));
  if (options.preprocessing.is_transposed) {
    transpose_graph(imported);
  }
  TWINFER_RETURN_IF_ERROR(
      prepare_heat_maps(imported, options.has_heat_maps, options.tolerance, options.output_activations));
  // Before any image is loaded. A gray channel may replace the three.
  TWINFER_RETURN_IF_ERROR(
      model::validate_input_share({imported.nodes[0].shape.height, imported.nodes[0].shape.width, 1}));
  TWINFER_ASSIGN_OR_RETURN(model::Manifest manifest, describe_model(imported, options));
  if (options.expected_scores_path.empty()) {
    return compile_graph(std::move(imported), std::move(manifest), calibration_directory, options);
  }
  const std::string context = fmt::format("--expected-scores {}", options.expected_scores_path.string());
  const auto expected = read_expected_scores(
      options.expected_scores_path, calibration_directory, list_checked_labels(manifest),
      model::has_placeholder_labels(manifest) ? ScoreKind::kUnnamedPrediction : ScoreKind::kPrediction);
  if (const Status status = expected.is_ok() ? check_float_scores(imported, options, *expected) : expected.get_error();
      !status.is_ok()) {
    return add_context(status.get_error(), context);
  }
  TWINFER_ASSIGN_OR_RETURN(Compilation compilation,
                           compile_graph(std::move(imported), std::move(manifest), calibration_directory, options));
  const Result<ScoreEvidence> summary = check_compiled_scores(compilation.model, *expected, options);
  if (!summary.is_ok()) {
    return add_context(summary.get_error(), context);
  }
  compilation.expected_scores = *summary;
  compilation.model.validation.expected_score_image_count = summary->get_row_count(RowKind::kConclusive);
  return compilation;
}

}  // namespace twinfer::compiler
