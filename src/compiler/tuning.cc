#include "compiler/tuning.h"

#include <cmath>
#include <mutex>
#include <numeric>
#include <set>

#include "compiler/augmentation.h"
#include "compiler/boundary_errors.h"
#include "compiler/draft.h"
#include "compiler/float_evaluator.h"
#include "compiler/headroom.h"
#include "compiler/heat_maps.h"
#include "compiler/input_folding.h"
#include "compiler/rewrites.h"
#include "compiler/ring_fitting.h"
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
constexpr size_t kMaxOutlierSampleCount = 256;
// An error of more standard deviations among the validation scans shows that the tails are heavier than Gaussian.
constexpr double kMaxDeviationCount = 3.5;
// A smaller measured ratio shows that an inactive node hides errors, and not that fewer bits suffice.
constexpr double kMinCredibleErrorFactor = 0.5;
constexpr int kMaxAllocationCount = 6;
constexpr int kMaxGuardBits = 4;
constexpr double kMinErrorFactorStep = 1.05;
// After a held-out scan missed the tolerance, with or without clamping. As many follow from the first accurate model
// on.
constexpr int kMaxAttemptCount = 4;
constexpr double kRangeFactorStep = 2;
constexpr double kErrorFactorStep = 1.3;
constexpr double kMapErrorFactorStep = 2;
// If the widest rings miss the tolerance, these limits are tried in order. See OutlierLimit.
constexpr std::array kOutlierPeakRatios = {4.0, 1.5};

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
  Tuner(Graph graph, model::Manifest manifest, std::vector<imaging::PixelTensor> calibration,
        const CompileOptions& options, bool allows_wide_rings)
      : graph_(std::move(graph)),
        manifest_(std::move(manifest)),
        options_(options),
        tolerance_(options.tolerance),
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
    all_validation_samples_ = create_samples(graph_, create_graph_input, gradient_indices_.size(), [&](size_t index) {
      return scans_.create_scan(gradient_indices_[index]);
    });
    measure_map_magnitudes(graph_, manifest_.outputs, all_validation_samples_);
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
    for (int attempt = 1, last_attempt = kMaxAttemptCount;; ++attempt) {
      Result<TunedModel> result = tune_with_fallback();
      if (!result.is_ok() && accurate) {
        return std::move(*accurate);
      }
      TWINFER_ASSIGN_OR_RETURN(TunedModel tuned, std::move(result));
      options_.report_progress("Checking held-out images", 0, samples.size());
      TWINFER_ASSIGN_OR_RETURN(auto errors, measure_scored_errors(tuned.model, samples));
      TWINFER_ASSIGN_OR_RETURN(const auto outlier_errors,
                               measure_scored_errors(tuned.model, create_outlier_samples(imported)));
      errors.insert(errors.end(), outlier_errors.begin(), outlier_errors.end());
      const ScanError& worst = *std::ranges::max_element(errors, {}, &ScanError::score_error);
      const MapMisses misses = find_worst_map(errors);
      const bool has_precise_scores = worst.score_error <= tolerance_;
      const bool is_accurate = has_precise_scores && misses.rate <= kMaxMissRate;
      if (is_accurate) {
        last_attempt = accurate ? last_attempt : attempt + kMaxAttemptCount - 1;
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
      if (accurate && (accurate->accuracy.held_out.clamped_scan_count == 0 || attempt == last_attempt)) {
        return std::move(*accurate);
      }
      if (attempt == last_attempt && has_precise_scores) {
        return make_error(
            ErrorCode::kFailedPrecondition,
            "on {} held-out images and their perturbed copies, {:.2g}% of the cells of heat map '{}' are off "
            "by more than {} standard deviations. Calibrate on more images that resemble the model's real "
            "input, or compile without that map",
            image_count, 100 * misses.rate, graph_.outputs[graph_.get_score_outputs().size() + misses.map_index].name,
            kHeatMapTolerance);
      }
      if (attempt == last_attempt) {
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

  // The outliers that stay in range are the most sensitive scans that get a score, and few images have one.
  std::vector<Sample> create_outlier_samples(const Graph& imported) const {
    return create_samples(imported, create_onnx_input, std::min(outlier_indices_.size(), kMaxOutlierSampleCount),
                          [&](size_t index) { return scans_.create_scan(outlier_indices_[index]); });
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
    for (const double ratio : kOutlierPeakRatios) {
      // An outlier can also overflow float32.
      if (!tuned.is_ok() && graph_.has_spline_or_product() && ratio < max_peak_ratio_) {
        max_peak_ratio_ = ratio;
        error_factor_ = kMinErrorFactor;  // The outliers that have raised it may now be out of range.
        tuned = tune_graph();
      }
    }
    return tuned;
  }

  // Once the ranges leave out the outliers, a scan that is out of range is no error: it gets no score.
  Result<std::vector<ScanError>> measure_scored_errors(const model::CompiledModel& model,
                                                       std::span<const Sample> samples) const {
    TWINFER_ASSIGN_OR_RETURN(std::vector<ScanError> errors, measure_errors(graph_, model, samples));
    for (ScanError& error : errors) {
      if (error.is_clamped && std::isfinite(max_peak_ratio_)) {
        error = {.logit_errors = Eigen::VectorXd::Zero(error.logit_errors.size()),
                 .is_clamped = true,
                 .map_miss_rates = std::vector<double>(error.map_miss_rates.size()),
                 .nearly_clamped_tensors = std::move(error.nearly_clamped_tensors)};
      }
    }
    return errors;
  }

  // Sets the validation samples. Returns the indices of the gradient scans that are in range, with those first.
  std::vector<size_t> select_gradient_scans(std::span<const ScanClass> scan_classes) {
    std::vector<size_t> indices;
    validation_samples_.clear();
    for (const ScanClass scan_class : {ScanClass::kCalibrated, ScanClass::kOutlierInRange}) {
      calibrated_sample_count_ = validation_samples_.size();
      for (size_t index = 0; index < all_validation_samples_.size(); ++index) {
        if (scan_classes[gradient_indices_[index]] == scan_class) {
          indices.push_back(gradient_indices_[index]);
          validation_samples_.push_back(all_validation_samples_[index]);
        }
      }
    }
    std::ranges::copy_if(std::span(gradient_indices_).subspan(all_validation_samples_.size()),
                         std::back_inserter(indices),
                         [&](size_t index) { return scan_classes[index] != ScanClass::kOutOfRange; });
    return indices;
  }

  // The scans with these `indices`. Each call of `create_input` counts as progress of `stage`.
  CalibrationInputs list_inputs(std::string_view stage, std::vector<size_t> indices) {
    started_scan_count_ = 0;
    return {indices.size(),
            [this, stage, indices](size_t index) {
              {
                const std::scoped_lock lock(progress_mutex_);
                options_.report_progress(stage, std::min(started_scan_count_++, indices.size()), indices.size());
              }
              return create_graph_input(manifest_, scans_.create_scan(indices[index]));
            },
            get_white_level(manifest_.input)};
  }

  Result<TunedModel> tune_graph() {
    std::vector<size_t> indices(scans_.get_count());
    std::iota(indices.begin(), indices.end(), 0);
    TWINFER_ASSIGN_OR_RETURN(Calibration calibration,
                             calibrate_ranges(graph_, list_inputs("Measuring ranges", indices), range_factor_,
                                              {scans_.originals.size(), max_peak_ratio_}));
    outlier_indices_.clear();
    std::ranges::copy_if(indices, std::back_inserter(outlier_indices_),
                         [&](size_t index) { return calibration.scan_classes[index] == ScanClass::kOutlierInRange; });
    Ranges& ranges = calibration.ranges;
    const CalibrationInputs inputs =
        list_inputs("Measuring gradients", select_gradient_scans(calibration.scan_classes));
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
    Result<TunedModel> tuned = search_allocations(ranges, sensitivity, std::move(limits), /*needs_spare_bits=*/true);
    return tuned.is_ok() && !tuned->is_limited_by_rings ? std::optional(*std::move(tuned)) : std::nullopt;
  }

  AllocationLimits fit_limits(Ranges& ranges, const Sensitivity& sensitivity, double max_variance_growth) const {
    AllocationLimits limits =
        fit_allocation_limits(graph_, manifest_, sensitivity, ranges, max_variance_growth, max_ring_bits_);
    limits.tolerance = tolerance_;
    limits.error_factor = error_factor_;
    return limits;
  }

  // Allocates again until the assumed error factor covers the measured one.
  Result<TunedModel> search_allocations(const Ranges& ranges, const Sensitivity& sensitivity, AllocationLimits limits,
                                        bool needs_spare_bits = false) const {
    std::optional<TunedModel> fallback;
    for (int allocation_count = 1;; ++allocation_count) {
      options_.report_progress("Choosing bit widths", 0, validation_samples_.size());
      BitAllocation allocation;
      std::vector<ScanError> errors;
      Eigen::ArrayXd boundary_errors;
      TWINFER_ASSIGN_OR_RETURN(model::CompiledModel model,
                               fit_guard_bits(ranges, sensitivity, limits, allocation, errors, boundary_errors));
      Eigen::ArrayXd score_errors(errors.size());
      for (Eigen::Index scan = 0; scan < score_errors.size(); ++scan) {
        score_errors[scan] = sensitivity.scores[scan].direction.dot(errors[scan].logit_errors);
      }
      const double factor =
          std::max(estimate_error_factor(score_errors, 0, sensitivity, allocation),
                   estimate_error_factor(boundary_errors, std::ssize(sensitivity.scores) - boundary_errors.size(),
                                         sensitivity, allocation));
      const bool is_reachable = allocation.miss_rate <= kMaxMissRate;
      if (is_reachable && factor <= limits.error_factor) {
        return TunedModel{std::move(model), allocation.miss_rate, is_limited_by_rings(allocation)};
      }
      // The prediction can also be too high.
      const double safe_factor = factor * error_factor_;
      const double miss_rate = compute_miss_rate(sensitivity.scores, allocation.deviations, safe_factor, tolerance_);
      if (!is_reachable && miss_rate <= kMaxMissRate) {
        fallback = {std::move(model), miss_rate, true};
      }
      if ((!is_reachable && (miss_rate > kMaxMissRate || factor < kMinCredibleErrorFactor)) ||
          allocation_count == kMaxAllocationCount) {
        if (fallback) {
          return std::move(*fallback);
        }
        return make_error(ErrorCode::kFailedPrecondition,
                          "the tolerance {} needs more precision than {}-bit rings hold: the predicted miss rate is "
                          "{:.1e} and must be at most {:.0e}, and the largest score error on {} scans is {:.3g}. Node "
                          "'{}' adds the most error. {}",
                          tolerance_, max_ring_bits_, miss_rate, kMaxMissRate, errors.size(),
                          summarize_errors(errors).max_score_error, graph_.nodes[allocation.noisiest_node].name,
                          advise_on_tolerance(sensitivity, allocation.deviations, safe_factor));
      }
      // The steps grow, because the ratio differs between allocations.
      const double failed_factor = limits.error_factor;
      limits.error_factor =
          is_reachable ? factor * std::pow(kMinErrorFactorStep, allocation_count * allocation_count) : safe_factor;
      // The caller would discard an allocation that the rings limit, so a smaller step is the only one that can
      // succeed.
      while (needs_spare_bits && limits.error_factor > failed_factor * kMinErrorFactorStep &&
             is_limited_by_rings(allocate_bits(graph_, ranges, sensitivity, limits))) {
        limits.error_factor = std::sqrt(limits.error_factor * failed_factor);
      }
    }
  }

  std::string advise_on_tolerance(const Sensitivity& sensitivity, const Eigen::VectorXd& deviations,
                                  double error_factor) const {
    constexpr double kToleranceStep = 1.25;
    constexpr int kMaxStepCount = 16;
    for (int step_count = 1; step_count <= kMaxStepCount; ++step_count) {
      if (const double tolerance = tolerance_ * std::pow(kToleranceStep, step_count);
          compute_miss_rate(sensitivity.scores, deviations, error_factor, tolerance) <= kTargetMissRate) {
        return fmt::format("Raise the tolerance to about {:.2g}", tolerance);
      }
    }
    return "Raise the tolerance, or check the float model: tiny changes of that node's result change its scores";
  }

  // The prediction ignores correlated errors, as in a flat region, and the Hessians fit the scans that they were
  // measured on. Only the scans with large deviations can miss the tolerance, so they decide. `errors` are those of
  // the scans from `first_scan` on, along their scores' directions.
  static double estimate_error_factor(const Eigen::ArrayXd& errors, Eigen::Index first_scan,
                                      const Sensitivity& sensitivity, const BitAllocation& allocation) {
    if (errors.size() == 0) {
      return 0;
    }
    Eigen::ArrayXd actual(errors.size());
    Eigen::ArrayXd predicted(errors.size());
    for (Eigen::Index index = 0; index < actual.size(); ++index) {
      const double slope = sensitivity.scores[first_scan + index].boundary_slope;
      actual[index] = slope * std::abs(errors[index]);
      predicted[index] = slope * allocation.deviations[first_scan + index];
    }
    const double typical = std::max(std::sqrt(predicted.square().mean()), std::numeric_limits<double>::min());
    return std::max(std::sqrt(actual.square().mean()) / typical,
                    (actual / predicted.max(typical)).maxCoeff() / kMaxDeviationCount);
  }

  // The scores may tolerate so few bits in a layer that its rounding errors fill a later layer's range. Wider ranges
  // would only scale those errors, so that layer gets further bits at the same scale. Sets the `errors` of the
  // validation samples, and their `boundary_errors`.
  Result<model::CompiledModel> fit_guard_bits(const Ranges& ranges, const Sensitivity& sensitivity,
                                              AllocationLimits& limits, BitAllocation& allocation,
                                              std::vector<ScanError>& errors, Eigen::ArrayXd& boundary_errors) const {
    std::vector<int> guard_bits(graph_.nodes.size());
    while (true) {
      TWINFER_ASSIGN_OR_RETURN(QuantizedGraph quantized,
                               fit_rings(graph_, ranges, sensitivity, guard_bits, limits, allocation));
      const std::vector<model::TensorIndex> tensors = quantized.tensors;
      const std::map<NodeIndex, ActivationInput> activation_inputs = quantized.activation_inputs;
      TWINFER_ASSIGN_OR_RETURN(model::CompiledModel model, assemble_model(graph_, manifest_, std::move(quantized)));
      TWINFER_ASSIGN_OR_RETURN(errors, measure_scored_errors(model, validation_samples_));
      std::set<model::TensorIndex> nearly_clamped_tensors;
      for (const ScanError& error : std::span(errors).first(calibrated_sample_count_)) {
        nearly_clamped_tensors.insert(error.nearly_clamped_tensors.begin(), error.nearly_clamped_tensors.end());
      }
      bool has_changed = false;
      for (NodeIndex index = 1; index < graph_.nodes.size(); ++index) {
        // A limit above that of a Clip would let values pass that the float model clips.
        if (const GraphNode& node = graph_.nodes[index];
            node.has_own_scale() && !node.max_activation_bits && nearly_clamped_tensors.contains(tensors[index]) &&
            guard_bits[index] < kMaxGuardBits &&
            (ranges[index] * std::exp2(guard_bits[index] + 1) <= node.upper_limit).all()) {
          int& max_bits = limits.max_accumulator_bits[index];
          max_bits = std::min(max_bits, get_max_accumulator_bits(max_ring_bits_) - ++guard_bits[index]);
          has_changed = true;
        }
      }
      if (!has_changed) {
        TWINFER_ASSIGN_OR_RETURN(boundary_errors, measure_boundary_errors(graph_, sensitivity, model, activation_inputs,
                                                                          validation_samples_, errors));
        return model;
      }
    }
  }

  Graph graph_;
  model::Manifest manifest_;
  const CompileOptions& options_;
  double tolerance_;
  bool allows_wide_rings_;
  int max_ring_bits_ = graph_.has_node(NodeKind::kAttention) ? kWideRingBits : kNarrowRingBits;
  AugmentedScans scans_;
  std::vector<size_t> gradient_indices_;  // Of `scans_`. Those of the validation samples come first.
  std::vector<Sample> all_validation_samples_;
  std::vector<Sample> validation_samples_;  // Those that are in range. The first are no outliers.
  size_t calibrated_sample_count_ = 0;
  std::vector<size_t> outlier_indices_;  // Of the `scans_` of the class kOutlierInRange.
  double max_peak_ratio_ = INFINITY;     // See OutlierLimit.
  std::mutex progress_mutex_;
  size_t started_scan_count_ = 0;
  bool has_requantized_pools_ = false;
  double range_factor_ = 1;
  double error_factor_ = kMinErrorFactor;
};

}  // namespace

Result<Compilation> tune_model(const Graph& imported, Graph graph, model::Manifest manifest,
                               std::vector<imaging::PixelTensor> calibration,
                               std::vector<imaging::PixelTensor> held_out, const CompileOptions& options) {
  if (options.report_draft) {
    if (const auto draft = compile_draft(graph, manifest, calibration, options.tolerance)) {
      options.report_draft(*draft);
    }
  }
  const auto is_sigmoid_map = [&](const GraphOutput& output) {
    return graph.is_map(output) && !output.is_mask && output.activation == model::OutputActivation::kSigmoid;
  };
  const bool has_sigmoid_map = std::ranges::any_of(graph.outputs, is_sigmoid_map);
  if (has_sigmoid_map) {
    Graph precise_graph = graph;
    for (GraphOutput& output : precise_graph.outputs) {
      output.is_precise_when_empty = is_sigmoid_map(output);
    }
    if (auto compilation = Tuner(std::move(precise_graph), manifest, calibration, options, /*allows_wide_rings=*/false)
                               .compile_graph(imported, held_out);
        compilation.is_ok()) {
      return compilation;
    }
  }
  Tuner tuner(std::move(graph), std::move(manifest), std::move(calibration), options, /*allows_wide_rings=*/true);
  TWINFER_ASSIGN_OR_RETURN(Compilation compilation, tuner.compile_graph(imported, std::move(held_out)));
  compilation.accuracy.has_imprecise_empty_maps = has_sigmoid_map;
  return compilation;
}

}  // namespace twinfer::compiler
