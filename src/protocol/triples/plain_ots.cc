#include "protocol/triples/plain_ots.h"

#include <cstring>

namespace twinfer::protocol {
namespace {

// The words of one pad are adjacent, which is ring::pack_bits()'s layout for up to 64 bits.
OtSlot allocate_slot(Side side, Side receiver, unsigned pad_bits, unsigned& plane_count) {
  OtSlot slot{.receiver = receiver, .pad_bits = pad_bits};
  if (side == receiver) {
    slot.choice_plane = plane_count++;
  }
  const size_t pad_count = side == receiver ? 1 : 2;
  for (unsigned first_bit = 0; first_bit < pad_bits; first_bit += kPadWordBits) {
    PadWord word{.bit_count = std::min(pad_bits - first_bit, kPadWordBits), .is_packed = true};
    for (size_t pad_index = 0; pad_index < pad_count; ++pad_index) {
      word.planes[pad_index].push_back(plane_count + pad_index * pad_bits + first_bit);
    }
    slot.pad_words.push_back(std::move(word));
  }
  plane_count += pad_count * pad_bits;
  return slot;
}

}  // namespace

std::shared_ptr<const OtGate> create_plain_ots(std::span<const unsigned> pad_bit_counts) {
  BySide<OtGateProgram> programs;
  OtGateCost cost{.max_pad_bits = std::ranges::max(pad_bit_counts)};
  for (const Side side : {0, 1}) {
    cost.ot_counts[side] = pad_bit_counts.size();
    for (const Side receiver : {0, 1}) {
      for (const unsigned pad_bits : pad_bit_counts) {
        programs[side].slots.push_back(allocate_slot(side, receiver, pad_bits, cost.stored_bits[side]));
      }
    }
  }
  programs[0].cost = programs[1].cost = cost;
  return std::make_shared<const OtGate>(std::move(programs));
}

PlainOtBlock::PlainOtBlock(const OtGate& gate, Side side, Side receiver, size_t index, Bytes planes)
    : slot_(gate.get_slots(side)[gate.get_slot_indexes(receiver)[index]]), planes_(planes) {}

void PlainOtBlock::load_choices(std::span<uint64_t> choices) const {
  ring::unpack_bits(planes_.subspan(slot_.choice_plane * kPlaneBytes, kPlaneBytes), 1, choices);
}

void PlainOtBlock::load_pads(size_t pad_index, std::span<uint64_t> pads) const {
  const size_t first_plane = slot_.pad_words[0].planes[pad_index][0];
  ring::unpack_bits(planes_.subspan(first_plane * kPlaneBytes, slot_.pad_bits * kPlaneBytes), slot_.pad_bits, pads);
}

uint32_t PlainOtBlock::get_word(size_t plane_index, size_t word_index) const {
  uint32_t word = 0;
  std::memcpy(&word, &planes_[plane_index * kPlaneBytes + word_index * sizeof(word)], sizeof(word));
  return word;
}

uint32_t PlainOtBlock::get_choice(size_t element_index) const {
  constexpr size_t kLaneCount = kPlaneBytes / sizeof(uint32_t);
  return get_word(slot_.choice_plane, element_index % kLaneCount) >> (element_index / kLaneCount) & 1;
}

std::array<uint32_t, kMaxPadWordCount> PlainOtBlock::get_wide_pad(size_t pad_index, size_t element_index) const {
  std::array<uint32_t, kMaxPadWordCount> pad{};
  for (size_t index = 0; index < pad.size(); ++index) {
    pad[index] = get_word(slot_.pad_words[index].planes[pad_index][0], element_index);
  }
  return pad;
}

}  // namespace twinfer::protocol
