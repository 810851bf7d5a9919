// A digest of what a computation with fixed randomness stores and sends. Builds with equal digests compute equal
// values.
#pragma once

#include <initializer_list>
#include <vector>

#include "model/digest.h"
#include "protocol/gates/gate.h"
#include "protocol/ot_gates/ot_gate.h"
#include "ring/convolution.h"

namespace twinfer::protocol {

class Transcript {
 public:
  void add_bytes(Bytes bytes);
  void add_integers(std::initializer_list<uint64_t> values) { integers_.insert(integers_.end(), values); }
  // Each runs one block of the gate at both parties, and adds its material, its messages and its output shares.
  void add_gate(const Gate& gate, size_t input_count, bool has_input_offset);
  void add_gate(const OtGate& gate);
  // Adds the first and the last region of the output, since the kernels choose their code by the shape.
  template <ring::RingWord Word>
  void add_convolution(const ring::ConvolutionShape& shape, unsigned ring_bits);
  model::Digest get_digest() const;

  // Public values that depend only on the order of the calls. They must never mask a secret.
  Seed generate_seed();
  template <ring::RingWord Word = uint32_t>
  SecretArray<Word> generate_words(size_t count);

 private:
  model::Digest digest_{};
  std::vector<uint64_t> integers_;  // Since the last add_bytes().
  uint64_t seed_count_ = 0;
};

}  // namespace twinfer::protocol
