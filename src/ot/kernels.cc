#include "ot/kernels.h"

#include <algorithm>

#include "base/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "ot/kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "ot/tree_expansion-inl.h"

HWY_BEFORE_NAMESPACE();
namespace twinfer::ot::HWY_NAMESPACE {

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
    TWINFER_UNROLL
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

template <typename Vector>
CheckSums sum_syndromes(std::span<const Block> syndromes, const Block* choices, const Block& key) {
  StreamReader<Vector> reader({.key = key});
  ProductSum<Vector> cot_sum;
  Vector choice_sum = Vector::broadcast_block({});
  const size_t count = syndromes.size();
  for (size_t index = 0; index < count;) {
    Vector coefficients[kUnrollCount];
    reader.read_vectors(coefficients);
    TWINFER_UNROLL
    for (const Vector coefficient : coefficients) {
      if (index < count) {
        cot_sum.add_products(coefficient, Vector::load_blocks(&syndromes[index]));
        if (choices != nullptr) {
          choice_sum = choice_sum ^ (coefficient & Vector::load_blocks(choices + index).get_choice_masks());
        }
      }
      index += Vector::kLaneCount;
    }
  }
  return {cot_sum.reduce_sum(), sum_lanes(choice_sum)};
}

// Copies a 32-bit factor to both words of a half.
constexpr uint64_t kBothWords = 0x0000000100000001;

// The matrix, the LPN code and the hash take turns, each on this many rows. Their 160 lines of the table fit the L1
// cache.
constexpr size_t kStepRowCount = 16;
// The hash of a step prefetches this many taps of each row of the next step, and the LPN code the others. So the memory
// is busy during both. See journal/ot-roofline.md.
constexpr size_t kHashTapCount = 6;

// Generates the taps of consecutive steps, as offsets in 64-bit words of the table, and keeps those of the last ones.
template <typename Vector>
class TapReader {
 public:
  static constexpr size_t kKeptStepCount = 4;

  HWY_INLINE explicit TapReader(const RowGroup& rows)
      : cipher_(Vector::broadcast_block(rows.matrix.key)),
        first_counter_(rows.matrix.first_counter),
        tap_mask_((uint64_t{1} << rows.log_dimension) - 1) {
    TWINFER_CHECK(rows.log_dimension <= kHalfBits + kHighBits);
  }

  // Tap j of row r of the step is at j * kStepRowCount + r.
  HWY_INLINE const uint32_t* get_offsets(size_t step_index) const { return steps_[step_index % kKeptStepCount]; }

  HWY_NOINLINE HWY_FLATTEN void generate_step(size_t step_index) {
    uint32_t* const offsets = steps_[step_index % kKeptStepCount];
    TWINFER_NO_UNROLL
    for (size_t first = 0; first < kStepRowCount; first += kRowsPerVector) {
      const size_t row_index = step_index * kStepRowCount + first;
      if (HWY_UNLIKELY(tap_mask_ >> kHalfBits == 0 ? generate_rows<false>(row_index, 0, offsets + first)
                                                   : generate_rows<true>(row_index, 0, offsets + first))) {
        redraw_zero_rows(row_index, offsets + first);
      }
    }
  }

 private:
  static constexpr int kHalfBits = 16;
  static constexpr int kHighBits = 3;
  static constexpr int kOffsetShift = std::countr_zero(2 * kTreesPerGroup);
  static constexpr size_t kRowsPerVector = RowGroup::kRowsPerMatrixBlock * Vector::kLaneCount;
  using Step = uint32_t[kTapCount * kStepRowCount];

  // Returns whether the XOR of a row's taps is zero, as that of every zero row is.
  template <bool kHasHighBits>
  HWY_INLINE bool generate_rows(size_t first_row_index, uint64_t redraw_count, uint32_t* offsets) const {
    constexpr uint64_t kStride = RowGroup::kMatrixBlockStride;
    static constexpr Block kLaneOffsets[] = {{0, 0}, {kStride, 0}, {2 * kStride, 0}, {3 * kStride, 0}};
    const Block first_counter{first_counter_.low + first_row_index / RowGroup::kRowsPerMatrixBlock * kStride,
                              first_counter_.high + redraw_count * RowGroup::kRedrawIncrement};
    Vector counters = Vector::broadcast_block(first_counter) + Vector::load_blocks(kLaneOffsets);
    Vector words[kTapCount / 2 + (kHasHighBits ? 1 : 0)];
    TWINFER_UNROLL
    for (Vector& word : words) {
      word = counters;
      counters = counters + Vector::broadcast_block({1, 0});
    }
    cipher_.encrypt_vectors(words);
    const Vector half_mask = broadcast_index<Vector>((tap_mask_ & UINT16_MAX) * kBothWords << kOffsetShift);
    const Vector high_mask = broadcast_index<Vector>((tap_mask_ & ~uint64_t{UINT16_MAX}) * kBothWords << kOffsetShift);
    Vector sum = broadcast_index<Vector>(0);
    TWINFER_UNROLL
    for (int tap = 0; tap < static_cast<int>(kTapCount); ++tap) {
      Vector tap_offsets = words[tap / 2].shift_halves(kOffsetShift - tap % 2 * kHalfBits) & half_mask;
      if constexpr (kHasHighBits) {
        const Vector high_bits = words[kTapCount / 2].shift_halves(kOffsetShift + kHalfBits - tap * kHighBits);
        tap_offsets = tap_offsets ^ (high_bits & high_mask);
      }
      tap_offsets.store_words(offsets + tap * kStepRowCount);
      sum = sum ^ tap_offsets;
    }
    return sum.has_zero_word();
  }

  static bool is_zero_row(const uint32_t* offsets) {
    for (size_t tap = 0; tap < kTapCount; ++tap) {
      size_t count = 0;
      for (size_t other = 0; other < kTapCount; ++other) {
        count += offsets[other * kStepRowCount] == offsets[tap * kStepRowCount];
      }
      if (count % 2 == 1) {
        return false;
      }
    }
    return true;
  }

  HWY_NOINLINE void redraw_zero_rows(size_t first_row_index, uint32_t* offsets) const {
    for (size_t row = 0; row < kRowsPerVector; ++row) {
      for (uint64_t redraw_count = 1; is_zero_row(offsets + row); ++redraw_count) {
        Step redrawn;
        generate_rows<true>(first_row_index, redraw_count, redrawn);
        for (size_t tap = 0; tap < kTapCount; ++tap) {
          offsets[tap * kStepRowCount + row] = redrawn[tap * kStepRowCount + row];
        }
      }
    }
  }

  HWY_ALIGN Step steps_[kKeptStepCount];
  const Cipher<Vector> cipher_;
  const Block first_counter_;
  const uint64_t tap_mask_;
};

// Finishes the leaves of a group, and applies the LPN code to them.
template <bool kIsSender, PrefetchLevel kLevel>
class RowEncoder {
 public:
  HWY_INLINE RowEncoder(const TreeGroup& trees, const RowGroup& rows, const Puncture& puncture)
      : table_(&rows.table->low), leaves_(trees.leaves), half_row_count_(size_t{1} << (trees.depth - 1)) {
    for (size_t part = 0; part < kPartCount; ++part) {
      const Part parent_indices = load_part(puncture.parent_indices.data(), part);
      const Part noise_indices = load_part(puncture.node_indices.data(), part) ^ parent_indices;
      sums_[part] = broadcast_index<Part>(0);
      parent_steps_[part] = parent_indices & broadcast_index<Part>(~(kStepRowCount - 1));
      for (size_t half = 0; half < (kIsSender ? 0 : 2); ++half) {
        const Part patch =
            clear_choices(load_part(puncture.errors.data(), part)) ^
            Part::broadcast_block({1, 0}).keep_if_equal(noise_indices, broadcast_index<Part>(half * half_row_count_));
        for (size_t row = 0; row < kStepRowCount; ++row) {
          patch.keep_if_equal(parent_indices ^ parent_steps_[part], broadcast_index<Part>(row))
              .store_blocks(&patches_.value[half][row][part * Part::kLaneCount]);
        }
      }
    }
  }

  // Prefetches one tap of kRowCount rows. `offsets` are those of the first row.
  template <size_t kRowCount>
  HWY_INLINE void prefetch_tap(const uint32_t* offsets, size_t tap) const {
    TWINFER_UNROLL
    for (size_t row = 0; row < kRowCount; ++row) {
      __builtin_prefetch(table_ + offsets[tap * kStepRowCount + row], 0, kLocality);
    }
    asm volatile("");  // GCC 12 deletes the calls of a function that only prefetches.
  }

  // `offsets` are the step's taps, and `next_offsets` those to prefetch.
  HWY_NOINLINE HWY_FLATTEN void encode_step(size_t step_index, const uint32_t* offsets, const uint32_t* next_offsets,
                                            Block* cots) {
    const uint64_t* const table = table_;
    const size_t first_row_index = step_index * kStepRowCount;
    const Block* const leaves = leaves_ + first_row_index * kTreesPerGroup;
    const TreeBlocks* const patches = patches_.value[first_row_index >= half_row_count_];
    const Part step = broadcast_index<Part>(first_row_index & (half_row_count_ - 1));
    Part step_masks[kPartCount];
    Part sums[kPartCount];
    TWINFER_UNROLL
    for (size_t part = 0; part < kPartCount; ++part) {
      step_masks[part] = broadcast_index<Part>(UINT64_MAX).keep_if_equal(step, parent_steps_[part]);
      sums[part] = sums_[part];
    }
    TWINFER_NO_UNROLL
    for (size_t row = 0; row < kStepRowCount; ++row) {
      Part values[kPartCount];
      TWINFER_UNROLL
      for (size_t part = 0; part < kPartCount; ++part) {
        values[part] = clear_choices(load_part(leaves + row * kTreesPerGroup, part));
        if constexpr (!kIsSender) {
          values[part] = values[part] ^ (load_part(patches[row].data(), part) & step_masks[part]);
        }
      }
      TWINFER_UNROLL
      for (size_t tap = 0; tap < kTapCount; ++tap) {
        if (tap >= kHashTapCount) {
          __builtin_prefetch(table + next_offsets[tap * kStepRowCount + row], 0, kLocality);
        }
        const auto* entry = reinterpret_cast<const Block*>(table + offsets[tap * kStepRowCount + row]);
        TWINFER_UNROLL
        for (size_t part = 0; part < kPartCount; ++part) {
          values[part] = values[part].extend_sum(load_part(entry, part));
        }
      }
      TWINFER_UNROLL
      for (size_t part = 0; part < kPartCount; ++part) {
        values[part].store_blocks(cots + row * kTreesPerGroup + part * Part::kLaneCount);
        sums[part] = sums[part] ^ values[part];
      }
    }
    TWINFER_UNROLL
    for (size_t part = 0; part < kPartCount; ++part) {
      sums_[part] = sums[part];
    }
  }

  // The sum of all rows.
  HWY_INLINE void store_sums(Block* sums) const {
    for (size_t part = 0; part < kPartCount; ++part) {
      sums_[part].store_blocks(sums + part * Part::kLaneCount);
    }
  }

 private:
  using Part = BlockVector<kMaxLaneCount>;
  static constexpr int kLocality = kLevel == PrefetchLevel::kL1 ? 3 : 2;
  static constexpr size_t kPartCount = kTreesPerGroup / Part::kLaneCount;

  static HWY_INLINE Part load_part(const Block* row, size_t part) {
    return Part::load_blocks(row + part * Part::kLaneCount);
  }

  // What the receiver adds to the step of each half of the leaves that has a child of the punctured parent.
  alignas(64) Secret<TreeBlocks[2][kIsSender ? 1 : kStepRowCount]> patches_;
  Part parent_steps_[kPartCount];
  Part sums_[kPartCount];
  const uint64_t* const table_;
  const Block* const leaves_;
  const size_t half_row_count_;
};

// Hashes kCount vectors of COTs into the OTs of `batch` from `first_index` on. The hash's last XOR follows the packing
// of the words, which leaves a quarter of the vectors.
template <typename Vector, bool kIsSender, bool kIsWide, size_t kCount, typename Callback>
HWY_INLINE void hash_cots(const Cipher<Vector>& cipher, const Block& delta, Vector (&cots)[kCount], PadBatch& batch,
                          size_t first_index, const Callback& on_round) {
  constexpr size_t kPadCount = kIsSender ? 2 : 1;
  Vector states[kPadCount * kCount];
  Vector input_words[kCount / 4];
  TWINFER_UNROLL
  for (size_t index = 0; index < kCount; ++index) {
    states[index] = cots[index];
    if constexpr (kIsSender) {
      states[kCount + index] = cots[index] ^ Vector::broadcast_block(delta);
    }
    if (index % 4 == 0) {
      input_words[index / 4] = Vector::pack_low_words(cots + index);
      if constexpr (!kIsSender) {
        (input_words[index / 4] & broadcast_index<Vector>(kBothWords))
            .store_words(&batch.choices[first_index + index * Vector::kLaneCount]);
      }
    }
  }
  cipher.encrypt_vectors(states, on_round);
  for (size_t word_index = 0; word_index < (kIsWide ? batch.word_count : 1); ++word_index) {
    const uint32_t delta_word = std::bit_cast<std::array<uint32_t, kMaxPadWordCount>>(delta)[word_index];
    TWINFER_UNROLL
    for (size_t index = 0; index < kCount; index += 4) {
      const size_t offset = word_index * kBatchOtCount + first_index + index * Vector::kLaneCount;
      const Vector inputs = kIsWide ? Vector::pack_low_words(cots + index) : input_words[index / 4];
      (Vector::pack_low_words(states + index) ^ inputs).store_words(&batch.pads[0][offset]);
      if constexpr (kIsSender) {
        (Vector::pack_low_words(states + kCount + index) ^ inputs ^ broadcast_index<Vector>(delta_word * kBothWords))
            .store_words(&batch.pads[1][offset]);
      }
    }
    TWINFER_UNROLL
    for (size_t index = 0; index < kPadCount * kCount; ++index) {
      states[index] = states[index].drop_low_word();
      if (index < kCount) {
        cots[index] = cots[index].drop_low_word();
      }
    }
  }
}

// The table exceeds the L2 cache. So each step prefetches the next one's lines.
template <typename Vector, bool kIsSender, PrefetchLevel kLevel>
class GroupEncoder {
 public:
  HWY_INLINE GroupEncoder(const TreeGroup& trees, const RowGroup& rows, const Puncture& puncture)
      : taps_(rows),
        encoder_(trees, rows, puncture),
        trees_(trees),
        step_count_((size_t{1} << trees.depth) / kStepRowCount) {}

  HWY_INLINE void encode_group(const PadOutput* pads) {
    for (size_t step_index = 0; step_index < kLeadStepCount; ++step_index) {
      taps_.generate_step(step_index);
    }
    if (pads == nullptr) {
      for (size_t step_index = 0; step_index < step_count_; ++step_index) {
        for (size_t tap = 0; tap < kHashTapCount; ++tap) {
          encoder_.template prefetch_tap<kStepRowCount>(taps_.get_offsets(step_index + 1), tap);
        }
        encode_step(step_index, trees_.leaves + step_index * kStepOtCount);
      }
    } else {
      for (size_t batch_index = 0; batch_index < step_count_ / kBatchStepCount; ++batch_index) {
        pads->batch->word_count = pads->get_word_count(batch_index);
        TWINFER_CHECK(pads->batch->word_count <= kMaxPadWordCount);
        pads->batch->word_count == 1 ? hash_batch<false>(*pads, batch_index) : hash_batch<true>(*pads, batch_index);
        pads->store_batch(batch_index);
      }
    }
    const size_t last_syndrome = (get_syndrome_count(trees_.depth) - 1) * kTreesPerGroup;
    encoder_.store_sums(trees_.syndromes + last_syndrome);
    encoder_.store_sums(trees_.syndrome_choices + last_syndrome);
  }

 private:
  static constexpr size_t kStepOtCount = kStepRowCount * kTreesPerGroup;
  static constexpr size_t kBatchStepCount = kBatchOtCount / kStepOtCount;
  // One more than the prefetches need, so that they do not wait for AES.
  static constexpr size_t kLeadStepCount = 2;
  static constexpr size_t kPartCount = kTreesPerGroup / Vector::kLaneCount;
  // A pass is one call of hash_cots().
  static constexpr size_t kPassVectorCount = kIsSender ? kUnrollCount / 2 : kUnrollCount;
  static constexpr size_t kPassRowCount = kPassVectorCount / kPartCount;
  static_assert(kLeadStepCount < TapReader<Vector>::kKeptStepCount && kHashTapCount <= kAesRoundCount);

  // After the last step, the prefetches repeat an earlier one's.
  HWY_INLINE void encode_step(size_t step_index, Block* cots) {
    if (step_index + kLeadStepCount < step_count_) {
      taps_.generate_step(step_index + kLeadStepCount);
    }
    encoder_.encode_step(step_index, taps_.get_offsets(step_index), taps_.get_offsets(step_index + 1), cots);
  }

  template <bool kIsWide>
  HWY_NOINLINE HWY_FLATTEN void hash_batch(const PadOutput& pads, size_t batch_index) {
    const Cipher<Vector> cipher(Vector::broadcast_block(pads.keys[batch_index]));
    const Block delta = kIsSender ? *trees_.delta : Block{};
    PadBatch& batch = *pads.batch;
    for (size_t step_offset = 0; step_offset < kBatchStepCount; ++step_offset) {
      const size_t step_index = batch_index * kBatchStepCount + step_offset;
      encode_step(step_index, step_cots_.value);
      const uint32_t* const next_offsets = taps_.get_offsets(step_index + 1);
      TWINFER_NO_UNROLL
      for (size_t row = 0; row < kStepRowCount; row += kPassRowCount) {
        // Each four vectors are one part of four rows.
        Vector cots[kPassVectorCount];
        TWINFER_UNROLL
        for (size_t index = 0; index < kPassVectorCount; ++index) {
          const size_t column = row * kPartCount / 4 + index / 4;
          cots[index] = Vector::load_blocks(step_cots_.value + (column / kPartCount * 4 + index % 4) * kTreesPerGroup +
                                            column % kPartCount * Vector::kLaneCount);
        }
        hash_cots<Vector, kIsSender, kIsWide>(
            cipher, delta, cots, batch, step_offset * kStepOtCount + row * kTreesPerGroup,
            [&](size_t round_index) HWY_ATTR {
              const size_t tap = round_index * kHashTapCount / kAesRoundCount;
              if ((round_index + 1) * kHashTapCount / kAesRoundCount > tap) {
                encoder_.template prefetch_tap<kPassRowCount>(next_offsets + row, tap);
              }
            });
      }
    }
  }

  TapReader<Vector> taps_;
  RowEncoder<kIsSender, kLevel> encoder_;
  alignas(64) Secret<Block[kStepOtCount]> step_cots_;
  const TreeGroup& trees_;
  const size_t step_count_;
};

template <typename Vector, PrefetchLevel kLevel>
void expand_group_at_level(const TreeGroup& trees, const RowGroup& rows, const PadOutput* pads) {
  constexpr std::make_index_sequence<kTreesPerGroup / Vector::kLaneCount> kParts;
  Secret<Puncture> puncture;
  if (trees.delta != nullptr) {
    expand_trees<Vector, true>(trees, *trees.delta, puncture.value, kParts);
    GroupEncoder<Vector, true, kLevel>(trees, rows, puncture.value).encode_group(pads);
  } else {
    expand_trees<Vector, false>(trees, {}, puncture.value, kParts);
    GroupEncoder<Vector, false, kLevel>(trees, rows, puncture.value).encode_group(pads);
  }
}

template <typename Vector>
void expand_group(const TreeGroup& trees, const RowGroup& rows, const PadOutput* pads) {
  thread_local PrefetchSelector selector;
  const auto start_time = std::chrono::steady_clock::now();
  rows.prefetch_level.value_or(selector.get_level()) == PrefetchLevel::kL1
      ? expand_group_at_level<Vector, PrefetchLevel::kL1>(trees, rows, pads)
      : expand_group_at_level<Vector, PrefetchLevel::kL2>(trees, rows, pads);
  selector.record_duration(std::chrono::steady_clock::now() - start_time);
}

template <size_t kLaneCount, typename Vector = BlockVector<kLaneCount>>
constexpr Kernels kKernels{.lane_count = kLaneCount,
                           .generate_blocks = generate_blocks<Vector>,
                           .sum_products = sum_products<Vector>,
                           .expand_group = expand_group<Vector>,
                           .sum_syndromes = sum_syndromes<Vector>};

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
