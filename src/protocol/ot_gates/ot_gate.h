// An interactive element-wise function on additive shares whose only preprocessing is random oblivious transfers (OTs).
// In a random OT the sender has two pads, and the receiver has a choice bit and the pad that it selects. No I/O.
//
// The two sides send in alternation. Side r % 2 runs round r: it consumes the message of flight r - 1 and writes that
// of flight r. Side s reads its input in round s, so side 1 may have its input one flight later than side 0. Output
// shares are not fresh: they are functions of the input shares, the pads and the messages.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "protocol/cost_weights.h"
#include "protocol/gates/circuit.h"

namespace twinfer::protocol {

// 0 or 1.
using Side = size_t;

template <typename T>
using BySide = std::array<T, 2>;

// With kPresent, bit 0 of a gate's second input is a bit m_i below the first input's share. The gate's argument is then
// x = x_0 + x_1 + m_0 m_1, since m_0 m_1 is the carry of those bits.
enum class GuardBit { kAbsent, kPresent };

constexpr unsigned count_guard_bits(GuardBit guard_bit) { return guard_bit == GuardBit::kPresent ? 1 : 0; }

// A pad has up to four words, which are all bits of the OT's hash.
inline constexpr unsigned kPadWordBits = 32;
inline constexpr size_t kMaxPadWordCount = 4;
inline constexpr unsigned kMaxPadBits = kMaxPadWordCount * kPadWordBits;

inline constexpr unsigned kMaxOtGateRingBits = 56;

// One 32-bit word for each OT of an OT block. 64-byte aligned.
using OtBlockWords = std::span<const uint32_t, ring::kBlockElementCount>;
// One such block for each word of the pads. Further blocks are ignored.
using OtBlockPads = std::span<const uint32_t>;

// The low bits of one word of an OT's pads, and their location in one side's planes of a block.
struct PadWord {
  unsigned bit_count = 0;
  bool is_packed = false;  // Whether the bits are one packed word, or separate planes.
  // The first plane of the packed word, or the plane of each bit. The receiver's pad has the index 0.
  std::array<std::vector<uint16_t>, 2> planes;

  // Of each element of `planes`.
  size_t get_run_plane_count() const { return is_packed ? bit_count : 1; }
};

// One OT per element.
struct OtSlot {
  Side receiver = 0;
  unsigned pad_bits = 0;      // Of all `pad_words`.
  uint16_t choice_plane = 0;  // Only at the receiver.
  std::vector<PadWord> pad_words;

  size_t get_pad_word_count() const { return std::max<size_t>(pad_words.size(), 1); }
  // `planes` is one block of the side's pads. Both return the checksum of the planes that they have written.
  uint64_t store_sender_pads(OtBlockPads pads_0, OtBlockPads pads_1, MutableBytes planes) const;
  uint64_t store_receiver_pads(OtBlockWords choices, OtBlockPads pads, MutableBytes planes) const;
  void prefetch_planes(bool is_receiver, Bytes planes) const;
};

// A gate reads and writes a ring of more than 32 bits as two blocks of 32-bit words, the lower halves first.
struct GateRings {
  unsigned input_bits = 32;  // Of the widest input.
  unsigned output_bits = 32;

  bool is_wide() const { return std::max(input_bits, output_bits) > 32; }
};

// One word or bit per element, within a flight.
struct OtMessage {
  size_t flight_index = 0;
  uint16_t offset = 0;  // In planes. ring::pack_bits() gives the layout.
  unsigned bit_count = 0;

  Side get_source() const { return flight_index % 2; }
  bool operator==(const OtMessage&) const = default;
};

// Per element.
struct OtGateCost {
  std::vector<unsigned> bits_per_flight;  // Side f % 2 sends flight f, which may be empty.
  BySide<unsigned> ot_counts{};           // By receiver.
  BySide<unsigned> stored_bits{};         // Pads and choice bits.
  unsigned max_pad_bits = 0;              // Of one OT. Each word of a pad but the last counts fully.

  // Whether the hash gives each pad, and one block of pads fits a chunk.
  bool is_feasible() const;
  unsigned count_message_bits() const;
  unsigned count_ots() const { return ot_counts[0] + ot_counts[1]; }
  GateUsage get_usage() const {
    return {.online_bits = count_message_bits(), .ot_count = count_ots(), .flight_count = bits_per_flight.size()};
  }
  bool operator==(const OtGateCost&) const = default;
};

// One side's part of a gate.
struct OtGateProgram {
  OtGateCost cost;
  size_t input_count = 0;
  GateRings rings;
  std::vector<OtSlot> slots;        // Both sides list the same OTs in the same order.
  std::vector<OtMessage> messages;  // In the order of the description.
  CompiledCircuit circuit;          // Its last round writes the output.
  bool has_range_bit = false;
};

// The spans cover the same blocks, block after block, and are 64-byte aligned.
struct OtGateTile {
  size_t block_count = 0;
  Bytes pads;
  MutableBytes state;  // Kept between the rounds.
  // In the side's first round: for each block, the halves of each input. The bits above the input ring are arbitrary.
  std::span<const uint32_t> input;
  Bytes received;
  MutableBytes message;
  std::span<uint32_t> output;  // In the side's last round. The bits above the output ring are arbitrary.
  MutableBytes range_bits;     // In the side's last round, if OtGate::has_range_bit(). One plane per block.
};

// Immutable and thread-safe.
class OtGate {
 public:
  explicit OtGate(BySide<OtGateProgram> programs);

  const OtGateCost& get_cost() const { return programs_[0].cost; }
  size_t get_memory_bytes() const;
  uint64_t compute_checksum() const;
  size_t get_input_count() const { return programs_[0].input_count; }
  const GateRings& get_rings() const { return programs_[0].rings; }
  // The blocks of 32-bit words in a tile's input and output, for each of its blocks.
  size_t count_input_halves() const { return get_input_count() * count_halves(get_rings().input_bits); }
  size_t count_output_halves() const { return count_halves(get_rings().output_bits); }
  // Whether the gate also gives XOR shares of an out-of-range bit.
  bool has_range_bit() const { return programs_[0].has_range_bit; }
  const std::vector<OtSlot>& get_slots(Side side) const { return programs_[side].slots; }
  const std::vector<OtMessage>& get_messages() const { return programs_[0].messages; }
  // The indexes of the slots with this receiver.
  const std::vector<size_t>& get_slot_indexes(Side receiver) const { return slot_indexes_[receiver]; }
  size_t get_round_count() const { return get_cost().bits_per_flight.size() + 1; }
  size_t get_last_round_index(Side side) const { return programs_[side].circuit.rounds.size() - 1; }
  // Whether `side` computes anything in this round.
  bool has_round(Side side, size_t round_index) const {
    return round_index % 2 == side && round_index <= get_last_round_index(side);
  }

  size_t get_pad_bytes_per_block(Side side) const { return get_cost().stored_bits[side] * kPlaneBytes; }
  size_t get_state_bytes_per_block(Side side) const { return programs_[side].circuit.state_plane_count * kPlaneBytes; }
  // The size of the message that `side` writes in this round.
  size_t get_message_bytes_per_block(Side side, size_t round_index) const;
  // The size of the message that `side` consumes in this round.
  size_t get_received_bytes_per_block(Side side, size_t round_index) const {
    return round_index == 0 ? 0 : get_message_bytes_per_block(1 - side, round_index - 1);
  }

  // A tile with the `piece` of a whole tensor's `state`, and the `relative_piece` of both messages.
  OtGateTile select_tile(Side side, size_t round_index, ring::Range piece, ring::Range relative_piece,
                         MutableBytes state, Bytes received, MutableBytes message) const;
  // Requires has_round(side, round_index).
  void evaluate_round(Side side, size_t round_index, const OtGateTile& tile) const;

 private:
  BySide<OtGateProgram> programs_;
  BySide<std::vector<size_t>> slot_indexes_;
};

}  // namespace twinfer::protocol
