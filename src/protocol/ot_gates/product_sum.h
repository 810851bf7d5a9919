// A sum of XOR-shared bits times shared words or constants, in one level. For the sides' shares, bit * word is the sum
// over both sides of own_bit * own_word + other_bit * (1 - 2 * own_bit) * own_word. The early side's corrections
// precede the late side's choices.
#pragma once

#include <bit>

#include "protocol/ot_gates/ot_gate_builder.h"

namespace twinfer::protocol {

inline unsigned count_trailing_zeros(int64_t value) { return std::countr_zero(static_cast<uint64_t>(value)); }

class ProductSum {
 public:
  ProductSum(OtGateBuilder& builder, Side early_side, unsigned ring_bits);

  // These send the early side's messages, so they precede the level's first compute_sum(). A `factor` of 0 sends
  // nothing.
  void add_constant(Bit bit, int64_t factor);
  void add_product(Bit bit, Word word, int64_t factor);

  // Shares modulo 2^ring_bits.
  Word compute_sum();

 private:
  struct Term {
    Commitment commitment;
    int64_t factor = 1;
    // Only of a product with a word.
    std::optional<OtIndex> late_ot;
    Word signed_word;
    Correction early_correction;
  };

  unsigned count_term_bits(const Term& term) const { return ring_bits_ - count_trailing_zeros(term.factor); }
  Word share_cross_products(const Term& term, OtIndex late_ot);

  OtGateBuilder& builder_;
  Side early_side_;
  unsigned ring_bits_;
  Word sum_;
  std::vector<Term> terms_;
};

}  // namespace twinfer::protocol
