// Runs both sides of one dealer-free gate in memory, on OTs that the test chooses.
#pragma once

#include <functional>
#include <random>
#include <vector>

#include "protocol/ot_gates/ot_gate.h"

namespace twinfer::protocol::testing {

// One word per element, in whole blocks.
using Words = std::vector<uint32_t>;

// The OtSlot::pad_bits bits that a gate takes from a pad, without gaps between its words.
using Pad = unsigned __int128;
using Pads = std::vector<Pad>;

// Both sides' outputs of one slot's OTs. The receiver gets the pad that its choice selects.
struct SlotOts {
  Words choices;
  std::array<Pads, 2> pads;
};

struct OtGateRun {
  BySide<std::vector<uint64_t>> outputs;
  std::vector<Words> messages;  // Indexed like OtGate::get_messages().
  BySide<Words> range_bits;     // Empty unless OtGate::has_range_bit().
};

Words generate_words(size_t count, std::mt19937_64& generator);
std::vector<SlotOts> generate_ots(const OtGate& gate, size_t element_count, std::mt19937_64& generator);

// `inputs` has each side's share of each half of each input. If `errors` is not empty, its word for each message is
// XORed into every element of that message.
OtGateRun run_ot_gate(const OtGate& gate, const BySide<std::vector<Words>>& inputs, const std::vector<SlotOts>& ots,
                      const Words& errors = {});

// One side's argument of run_ot_gate(), from its share of each input.
std::vector<Words> split_inputs(const OtGate& gate, const std::vector<std::vector<uint64_t>>& inputs);

// Changes the OTs before a run. Every change leaves valid OTs.
using OtMutation = std::function<void(std::vector<SlotOts>&)>;

// Shares each input modulo 2^input_bits, with random bits above. Returns the outputs modulo 2^output_bits.
// A gate with one more input gets random guard bits.
std::vector<uint64_t> evaluate_ot_gate(const OtGate& gate, const std::vector<std::vector<int64_t>>& inputs,
                                       unsigned input_bits, unsigned output_bits, std::mt19937_64& generator,
                                       const OtMutation& mutate = nullptr);

}  // namespace twinfer::protocol::testing
