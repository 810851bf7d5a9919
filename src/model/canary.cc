#include "model/canary.h"

#include <random>

#include "model/evaluator.h"

namespace twinfer::model {
namespace {

uint64_t compute_input_checksum(std::span<const uint32_t> input) {
  const Digest digest = compute_digest({Bytes(reinterpret_cast<const uint8_t*>(input.data()), input.size_bytes())});
  uint64_t checksum = 0;
  std::memcpy(&checksum, digest.data(), sizeof(checksum));
  return checksum;
}

}  // namespace

// A vertical gradient with noise. A wrong bit of F is multiplied by a random mask, so the image matters little.
Result<RingArray> create_canary_input(const Manifest& manifest) {
  std::vector<float> pixels(get_input_shape(manifest).get_element_count());
  std::minstd_rand generator;  // NOLINT(cert-msc51-cpp): the input must be the same each time.
  for (size_t index = 0; index < pixels.size(); ++index) {
    const size_t level = 192 * index / pixels.size() + generator() % 64;
    pixels[index] = static_cast<float>(level) / 255;
  }
  return quantize_pixels(manifest, pixels);
}

Digest compute_result_digest(std::span<const int64_t> logits_fixed_point, bool is_out_of_range) {
  const std::array<uint8_t, 1> bit = {is_out_of_range};
  return compute_digest(
      {Bytes(reinterpret_cast<const uint8_t*>(logits_fixed_point.data()), logits_fixed_point.size_bytes()), bit});
}

Status evaluate_canary(CompiledModel& model) {
  const Result<RingArray> input = create_canary_input(model.manifest);
  if (!input.is_ok()) {
    return {};  // A gateway then sends no canary either.
  }
  TWINFER_ASSIGN_OR_RETURN(const Evaluator evaluator, Evaluator::create(model.manifest.program, model.parameters));
  TWINFER_ASSIGN_OR_RETURN(const Evaluation evaluation, evaluator.evaluate_with_clamp_count(*input));
  model.manifest.canary_input_checksum = compute_input_checksum(*input);
  model.validation.canary_digest = compute_result_digest(evaluation.logits_fixed_point, evaluation.is_out_of_range());
  return {};
}

std::string derive_canary_key(const Seed& share_salt) {
  return std::string(view_as_text(compute_seed({view_as_bytes("twinfer canary key 1"), share_salt.bytes}).bytes));
}

Digest compute_result_commitment(const std::array<std::string, 2>& canary_keys, const Digest& result_digest) {
  return compute_digest({view_as_bytes(canary_keys[0]), view_as_bytes(canary_keys[1]), result_digest});
}

std::optional<Digest> find_canary_commitment(const Manifest& manifest, std::span<const uint32_t> input) {
  return manifest.canary_input_checksum == compute_input_checksum(input) ? manifest.canary_commitment : std::nullopt;
}

}  // namespace twinfer::model
