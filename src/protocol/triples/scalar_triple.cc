// Shares of A * b for a vector A of the OTs' sender and a scalar b of their receiver, once in each direction. This is
// the small-field VOLE of SoftSpokenOT (Roy, eprint 2022/192), over the integers modulo 2^k.
//
// The receiver's k choice bits are b. Each digit of b punctures a tree, whose leaves expand to vectors r_i.
//
//   Sender:    u = sum(r_i), and the share sum(i r_i). Its mask A is the u of the first digit. For each other
//              digit it sends A - u.
//   Receiver:  digit * (A - u) + sum((digit - i) r_i), in which the punctured leaf has the factor 0.
//
// The receiver lacks r_digit, which hides u. It sends nothing. A unit is a range of blocks. If a vector spans several
// units, each builds its trees again.
#include <cstring>

#include "protocol/tensor_store.h"
#include "protocol/triples/plain_ots.h"
#include "protocol/triples/punctured_tree.h"
#include "protocol/triples/triple_exchange.h"
#include "ring/elementwise.h"

namespace twinfer::protocol {
namespace {

using ring::WideRingArray;

constexpr size_t kGeneratorWordCount = 16;  // The generator's granularity, for either word.

struct ScalarLayout {
  size_t scalar_count = 0;
  size_t vector_size = 0;
  unsigned ring_bits = 0;
  unsigned digit_bits = 0;

  size_t get_digit_count() const { return ring::divide_rounding_up(ring_bits, digit_bits); }
  unsigned get_depth(unsigned first_bit) const { return std::min(digit_bits, ring_bits - first_bit); }
  size_t count_tree_bytes() const { return (ring_bits - get_digit_count()) * sizeof(NodePair); }
  size_t count_correction_bits() const {
    return (get_digit_count() - 1) * ring_bits - digit_bits * get_digit_count() * (get_digit_count() - 1) / 2;
  }
  // For one scalar and direction, on one core. See journal/product-triples.md.
  size_t estimate_nanoseconds() const {
    size_t leaf_count = 0;
    for (unsigned first_bit = 0; first_bit < ring_bits; first_bit += digit_bits) {
      leaf_count += size_t{1} << get_depth(first_bit);
    }
    return leaf_count *
           (kLeafNanoseconds + ring::divide_rounding_up(vector_size, kGeneratorWordCount) * kBatchNanoseconds);
  }

  static constexpr size_t kLeafNanoseconds = 150;
  static constexpr size_t kBatchNanoseconds = 8;
};

// sum(r_i) and sum(i r_i) over a tree's leaves.
struct LeafSums {
  WideRingArray total;
  WideRingArray weighted;
};

// Writes the sums for the `positions` of the vectors to the elements from `first_index` on.
template <ring::RingWord Word>
void sum_leaves(const PuncturedTree& tree, ring::Range positions, size_t first_index, SecretArray<Word>& scratch,
                LeafSums& sums) {
  const size_t skipped_count = positions.begin % kGeneratorWordCount;
  const size_t size =
      ring::divide_rounding_up(skipped_count + positions.get_size(), kGeneratorWordCount) * kGeneratorWordCount;
  const std::span<Word> leaf = std::span(scratch).first(size);
  const std::span<Word> total = std::span(scratch).subspan(size, size);
  const std::span<Word> weighted = std::span(scratch).subspan(2 * size, size);
  std::fill_n(total.begin(), 2 * size, 0);
  for (size_t index = tree.get_leaf_count(); index-- > 0;) {
    tree.expand_leaf(index, (positions.begin - skipped_count) * sizeof(Word),
                     {reinterpret_cast<uint8_t*>(leaf.data()), leaf.size_bytes()});
    ring::add_running_sums(leaf, total, weighted);
  }
  std::copy_n(&total[skipped_count], positions.get_size(), &sums.total[first_index]);
  std::copy_n(&weighted[skipped_count], positions.get_size(), &sums.weighted[first_index]);
}

// One party's work on one unit and direction.
class ScalarUnit {
 public:
  ScalarUnit(const ScalarLayout& layout, ring::Range elements)
      : layout_(layout),
        elements_(elements),
        tree_(static_cast<uint32_t>(elements.begin / ring::kBlockElementCount)),
        sums_{create_words(), create_words()},
        narrow_scratch_(3 * (std::min(elements.get_size(), layout.vector_size) + 2 * kGeneratorWordCount)),
        wide_scratch_(layout.ring_bits > 32 ? narrow_scratch_.size() : 0) {}

  // Zeros, for whole blocks.
  WideRingArray create_words() const {
    return WideRingArray::create_zeroed(count_blocks(elements_.get_size()) * ring::kBlockElementCount);
  }

  // Calls `build_tree(scalar, its indexes in the unit, tree)` for each scalar, and sums the leaves.
  template <typename Builder>
  LeafSums& sum_digit(unsigned first_bit, const Builder& build_tree) {
    for (size_t begin = elements_.begin; begin < elements_.end;) {
      const size_t scalar = begin / layout_.vector_size;
      const size_t position = begin % layout_.vector_size;
      const size_t size = std::min(layout_.vector_size - position, elements_.end - begin);
      const size_t first_index = begin - elements_.begin;
      build_tree(scalar, ring::Range{first_index, first_index + size}, tree_);
      if (layout_.ring_bits - first_bit > 32) {
        sum_leaves(tree_, {position, position + size}, first_index, wide_scratch_, sums_);
      } else {
        sum_leaves(tree_, {position, position + size}, first_index, narrow_scratch_, sums_);
      }
      begin += size;
    }
    return sums_;
  }

 private:
  const ScalarLayout& layout_;
  ring::Range elements_;
  PuncturedTree tree_;
  LeafSums sums_;
  RingArray narrow_scratch_;
  WideRingArray wide_scratch_;
};

// Removes `byte_count` bytes from the front of `message`.
template <typename Span>
Span take_bytes(size_t byte_count, Span& message) {
  return std::exchange(message, message.subspan(byte_count)).first(byte_count);
}

// A message has the corrections of each digit but the first, the salt, and then the trees by digit, scalar and level.
class ScalarExchange final : public TripleExchange {
 public:
  explicit ScalarExchange(const ScalarLayout& layout)
      : layout_(layout), ots_(create_plain_ots(std::array{kMaxPadBits})) {
    constexpr size_t kUnitNanoseconds = 1'000'000;
    constexpr size_t kMaxUnitBlockCount = 8;  // The vectors stay in the first-level cache.
    const size_t element_count = kUnitNanoseconds * layout.vector_size / layout.estimate_nanoseconds();
    unit_block_count_ = std::clamp<size_t>(element_count / ring::kBlockElementCount, 1, kMaxUnitBlockCount);
  }

  std::shared_ptr<const OtGate> get_ots() const override { return ots_; }
  size_t get_ot_block_count() const override { return count_blocks(get_salt_ot_index() + 1); }
  size_t get_element_count(TriplePart part) const override {
    return layout_.scalar_count * (part == kRightMask ? 1 : layout_.vector_size);
  }
  size_t get_unit_count() const override {
    return ring::divide_rounding_up(count_blocks(get_element_count(kLeftMask)), unit_block_count_);
  }

  size_t get_message_bytes(Role /*writer*/, size_t unit_index) const override {
    const ring::Range elements = get_elements(unit_index);
    const size_t scalar_count = (elements.end - 1) / layout_.vector_size + 1 - elements.begin / layout_.vector_size;
    return count_correction_bytes(elements, layout_.count_correction_bits()) + sizeof(uint64_t) +
           scalar_count * layout_.count_tree_bytes();
  }

  void write_unit(Role role, size_t unit_index, TripleStore& store, MutableBytes message) const override {
    const auto get_pads = [&](size_t ot_index) {
      const PlainOtBlock ots = select_ots(role, get_other_role(role), ot_index, store);
      const size_t index = ot_index % ring::kBlockElementCount;
      return NodePair{ots.get_wide_pad(0, index), ots.get_wide_pad(1, index)};
    };
    const ring::Range elements = get_elements(unit_index);
    MutableBytes corrections = take_bytes(count_correction_bytes(elements, layout_.count_correction_bits()), message);
    uint64_t salt = 0;
    std::memcpy(&salt, get_pads(get_salt_ot_index())[0].data(), sizeof(salt));
    std::memcpy(take_bytes(sizeof(salt), message).data(), &salt, sizeof(salt));

    ScalarUnit unit(layout_, elements);
    WideRingArray mask = unit.create_words();
    WideRingArray share = unit.create_words();
    for (unsigned first_bit = 0; first_bit < layout_.ring_bits; first_bit += layout_.digit_bits) {
      LeafSums& sums = unit.sum_digit(first_bit, [&](size_t scalar, ring::Range, PuncturedTree& tree) {
        const size_t first_ot = scalar * layout_.ring_bits + first_bit;
        tree.start_as_sender(get_tree_salt(salt, first_ot), get_pads(first_ot));
        for (unsigned level = 1; level < layout_.get_depth(first_bit); ++level) {
          const NodePair level_sums = tree.add_sender_level(get_pads(first_ot + level));
          std::memcpy(take_bytes(sizeof(level_sums), message).data(), &level_sums, sizeof(level_sums));
        }
      });
      ring::multiply_add(sums.weighted, uint64_t{1} << first_bit, share);
      if (first_bit == 0) {
        std::ranges::copy(sums.total, mask.begin());
        continue;
      }
      const unsigned bit_count = layout_.ring_bits - first_bit;
      std::ranges::transform(mask, sums.total, sums.total.begin(), std::minus());
      ring::pack_bits(sums.total, bit_count, take_bytes(count_correction_bytes(elements, bit_count), corrections));
    }
    store.store_blocks(kLeftMask, unit_index * unit_block_count_, mask);
    store.store_blocks(kProductShare, unit_index * unit_block_count_, share);
  }

  void read_unit(Role role, size_t unit_index, TripleStore& store, Bytes received) const override {
    const ring::Range elements = get_elements(unit_index);
    Bytes corrections = take_bytes(count_correction_bytes(elements, layout_.count_correction_bits()), received);
    uint64_t salt = 0;
    std::memcpy(&salt, take_bytes(sizeof(salt), received).data(), sizeof(salt));

    ScalarUnit unit(layout_, elements);
    WideRingArray share = unit.create_words();
    WideRingArray digits = unit.create_words();
    WideRingArray correction = unit.create_words();
    for (unsigned first_bit = 0; first_bit < layout_.ring_bits; first_bit += layout_.digit_bits) {
      const LeafSums& sums = unit.sum_digit(first_bit, [&](size_t scalar, ring::Range indexes, PuncturedTree& tree) {
        for (unsigned level = 0; level < layout_.get_depth(first_bit); ++level) {
          const size_t ot_index = scalar * layout_.ring_bits + first_bit + level;
          const PlainOtBlock ots = select_ots(role, role, ot_index, store);
          const TreeNode pad = ots.get_wide_pad(0, ot_index % ring::kBlockElementCount);
          const uint32_t choice = ots.get_choice(ot_index % ring::kBlockElementCount);
          if (level == 0) {
            tree.start_as_receiver(get_tree_salt(salt, ot_index), pad, choice);
          } else {
            NodePair level_sums;
            std::memcpy(&level_sums, take_bytes(sizeof(level_sums), received).data(), sizeof(level_sums));
            tree.add_receiver_level(pad, choice, level_sums);
          }
        }
        std::fill_n(&digits[indexes.begin], indexes.get_size(), tree.get_punctured_index());
      });
      if (const unsigned bit_count = layout_.ring_bits - first_bit; first_bit > 0) {
        ring::unpack_bits(take_bytes(count_correction_bytes(elements, bit_count), corrections), bit_count, correction);
      }
      for (size_t index = 0; index < share.size(); ++index) {
        share[index] += (digits[index] * (sums.total[index] + correction[index]) - sums.weighted[index]) << first_bit;
      }
    }
    store.add_to_share(unit_index * unit_block_count_, share);
    store_scalar_masks(role, elements, store);
  }

 private:
  // The sender publishes a pad of this spare OT.
  size_t get_salt_ot_index() const { return layout_.scalar_count * layout_.ring_bits; }
  static uint64_t get_tree_salt(uint64_t salt, size_t first_ot_index) { return salt + first_ot_index; }

  static size_t count_correction_bytes(ring::Range elements, size_t bit_count) {
    return count_blocks(elements.get_size()) * bit_count * ring::kBlockBytesPerBit;
  }

  ring::Range get_elements(size_t unit_index) const {
    const size_t unit_size = unit_block_count_ * ring::kBlockElementCount;
    return {unit_index * unit_size, std::min((unit_index + 1) * unit_size, get_element_count(kLeftMask))};
  }

  PlainOtBlock select_ots(Role role, Role receiver, size_t ot_index, TripleStore& store) const {
    return {*ots_, role, receiver, 0, store.get_ot_block(ot_index / ring::kBlockElementCount)};
  }

  // The blocks of B whose first vector begins in `elements`.
  void store_scalar_masks(Role role, ring::Range elements, TripleStore& store) const {
    const size_t block_size = ring::kBlockElementCount * layout_.vector_size;
    for (size_t block = ring::divide_rounding_up(elements.begin, block_size); block * block_size < elements.end;
         ++block) {
      WideRingArray masks = WideRingArray::create_zeroed(ring::kBlockElementCount);
      const size_t first_ot = block * masks.size() * layout_.ring_bits;
      for (size_t index = 0; index < std::min(masks.size() * layout_.ring_bits, get_salt_ot_index() - first_ot);
           ++index) {
        const uint64_t choice =
            select_ots(role, role, first_ot + index, store).get_choice(index % ring::kBlockElementCount);
        masks[index / layout_.ring_bits] |= choice << index % layout_.ring_bits;
      }
      store.store_blocks(kRightMask, block, masks);
    }
  }

  ScalarLayout layout_;
  std::shared_ptr<const OtGate> ots_;
  size_t unit_block_count_ = 1;
};

}  // namespace

std::shared_ptr<const TripleExchange> create_scalar_exchange(size_t scalar_count, size_t vector_size,
                                                             unsigned ring_bits, unsigned digit_bits) {
  TWINFER_CHECK(digit_bits >= 1 && digit_bits <= kMaxTreeDepth);
  return std::make_shared<const ScalarExchange>(ScalarLayout{scalar_count, vector_size, ring_bits, digit_bits});
}

unsigned choose_scalar_digit_bits(size_t vector_size, unsigned ring_bits) {
  // A server with 14 cores and 1 Gbit/s has 14 core-ns per bit, and works as the sender and as the receiver.
  constexpr size_t kNanosecondsPerBit = 7;
  std::array<size_t, kMaxTreeDepth> costs{};
  for (unsigned digit_bits = 1; digit_bits <= kMaxTreeDepth; ++digit_bits) {
    const ScalarLayout layout{1, vector_size, ring_bits, digit_bits};
    const size_t bit_count = 8 * layout.count_tree_bytes() + vector_size * layout.count_correction_bits();
    costs[digit_bits - 1] = kNanosecondsPerBit * bit_count + layout.estimate_nanoseconds();
  }
  return 1 + static_cast<unsigned>(std::ranges::min_element(costs) - costs.begin());
}

}  // namespace twinfer::protocol
