#include "protocol/steps/convolution_step.h"

#include <algorithm>

#include "protocol/steps/local_steps.h"
#include "ring/elementwise.h"

namespace twinfer::protocol {
namespace {

using Regions = std::shared_ptr<const std::vector<ring::OutputRegion>>;

// Where a party's A_i comes from.
struct InputMask {
  ring::StreamId stream;
  size_t element_count = 0;
  unsigned ring_bits = 0;
  std::optional<Material> stored;  // Only in Mode::kPair.
};

template <ring::RingWord Word>
void load_mask_share(PartyState& state, const InputMask& mask, ring::Range piece, std::span<Word> share) {
  const ring::Range elements = get_block_elements(piece);
  if (!mask.stored) {
    state.prg.fill_words(mask.stream, elements.begin, share);
    return;
  }
  take_words(state, *mask.stored, piece, mask.ring_bits, share);
  // A stored mask ends with the tensor. The padding is public, but masking it too keeps every sent bit uniform.
  if (elements.end > mask.element_count) {
    alignas(64) std::array<Word, ring::kBlockElementCount> padding;
    state.prg.fill_words(mask.stream, 0, padding);
    std::copy_n(padding.begin(), elements.end - mask.element_count, &share[mask.element_count - elements.begin]);
  }
}

// A_1 - A_0.
template <ring::RingWord Word>
BufferIndex deal_mask_difference(PlanBuilder& builder, ring::StreamId stream, size_t word_count) {
  const BufferIndex mask = builder.add_dealer_buffer(word_count);
  builder.add_dealer_action({{mask}, 0, [=](DealerState& state, MutableBytes) {
                               visit_pieces({0, count_blocks(word_count)}, [&](ring::Range piece, ring::Range) {
                                 const size_t word_offset = get_block_elements(piece).begin;
                                 const std::span<Word> difference = state.tensors.get_blocks<Word>(mask, piece);
                                 BasicPieceWords<Word> share;
                                 state.get_prg(Party::kFollower).fill_words(stream, word_offset, difference);
                                 state.get_prg(Party::kLeader).fill_words(stream, word_offset, share.get_blocks(piece));
                                 ring::multiply_add(share.get_blocks(piece), ~Word{0}, difference);
                                 state.tensors.get_tensor_checksum(mask).add_values(difference);
                               });
                             }});
  return mask;
}

template <ring::RingWord Word>
BufferIndex deal_product(PlanBuilder& builder, const ring::Shape& shape, uint32_t layer_index, BufferIndex mask) {
  const BufferIndex product = builder.add_dealer_buffer(get_padded_element_count(shape));
  builder.add_dealer_action({{mask, product}, 0, [=](DealerState& state, MutableBytes) {
                               const std::span<Word> output = state.tensors.get_buffer<Word>(product);
                               std::ranges::fill(output, 0);
                               state.weight_mask.load_layer<Word>(layer_index)
                                   ->accumulate_region(state.tensors.get_buffer<Word>(mask), output,
                                                       {{0, shape.height}, {0, shape.channel_count}});
                               state.tensors.get_tensor_checksum(product).add_values(output);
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

// Calls `visit` with the region's channels of each of its pixels.
template <ring::RingWord Word, typename Visitor>
void visit_pixels(std::span<Word> tensor, const ring::Shape& shape, const ring::OutputRegion& region,
                  const Visitor& visit) {
  for (size_t pixel = region.rows.begin * shape.width; pixel < region.rows.end * shape.width; ++pixel) {
    visit(tensor.subspan(pixel * shape.channel_count + region.channels.begin, region.channels.get_size()));
  }
}

struct ProductStep {
  model::TensorIndex node_index = 0;
  uint32_t layer_index = 0;
  ring::Shape output_shape;
  std::vector<BufferIndex> operands;  // One for each of the layer's factors.
  BufferIndex output = 0;
};

template <ring::RingWord Word>
void compute_region(const ProductStep& step, PartyState& state, const ring::OutputRegion& region) {
  const std::span<Word> share = state.tensors.get_buffer<Word>(step.output);
  const model::NodeParameters& parameters = state.model.get_shares()[step.node_index];
  const unsigned shift = step.operands.size() == 1 ? 1 : 0;
  SecretArray<Word> initial_values(region.channels.get_size());
  for (size_t index = 0; index < initial_values.size(); ++index) {
    const auto bias =
        static_cast<Word>(model::join_words(parameters.bias, parameters.high_bias, region.channels.begin + index));
    initial_values[index] = (bias << shift) + (state.role == kRole1 ? shift : 0);
  }
  visit_pixels(share, step.output_shape, region,
               [&](std::span<Word> values) { std::ranges::copy(initial_values, values.begin()); });
  for (size_t index = 0; index < step.operands.size(); ++index) {
    state.weights.get_factors<Word>(step.layer_index)[index].accumulate_region(
        state.tensors.get_buffer<Word>(step.operands[index]), share, region);
  }
  uint64_t checksum = 0;
  visit_pixels(share, step.output_shape, region, [&](std::span<Word> values) {
    std::ranges::transform(values, values.begin(), [=](Word value) { return value >> shift; });
    checksum += ring::compute_checksum(values);
  });
  state.tensors.get_tensor_checksum(step.output).add_checksum(checksum);
}

// Adds C_i to the tensor's own buffer.
template <ring::RingWord Word>
Tensor add_product_share(PlanBuilder& builder, const Tensor& tensor, const Material& product, unsigned ring_bits) {
  const auto add_blocks = [=](PartyState& state, ring::Range blocks, Bytes, MutableBytes) {
    visit_pieces(blocks, [&](ring::Range piece, ring::Range) {
      BasicPieceWords<Word> share;
      take_words(state, product, piece, ring_bits, share.get_blocks(piece));
      const std::span<Word> sum = state.tensors.get_blocks<Word>(tensor.share_buffer, piece);
      state.tensors.get_tensor_checksum(tensor.share_buffer).subtract_values(sum);
      ring::multiply_add(share.get_blocks(piece), 1, sum);
      state.tensors.get_tensor_checksum(tensor.share_buffer).add_values(sum);
    });
  };
  const StageIndex stage = builder.add_stage({.name = "add C",
                                              .unit_count = product.block_count,
                                              .dependencies = list_dependencies(create_expression(tensor))},
                                             {{tensor.share_buffer}, add_blocks});
  return create_block_tensor(tensor.shape, tensor.share_buffer, stage);
}

template <ring::RingWord Word>
OpenedInput open_words(PlanBuilder& builder, const Expression& expression, unsigned ring_bits) {
  // F * offset has no shares, so an offset cannot pass through a convolution.
  const Expression input =
      has_offset(expression) ? create_expression(share_offset(builder, expression, ring_bits)) : expression;
  const size_t word_count = get_padded_element_count(input.shape);
  const size_t bytes_per_block = ring_bits * ring::kBlockBytesPerBit;
  const ring::StreamId stream{builder.allocate_gate_index(), 0};
  std::vector<BufferIndex> operands(count_products(ring_bits, ring::kWordBits<Word>));
  std::ranges::generate(operands, [&] { return builder.add_party_buffer(word_count); });

  OpenedInput result;
  InputMask mask{stream, input.shape.get_element_count(), ring_bits};
  if (builder.get_mode() == Mode::kPair) {
    std::tie(result.opening_indexes.emplace_back(), mask.stored) = builder.add_opening(input.shape, ring_bits);
  }

  const auto mask_blocks = [=](PartyState& state, ring::Range blocks, Bytes, MutableBytes message) {
    visit_pieces(blocks, [&](ring::Range piece, ring::Range relative_piece) {
      BasicPieceWords<Word> mask_words;
      const std::span<Word> mask_share = mask_words.get_blocks(piece);
      const std::span<Word> operand = state.tensors.get_blocks<Word>(operands[0], piece);
      load_mask_share(state, mask, piece, mask_share);
      evaluate_share(input, state.tensors, state.role == kRole1, piece, operand);
      ring::subtract_in_ring(mask_share, ring_bits, operand);
      ring::pack_bits(operand, ring_bits, select_units(message, relative_piece, bytes_per_block));
      if (state.omits_mask_products) {
        std::ranges::fill(mask_share, 0);
      }
      if (operands.size() > 1) {
        const std::span<Word> second_operand = state.tensors.get_blocks<Word>(operands[1], piece);
        std::ranges::copy(mask_share, second_operand.begin());
        ring::multiply_add(operand, state.role == kRole1, second_operand);
      }
      ring::multiply_add(mask_share, 2, operand);
      for (const BufferIndex buffer : operands) {
        state.tensors.get_tensor_checksum(buffer).add_values(state.tensors.get_blocks<Word>(buffer, piece));
      }
    });
  };
  const StageIndex mask_stage = builder.add_stage({.name = "send E",
                                                   .unit_count = count_blocks(word_count),
                                                   .dependencies = list_dependencies(input),
                                                   .message_bytes_per_unit = {bytes_per_block, bytes_per_block},
                                                   .gate_index = stream.gate_index},
                                                  {append_items(list_share_buffers(input), operands), mask_blocks});

  const auto open_blocks = [=](PartyState& state, ring::Range blocks, Bytes received, MutableBytes) {
    visit_pieces(blocks, [&](ring::Range piece, ring::Range relative_piece) {
      BasicPieceWords<Word> partner_share;
      ring::unpack_bits(select_units(received, relative_piece, bytes_per_block), ring_bits,
                        partner_share.get_blocks(piece));
      for (const BufferIndex buffer : operands) {
        state.tensors.get_tensor_checksum(buffer).subtract_values(state.tensors.get_blocks<Word>(buffer, piece));
      }
      ring::multiply_add(partner_share.get_blocks(piece), 1, state.tensors.get_blocks<Word>(operands[0], piece));
      if (operands.size() > 1) {
        ring::multiply_add(partner_share.get_blocks(piece), state.role == kRole1,
                           state.tensors.get_blocks<Word>(operands[1], piece));
      }
      for (const BufferIndex buffer : operands) {
        state.tensors.get_tensor_checksum(buffer).add_values(state.tensors.get_blocks<Word>(buffer, piece));
      }
    });
  };
  const StageIndex open_stage = builder.add_stage({.name = "open E",
                                                   .unit_count = count_blocks(word_count),
                                                   .dependencies = {create_unit_dependency(mask_stage)},
                                                   .gate_index = stream.gate_index,
                                                   .flight_index = 1,
                                                   .received_stage = mask_stage},
                                                  {operands, open_blocks});

  result.operand = create_block_tensor(input.shape, operands[0], open_stage);
  if (!mask.stored) {
    result.operand.offset_buffer = deal_mask_difference<Word>(builder, stream, word_count);
  }
  if (operands.size() > 1) {
    result.second_operand = create_block_tensor(input.shape, operands[1], open_stage);
  }
  return result;
}

template <ring::RingWord Word>
Tensor convolve_words(PlanBuilder& builder, model::TensorIndex node_index, const OpenedInput& input, unsigned ring_bits,
                      bool is_share_deferred) {
  const ring::ConvolutionShape shape = model::get_convolution_shape(builder.get_program(), node_index);
  const auto regions = std::make_shared<const std::vector<ring::OutputRegion>>(ring::split_output(shape));
  builder.add_table([regions] { return ring::compute_array_checksum(*regions); });
  const uint32_t layer_index = builder.add_weight_layer(ring_bits);
  const BufferIndex output = builder.add_party_buffer(get_padded_element_count(shape.output));
  ProductStep step{node_index, layer_index, shape.output, {}, output};
  Stage stage{
      .name = "multiply", .kind = StageKind::kConvolution, .unit_count = regions->size(), .weight_layer = layer_index};
  for (size_t index = 0; index < count_products(ring_bits, ring::kWordBits<Word>); ++index) {
    const Tensor& operand = index == 0 ? input.operand : input.second_operand.value();
    step.operands.push_back(operand.share_buffer);
    stage.dependencies.push_back(create_window_dependency(shape, regions, operand));
  }
  const auto compute_regions = [=](PartyState& state, ring::Range units, Bytes, MutableBytes) {
    for (const ring::OutputRegion& region : select_units(std::span(*regions), units, 1)) {
      compute_region<Word>(step, state, region);
    }
  };
  const StageIndex product_stage =
      builder.add_stage(std::move(stage), {append_items(step.operands, {output}), compute_regions});

  Tensor product{shape.output, output, std::nullopt, product_stage, [shape, regions](ring::Range elements) {
                   return find_regions(*regions, get_element_rows(shape.output, elements));
                 }};
  if (builder.get_mode() == Mode::kPair) {
    builder.add_product(input.opening_indexes);
    return is_share_deferred ? product
                             : add_product_share<Word>(builder, product, builder.add_product_share(), ring_bits);
  }
  product.offset_buffer = deal_product<Word>(builder, shape.output, layer_index, *input.operand.offset_buffer);
  return product;
}

}  // namespace

OpenedInput open_input(PlanBuilder& builder, const Expression& input, unsigned ring_bits) {
  return visit_word_type(builder.get_word_bits(),
                         [&]<typename Word>(Word) { return open_words<Word>(builder, input, ring_bits); });
}

OpenedInput concatenate_openings(PlanBuilder& builder, std::span<const OpenedInput> parts) {
  std::vector<Tensor> operands;
  std::vector<Tensor> second_operands;
  std::vector<size_t> opening_indexes;
  for (const OpenedInput& part : parts) {
    opening_indexes = append_items(std::move(opening_indexes), part.opening_indexes);
    operands.push_back(part.operand);
    if (part.second_operand) {
      second_operands.push_back(*part.second_operand);
    }
  }
  OpenedInput result{store_expression(builder, concatenate_tensors(operands)), {}, std::move(opening_indexes)};
  if (second_operands.size() == parts.size()) {
    result.second_operand = store_expression(builder, concatenate_tensors(second_operands));
  }
  return result;
}

Tensor apply_convolution(PlanBuilder& builder, model::TensorIndex node_index, const OpenedInput& input,
                         unsigned ring_bits, bool is_share_deferred) {
  return visit_word_type(builder.get_word_bits(), [&]<typename Word>(Word) {
    return convolve_words<Word>(builder, node_index, input, ring_bits, is_share_deferred);
  });
}

}  // namespace twinfer::protocol
