#include "compiler/score_analysis.h"

#include "compiler/onnx_constant.h"

namespace twinfer::compiler {
namespace {

using model::ScalarOperation;
using model::ScoreFunction;

// The functions are sampled at probabilities from 0.0009 to 0.9991. A clip outside of them only guards a logarithm.
constexpr double kMaxLogOdds = 7;
constexpr int kIntervalCount = 448;
constexpr double kIntervalWidth = 2 * kMaxLogOdds / kIntervalCount;
// Further intervals on each side, which cover the probabilities from 8e-10, where an operating point can lie too.
constexpr int kTailIntervalCount = kIntervalCount;
constexpr int kBisectionCount = 24;
// As a fraction of the scores' range. Pieces that meet in float32 can be a rounding error apart.
constexpr double kMaxJump = 1e-4;

double convert_to_probability(double log_odds) { return 1 / (1 + std::exp(-log_odds)); }

double get_sample_point(int index) { return index * kIntervalWidth - kMaxLogOdds; }

double evaluate_at_log_odds(const ScoreFunction& function, double log_odds) {
  return model::evaluate_score_function(function, convert_to_probability(log_odds));
}

// What remains of the function's change over an interval when the interval shrinks to its steepest point.
double measure_jump(const ScoreFunction& function, double begin, double end) {
  double begin_score = evaluate_at_log_odds(function, begin);
  double end_score = evaluate_at_log_odds(function, end);
  for (int step = 0; step < kBisectionCount; ++step) {
    const double middle = (begin + end) / 2;
    const double score = evaluate_at_log_odds(function, middle);
    const bool is_first_half_steeper = std::abs(score - begin_score) > std::abs(end_score - score);
    (is_first_half_steeper ? end : begin) = middle;
    (is_first_half_steeper ? end_score : begin_score) = score;
  }
  return std::abs(end_score - begin_score);
}

bool is_constant_function(const ScoreFunction& function) {
  const double score = model::evaluate_score_function(function, 0);
  for (int index = -kTailIntervalCount; index <= kIntervalCount + kTailIntervalCount; ++index) {
    if (evaluate_at_log_odds(function, get_sample_point(index)) != score) {
      return false;
    }
  }
  return model::evaluate_score_function(function, 1) == score;
}

// Returns false for a constant function. Fails for any other that is not strictly monotonic and continuous.
Result<bool> check_invertible(const ScoreFunction& function) {
  TWINFER_RETURN_IF_ERROR(model::validate_score_function(function));
  if (std::ranges::any_of(function, [](const model::ScoreStep& step) { return std::isnan(step.constant); })) {
    return make_model_error("the arithmetic after the activation uses NaN; exclude that class with IsNaN");
  }
  std::vector<double> scores(kIntervalCount + 1);
  for (int index = 0; index <= kIntervalCount; ++index) {
    scores[index] = evaluate_at_log_odds(function, get_sample_point(index));
  }
  if (is_constant_function(function)) {
    return false;
  }
  const double range = scores.back() - scores.front();
  for (int index = 0; index < kIntervalCount; ++index) {
    const double probability = convert_to_probability(get_sample_point(index));
    if (const double change = scores[index + 1] - scores[index]; !std::isfinite(change) || !(change * range > 0)) {
      return make_model_error(
          "the arithmetic after the activation is not strictly monotonic near the probability {:.3g}. The client "
          "receives the logit, and would learn what a threshold, a clip or a rounding withholds; remove that operation",
          probability);
    }
  }
  for (int index = -kTailIntervalCount; index < kIntervalCount + kTailIntervalCount; ++index) {
    const double probability = convert_to_probability(get_sample_point(index));
    const double jump = measure_jump(function, get_sample_point(index), get_sample_point(index + 1));
    // In a tail, a function such as the odds far exceeds `range`.
    const double distance = std::abs(model::evaluate_score_function(function, probability) - scores.front());
    if (jump > kMaxJump * std::max(std::abs(range), distance)) {
      return make_model_error(
          "the arithmetic after the activation jumps by {:.3g} near the probability {:.3g}, where no precision bounds "
          "the score's error; make its pieces meet",
          jump, probability);
    }
  }
  return true;
}

}  // namespace

double compute_score_slope(const ScoreFunction& function, double probability) {
  const double score = model::evaluate_score_function(function, probability);
  const double step = kIntervalWidth * probability * (1 - probability);
  return std::max(std::abs(model::evaluate_score_function(function, probability + step) - score),
                  std::abs(model::evaluate_score_function(function, probability - step) - score)) /
         kIntervalWidth;
}

double compute_max_score_slope(const ScoreFunction& function) {
  double slope = 0;
  for (int index = 0; index <= kIntervalCount; ++index) {
    slope = std::max(slope, compute_score_slope(function, convert_to_probability(get_sample_point(index))));
  }
  return slope;
}

bool is_decreasing(const ScoreFunction& function) {
  return evaluate_at_log_odds(function, kMaxLogOdds) < evaluate_at_log_odds(function, -kMaxLogOdds);
}

Status prepare_score_functions(Graph& graph, GraphOutput& output) {
  std::vector<ScoreFunction>& functions = output.score_functions;
  const auto is_only_function = [&](const ScoreFunction& expected) {
    return std::ranges::all_of(functions, [&](const ScoreFunction& function) { return function == expected; });
  };
  if (is_only_function({{}}) || is_only_function({{}, {ScalarOperation::kLogarithm, {0}}})) {
    functions.clear();
    return {};
  }
  const Eigen::Index class_count = std::ssize(functions);
  if (is_only_function(functions[0])) {
    functions.resize(1);
  }
  Matrix factors = Matrix::Ones(1, class_count);
  for (Eigen::Index index = 0; index < std::ssize(functions); ++index) {
    const Result<bool> is_invertible = check_invertible(functions[index]);
    if (!is_invertible.is_ok()) {
      return add_context(is_invertible.get_error(), fmt::format("class {}", index));
    }
    if (!*is_invertible && (output.activation == model::OutputActivation::kSoftmax || functions.size() == 1)) {
      return make_model_error(
          "the score of class {} is constant, but the client needs its logit, and would learn what the graph "
          "withholds; "
          "remove the class before the activation",
          index);
    }
    factors(0, index) = *is_invertible ? 1 : 0;
  }
  if (factors.minCoeff() == 0) {
    output.node = graph.add_affine_map(output.name + "/mask", output.node, factors, Matrix::Zero(1, class_count));
  }
  return {};
}

}  // namespace twinfer::compiler
