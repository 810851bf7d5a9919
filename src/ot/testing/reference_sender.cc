#include "ot/testing/reference_sender.h"

#include <openssl/evp.h>

#include <memory>

namespace twinfer::ot::testing {
namespace {

enum Domain : uint8_t { kTreeKey, kMatrix, kPadKey, kRootOffset, kBaseCot };

Block clear_choice(const Block& block) { return {block.low & ~uint64_t{1}, block.high}; }

Block apply_orthomorphism(const Block& block) { return {.low = block.high, .high = block.high ^ block.low}; }

// The published hash H(x) = AES(s(x)) ^ s(x), of the x that is stored as `block` = s(x).
Block hash_block(const Block& key, const Block& block) {
  const Block input = apply_orthomorphism({.low = block.high ^ block.low, .high = block.low});
  return encrypt_block(key, input) ^ input;
}

template <typename T>
Bytes get_vector_bytes(std::span<const T> values) {
  return {reinterpret_cast<const uint8_t*>(values.data()), values.size_bytes()};
}

}  // namespace

Block encrypt_block(const Block& key, const Block& plaintext) {
  thread_local const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> state(EVP_CIPHER_CTX_new(),
                                                                                           EVP_CIPHER_CTX_free);
  thread_local std::optional<Block> current_key;
  if (current_key != key) {
    TWINFER_CHECK(EVP_EncryptInit_ex(state.get(), current_key ? nullptr : EVP_aes_128_ecb(), nullptr,
                                     get_bytes(key).data(), nullptr) == 1);
    current_key = key;
  }
  Block ciphertext;
  int byte_count = sizeof(Block);
  TWINFER_CHECK(EVP_EncryptUpdate(state.get(), get_mutable_bytes(ciphertext).data(), &byte_count,
                                  get_bytes(plaintext).data(), byte_count) == 1);
  return ciphertext;
}

Block multiply_bitwise(const Block& left, const Block& right) {
  Block product{};
  for (size_t index = kBlockBits; index-- > 0;) {
    product = product.multiply_by_x() ^ left.multiply_by_bit(right.get_bit(index));
  }
  return product;
}

std::vector<size_t> derive_taps(const KeyStream& matrix, size_t row_index, size_t log_dimension) {
  std::array<uint32_t, 6> words{};
  for (size_t index = 0; index < words.size(); ++index) {
    const Block counter{matrix.first_counter.low + row_index / 4 * 8 + index, matrix.first_counter.high};
    words[index] = std::bit_cast<std::array<uint32_t, 4>>(encrypt_block(matrix.key, counter))[row_index % 4];
  }
  std::vector<size_t> taps(kTapCount);
  for (size_t index = 0; index < kTapCount; ++index) {
    const size_t half = index % 2 == 0 ? words[index / 2] % 65536 : words[index / 2] / 65536;
    taps[index] = (half + size_t{65536} * ((words[5] >> 3 * index) % 8)) % (size_t{1} << log_dimension);
  }
  return taps;
}

ReferenceSender::ReferenceSender(const SenderBase& base)
    : parameters_(*base.parameters),
      context_(base.context),
      delta_(base.delta[0]),
      matrix_key_(base.matrix_key),
      public_key_(context_.hash_fields(Label::kPublicKey)[0]),
      iteration_number_(base.iteration_number),
      base_(base.cots.begin(), base.cots.end()) {}

Block ReferenceSender::derive_block(const Block& key, uint8_t domain, uint64_t index) {
  has_reuse |= !used_indices_.emplace(domain, iteration_number_, index).second;
  return encrypt_block(key, {index, 256 * iteration_number_ + domain});
}

Block ReferenceSender::take_cot(size_t index) {
  has_reuse |=
      index < parameters_.get_table_size() || !used_indices_.emplace(kBaseCot, iteration_number_, index).second;
  return base_.at(index);
}

std::vector<Block> ReferenceSender::expand_tree(size_t tree_index, const Block& root_key, std::span<Block> corrections,
                                                bool is_guess, std::vector<Block>& syndromes) {
  const size_t lane = tree_index % kTreesPerGroup;
  const size_t first_cot = parameters_.get_table_size() + (tree_index - lane) * parameters_.tree_depth + lane;
  const Block key = derive_block(public_key_, kTreeKey, tree_index);
  const Block root = take_cot(first_cot) ^ clear_choice(derive_block(root_key, kRootOffset, tree_index));
  std::vector<Block> nodes = {root, root ^ delta_};
  for (size_t level = 1; level < parameters_.tree_depth; ++level) {
    const size_t node_count = nodes.size();
    Block correction = take_cot(first_cot + level * kTreesPerGroup);
    for (size_t index = 0; index < node_count; ++index) {
      const Block error = is_guess && level == 1 && index == 0 ? Block{key.high, key.low} : Block{};
      const Block left = apply_orthomorphism(hash_block(key, nodes[index])) ^ error;
      nodes.push_back(nodes[index] ^ left);
      nodes[index] = left;
      correction ^= left;
    }
    corrections[(level - 1) * kTreesPerGroup + lane] = correction;
    for (size_t bit = 0; bit <= level; ++bit) {
      Block& sum = syndromes.emplace_back();
      for (size_t index = 0; index < node_count; ++index) {
        sum ^= nodes[index].multiply_by_bit(bit == level ? 1 : (index >> bit) & 1);
      }
    }
  }
  return nodes;
}

std::vector<size_t> ReferenceSender::draw_taps(size_t row_index) {
  has_reuse |= !used_indices_.emplace(kMatrix, iteration_number_, row_index).second;
  for (uint64_t redraw_count = 0;; ++redraw_count, ++redrawn_row_count) {
    const KeyStream matrix{matrix_key_, {0, (redraw_count << 56) + 256 * iteration_number_ + kMatrix}};
    std::vector<size_t> taps = derive_taps(matrix, row_index, parameters_.log_dimension);
    if (std::ranges::any_of(taps, [&](size_t tap) { return std::ranges::count(taps, tap) % 2 == 1; })) {
      return taps;
    }
  }
}

void ReferenceSender::finish_iteration() {
  base_ = std::exchange(next_base_, {});
  segment_index_ = 0;
  ++iteration_number_;
}

ReferenceSender::Segment ReferenceSender::expand_segment(const Block& root_key, size_t guess_count) {
  if (segment_index_ == parameters_.max_segment_count) {
    finish_iteration();
  }
  const size_t group_size = parameters_.get_group_size();
  Block cot_sum{};
  Digest transcript = context_.hash_fields(Label::kSegment, iteration_number_, segment_index_, root_key);
  std::vector<Block> message = {root_key};
  std::vector<Block> unhashed_corrections;
  std::vector<Block> unchecked_syndromes;
  for (size_t group_offset = 0; group_offset < parameters_.groups_per_segment; ++group_offset) {
    const size_t group_index = segment_index_ * parameters_.groups_per_segment + group_offset;
    std::vector<Block> group_corrections(parameters_.get_corrections_per_group());
    std::vector<Block> cots(group_size);
    std::array<std::vector<Block>, kTreesPerGroup> syndromes;
    for (size_t lane = 0; lane < kTreesPerGroup; ++lane) {
      const std::vector<Block> leaves =
          expand_tree(group_index * kTreesPerGroup + lane, root_key, group_corrections,
                      group_offset * kTreesPerGroup + lane < guess_count, syndromes[lane]);
      for (size_t index = 0; index < leaves.size(); ++index) {
        cots[index * kTreesPerGroup + lane] = clear_choice(leaves[index]);
      }
    }

    const size_t row_count = group_size / kTreesPerGroup;
    for (size_t row = 0; row < row_count; ++row) {
      for (const size_t tap : draw_taps(group_index * row_count + row)) {
        for (size_t instance = 0; instance < kTreesPerGroup; ++instance) {
          cots[row * kTreesPerGroup + instance] ^= base_[tap * kTreesPerGroup + instance];
        }
      }
    }

    for (size_t lane = 0; lane < kTreesPerGroup; ++lane) {
      Block& output_sum = syndromes[lane].emplace_back();
      for (size_t row = 0; row < row_count; ++row) {
        output_sum ^= cots[row * kTreesPerGroup + lane];
      }
    }
    for (size_t index = 0; index < syndromes[0].size() * kTreesPerGroup; ++index) {
      unchecked_syndromes.push_back(syndromes[index % kTreesPerGroup][index / kTreesPerGroup]);
    }
    message.insert(message.end(), group_corrections.begin(), group_corrections.end());
    unhashed_corrections.insert(unhashed_corrections.end(), group_corrections.begin(), group_corrections.end());
    if (group_offset % 8 == 7 || group_offset + 1 == parameters_.groups_per_segment) {
      transcript = hash_parts({get_bytes(transcript), get_vector_bytes<Block>(unhashed_corrections)});
      for (size_t index = 0; index < unchecked_syndromes.size(); ++index) {
        cot_sum ^= multiply_bitwise(encrypt_block(transcript[0], {index, 0}), unchecked_syndromes[index]);
      }
      unhashed_corrections.clear();
      unchecked_syndromes.clear();
    }

    if (next_base_.size() < base_.size()) {
      next_base_.insert(next_base_.end(), cots.begin(), cots.end());
      continue;
    }
    Block key{};
    for (size_t index = 0; index < group_size; ++index) {
      if (index % kBatchOtCount == 0) {
        key = derive_block(public_key_, kPadKey, (group_index * group_size + index) / kBatchOtCount);
      }
      const Block& cot = cots[get_cot_index(index)];
      pads.push_back({hash_block(key, cot), hash_block(key, cot ^ delta_)});
    }
  }
  Block monomial{1, 0};
  for (size_t index = 0; index < kBlockBits; ++index, monomial = monomial.multiply_by_x()) {
    cot_sum ^= multiply_bitwise(monomial, take_cot(parameters_.get_mask_offset(segment_index_) + index));
  }
  ++segment_index_;
  return {std::move(message), cot_sum};
}

Digest ReferenceSender::answer_query(const std::vector<Block>& cot_sums, std::span<const Block> choice_sums) {
  std::vector<Block> values;
  values.reserve(cot_sums.size());
  for (size_t index = 0; index < cot_sums.size(); ++index) {
    values.push_back(cot_sums[index] ^ multiply_bitwise(choice_sums[index], delta_));
  }
  finish_iteration();
  return context_.hash_fields(Label::kCheck, std::exchange(first_iteration_number_, iteration_number_),
                              hash_parts({get_vector_bytes<Block>(values)}));
}

}  // namespace twinfer::ot::testing
