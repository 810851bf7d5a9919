#include "protocol/steps/gate_step.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "protocol/ot_gates/dealt_pads.h"
#include "protocol/ot_gates/halves.h"
#include "protocol/steps/local_steps.h"
#include "ring/elementwise.h"

namespace twinfer::protocol {
namespace {

constexpr size_t kMaxInputCount = 2;
// The dealt pads that a party expands at once.
constexpr size_t kMaxExpandedPadBytes = size_t{256} << 10;

template <ring::RingWord Word>
using InputWords = std::array<Word, kMaxInputCount * kMaxPieceBlockCount * ring::kBlockElementCount>;

struct alignas(64) RangeBitPlanes {
  std::array<uint8_t, kMaxPieceBlockCount * kPlaneBytes> bytes;

  MutableBytes get_blocks(ring::Range piece) { return std::span(bytes).first(piece.get_size() * kPlaneBytes); }
};

// What the gates of both modes have in common.
struct GateStep {
  GateStep(PlanBuilder& builder, std::vector<Expression> gate_inputs, size_t state_bytes_per_block)
      : gate_index(builder.allocate_gate_index()), inputs(std::move(gate_inputs)) {
    TWINFER_CHECK(!inputs.empty() && inputs.size() <= kMaxInputCount);
    state_buffer = builder.add_party_buffer(get_block_count() * state_bytes_per_block / (builder.get_word_bits() / 8));
    output_buffer = builder.add_party_buffer(get_padded_element_count(inputs[0].shape));
  }

  size_t get_block_count() const { return count_blocks(inputs[0].shape.get_element_count()); }
  MutableBytes get_gate_state(PartyState& state) const { return state.tensors.get_bytes(state_buffer); }

  // Records what the last round of `piece` has written. `range_bits` may be empty.
  template <ring::RingWord Word>
  void finish_piece(PartyState& state, ring::Range piece, Bytes range_bits) const {
    state.tensors.get_tensor_checksum(output_buffer).add_values(state.tensors.get_blocks<Word>(output_buffer, piece));
    if (!range_bits.empty()) {
      state.range_sum.add_planes(gate_index, piece, inputs[0].shape.get_element_count(), range_bits);
    }
  }

  std::vector<Dependency> list_input_dependencies() const {
    std::vector<Dependency> dependencies;
    for (const Expression& input : inputs) {
      dependencies = append_items(std::move(dependencies), list_dependencies(input));
    }
    return dependencies;
  }

  uint64_t compute_checksum() const {
    uint64_t checksum = compute_object_checksum(*this) + ring::compute_array_checksum(inputs);
    for (const Expression& input : inputs) {
      checksum += compute_term_checksum(input);
    }
    return checksum;
  }

  uint32_t gate_index = 0;
  std::vector<Expression> inputs;
  std::optional<ProductRecord> products;
  Material material;
  BufferIndex state_buffer = 0;
  BufferIndex output_buffer = 0;
};

struct Round {
  ByRole<size_t> message_bytes_per_block{};
  bool reads_inputs = false;
  bool writes_output = false;
  decltype(StageAction::run) run;
};

Tensor add_rounds(PlanBuilder& builder, std::string_view name, const GateStep& step, const std::vector<Round>& rounds) {
  StageIndex previous_stage = 0;
  for (uint32_t round_index = 0; round_index < rounds.size(); ++round_index) {
    const Round& round = rounds[round_index];
    Stage stage{.name = fmt::format("{} round {}", name, round_index),
                .unit_count = step.get_block_count(),
                .message_bytes_per_unit = round.message_bytes_per_block,
                .gate_index = step.gate_index,
                .flight_index = round_index};
    if (round_index == 0) {
      stage.dependencies = step.list_input_dependencies();
    } else {
      stage.dependencies = {create_unit_dependency(previous_stage)};
      stage.received_stage = previous_stage;
    }
    std::vector<BufferIndex> buffers{step.state_buffer};
    for (size_t index = 0; round.reads_inputs && index < step.inputs.size(); ++index) {
      buffers = append_items(std::move(buffers), list_share_buffers(step.inputs[index]));
    }
    if (round.writes_output) {
      buffers.push_back(step.output_buffer);
    }
    previous_stage = builder.add_stage(std::move(stage), {std::move(buffers), round.run});
  }
  return create_block_tensor(step.inputs[0].shape, step.output_buffer, previous_stage);
}

// Interleaves the inputs' blocks in `words`, through `evaluate(input, blocks, output)`.
template <ring::RingWord Word, typename Evaluate>
std::span<const Word> interleave_inputs(const GateStep& step, ring::Range piece, InputWords<Word>& words,
                                        const Evaluate& evaluate) {
  const size_t run_block_count = step.inputs.size() == 1 ? piece.get_size() : 1;
  const size_t run_word_count = run_block_count * ring::kBlockElementCount;
  size_t word_count = 0;
  for (size_t block = piece.begin; block < piece.end; block += run_block_count) {
    for (const Expression& input : step.inputs) {
      evaluate(input, ring::Range{block, block + run_block_count},
               std::span(words).subspan(word_count, run_word_count));
      word_count += run_word_count;
    }
  }
  return std::span(words).first(word_count);
}

// Each block of the input plus C_i, followed by that block's guard bits.
template <ring::RingWord Word>
std::span<const Word> evaluate_guarded_input(const Expression& input, const ProductRecord& products, PartyState& state,
                                             ring::Range piece, InputWords<Word>& words) {
  TWINFER_CHECK(products.guard_bits.has_value());
  BasicPieceWords<Word> input_words;
  const std::span<Word> input_share = input_words.get_blocks(piece);
  evaluate_share(input, state.tensors, state.role == kRole1, piece, input_share);
  const auto select_block = [](std::span<Word> blocks, size_t index) {
    return select_units(blocks, {index, index + 1}, ring::kBlockElementCount);
  };
  for (size_t index = 0; index < piece.get_size(); ++index) {
    const ring::Range block{piece.begin + index, piece.begin + index + 1};
    take_words(state, products.share, block, products.ring_bits, select_block(words, 2 * index));
    ring::multiply_add(select_block(input_share, index), 1, select_block(words, 2 * index));
    take_words(state, *products.guard_bits, block, 1, select_block(words, 2 * index + 1));
  }
  return std::span(words).first(2 * input_share.size());
}

// Returns the inputs' blocks, interleaved. They are in `words` unless they are stored in that order.
template <ring::RingWord Word>
std::span<const Word> evaluate_inputs(const GateStep& step, PartyState& state, ring::Range piece,
                                      InputWords<Word>& words) {
  if (step.products) {
    return evaluate_guarded_input(step.inputs[0], *step.products, state, piece, words);
  }
  if (const Tensor* tensor = find_plain_tensor(step.inputs[0]); tensor != nullptr && step.inputs.size() == 1) {
    return state.tensors.get_blocks<Word>(tensor->share_buffer, piece);
  }
  return interleave_inputs(step, piece, words,
                           [&](const Expression& input, ring::Range blocks, std::span<Word> output) {
                             evaluate_share(input, state.tensors, state.role == kRole1, blocks, output);
                           });
}

Material deal_gate(PlanBuilder& builder, const GateStep& step, const std::shared_ptr<const Gate>& gate,
                   std::optional<BufferIndex> output_offset_buffer) {
  std::vector<BufferIndex> buffers;
  for (const Expression& input : step.inputs) {
    buffers = append_items(std::move(buffers), list_offset_buffers(input));
  }
  const auto deal_piece = [=, is_offset = !buffers.empty()](DealerState& state, ring::Range piece,
                                                            MutableBytes output) {
    DealerTile tile{step.gate_index, piece, &state.seeded_prg, &state.corrected_prg, {}, output};
    alignas(64) InputWords<uint32_t> offset_words;
    if (is_offset) {
      tile.input_offset = interleave_inputs(
          step, piece, offset_words, [&](const Expression& input, ring::Range blocks, std::span<uint32_t> words) {
            evaluate_offset(input, state.tensors, blocks, words);
          });
    }
    if (output_offset_buffer) {
      tile.output_offset = state.tensors.get_blocks<uint32_t>(*output_offset_buffer, piece);
    }
    gate->deal_tile(tile);
    if (output_offset_buffer) {
      state.tensors.get_tensor_checksum(*output_offset_buffer).add_values(tile.output_offset);
    }
  };
  if (output_offset_buffer) {
    buffers.push_back(*output_offset_buffer);
  }
  return builder.add_corrections(step.get_block_count(), gate->get_cost().dealer_bits, buffers, deal_piece);
}

size_t get_message_bytes_per_block(const Gate& gate, size_t round_index) {
  const std::vector<unsigned>& flight_bits = gate.get_cost().online_bits_per_flight;
  return round_index < flight_bits.size() ? flight_bits[round_index] * ring::kBlockBytesPerBit : 0;
}

void run_round(const GateStep& step, const Gate& gate, size_t round_index, PartyState& state, ring::Range blocks,
               Bytes received, MutableBytes message) {
  const bool is_last_round = round_index == gate.get_cost().online_bits_per_flight.size();
  visit_pieces(blocks, [&](ring::Range piece, ring::Range relative_piece) {
    PartyTile tile{step.gate_index,
                   piece,
                   &state.prg,
                   state.role == kRole1,
                   state.chunks.get_piece(step.material, piece),
                   select_units(step.get_gate_state(state), piece, gate.get_state_bytes_per_block())};
    alignas(64) InputWords<uint32_t> input_words;
    if (round_index > 0) {
      tile.received = select_units(received, relative_piece, get_message_bytes_per_block(gate, round_index - 1));
    } else {
      tile.input = evaluate_inputs(step, state, piece, input_words);
    }
    RangeBitPlanes range_bits;
    if (is_last_round) {
      tile.output = state.tensors.get_blocks<uint32_t>(step.output_buffer, piece);
      tile.range_bits = gate.has_range_bit() ? range_bits.get_blocks(piece) : MutableBytes();
    } else {
      tile.message = select_units(message, relative_piece, get_message_bytes_per_block(gate, round_index));
    }
    state.tensors.update_gate_state(step.state_buffer, tile.state, round_index == 0, is_last_round,
                                    [&] { gate.evaluate_round(round_index, tile); });
    if (is_last_round) {
      state.chunks.consume_piece(step.material, piece);
      step.finish_piece<uint32_t>(state, piece, tile.range_bits);
    }
  });
}

// One piece of a round of an OtGate. `tile` lacks its input and its outputs.
template <ring::RingWord Word>
void run_ot_piece(const GateStep& step, const OtGate& gate, Side side, size_t round_index, PartyState& state,
                  ring::Range piece, OtGateTile tile) {
  constexpr bool kHasWideWords = ring::kWordBits < Word >> 32;
  alignas(64) InputWords<Word> input_words;
  PieceHalves input_halves;
  PieceHalves output_halves;
  if (round_index == side) {
    if constexpr (kHasWideWords) {
      const std::span<uint32_t> halves = input_halves.get_blocks(piece, gate.count_input_halves());
      split_words(evaluate_inputs(step, state, piece, input_words), halves);
      tile.input = halves;
    } else {
      tile.input = evaluate_inputs(step, state, piece, input_words);
    }
  }
  const bool is_last_round = round_index == gate.get_last_round_index(side);
  RangeBitPlanes range_bits;
  if (is_last_round) {
    if constexpr (kHasWideWords) {
      tile.output = output_halves.get_blocks(piece, gate.count_output_halves());
    } else {
      tile.output = state.tensors.get_blocks<Word>(step.output_buffer, piece);
    }
    tile.range_bits = gate.has_range_bit() ? range_bits.get_blocks(piece) : MutableBytes();
  }
  state.tensors.update_gate_state(step.state_buffer, tile.state, round_index == side, is_last_round,
                                  [&] { gate.evaluate_round(side, round_index, tile); });
  if (is_last_round) {
    if constexpr (kHasWideWords) {
      join_halves(tile.output, state.tensors.get_blocks<Word>(step.output_buffer, piece));
    }
    step.finish_piece<Word>(state, piece, tile.range_bits);
  }
}

// With `dealt`, the record's material holds only the dealer's corrections.
template <ring::RingWord Word>
void run_ot_round(const GateStep& step, const PadRecord& record, const std::optional<DealtPads>& dealt,
                  size_t round_index, PartyState& state, ring::Range blocks, Bytes received, MutableBytes message) {
  const OtGate& gate = *record.gate;
  const Side side = record.get_side(state.role);
  if (!gate.has_round(side, round_index)) {
    return;
  }
  const size_t pad_bytes = gate.get_pad_bytes_per_block(side);
  const size_t piece_block_count =
      std::min(record.pads.get_piece_block_count(),
               dealt ? std::bit_floor(std::max<size_t>(kMaxExpandedPadBytes / pad_bytes, 1)) : SIZE_MAX);
  Buffer expanded_pads(dealt ? piece_block_count * pad_bytes : 0);
  const auto run_piece = [&](ring::Range piece, ring::Range relative_piece) {
    OtGateTile tile =
        gate.select_tile(side, round_index, piece, relative_piece, step.get_gate_state(state), received, message);
    tile.pads = state.chunks.get_piece(record.pads, piece);
    if (dealt) {
      const MutableBytes pads = MutableBytes(expanded_pads).first(piece.get_size() * pad_bytes);
      dealt->expand_pads(side, state.prg, piece, tile.pads, pads);
      tile.pads = pads;
    }
    run_ot_piece<Word>(step, gate, side, round_index, state, piece, tile);
    if (round_index == gate.get_last_round_index(side)) {
      state.chunks.consume_piece(record.pads, piece);
    }
  };
  visit_pieces(blocks, run_piece, piece_block_count);
}

// An OtGate reads only the parties' shares.
std::vector<Expression> share_offsets(PlanBuilder& builder, std::vector<Expression> inputs, unsigned ring_bits) {
  for (Expression& input : inputs) {
    if (has_offset(input)) {
      input = create_expression(share_offset(builder, input, ring_bits));
    }
  }
  return inputs;
}

}  // namespace

Expression apply_gate(PlanBuilder& builder, std::string_view name, std::shared_ptr<const Gate> gate,
                      const std::vector<Expression>& inputs) {
  const auto step = std::make_shared<GateStep>(builder, inputs, gate->get_state_bytes_per_block());
  std::optional<BufferIndex> output_offset_buffer;
  if (gate->has_output_offset()) {
    output_offset_buffer = builder.add_dealer_buffer(get_padded_element_count(inputs[0].shape));
  }
  builder.add_gate(*gate, inputs);
  builder.add_table([step, gate] { return step->compute_checksum() + gate->compute_checksum(); });
  step->material = deal_gate(builder, *step, gate, output_offset_buffer);

  std::vector<Round> rounds(gate->get_cost().online_bits_per_flight.size() + 1);
  for (size_t index = 0; index < rounds.size(); ++index) {
    rounds[index].message_bytes_per_block.fill(get_message_bytes_per_block(*gate, index));
    rounds[index].run = [=](PartyState& state, ring::Range blocks, Bytes received, MutableBytes message) {
      run_round(*step, *gate, index, state, blocks, received, message);
    };
  }
  rounds.front().reads_inputs = true;
  rounds.back().writes_output = true;
  Tensor output = add_rounds(builder, name, *step, rounds);
  output.offset_buffer = output_offset_buffer;
  return create_expression(output);
}

Expression apply_gate(PlanBuilder& builder, std::string_view name, std::shared_ptr<const OtGate> gate,
                      const std::vector<Expression>& inputs, const std::optional<ProductRecord>& products) {
  const auto step =
      std::make_shared<GateStep>(builder, share_offsets(builder, inputs, gate->get_rings().input_bits),
                                 std::max(gate->get_state_bytes_per_block(0), gate->get_state_bytes_per_block(1)));
  step->products = products;
  builder.add_table([step] { return step->compute_checksum(); });
  const ByRole<uint32_t> depths = builder.get_flight_depths(step->list_input_dependencies());
  PadRecord record{gate, depths[kRole1] < depths[kRole0] ? kRole1 : kRole0};
  std::optional<DealtPads> dealt;
  if (builder.get_mode() == Mode::kPair) {
    record = builder.add_pads(gate, record.first_role, step->get_block_count());
  } else {
    dealt.emplace(DealtPads{*gate, step->gate_index, record.get_side(kRole1)});
    builder.add_gate(*gate);
    builder.add_table(gate);
    record.pads =
        builder.add_corrections(step->get_block_count(), dealt->count_correction_bits(), {},
                                [pads = *dealt](DealerState& state, ring::Range piece, MutableBytes corrections) {
                                  pads.deal_corrections(state.seeded_prg, state.corrected_prg, piece, corrections);
                                });
  }

  const auto run = visit_word_type(builder.get_word_bits(), []<typename Word>(Word) { return &run_ot_round<Word>; });
  std::vector<Round> rounds(gate->get_round_count());
  for (size_t index = 0; index < rounds.size(); ++index) {
    rounds[index].message_bytes_per_block = record.get_message_bytes_per_block(index);
    rounds[index].run = [=](PartyState& state, ring::Range blocks, Bytes received, MutableBytes message) {
      run(*step, record, dealt, index, state, blocks, received, message);
    };
  }
  for (Side side = 0; side < 2; ++side) {
    rounds[side].reads_inputs = true;
    rounds[gate->get_last_round_index(side)].writes_output = true;
  }
  return create_expression(add_rounds(builder, name, *step, rounds));
}

}  // namespace twinfer::protocol
