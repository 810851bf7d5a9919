#include "protocol/ot_gates/selection.h"

#include <algorithm>

namespace twinfer::protocol {

Word convert_to_ring(OtGateBuilder& builder, const Commitment& commitment, unsigned bit_count) {
  const Word share = convert_to_word(commitment.bit);
  return share - (builder.multiply_word(commitment, share, std::max(bit_count - 1, 1U)) << 1);
}

Word extend_candidates(OtGateBuilder& builder, Side receiver, const std::vector<Word>& candidates,
                       std::span<const OtIndex> selectors, unsigned input_bits, unsigned output_bits) {
  std::vector<Word> shares;
  std::vector<Bit> top_bits;
  std::vector<OtIndex> ots;
  for (const Word candidate : candidates) {
    shares.push_back(extract_bits(candidate, 0, input_bits));
    top_bits.push_back(extract_plane(candidate, input_bits - 1));
    // Each candidate needs its own OT, because the XOR of two candidates' top bits depends on x.
    ots.push_back(builder.commit_bit(receiver, top_bits.back()).ot_index);
  }
  std::vector<Bit> openings;
  openings.reserve(ots.size());
  for (const OtIndex ot_index : ots) {
    openings.push_back(builder.read_opening(ot_index));
  }
  const Word top_bit = convert_to_word(builder.select_by_openings(selectors, top_bits));
  const Correction correction = builder.send_correction(ots, selectors, top_bit, output_bits - input_bits);
  const Word product = builder.share_product(correction, builder.select_by_openings(selectors, openings));
  return builder.select_by_openings(selectors, shares) - ((top_bit - product) << input_bits);
}

Selection::Selection(Formula& formula, Word word, unsigned ring_bits, bool has_carry,
                     std::optional<Bit> selector_factor)
    : builder_(formula.get_builder()),
      word_(word),
      ring_bits_(ring_bits),
      selector_factor_(selector_factor),
      late_ot_(builder_.start_ot(builder_.start_level())),
      late_correction_(builder_.send_correction(late_ot_, word, ring_bits, selector_factor)),
      early_ots_{builder_.start_ot(formula.get_early_side())},
      partial_bit_products_(builder_.get_constant_bit(false)) {
  if (has_carry) {
    early_ots_.push_back(builder_.start_ot(formula.get_early_side()));
    const Bit parity = builder_.get_choice(early_ots_[0]) ^ builder_.get_choice(early_ots_[1]);
    parity_ot_ = builder_.commit_bit(formula.get_early_side(), parity).ot_index;
  }
  pending_ots_ = early_ots_;
}

void Selection::open_carry(Bit carry) {
  builder_.open_choice(early_ots_.at(1), carry);
  pending_ots_.pop_back();
}

std::vector<Word> Selection::compute_candidates(Bit selector, Bit carry) {
  const bool is_late = builder_.get_side() == builder_.get_receiver(late_ot_);
  const std::array openings{builder_.get_constant_bit(false), builder_.get_constant_bit(true)};
  const Bit parity = parity_ot_ ? builder_.read_opening(*parity_ot_) : openings[0];
  std::vector<Bit> carry_openings(openings.begin(), openings.end());
  if (pending_ots_.size() < early_ots_.size()) {
    carry_openings = {builder_.read_opening(early_ots_[1])};
  }

  // With partial = late_selector * word: selector * word = partial + early_selector * (word - 2 * partial).
  builder_.open_choice(late_ot_, selector);
  Word partial = builder_.share_product(late_correction_, builder_.read_opening(late_ot_));
  if (is_late) {
    partial = partial + selector * word_;
  }
  if (selector_factor_) {
    partial_bit_products_ = multiply_and_add(
        selector, *selector_factor_, builder_.share_bit_product(late_correction_, builder_.read_opening(late_ot_)));
  }
  const Word factor = word_ - (partial << 1);
  const Word share = is_late ? partial : partial + selector * factor;
  std::vector<Correction>& corrections = early_corrections_;
  if (!parity_ot_) {
    corrections = {builder_.send_correction(early_ots_[0], factor, ring_bits_, selector_factor_)};
    return {share + builder_.share_product(corrections[0], openings[0]),
            share + builder_.share_product(corrections[0], openings[1])};
  }

  // For XOR shares of s, c and x = s ^ c: s c = s_0 c_0 + s_1 c_1 - s_0 s_1 - c_0 c_1 + x_0 x_1.
  corrections = {
      builder_.send_correction(early_ots_[0], factor - convert_to_word(selector), ring_bits_, selector_factor_),
      builder_.send_correction(early_ots_[1], -convert_to_word(carry), ring_bits_, carry_factor_),
      builder_.send_correction(*parity_ot_, convert_to_word(selector ^ carry), ring_bits_)};
  if (carry_factor_) {
    late_carry_ = builder_.commit_bit(builder_.get_receiver(late_ot_), carry);
    partial_bit_products_ = multiply_and_add(carry, *carry_factor_, partial_bit_products_);
  }
  const Word local_share = share + convert_to_word(selector & carry);
  std::vector<Word> candidates;
  for (const Bit carry_opening : carry_openings) {
    for (const Bit selector_opening : openings) {
      Word candidate = local_share + builder_.share_product(corrections[0], selector_opening);
      candidate = candidate + builder_.share_product(corrections[1], carry_opening);
      candidates.push_back(candidate +
                           builder_.share_product(corrections[2], selector_opening ^ carry_opening ^ parity));
    }
  }
  return candidates;
}

Word Selection::compute_result(Bit selector, Bit carry, Word addend, unsigned output_bits,
                               std::optional<Bit> carry_factor) {
  carry_factor_ = carry_factor;
  const bool is_extended = output_bits > ring_bits_;
  // The extension's domain starts at -1.
  const Word offset = is_extended ? addend - builder_.share_one_word() : addend;
  std::vector<Word> candidates = compute_candidates(selector, carry);
  for (Word& candidate : candidates) {
    candidate = candidate + offset;
  }
  for (size_t index = 0; index < pending_ots_.size(); ++index) {
    builder_.open_choice(pending_ots_[index], index == 0 ? selector : carry);
  }
  if (!is_extended) {
    return builder_.select_by_openings(pending_ots_, candidates);
  }
  return extend_candidates(builder_, builder_.get_receiver(late_ot_), candidates, pending_ots_, ring_bits_,
                           output_bits) +
         builder_.share_one_word();
}

Bit Selection::share_bit_products() {
  Bit share = partial_bit_products_;
  for (size_t index = 0; index < early_ots_.size(); ++index) {
    if (early_corrections_[index].bit_message_index) {
      share = share ^ builder_.share_bit_product(early_corrections_[index], builder_.read_opening(early_ots_[index]));
    }
  }
  return carry_factor_ ? share ^ builder_.multiply_bit(late_carry_, *carry_factor_) : share;
}

}  // namespace twinfer::protocol
