#include "protocol/testing/ot_gate_runner.h"

#include <algorithm>

#include "protocol/ot_gates/halves.h"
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

// `get_pad` takes an index within the block.
template <typename GetPad>
RingArray split_pads(const OtSlot& slot, const GetPad& get_pad) {
  RingArray words(slot.pad_words.size() * ring::kBlockElementCount);
  unsigned offset = 0;
  for (uint32_t* position = words.begin(); const PadWord& word : slot.pad_words) {
    for (size_t index = 0; index < ring::kBlockElementCount; ++index) {
      *position++ = static_cast<uint32_t>(get_pad(index) >> offset);
    }
    offset += word.bit_count;
  }
  return words;
}

Pads generate_pads(const OtSlot& slot, size_t count, std::mt19937_64& generator) {
  Pads pads(count);
  for (unsigned offset = 0; offset < slot.pad_bits; offset += kPadWordBits) {
    std::ranges::transform(pads, generate_words(count, generator), pads.begin(),
                           [](Pad pad, uint32_t word) { return pad << kPadWordBits | word; });
  }
  return pads;
}

Buffer store_pads(const OtGate& gate, Side side, const std::vector<SlotOts>& ots, size_t block_index) {
  Buffer planes(gate.get_pad_bytes_per_block(side));
  for (size_t slot_index = 0; slot_index < ots.size(); ++slot_index) {
    const OtSlot& slot = gate.get_slots(side)[slot_index];
    const BlockWords choices = load_block(ots[slot_index].choices, block_index);
    const auto get_pad = [&](size_t pad_index, size_t index) {
      return ots[slot_index].pads[pad_index][block_index * ring::kBlockElementCount + index];
    };
    if (side == slot.receiver) {
      slot.store_receiver_pads(
          choices, split_pads(slot, [&](size_t index) { return get_pad(choices[index] & 1, index); }), planes);
    } else {
      slot.store_sender_pads(split_pads(slot, std::bind_front(get_pad, 0)),
                             split_pads(slot, std::bind_front(get_pad, 1)), planes);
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
  std::vector<SlotOts> ots;
  for (const OtSlot& slot : gate.get_slots(0)) {
    ots.push_back({generate_words(element_count, generator),
                   {generate_pads(slot, element_count, generator), generate_pads(slot, element_count, generator)}});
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
      RingArray output(
          round_index == gate.get_last_round_index(side) ? gate.count_output_halves() * ring::kBlockElementCount : 0);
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
      if (!output.empty()) {
        run.outputs[side].resize((block_index + 1) * ring::kBlockElementCount);
        join_halves<uint64_t>(output, std::span(run.outputs[side]).last(ring::kBlockElementCount));
      }
      received = std::move(message);
    }
  }
  return run;
}

std::vector<Words> split_inputs(const OtGate& gate, const std::vector<std::vector<uint64_t>>& inputs) {
  std::vector<Words> halves;
  for (const std::vector<uint64_t>& input : inputs) {
    for (unsigned shift = 0; shift < gate.get_rings().input_bits; shift += 32) {
      std::ranges::transform(input, std::back_inserter(halves.emplace_back()),
                             [shift](uint64_t word) { return static_cast<uint32_t>(word >> shift); });
    }
  }
  return halves;
}

std::vector<uint64_t> evaluate_ot_gate(const OtGate& gate, const std::vector<std::vector<int64_t>>& inputs,
                                       unsigned input_bits, unsigned output_bits, std::mt19937_64& generator,
                                       const OtMutation& mutate) {
  const size_t element_count = count_blocks(inputs[0].size()) * ring::kBlockElementCount;
  BySide<std::vector<std::vector<uint64_t>>> words;
  for (std::vector<std::vector<uint64_t>>& side_words : words) {
    side_words.assign(gate.get_input_count(), std::vector<uint64_t>(element_count));
    for (std::vector<uint64_t>& input_words : side_words) {
      std::ranges::generate(input_words, std::ref(generator));
    }
  }
  const bool has_guard_bit = gate.get_input_count() > inputs.size();
  for (size_t input_index = 0; input_index < inputs.size(); ++input_index) {
    for (size_t index = 0; index < inputs[input_index].size(); ++index) {
      uint64_t& second = words[1][input_index][index];
      second = inputs[input_index][index] - words[0][input_index][index] + (second << input_bits) -
               (has_guard_bit ? words[0][1][index] & words[1][1][index] & 1 : 0);
    }
  }
  const BySide<std::vector<Words>> shares{split_inputs(gate, words[0]), split_inputs(gate, words[1])};
  std::vector<SlotOts> ots = generate_ots(gate, element_count, generator);
  if (mutate) {
    mutate(ots);
  }
  const OtGateRun run = run_ot_gate(gate, shares, ots);
  std::vector<uint64_t> outputs(inputs[0].size());
  for (size_t index = 0; index < outputs.size(); ++index) {
    outputs[index] = (run.outputs[0][index] + run.outputs[1][index]) & ring::get_ring_mask<uint64_t>(output_bits);
  }
  return outputs;
}

}  // namespace twinfer::protocol::testing
