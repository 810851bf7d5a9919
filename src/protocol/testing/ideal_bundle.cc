#include "protocol/testing/ideal_bundle.h"

#include <algorithm>

#include "protocol/tensor_store.h"
#include "protocol/triples/triple_draft.h"
#include "ring/elementwise.h"

namespace twinfer::protocol::testing {
namespace {

// Much faster than a RandomSource.
class WordSource {
 public:
  explicit WordSource(RandomSource& random) : prg_(random.generate_seed()) {}

  template <ring::RingWord Word = uint32_t>
  SecretArray<Word> generate_words(size_t count) {
    SecretArray<Word> words(count_blocks(count) * ring::kBlockElementCount);
    const MutableBytes bytes(reinterpret_cast<uint8_t*>(words.data()), words.size() * sizeof(Word));
    prg_.fill_bytes({}, byte_offset_, bytes);
    byte_offset_ += bytes.size();
    return words.size() == count ? std::move(words) : SecretArray<Word>::copy_from(std::span(words).first(count));
  }

 private:
  ring::Prg prg_;
  size_t byte_offset_ = 0;
};

// Returns A_1 - A_0 of each convolution's whole input, where the leader has A_0.
template <ring::RingWord Word>
std::vector<SecretArray<Word>> store_masks(ByRole<BundleDraft*> drafts, Role leader_role, WordSource& source) {
  const PairBundleLayout& layout = drafts[0]->get_layout();
  std::vector<SecretArray<Word>> differences;
  differences.reserve(layout.products.size());
  for (const ProductRecord& product : layout.products) {
    differences.push_back(SecretArray<Word>::create_zeroed(product.shape.input.get_element_count()));
  }
  for (size_t opening_index = 0; opening_index < layout.openings.size(); ++opening_index) {
    const OpeningRecord& opening = layout.openings[opening_index];
    ByRole<SecretArray<Word>> masks;
    for (const Role role : kRoles) {
      masks[role] = source.generate_words<Word>(opening.shape.get_element_count());
      if constexpr (ring::kWordBits<Word> == 32) {
        drafts[role]->store_mask(opening_index, 0, masks[role]);
      } else {
        drafts[role]->store_wide_mask(opening_index, 0, masks[role]);
      }
    }
    for (const OpeningUse& use : opening.uses) {
      const size_t channel_count = layout.products[use.weight_layer].shape.input.channel_count;
      for (size_t index = 0; index < masks[0].size(); ++index) {
        const size_t pixel = index / opening.shape.channel_count;
        const size_t channel = use.first_input_channel + index % opening.shape.channel_count;
        differences[use.weight_layer][pixel * channel_count + channel] =
            masks[get_other_role(leader_role)][index] - masks[leader_role][index];
      }
    }
  }
  return differences;
}

// Returns shares with random guard bits.
template <ring::RingWord Word>
std::pair<ByRole<SecretArray<Word>>, ByRole<RingArray>> share_product(std::span<const Word> product,
                                                                      WordSource& source) {
  ByRole<SecretArray<Word>> shares{source.generate_words<Word>(product.size()), SecretArray<Word>(product.size())};
  ByRole<RingArray> guard_bits{source.generate_words(product.size()), source.generate_words(product.size())};
  for (size_t index = 0; index < product.size(); ++index) {
    shares[1][index] = product[index] - shares[0][index] - (guard_bits[0][index] & guard_bits[1][index] & 1);
  }
  return {std::move(shares), std::move(guard_bits)};
}

void store_ideal_matrix_head(ByRole<BundleDraft*> drafts, uint32_t matrix_index, size_t head_index,
                             WordSource& source) {
  const MatrixLayout& layout = drafts[0]->get_layout().matrices[matrix_index].layout;
  const auto get_head_size = [&](TriplePart part) {
    return layout.get_head_block_count(part) * ring::kBlockElementCount;
  };
  std::array<ring::WideRingArray, 2> differences;
  for (const TriplePart part : {kLeftMask, kRightMask}) {
    ByRole<ring::WideRingArray> masks;
    for (const Role role : kRoles) {
      masks[role] = source.generate_words<uint64_t>(get_head_size(part));
      drafts[role]->store_matrix_mask(matrix_index, part, head_index * get_head_size(part), masks[role]);
    }
    differences[part] = std::move(masks[1 - part]);
    ring::multiply_add(masks[part], UINT64_MAX, differences[part]);
  }
  const ring::ConvolutionShape& shape = layout.convolution;
  auto product = ring::WideRingArray::create_zeroed(get_head_size(kProductShare));
  ring::BasicConvolution<uint64_t>(shape, std::span(differences[kRightMask]).first(shape.get_weight_count()), 64)
      .accumulate_region(differences[kLeftMask], product, {{0, shape.output.height}, {0, shape.output.channel_count}});
  const auto [shares, guard_bits] = share_product<uint64_t>(product, source);
  for (const Role role : kRoles) {
    drafts[role]->store_wide_product(kFirstMatrixIndex + matrix_index, head_index * product.size(), shares[role],
                                     guard_bits[role]);
  }
}

}  // namespace

void store_ideal_pads(ByRole<BundleDraft*> drafts, RandomSource& random) {
  WordSource source(random);
  for (const Role receiver_role : kRoles) {
    const size_t block_count = drafts[0]->get_layout().count_ot_blocks(receiver_role);
    for (size_t block_index = 0; block_index < block_count; ++block_index) {
      const RingArray choices = source.generate_words(ring::kBlockElementCount);
      const size_t word_count = drafts[0]->get_pad_word_count(receiver_role, block_index) * choices.size();
      const std::array pads{source.generate_words(word_count), source.generate_words(word_count)};
      RingArray chosen_pads(word_count);
      for (size_t index = 0; index < word_count; ++index) {
        chosen_pads[index] = pads[choices[index % ring::kBlockElementCount] & 1][index];
      }
      drafts[receiver_role]->store_receiver_pads(block_index, OtBlockWords(choices), chosen_pads);
      drafts[get_other_role(receiver_role)]->store_sender_pads(block_index, pads[0], pads[1]);
    }
  }
  for (BundleDraft* draft : drafts) {
    draft->accept_pads();
  }
}

template <ring::RingWord Word>
std::vector<SecretArray<Word>> compute_products(const PairBundleLayout& layout, const DealerWeightMask& weight_mask,
                                                const std::vector<SecretArray<Word>>& mask_differences) {
  std::vector<SecretArray<Word>> products(layout.products.size());
  for (uint32_t layer_index = 0; layer_index < products.size(); ++layer_index) {
    const ring::Shape& shape = layout.products[layer_index].shape.output;
    SecretArray<Word>& sum = products[layout.products[layer_index].sum_layer.value_or(layer_index)];
    if (sum.empty()) {
      sum = SecretArray<Word>::create_zeroed(shape.get_element_count());
    }
    weight_mask.load_layer<Word>(layer_index)
        ->accumulate_region(mask_differences[layer_index], sum, {{0, shape.height}, {0, shape.channel_count}});
  }
  return products;
}

template <ring::RingWord Word>
void store_ideal_triples(ByRole<BundleDraft*> drafts, const DealerWeightMask& weight_mask, Role leader_role,
                         RandomSource& random) {
  WordSource source(random);
  const std::vector<SecretArray<Word>> products =
      compute_products(drafts[0]->get_layout(), weight_mask, store_masks<Word>(drafts, leader_role, source));
  for (uint32_t layer_index = 0; layer_index < products.size(); ++layer_index) {
    if (products[layer_index].empty()) {
      continue;
    }
    const auto [shares, guard_bits] = share_product<Word>(products[layer_index], source);
    for (const Role role : kRoles) {
      if constexpr (ring::kWordBits<Word> == 32) {
        drafts[role]->store_product(layer_index, 0, shares[role], guard_bits[role]);
      } else {
        drafts[role]->store_wide_product(layer_index, 0, shares[role], guard_bits[role]);
      }
    }
  }
  for (uint32_t matrix_index = 0; const MatrixRecord& matrix : drafts[0]->get_layout().matrices) {
    for (size_t head_index = 0; head_index < matrix.layout.get_head_count(); ++head_index) {
      store_ideal_matrix_head(drafts, matrix_index, head_index, source);
    }
    ++matrix_index;
  }
}

template std::vector<RingArray> compute_products(const PairBundleLayout&, const DealerWeightMask&,
                                                 const std::vector<RingArray>&);
template std::vector<ring::WideRingArray> compute_products(const PairBundleLayout&, const DealerWeightMask&,
                                                           const std::vector<ring::WideRingArray>&);
template void store_ideal_triples<uint32_t>(ByRole<BundleDraft*>, const DealerWeightMask&, Role, RandomSource&);

void remove_guard_bits(ByRole<BundleDraft*> drafts) {
  const std::vector<GuardRecord>& guards = drafts[0]->get_layout().guards;
  for (size_t guard_index = 0; guard_index < guards.size(); ++guard_index) {
    const PadRecord& record = guards[guard_index].ots;
    Buffer received;
    for (size_t round_index = 0; round_index < record.gate->get_round_count(); ++round_index) {
      const Role role = round_index % 2 == 0 ? record.first_role : get_other_role(record.first_role);
      Buffer message(record.pads.block_count * record.get_message_bytes_per_block(round_index)[role]);
      drafts[role]->run_guard_round(guard_index, round_index, {0, record.pads.block_count}, received, message);
      received = std::move(message);
    }
  }
}

ByRole<BundleHalf> generate_ideal_bundle(const Plan& plan, const DealerWeightMask& weight_mask, Role leader_role,
                                         RandomSource& random) {
  ByRole<BundleDraft> drafts{BundleDraft(plan.pair_bundle, kRole0), BundleDraft(plan.pair_bundle, kRole1)};
  store_ideal_pads({&drafts[0], &drafts[1]}, random);
  visit_word_type(plan.word_bits, [&]<typename Word>(Word) {
    store_ideal_triples<Word>({&drafts[0], &drafts[1]}, weight_mask, leader_role, random);
  });
  remove_guard_bits({&drafts[0], &drafts[1]});
  exchange_product_triples({&drafts[0], &drafts[1]}, [](Bytes) {});
  return {BundleHalf{random.generate_seed(), kRole0, std::move(drafts[0]).release_chunks()},
          BundleHalf{random.generate_seed(), kRole1, std::move(drafts[1]).release_chunks()}};
}

}  // namespace twinfer::protocol::testing
