#include "ot/kernels.h"

#include <algorithm>

#include "base/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "ot/kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "ot/block_vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace twinfer::ot::HWY_NAMESPACE {

// Independent vectors per AES round, which cover the round's latency.
constexpr size_t kUnrollCount = 8;

template <typename Vector>
HWY_INLINE Block sum_lanes(Vector vector) {
  Block lanes[Vector::kLaneCount];
  vector.store_blocks(lanes);
  Block sum{};
  for (const Block& lane : lanes) {
    sum ^= lane;
  }
  return sum;
}

template <typename Vector>
class StreamReader {
 public:
  HWY_INLINE explicit StreamReader(const KeyStream& stream) : cipher_(Vector::broadcast_block(stream.key)) {
    static constexpr Block kLaneIndices[] = {{0, 0}, {1, 0}, {2, 0}, {3, 0}};
    counters_ = Vector::broadcast_block(stream.first_counter) + Vector::load_blocks(kLaneIndices);
  }

  template <size_t kCount>
  HWY_INLINE void read_vectors(Vector (&vectors)[kCount]) {
    const Vector increment = Vector::broadcast_block({Vector::kLaneCount, 0});
    for (Vector& vector : vectors) {
      vector = counters_;
      counters_ = counters_ + increment;
    }
    cipher_.encrypt_vectors(vectors);
  }

 private:
  Cipher<Vector> cipher_;
  Vector counters_;
};

template <typename Vector>
void generate_blocks(const KeyStream& stream, std::span<Block> output) {
  constexpr size_t kStepSize = kUnrollCount * Vector::kLaneCount;
  StreamReader<Vector> reader(stream);
  Secret<Block[kStepSize]> remainder;
  for (size_t first = 0; first < output.size(); first += kStepSize) {
    const bool is_partial = output.size() - first < kStepSize;
    Block* blocks = is_partial ? remainder.value : &output[first];
    Vector vectors[kUnrollCount];
    reader.read_vectors(vectors);
    for (size_t index = 0; index < kUnrollCount; ++index) {
      vectors[index].store_blocks(blocks + index * Vector::kLaneCount);
    }
    if (is_partial) {
      std::copy_n(blocks, output.size() - first, &output[first]);
    }
  }
}

// A sum of products in GF(2^128), by Karatsuba's method and with one reduction at the end.
template <typename Vector>
class ProductSum {
 public:
  // GCC would compile an implicit constructor without the target's attributes.
  HWY_INLINE ProductSum() : low_(Vector::broadcast_block({})), high_(low_), mixed_(low_) {}

  HWY_INLINE void add_products(Vector left, Vector right) {
    low_ = low_ ^ left.multiply_low_halves(right);
    high_ = high_ ^ left.multiply_high_halves(right);
    mixed_ = mixed_ ^ (left ^ left.swap_halves()).multiply_low_halves(right ^ right.swap_halves());
  }

  HWY_INLINE Block reduce_sum() const {
    const Block middle = sum_lanes(mixed_ ^ low_ ^ high_);
    const Block lower = sum_lanes(low_) ^ Block { 0, middle.low };
    const Block upper = sum_lanes(high_) ^ Block { middle.high, 0 };
    // x^128 = x^7 + x^2 + x + 1.
    Block sum = lower ^ upper;
    Block term = upper;
    for (unsigned exponent = 1; exponent <= 7; ++exponent) {
      term = term.multiply_by_x();
      sum ^= term.multiply_by_bit((0x87 >> exponent) & 1);
    }
    return sum;
  }

 private:
  Vector low_;
  Vector high_;
  Vector mixed_;
};

template <typename Vector>
Block sum_products(std::span<const Block> left, std::span<const Block> right) {
  TWINFER_CHECK(left.size() == right.size());
  ProductSum<Vector> sum;
  size_t index = 0;
  for (; index + Vector::kLaneCount <= left.size(); index += Vector::kLaneCount) {
    sum.add_products(Vector::load_blocks(&left[index]), Vector::load_blocks(&right[index]));
  }
  ProductSum<BlockVector<1>> remainder;
  for (; index < left.size(); ++index) {
    remainder.add_products(BlockVector<1>::load_blocks(&left[index]), BlockVector<1>::load_blocks(&right[index]));
  }
  return sum.reduce_sum() ^ remainder.reduce_sum();
}

// Replaces each x by AES(s(x)) ^ s(x), which is circular correlation robust.
template <typename Vector, size_t kCount>
HWY_INLINE void hash_vectors(const Cipher<Vector>& cipher, Vector (&vectors)[kCount]) {
  const Vector high_mask = Vector::broadcast_block({0, UINT64_MAX});
  Vector inputs[kCount];
  for (size_t index = 0; index < kCount; ++index) {
    vectors[index] = inputs[index] = vectors[index].swap_halves() ^ (vectors[index] & high_mask);
  }
  cipher.encrypt_vectors(vectors);
  for (size_t index = 0; index < kCount; ++index) {
    vectors[index] = vectors[index] ^ inputs[index];
  }
}

// The trees of a group that fit one vector. Node j of a level of n nodes has the children j and n + j.
//
// The receiver's node on the punctured path is the sender's XOR delta. Both of its children are then wrong by one
// value, which the level's correction reveals. Adding it by index would leak the path through the cache, so the next
// pass over the nodes adds it under a mask.
template <typename Vector, bool kIsSender>
class TreeExpansion {
 public:
  HWY_INLINE TreeExpansion(const TreeGroup& trees, size_t first_tree)
      : cipher_(Vector::load_blocks(&trees.keys[first_tree])),
        cots_(trees.cots + first_tree),
        corrections_(trees.corrections + first_tree),
        nodes_(trees.leaves + first_tree) {}

  // The receiver passes zero for `delta`.
  HWY_INLINE void expand_trees(size_t depth, const Block& delta) {
    const Vector root = load_value(cots_, 0) ^ clear_choices(load_value(corrections_, 0));
    store_value(root, nodes_, 0);
    store_value(root ^ Vector::broadcast_block(delta), nodes_, 1);
    descend_path(root, 1);
    for (size_t level = 1; level < depth; ++level) {
      const size_t node_count = size_t{1} << level;
      const Vector left_sum = node_count < kUnrollCount * 2     ? expand_level<2>(node_count)
                              : kIsSender && level + 1 == depth ? expand_level<kUnrollCount, true>(node_count)
                                                                : expand_level<kUnrollCount>(node_count);
      const Vector cot = load_value(cots_, level);
      if constexpr (kIsSender) {
        store_value(left_sum ^ cot, corrections_, level);
      } else {
        error_ = left_sum ^ cot ^ load_value(corrections_, level);
        descend_path(cot, node_count);
      }
    }
    if constexpr (!kIsSender) {
      add_noise(size_t{1} << depth);
    }
  }

 private:
  static HWY_INLINE Vector clear_choices(Vector value) {
    return value & Vector::broadcast_block({~uint64_t{1}, UINT64_MAX});
  }
  static HWY_INLINE Vector broadcast_index(uint64_t index) { return Vector::broadcast_block({index, index}); }
  static HWY_INLINE Vector load_value(const Block* values, size_t index) {
    return Vector::load_blocks(values + index * kTreesPerGroup);
  }
  static HWY_INLINE void store_value(Vector value, Block* values, size_t index) {
    value.store_blocks(values + index * kTreesPerGroup);
  }

  // The punctured path continues to the left child if the choice bit of `cot` is 1.
  HWY_INLINE void descend_path(Vector cot, size_t node_count) {
    const Vector offset = broadcast_index(node_count);
    parent_indices_ = punctured_indices_;
    punctured_indices_ = punctured_indices_ ^ offset ^ (offset & cot.get_choice_masks());
  }

  // `indices` holds `index`, and `parent_mask` reduces it to the parent's index.
  HWY_INLINE Vector load_node(size_t index, Vector indices, Vector parent_mask) const {
    const Vector node = load_value(nodes_, index);
    return kIsSender ? node : node ^ error_.keep_if_equal(indices & parent_mask, parent_indices_);
  }

  HWY_INLINE void add_noise(size_t leaf_count) const {
    const Vector noise_bit = Vector::broadcast_block({1, 0});
    Vector indices = broadcast_index(0);
    for (size_t index = 0; index < leaf_count; ++index) {
      const Vector leaf = clear_choices(load_node(index, indices, broadcast_index(leaf_count / 2 - 1)));
      store_value(leaf ^ noise_bit.keep_if_equal(indices, punctured_indices_), nodes_, index);
      indices = indices + broadcast_index(1);
    }
  }

  // Returns the sum of the left children.
  template <size_t kCount, bool kClearsChoices = false>
  HWY_INLINE Vector expand_level(size_t node_count) const {
    const Vector parent_mask = broadcast_index(node_count / 2 - 1);
    Vector indices = broadcast_index(0);
    Vector left_sum = indices;
    for (size_t first = 0; first < node_count; first += kCount) {
      Vector parents[kCount];
      Vector children[kCount];
      for (size_t index = 0; index < kCount; ++index) {
        children[index] = parents[index] = load_node(first + index, indices, parent_mask);
        indices = indices + broadcast_index(1);
      }
      hash_vectors(cipher_, children);
      for (size_t index = 0; index < kCount; ++index) {
        const Vector right = children[index] ^ parents[index];
        store_value(kClearsChoices ? clear_choices(children[index]) : children[index], nodes_, first + index);
        store_value(kClearsChoices ? clear_choices(right) : right, nodes_, node_count + first + index);
        left_sum = left_sum ^ children[index];
      }
    }
    return left_sum;
  }

  const Cipher<Vector> cipher_;
  const Block* const cots_;
  Block* const corrections_;
  Block* const nodes_;
  Vector punctured_indices_ = broadcast_index(0);
  Vector parent_indices_ = broadcast_index(0);  // Of the punctured nodes.
  Vector error_ = broadcast_index(0);           // Of both children of those parents.
};

template <typename Vector, bool kIsSender>
HWY_FLATTEN void expand_trees(const TreeGroup& trees, const Block& delta) {
  for (size_t first_tree = 0; first_tree < kTreesPerGroup; first_tree += Vector::kLaneCount) {
    TreeExpansion<Vector, kIsSender>(trees, first_tree).expand_trees(trees.depth, delta);
  }
}

template <typename Vector>
void expand_receiver_trees(const TreeGroup& trees) {
  expand_trees<Vector, false>(trees, {});
}

// Applies the LPN code to consecutive rows, and prefetches the table's entries for later ones.
template <typename Vector>
class RowEncoder {
 public:
  // The COTs of one call of encode_unit().
  static constexpr size_t kUnitSize = kUnrollCount * Vector::kLaneCount;

  HWY_INLINE explicit RowEncoder(const RowGroup& rows)
      : reader_(rows.matrix), table_(&rows.table->low), leaves_(&rows.cots.data()->low) {
    const uint64_t mask = ((uint64_t{1} << rows.log_dimension) - 1) * 0x0000000100000001;
    tap_mask_ = Vector::broadcast_block({mask, mask});
    generate_offsets();
  }

  // `first_index` is 0 in the first call, and rises by kUnitSize.
  HWY_INLINE void encode_unit(size_t first_index, Block* cots) {
    if (first_index % kStepSize == 0) {
      for (size_t index = 0; index < kStepTapCount; index += kTapsPerVector) {
        hwy::CopyBytes<sizeof(Vector)>(&offsets_[kStepTapCount + index], &offsets_[index]);
      }
      generate_offsets();
    }
    const hn::CappedTag<uint64_t, kRowWordCount> tag;
    const uint32_t* offsets = &offsets_[first_index % kStepSize / kTreesPerGroup * kTapCount];
#pragma GCC unroll 8
    for (size_t first_word = 0; first_word < 2 * kUnitSize; first_word += kRowWordCount, offsets += kTapCount) {
      for (size_t tap = 0; tap < kTapCount; ++tap) {
        __builtin_prefetch(table_ + offsets[kStepTapCount + tap]);
      }
      for (size_t word = 0; word < kRowWordCount; word += hn::Lanes(tag)) {
        auto sum = hn::LoadU(tag, leaves_ + 2 * first_index + first_word + word);
        for (size_t tap = 0; tap < kTapCount; ++tap) {
          sum = hn::Xor(sum, hn::LoadU(tag, table_ + offsets[tap] + word));
        }
        hn::StoreU(sum, tag, &cots->low + first_word + word);
      }
    }
  }

 private:
  static constexpr size_t kRowWordCount = 2 * kTreesPerGroup;
  // A step's taps are generated together. Its size is also the prefetch distance.
  static constexpr size_t kStepRowCount = 16;
  static constexpr size_t kStepSize = kStepRowCount * kTreesPerGroup;
  static constexpr size_t kStepTapCount = kStepRowCount * kTapCount;
  static constexpr size_t kTapsPerVector = sizeof(Vector) / sizeof(uint32_t);

  HWY_INLINE void generate_offsets() {
    for (size_t first = 0; first < kStepTapCount; first += kTapCount * kTapsPerVector) {
      Vector vectors[kTapCount];
      reader_.read_vectors(vectors);
      for (size_t index = 0; index < kTapCount; ++index) {
        const Vector offsets = (vectors[index] & tap_mask_).template shift_left<std::countr_zero(kRowWordCount)>();
        std::memcpy(&offsets_[kStepTapCount + first + index * kTapsPerVector], &offsets, sizeof(offsets));
      }
    }
  }

  // The taps of this step and of the next, in 64-bit words of the table.
  HWY_ALIGN uint32_t offsets_[2 * kStepTapCount];
  StreamReader<Vector> reader_;
  Vector tap_mask_;
  const uint64_t* table_;
  const uint64_t* leaves_;
};

enum class Output { kCots, kSenderPads, kReceiverPads };

template <typename Vector>
HWY_INLINE void store_low_words(const Vector (&vectors)[kUnrollCount], uint32_t* words) {
  for (size_t index = 0; index < kUnrollCount; index += 4) {
    Vector::store_low_words(&vectors[index], words + index * Vector::kLaneCount);
  }
}

// Overwrites `hashes`.
template <typename Vector>
HWY_INLINE void store_pads(Vector (&hashes)[kUnrollCount], size_t word_count, uint32_t* words) {
  store_low_words(hashes, words);
  for (size_t word_index = 1; word_index < word_count; ++word_index) {
    for (Vector& hash : hashes) {
      hash = hash.drop_low_word();
    }
    store_low_words(hashes, words + word_index * kBatchOtCount);
  }
}

// Writes the OTs from `first_index` on of the batch, and overwrites `cots`.
template <typename Vector, bool kIsSender>
HWY_INLINE void hash_cots(const Cipher<Vector>& cipher, Vector (&cots)[kUnrollCount], const PadOutput& output,
                          size_t first_index) {
  Vector others[kUnrollCount];
  for (size_t index = 0; index < kUnrollCount; ++index) {
    others[index] = kIsSender ? cots[index] ^ Vector::broadcast_block(*output.delta)
                              : cots[index] & Vector::broadcast_block({1, 0});
  }
  hash_vectors(cipher, cots);
  store_pads(cots, output.batch->word_count, &output.batch->pads[0][first_index]);
  if constexpr (kIsSender) {
    hash_vectors(cipher, others);
    store_pads(others, output.batch->word_count, &output.batch->pads[1][first_index]);
  } else {
    store_low_words(others, &output.batch->choices[first_index]);
  }
}

// The table exceeds the L2 cache, so the rows wait for loads. The check and the hash run between them, on the COTs of
// the previous unit. See journal/ot-kernels.md.
template <typename Vector, Output kOutput>
HWY_FLATTEN CheckSums encode_to_output(const RowGroup& rows, const PadOutput* pads) {
  constexpr size_t kUnitSize = RowEncoder<Vector>::kUnitSize;
  RowEncoder<Vector> encoder(rows);
  StreamReader<Vector> coefficient_reader({.key = rows.check_key});
  ProductSum<Vector> cot_sum;
  Vector choice_sum = Vector::broadcast_block({});
  HWY_ALIGN Secret<Block[kUnitSize]> unit;
  encoder.encode_unit(0, unit.value);
  for (size_t batch_index = 0; batch_index < rows.cots.size() / kBatchOtCount; ++batch_index) {
    const Cipher<Vector> cipher(Vector::broadcast_block(kOutput == Output::kCots ? Block{} : pads->keys[batch_index]));
    if constexpr (kOutput != Output::kCots) {
      pads->batch->word_count = pads->get_word_count(batch_index);
      TWINFER_CHECK(pads->batch->word_count <= kMaxPadWordCount);
    }
    for (size_t offset = 0; offset < kBatchOtCount; offset += kUnitSize) {
      const size_t first_index = batch_index * kBatchOtCount + offset;
      Vector cots[kUnrollCount];
      for (size_t index = 0; index < kUnrollCount; ++index) {
        cots[index] = Vector::load_blocks(unit.value + index * Vector::kLaneCount);
      }
      if (first_index + kUnitSize < rows.cots.size()) {
        encoder.encode_unit(first_index + kUnitSize, unit.value);
      }
      Vector coefficients[kUnrollCount];
      coefficient_reader.read_vectors(coefficients);
      for (size_t index = 0; index < kUnrollCount; ++index) {
        cot_sum.add_products(coefficients[index], cots[index]);
        if constexpr (kOutput != Output::kSenderPads) {
          choice_sum = choice_sum ^ (coefficients[index] & cots[index].get_choice_masks());
        }
        if constexpr (kOutput == Output::kCots) {
          cots[index].store_blocks(&rows.cots[first_index + index * Vector::kLaneCount]);
        }
      }
      if constexpr (kOutput != Output::kCots) {
        hash_cots<Vector, kOutput == Output::kSenderPads>(cipher, cots, *pads, offset);
      }
    }
    if constexpr (kOutput != Output::kCots) {
      pads->store_batch(batch_index);
    }
  }
  return {cot_sum.reduce_sum(), sum_lanes(choice_sum)};
}

template <typename Vector>
CheckSums encode_rows(const RowGroup& rows, const PadOutput* pads) {
  TWINFER_CHECK(!rows.cots.empty() && rows.cots.size() % kBatchOtCount == 0);
  if (pads == nullptr) {
    return encode_to_output<Vector, Output::kCots>(rows, pads);
  }
  return pads->delta != nullptr ? encode_to_output<Vector, Output::kSenderPads>(rows, pads)
                                : encode_to_output<Vector, Output::kReceiverPads>(rows, pads);
}

template <size_t kLaneCount, typename Vector = BlockVector<kLaneCount>>
constexpr Kernels kKernels{.generate_blocks = generate_blocks<Vector>,
                           .sum_products = sum_products<Vector>,
                           .expand_sender_trees = expand_trees<Vector, true>,
                           .expand_receiver_trees = expand_receiver_trees<Vector>,
                           .encode_rows = encode_rows<Vector>};

const Kernels* select_kernels() {
#if HWY_TARGET == HWY_AVX3_DL
  return &kKernels<4>;
#elif HWY_TARGET == HWY_AVX2 && HWY_COMPILER_GCC_ACTUAL
  return __builtin_cpu_supports("vaes") && __builtin_cpu_supports("vpclmulqdq") ? &kKernels<2> : &kKernels<1>;
#else
  return &kKernels<1>;
#endif
}

}  // namespace twinfer::ot::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::ot {

HWY_EXPORT(select_kernels);

const Kernels& get_kernels() { return *HWY_DYNAMIC_DISPATCH(select_kernels)(); }

}  // namespace twinfer::ot
#endif
