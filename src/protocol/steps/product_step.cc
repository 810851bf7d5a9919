#include "protocol/steps/product_step.h"

#include "protocol/steps/local_steps.h"
#include "protocol/steps/product_triple.h"
#include "ring/elementwise.h"

namespace twinfer::protocol {
namespace {

// The stored tensors of one factor x, once the partner's message has arrived.
struct OpenedFactor {
  Tensor share;     // x_i
  Tensor mask;      // A_i
  Tensor received;  // e_j
};

template <ring::RingWord Word>
OpenedFactor open_factor(PlanBuilder& builder, const Expression& expression, const Tensor& mask, unsigned ring_bits) {
  // A product with an offset has no shares.
  const Tensor share =
      has_offset(expression) ? share_offset(builder, expression, ring_bits) : store_expression(builder, expression);
  const size_t element_count = share.shape.get_element_count();
  const size_t bytes_per_block = ring_bits * ring::kBlockBytesPerBit;
  const ring::StreamId padding_stream{builder.allocate_gate_index(), 0};
  const auto send_blocks = [=](PartyState& state, ring::Range blocks, Bytes, MutableBytes message) {
    visit_pieces(blocks, [&](ring::Range piece, ring::Range relative_piece) {
      BasicPieceWords<Word> words;
      const std::span<Word> masked = words.get_blocks(piece);
      std::ranges::copy(state.tensors.get_blocks<Word>(share.share_buffer, piece), masked.begin());
      ring::subtract_in_ring(state.tensors.get_blocks<Word>(mask.share_buffer, piece), ring_bits, masked);
      // A stored mask ends with the tensor, and a gate's output has shares in its padding.
      if (const size_t padding_count = std::max(get_block_elements(piece).end, element_count) - element_count;
          padding_count > 0) {
        alignas(64) std::array<Word, ring::kBlockElementCount> padding;
        state.prg.fill_words(padding_stream, 0, std::span<Word>(padding));
        std::copy_n(padding.begin(), padding_count, masked.last(padding_count).begin());
      }
      ring::pack_bits(masked, ring_bits, select_units(message, relative_piece, bytes_per_block));
    });
  };
  const StageIndex send_stage =
      builder.add_stage({.name = "send factor",
                         .unit_count = count_blocks(element_count),
                         .dependencies = append_items(list_dependencies(create_expression(share)),
                                                      list_dependencies(create_expression(mask))),
                         .message_bytes_per_unit = {bytes_per_block, bytes_per_block},
                         .gate_index = padding_stream.gate_index},
                        {{share.share_buffer, mask.share_buffer}, send_blocks});

  const BufferIndex output = builder.add_party_buffer(get_padded_element_count(share.shape));
  const auto receive_blocks = [=](PartyState& state, ring::Range blocks, Bytes received, MutableBytes) {
    const std::span<Word> words = state.tensors.get_blocks<Word>(output, blocks);
    ring::unpack_bits(received, ring_bits, words);
    state.tensors.get_tensor_checksum(output).add_values(words);
  };
  const StageIndex receive_stage = builder.add_stage({.name = "receive factor",
                                                      .unit_count = count_blocks(element_count),
                                                      .dependencies = {create_unit_dependency(send_stage)},
                                                      .gate_index = padding_stream.gate_index,
                                                      .flight_index = 1,
                                                      .received_stage = send_stage},
                                                     {{output}, receive_blocks});
  return {share, mask, create_block_tensor(share.shape, output, receive_stage)};
}

Tensor store_sum(PlanBuilder& builder, const Tensor& first, const Tensor& second) {
  Expression sum = create_expression(first);
  add_expression(sum, create_expression(second), 1);
  return store_expression(builder, sum);
}

ring::Range get_output_elements(const model::ProductShape& shape, ring::Range blocks) {
  return {get_block_elements(blocks).begin, std::min(get_block_elements(blocks).end, shape.output.get_element_count())};
}

template <ring::RingWord Word>
Tensor multiply_factors(PlanBuilder& builder, const model::ProductShape& shape, const OpenedFactor& left,
                        const OpenedFactor& right) {
  const Tensor left_sum = store_sum(builder, left.share, left.received);
  // Each unit of these two stages follows the same unit of the factor's other tensors.
  const auto create_dependency = [&](const Tensor& tensor, auto* bound_elements) {
    return Dependency{*tensor.producer, [=](ring::Range blocks) {
                        return tensor.get_producing_units(bound_elements(shape, get_output_elements(shape, blocks)));
                      }};
  };
  const std::array operands = {left_sum.share_buffer, right.share.share_buffer, left.mask.share_buffer,
                               right.received.share_buffer};
  const BufferIndex output = builder.add_party_buffer(get_padded_element_count(shape.output));
  const auto multiply_blocks = [=](PartyState& state, ring::Range blocks, Bytes, MutableBytes) {
    visit_pieces(blocks, [&](ring::Range piece, ring::Range) {
      const std::span<Word> sums = state.tensors.get_blocks<Word>(output, piece);
      std::ranges::fill(sums, 0);
      for (const size_t index : {0, 2}) {
        model::accumulate_product<Word>(shape, state.tensors.get_buffer<Word>(operands[index]),
                                        state.tensors.get_buffer<Word>(operands[index + 1]),
                                        get_output_elements(shape, piece), sums);
      }
      state.tensors.get_tensor_checksum(output).add_values(sums);
    });
  };
  const StageIndex stage =
      builder.add_stage({.name = "multiply factors",
                         .unit_count = count_blocks(shape.output.get_element_count()),
                         .dependencies = {create_dependency(left_sum, model::bound_left_elements),
                                          create_dependency(right.received, model::bound_right_elements)}},
                        {append_items<BufferIndex>({operands.begin(), operands.end()}, {output}), multiply_blocks});
  return create_block_tensor(shape.output, output, stage);
}

}  // namespace

Expression apply_product(PlanBuilder& builder, const model::ProductShape& shape, std::span<const Expression> factors,
                         unsigned ring_bits) {
  const ProductTriple triple = add_product_triple(builder, shape, ring_bits);
  Tensor product = visit_word_type(builder.get_word_bits(), [&]<typename Word>(Word) {
    std::vector<OpenedFactor> opened;
    opened.reserve(factors.size());
    for (size_t index = 0; index < factors.size(); ++index) {
      opened.push_back(open_factor<Word>(builder, factors[index], triple.masks[index], ring_bits));
    }
    if (triple.lacks_own_products) {
      opened[1].received = store_sum(builder, opened[1].received, opened[1].mask);
    }
    return multiply_factors<Word>(builder, shape, opened.front(), opened.back());
  });
  product.offset_buffer = triple.offset_buffer;
  Expression result = create_expression(product);
  if (triple.share) {
    add_expression(result, create_expression(*triple.share), 1);
  }
  return result;
}

}  // namespace twinfer::protocol
