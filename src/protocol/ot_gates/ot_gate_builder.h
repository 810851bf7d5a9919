// Builds an OtGate from one description of its protocol, which runs once for each side. The builder assigns each
// message its flight, offset and mask, so that the sides, the layout of the pads and the cost cannot disagree.
//
// Only two operations send. Together they give additive shares of (the receiver's bit) * (the sender's factor), and one
// OT serves all products with its bit.
//
//   open_choice()      receiver to sender:  bit ^ choice             masked by the choice bit
//   send_correction()  sender to receiver:  factor + pad_0 - pad_1   masked by unused bits of the pad that is not
//   chosen
//
// These are the derandomization of Beaver ("Precomputing oblivious transfer", 1995) and the product of Gilboa ("Two
// party RSA key generation", 1999), with the one-word correction of Asharov, Lindell, Schneider and Zohner (2013).
//
// Secrecy: each mask bit serves one message, and no plaintext depends on its own mask, directly or through the
// plaintexts of other masks. So the masks that a side lacks map one-to-one to the transcripts that it can receive,
// whatever it sends, and its view is uniform. New and unaudited: plaintexts may depend on the masks of later messages.
//
// A description may branch on the side only to choose values. What it sends must not depend on the side, or on how a
// circuit folds constants.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "protocol/ot_gates/ot_gate.h"

namespace twinfer::protocol {

using OtIndex = size_t;

// An OT whose receiver has opened its choice against `bit`. At the sender, `bit` is that side's own argument.
struct Commitment {
  OtIndex ot_index = 0;
  Bit bit;
};

// A sent word. The members are private to the builder.
struct Correction {
  Side receiver = 0;
  size_t message_index = 0;  // Of the lower half. The upper one is the next message.
  size_t half_count = 1;
  Bit choice;
  std::array<Word, 2> pads;
  // Of a bit that was sent beside the word.
  std::optional<size_t> bit_message_index;
  std::array<Bit, 2> bit_pads;
};

class OtGateBuilder {
 public:
  OtGateBuilder(Side side, size_t input_count, const GateRings& rings = {})
      : OtGateBuilder(side, input_count, rings, rings.is_wide() ? CircuitKind::kWide : CircuitKind::kNarrow) {}
  OtGateBuilder(Side side, size_t input_count, const GateRings& rings, CircuitKind kind);

  Side get_side() const { return side_; }
  Word get_input(size_t input_index = 0) const { return inputs_[input_index]; }
  Bit get_constant_bit(bool value) { return circuit_.get_constant_bit(value); }
  Word get_constant_word(uint16_t value) { return circuit_.get_constant_word(value); }
  // Shares of 1.
  Bit share_one_bit() { return get_constant_bit(side_ == 0); }
  Word share_one_word() { return get_constant_word(side_ == 0 ? 1 : 0); }
  // Shares of a bit that only `owner` knows.
  Bit share_own_bit(Side owner, Bit bit) { return bit & get_constant_bit(side_ == owner); }

  // In a level, the early side commits its bits and the late side replies. The late side then has its output shares, so
  // it is early in the next level and commits in the same flight. Returns the early side.
  Side start_level() { return level_count_++ % 2; }

  OtIndex start_ot(Side receiver);
  Side get_receiver(OtIndex ot_index) const { return slots_[ot_index].receiver; }
  // The random choice bit at the receiver, and zero at the sender.
  Bit get_choice(OtIndex ot_index) const { return ots_[ot_index].choice; }
  // Sends one bit. At most once per OT.
  void open_choice(OtIndex ot_index, Bit bit);
  // The bit that open_choice() sent. The sender waits for it.
  Bit read_opening(OtIndex ot_index);
  Commitment commit_bit(Side receiver, Bit bit);

  // XOR shares of the committed bit times the sender's `factor`. Sends one bit.
  Bit multiply_bit(const Commitment& commitment, Bit factor);
  // Additive shares of the committed bit times the sender's `factor`, modulo 2^bit_count. Sends `bit_count` bits.
  Word multiply_word(const Commitment& commitment, Word factor, unsigned bit_count);

  // Sends `bit_count` bits, under one or two words of the pads. May precede open_choice().
  // A `bit_factor` takes one more bit, under the next bit of the pads.
  Correction send_correction(OtIndex ot_index, Word factor, unsigned bit_count, std::optional<Bit> bit_factor = {}) {
    return send_correction({&ot_index, 1}, {}, factor, bit_count, bit_factor);
  }
  // The same on the one of 2^n OTs whose index has the openings of the n `selectors` as its bits, lowest first. The
  // pads of the other OTs are discarded.
  Correction send_correction(std::span<const OtIndex> ot_indexes, std::span<const OtIndex> selectors, Word factor,
                             unsigned bit_count, std::optional<Bit> bit_factor = {});
  // Sends only such a bit, under one bit of the pads.
  Correction send_bit_correction(OtIndex ot_index, Bit factor);
  // This side's share of the product if the OT's opening is `opening`. The receiver waits for the correction.
  Word share_product(const Correction& correction, Bit opening);
  // The same as an XOR share, for the correction's `bit_factor`.
  Bit share_bit_product(const Correction& correction, Bit opening);

  // values[index], where the bits of the index are the openings of `selectors`, lowest first.
  Bit select_by_openings(std::span<const OtIndex> selectors, std::vector<Bit> values);
  Word select_by_openings(std::span<const OtIndex> selectors, std::vector<Word> values);

  // Makes this side's XOR share of the out-of-range bit an output of the gate.
  void set_range_bit(Bit share) { range_bit_ = share; }

  OtGateCost get_cost() const;
  // Fails if a pad exceeds kMaxPadBits, or if a plaintext that this side sends depends on its own mask.
  Status check_masks() const;
  // Requires that check_masks() passes.
  OtGateProgram compile_program(Word output_share);

 private:
  struct Message : OtMessage {
    bool is_word = false;
    std::optional<Operand> value;  // Once this side has sent or read it.
  };

  struct Ot {
    Bit choice;
    std::optional<size_t> opening_message_index;
  };

  uint16_t allocate_planes(Side side, unsigned plane_count);
  // The next unused bits of the OT's pads. At the receiver, both are the chosen pad.
  std::array<Operand, 2> draw_pads(OtIndex ot_index, unsigned bit_count, bool is_word);
  // The same for words of up to 64 bits, which mask `plaintexts`.
  std::array<Word, 2> draw_word_pads(OtIndex ot_index, unsigned bit_count, std::span<const Operand> plaintexts);
  size_t send_message(Side source, Operand value, unsigned bit_count, bool is_word);
  Operand read_message(size_t message_index);
  void advance_round(Side side, size_t round_index);

  Side side_;
  GateRings rings_;
  Circuit circuit_;
  std::vector<Word> inputs_;
  std::optional<Bit> range_bit_;
  size_t level_count_ = 0;
  BySide<size_t> round_indexes_{};
  OtGateCost cost_;
  std::vector<OtSlot> slots_;
  std::vector<Ot> ots_;
  std::vector<Message> messages_;
  // From the circuit's node of a mask to that of the plaintext that it masks, and from a chosen pad to its choice.
  std::vector<std::pair<uint32_t, uint32_t>> mask_edges_;
};

// Returns this side's share of the output.
using OtGateDescription = std::function<Word(OtGateBuilder&)>;

std::shared_ptr<const OtGate> build_ot_gate(const OtGateDescription& description, size_t input_count = 1,
                                            const GateRings& rings = {});
// Much faster than building the gate.
OtGateCost count_ot_gate_cost(const OtGateDescription& description, size_t input_count = 1);

}  // namespace twinfer::protocol
