#include "model/testing/wide_models.h"

#include <random>

#include "model/testing/test_models.h"

namespace twinfer::model::testing {

CompiledModel widen_words(CompiledModel model) {
  const auto extend_signs = [](const RingArray& words) {
    RingArray high_words(words.size());
    std::ranges::transform(words, high_words.begin(), [](uint32_t word) { return 0U - (word >> 31); });
    return high_words;
  };
  model.manifest.program.word_bits = 64;
  for (NodeParameters& node : model.parameters) {
    node.high_weights = extend_signs(node.weights);
    node.high_bias = extend_signs(node.bias);
  }
  return model;
}

CompiledModel widen_rings(CompiledModel model, uint32_t max_ring_bits, uint64_t seed) {
  std::mt19937_64 generator(seed);
  uint32_t* input_bits = nullptr;
  for (Node& node : model.manifest.program.nodes) {
    if (auto* requantize = std::get_if<Requantize>(&node.operation);
        requantize != nullptr && !requantize->is_unclamped) {
      input_bits = &requantize->input_bits;
    } else if (auto* spline = std::get_if<Spline>(&node.operation)) {
      input_bits = &spline->input_bits;
    } else {
      continue;
    }
    *input_bits += generator() % (max_ring_bits - *input_bits + 1);
  }
  if (input_bits != nullptr) {
    *input_bits = max_ring_bits;
  }
  return widen_words(std::move(model));
}

CompiledModel build_narrow_or_wide_product_model(uint64_t seed, uint32_t image_size) {
  CompiledModel model = build_product_model(seed, image_size);
  return seed % 2 == 1 ? widen_rings(std::move(model), 38, seed) : std::move(model);
}

}  // namespace twinfer::model::testing
