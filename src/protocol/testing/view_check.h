// Checks that what one side of an OtGate receives is uniform, given its own OT outputs and both input shares.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "protocol/tensor_store.h"
#include "protocol/testing/ot_gate_runner.h"

namespace twinfer::protocol::testing {

using BitRow = std::vector<bool>;  // One bit per element.

inline constexpr size_t kMaxEnumeratedBitCount = 16;

// Of the rows, each XORed with its first bit.
inline size_t compute_binary_rank(const std::vector<BitRow>& rows) {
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
    const std::vector<BitRow> view = record_view(std::max<size_t>(512, hidden_bit_count_ + 64), seed,
                                                 [&](size_t, size_t) { return generator() % 2 == 1; });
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
      const auto draw_pads = [&] {
        return Pads(element_count, Pad{generator()} * ((Pad{1} << 64) + 0x9e3779b97f4a7c15));
      };
      SlotOts& ot = ots.emplace_back(SlotOts{draw_constant(), {draw_pads(), draw_pads()}});
      Pads& hidden_pads = ot.pads[~ot.choices[0] & 1];
      for (unsigned bit = 0; bit < (slot.receiver == observer_ ? slot.pad_bits : 1); ++bit, ++hidden_bit) {
        for (size_t element = 0; element < element_count; ++element) {
          if (slot.receiver == observer_) {
            hidden_pads[element] ^= Pad{is_flipped(element, hidden_bit)} << bit;
          } else {
            ot.choices[element] ^= uint32_t{is_flipped(element, hidden_bit)};
          }
        }
      }
    }
    if (mutate_) {
      mutate_(ots);
    }
    BySide<std::vector<Words>> inputs;
    for (std::vector<Words>& shares : inputs) {
      std::generate_n(std::back_inserter(shares), gate_.count_input_halves(), draw_constant);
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

}  // namespace twinfer::protocol::testing
