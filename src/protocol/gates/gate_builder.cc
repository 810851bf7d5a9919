#include "protocol/gates/gate_builder.h"

#include "base/check.h"

namespace twinfer::protocol {
namespace {

// Indexes in TileBuffers::prgs. A party has only its own PRG, at index 0.
constexpr uint8_t kSeededPrg = 0;
constexpr uint8_t kCorrectedPrg = 1;

Instruction describe_random(uint16_t stream_index, size_t plane_count, uint8_t prg_index = 0) {
  return {.opcode = Opcode::kRandom,
          .prg_index = prg_index,
          .plane_count = static_cast<uint16_t>(plane_count),
          .argument = stream_index};
}

bool has_plane_count(Bytes buffer, ring::Range blocks, size_t plane_count) {
  return buffer.size() == blocks.get_size() * plane_count * kPlaneBytes;
}

class CompiledGate final : public Gate {
 public:
  CompiledGate(GateCost cost, InputOffset input_offset, bool has_output_offset, bool has_range_bit, size_t input_count,
               CompiledCircuit dealer, CompiledCircuit party)
      : cost_(std::move(cost)),
        input_offset_(input_offset),
        has_output_offset_(has_output_offset),
        has_range_bit_(has_range_bit),
        input_plane_count_(input_count * kPlanesPerWord),
        dealer_(std::move(dealer)),
        party_(std::move(party)) {}

  const GateCost& get_cost() const override { return cost_; }
  bool has_output_offset() const override { return has_output_offset_; }
  bool has_range_bit() const override { return has_range_bit_; }
  size_t get_memory_bytes() const override { return dealer_.get_memory_bytes() + party_.get_memory_bytes(); }
  uint64_t compute_checksum() const override { return dealer_.compute_checksum() + party_.compute_checksum(); }
  size_t get_state_bytes_per_block() const override { return party_.state_plane_count * kPlaneBytes; }

  void deal_tile(const DealerTile& tile) const override {
    TileBuffers buffers{.gate_index = tile.gate_index, .blocks = tile.blocks};
    buffers.prgs[kSeededPrg] = tile.seeded_prg;
    buffers.prgs[kCorrectedPrg] = tile.corrected_prg;
    buffers.inputs[kValuesPort] = view_bytes(tile.input_offset);
    buffers.outputs[kCorrectionsPort] = tile.corrections;
    buffers.outputs[kValuesPort] = view_mutable_bytes(tile.output_offset);
    TWINFER_CHECK(has_plane_count(buffers.outputs[kValuesPort], tile.blocks, has_output_offset_ ? kPlanesPerWord : 0));
    TWINFER_CHECK(tile.input_offset.empty() ||
                  (input_offset_ != InputOffset::kAbsent &&
                   has_plane_count(buffers.inputs[kValuesPort], tile.blocks, input_plane_count_)));
    TWINFER_CHECK(has_plane_count(tile.corrections, tile.blocks, cost_.dealer_bits));
    run_block_program(dealer_.rounds.front(), buffers);
  }

  void evaluate_round(size_t round_index, const PartyTile& tile) const override {
    const std::vector<unsigned>& flight_bits = cost_.online_bits_per_flight;
    TWINFER_CHECK(round_index <= flight_bits.size());
    const TileBuffers buffers{
        .gate_index = tile.gate_index,
        .blocks = tile.blocks,
        .prgs = {tile.prg},
        .holds_corrections = tile.holds_corrections,
        .inputs = {view_bytes(tile.input), tile.corrections, tile.state, tile.received},
        .outputs = {view_mutable_bytes(tile.output), MutableBytes(), tile.state, tile.message, tile.range_bits}};
    TWINFER_CHECK(has_plane_count(tile.state, tile.blocks, party_.state_plane_count));
    TWINFER_CHECK(!tile.holds_corrections || has_plane_count(tile.corrections, tile.blocks, cost_.dealer_bits));
    TWINFER_CHECK(round_index == 0 ? has_plane_count(buffers.inputs[kValuesPort], tile.blocks, input_plane_count_)
                                   : has_plane_count(tile.received, tile.blocks, flight_bits[round_index - 1]));
    TWINFER_CHECK(round_index == flight_bits.size()
                      ? has_plane_count(buffers.outputs[kValuesPort], tile.blocks, kPlanesPerWord)
                      : has_plane_count(tile.message, tile.blocks, flight_bits[round_index]));
    TWINFER_CHECK(
        has_plane_count(tile.range_bits, tile.blocks, has_range_bit_ && round_index == flight_bits.size() ? 1 : 0));
    run_block_program(party_.rounds[round_index], buffers);
  }

 private:
  GateCost cost_;
  InputOffset input_offset_;
  bool has_output_offset_;
  bool has_range_bit_;
  size_t input_plane_count_;
  CompiledCircuit dealer_;
  CompiledCircuit party_;
};

}  // namespace

Word GateBuilder::share_input(unsigned input_bits) {
  const Instruction load_values = describe_access(Opcode::kLoad, kValuesPort, 0);
  const Word share = party_.record_word(load_values);
  return input_offset_ == InputOffset::kAbsent ? share
                                               : share + deal_word(dealer_.record_word(load_values), input_bits);
}

std::vector<MaskedInput> GateBuilder::open_inputs(unsigned input_bits, size_t input_count) {
  TWINFER_CHECK(input_bits >= 1 && input_bits <= kPlanesPerWord && cost_.online_bits_per_flight.empty());
  const unsigned next_bit_index = input_bits % kPlanesPerWord;
  input_count_ = input_count;
  std::vector<MaskedInput> inputs(input_count);
  for (size_t index = 0; index < input_count; ++index) {
    MaskedInput& input = inputs[index];
    const uint16_t stream_index = allocate_stream();
    const Instruction load_values = describe_access(Opcode::kLoad, kValuesPort, index * kPlanesPerWord);
    input.mask = dealer_.record_word(describe_random(stream_index, kPlanesPerWord, kSeededPrg)) +
                 dealer_.record_word(describe_random(stream_index, kPlanesPerWord, kCorrectedPrg));
    if (input_offset_ != InputOffset::kAbsent) {
      input.mask = input.mask - dealer_.record_word(load_values);
    }
    input.mask_bits = slice_word(input.mask);

    input.mask_share = party_.record_word(describe_random(stream_index, kPlanesPerWord));
    const Word masked_share = party_.record_word(load_values) + input.mask_share;
    input.opened = extract_bits(masked_share, 0, input_bits);
    input.high_share = extract_bits(masked_share, next_bit_index, kPlanesPerWord - input_bits);
    input.next_bit_share = extract_plane(masked_share, next_bit_index);
    party_.record_instruction(describe_access(Opcode::kPack, kMessagePort, index * input_bits, input_bits),
                              {input.opened.operand});
  }
  party_.start_next_round();
  cost_.online_bits_per_flight.push_back(input_bits * input_count);

  for (size_t index = 0; index < input_count; ++index) {
    MaskedInput& input = inputs[index];
    input.opened = input.opened +
                   party_.record_word(describe_access(Opcode::kUnpack, kMessagePort, index * input_bits, input_bits));
    input.opened_bits = slice_word(input.opened);
    // The next bit of `opened` is the carry into the parties' own next bits.
    input.next_bit_share =
        multiply_and_add(share_constant(true), input.opened_bits[next_bit_index], input.next_bit_share);
  }
  return inputs;
}

std::vector<MaskedBit> GateBuilder::open_bits(const std::vector<SharedBit>& bits) {
  const uint16_t stream_index = allocate_stream();
  const auto seeded_masks = dealer_.record_bits(describe_random(stream_index, bits.size(), kSeededPrg));
  const auto corrected_masks = dealer_.record_bits(describe_random(stream_index, bits.size(), kCorrectedPrg));
  const auto mask_shares = party_.record_bits(describe_random(stream_index, bits.size()));
  std::vector<Bit> sent;
  for (size_t index = 0; index < bits.size(); ++index) {
    sent.push_back(bits[index].share ^ mask_shares[index]);
    party_.record_instruction(describe_access(Opcode::kStore, kMessagePort, index), {sent[index].operand});
  }
  party_.start_next_round();
  cost_.online_bits_per_flight.push_back(bits.size());

  std::vector<MaskedBit> masked_bits;
  const auto received = party_.record_bits(
      {.opcode = Opcode::kLoad, .port = kMessagePort, .plane_count = static_cast<uint16_t>(bits.size())});
  for (size_t index = 0; index < bits.size(); ++index) {
    const Bit mask = seeded_masks[index] ^ corrected_masks[index];
    masked_bits.push_back({sent[index] ^ received[index], mask ^ bits[index].secret_offset, mask_shares[index]});
  }
  return masked_bits;
}

uint16_t GateBuilder::allocate_corrections(unsigned bit_count) {
  cost_.dealer_bits += bit_count;
  TWINFER_CHECK(cost_.dealer_bits <= UINT16_MAX);
  return cost_.dealer_bits - bit_count;
}

std::vector<Bit> GateBuilder::deal_bits(const std::vector<Bit>& secrets) {
  Instruction load = describe_random(allocate_stream(), secrets.size(), kSeededPrg);
  const std::vector<Bit> seeded_shares = dealer_.record_bits(load);
  load.opcode = Opcode::kLoadShare;
  load.port = kCorrectionsPort;
  load.port_offset = allocate_corrections(secrets.size());
  for (size_t index = 0; index < secrets.size(); ++index) {
    dealer_.record_instruction(describe_access(Opcode::kStoreXor, kCorrectionsPort, load.port_offset + index),
                               {seeded_shares[index].operand, secrets[index].operand});
  }
  return party_.record_bits(load);
}

Word GateBuilder::deal_word(Word secret, unsigned bit_count) {
  TWINFER_CHECK(bit_count >= 1 && bit_count <= kPlanesPerWord);
  const uint16_t stream_index = allocate_stream();
  const Word correction = secret - dealer_.record_word(describe_random(stream_index, kPlanesPerWord, kSeededPrg));
  Instruction access = describe_access(Opcode::kPack, kCorrectionsPort, allocate_corrections(bit_count), bit_count);
  dealer_.record_instruction(access, {correction.operand});
  access.opcode = Opcode::kUnpackShare;
  access.argument = stream_index;
  return party_.record_word(access);
}

Word GateBuilder::deal_input_mask(const MaskedInput& input, unsigned low_bit_count, unsigned bit_count) {
  const Word low_mask = extract_bits(input.mask, 0, low_bit_count);
  if (input_offset_ != InputOffset::kAbsent) {
    return deal_word(low_mask, bit_count);
  }
  if (bit_count <= low_bit_count) {
    return input.mask_share;
  }
  const unsigned high_bit_count = bit_count - low_bit_count;
  const Word high_share = deal_word(extract_bits(input.mask, low_bit_count, high_bit_count), high_bit_count);
  return input.mask_share - (high_share << low_bit_count);
}

Word GateBuilder::convert_to_ring(const MaskedBit& bit, unsigned bit_count) {
  const Word mask_share = deal_word(convert_to_word(bit.mask), bit_count);
  const Word one_share = party_.record_word({.opcode = Opcode::kRoleConstant, .argument = 1});
  return select_word(bit.opened, one_share - mask_share, mask_share);
}

// bit = mask + opened * (1 - 2 * mask). The factor 2 saves the top bit of the mask's shares.
SharedWord GateBuilder::convert_with_offset(const MaskedBit& bit, unsigned bit_count) {
  const Word mask = convert_to_word(bit.mask);
  const Word one_share = party_.record_word({.opcode = Opcode::kRoleConstant, .argument = 1});
  return {bit.opened * (bit_count == 1 ? one_share : one_share - (deal_word(mask, bit_count - 1) << 1)), mask};
}

SharedWord GateBuilder::multiply_by_secret(const MaskedBit& bit, Word secret, unsigned bit_count) {
  const Word product = bit.mask * secret;
  return {bit.opened * deal_word(secret - (product << 1), bit_count), product};
}

Bit GateBuilder::share_constant(bool value) {
  return value ? party_.record_bits({.opcode = Opcode::kRoleConstant, .argument = kAllBitsSet}).front()
               : party_.get_constant_bit(false);
}

void GateBuilder::store_range_bit(Bit share) {
  party_.record_instruction(describe_access(Opcode::kStore, kRangeBitPort, 0), {share.operand});
  has_range_bit_ = true;
}

std::unique_ptr<Gate> GateBuilder::build_gate(Word output_share) {
  party_.record_word(describe_access(Opcode::kStore, kValuesPort, 0), {output_share.operand});
  return std::make_unique<CompiledGate>(cost_, input_offset_, has_output_offset_, has_range_bit_, input_count_,
                                        dealer_.compile_rounds(), party_.compile_rounds());
}

std::unique_ptr<Gate> GateBuilder::build_gate(const SharedWord& output) {
  TWINFER_CHECK(input_offset_ == InputOffset::kPropagated);
  dealer_.record_word(describe_access(Opcode::kStore, kValuesPort, 0), {output.secret_offset.operand});
  has_output_offset_ = true;
  return build_gate(output.share);
}

}  // namespace twinfer::protocol
