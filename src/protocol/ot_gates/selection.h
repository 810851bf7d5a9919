// The conversion of XOR-shared conditions to a ring, and the extension to a wider ring.
//
// Extending by the shares' top bits follows SiRNN (Rathee et al., 2021). New and unaudited: both sides send their words
// before the choices are opened, and the extension commits to every candidate of a share, so that it takes no flight.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/ot_gates/formula.h"

namespace twinfer::protocol {

// Additive shares modulo 2^bit_count of an XOR-shared bit.
Word convert_to_ring(OtGateBuilder& builder, const Commitment& commitment, unsigned bit_count);

// Shares of x modulo 2^output_bits from shares modulo 2^input_bits, for -1 <= x < 2^(input_bits - 1). The sum of such
// shares wraps exactly if either top bit is set. Arbitrary shares give -2^(input_bits - 1) to 2^input_bits - 2.
// The share is the candidate that the openings of `selectors` index. `receiver` commits before it reads them.
Word extend_candidates(OtGateBuilder& builder, Side receiver, const std::vector<Word>& candidates,
                       std::span<const OtIndex> selectors, unsigned input_bits, unsigned output_bits);

// selector * (word + carry) + addend modulo 2^ring_bits, for bits that `formula` evaluates. Takes the next level.
class Selection {
 public:
  // Must precede the formula's first share_form().
  Selection(Formula& formula, Word word, unsigned ring_bits, bool has_carry, std::optional<Bit> selector_factor = {});

  // For a carry that an earlier level has evaluated. Halves the candidates. Must precede share_form() too.
  void open_carry(Bit carry);

  // Ignores `carry` unless `has_carry`. If output_bits > ring_bits, requires a result in [0, 2^(ring_bits - 1)].
  Word compute_result(Bit selector, Bit carry, Word addend, unsigned output_bits, std::optional<Bit> carry_factor = {});
  // XOR shares of (selector & selector_factor) ^ (carry & carry_factor), where an absent factor is 0. The first term
  // takes two bits, and the second three bits and one OT. Follows compute_result().
  Bit share_bit_products();

 private:
  // This side's share for each value that the openings of `pending_ots_` can take.
  std::vector<Word> compute_candidates(Bit selector, Bit carry);

  OtGateBuilder& builder_;
  Word word_;
  unsigned ring_bits_;
  std::optional<Bit> selector_factor_;
  std::optional<Bit> carry_factor_;
  OtIndex late_ot_;                   // For the share of the selector at the formula's late side.
  Correction late_correction_;        // The early side's word.
  std::vector<OtIndex> early_ots_;    // For the early side's shares of the selector and of the carry.
  std::vector<OtIndex> pending_ots_;  // Those that are opened only in the last flight.
  // Committed to the XOR of the choices of `early_ots_`, so that their openings also derandomize it.
  std::optional<OtIndex> parity_ot_;
  std::vector<Correction> early_corrections_;  // On `early_ots_`, and then on `parity_ot_`.
  Commitment late_carry_;                      // Only with a carry factor.
  Bit partial_bit_products_;                   // The terms that need no message of the last flight.
};

}  // namespace twinfer::protocol
