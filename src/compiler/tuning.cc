#include "compiler/tuning.h"

#include <cmath>
#include <numeric>
#include <set>

#include "compiler/augmentation.h"
#include "compiler/float_evaluator.h"
#include "compiler/headroom.h"
#include "compiler/heat_maps.h"
#include "compiler/input_folding.h"
#include "compiler/quantizer.h"
#include "compiler/rewrites.h"
#include "compiler/stem_classes.h"
#include "model/bounds.h"

namespace twinfer::compiler {
namespace {

// For the ranges, each calibration image has 15 perturbed copies, or as many as keep the total within these limits.
constexpr size_t kScansPerImage = 16;
constexpr size_t kMinScanCount = 512;
constexpr size_t kMaxScanCount = 1536;
// The gradients take fewer copies, because ordinary scans are the most sensitive to rounding.
constexpr size_t kGradientScansPerImage = 4;
constexpr size_t kMinGradientScanCount = 256;
constexpr size_t kHeldOutCopyCount = 3;
// The copies of every fourth calibration image stay out of the Hessians, and validate the predicted errors.
constexpr size_t kValidationPeriod = 4;
constexpr size_t kMaxValidationScanCount = 96;
constexpr size_t kMaxHessianScanCount = 384;
// The smallest assumed ratio of the real errors to the first-order prediction.
constexpr double kMinErrorFactor = 1.2;
// An error of more standard deviations among the validation scans shows that the tails are heavier than Gaussian.
constexpr double kMaxDeviationCount = 3.5;
constexpr int kMaxAllocationCount = 6;
constexpr int kMaxGuardBits = 4;
constexpr double kMinErrorFactorStep = 1.05;
// After a held-out scan missed the tolerance, with or without clamping.
constexpr int kMaxAttemptCount = 4;
constexpr double kRangeFactorStep = 2;
constexpr double kErrorFactorStep = 1.3;
constexpr double kMapErrorFactorStep = 2;

struct TunedModel {
  model::CompiledModel model;
  double miss_rate = 0;
  bool is_limited_by_rings = false;
};

bool is_limited_by_rings(const BitAllocation& allocation) {
  return allocation.miss_rate > kTargetMissRate ||
         std::ranges::any_of(allocation.precisions,
                             [](const Precision& precision) { return precision.residual_bits > 0; });
}

class Tuner {
 public:
  Tuner(Graph graph, model::Manifest manifest, std::vector<imaging::PixelTensor> calibration, double tolerance,
        bool allows_wide_rings)
      : graph_(std::move(graph)),
        manifest_(std::move(manifest)),
        tolerance_(tolerance),
        allows_wide_rings_(allows_wide_rings) {
    const size_t copy_count =
        (std::clamp(kScansPerImage * calibration.size(), kMinScanCount, kMaxScanCount) - 1) / calibration.size();
    scans_ = {std::move(calibration), graph_.nodes[0].shape, copy_count};
    std::vector<size_t> indices(std::max(kGradientScansPerImage * scans_.originals.size(), kMinGradientScanCount));
    std::iota(indices.begin(), indices.end(), 0);
    std::ranges::shuffle(indices, std::mt19937());
    std::vector<size_t> hessian_indices;
    for (const size_t index : indices) {
      (scans_.get_original_index(index) % kValidationPeriod == 0 ? gradient_indices_ : hessian_indices)
          .push_back(index);
    }
    gradient_indices_.resize(std::min(gradient_indices_.size(), kMaxValidationScanCount));
    validation_samples_ = create_samples(graph_, create_graph_input, gradient_indices_.size(),
                                         [&](size_t index) { return scans_.create_scan(gradient_indices_[index]); });
    measure_map_magnitudes(graph_, manifest_.outputs, validation_samples_);
    std::copy_n(hessian_indices.begin(), std::min(hessian_indices.size(), kMaxHessianScanCount),
                std::back_inserter(gradient_indices_));
    const auto create_input = [&](size_t index) {
      return create_graph_input(manifest_, scans_.create_scan(gradient_indices_[index]));
    };
    graph_ = split_stems(std::move(graph_), manifest_.outputs,
                         {gradient_indices_.size(), create_input, double(get_white_level(manifest_.input))});
  }

  Result<Compilation> compile_graph(const Graph& imported, std::vector<imaging::PixelTensor> held_out) {
    const size_t image_count = held_out.size();
    const AugmentedScans scans{std::move(held_out), scans_.shape, kHeldOutCopyCount, /*seed=*/1};
    const std::vector<Sample> samples = create_samples(imported, create_onnx_input, scans.get_count(),
                                                       [&](size_t index) { return scans.create_scan(index); });
    std::optional<Compilation> accurate;  // It is kept if no wider ranges give every held-out image a score.
    for (int attempt = 1;; ++attempt) {
      Result<TunedModel> result = tune_with_fallback();
      if (!result.is_ok() && accurate) {
        return std::move(*accurate);
      }
      TWINFER_ASSIGN_OR_RETURN(TunedModel tuned, std::move(result));
      TWINFER_ASSIGN_OR_RETURN(const auto errors, measure_errors(graph_, tuned.model, samples));
      const ScanError& worst = *std::ranges::max_element(errors, {}, &ScanError::score_error);
      const MapMisses misses = find_worst_map(errors);
      const bool has_precise_scores = worst.score_error <= tolerance_;
      const bool is_accurate = has_precise_scores && misses.rate <= kMaxMissRate;
      if (is_accurate) {
        TWINFER_ASSIGN_OR_RETURN(const size_t out_of_range_count,
                                 count_out_of_range_images(graph_, tuned.model, scans_.originals));
        accurate = Compilation{std::move(tuned.model),
                               {.tolerance = tolerance_,
                                .calibration_image_count = scans_.originals.size(),
                                .out_of_range_count = out_of_range_count,
                                .predicted_miss_rate = tuned.miss_rate,
                                .held_out = summarize_errors(std::span(errors).first(image_count)),
                                .perturbed = summarize_errors(std::span(errors).subspan(image_count))}};
      }
      if (accurate && (accurate->accuracy.held_out.clamped_scan_count == 0 || attempt == kMaxAttemptCount)) {
        return std::move(*accurate);
      }
      if (attempt == kMaxAttemptCount && has_precise_scores) {
        return make_error(
            ErrorCode::kFailedPrecondition,
            "on {} held-out images and their perturbed copies, {:.2g}% of the cells of heat map '{}' are off "
            "by more than {} standard deviations. Calibrate on more images that resemble the model's real "
            "input, or compile without that map",
            image_count, 100 * misses.rate, graph_.outputs[graph_.get_score_outputs().size() + misses.map_index].name,
            kHeatMapTolerance);
      }
      if (attempt == kMaxAttemptCount) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "the largest score error on {} held-out images and their perturbed copies is {:.3g}, above "
                          "the tolerance {}; {} of the {} scans are out of range. Calibrate on more images that "
                          "resemble the model's real input",
                          image_count, worst.score_error, tolerance_, summarize_errors(errors).clamped_scan_count,
                          errors.size());
      }
      if (is_accurate || (has_precise_scores ? misses.is_mostly_clamped : worst.is_clamped)) {
        range_factor_ *= kRangeFactorStep;
      } else {
        error_factor_ *= has_precise_scores ? kMapErrorFactorStep : kErrorFactorStep * worst.score_error / tolerance_;
      }
    }
  }

 private:
  std::vector<Sample> create_samples(const Graph& graph, decltype(create_graph_input)* create_input, size_t count,
                                     const std::function<imaging::PixelTensor(size_t)>& create_scan) const {
    std::vector<Sample> samples(count);
    run_evaluations(graph, 1, count, [&](size_t index) {
      Sample& sample = samples[index];
      sample.pixels = create_scan(index);
      sample.float_logits = collect_logits(graph, evaluate_graph(graph, create_input(manifest_, sample.pixels)));
    });
    return samples;
  }

  Result<TunedModel> tune_with_fallback() {
    Result<TunedModel> tuned = tune_graph();
    if (!tuned.is_ok() && !graph_.has_spline_or_product() && !std::exchange(has_requantized_pools_, true)) {
      const size_t node_count = graph_.nodes.size();
      graph_ = requantize_average_pools(std::move(graph_));
      tuned = graph_.nodes.size() > node_count ? tune_graph() : std::move(tuned);
    }
    if (!tuned.is_ok() && tuned.get_error().code == ErrorCode::kFailedPrecondition && allows_wide_rings_ &&
        std::exchange(max_ring_bits_, kWideRingBits) != kWideRingBits) {
      return tune_graph();
    }
    return tuned;
  }

  Result<TunedModel> tune_graph() {
    const auto create_input = [&](size_t index) { return create_graph_input(manifest_, scans_.create_scan(index)); };
    const double white_level = get_white_level(manifest_.input);
    TWINFER_ASSIGN_OR_RETURN(Ranges ranges,
                             calibrate_ranges(graph_, {scans_.get_count(), create_input, white_level}, range_factor_));
    const CalibrationInputs inputs{gradient_indices_.size(),
                                   [&](size_t index) { return create_input(gradient_indices_[index]); }};
    TWINFER_ASSIGN_OR_RETURN(const Sensitivity sensitivity, measure_sensitivity(graph_, manifest_.outputs, ranges,
                                                                                inputs, validation_samples_.size()));
    const std::vector<NodeIndex> stems = find_pooled_stems(graph_);
    const auto mark_stems = [&](bool has_narrow_input) {
      for (const NodeIndex stem : stems) {
        graph_.nodes[stem].has_narrow_input = has_narrow_input;
      }
    };
    mark_stems(true);
    std::optional<TunedModel> tuned = tune_for_fewest_bytes(ranges, sensitivity);
    // Such graphs would need weight residuals in most layers, and still miss the tolerance.
    if (!tuned && graph_.has_spline_or_product() && std::exchange(max_ring_bits_, kWideRingBits) != kWideRingBits) {
      tuned = tune_for_fewest_bytes(ranges, sensitivity);
    }
    mark_stems(false);
    if (tuned) {
      return std::move(*tuned);
    }
    AllocationLimits limits = fit_limits(ranges, sensitivity, kMostPreciseVarianceGrowth);
    return search_allocations(ranges, sensitivity, std::move(limits));
  }

  // Without its clamp, a stem widens the rings of the next layers. Returns nothing if that, or the wider
  // ranges, could cost precision.
  std::optional<TunedModel> tune_for_fewest_bytes(Ranges ranges, const Sensitivity& sensitivity) const {
    fill_stem_ranges(graph_, ranges);
    AllocationLimits limits = fit_limits(ranges, sensitivity, kCheapestVarianceGrowth);
    if (is_limited_by_rings(allocate_bits(graph_, ranges, sensitivity, limits))) {
      return std::nullopt;
    }
    Result<TunedModel> tuned = search_allocations(ranges, sensitivity, std::move(limits));
    return tuned.is_ok() && !tuned->is_limited_by_rings ? std::optional(*std::move(tuned)) : std::nullopt;
  }

  AllocationLimits fit_limits(Ranges& ranges, const Sensitivity& sensitivity, double max_variance_growth) const {
    const imaging::Preprocessing& preprocessing = manifest_.preprocessing;
    return {tolerance_,
            error_factor_,
            manifest_.input.normalization == model::ImageNormalization::kNone && !preprocessing.is_floating_point(),
            limit_accumulators(fit_headroom_bits(graph_, sensitivity, ranges, max_variance_growth)),
            static_cast<int>(preprocessing.input_bits),
            max_ring_bits_};
  }

  // Allocates again until the assumed error factor covers the measured one.
  Result<TunedModel> search_allocations(const Ranges& ranges, const Sensitivity& sensitivity,
                                        AllocationLimits limits) const {
    std::optional<TunedModel> fallback;
    for (int allocation_count = 1;; ++allocation_count) {
      BitAllocation allocation;
      TWINFER_ASSIGN_OR_RETURN(model::CompiledModel model, fit_guard_bits(ranges, sensitivity, limits, allocation));
      TWINFER_ASSIGN_OR_RETURN(const auto errors, measure_errors(graph_, model, validation_samples_));
      const double factor = estimate_error_factor(errors, sensitivity, allocation);
      const bool is_reachable = allocation.miss_rate <= kMaxMissRate;
      if (is_reachable && factor <= limits.error_factor) {
        return TunedModel{std::move(model), allocation.miss_rate, is_limited_by_rings(allocation)};
      }
      // The prediction can also be far too high, for example behind a ReLU that is never active.
      const double safe_factor = factor * error_factor_;
      const double miss_rate = compute_miss_rate(sensitivity.scores, safe_factor * allocation.deviations, tolerance_);
      if (!is_reachable && miss_rate <= kMaxMissRate) {
        fallback = {std::move(model), miss_rate, true};
      }
      if ((!is_reachable && miss_rate > kMaxMissRate) || allocation_count == kMaxAllocationCount) {
        if (fallback) {
          return std::move(*fallback);
        }
        return make_error(ErrorCode::kFailedPrecondition,
                          "the tolerance {} needs more precision than {}-bit rings hold: the predicted miss rate is "
                          "{:.1e} and must be at most {:.0e}, and the largest score error on {} scans is {:.3g}. Node "
                          "'{}' adds the most error. Raise the tolerance",
                          tolerance_, max_ring_bits_, miss_rate, kMaxMissRate, errors.size(),
                          summarize_errors(errors).max_score_error, graph_.nodes[allocation.noisiest_node].name);
      }
      // The steps grow, because the ratio differs between allocations.
      limits.error_factor =
          is_reachable ? factor * std::pow(kMinErrorFactorStep, allocation_count * allocation_count) : safe_factor;
    }
  }

  std::vector<int> limit_accumulators(std::vector<int> headroom_bits) const {
    // A gate that leaves its clamp until after a max pool needs another bit (protocol/steps/pooling_steps.h). With a
    // narrow input it declares two more than it uses.
    std::set<NodeIndex> pooled_nodes;
    for (const GraphNode& node : graph_.nodes) {
      if (node.kind == NodeKind::kMaxPool && pooled_nodes.insert(node.inputs[0]).second) {
        headroom_bits[node.inputs[0]] += graph_.nodes[node.inputs[0]].has_narrow_input ? 2 : 1;
      }
    }
    for (const GraphOutput& output : graph_.outputs) {
      headroom_bits[output.node] += max_ring_bits_ - get_max_output_bits(max_ring_bits_);
    }
    std::ranges::transform(headroom_bits, headroom_bits.begin(), [&](int bits) {
      return std::clamp(max_ring_bits_ - bits, kMinBits, get_max_accumulator_bits());
    });
    return headroom_bits;
  }

  int get_max_accumulator_bits() const { return max_ring_bits_ - kMinGateHeadroomBits; }

  // The prediction ignores correlated errors, as in a flat region, and the Hessians fit the scans that they were
  // measured on. Only the scans with large deviations can miss the tolerance, so they decide.
  static double estimate_error_factor(std::span<const ScanError> errors, const Sensitivity& sensitivity,
                                      const BitAllocation& allocation) {
    Eigen::ArrayXd actual(errors.size());
    Eigen::ArrayXd predicted(errors.size());
    for (Eigen::Index scan = 0; scan < actual.size(); ++scan) {
      const ScoreSample& score = sensitivity.scores[scan];
      actual[scan] = score.boundary_slope * std::abs(score.direction.dot(errors[scan].logit_errors));
      predicted[scan] = score.boundary_slope * allocation.deviations[scan];
    }
    const double typical = std::max(std::sqrt(predicted.square().mean()), std::numeric_limits<double>::min());
    return std::max(std::sqrt(actual.square().mean()) / typical,
                    (actual / predicted.max(typical)).maxCoeff() / kMaxDeviationCount);
  }

  // The scores may tolerate so few bits in a layer that its rounding errors fill a later layer's range. Wider ranges
  // would only scale those errors, so that layer gets further bits at the same scale.
  Result<model::CompiledModel> fit_guard_bits(const Ranges& ranges, const Sensitivity& sensitivity,
                                              AllocationLimits& limits, BitAllocation& allocation) const {
    std::vector<int> guard_bits(graph_.nodes.size());
    while (true) {
      TWINFER_ASSIGN_OR_RETURN(QuantizedGraph quantized,
                               fit_rings(ranges, sensitivity, guard_bits, limits, allocation));
      const std::vector<model::TensorIndex> tensors = quantized.tensors;
      TWINFER_ASSIGN_OR_RETURN(model::CompiledModel model, assemble_model(std::move(quantized)));
      TWINFER_ASSIGN_OR_RETURN(const auto is_nearly_clamped,
                               find_nearly_clamped_tensors(graph_, model, validation_samples_));
      bool has_changed = false;
      for (NodeIndex index = 1; index < graph_.nodes.size(); ++index) {
        // A limit above that of a Clip would let values pass that the float model clips.
        if (const GraphNode& node = graph_.nodes[index];
            node.has_own_scale() && is_nearly_clamped[tensors[index]] != 0 && guard_bits[index] < kMaxGuardBits &&
            (ranges[index] * std::exp2(guard_bits[index] + 1) <= node.upper_limit).all()) {
          int& max_bits = limits.max_accumulator_bits[index];
          max_bits = std::min(max_bits, get_max_accumulator_bits() - ++guard_bits[index]);
          has_changed = true;
        }
      }
      if (!has_changed) {
        return model;
      }
    }
  }

  // Lowers the limit of each accumulator whose proved ring is too wide, until all fit.
  Result<QuantizedGraph> fit_rings(const Ranges& ranges, const Sensitivity& sensitivity,
                                   std::span<const int> guard_bits, AllocationLimits& limits,
                                   BitAllocation& allocation) const {
    while (true) {
      allocation = allocate_bits(graph_, ranges, sensitivity, limits);
      for (NodeIndex index = 0; index < graph_.nodes.size(); ++index) {
        allocation.precisions[index].guard_bits = guard_bits[index];
      }
      TWINFER_ASSIGN_OR_RETURN(auto quantized,
                               quantize_graph(graph_, ranges, sensitivity, allocation.precisions, max_ring_bits_));
      if (std::ranges::max(quantized.excess_bits) == 0) {
        return quantized;
      }
      for (NodeIndex index = 0; index < graph_.nodes.size(); ++index) {
        int& max_bits = limits.max_accumulator_bits[index];
        if (const int excess_bits = quantized.excess_bits[index]; excess_bits > 0) {
          max_bits = allocation.precisions[index].accumulator_bits - excess_bits;
        }
        if (max_bits < kMinBits) {
          return make_error(ErrorCode::kFailedPrecondition,
                            "node '{}' can overflow a {}-bit ring at any precision: its weights allow values far "
                            "outside its calibrated range",
                            graph_.nodes[index].name, max_ring_bits_);
        }
      }
    }
  }

  Result<model::CompiledModel> assemble_model(QuantizedGraph quantized) const {
    model::CompiledModel model{manifest_, std::move(quantized.parameters)};
    model.manifest.program = std::move(quantized.program);
    for (size_t index = 0; index < graph_.outputs.size(); ++index) {
      model.manifest.outputs[index].scales = {quantized.output_scales[index]};
      if (!graph_.outputs[index].is_mask) {
        model.manifest.outputs[index].map_floors.assign(manifest_.outputs[index].map_labels.size(),
                                                        get_map_floor(graph_.outputs[index]));
      }
    }
    TWINFER_RETURN_IF_ERROR(
        model::assign_bit_widths(model.manifest.program, model.parameters, model::InputRange::kEnforced));
    TWINFER_RETURN_IF_ERROR(model::validate_manifest(model.manifest));
    return model;
  }

  Graph graph_;
  model::Manifest manifest_;
  double tolerance_;
  bool allows_wide_rings_;
  int max_ring_bits_ = kNarrowRingBits;
  AugmentedScans scans_;
  std::vector<size_t> gradient_indices_;  // Of `scans_`. Those of the validation samples come first.
  std::vector<Sample> validation_samples_;
  bool has_requantized_pools_ = false;
  double range_factor_ = 1;
  double error_factor_ = kMinErrorFactor;
};

}  // namespace

Result<Compilation> tune_model(const Graph& imported, Graph graph, model::Manifest manifest,
                               std::vector<imaging::PixelTensor> calibration,
                               std::vector<imaging::PixelTensor> held_out, double tolerance) {
  const auto is_sigmoid_map = [&](const GraphOutput& output) {
    return graph.is_map(output) && !output.is_mask && output.activation == model::OutputActivation::kSigmoid;
  };
  const bool has_sigmoid_map = std::ranges::any_of(graph.outputs, is_sigmoid_map);
  if (has_sigmoid_map) {
    Graph precise_graph = graph;
    for (GraphOutput& output : precise_graph.outputs) {
      output.is_precise_when_empty = is_sigmoid_map(output);
    }
    if (auto compilation =
            Tuner(std::move(precise_graph), manifest, calibration, tolerance, /*allows_wide_rings=*/false)
                .compile_graph(imported, held_out);
        compilation.is_ok()) {
      return compilation;
    }
  }
  Tuner tuner(std::move(graph), std::move(manifest), std::move(calibration), tolerance, /*allows_wide_rings=*/true);
  TWINFER_ASSIGN_OR_RETURN(Compilation compilation, tuner.compile_graph(imported, std::move(held_out)));
  compilation.accuracy.has_imprecise_empty_maps = has_sigmoid_map;
  return compilation;
}

}  // namespace twinfer::compiler
