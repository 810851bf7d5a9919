#include "protocol/testing/ot_gate_runner.h"

#include <algorithm>

#include "protocol/tensor_store.h"
#include "ring/prg.h"

namespace twinfer::protocol::testing {
namespace {

struct alignas(64) BlockWords : std::array<uint32_t, ring::kBlockElementCount> {};

BlockWords load_block(const Words& words, size_t block_index) {
  BlockWords block;
  std::copy_n(&words[block_index * block.size()], block.size(), block.begin());
  return block;
}

Buffer store_pads(const OtGate& gate, Side side, const std::vector<SlotOts>& ots, size_t block_index) {
  Buffer planes(gate.get_pad_bytes_per_block(side));
  for (size_t slot_index = 0; slot_index < ots.size(); ++slot_index) {
    const OtSlot& slot = gate.get_slots(side)[slot_index];
    const BlockWords choices = load_block(ots[slot_index].choices, block_index);
    std::array pads{load_block(ots[slot_index].pads[0], block_index), load_block(ots[slot_index].pads[1], block_index)};
    if (side == slot.receiver) {
      for (size_t index = 0; index < choices.size(); ++index) {
        pads[0][index] = pads[choices[index] & 1][index];
      }
      slot.store_receiver_pads(choices, pads[0], planes);
    } else {
      slot.store_sender_pads(pads[0], pads[1], planes);
    }
  }
  return planes;
}

// Appends one block of a flight to `run`, after it has applied the errors.
void record_flight(const OtGate& gate, size_t flight_index, MutableBytes flight, const Words& errors, OtGateRun& run) {
  for (size_t index = 0; index < gate.get_messages().size(); ++index) {
    const OtMessage& message = gate.get_messages()[index];
    if (message.flight_index == flight_index) {
      const MutableBytes packed = flight.subspan(message.offset * kPlaneBytes, message.bit_count * kPlaneBytes);
      BlockWords words;
      ring::unpack_bits(packed, message.bit_count, words);
      run.messages[index].insert(run.messages[index].end(), words.begin(), words.end());
      if (!errors.empty()) {
        std::ranges::for_each(words, [&](uint32_t& word) { word ^= errors[index]; });
        ring::pack_bits(words, message.bit_count, packed);
      }
    }
  }
}

}  // namespace

Words generate_words(size_t count, std::mt19937_64& generator) {
  RingArray words(count_blocks(count) * ring::kBlockElementCount);
  Seed seed;
  std::ranges::generate(seed.bytes, std::ref(generator));
  ring::Prg(seed).fill_words({}, 0, words);
  return {words.begin(), words.begin() + count};
}

std::vector<SlotOts> generate_ots(const OtGate& gate, size_t element_count, std::mt19937_64& generator) {
  std::vector<SlotOts> ots(gate.get_slots(0).size());
  for (SlotOts& slot : ots) {
    slot = {generate_words(element_count, generator),
            {generate_words(element_count, generator), generate_words(element_count, generator)}};
  }
  return ots;
}

OtGateRun run_ot_gate(const OtGate& gate, const BySide<std::vector<Words>>& inputs, const std::vector<SlotOts>& ots,
                      const Words& errors) {
  OtGateRun run{.messages = std::vector<Words>(gate.get_messages().size())};
  for (size_t block_index = 0; block_index < count_blocks(inputs[0][0].size()); ++block_index) {
    const BySide<Buffer> pads{store_pads(gate, 0, ots, block_index), store_pads(gate, 1, ots, block_index)};
    BySide<Buffer> states{Buffer(gate.get_state_bytes_per_block(0)), Buffer(gate.get_state_bytes_per_block(1))};
    Buffer received;
    for (size_t round_index = 0; round_index < gate.get_round_count(); ++round_index) {
      const Side side = round_index % 2;
      RingArray input(round_index == side ? inputs[side].size() * ring::kBlockElementCount : 0);
      for (size_t index = 0; index < count_blocks(input.size()); ++index) {
        std::ranges::copy(load_block(inputs[side][index], block_index), &input[index * ring::kBlockElementCount]);
      }
      RingArray output(round_index == gate.get_last_round_index(side) ? ring::kBlockElementCount : 0);
      Buffer message(gate.get_message_bytes_per_block(side, round_index));
      Buffer range_plane(!output.empty() && gate.has_range_bit() ? kPlaneBytes : 0);
      gate.evaluate_round(side, round_index,
                          {1, pads[side], states[side], input, received, message, output, range_plane});
      if (!range_plane.empty()) {
        BlockWords bits;
        ring::unpack_bits(range_plane, 1, bits);
        run.range_bits[side].insert(run.range_bits[side].end(), bits.begin(), bits.end());
      }
      record_flight(gate, round_index, message, errors, run);
      run.outputs[side].insert(run.outputs[side].end(), output.begin(), output.end());
      received = std::move(message);
    }
  }
  return run;
}

Words evaluate_ot_gate(const OtGate& gate, const std::vector<std::vector<int64_t>>& inputs, unsigned input_bits,
                       unsigned output_bits, std::mt19937_64& generator, const OtMutation& mutate) {
  const size_t element_count = count_blocks(inputs[0].size()) * ring::kBlockElementCount;
  BySide<std::vector<Words>> shares;
  for (const std::vector<int64_t>& input : inputs) {
    const Words& first = shares[0].emplace_back(generate_words(element_count, generator));
    Words& second = shares[1].emplace_back(generate_words(element_count, generator));
    for (size_t index = 0; index < input.size(); ++index) {
      second[index] = input[index] - first[index] + (uint64_t{second[index]} << input_bits);
    }
  }
  if (gate.get_input_count() > inputs.size()) {
    for (std::vector<Words>& side_shares : shares) {
      side_shares.push_back(generate_words(element_count, generator));
    }
    for (size_t index = 0; index < element_count; ++index) {
      shares[0][0][index] -= shares[0][1][index] & shares[1][1][index] & 1;
    }
  }
  std::vector<SlotOts> ots = generate_ots(gate, element_count, generator);
  if (mutate) {
    mutate(ots);
  }
  const OtGateRun run = run_ot_gate(gate, shares, ots);
  Words outputs(inputs[0].size());
  for (size_t index = 0; index < outputs.size(); ++index) {
    outputs[index] = (run.outputs[0][index] + run.outputs[1][index]) & UINT32_MAX >> (32 - output_bits);
  }
  return outputs;
}

}  // namespace twinfer::protocol::testing
