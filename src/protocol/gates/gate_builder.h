// Builds a Gate from one description of its protocol. Each operation records the dealer's side and the parties' side
// together, and assigns the PRG stream, the offset in the corrections and the cost, so that they cannot disagree.
//
// Values named `mask` or `secret` belong to the dealer's circuit. Opened values and shares belong to the parties'
// circuit. Every stream is assigned once. A dealt value's share is a stream of the seeded party, and the correction
// is the value minus that share, so the corrections are uniform for the party that receives them.
// A term that depends on no opened value need not be dealt: it can stay with the dealer as the output's offset. That
// only removes a correction from a party's view, and the next opening adds fresh masks of both parties as always.
#pragma once

#include <memory>
#include <vector>

#include "protocol/gates/circuit.h"
#include "protocol/gates/gate.h"

namespace twinfer::protocol {

// opened = x + mask modulo 2^input_bits. The bits above input_bits are arbitrary.
struct MaskedInput {
  Word opened;
  Word mask;
  Word mask_share;  // Without an input offset, additive shares of `mask`.
  std::vector<Bit> opened_bits;
  std::vector<Bit> mask_bits;
  // XOR shares of bit `input_bits` of x + mask, which is not sent. Requires input_bits < 32.
  Bit next_bit_share;
  // Additive shares of the bits from `input_bits` on, without the carry, which is bit `input_bits` of `opened`.
  Word high_share;
};

// share 0 ^ share 1 ^ secret_offset.
struct SharedBit {
  Bit share;
  Bit secret_offset;
};

// share 0 + share 1 + secret_offset.
struct SharedWord {
  Word share;
  Word secret_offset;
};

// opened ^ mask. The parties' `mask_share` values are shares of mask ^ secret_offset.
struct MaskedBit {
  Bit opened;
  Bit mask;
  Bit mask_share;
};

class GateBuilder {
 public:
  explicit GateBuilder(InputOffset input_offset) : input_offset_(input_offset) {}

  // Additive shares of the input modulo 2^input_bits. Costs input_bits dealer bits if there may be an input offset.
  Word share_input(unsigned input_bits);
  // The first flight.
  MaskedInput open_input(unsigned input_bits) { return open_inputs(input_bits, 1).front(); }
  // The same for a gate whose input holds `input_count` consecutive blocks for each block of its output.
  std::vector<MaskedInput> open_inputs(unsigned input_bits, size_t input_count);
  // One flight, which opens each bit under a fresh mask.
  std::vector<MaskedBit> open_bits(const std::vector<SharedBit>& bits);

  // Returns XOR shares. Costs one dealer bit each.
  std::vector<Bit> deal_bits(const std::vector<Bit>& secrets);
  // Returns additive shares modulo 2^bit_count. Costs bit_count dealer bits.
  Word deal_word(Word secret, unsigned bit_count);
  // Returns shares modulo 2^bit_count of the input mask's low `low_bit_count` bits. Without an input offset, the
  // parties already have shares modulo 2^low_bit_count, and only the bits above are dealt.
  Word deal_input_mask(const MaskedInput& input, unsigned low_bit_count, unsigned bit_count);
  // Boolean-to-arithmetic conversion. Returns shares modulo 2^bit_count. Costs bit_count dealer bits.
  Word convert_to_ring(const MaskedBit& bit, unsigned bit_count);
  // The same with an offset, for bit_count - 1 dealer bits.
  SharedWord convert_with_offset(const MaskedBit& bit, unsigned bit_count);
  // bit * secret modulo 2^bit_count. Costs bit_count dealer bits.
  SharedWord multiply_by_secret(const MaskedBit& bit, Word secret, unsigned bit_count);
  // Returns shares without an offset. Costs bit_count dealer bits.
  Word deal_offset(const SharedWord& word, unsigned bit_count) {
    return word.share + deal_word(word.secret_offset, bit_count);
  }

  Bit share_constant(bool value);
  Bit share_public_bit(Bit opened) { return opened & share_constant(true); }
  Word share_public_word(Word opened) { return share_constant(true) * opened; }
  Bit get_secret_constant(bool value) { return dealer_.get_constant_bit(value); }
  Bit get_public_constant(bool value) { return party_.get_constant_bit(value); }

  // Follows the last flight.
  void store_range_bit(Bit share);
  std::unique_ptr<Gate> build_gate(Word output_share);
  std::unique_ptr<Gate> build_gate(const SharedWord& output);

 private:
  uint16_t allocate_stream() { return stream_count_++; }
  uint16_t allocate_corrections(unsigned bit_count);

  InputOffset input_offset_;
  Circuit dealer_;
  Circuit party_;
  GateCost cost_;
  uint16_t stream_count_ = 0;
  size_t input_count_ = 1;
  bool has_output_offset_ = false;
  bool has_range_bit_ = false;
};

}  // namespace twinfer::protocol
