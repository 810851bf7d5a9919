#include "model/miscompiled_maps.h"

#include <algorithm>
#include <cmath>
#include <set>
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

// Along one axis.
enum class CropState : uint8_t { kWhole, kCropped, kEnlarged };

// Indexed by node: whether every path from the input has a Slice, before which no tensor has grown and after which no
// window has padded it again. A Slice has compiled to a convolution of each channel with at most two taps.
std::vector<CropState> trace_crops(const wire::Manifest& message, bool is_row) {
  const auto get_size = [&](const wire::ProgramNode& node) {
    return is_row ? node.shape().height() : node.shape().width();
  };
  std::vector<CropState> states;
  for (const wire::ProgramNode& node : message.nodes()) {
    std::set<CropState> input_states;
    for (const uint32_t input : node.inputs()) {
      input_states.insert(input < states.size() ? states[input] : CropState::kEnlarged);
    }
    CropState state = input_states.contains(CropState::kEnlarged)     ? CropState::kEnlarged
                      : input_states == std::set{CropState::kCropped} ? CropState::kCropped
                                                                      : CropState::kWhole;
    if (node.inputs_size() == 1 && node.inputs(0) < states.size()) {
      const wire::ProgramNode& input = message.nodes(static_cast<int>(node.inputs(0)));
      const auto& window = node.convolution().window();
      const bool is_slice = node.has_convolution() &&
                            node.convolution().group_count() == node.shape().channel_count() &&
                            node.convolution().group_count() == input.shape().channel_count() &&
                            uint64_t{window.rows().size()} * window.columns().size() <= 2 &&
                            window.rows().stride() == 1 && window.columns().stride() == 1;
      if (get_size(node) > get_size(input) && (state == CropState::kWhole || !node.has_gather())) {
        state = CropState::kEnlarged;
      } else if (is_slice && state == CropState::kWhole && get_size(node) < get_size(input) && get_size(node) > 1) {
        state = CropState::kCropped;
      }
    }
    states.push_back(state);
  }
  return states;
}

// Those releases gave every mask of the input's size the whole input as its region.
bool has_misplaced_mask(const wire::Manifest& message, bool is_row) {
  const std::vector<CropState> states = trace_crops(message, is_row);
  return std::ranges::any_of(message.outputs(), [&](const wire::Manifest::Output& output) {
    return output.is_mask() && output.tensor() < states.size() && states[output.tensor()] == CropState::kCropped &&
           output.map_region_size() == 4 && output.map_region(is_row ? 0 : 1) == 0 &&
           output.map_region(is_row ? 2 : 3) == 1;
  });
}

}  // namespace

bool has_miscompiled_map(const wire::Manifest& message) {
  if (!message.compiler_release().empty()) {
    return false;
  }
  if (has_misplaced_mask(message, /*is_row=*/true) || has_misplaced_mask(message, /*is_row=*/false)) {
    return true;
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
