#include "protocol/triples/matrix_layout.h"

#include "protocol/tensor_store.h"

namespace twinfer::protocol {
namespace {

uint32_t choose_tap_count(const model::ProductShape& product, unsigned ring_bits) {
  constexpr size_t kDigestBits = size_t{4096} * 50;
  constexpr size_t kMaxTapCount = 64;
  const size_t padding_bits = size_t{product.left.width} * product.left.channel_count * (2 * ring_bits + 10);
  std::vector<size_t> bit_counts;
  for (size_t tap_count = 1; tap_count <= kMaxTapCount; ++tap_count) {
    bit_counts.push_back(tap_count * padding_bits +
                         ring::divide_rounding_up(product.right.channel_count, tap_count) * kDigestBits);
  }
  return 1 + static_cast<uint32_t>(std::ranges::min_element(bit_counts) - bit_counts.begin());
}

std::vector<int32_t> list_offsets(size_t count, size_t stride) {
  std::vector<int32_t> offsets(count);
  for (size_t index = 0; index < count; ++index) {
    offsets[index] = static_cast<int32_t>(index * stride);
  }
  return offsets;
}

}  // namespace

MatrixLayout::MatrixLayout(const model::ProductShape& product, unsigned ring_bits)
    : product(product), ring_bits(ring_bits) {
  const uint32_t tap_count = choose_tap_count(product, ring_bits);
  const auto digest_count = static_cast<uint32_t>(ring::divide_rounding_up(product.right.channel_count, tap_count));
  convolution = {.input = {product.left.width, 1, product.left.channel_count},
                 .output = {product.left.width, tap_count, digest_count},
                 .window = {.columns = {.size = tap_count, .pad_begin = tap_count - 1}}};
}

size_t MatrixLayout::get_head_block_count(TriplePart part) const {
  return count_blocks(part == kRightMask
                          ? convolution.get_weight_count()
                          : (part == kLeftMask ? convolution.input : convolution.output).get_element_count());
}

model::Gather MatrixLayout::get_tensor_order(TriplePart part) const {
  const size_t row_count = product.left.width;
  const size_t term_count = product.left.channel_count;
  const size_t tap_count = convolution.output.width;
  const size_t digest_count = convolution.output.channel_count;
  std::vector<int32_t> heads = list_offsets(get_head_count(), get_head_block_count(part) * ring::kBlockElementCount);
  if (part == kLeftMask) {
    return {{std::move(heads), list_offsets(row_count, term_count), list_offsets(term_count, 1)}};
  }
  std::vector<int32_t> columns = list_offsets(product.right.channel_count, 1);
  if (part == kProductShare) {
    return {{std::move(heads), list_offsets(row_count, tap_count * digest_count), std::move(columns)}};
  }
  // Output pixel i meets tap g - 1 - i.
  for (size_t index = 0; index < columns.size(); ++index) {
    columns[index] =
        static_cast<int32_t>((tap_count - 1 - index / digest_count) * term_count * digest_count + index % digest_count);
  }
  return {{std::move(heads), list_offsets(term_count, digest_count), std::move(columns)}};
}

}  // namespace twinfer::protocol
