// What one side receives is uniform, given its own OT outputs and both input shares. Exact results do not show that:
// every mutant here is exact.
#include <gmock/gmock.h>

#include <map>
#include <set>

#include "base/testing/failed_check.h"
#include "protocol/ot_gates/catalog.h"
#include "protocol/ot_gates/descriptions.h"
#include "protocol/ot_gates/formula.h"
#include "protocol/tensor_store.h"
#include "protocol/testing/gate_runner.h"
#include "protocol/testing/ot_gate_runner.h"

namespace twinfer::protocol::testing {
namespace {

using ::testing::HasSubstr;
using BitRow = std::vector<bool>;  // One bit per element.

constexpr size_t kMaxEnumeratedBitCount = 16;

size_t compute_binary_rank(const std::vector<BitRow>& rows) {
  std::map<size_t, std::vector<uint64_t>> basis;  // By the index of the first 1.
  for (const BitRow& row : rows) {
    std::vector<uint64_t> vector(row.size() / 64);
    for (size_t index = 0; index < row.size(); ++index) {
      vector[index / 64] |= uint64_t{row[index] != row[0]} << index % 64;
    }
    for (size_t index = 0; index < row.size(); ++index) {
      if ((vector[index / 64] >> index % 64 & 1) != 0) {
        const auto [entry, is_new] = basis.try_emplace(index, vector);
        std::ranges::transform(vector, entry->second, vector.begin(), std::bit_xor());
      }
    }
  }
  return basis.size();
}

// The *hidden bits* are the OT bits that the observer does not have: the partner's choices and the pads not chosen.
class ViewCheck {
 public:
  ViewCheck(const OtGate& gate, Side observer, OtMutation mutate = nullptr)
      : gate_(gate), observer_(observer), mutate_(std::move(mutate)) {
    for (const OtSlot& slot : gate.get_slots(0)) {
      hidden_bit_count_ += slot.receiver == observer ? slot.pad_bits : 1;
    }
  }

  bool is_enumerable() const { return hidden_bit_count_ <= kMaxEnumeratedBitCount; }

  // Each received bit needs hidden bits that flip it and no earlier received bit. The selection's three choice bits
  // need flips of several adjacent bits, so element i is element 0 XOR (i % 8) << (i / 8 - 3).
  bool has_own_masks(uint64_t seed) const {
    const std::vector<BitRow> view = record_view(8 * (hidden_bit_count_ + 3), seed, [](size_t element, size_t bit) {
      const size_t position = bit + 3 - element / 8;
      return position < 3 && (element >> position & 1) != 0;
    });
    std::set<size_t> first_flips{view.size()};
    for (size_t element = 1; element < view[0].size(); ++element) {
      first_flips.insert(std::ranges::find_if(view, [&](const BitRow& row) { return row[element] != row[0]; }) -
                         view.begin());
    }
    return first_flips.size() == view.size() + 1;
  }

  bool has_full_rank(uint64_t seed) const {
    std::mt19937_64 generator(~seed);
    const std::vector<BitRow> view = record_view(512, seed, [&](size_t, size_t) { return generator() % 2 == 1; });
    return compute_binary_rank(view) == view.size();
  }

  // Over all values of the hidden bits, all views are equally frequent.
  bool is_exactly_uniform(uint64_t seed) const {
    const std::vector<BitRow> view = record_view(size_t{1} << hidden_bit_count_, seed,
                                                 [](size_t element, size_t bit) { return (element >> bit & 1) != 0; });
    std::vector<size_t> counts(size_t{1} << view.size());
    for (size_t element = 0; element < view[0].size(); ++element) {
      size_t value = 0;
      for (const BitRow& row : view) {
        value = 2 * value + row[element];
      }
      ++counts[value];
    }
    return std::ranges::min(counts) == std::ranges::max(counts);
  }

  // One seed in four selects a given candidate of the extension, so this misses its mutants with probability 2^-20.
  bool has_own_masks_for_all_seeds() const {
    for (uint64_t seed = 0; seed < 48; ++seed) {
      if (!has_own_masks(seed)) {
        return false;
      }
    }
    return true;
  }

 private:
  // Returns the received bits in the order of the description. The input shares and the observer's OT outputs are equal
  // in all elements, and `is_flipped(element, hidden_bit)` varies the rest. With an odd seed the observer deviates.
  template <typename IsFlipped>
  std::vector<BitRow> record_view(size_t element_count, uint64_t seed, const IsFlipped& is_flipped) const {
    element_count = count_blocks(element_count) * ring::kBlockElementCount;
    std::mt19937_64 generator(seed);
    const auto draw_constant = [&] { return Words(element_count, generator()); };
    std::vector<SlotOts> ots;
    size_t hidden_bit = 0;
    for (const OtSlot& slot : gate_.get_slots(0)) {
      SlotOts& ot = ots.emplace_back(SlotOts{draw_constant(), {draw_constant(), draw_constant()}});
      Words& hidden = slot.receiver == observer_ ? ot.pads[~ot.choices[0] & 1] : ot.choices;
      for (unsigned bit = 0; bit < (slot.receiver == observer_ ? slot.pad_bits : 1); ++bit, ++hidden_bit) {
        for (size_t element = 0; element < element_count; ++element) {
          hidden[element] ^= uint32_t{is_flipped(element, hidden_bit)} << bit;
        }
      }
    }
    if (mutate_) {
      mutate_(ots);
    }
    BySide<std::vector<Words>> inputs;
    for (std::vector<Words>& shares : inputs) {
      std::generate_n(std::back_inserter(shares), gate_.get_input_count(), draw_constant);
    }
    Words errors;
    for (const OtMessage& message : gate_.get_messages()) {
      errors.push_back(seed % 2 == 1 && message.get_source() == observer_ ? generator() : 0);
    }
    return select_received_bits(run_ot_gate(gate_, inputs, ots, errors));
  }

  std::vector<BitRow> select_received_bits(const OtGateRun& run) const {
    std::vector<BitRow> view;
    for (size_t index = 0; index < run.messages.size(); ++index) {
      const OtMessage& message = gate_.get_messages()[index];
      for (unsigned bit = 0; bit < message.bit_count && message.get_source() != observer_; ++bit) {
        BitRow& row = view.emplace_back();
        for (const uint32_t word : run.messages[index]) {
          row.push_back((word >> bit & 1) != 0);
        }
      }
    }
    return view;
  }

  const OtGate& gate_;
  Side observer_;
  OtMutation mutate_;
  size_t hidden_bit_count_ = 0;
};

// The parameter is the observer.
class OtGatePrivacyTest : public ::testing::TestWithParam<Side> {
 protected:
  static constexpr RequantizeWidths kMutatedWidths{28, 12, 10, 28, RangeCheck::kUpper};

  // The mutant must be exact, and the check of the view must fail.
  void expect_detection(const OtMutation& mutate) {
    std::vector<int64_t> inputs(512);
    Words expected;
    for (int64_t& x : inputs) {
      x = static_cast<int64_t>(generator_() % (1 << 24)) - (1 << 22);
      expected.push_back(std::clamp<int64_t>(x >> kMutatedWidths.shift, 0, 1 << kMutatedWidths.activation_bits));
    }
    EXPECT_TRUE(evaluate_ot_gate(*gate_, {inputs}, 28, 28, generator_, mutate) == expected);
    EXPECT_FALSE(ViewCheck(*gate_, GetParam(), mutate).has_own_masks_for_all_seeds());
  }

  const std::shared_ptr<const OtGate> gate_ = create_ot_requantize_gate(kMutatedWidths, GuardBit::kPresent);
  std::mt19937_64 generator_{1};
};

TEST_P(OtGatePrivacyTest, EachReceivedBitHasItsOwnMaskAndTheViewHasFullRank) {
  const std::shared_ptr<const OtGate> gates[] = {
      gate_,
      create_ot_requantize_gate(kMutatedWidths),
      create_ot_requantize_gate({28, 12, 10, 28}),
      create_ot_requantize_gate({28, 12, 10, 28}, GuardBit::kPresent),
      create_ot_requantize_gate({28, 12, 10, 28}, GuardBit::kPresent, kFewestFlights),
      create_ot_requantize_gate({28, 12, 10, 28}, GuardBit::kPresent, kSmallBundles),
      create_ot_requantize_gate({28, 12, 10, 28, RangeCheck::kLower}, GuardBit::kPresent),
      create_ot_requantize_gate({28, 12, 10, 28, RangeCheck::kBoth}, GuardBit::kPresent),
      create_ot_requantize_gate({28, 12, 10, 28, RangeCheck::kBoth}, GuardBit::kPresent, kFewestFlights),
      create_ot_requantize_gate({14, 0, 11, 28, RangeCheck::kUpper}),
      create_ot_requantize_gate({32, 28, 1, 32}, GuardBit::kPresent),
      create_ot_requantize_gate({14, 0, 11, 28}, GuardBit::kPresent),
      create_ot_truncate_gate({10, 15}, GuardBit::kPresent),
      create_ot_requantize_gate({32, 14, 11, 32}),
      create_ot_requantize_gate({14, 0, 11, 28}),
      create_ot_requantize_gate({20, 1, 1, 2}),
      create_ot_truncate_gate({10, 15}),
      create_ot_rectify_gate(15),
      create_ot_widening_rectify_gate(12, 28),
      create_ot_extend_gate(9, 28),
      create_ot_bit_product_gate(32),
      create_ot_requantize_gate(kMutatedWidths, GuardBit::kPresent, kFewestFlights),
      create_ot_requantize_gate(kMutatedWidths, GuardBit::kPresent, kSmallBundles),
      create_ot_requantize_gate({14, 0, 11, 28}, GuardBit::kAbsent, kFewestFlights),
      create_ot_truncate_gate({8, 24, 27}, GuardBit::kPresent),
      create_ot_truncate_gate({5, 27, 32}, GuardBit::kPresent, kFewestFlights),
      create_ot_reduce_gate(8, 24),
      create_ot_reduce_gate(8, 24, kFewestFlights),
      create_ot_widening_rectify_gate(12, 28, kFewestFlights)};
  for (size_t index = 0; index < std::size(gates); ++index) {
    const ViewCheck check(*gates[index], GetParam());
    EXPECT_TRUE(check.has_own_masks_for_all_seeds()) << "gate " << index;
    for (uint64_t seed = 0; seed < 8; ++seed) {
      EXPECT_TRUE(check.has_full_rank(seed)) << "gate " << index << ", seed " << seed;
    }
  }
}

TEST_P(OtGatePrivacyTest, ViewsOfSmallGatesAreExactlyUniform) {
  const std::shared_ptr<const OtGate> gates[] = {
      create_ot_requantize_gate({4, 0, 1, 3}),
      create_ot_requantize_gate({5, 1, 1, 2}),
      create_ot_requantize_gate({4, 0, 1, 2, RangeCheck::kUpper}),
      create_ot_truncate_gate({4, 3}),
      create_ot_rectify_gate(5),
      create_ot_widening_rectify_gate(4, 6),
      create_ot_extend_gate(9, 20),
      create_ot_bit_product_gate(12),
      create_ot_requantize_gate({4, 0, 1, 2}, GuardBit::kPresent),
      create_ot_truncate_gate({3, 3}, GuardBit::kPresent),
      create_ot_requantize_gate({4, 0, 1, 2}, GuardBit::kPresent, kFewestFlights),
      create_ot_truncate_gate({2, 2, 4}, GuardBit::kPresent),
      create_ot_reduce_gate(3, 6, kFewestFlights),
      build_ot_gate([](OtGateBuilder& builder) {
        return describe_requantize(builder, {{1}, {1}, {2}}, CarryLevels::kTwoHalved, 2);
      }),
      build_ot_gate([](OtGateBuilder& builder) {
        return describe_truncate(builder, {2, 2}, CarryLevels::kTwoHalved, 3, 3);
      }),
      build_ot_gate([](OtGateBuilder& builder) {
        return describe_truncate(builder, {2, 2}, CarryLevels::kOne, 3, 3);
      })};
  for (size_t index = 0; index < std::size(gates); ++index) {
    const ViewCheck check(*gates[index], GetParam());
    ASSERT_TRUE(check.is_enumerable()) << "gate " << index;
    for (uint64_t seed = 0; seed < 4; ++seed) {
      EXPECT_TRUE(check.is_exactly_uniform(seed)) << "gate " << index << ", seed " << seed;
    }
  }
}

// Includes the extension's four candidates on one OT.
TEST_P(OtGatePrivacyTest, DetectsEachReusedChoiceBit) {
  const std::vector<size_t>& slots = gate_->get_slot_indexes(1 - GetParam());
  for (size_t index = 1; index < slots.size(); ++index) {
    SCOPED_TRACE(slots[index]);
    expect_detection([&](std::vector<SlotOts>& ots) { ots[slots[index]].choices = ots[slots[index - 1]].choices; });
  }
}

TEST_P(OtGatePrivacyTest, DetectsEachZeroedChoiceBit) {
  for (const size_t slot : gate_->get_slot_indexes(1 - GetParam())) {
    SCOPED_TRACE(slot);
    expect_detection([&](std::vector<SlotOts>& ots) { std::ranges::fill(ots[slot].choices, 0); });
  }
}

TEST_P(OtGatePrivacyTest, DetectsEachZeroedAndEachReusedPadBit) {
  for (const size_t slot : gate_->get_slot_indexes(GetParam())) {
    for (unsigned bit = 0; bit < gate_->get_slots(0)[slot].pad_bits; ++bit) {
      for (const bool is_reused : {false, true}) {
        if (is_reused && bit == 0) {
          continue;
        }
        SCOPED_TRACE(fmt::format("slot {}, bit {}, is_reused {}", slot, bit, is_reused));
        expect_detection([&](std::vector<SlotOts>& ots) {
          for (Words& pads : ots[slot].pads) {
            for (uint32_t& pad : pads) {
              pad = (pad & ~(1U << bit)) | (is_reused ? (pad << 1) & (1U << bit) : 0);
            }
          }
        });
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(BothSides, OtGatePrivacyTest, ::testing::Values(0, 1));

TEST(OtGateBuilderTest, RefusesAPlaintextThatDependsOnItsOwnChoiceThroughAnotherMessage) {
  for (const bool is_cyclic : {false, true}) {
    OtGateBuilder builder(0, 1);
    const Bit bit = extract_plane(builder.get_input(), 0);
    const std::array ots{builder.start_ot(0), builder.start_ot(0)};
    builder.open_choice(ots[0], builder.get_choice(ots[1]));
    builder.open_choice(ots[1], is_cyclic ? bit ^ builder.get_choice(ots[0]) : bit);
    const Status status = builder.check_masks();
    ASSERT_EQ(status.is_ok(), !is_cyclic);
    if (is_cyclic) {
      EXPECT_THAT(status.get_error().message, HasSubstr("a plaintext of side 0 depends on its own mask"));
    }
  }
}

// Side 1 opens a bit that depends on the pad of a correction whose factor depends on that opening's choice.
TEST(OtGateBuilderTest, RefusesACycleThroughAPad) {
  OtGateBuilder builder(1, 1);
  const Commitment commitment = builder.commit_bit(0, builder.get_constant_bit(false));
  const OtIndex own_ot = builder.start_ot(1);
  builder.open_choice(own_ot, builder.multiply_bit(commitment, builder.get_choice(own_ot)));
  const Status status = builder.check_masks();
  ASSERT_FALSE(status.is_ok());
  EXPECT_THAT(status.get_error().message, HasSubstr("a plaintext of side 1 depends on its own mask"));
}

TEST(OtGateBuilderTest, RefusesMorePadBitsThanTheHashGives) {
  OtGateBuilder builder(1, 1);
  const Bit bit = extract_plane(builder.get_input(), 0);
  const Commitment commitment = builder.commit_bit(0, bit);
  for (unsigned count = 0; count <= kMaxPadBits; ++count) {
    EXPECT_TRUE(builder.check_masks().is_ok());
    builder.multiply_bit(commitment, bit);
  }
  const Status status = builder.check_masks();
  ASSERT_FALSE(status.is_ok());
  EXPECT_THAT(status.get_error().message, HasSubstr("needs 33 pad bits"));
}

TEST(OtGateBuilderDeathTest, AbortsOnASecondOpeningASecondWordAndALateInput) {
  OtGateBuilder builder(0, 1);
  Formula formula(builder);
  const Bit bit = extract_plane(builder.get_input(), 0);
  formula.share_form(formula.add_input(bit));
  const Commitment commitment = builder.commit_bit(0, bit);
  builder.multiply_word(commitment, builder.get_input(), 8);
  TWINFER_EXPECT_FAILED_CHECK(builder.open_choice(commitment.ot_index, bit), "opening_message_index");
  TWINFER_EXPECT_FAILED_CHECK(builder.multiply_word(commitment, builder.get_input(), 8), "pad_bits");
  TWINFER_EXPECT_FAILED_CHECK(formula.add_input(bit), "shares_.empty");
}

}  // namespace
}  // namespace twinfer::protocol::testing
