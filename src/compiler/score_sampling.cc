#include "compiler/score_sampling.h"

#include <cmath>
#include <numbers>

#include "compiler/float_evaluator.h"
#include "compiler/heat_maps.h"
#include "compiler/score_analysis.h"

namespace twinfer::compiler {
namespace {

using Eigen::ArrayXd;
using model::OutputActivation;

// The assumed fraction of scans with a score at its decision boundary, in addition to those that calibration has.
constexpr double kBoundaryFraction = 0.02;
// The share of the draws that ignores the slopes, so that every branch of the graph gets a measured effect.
constexpr double kUniformShare = 0.25;
// The norm of a pseudorandom part of the direction, which does so for outputs with more scores than there are scans.
constexpr double kNoiseNorm = 0.1;
// Every fourth draw follows a heat map, if there is one.
constexpr size_t kMapDrawPeriod = 4;
constexpr double kMapDrawFraction = 1.0 / kMapDrawPeriod;
// With more maps, one draw follows several, so that each map gets several draws. Their variances add up, which errs on
// the safe side.
constexpr size_t kMaxMapGroupCount = 8;

ArrayXd compute_softmax(const ArrayXd& logits) {
  const ArrayXd exponentials = (logits - logits.maxCoeff()).exp();
  return exponentials / exponentials.sum();
}

// The derivative of each score by its own logit.
ArrayXd compute_slopes(const model::OutputDescription& output, const ArrayXd& logits) {
  if (output.activation == OutputActivation::kNone) {
    return ArrayXd::Ones(logits.size());
  }
  const ArrayXd probabilities =
      output.activation == OutputActivation::kSoftmax ? compute_softmax(logits) : ArrayXd(1 / (1 + (-logits).exp()));
  ArrayXd slopes = probabilities * (1 - probabilities);
  const std::vector<model::ScoreFunction>& functions = output.score_functions;
  for (Eigen::Index index = 0; !functions.empty() && index < slopes.size(); ++index) {
    slopes[index] = compute_score_slope(functions[index % functions.size()], probabilities[index]);
  }
  return slopes;
}

double compute_max_slope(const model::OutputDescription& output, size_t element) {
  if (!output.score_functions.empty()) {
    return compute_max_score_slope(output.score_functions[element % output.score_functions.size()]);
  }
  return output.activation == OutputActivation::kNone ? 1 : kMaxProbabilitySlope;
}

// A map counts like one score at its decision boundary, which gives both a similar weight in the Hessians.
ScoreSample draw_map_element(const Graph& graph, std::span<const double> values, size_t map_draw_index,
                             double draw_fraction, std::mt19937& generator) {
  ScoreSample sample{.direction = Eigen::VectorXd::Zero(std::ssize(values)),
                     .slope = kMaxProbabilitySlope,
                     .weight = 1 / draw_fraction,
                     .boundary_slope = kMaxProbabilitySlope};
  const auto maps = list_map_offsets(graph);
  size_t map_count = 0;
  for (const auto& [index, offset] : maps) {
    map_count += graph.nodes[graph.outputs[index].node].shape.channel_count;
  }
  const size_t group_count = std::clamp<size_t>(map_count, 1, kMaxMapGroupCount);
  for (size_t map_index = 0; const auto& [index, offset] : maps) {
    const GraphOutput& map = graph.outputs[index];
    for (uint32_t channel = 0; channel < graph.nodes[map.node].shape.channel_count; ++channel) {
      if (map_index++ % group_count == map_draw_index % group_count) {
        const Eigen::VectorXd direction = draw_map_direction(graph, map, channel, values.subspan(offset), generator);
        sample.direction.segment(static_cast<Eigen::Index>(offset), direction.size()) += direction / sample.slope;
      }
    }
  }
  return sample;
}

}  // namespace

double ScoreSample::compute_miss_rate(double deviation, double tolerance) const {
  const double limit = tolerance / (std::numbers::sqrt2 * deviation);
  return weight * std::erfc(limit / slope) + boundary_weight * std::erfc(limit / boundary_slope);
}

double compute_miss_rate(std::span<const ScoreSample> samples, const Eigen::VectorXd& deviations, double error_factor,
                         double tolerance) {
  double sum = 0;
  for (Eigen::Index index = 0; index < deviations.size(); ++index) {
    const double factor = std::max(error_factor, samples[index].has_activated_channel ? kMinErrorFactor : 0);
    sum += samples[index].compute_miss_rate(factor * deviations[index], tolerance);
  }
  return sum / static_cast<double>(samples.size());
}

ScoreSample draw_score(const Graph& graph, std::span<const model::OutputDescription> outputs,
                       const std::vector<double>& logits, size_t draw_index, std::mt19937& generator) {
  const size_t score_output_count = graph.get_score_outputs().size();
  const size_t map_count = outputs.size() - score_output_count;
  if (score_output_count == 0) {
    return draw_map_element(graph, apply_outputs(graph, outputs, logits), draw_index, 1, generator);
  }
  if (map_count > 0 && (draw_index + 1) % kMapDrawPeriod == 0) {
    return draw_map_element(graph, apply_outputs(graph, outputs, logits), draw_index / kMapDrawPeriod, kMapDrawFraction,
                            generator);
  }
  const size_t output_index = (draw_index - (map_count > 0 ? draw_index / kMapDrawPeriod : 0)) % score_output_count;
  generator.discard(1);  // A graph with one output then compiles to the same program as in release 0.2.0.
  size_t offset = 0;
  for (const GraphOutput& output : std::span(graph.outputs).first(output_index)) {
    offset += graph.nodes[output.node].shape.get_element_count();
  }
  const auto count = static_cast<Eigen::Index>(graph.nodes[graph.outputs[output_index].node].shape.get_element_count());
  const OutputActivation activation = outputs[output_index].activation;
  ArrayXd output_logits = ArrayXd::Map(&logits[offset], count);
  const ArrayXd slopes = compute_slopes(outputs[output_index], output_logits);

  // The miss rate rises steeply with the slope.
  const ArrayXd priorities = slopes.square().square() + std::numeric_limits<double>::min();
  const ArrayXd probabilities = kUniformShare / count + (1 - kUniformShare) * (priorities / priorities.sum());
  const auto element = std::discrete_distribution<Eigen::Index>(probabilities.begin(), probabilities.end())(generator);
  const double draw_fraction = map_count > 0 ? 1 - kMapDrawFraction : 1;
  const double weight = static_cast<double>(score_output_count) / probabilities[element] / draw_fraction;
  ScoreSample sample{.direction = Eigen::VectorXd::Zero(static_cast<Eigen::Index>(logits.size())),
                     .slope = slopes[element],
                     .weight = weight,
                     .boundary_slope = compute_max_slope(outputs[output_index], element),
                     .boundary_weight = kBoundaryFraction * weight / count};
  auto direction = sample.direction.segment(static_cast<Eigen::Index>(offset), count);
  if (activation == OutputActivation::kSoftmax && count > 1) {
    output_logits[element] = std::numeric_limits<double>::lowest();
    direction = -compute_softmax(output_logits);
    sample.weight /= 2;  // The errors sum to 0, so scores miss in pairs.
  }
  direction[element] = 1;
  for (double& value : direction) {
    value += (generator() % 2 == 0 ? kNoiseNorm : -kNoiseNorm) * std::sqrt(count - 1) / count;
  }
  return sample;
}

}  // namespace twinfer::compiler
