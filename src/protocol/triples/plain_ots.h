// Random OTs that no gate consumes, in the planes of a gate, so that a bundle stores them like any others.
#pragma once

#include <memory>
#include <span>

#include "protocol/ot_gates/ot_gate.h"

namespace twinfer::protocol {

// Each side receives one OT per element for each of `pad_bit_counts`, which are at most kMaxPadBits.
std::shared_ptr<const OtGate> create_plain_ots(std::span<const unsigned> pad_bit_counts);

// One side's view of the OTs of one entry of `pad_bit_counts`, one direction and one block.
class PlainOtBlock {
 public:
  PlainOtBlock(const OtGate& gate, Side side, Side receiver, size_t index, Bytes planes);

  // Only at the receiver.
  void load_choices(std::span<uint64_t> choices) const;
  // The receiver's pad has the index 0. Requires pads of 1 to 64 bits.
  void load_pads(size_t pad_index, std::span<uint64_t> pads) const;

  // The same for one element, and for pads of kMaxPadBits bits.
  uint32_t get_choice(size_t element_index) const;
  std::array<uint32_t, kMaxPadWordCount> get_wide_pad(size_t pad_index, size_t element_index) const;

 private:
  uint32_t get_word(size_t plane_index, size_t word_index) const;

  const OtSlot& slot_;
  Bytes planes_;
};

}  // namespace twinfer::protocol
