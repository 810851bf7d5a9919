#include "protocol/testing/gate_runner.h"

#include <algorithm>
#include <random>

#include "base/testing/seeded_random.h"
#include "ring/bit_packing.h"

namespace twinfer::protocol::testing {
namespace {

std::vector<ring::Range> split_blocks(size_t block_count, size_t tile_block_count) {
  std::vector<ring::Range> tiles;
  for (size_t begin = 0; begin < block_count; begin = tiles.back().end) {
    tiles.push_back({begin, begin + std::min(tile_block_count, block_count - begin)});
  }
  return tiles;
}

template <typename T>
std::span<T> get_tile(SecretArray<T>& array, ring::Range blocks, size_t block_count) {
  const size_t block_size = array.size() / block_count;
  return std::span<T>(array).subspan(blocks.begin * block_size, blocks.get_size() * block_size);
}

}  // namespace

GateRunner::GateRunner(const Gate& gate, const std::vector<int64_t>& inputs, unsigned input_bits,
                       const GateRunOptions& options)
    : gate_(gate),
      options_(options),
      element_count_(inputs.size() / options.input_count),
      block_count_(ring::divide_rounding_up(element_count_, ring::kBlockElementCount)) {
  const auto create_buffer = [&](size_t bytes_per_block) {
    Buffer buffer(block_count_ * bytes_per_block);
    std::ranges::fill(buffer, options.initial_byte);
    return buffer;
  };
  twinfer::testing::SeededRandom random(options.seed);
  const size_t padded_count = options.input_count * block_count_ * ring::kBlockElementCount;
  corrections_ = create_buffer(gate.get_cost().dealer_bits * ring::kBlockBytesPerBit);
  for (Party& party : parties_) {
    party.prg = std::make_unique<ring::Prg>(random.generate_seed());
    party.input = RingArray(padded_count);
    party.output = RingArray::create_zeroed(padded_count / options.input_count);
    party.range_bits = create_buffer(gate.has_range_bit() ? ring::kBlockBytesPerBit : 0);
    party.state = create_buffer(gate.get_state_bytes_per_block());
    for (const unsigned bit_count : gate.get_cost().online_bits_per_flight) {
      party.messages.push_back(create_buffer(bit_count * ring::kBlockBytesPerBit));
    }
  }

  input_offset_ = RingArray(options.has_input_offset ? padded_count : 0);
  output_offset_ = RingArray(gate.has_output_offset() ? padded_count / options.input_count : 0);
  std::mt19937_64 generator(random.generate_uint64());
  for (size_t index = 0; index < padded_count; ++index) {
    uint64_t remainder = (index < inputs.size() ? inputs[index] : 0) + (generator() << input_bits);
    if (options.has_input_offset) {
      remainder -= input_offset_[index] = generator();
    }
    parties_[0].input[index] = generator();
    parties_[1].input[index] = remainder - parties_[0].input[index];
  }
}

void GateRunner::deal_corrections() {
  for (const ring::Range blocks : split_blocks(block_count_, options_.dealer_tile_block_count)) {
    gate_.deal_tile({.gate_index = options_.gate_index,
                     .blocks = blocks,
                     .seeded_prg = parties_[1 - options_.corrected_party].prg.get(),
                     .corrected_prg = parties_[options_.corrected_party].prg.get(),
                     .input_offset = get_tile(input_offset_, blocks, block_count_),
                     .corrections = get_tile(corrections_, blocks, block_count_),
                     .output_offset = get_tile(output_offset_, blocks, block_count_)});
  }
}

void GateRunner::evaluate_round(size_t party_index, size_t round_index) {
  Party& party = parties_[party_index];
  for (const ring::Range blocks : split_blocks(block_count_, options_.party_tile_block_counts[party_index])) {
    PartyTile tile{.gate_index = options_.gate_index,
                   .blocks = blocks,
                   .prg = party.prg.get(),
                   .holds_corrections = party_index == options_.corrected_party,
                   .state = get_tile(party.state, blocks, block_count_)};
    if (tile.holds_corrections) {
      tile.corrections = get_tile(corrections_, blocks, block_count_);
    }
    if (round_index == 0) {
      tile.input = get_tile(party.input, blocks, block_count_);
    } else {
      tile.received = get_tile(parties_[1 - party_index].messages[round_index - 1], blocks, block_count_);
    }
    if (round_index < party.messages.size()) {
      tile.message = get_tile(party.messages[round_index], blocks, block_count_);
    } else {
      tile.output = get_tile(party.output, blocks, block_count_);
      tile.range_bits = get_tile(party.range_bits, blocks, block_count_);
    }
    gate_.evaluate_round(round_index, tile);
  }
}

void GateRunner::run_protocol() {
  deal_corrections();
  for (size_t round_index = 0; round_index <= parties_[0].messages.size(); ++round_index) {
    evaluate_round(0, round_index);
    evaluate_round(1, round_index);
  }
}

std::vector<uint32_t> GateRunner::reconstruct_outputs(unsigned output_bits) const {
  std::vector<uint32_t> outputs(element_count_);
  for (size_t index = 0; index < element_count_; ++index) {
    const uint32_t offset = output_offset_.empty() ? 0 : output_offset_[index];
    outputs[index] =
        (parties_[0].output[index] + parties_[1].output[index] + offset) & (UINT32_MAX >> (32 - output_bits));
  }
  return outputs;
}

std::vector<uint32_t> GateRunner::reconstruct_range_bits() const {
  std::vector<uint32_t> bits(element_count_);
  RingArray shares(block_count_ * ring::kBlockElementCount);
  for (const Party& party : parties_) {
    ring::unpack_bits(party.range_bits, 1, shares);
    std::ranges::transform(bits, shares, bits.begin(), std::bit_xor());
  }
  return bits;
}

}  // namespace twinfer::protocol::testing
