#include "protocol/steps/convolution_step.h"

#include <algorithm>

#include "protocol/steps/local_steps.h"
#include "ring/elementwise.h"

namespace twinfer::protocol {
namespace {

using Regions = std::shared_ptr<const std::vector<ring::OutputRegion>>;

BufferIndex deal_input_mask(PlanBuilder& builder, ring::StreamId stream, size_t word_count) {
  const BufferIndex mask = builder.add_dealer_buffer(word_count);
  builder.add_dealer_action({{mask}, 0, [=](DealerState& state, MutableBytes) {
                               visit_pieces({0, count_blocks(word_count)}, [&](ring::Range piece, ring::Range) {
                                 const size_t word_offset = get_block_elements(piece).begin;
                                 const std::span<uint32_t> sum = state.tensors.get_blocks(mask, piece);
                                 PieceWords share;
                                 state.seeded_prg.fill_words(stream, word_offset, sum);
                                 state.corrected_prg.fill_words(stream, word_offset, share.get_blocks(piece));
                                 ring::multiply_add(share.get_blocks(piece), 1, sum);
                               });
                             }});
  return mask;
}

BufferIndex deal_product(PlanBuilder& builder, const ring::Shape& shape, uint32_t layer_index, BufferIndex mask) {
  const BufferIndex product = builder.add_dealer_buffer(get_padded_element_count(shape));
  builder.add_dealer_action({{mask, product}, 0, [=](DealerState& state, MutableBytes) {
                               const std::span<uint32_t> output = state.tensors.get_buffer(product);
                               std::ranges::fill(output, 0);
                               state.weight_mask.get_layer(layer_index)
                                   .accumulate_region(state.tensors.get_buffer(mask), output,
                                                      {{0, shape.height}, {0, shape.channel_count}});
                             }});
  return product;
}

Dependency create_window_dependency(const ring::ConvolutionShape& shape, const Regions& regions, const Tensor& input) {
  return {*input.producer, [shape, regions, input](ring::Range units) {
            ring::Range output_rows = (*regions)[units.begin].rows;
            for (size_t unit = units.begin; unit < units.end; ++unit) {
              output_rows.end = std::max(output_rows.end, (*regions)[unit].rows.end);
            }
            const ring::Range rows = ring::get_input_rows(shape.window.rows, shape.input.height, output_rows);
            return rows.begin < rows.end ? input.get_producing_units(get_row_elements(shape.input, rows))
                                         : ring::Range{};
          }};
}

ring::Range find_regions(const std::vector<ring::OutputRegion>& regions, ring::Range rows) {
  ring::Range units{regions.size(), 0};
  for (size_t unit = 0; unit < regions.size() && regions[unit].rows.begin < rows.end; ++unit) {
    if (regions[unit].rows.end > rows.begin) {
      units = {std::min(units.begin, unit), unit + 1};
    }
  }
  return units;
}

void write_bias(const RingArray& bias, const ring::Shape& shape, const ring::OutputRegion& region,
                std::span<uint32_t> output) {
  for (size_t pixel = region.rows.begin * shape.width; pixel < region.rows.end * shape.width; ++pixel) {
    std::copy(bias.begin() + region.channels.begin, bias.begin() + region.channels.end,
              &output[pixel * shape.channel_count + region.channels.begin]);
  }
}

}  // namespace

OpenedInput open_input(PlanBuilder& builder, const Expression& expression, unsigned ring_bits) {
  // F * offset has no shares, so an offset cannot pass through a convolution.
  const Expression input =
      has_offset(expression) ? create_expression(share_offset(builder, expression, ring_bits)) : expression;
  const size_t word_count = get_padded_element_count(input.shape);
  const size_t bytes_per_block = ring_bits * ring::kBlockBytesPerBit;
  const ring::StreamId stream{builder.allocate_gate_index(), 0};
  const BufferIndex mask = builder.add_party_buffer(word_count);
  const BufferIndex opened = builder.add_party_buffer(word_count);

  const auto mask_blocks = [=](PartyState& state, ring::Range blocks, Bytes, MutableBytes message) {
    visit_pieces(blocks, [&](ring::Range piece, ring::Range relative_piece) {
      const std::span<uint32_t> mask_share = state.tensors.get_blocks(mask, piece);
      const std::span<uint32_t> masked_share = state.tensors.get_blocks(opened, piece);
      state.prg.fill_words(stream, get_block_elements(piece).begin, mask_share);
      evaluate_share(input, state.tensors, state.holds_corrections, piece, masked_share);
      ring::multiply_add(mask_share, ring::kMinusOne, masked_share);
      ring::pack_bits(masked_share, ring_bits, select_units(message, relative_piece, bytes_per_block));
    });
  };
  const StageIndex mask_stage =
      builder.add_stage({.name = "send E",
                         .unit_count = count_blocks(word_count),
                         .dependencies = list_dependencies(input),
                         .message_bytes_per_unit = bytes_per_block,
                         .gate_index = stream.gate_index},
                        {append_items(list_share_buffers(input), {mask, opened}), mask_blocks});

  const auto open_blocks = [=](PartyState& state, ring::Range blocks, Bytes received, MutableBytes) {
    visit_pieces(blocks, [&](ring::Range piece, ring::Range relative_piece) {
      PieceWords partner_share;
      ring::unpack_bits(select_units(received, relative_piece, bytes_per_block), ring_bits,
                        partner_share.get_blocks(piece));
      ring::multiply_add(partner_share.get_blocks(piece), 1, state.tensors.get_blocks(opened, piece));
    });
  };
  const StageIndex open_stage = builder.add_stage({.name = "open E",
                                                   .unit_count = count_blocks(word_count),
                                                   .dependencies = {create_unit_dependency(mask_stage)},
                                                   .gate_index = stream.gate_index,
                                                   .flight_index = 1,
                                                   .received_stage = mask_stage},
                                                  {{opened}, open_blocks});

  OpenedInput result{create_block_tensor(input.shape, mask, mask_stage),
                     create_block_tensor(input.shape, opened, open_stage)};
  result.mask.offset_buffer = deal_input_mask(builder, stream, word_count);
  return result;
}

OpenedInput concatenate_openings(PlanBuilder& builder, std::span<const OpenedInput> parts) {
  const auto concatenate_member = [&](Tensor OpenedInput::*member) {
    std::vector<Tensor> tensors(parts.size());
    std::ranges::transform(parts, tensors.begin(), member);
    return store_expression(builder, concatenate_tensors(tensors));
  };
  return {concatenate_member(&OpenedInput::mask), concatenate_member(&OpenedInput::opened)};
}

Tensor apply_convolution(PlanBuilder& builder, model::TensorIndex node_index, const OpenedInput& input,
                         unsigned ring_bits) {
  const ring::ConvolutionShape shape = model::get_convolution_shape(builder.get_program(), node_index);
  const auto regions = std::make_shared<const std::vector<ring::OutputRegion>>(ring::split_output(shape));
  const uint32_t layer_index = builder.add_weight_layer(ring_bits);
  const BufferIndex output = builder.add_party_buffer(get_padded_element_count(shape.output));
  const BufferIndex mask = input.mask.share_buffer;
  const BufferIndex opened = input.opened.share_buffer;

  const auto multiply_mask = [=](PartyState& state, ring::Range units, Bytes, MutableBytes) {
    const std::span<uint32_t> share = state.tensors.get_buffer(output);
    for (const ring::OutputRegion& region : select_units(std::span(*regions), units, 1)) {
      write_bias(state.model.get_shares()[node_index].bias, shape.output, region, share);
      state.weights.get_layer(layer_index).accumulate_region(state.tensors.get_buffer(mask), share, region);
    }
  };
  const StageIndex mask_stage =
      builder.add_stage({.name = "F * A",
                         .kind = StageKind::kConvolution,
                         .unit_count = regions->size(),
                         .dependencies = {create_window_dependency(shape, regions, input.mask)},
                         .weight_layer = layer_index},
                        {{mask, output}, multiply_mask});

  const auto multiply_opened = [=](PartyState& state, ring::Range units, Bytes, MutableBytes) {
    for (const ring::OutputRegion& region : select_units(std::span(*regions), units, 1)) {
      state.model.get_layer(layer_index)
          .accumulate_region(state.tensors.get_buffer(opened), state.tensors.get_buffer(output), region);
    }
  };
  const StageIndex product_stage = builder.add_stage(
      {.name = "W * E",
       .kind = StageKind::kConvolution,
       .unit_count = regions->size(),
       .dependencies = {create_unit_dependency(mask_stage), create_window_dependency(shape, regions, input.opened)}},
      {{opened, output}, multiply_opened});

  return {shape.output, output, deal_product(builder, shape.output, layer_index, *input.mask.offset_buffer),
          product_stage, [shape, regions](ring::Range elements) {
            return find_regions(*regions, get_element_rows(shape.output, elements));
          }};
}

}  // namespace twinfer::protocol
