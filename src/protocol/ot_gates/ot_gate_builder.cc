#include "protocol/ot_gates/ot_gate_builder.h"

#include <algorithm>

#include "base/check.h"

namespace twinfer::protocol {
namespace {

Instruction describe_load(Port port, size_t offset, unsigned bit_count, bool is_word) {
  Instruction load = describe_access(is_word ? Opcode::kUnpack : Opcode::kLoad, port, offset, is_word ? bit_count : 0);
  load.plane_count = is_word ? kPlanesPerWord : 1;
  return load;
}

template <typename Value, typename Select>
Value select_value(OtGateBuilder& builder, std::span<const OtIndex> selectors, std::vector<Value> values,
                   const Select& select) {
  TWINFER_CHECK(values.size() == size_t{1} << selectors.size());
  for (const OtIndex selector : selectors) {
    const Bit opening = builder.read_opening(selector);
    for (size_t index = 0; index < values.size() / 2; ++index) {
      values[index] = select(opening, values[2 * index + 1], values[2 * index]);
    }
    values.resize(values.size() / 2);
  }
  return values[0];
}

using NodeList = absl::InlinedVector<uint32_t, 4>;

// Kahn's algorithm.
bool is_acyclic(const std::vector<NodeList>& successors) {
  std::vector<size_t> predecessor_counts(successors.size());
  for (const NodeList& nodes : successors) {
    for (const uint32_t node : nodes) {
      ++predecessor_counts[node];
    }
  }
  std::vector<uint32_t> sorted_nodes;
  for (uint32_t node = 0; node < successors.size(); ++node) {
    if (predecessor_counts[node] == 0) {
      sorted_nodes.push_back(node);
    }
  }
  for (size_t index = 0; index < sorted_nodes.size(); ++index) {
    for (const uint32_t node : successors[sorted_nodes[index]]) {
      if (--predecessor_counts[node] == 0) {
        sorted_nodes.push_back(node);
      }
    }
  }
  return sorted_nodes.size() == successors.size();
}

}  // namespace

OtGateBuilder::OtGateBuilder(Side side, size_t input_count, const GateRings& rings, CircuitKind kind)
    : side_(side), rings_(rings), circuit_(kind) {
  TWINFER_CHECK(std::max(rings.input_bits, rings.output_bits) <= kMaxOtGateRingBits);
  advance_round(1, 1);
  size_t load_count = 0;
  const auto load_half = [&] {
    return circuit_.record_word(describe_access(Opcode::kLoad, kValuesPort, load_count++ * kPlanesPerWord));
  };
  for (size_t index = 0; index < input_count; ++index) {
    Word& input = inputs_.emplace_back(load_half());
    if (count_halves(rings.input_bits) > 1) {
      input.high = load_half().operand;
    }
  }
}

void OtGateBuilder::advance_round(Side side, size_t round_index) {
  for (; round_indexes_[side] < round_index; ++round_indexes_[side]) {
    if (side == side_) {
      circuit_.start_next_round();
    }
  }
}

uint16_t OtGateBuilder::allocate_planes(Side side, unsigned plane_count) {
  cost_.stored_bits[side] += plane_count;
  TWINFER_CHECK(cost_.stored_bits[side] <= UINT16_MAX);
  return cost_.stored_bits[side] - plane_count;
}

size_t OtGateBuilder::send_message(Side source, Operand value, unsigned bit_count, bool is_word) {
  const size_t flight_index = round_indexes_[source];
  cost_.bits_per_flight.resize(std::max(cost_.bits_per_flight.size(), flight_index + 1));
  Message message{{flight_index, static_cast<uint16_t>(cost_.bits_per_flight[flight_index]), bit_count}, is_word};
  cost_.bits_per_flight[flight_index] += bit_count;
  if (source == side_) {
    message.value = value;
    circuit_.record_instruction(is_word ? describe_access(Opcode::kPack, kMessagePort, message.offset, bit_count)
                                        : describe_access(Opcode::kStore, kMessagePort, message.offset),
                                {value});
  }
  messages_.push_back(message);
  return messages_.size() - 1;
}

Operand OtGateBuilder::read_message(size_t message_index) {
  Message& message = messages_[message_index];
  advance_round(1 - message.get_source(), message.flight_index + 1);
  if (!message.value) {
    // A flight is available only in the round that follows it.
    TWINFER_CHECK(round_indexes_[side_] == message.flight_index + 1);
    message.value =
        circuit_.record_instruction(describe_load(kMessagePort, message.offset, message.bit_count, message.is_word));
  }
  return *message.value;
}

OtIndex OtGateBuilder::start_ot(Side receiver) {
  const uint16_t choice_plane = allocate_planes(receiver, 1);
  ++cost_.ot_counts[receiver];
  slots_.push_back({.receiver = receiver, .choice_plane = choice_plane});
  ots_.push_back({side_ == receiver
                      ? circuit_.record_bits(describe_load(kCorrectionsPort, choice_plane, 1, false)).front()
                      : get_constant_bit(false)});
  return ots_.size() - 1;
}

std::array<Operand, 2> OtGateBuilder::draw_pads(OtIndex ot_index, unsigned bit_count, bool is_word) {
  OtSlot& slot = slots_[ot_index];
  TWINFER_CHECK(bit_count > 0 && bit_count <= kPadWordBits);
  auto word = std::ranges::find_if(slot.pad_words, [&](const PadWord& candidate) {
    return !is_word && !candidate.is_packed && candidate.bit_count < kPadWordBits;
  });
  if (word == slot.pad_words.end()) {
    word = slot.pad_words.insert(word, {.is_packed = is_word});
  }
  word->bit_count += bit_count;
  slot.pad_bits += bit_count;
  cost_.max_pad_bits = std::max<unsigned>(cost_.max_pad_bits,
                                          (slot.pad_words.size() - 1) * kPadWordBits + slot.pad_words.back().bit_count);

  const uint16_t receiver_plane = allocate_planes(slot.receiver, bit_count);
  const uint16_t sender_plane = allocate_planes(1 - slot.receiver, 2 * bit_count);
  const auto load_pad = [&](size_t pad_index, uint16_t plane) {
    word->planes[pad_index].push_back(plane);
    return circuit_.record_instruction(describe_load(kCorrectionsPort, plane, bit_count, is_word));
  };
  if (side_ != slot.receiver) {
    return {load_pad(0, sender_plane), load_pad(1, sender_plane + bit_count)};
  }
  const Operand pad = load_pad(0, receiver_plane);
  mask_edges_.emplace_back(pad.node_index, get_choice(ot_index).operand.node_index);
  return {pad, pad};
}

std::array<Word, 2> OtGateBuilder::draw_word_pads(OtIndex ot_index, unsigned bit_count,
                                                  std::span<const Operand> plaintexts) {
  std::array<Word, 2> pads{Word{&circuit_}, Word{&circuit_}};
  for (unsigned offset = 0; offset < bit_count; offset += kPadWordBits) {
    const std::array<Operand, 2> halves = draw_pads(ot_index, std::min(bit_count - offset, kPadWordBits), true);
    for (size_t pad_index = 0; pad_index < 2; ++pad_index) {
      (offset == 0 ? pads[pad_index].operand : pads[pad_index].high.emplace()) = halves[pad_index];
      for (const Operand& plaintext : side_ == get_receiver(ot_index) ? plaintexts.first(0) : plaintexts) {
        mask_edges_.emplace_back(halves[pad_index].node_index, plaintext.node_index);
      }
    }
  }
  return pads;
}

void OtGateBuilder::open_choice(OtIndex ot_index, Bit bit) {
  Ot& ot = ots_[ot_index];
  TWINFER_CHECK(!ot.opening_message_index);
  if (side_ == get_receiver(ot_index)) {
    mask_edges_.emplace_back(ot.choice.operand.node_index, bit.operand.node_index);
  }
  ot.opening_message_index = send_message(get_receiver(ot_index), (bit ^ ot.choice).operand, 1, false);
}

Bit OtGateBuilder::read_opening(OtIndex ot_index) {
  const std::optional<size_t>& message_index = ots_[ot_index].opening_message_index;
  TWINFER_CHECK(message_index.has_value());
  return {&circuit_, read_message(*message_index)};
}

Commitment OtGateBuilder::commit_bit(Side receiver, Bit bit) {
  const OtIndex ot_index = start_ot(receiver);
  open_choice(ot_index, bit);
  return {ot_index, bit};
}

Bit OtGateBuilder::multiply_bit(const Commitment& commitment, Bit factor) {
  const Side receiver = get_receiver(commitment.ot_index);
  // The reply is in the flight after the opening, also if this is the level's first product.
  const Bit opening = read_opening(commitment.ot_index);
  const auto [first_pad, second_pad] = draw_pads(commitment.ot_index, 1, false);
  const Bit pad_0{&circuit_, first_pad};
  const Bit pad_1{&circuit_, second_pad};
  if (side_ == receiver) {
    const Bit correction{&circuit_, read_message(send_message(1 - receiver, {}, 1, false))};
    return multiply_and_add(commitment.bit, correction, pad_0);
  }
  mask_edges_.emplace_back(first_pad.node_index, factor.operand.node_index);
  mask_edges_.emplace_back(second_pad.node_index, factor.operand.node_index);
  read_message(send_message(side_, (factor ^ pad_0 ^ pad_1).operand, 1, false));
  return select_bit(opening, pad_1, pad_0);
}

Word OtGateBuilder::multiply_word(const Commitment& commitment, Word factor, unsigned bit_count) {
  const Bit opening = read_opening(commitment.ot_index);
  return share_product(send_correction(commitment.ot_index, factor, bit_count), opening);
}

Correction OtGateBuilder::send_correction(std::span<const OtIndex> ot_indexes, std::span<const OtIndex> selectors,
                                          Word factor, unsigned bit_count, std::optional<Bit> bit_factor) {
  const Side receiver = get_receiver(ot_indexes[0]);
  std::vector<Operand> plaintexts{factor.operand};
  if (factor.high) {
    plaintexts.push_back(*factor.high);
  }
  if (bit_factor) {
    plaintexts.push_back(bit_factor->operand);
  }
  std::vector<Bit> choices;
  std::array<std::vector<Word>, 2> pads;
  for (const OtIndex ot_index : ot_indexes) {
    TWINFER_CHECK(get_receiver(ot_index) == receiver);
    choices.push_back(get_choice(ot_index));
    const std::array<Word, 2> words = draw_word_pads(ot_index, bit_count + (bit_factor ? 1 : 0), plaintexts);
    pads[0].push_back(words[0]);
    pads[1].push_back(words[1]);
  }
  Correction correction{receiver,
                        messages_.size(),
                        count_halves(bit_count),
                        select_by_openings(selectors, choices),
                        {select_by_openings(selectors, pads[0]), select_by_openings(selectors, pads[1])}};
  const Word masked_factor = factor + correction.pads[0] - correction.pads[1];
  for (unsigned offset = 0; offset < bit_count; offset += kPadWordBits) {
    send_message(1 - receiver, get_half(masked_factor, offset / kPadWordBits).operand,
                 std::min(bit_count - offset, kPadWordBits), true);
  }
  if (bit_factor) {
    const auto extract_bit_pad = [bit_count](Word pad) { return extract_plane(pad, bit_count); };
    std::ranges::transform(correction.pads, correction.bit_pads.begin(), extract_bit_pad);
    correction.bit_message_index =
        send_message(1 - receiver, (*bit_factor ^ correction.bit_pads[0] ^ correction.bit_pads[1]).operand, 1, false);
  }
  return correction;
}

Correction OtGateBuilder::send_bit_correction(OtIndex ot_index, Bit factor) {
  Correction correction{.receiver = get_receiver(ot_index), .choice = get_choice(ot_index)};
  std::ranges::transform(draw_pads(ot_index, 1, false), correction.bit_pads.begin(), [&](const Operand& pad) {
    if (side_ != correction.receiver) {
      mask_edges_.emplace_back(pad.node_index, factor.operand.node_index);
    }
    return Bit{&circuit_, pad};
  });
  correction.bit_message_index = send_message(
      1 - correction.receiver, (factor ^ correction.bit_pads[0] ^ correction.bit_pads[1]).operand, 1, false);
  return correction;
}

Bit OtGateBuilder::share_bit_product(const Correction& correction, Bit opening) {
  TWINFER_CHECK(correction.bit_message_index.has_value());
  const Bit bit{&circuit_, read_message(*correction.bit_message_index)};
  const auto& [pad_0, pad_1] = correction.bit_pads;
  return side_ == correction.receiver ? multiply_and_add(opening ^ correction.choice, bit, pad_0)
                                      : select_bit(opening, pad_1, pad_0);
}

Word OtGateBuilder::share_product(const Correction& correction, Bit opening) {
  Word word{&circuit_, read_message(correction.message_index)};
  if (correction.half_count > 1) {
    word.high = read_message(correction.message_index + 1);
  }
  const auto& [pad_0, pad_1] = correction.pads;
  if (side_ == correction.receiver) {
    return select_word(opening, -pad_0, pad_0) + (opening ^ correction.choice) * word;
  }
  return select_word(opening, pad_1, -pad_0);
}

Bit OtGateBuilder::select_by_openings(std::span<const OtIndex> selectors, std::vector<Bit> values) {
  return select_value(*this, selectors, std::move(values), select_bit);
}

Word OtGateBuilder::select_by_openings(std::span<const OtIndex> selectors, std::vector<Word> values) {
  return select_value(*this, selectors, std::move(values), select_word);
}

OtGateCost OtGateBuilder::get_cost() const {
  // Every flight has a round that consumes it.
  TWINFER_CHECK(cost_.bits_per_flight.size() == std::ranges::max(round_indexes_));
  return cost_;
}

Status OtGateBuilder::check_masks() const {
  if (cost_.max_pad_bits > kMaxPadBits) {
    return make_error(ErrorCode::kInvalidArgument, "an OT needs {} pad bits, but the limit is {}", cost_.max_pad_bits,
                      kMaxPadBits);
  }
  const std::vector<Circuit::Node>& nodes = circuit_.get_nodes();
  std::vector<NodeList> dependencies(nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) {
    for (const Operand& operand : nodes[index].operands) {
      dependencies[index].push_back(operand.node_index);
    }
  }
  for (const auto& [mask, plaintext] : mask_edges_) {
    dependencies[mask].push_back(plaintext);
  }
  if (!is_acyclic(dependencies)) {
    return make_error(ErrorCode::kInvalidArgument, "a plaintext of side {} depends on its own mask", side_);
  }
  return {};
}

OtGateProgram OtGateBuilder::compile_program(Word output_share) {
  TWINFER_CHECK(check_masks().is_ok());
  for (size_t index = 0; index < count_halves(rings_.output_bits); ++index) {
    circuit_.record_word(describe_access(Opcode::kStore, kValuesPort, index * kPlanesPerWord),
                         {get_half(output_share, index).operand});
  }
  if (range_bit_) {
    circuit_.record_instruction(describe_access(Opcode::kStore, kRangeBitPort, 0), {range_bit_->operand});
  }
  return {get_cost(),
          inputs_.size(),
          rings_,
          slots_,
          {messages_.begin(), messages_.end()},
          circuit_.compile_rounds(),
          range_bit_.has_value()};
}

std::shared_ptr<const OtGate> build_ot_gate(const OtGateDescription& description, size_t input_count,
                                            const GateRings& rings) {
  BySide<OtGateProgram> programs;
  for (Side side = 0; side < 2; ++side) {
    OtGateBuilder builder(side, input_count, rings);
    programs[side] = builder.compile_program(description(builder));
  }
  return std::make_shared<const OtGate>(std::move(programs));
}

OtGateCost count_ot_gate_cost(const OtGateDescription& description, size_t input_count) {
  OtGateBuilder builder(0, input_count, {}, CircuitKind::kUnrecorded);
  description(builder);
  return builder.get_cost();
}

}  // namespace twinfer::protocol
