#include "protocol/ot_gates/dealt_pads.h"

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "protocol/tensor_store.h"

namespace twinfer::protocol {
namespace {

template <typename Byte>
auto view_planes(std::span<Byte> planes, size_t first_plane, size_t plane_count) {
  using Lane = std::conditional_t<std::is_const_v<Byte>, const uint32_t, uint32_t>;
  return std::span(reinterpret_cast<Lane*>(planes.subspan(first_plane * kPlaneBytes, plane_count * kPlaneBytes).data()),
                   plane_count * kLanesPerPlane);
}

// Repeats each element's choice bit in the layout of a run of `word`.
void spread_choices(Bytes choice_plane, const PadWord& word, std::span<uint32_t> masks) {
  if (word.get_run_plane_count() == 1) {
    std::ranges::copy(view_planes(choice_plane, 0, 1), masks.begin());
    return;
  }
  alignas(64) std::array<uint32_t, ring::kBlockElementCount> choices;
  ring::unpack_bits(choice_plane, 1, choices);
  std::ranges::transform(choices, choices.begin(), std::negate());
  ring::pack_bits(choices, word.bit_count, view_mutable_bytes(masks));
}

// One slot's OTs at one side, as its seed gives them.
struct SeededSlot {
  const OtSlot& slot;
  Bytes planes;
};

// Returns the rest of `corrections`.
MutableBytes deal_slot(const SeededSlot& sender, const SeededSlot& receiver, bool corrects_receiver,
                       MutableBytes corrections) {
  for (size_t word_index = 0; word_index < sender.slot.pad_words.size(); ++word_index) {
    const PadWord& word = sender.slot.pad_words[word_index];
    const size_t plane_count = word.get_run_plane_count();
    alignas(64) std::array<uint32_t, ring::kBlockElementCount> mask_words;
    const std::span<uint32_t> masks = std::span(mask_words).first(plane_count * kLanesPerPlane);
    spread_choices(receiver.planes.subspan(receiver.slot.choice_plane * kPlaneBytes, kPlaneBytes), word, masks);
    for (size_t run_index = 0; run_index < word.planes[0].size(); ++run_index) {
      const auto pad_0 = view_planes(sender.planes, word.planes[0][run_index], plane_count);
      const auto pad_1 = view_planes(sender.planes, word.planes[1][run_index], plane_count);
      const auto chosen_pad =
          view_planes(receiver.planes, receiver.slot.pad_words[word_index].planes[0][run_index], plane_count);
      const std::span<uint32_t> correction = view_planes(corrections, 0, plane_count);
      for (size_t index = 0; index < masks.size(); ++index) {
        correction[index] =
            (masks[index] & pad_1[index]) ^ (corrects_receiver ? ~masks[index] & pad_0[index] : chosen_pad[index]);
      }
      corrections = corrections.subspan(plane_count * kPlaneBytes);
    }
  }
  return corrections;
}

// Returns the rest of `corrections`.
Bytes correct_slot(const OtSlot& slot, Bytes corrections, MutableBytes planes) {
  for (const PadWord& word : slot.pad_words) {
    const size_t plane_count = word.get_run_plane_count();
    for (size_t run_index = 0; run_index < word.planes[0].size(); ++run_index) {
      const std::span<const uint32_t> correction = view_planes(corrections, 0, plane_count);
      std::ranges::copy(correction, view_planes(planes, word.planes[0][run_index], plane_count).begin());
      if (!word.planes[1].empty()) {
        const std::span<uint32_t> pad_1 = view_planes(planes, word.planes[1][run_index], plane_count);
        std::ranges::transform(pad_1, correction, pad_1.begin(), std::bit_xor());
      }
      corrections = corrections.subspan(plane_count * kPlaneBytes);
    }
  }
  return corrections;
}

void fill_pads(const DealtPads& dealt, Side side, const ring::Prg& prg, ring::Range blocks, MutableBytes pads) {
  const size_t bytes_per_block = dealt.gate.get_pad_bytes_per_block(side);
  TWINFER_CHECK(pads.size() == blocks.get_size() * bytes_per_block);
  prg.fill_bytes({dealt.gate_index, 0}, blocks.begin * bytes_per_block, pads);
}

}  // namespace

unsigned DealtPads::count_correction_bits() const {
  unsigned bit_count = 0;
  for (const OtSlot& slot : gate.get_slots(0)) {
    bit_count += slot.pad_bits;
  }
  return bit_count;
}

void DealtPads::deal_corrections(const ring::Prg& seeded_prg, const ring::Prg& corrected_prg, ring::Range blocks,
                                 MutableBytes corrections) const {
  BySide<Buffer> pads{Buffer(gate.get_pad_bytes_per_block(0)), Buffer(gate.get_pad_bytes_per_block(1))};
  for (size_t block = blocks.begin; block < blocks.end; ++block) {
    for (Side side = 0; side < 2; ++side) {
      fill_pads(*this, side, side == corrected_side ? corrected_prg : seeded_prg, {block, block + 1}, pads[side]);
    }
    for (size_t index = 0; index < gate.get_slots(0).size(); ++index) {
      const Side receiver = gate.get_slots(0)[index].receiver;
      corrections =
          deal_slot({gate.get_slots(1 - receiver)[index], pads[1 - receiver]},
                    {gate.get_slots(receiver)[index], pads[receiver]}, receiver == corrected_side, corrections);
    }
  }
  TWINFER_CHECK(corrections.empty());
}

void DealtPads::expand_pads(Side side, const ring::Prg& prg, ring::Range blocks, Bytes corrections,
                            MutableBytes pads) const {
  fill_pads(*this, side, prg, blocks, pads);
  for (size_t index = 0; index < blocks.get_size() && side == corrected_side; ++index) {
    const MutableBytes planes = select_units(pads, {index, index + 1}, gate.get_pad_bytes_per_block(side));
    for (const OtSlot& slot : gate.get_slots(side)) {
      corrections = correct_slot(slot, corrections, planes);
    }
  }
  TWINFER_CHECK(corrections.empty());
}

}  // namespace twinfer::protocol
