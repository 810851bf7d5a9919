#include "protocol/steps/product_triple.h"

#include <numeric>

#include "protocol/steps/gather_step.h"

namespace twinfer::protocol {
namespace {

using Kind = model::Product::Kind;

// A tensor whose blocks `fill_piece(state, piece, words)` writes.
template <ring::RingWord Word, typename Function>
Tensor add_source_stage(PlanBuilder& builder, const char* name, const ring::Shape& shape, Function fill_piece) {
  const BufferIndex output = builder.add_party_buffer(get_padded_element_count(shape));
  const auto run_blocks = [=](PartyState& state, ring::Range blocks, Bytes, MutableBytes) {
    visit_pieces(blocks, [&](ring::Range piece, ring::Range) {
      const std::span<Word> words = state.tensors.get_blocks<Word>(output, piece);
      fill_piece(state, piece, words);
      state.tensors.get_tensor_checksum(output).add_values(words);
    });
  };
  return create_block_tensor(
      shape, output,
      builder.add_stage({.name = name, .unit_count = count_blocks(shape.get_element_count())}, {{output}, run_blocks}));
}

template <ring::RingWord Word>
ProductTriple deal_triple(PlanBuilder& builder, const model::ProductShape& shape) {
  ProductTriple triple;
  const uint32_t gate_index = builder.allocate_gate_index();
  const std::array shapes = {shape.left, shape.right};
  const std::array<ring::StreamId, 2> streams = {
      {{gate_index, 0}, {gate_index, shape.kind == Kind::kSumOfSquares ? 0U : 1U}}};
  for (size_t index = 0; index < (shape.kind == Kind::kSumOfSquares ? 1 : 2); ++index) {
    triple.masks.push_back(
        add_source_stage<Word>(builder, "draw mask", shapes[index],
                               [stream = streams[index]](PartyState& state, ring::Range piece, std::span<Word> words) {
                                 state.prg.fill_words(stream, get_block_elements(piece).begin, words);
                               }));
  }
  const BufferIndex left = builder.add_dealer_buffer(get_padded_element_count(shape.left));
  const BufferIndex right = builder.add_dealer_buffer(get_padded_element_count(shape.right));
  const BufferIndex product = builder.add_dealer_buffer(get_padded_element_count(shape.output));
  const auto deal_product = [=](DealerState& state, MutableBytes) {
    const std::span<Word> sums = state.tensors.get_buffer<Word>(product);
    std::ranges::fill(sums, 0);
    for (const bool is_left_seeded : {false, true}) {
      (is_left_seeded ? state.seeded_prg : state.corrected_prg)
          .fill_words(streams[0], 0, state.tensors.get_buffer<Word>(left));
      (is_left_seeded ? state.corrected_prg : state.seeded_prg)
          .fill_words(streams[1], 0, state.tensors.get_buffer<Word>(right));
      model::accumulate_product<Word>(shape, state.tensors.get_buffer<Word>(left),
                                      state.tensors.get_buffer<Word>(right), {0, shape.output.get_element_count()},
                                      sums);
    }
    state.tensors.get_tensor_checksum(product).add_values(sums);
  };
  builder.add_dealer_action({{left, right, product}, 0, deal_product});
  triple.offset_buffer = product;
  return triple;
}

template <ring::RingWord Word>
Tensor load_material(PlanBuilder& builder, const Material& material, unsigned ring_bits, const ring::Shape& shape) {
  return add_source_stage<Word>(builder, "load triple", shape,
                                [=](PartyState& state, ring::Range piece, std::span<Word> words) {
                                  take_words(state, material, piece, ring_bits, words);
                                });
}

// The exchange gives a share of each square. One block of sums takes one block of squares per channel.
template <ring::RingWord Word>
ProductTriple load_square_triple(PlanBuilder& builder, const model::ProductShape& shape, unsigned ring_bits) {
  const TripleRecord record =
      builder.add_triple(create_square_exchange(shape.left.get_element_count(), ring_bits), ring_bits);
  const auto sum_squares = [material = record.parts[kProductShare], ring_bits,
                            term_count = size_t{shape.left.channel_count}](PartyState& state, ring::Range piece,
                                                                           std::span<Word> sums) {
    std::ranges::fill(sums, 0);
    const ring::Range blocks{piece.begin * term_count, std::min(piece.end * term_count, material.block_count)};
    visit_pieces(blocks, [&](ring::Range term_piece, ring::Range relative_piece) {
      BasicPieceWords<Word> terms;
      take_words(state, material, term_piece, ring_bits, terms.get_blocks(term_piece));
      const ring::Range elements = get_block_elements(relative_piece);
      for (size_t element = elements.begin; element < elements.end; ++element) {
        sums[element / term_count] += terms.words[element - elements.begin];
      }
    });
  };
  return {{load_material<Word>(builder, record.parts[kLeftMask], ring_bits, shape.left)},
          add_source_stage<Word>(builder, "load C", shape.output, sum_squares)};
}

// From the order of a scalar exchange, vector after vector, to that of the left factor. Nothing if they are equal.
std::optional<model::Gather> find_vector_order(const model::ProductShape& shape) {
  const std::array sizes = {shape.left.height, shape.left.width, shape.left.channel_count};
  const std::array scalar_sizes = {shape.right.height, shape.right.width, shape.right.channel_count};
  size_t scalar_stride = shape.left.get_element_count() / shape.right.get_element_count();
  size_t position_stride = 1;
  size_t tensor_stride = 1;
  bool is_identity = true;
  model::Gather gather{{sizes.size(), std::vector<int32_t>()}};
  for (size_t axis = sizes.size(); axis-- > 0;) {
    size_t& stride = scalar_sizes[axis] == 1 ? position_stride : scalar_stride;
    gather.axes[axis].reserve(sizes[axis]);
    for (size_t index = 0; index < sizes[axis]; ++index) {
      gather.axes[axis].push_back(static_cast<int32_t>(index * stride));
    }
    is_identity &= sizes[axis] == 1 || stride == tensor_stride;
    stride *= sizes[axis];
    tensor_stride *= sizes[axis];
  }
  return is_identity ? std::nullopt : std::optional(std::move(gather));
}

template <ring::RingWord Word>
ProductTriple load_scalar_triple(PlanBuilder& builder, const model::ProductShape& shape, unsigned ring_bits) {
  const size_t scalar_count = shape.right.get_element_count();
  const size_t vector_size = shape.left.get_element_count() / scalar_count;
  const TripleRecord record = builder.add_triple(
      create_scalar_exchange(scalar_count, vector_size, ring_bits, choose_scalar_digit_bits(vector_size, ring_bits)),
      ring_bits);
  const std::optional<model::Gather> order = find_vector_order(shape);
  const auto load_vectors = [&](TriplePart part) {
    const Tensor vectors = load_material<Word>(builder, record.parts[part], ring_bits, shape.left);
    return order ? apply_gather(builder, *order, vectors, shape.left) : vectors;
  };
  return {{load_vectors(kLeftMask), load_material<Word>(builder, record.parts[kRightMask], ring_bits, shape.right)},
          load_vectors(kProductShare)};
}

template <ring::RingWord Word>
ProductTriple load_matrix_triple(PlanBuilder& builder, const model::ProductShape& shape, unsigned ring_bits) {
  const MatrixRecord record = builder.add_matrix(MatrixLayout(shape, ring_bits));
  const auto load_part = [&](TriplePart part, const Material& material, const ring::Shape& tensor_shape) {
    const ring::Shape stored_shape{static_cast<uint32_t>(material.block_count), 1, ring::kBlockElementCount};
    return apply_gather(builder, record.layout.get_tensor_order(part),
                        load_material<Word>(builder, material, ring_bits, stored_shape), tensor_shape);
  };
  return {.masks = {load_part(kLeftMask, record.masks[kLeftMask], shape.left),
                    load_part(kRightMask, record.masks[kRightMask], shape.right)},
          .share = load_part(kProductShare, record.product.share, shape.output),
          .lacks_own_products = true};
}

}  // namespace

ProductTriple add_product_triple(PlanBuilder& builder, const model::ProductShape& shape, unsigned ring_bits) {
  return visit_word_type(builder.get_word_bits(), [&]<typename Word>(Word) {
    if (builder.get_mode() == Mode::kDealer) {
      return deal_triple<Word>(builder, shape);
    }
    if (shape.kind == Kind::kMatrix) {
      return load_matrix_triple<Word>(builder, shape, ring_bits);
    }
    return shape.kind == Kind::kSumOfSquares ? load_square_triple<Word>(builder, shape, ring_bits)
                                             : load_scalar_triple<Word>(builder, shape, ring_bits);
  });
}

}  // namespace twinfer::protocol
