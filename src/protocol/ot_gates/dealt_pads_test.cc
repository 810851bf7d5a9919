// A dealer's OTs hide what generated ones do. Exact results do not show that. plan_test.cc covers their exactness.
#include "protocol/ot_gates/dealt_pads.h"

#include <gtest/gtest.h>

#include "base/testing/seeded_random.h"
#include "protocol/ot_gates/catalog.h"
#include "protocol/testing/view_check.h"

namespace twinfer::protocol::testing {
namespace {

constexpr size_t kBlockCount = 4;

// One plane of every block.
BitRow read_plane(Bytes pads, size_t plane_index) {
  BitRow row;
  for (size_t block = 0; block < kBlockCount; ++block) {
    for (const uint8_t byte :
         pads.subspan(block * pads.size() / kBlockCount + plane_index * kPlaneBytes, kPlaneBytes)) {
      for (unsigned bit = 0; bit < 8; ++bit) {
        row.push_back((byte >> bit & 1) != 0);
      }
    }
  }
  return row;
}

// The partner's choice bits, and the XOR of its two pads.
void append_hidden_planes(const OtSlot& slot, Side partner, Bytes pads, std::vector<BitRow>& rows) {
  if (slot.receiver == partner) {
    rows.push_back(read_plane(pads, slot.choice_plane));
    return;
  }
  for (const PadWord& word : slot.pad_words) {
    for (size_t bit = 0; bit < word.bit_count; ++bit) {
      const auto read_pad = [&](size_t pad_index) {
        return read_plane(pads, word.is_packed ? word.planes[pad_index][0] + bit : word.planes[pad_index][bit]);
      };
      BitRow& row = rows.emplace_back(read_pad(0));
      std::transform(row.begin(), row.end(), read_pad(1).begin(), row.begin(), std::not_equal_to());
    }
  }
}

TEST(DealtPadsTest, ThePartnersSecretsAreIndependentOfEachPartysOts) {
  const std::shared_ptr<const OtGate> gate = create_ot_requantize_gate({38, 20, 12, 50});
  twinfer::testing::SeededRandom random(1);
  for (const Side corrected_side : {0, 1}) {
    const DealtPads dealt{*gate, 7, corrected_side};
    const BySide<ring::Prg> prgs{ring::Prg(random.generate_seed()), ring::Prg(random.generate_seed())};
    Buffer corrections(kBlockCount * dealt.count_correction_bits() * kPlaneBytes);
    dealt.deal_corrections(prgs[1 - corrected_side], prgs[corrected_side], {0, kBlockCount}, corrections);
    BySide<Buffer> pads;
    for (Side side = 0; side < 2; ++side) {
      const size_t bytes_per_block = gate->get_pad_bytes_per_block(side);
      pads[side] = Buffer(kBlockCount * bytes_per_block);
      for (size_t block = 0; block < kBlockCount; ++block) {
        const size_t correction_bytes = side == corrected_side ? corrections.size() / kBlockCount : 0;
        dealt.expand_pads(side, prgs[side], {block, block + 1},
                          select_units(Bytes(corrections), {block, block + 1}, correction_bytes),
                          select_units(MutableBytes(pads[side]), {block, block + 1}, bytes_per_block));
      }
    }
    for (Side observer = 0; observer < 2; ++observer) {
      std::vector<BitRow> rows;
      rows.reserve(gate->get_cost().stored_bits[observer]);
      for (size_t plane_index = 0; plane_index < gate->get_cost().stored_bits[observer]; ++plane_index) {
        rows.push_back(read_plane(pads[observer], plane_index));
      }
      for (const OtSlot& slot : gate->get_slots(1 - observer)) {
        append_hidden_planes(slot, 1 - observer, pads[1 - observer], rows);
      }
      EXPECT_EQ(compute_binary_rank(rows), rows.size()) << corrected_side << " " << observer;
    }
  }
}

TEST(DealtPadsTest, TwoGatesShareNoOt) {
  const std::shared_ptr<const OtGate> gate = create_ot_extend_gate(9, 28);
  const ring::Prg prg(Seed{});
  std::array pads{Buffer(gate->get_pad_bytes_per_block(0)), Buffer(gate->get_pad_bytes_per_block(0))};
  for (uint32_t gate_index = 0; gate_index < 2; ++gate_index) {
    DealtPads{*gate, gate_index, 1}.expand_pads(0, prg, {0, 1}, {}, pads[gate_index]);
  }
  EXPECT_FALSE(std::ranges::equal(pads[0], pads[1]));
}

}  // namespace
}  // namespace twinfer::protocol::testing
