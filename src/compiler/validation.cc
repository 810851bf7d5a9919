#include "compiler/validation.h"

#include <Eigen/Core>
#include <cmath>

#include "compiler/float_evaluator.h"
#include "model/evaluator.h"

namespace twinfer::compiler {
namespace {

double compute_clamped_fraction(const model::Program& program, const ClippedChannels& clipped_channels,
                                const std::vector<RingArray>& tensors) {
  size_t clamped_count = 0;
  size_t activation_count = 0;
  for (size_t index = 0; index < tensors.size(); ++index) {
    if (const auto* requantize = std::get_if<model::Requantize>(&program.nodes[index].operation)) {
      const uint32_t minimum = requantize->minimum;
      const uint32_t maximum = minimum + (1U << requantize->activation_bits);
      activation_count += tensors[index].size();
      const auto clipped = clipped_channels.find(index);
      const auto is_clipped = [&](size_t element) {
        return clipped != clipped_channels.end() && clipped->second[element % clipped->second.size()];
      };
      for (size_t element = 0; element < tensors[index].size(); ++element) {
        const uint32_t value = tensors[index][element];
        clamped_count += (value == maximum && !is_clipped(element)) || (minimum != 0 && value == minimum) ? 1 : 0;
      }
    }
  }
  return static_cast<double>(clamped_count) / std::max<size_t>(activation_count, 1);
}

// Passes float logits through the manifest's activations, as fixed-point logits with a negligible step.
model::Prediction compute_float_prediction(model::Manifest manifest, const std::vector<double>& logits) {
  const double largest = Eigen::ArrayXd::Map(logits.data(), logits.size()).abs().maxCoeff();
  const double scale = std::ldexp(std::max(largest, 1.0), -50);
  for (model::OutputDescription& output : manifest.outputs) {
    output.scales = {scale};
  }
  std::vector<int64_t> fixed_point(logits.size());
  std::ranges::transform(logits, fixed_point.begin(), [&](double logit) { return std::llround(logit / scale); });
  return model::compute_prediction(manifest, fixed_point);
}

Eigen::ArrayXd compute_errors(const std::vector<double>& actual, const std::vector<double>& expected) {
  return (Eigen::ArrayXd::Map(actual.data(), actual.size()) - Eigen::ArrayXd::Map(expected.data(), expected.size()))
      .abs();
}

Result<AccuracyReport> measure_sample(const model::Manifest& manifest, const model::Evaluator& evaluator,
                                      const ClippedChannels& clipped_channels, const Sample& sample) {
  TWINFER_ASSIGN_OR_RETURN(const RingArray input, model::quantize_pixels(manifest, sample.pixels));
  TWINFER_ASSIGN_OR_RETURN(const auto tensors, evaluator.evaluate_tensors(input));
  std::vector<uint32_t> outputs;
  for (const model::Output& output : manifest.program.outputs) {
    outputs.insert(outputs.end(), tensors[output.tensor].begin(), tensors[output.tensor].end());
  }
  const model::Prediction actual =
      model::compute_prediction(manifest, model::decode_outputs(manifest.program, outputs));
  const model::Prediction expected = compute_float_prediction(manifest, sample.float_logits);
  const Eigen::ArrayXd logit_errors = compute_errors(actual.logits, expected.logits);
  return AccuracyReport{1, compute_errors(actual.scores, expected.scores).maxCoeff(), logit_errors.maxCoeff(),
                        std::sqrt(logit_errors.square().mean()),
                        compute_clamped_fraction(manifest.program, clipped_channels, tensors)};
}

}  // namespace

Result<AccuracyReport> measure_accuracy(const Graph& graph, const model::CompiledModel& model,
                                        const ClippedChannels& clipped_channels, std::span<const Sample> samples) {
  TWINFER_ASSIGN_OR_RETURN(const auto evaluator, model::Evaluator::create(model.manifest.program, model.parameters));
  std::vector<Result<AccuracyReport>> reports(samples.size(), AccuracyReport{});
  run_evaluations(graph, 1, samples.size(), [&](size_t index) {
    reports[index] = measure_sample(model.manifest, evaluator, clipped_channels, samples[index]);
  });
  AccuracyReport total{.image_count = samples.size()};
  for (const auto& report : reports) {
    TWINFER_RETURN_IF_ERROR(report);
    total.max_score_error = std::max(total.max_score_error, report->max_score_error);
    total.max_logit_error = std::max(total.max_logit_error, report->max_logit_error);
    total.rms_logit_error = std::hypot(total.rms_logit_error, report->rms_logit_error / std::sqrt(samples.size()));
    total.clamped_fraction += report->clamped_fraction / samples.size();
  }
  return total;
}

}  // namespace twinfer::compiler
