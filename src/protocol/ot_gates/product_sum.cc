#include "protocol/ot_gates/product_sum.h"

#include "protocol/ot_gates/selection.h"

namespace twinfer::protocol {

ProductSum::ProductSum(OtGateBuilder& builder, Side early_side, unsigned ring_bits)
    : builder_(builder), early_side_(early_side), ring_bits_(ring_bits), sum_(builder.get_constant_word(0)) {}

void ProductSum::add_constant(Bit bit, int64_t factor) {
  if (count_trailing_zeros(factor) < ring_bits_) {
    terms_.push_back({builder_.commit_bit(early_side_, bit), factor});
  }
}

void ProductSum::add_product(Bit bit, Word word, int64_t factor) {
  if (count_trailing_zeros(factor) >= ring_bits_) {
    return;
  }
  const Commitment commitment = builder_.commit_bit(early_side_, bit);
  const OtIndex late_ot = builder_.start_ot(1 - early_side_);
  Term& term = terms_.emplace_back(Term{commitment, factor, late_ot, select_word(bit, -word, word)});
  term.early_correction = builder_.send_correction(late_ot, term.signed_word, count_term_bits(term));
  sum_ = sum_ + multiply_by_constant(bit * word, factor);
}

Word ProductSum::share_cross_products(const Term& term, OtIndex late_ot) {
  const Bit early_opening = builder_.read_opening(term.commitment.ot_index);
  const Correction late_correction =
      builder_.send_correction(term.commitment.ot_index, term.signed_word, count_term_bits(term));
  builder_.open_choice(late_ot, term.commitment.bit);
  const Bit late_opening = builder_.read_opening(late_ot);
  const Word late_product = builder_.share_product(late_correction, early_opening);
  return late_product + builder_.share_product(term.early_correction, late_opening);
}

Word ProductSum::compute_sum() {
  for (const Term& term : terms_) {
    const Word share = term.late_ot ? share_cross_products(term, *term.late_ot)
                                    : convert_to_ring(builder_, term.commitment, count_term_bits(term));
    sum_ = sum_ + multiply_by_constant(share, term.factor);
  }
  return sum_;
}

}  // namespace twinfer::protocol
