#include "compiler/function_decomposition.h"

namespace twinfer::compiler {
namespace {

using Form = ActivationFunction::Form;

// From here to twice this magnitude, the function must be linear. exp() of such an input is finite.
constexpr double kAsymptoteStart = 256;
constexpr int kProbesPerOctave = 32;
constexpr int kProbeOctaveCount = 24;
// The asymptotes must hold up to 2^96. Exporters write limits from 1e30 on for no limit.
constexpr int kMaxProbeExponent = 96;
constexpr int kMinSwitchExponent = -16;
constexpr int kSwitchBisectionCount = 48;
constexpr double kJumpMargin = 1e-12;
// Relative to the input: what terms that cancel leave in double precision.
constexpr double kCancellationError = 1e-14;
// These are relative to the largest residual. A rectifier's table may extend to twice its width.
constexpr double kRectifierTail = 3e-4;
constexpr double kSaturatingTail = 1e-5;
constexpr double kMaxTableError = 1e-3;
constexpr double kNegligibleValue = 1e-7;
// With a largest residual of 1, a sigmoid's input and result then need about the same step.
constexpr double kSaturatingWidth = 4;

// The powers of two with both signs, in ascending order.
std::vector<double> list_octaves() {
  std::vector<double> octaves;
  for (int exponent = kMinSwitchExponent; exponent <= kMaxProbeExponent; ++exponent) {
    octaves.insert(octaves.end(), {std::ldexp(1, exponent), std::ldexp(-1, exponent)});
  }
  std::ranges::sort(octaves);
  return octaves;
}

// The inputs at which one of `switches` changes its sign.
std::vector<double> find_transitions(std::span<const ScalarFunction> switches) {
  const std::vector<double> octaves = list_octaves();
  std::vector<double> transitions;
  for (const ScalarFunction& function : switches) {
    for (size_t index = 1; index < octaves.size(); ++index) {
      double begin = octaves[index - 1];
      double end = octaves[index];
      if (const bool is_positive = function(end) > 0; (function(begin) > 0) != is_positive) {
        for (int step = 0; step < kSwitchBisectionCount; ++step) {
          const double middle = (begin + end) / 2;
          ((function(middle) > 0) == is_positive ? end : begin) = middle;
        }
        // A jump lies between these two.
        const double margin = kJumpMargin * std::max(std::abs(end), 1.0);
        transitions.insert(transitions.end(), {end - margin, end + margin});
      }
    }
  }
  return transitions;
}

// A peak that is narrower than the distance of the regular probes has one of the `transitions`.
std::vector<double> list_probes(std::span<const double> transitions) {
  std::vector<double> probes = {0};
  std::ranges::copy_if(transitions, std::back_inserter(probes),
                       [](double input) { return std::abs(input) <= 2 * kAsymptoteStart; });
  for (int index = 0; index < kProbeOctaveCount * kProbesPerOctave; ++index) {
    const double magnitude = 2 * kAsymptoteStart * std::exp2(-static_cast<double>(index) / kProbesPerOctave);
    probes.insert(probes.end(), {magnitude, -magnitude});
  }
  return probes;
}

// The next 4, 5 or 6 times a power of two, so that a table's width reveals little and has round segments.
double round_width(double width) {
  if (width <= 0) {
    return 0;
  }
  const double unit = std::exp2(std::ilogb(width) - 2);
  const double count = std::ceil(width / unit);
  return unit * (count == 7 ? 8 : count);
}

double round_coefficient(double value) {
  return std::abs(value - std::rint(value)) < kNegligibleValue ? std::rint(value) : value;
}

// function(x) = offset + slope * x + rectifier_factor * max(x, 0) + the residual, which is 0 far below 0.
struct Decomposition {
  const ScalarFunction& function;
  const std::vector<double> transitions;
  const std::vector<double> probes = list_probes(transitions);
  const double slope =
      round_coefficient((function(-kAsymptoteStart) - function(-2 * kAsymptoteStart)) / kAsymptoteStart);
  const double offset = round_coefficient(function(-kAsymptoteStart) + slope * kAsymptoteStart);
  const double rectifier_factor =
      round_coefficient((function(2 * kAsymptoteStart) - function(kAsymptoteStart)) / kAsymptoteStart - slope);

  double compute_residual(double value) const {
    return function(value) - offset - slope * value - rectifier_factor * std::max(value, 0.0);
  }

  // The largest magnitude of `compute_value` at any probe, or infinity if one is NaN.
  double find_largest(const ScalarFunction& compute_value) const {
    double largest = 0;
    for (const double probe : probes) {
      const double magnitude = std::abs(compute_value(probe));
      largest = std::isnan(magnitude) ? INFINITY : std::max(largest, magnitude);
    }
    return largest;
  }

  // Whether the residual stays within `tolerance` of its limits beyond the probes. Where the function overflows, so
  // does the float model.
  bool keeps_asymptotes(double tolerance) const {
    const auto is_on_asymptote = [&](double input) {
      const double start = std::copysign(kAsymptoteStart, input);
      const double deviation = std::abs(compute_residual(input) - compute_residual(start));
      const double slope_error = kNegligibleValue * (std::abs(slope) + std::abs(rectifier_factor));
      return std::abs(input) <= kAsymptoteStart || !std::isfinite(deviation) ||
             deviation <= tolerance + (slope_error + kCancellationError) * std::abs(input);
    };
    return std::ranges::all_of(list_octaves(), is_on_asymptote) && std::ranges::all_of(transitions, is_on_asymptote);
  }

  // On the side of `sign`, the distance from 0 beyond which the residual changes by at most `tolerance`.
  double find_width(double sign, double tolerance) const {
    const double limit = compute_residual(sign * kAsymptoteStart);
    return round_width(find_largest([&](double probe) {
      return probe * sign > 0 && std::abs(compute_residual(probe) - limit) > tolerance ? probe : 0;
    }));
  }
};

NodeIndex add_nontrivial_map(Graph& graph, const std::string& name, NodeIndex input, double factor, double offset) {
  return factor == 1 && offset == 0
             ? input
             : graph.add_affine_map(name, input, static_cast<float>(factor), static_cast<float>(offset));
}

// Adds the residual, which has the largest magnitude `magnitude`, and the rectifier if `is_rectifier`.
std::optional<NodeIndex> add_table(Graph& graph, const std::string& name, NodeIndex input, const Decomposition& parts,
                                   double magnitude, bool is_rectifier) {
  const double tolerance = (is_rectifier ? kRectifierTail : kSaturatingTail) * magnitude;
  const double lower_width = parts.find_width(-1, tolerance);
  const double upper_width = parts.find_width(1, tolerance);
  const double width = std::max(lower_width, upper_width);
  if (width == 0 || width > kAsymptoteStart / 2) {
    return std::nullopt;
  }
  // The ReLU leaves a kink at 0, which is thus between two segments.
  const double first_input = is_rectifier || lower_width == 0 ? 0 : -width;
  const double input_factor = is_rectifier ? 1 : kSaturatingWidth / ((upper_width == 0 ? 0 : width) - first_input);
  const double result_factor = is_rectifier ? parts.rectifier_factor : round_coefficient(magnitude);
  const auto table = std::make_shared<const ActivationFunction>(
      is_rectifier ? Form::kRectifier : Form::kSaturating, is_rectifier ? width : kSaturatingWidth,
      [&](double value) { return parts.compute_residual(first_input + value / input_factor) / result_factor; });
  const double error = parts.find_largest([&](double probe) {
    const double value = is_rectifier ? std::abs(probe) : (probe - first_input) * input_factor;
    return table->evaluate_residual(value) * result_factor - parts.compute_residual(probe);
  });
  if (error > kMaxTableError * magnitude) {
    return std::nullopt;
  }
  input = add_nontrivial_map(graph, name + "/shift", input, input_factor, -first_input * input_factor);
  const NodeIndex result = graph.add_node({.name = name,
                                           .kind = NodeKind::kFunction,
                                           .inputs = {input},
                                           .shape = graph.nodes[input].shape,
                                           .function = table});
  return add_nontrivial_map(graph, name + "/scale", result, result_factor, 0);
}

}  // namespace

std::optional<NodeIndex> add_scalar_function(Graph& graph, const std::string& name, NodeIndex input,
                                             const ScalarFunction& function, std::span<const ScalarFunction> switches) {
  const Decomposition parts{function, find_transitions(switches)};
  const double magnitude = parts.find_largest([&](double probe) { return parts.compute_residual(probe); });
  if (!std::isfinite(magnitude) || !parts.keeps_asymptotes(kRectifierTail * magnitude + kNegligibleValue)) {
    return std::nullopt;
  }
  const bool has_table = magnitude > kNegligibleValue;
  const double asymmetry =
      parts.find_largest([&](double probe) { return parts.compute_residual(probe) - parts.compute_residual(-probe); });
  const bool is_rectifier = has_table && parts.rectifier_factor != 0 && asymmetry <= kSaturatingTail * magnitude;
  std::vector<NodeIndex> terms;
  if (has_table) {
    const std::optional<NodeIndex> table = add_table(graph, name, input, parts, magnitude, is_rectifier);
    if (!table) {
      return std::nullopt;
    }
    terms.push_back(*table);
  }
  if (!is_rectifier && parts.rectifier_factor != 0) {
    terms.push_back(add_nontrivial_map(graph, name + "/scale", graph.add_relu(name + "/positive", input),
                                       parts.rectifier_factor, 0));
  }
  if (parts.slope != 0 || terms.empty()) {
    terms.push_back(add_nontrivial_map(graph, name + "/linear", input, parts.slope, 0));
  }
  NodeIndex sum = add_nontrivial_map(graph, name + "/offset", terms[0], 1, parts.offset);
  for (const NodeIndex term : std::span(terms).subspan(1)) {
    sum = graph.add_sum(name, sum, term);
  }
  return sum;
}

}  // namespace twinfer::compiler
