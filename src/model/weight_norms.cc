#include "model/weight_norms.h"

#include <algorithm>

namespace twinfer::model {
namespace {

// The bit length of the largest sum of an output channel's squared weights, and at least 1.
uint32_t compute_squared_norm_bits(const Node& node, const RingArray& weights) {
  std::vector<__uint128_t> sums(node.shape.channel_count);
  for (size_t first = 0; first < weights.size(); first += sums.size()) {
    for (size_t channel = 0; channel < sums.size(); ++channel) {
      const int64_t weight = static_cast<int32_t>(weights[first + channel]);
      sums[channel] += static_cast<uint64_t>(weight * weight);
    }
  }
  const __uint128_t max_sum = *std::max_element(sums.begin(), sums.end());
  uint32_t bit_count = 1;
  while (max_sum >> bit_count != 0) {
    ++bit_count;
  }
  return bit_count;
}

uint32_t get_squared_norm_bits(const Node& node) {
  const auto* convolution = std::get_if<Convolution>(&node.operation);
  return convolution == nullptr ? 0 : convolution->squared_norm_bits;
}

}  // namespace

void declare_weight_norms(Program& program, const Parameters& parameters) {
  size_t share_word_count = 0;
  for (const NodeParameters& values : parameters) {
    share_word_count += 2 * values.weights.size() + values.bias.size();
  }
  const bool is_declared = program.word_bits == 32 && share_word_count <= kMaxParameterCount;
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    if (auto* convolution = std::get_if<Convolution>(&program.nodes[index].operation)) {
      convolution->squared_norm_bits =
          is_declared ? compute_squared_norm_bits(program.nodes[index], parameters[index].weights) : 0;
    }
  }
}

Status verify_weight_norms(const Program& program, const Parameters& parameters) {
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    const uint32_t declared_bits = get_squared_norm_bits(program.nodes[index]);
    if (declared_bits != 0 &&
        compute_squared_norm_bits(program.nodes[index], parameters[index].weights) > declared_bits) {
      return make_error(ErrorCode::kInvalidArgument, "the weights of {} exceed its declared squared_norm_bits of {}",
                        describe_node(program, index), declared_bits);
    }
  }
  return {};
}

bool has_wide_weight_shares(const Program& program) {
  return program.word_bits == 64 ||
         std::ranges::any_of(program.nodes, [](const Node& node) { return get_squared_norm_bits(node) != 0; });
}

}  // namespace twinfer::model
