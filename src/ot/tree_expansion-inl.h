// Half-trees and their syndromes, for one Highway target. kernels.cc includes this once per target.
#if defined(TWINFER_OT_TREE_EXPANSION_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TWINFER_OT_TREE_EXPANSION_INL_H
#undef TWINFER_OT_TREE_EXPANSION_INL_H
#else
#define TWINFER_OT_TREE_EXPANSION_INL_H
#endif

#include "ot/block_vector-inl.h"
#include "ot/kernels.h"

HWY_BEFORE_NAMESPACE();
namespace twinfer::ot::HWY_NAMESPACE {

// Independent vectors per AES round, which cover the round's latency.
inline constexpr size_t kUnrollCount = 8;

// s(high, low) = (high ^ low, high). See TreeGroup.
template <typename Vector>
HWY_INLINE Vector apply_orthomorphism(Vector value) {
  return value.swap_halves() ^ (value & Vector::broadcast_block({0, UINT64_MAX}));
}

template <typename Vector>
HWY_INLINE Vector clear_choices(Vector value) {
  return value & Vector::broadcast_block({~uint64_t{1}, UINT64_MAX});
}

template <typename Vector>
HWY_INLINE Vector broadcast_index(uint64_t index) {
  return Vector::broadcast_block({index, index});
}

// The receiver's pending correction of a level. Its node on the punctured path is the sender's XOR delta. Both children
// of that node are then wrong by one value, which the level's correction reveals. Adding it by index would leak the
// path through the cache, so the next pass over the nodes adds it under a mask. An index is in both halves of a block.
struct Puncture {
  TreeBlocks parent_indices;
  TreeBlocks node_indices;
  TreeBlocks errors;
};

// The trees of a group that fit one vector. Node j of a level of n nodes has the children j and n + j. A level is
// expanded in steps of kCount nodes. Each step adds its left children to the syndromes of the low index bits, and the
// steps' own sums give the other syndromes.
template <typename Vector, bool kIsSender>
class TreeExpansion {
 public:
  // Writes level 1. The receiver passes zero for `delta`.
  HWY_INLINE TreeExpansion(const TreeGroup& trees, const Block& delta, size_t first_tree)
      : cipher_(Vector::load_blocks(&trees.keys[first_tree])), trees_(trees), first_tree_(first_tree) {
    const Vector root = load_value(trees_.cots, 0) ^ clear_choices(load_value(trees_.root_offsets, 0));
    store_value(root, trees_.leaves, 0);
    store_value(root ^ Vector::broadcast_block(delta), trees_.leaves, 1);
    descend_path(root, 1);
  }

  template <size_t kCount>
  HWY_INLINE void start_level(size_t node_count) {
    const Vector zero = broadcast_index<Vector>(0);
    std::ranges::fill(low_sums_, zero);
    if constexpr (!kIsSender) {
      const Vector low_mask = broadcast_index<Vector>((node_count / 2 - 1) & (kCount - 1));
      TWINFER_UNROLL
      for (size_t index = 0; index < kCount; ++index) {
        step_errors_[index] = error_.keep_if_equal((parent_indices_ ^ broadcast_index<Vector>(index)) & low_mask, zero);
      }
      parent_steps_ = parent_indices_ & broadcast_index<Vector>(~(kCount - 1));
    }
  }

  template <size_t kCount>
  HWY_INLINE void expand_step(size_t node_count, size_t first_node) {
    Block* const left_nodes = trees_.leaves + first_tree_ + first_node * kTreesPerGroup;
    Block* const right_nodes = left_nodes + node_count * kTreesPerGroup;
    const Vector step_mask =
        broadcast_index<Vector>(UINT64_MAX)
            .keep_if_equal(broadcast_index<Vector>(first_node & (node_count / 2 - 1)), parent_steps_);
    Vector parents[kCount];
    Vector children[kCount];
    TWINFER_UNROLL
    for (size_t index = 0; index < kCount; ++index) {
      const Vector node = Vector::load_blocks(left_nodes + index * kTreesPerGroup);
      children[index] = parents[index] = kIsSender ? node : node ^ (step_errors_[index] & step_mask);
    }
    cipher_.encrypt_vectors(children);
    TWINFER_UNROLL
    for (size_t index = 0; index < kCount; ++index) {
      children[index] = apply_orthomorphism(children[index] ^ parents[index]);
      children[index].store_blocks(left_nodes + index * kTreesPerGroup);
      (children[index] ^ parents[index]).store_blocks(right_nodes + index * kTreesPerGroup);
    }
    constexpr size_t kBitCount = std::countr_zero(kCount);
    TWINFER_UNROLL
    for (size_t bit = 0; bit < kBitCount; ++bit) {
      Vector sum = low_sums_[bit];
      TWINFER_UNROLL
      for (size_t index = 0; index < (kCount / 2 >> bit); ++index) {
        sum = sum ^ children[2 * index + 1];
        children[index] = children[2 * index] ^ children[2 * index + 1];
      }
      low_sums_[bit] = sum;
    }
    store_value(children[0], trees_.step_sums, first_node / kCount);
  }

  // Writes the level's syndromes, and writes or reads its correction.
  HWY_INLINE void finish_level(size_t level) {
    const size_t node_count = size_t{1} << level;
    const size_t first_syndrome = get_first_syndrome_index(level);
    Block* const sums = trees_.syndromes + first_syndrome * kTreesPerGroup;
    const Vector left_sum = sum_left_children(level, sums);
    store_value(left_sum, sums, level);
    const Vector cot = load_value(trees_.cots, level);
    if constexpr (kIsSender) {
      store_value(left_sum ^ cot, trees_.corrections, level - 1);
    } else {
      error_ = left_sum ^ cot ^ load_value(trees_.corrections, level - 1);
      // With `error_`, the punctured node's left child differs from the sender's by delta times the choice bit of
      // `cot`. The last sum has an empty bit mask, which selects every parent.
      for (size_t bit = 0; bit <= level; ++bit) {
        const Vector bit_mask = broadcast_index<Vector>((size_t{1} << bit) & (node_count - 1));
        const Vector bits = node_indices_ & bit_mask;
        store_value(load_value(sums, bit) ^ error_.keep_if_equal(bits, bit_mask), sums, bit);
        store_value(cot.keep_if_equal(bits, bit_mask), trees_.syndrome_choices, first_syndrome + bit);
      }
      descend_path(cot, node_count);
    }
  }

  HWY_INLINE void store_puncture(Puncture& puncture) const {
    store_value(parent_indices_, puncture.parent_indices.data(), 0);
    store_value(node_indices_, puncture.node_indices.data(), 0);
    store_value(error_, puncture.errors.data(), 0);
  }

 private:
  static constexpr size_t kLowBitCount = std::countr_zero(kUnrollCount);

  HWY_INLINE Vector load_value(const Block* values, size_t index) const {
    return Vector::load_blocks(values + first_tree_ + index * kTreesPerGroup);
  }
  HWY_INLINE void store_value(Vector value, Block* values, size_t index) const {
    value.store_blocks(values + first_tree_ + index * kTreesPerGroup);
  }

  // The punctured path continues to the left child if the choice bit of `cot` is 1.
  HWY_INLINE void descend_path(Vector cot, size_t node_count) {
    const Vector offset = broadcast_index<Vector>(node_count);
    parent_indices_ = node_indices_;
    node_indices_ = node_indices_ ^ offset ^ (offset & cot.get_choice_masks());
  }

  // Returns the sum of the level's left children, and writes their sums per bit of the parent's index to `bit_sums`.
  HWY_INLINE Vector sum_left_children(size_t level, Block* bit_sums) const {
    for (size_t bit = 0; bit < std::min(level, kLowBitCount); ++bit) {
      store_value(low_sums_[bit], bit_sums, bit);
    }
    Block* const step_sums = trees_.step_sums + first_tree_;
    for (size_t half = (size_t{1} << level) / kUnrollCount / 2; half > 0; half /= 2) {
      Vector upper_sum = broadcast_index<Vector>(0);
      for (size_t index = 0; index < half; ++index) {
        const Vector upper = Vector::load_blocks(step_sums + (half + index) * kTreesPerGroup);
        upper_sum = upper_sum ^ upper;
        (Vector::load_blocks(step_sums + index * kTreesPerGroup) ^ upper)
            .store_blocks(step_sums + index * kTreesPerGroup);
      }
      store_value(upper_sum, bit_sums, kLowBitCount + std::countr_zero(half));
    }
    return Vector::load_blocks(step_sums);
  }

  const Cipher<Vector> cipher_;
  const TreeGroup& trees_;
  const size_t first_tree_;
  Vector node_indices_ = broadcast_index<Vector>(0);  // The members of Puncture.
  Vector parent_indices_ = broadcast_index<Vector>(0);
  Vector error_ = broadcast_index<Vector>(0);
  Vector parent_steps_ = broadcast_index<Vector>(0);  // The first node of the step with the punctured parent.
  Vector step_errors_[kUnrollCount];                  // For the steps that have a child of that parent.
  Vector low_sums_[kLowBitCount];
};

// A row of nodes is one cache line, so each step runs for all `parts` of the row.
template <size_t kCount, typename Part, size_t kPartCount>
HWY_INLINE void expand_level(Part (&parts)[kPartCount], size_t node_count) {
  for (Part& part : parts) {
    part.template start_level<kCount>(node_count);
  }
  for (size_t first_node = 0; first_node < node_count; first_node += kCount) {
    TWINFER_NO_UNROLL
    for (Part& part : parts) {
      part.template expand_step<kCount>(node_count, first_node);
    }
  }
}

// The receiver passes zero for `delta`. Leaves bit 0 of the leaves, and their `puncture`, to the LPN code.
template <typename Vector, bool kIsSender, size_t... kPartIndices>
HWY_NOINLINE HWY_FLATTEN void expand_trees(const TreeGroup& trees, const Block& delta, Puncture& puncture,
                                           std::index_sequence<kPartIndices...>) {
  TreeExpansion<Vector, kIsSender> parts[] = {{trees, delta, kPartIndices * Vector::kLaneCount}...};
  for (size_t level = 1; level < trees.depth; ++level) {
    const size_t node_count = size_t{1} << level;
    level == 1   ? expand_level<2>(parts, node_count)
    : level == 2 ? expand_level<4>(parts, node_count)
                 : expand_level<kUnrollCount>(parts, node_count);
    TWINFER_NO_UNROLL
    for (auto& part : parts) {
      part.finish_level(level);
    }
  }
  for (const auto& part : parts) {
    part.store_puncture(puncture);
  }
}

}  // namespace twinfer::ot::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
