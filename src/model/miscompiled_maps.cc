#include "model/miscompiled_maps.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace twinfer::model {
namespace {

// An output's ring holds the next power of two above its proved bound. For a probability, that is 2.
constexpr double kMaxProbabilityRingBound = 2;

// For each node, whether every path from the input to it has a saturating spline, such as a Sigmoid's, as its last
// spline.
std::vector<bool> find_saturated_nodes(const wire::Manifest& message) {
  std::vector<bool> is_saturated;
  for (const wire::ProgramNode& node : message.nodes()) {
    const bool has_saturated_inputs = std::ranges::all_of(
        node.inputs(), [&](uint32_t input) { return input < is_saturated.size() && is_saturated[input]; });
    is_saturated.push_back(node.has_spline() ? !node.spline().is_rectifier()
                                             : !node.has_input() && has_saturated_inputs);
  }
  return is_saturated;
}

}  // namespace

bool has_miscompiled_map(const wire::Manifest& message) {
  if (!message.compiler_release().empty()) {
    return false;
  }
  const std::vector<bool> is_saturated = find_saturated_nodes(message);
  return std::ranges::any_of(message.outputs(), [&](const wire::Manifest::Output& output) {
    if (output.map_labels().empty() || output.scales_size() != 1 || output.tensor() >= is_saturated.size() ||
        !is_saturated[output.tensor()]) {
      return false;
    }
    // The weights after the spline are secret, but the ring shows whether they turn its results into logits.
    const double ring_bound = std::abs(output.scales(0)) * std::exp2(output.ring_bits() - 1.0);
    const wire::TensorShape& shape = message.nodes(static_cast<int>(output.tensor())).shape();
    const wire::TensorShape& input_shape = message.nodes(0).shape();
    const bool has_input_size = shape.height() == input_shape.height() && shape.width() == input_shape.width();
    return ring_bound <= kMaxProbabilityRingBound && (output.activation() != 0 || has_input_size);
  });
}

}  // namespace twinfer::model
