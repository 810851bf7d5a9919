#include "protocol/steps/local_steps.h"

#include "ring/elementwise.h"

namespace twinfer::protocol {

namespace {

template <ring::RingWord Word>
Tensor copy_words(PlanBuilder& builder, const Expression& expression) {
  const size_t word_count = get_padded_element_count(expression.shape);
  const size_t block_count = count_blocks(word_count);
  const BufferIndex output = builder.add_party_buffer(word_count);
  const StageIndex stage = builder.add_stage(
      {.name = "sum", .unit_count = block_count, .dependencies = list_dependencies(expression)},
      {append_items(list_share_buffers(expression), {output}),
       [=](PartyState& state, ring::Range blocks, Bytes, MutableBytes) {
         visit_pieces(blocks, [&](ring::Range piece, ring::Range) {
           evaluate_share(expression, state.tensors, state.role == kRole1, piece,
                          state.tensors.get_blocks<Word>(output, piece));
           state.tensors.get_tensor_checksum(output).add_values(state.tensors.get_blocks<Word>(output, piece));
         });
       }});
  Tensor tensor = create_block_tensor(expression.shape, output, stage);
  if (has_offset(expression)) {
    const BufferIndex offset = builder.add_dealer_buffer(word_count);
    builder.add_dealer_action(
        {append_items(list_offset_buffers(expression), {offset}), 0, [=](DealerState& state, MutableBytes) {
           evaluate_offset(expression, state.tensors, {0, block_count}, state.tensors.get_buffer<Word>(offset));
           state.tensors.get_tensor_checksum(offset).add_values(state.tensors.get_buffer<Word>(offset));
         }});
    tensor.offset_buffer = offset;
  }
  return tensor;
}

template <ring::RingWord Word>
Tensor share_offset_words(PlanBuilder& builder, const Expression& expression, unsigned ring_bits) {
  const size_t word_count = get_padded_element_count(expression.shape);
  const ring::StreamId stream{builder.allocate_gate_index(), 0};
  const auto deal_piece = [=](DealerState& state, ring::Range piece, MutableBytes output) {
    BasicPieceWords<Word> offset;
    BasicPieceWords<Word> seeded_share;
    evaluate_offset(expression, state.tensors, piece, offset.get_blocks(piece));
    state.seeded_prg.fill_words(stream, get_block_elements(piece).begin, seeded_share.get_blocks(piece));
    ring::multiply_add(seeded_share.get_blocks(piece), ~Word{0}, offset.get_blocks(piece));
    ring::pack_bits(offset.get_blocks(piece), ring_bits, output);
  };
  const Material corrections =
      builder.add_corrections(count_blocks(word_count), ring_bits, list_offset_buffers(expression), deal_piece);

  const BufferIndex output = builder.add_party_buffer(word_count);
  const auto run_blocks = [=](PartyState& state, ring::Range blocks, Bytes, MutableBytes) {
    visit_pieces(blocks, [&](ring::Range piece, ring::Range) {
      BasicPieceWords<Word> offset_share;
      if (state.role == kRole1) {
        take_words(state, corrections, piece, ring_bits, offset_share.get_blocks(piece));
      } else {
        state.prg.fill_words(stream, get_block_elements(piece).begin, offset_share.get_blocks(piece));
      }
      const std::span<Word> share = state.tensors.get_blocks<Word>(output, piece);
      evaluate_share(expression, state.tensors, state.role == kRole1, piece, share);
      ring::multiply_add(offset_share.get_blocks(piece), 1, share);
      state.tensors.get_tensor_checksum(output).add_values(share);
    });
  };
  const StageIndex stage = builder.add_stage(
      {.name = "add C", .unit_count = count_blocks(word_count), .dependencies = list_dependencies(expression)},
      {append_items(list_share_buffers(expression), {output}), run_blocks});
  return create_block_tensor(expression.shape, output, stage);
}

template <ring::RingWord Word>
Tensor load_constant_words(PlanBuilder& builder, model::TensorIndex node_index, const ring::Shape& shape) {
  const BufferIndex output = builder.add_party_buffer(get_padded_element_count(shape));
  const auto run_blocks = [=](PartyState& state, ring::Range blocks, Bytes, MutableBytes) {
    const model::NodeParameters& values = state.model.get_shares()[node_index];
    const std::span<Word> share = state.tensors.get_buffer<Word>(output);
    const ring::Range elements = get_block_elements(blocks);
    for (size_t index = elements.begin; index < elements.end; ++index) {
      share[index] = static_cast<Word>(model::join_words(values.bias, values.high_bias, index % values.bias.size()));
    }
    state.tensors.get_tensor_checksum(output).add_values(state.tensors.get_blocks<Word>(output, blocks));
  };
  const StageIndex stage = builder.add_stage(
      {.name = "constant", .unit_count = count_blocks(shape.get_element_count())}, {{output}, run_blocks});
  return create_block_tensor(shape, output, stage);
}

Tensor copy_expression(PlanBuilder& builder, const Expression& expression) {
  return visit_word_type(builder.get_word_bits(),
                         [&]<typename Word>(Word) { return copy_words<Word>(builder, expression); });
}

}  // namespace

Tensor store_expression(PlanBuilder& builder, const Expression& expression) {
  const Tensor* tensor = find_plain_tensor(expression);
  return tensor != nullptr ? *tensor : copy_expression(builder, expression);
}

Tensor store_output(PlanBuilder& builder, const Expression& expression, unsigned ring_bits) {
  return builder.get_mode() == Mode::kDealer ? share_offset(builder, expression, ring_bits)
                                             : copy_expression(builder, expression);
}

Tensor share_offset(PlanBuilder& builder, const Expression& expression, unsigned ring_bits) {
  return visit_word_type(builder.get_word_bits(),
                         [&]<typename Word>(Word) { return share_offset_words<Word>(builder, expression, ring_bits); });
}

Tensor load_constant(PlanBuilder& builder, model::TensorIndex node_index, const ring::Shape& shape) {
  return visit_word_type(builder.get_word_bits(),
                         [&]<typename Word>(Word) { return load_constant_words<Word>(builder, node_index, shape); });
}

}  // namespace twinfer::protocol
