#include "model/miscompiled_maps.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "model/program.h"

namespace twinfer::model {
namespace {

// An output's ring holds the next power of two above its proved bound. For a probability, that is 2.
constexpr double kMaxProbabilityRingBound = 2;

// The last activations on the paths from the input to a node.
struct ActivationTrace {
  // Every path has a saturating spline, such as a Sigmoid's, as its last spline.
  bool is_saturated = false;
  // Every path ends in a ReLU and per-channel operations. A HardSigmoid compiles to that.
  bool is_rectified = false;
  // The largest channel count of a Softmax among those splines.
  uint32_t class_count = 0;
};

// A Softmax ends in an exponential, whose last segment is the steepest. A Sigmoid's is nearly flat.
bool is_exponential_spline(const wire::ProgramNode::Spline& spline) {
  return !spline.is_rectifier() && spline.slopes_size() > 1 &&
         *spline.slopes().rbegin() == std::ranges::max(spline.slopes());
}

bool is_per_channel_operation(const wire::ProgramNode& node, const wire::ProgramNode& input) {
  if (!node.has_convolution()) {
    return node.has_gather() || node.has_weighted_sum() || node.has_sum_pool() || node.has_max_pool() ||
           node.has_requantize();
  }
  const auto& convolution = node.convolution();
  return convolution.window().rows().size() == 1 && convolution.window().columns().size() == 1 &&
         convolution.group_count() == input.shape().channel_count() &&
         convolution.group_count() == node.shape().channel_count();
}

// Indexed by node.
std::vector<ActivationTrace> trace_activations(const wire::Manifest& message) {
  std::vector<ActivationTrace> traces;
  for (const wire::ProgramNode& node : message.nodes()) {
    ActivationTrace trace{.is_saturated = !node.has_input(), .is_rectified = !node.has_input()};
    for (const uint32_t input : node.inputs()) {
      const ActivationTrace source = input < traces.size() ? traces[input] : ActivationTrace{};
      trace.is_saturated = trace.is_saturated && source.is_saturated;
      trace.is_rectified = trace.is_rectified && source.is_rectified &&
                           is_per_channel_operation(node, message.nodes(static_cast<int>(input)));
      trace.class_count = std::max(trace.class_count, source.class_count);
    }
    if (node.has_spline()) {
      trace = {.is_saturated = !node.spline().is_rectifier(),
               .class_count = is_exponential_spline(node.spline()) ? node.shape().channel_count() : 0};
    }
    trace.is_rectified = trace.is_rectified || (node.has_requantize() && node.requantize().minimum() == 0);
    traces.push_back(trace);
  }
  return traces;
}

// Whether the compiler now makes an image of probabilities with the input's size a mask: if the program upsamples, or
// if its outputs are large.
bool has_mask_structure(const wire::Manifest& message) {
  const auto get_shape = [&](uint32_t index) -> const wire::TensorShape& {
    return index < static_cast<uint32_t>(message.nodes_size()) ? message.nodes(static_cast<int>(index)).shape()
                                                               : wire::TensorShape::default_instance();
  };
  const auto is_upsampling = [&](const wire::ProgramNode& node) {
    if (!node.has_gather() || node.inputs_size() != 1) {
      return false;
    }
    const wire::TensorShape& source = get_shape(node.inputs(0));
    return (source.height() > 1 && node.shape().height() > source.height()) ||
           (source.width() > 1 && node.shape().width() > source.width());
  };
  double element_count = 0;
  for (const wire::Manifest::Output& output : message.outputs()) {
    const wire::TensorShape& shape = get_shape(output.tensor());
    element_count += static_cast<double>(shape.height()) * shape.width() * shape.channel_count();
  }
  return element_count > static_cast<double>(kMaxOutputElementCount) ||
         std::ranges::any_of(message.nodes(), is_upsampling);
}

}  // namespace

bool has_miscompiled_map(const wire::Manifest& message) {
  if (!message.compiler_release().empty()) {
    return false;
  }
  const std::vector<ActivationTrace> traces = trace_activations(message);
  const bool may_have_masks = has_mask_structure(message);
  return std::ranges::any_of(message.outputs(), [&](const wire::Manifest::Output& output) {
    if (output.map_labels().empty() || output.scales_size() != 1 || output.tensor() >= traces.size()) {
      return false;
    }
    const ActivationTrace& trace = traces[output.tensor()];
    const wire::TensorShape& shape = message.nodes(static_cast<int>(output.tensor())).shape();
    // The weights after the activation are secret, but the ring shows whether they turn its results into logits. The
    // proof bounds a sum of Softmax classes by the number of its terms.
    const double ring_bound = std::abs(output.scales(0)) * std::exp2(output.ring_bits() - 1.0);
    const double term_count = shape.channel_count() < trace.class_count ? trace.class_count - 1.0 : 1.0;
    const bool has_probabilities = trace.is_saturated && ring_bound <= kMaxProbabilityRingBound * term_count;
    if (output.activation() != 0) {
      return has_probabilities || (trace.is_rectified && ring_bound <= kMaxProbabilityRingBound);
    }
    const wire::TensorShape& input_shape = message.nodes(0).shape();
    return has_probabilities && may_have_masks && shape.height() == input_shape.height() &&
           shape.width() == input_shape.width();
  });
}

}  // namespace twinfer::model
