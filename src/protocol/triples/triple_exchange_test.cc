#include "protocol/triples/triple_exchange.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "protocol/testing/view_check.h"
#include "protocol/triples/punctured_tree.h"

namespace twinfer::protocol {
namespace {

class MemoryStore final : public TripleStore {
 public:
  explicit MemoryStore(const TripleExchange& exchange) : block_bytes_(exchange.get_ots()->get_pad_bytes_per_block(0)) {
    planes_ = Buffer(exchange.get_ot_block_count() * block_bytes_);
    for (size_t part = 0; part < kTriplePartCount; ++part) {
      parts[part].resize(count_blocks(exchange.get_element_count(TriplePart(part))) * ring::kBlockElementCount);
    }
  }

  MutableBytes get_planes(size_t block_index) {
    return select_units(MutableBytes(planes_), {block_index, block_index + 1}, block_bytes_);
  }
  Bytes get_ot_block(size_t block_index) override { return get_planes(block_index); }
  void store_blocks(TriplePart part, size_t first_block_index, std::span<const uint64_t> words) override {
    std::ranges::copy(words, &parts[part][first_block_index * ring::kBlockElementCount]);
  }
  void add_to_share(size_t first_block_index, std::span<const uint64_t> words) override {
    uint64_t* sums = &parts[kProductShare][first_block_index * ring::kBlockElementCount];
    std::transform(words.begin(), words.end(), sums, sums, std::plus());
  }

  std::array<std::vector<uint64_t>, kTriplePartCount> parts;

 private:
  size_t block_bytes_;
  Buffer planes_;
};

// Gives word `word_index` of a pad of the OT with that index in its slot.
using PadSource = std::function<uint32_t(size_t ot_index, size_t word_index)>;

PadSource create_random_pads(uint64_t seed) {
  return [generator = std::mt19937(seed)](size_t, size_t) mutable { return static_cast<uint32_t>(generator()); };
}

struct ExchangeRun {
  ByRole<MemoryStore> stores;
  ByRole<std::vector<uint8_t>> messages;  // Of all units.
};

// The receivers' choices and pads depend only on `known_pads`, and the pads that they lack on `hidden_pads`.
ExchangeRun run_exchange(const TripleExchange& exchange, PadSource known_pads, PadSource hidden_pads) {
  ExchangeRun run{{MemoryStore(exchange), MemoryStore(exchange)}};
  const OtGate& gate = *exchange.get_ots();
  for (size_t block = 0; block < exchange.get_ot_block_count(); ++block) {
    for (size_t slot = 0; slot < gate.get_slots(0).size(); ++slot) {
      const Role receiver = gate.get_slots(0)[slot].receiver;
      const Role sender = get_other_role(receiver);
      RingArray choices(ring::kBlockElementCount);
      RingArray chosen(gate.get_slots(0)[slot].get_pad_word_count() * choices.size());
      std::array pads = {RingArray(chosen.size()), RingArray(chosen.size())};
      for (size_t index = 0; index < chosen.size(); ++index) {
        const size_t element = index % choices.size();
        const size_t ot_index = block * choices.size() + element;
        choices[element] = index == element ? known_pads(ot_index, kMaxPadWordCount) % 2 : choices[element];
        pads[choices[element]][index] = chosen[index] = known_pads(ot_index, index / choices.size());
        pads[1 - choices[element]][index] = hidden_pads(ot_index, index / choices.size());
      }
      gate.get_slots(receiver)[slot].store_receiver_pads(OtBlockWords(choices), chosen,
                                                         run.stores[receiver].get_planes(block));
      gate.get_slots(sender)[slot].store_sender_pads(pads[0], pads[1], run.stores[sender].get_planes(block));
    }
  }
  for (size_t unit = exchange.get_unit_count(); unit-- > 0;) {
    ByRole<Buffer> messages;
    for (const Role role : kRoles) {
      messages[role] = Buffer(exchange.get_message_bytes(role, unit));
      exchange.write_unit(role, unit, run.stores[role], messages[role]);
      run.messages[role].insert(run.messages[role].begin(), messages[role].begin(), messages[role].end());
    }
    for (const Role role : kRoles) {
      exchange.read_unit(role, unit, run.stores[role], messages[get_other_role(role)]);
    }
  }
  return run;
}

// `right_part` holds B, with one element per `vector_size` elements of A.
void expect_exact_triple(const TripleExchange& exchange, TriplePart right_part, size_t vector_size,
                         unsigned ring_bits) {
  const ExchangeRun run = run_exchange(exchange, create_random_pads(ring_bits), create_random_pads(~ring_bits));
  const auto& [first, second] = run.stores;
  uint64_t mask_bits = 0;
  for (size_t index = 0; index < exchange.get_element_count(kLeftMask); ++index) {
    const uint64_t expected = first.parts[kLeftMask][index] * second.parts[right_part][index / vector_size] +
                              second.parts[kLeftMask][index] * first.parts[right_part][index / vector_size];
    const uint64_t actual = first.parts[kProductShare][index] + second.parts[kProductShare][index];
    ASSERT_EQ((actual - expected) << (64 - ring_bits), 0) << "ring_bits " << ring_bits << ", element " << index;
    mask_bits |= first.parts[kLeftMask][index];
  }
  EXPECT_EQ(~mask_bits << (64 - ring_bits), 0);
}

TEST(TripleExchangeTest, ScalarTriplesAreExactInEveryRingAndWithEveryDigit) {
  for (unsigned ring_bits = 1; ring_bits <= 56; ++ring_bits) {
    for (unsigned digit_bits = 1; digit_bits <= kMaxTreeDepth; ++digit_bits) {
      expect_exact_triple(*create_scalar_exchange(3, 21, ring_bits, digit_bits), kRightMask, 21, ring_bits);
    }
  }
}

TEST(TripleExchangeTest, ScalarTriplesAreExactAcrossUnitsAndBlocks) {
  for (const auto& [scalar_count, vector_size] : {std::pair<size_t, size_t>(2, 5003), {530, 7}, {1025, 1}, {512, 8}}) {
    const auto exchange =
        create_scalar_exchange(scalar_count, vector_size, 38, choose_scalar_digit_bits(vector_size, 38));
    EXPECT_GT(exchange->get_unit_count(), 1);
    expect_exact_triple(*exchange, kRightMask, vector_size, 38);
  }
}

TEST(TripleExchangeTest, SquareTriplesAreExactInEveryRing) {
  for (unsigned ring_bits = 1; ring_bits <= 56; ++ring_bits) {
    expect_exact_triple(*create_square_exchange(100 + ring_bits % 3 * 512, ring_bits), kLeftMask, 1, ring_bits);
  }
}

// The rank of the bits of role 0's message and of its mask A, over runs in which role 1 has the same OT outputs.
size_t compute_view_rank(const TripleExchange& exchange, unsigned ring_bits, size_t run_count) {
  std::vector<testing::BitRow> rows;
  for (size_t run_index = 0; run_index < run_count; ++run_index) {
    const ExchangeRun run = run_exchange(exchange, create_random_pads(0), create_random_pads(1 + run_index));
    std::vector<bool> bits;
    bits.reserve(rows.size());
    for (size_t index = 0; index < 8 * run.messages[kRole0].size(); ++index) {
      bits.push_back((run.messages[kRole0][index / 8] >> index % 8 & 1) != 0);
    }
    for (size_t index = 0; index < exchange.get_element_count(kLeftMask) * ring_bits; ++index) {
      bits.push_back((run.stores[kRole0].parts[kLeftMask][index / ring_bits] >> index % ring_bits & 1) != 0);
    }
    rows.resize(bits.size(), testing::BitRow(run_count));
    for (size_t index = 0; index < bits.size(); ++index) {
      rows[index][run_index] = bits[index];
    }
  }
  return testing::compute_binary_rank(rows);
}

TEST(TripleExchangeTest, ScalarReceiverSeesUniformBitsThatHideTheMask) {
  // Two scalars with two trees of two levels each. A's 4 bits, and 2 bits of corrections.
  constexpr size_t kSecretBitCount = 2 * 2 * 256 + 2 * 3 * (4 + 2);
  const size_t rank = compute_view_rank(*create_scalar_exchange(2, 3, 4, 2), 4, 1216);
  // The salt varies only if it is a pad that the receiver lacks.
  EXPECT_TRUE(rank == kSecretBitCount || rank == kSecretBitCount + 64) << rank;
}

TEST(TripleExchangeTest, SquareReceiverSeesUniformBitsThatHideTheMask) {
  constexpr unsigned kRingBits = 7;
  const auto exchange = create_square_exchange(2 * ring::kBlockElementCount, kRingBits);
  // Role 0 sends for the second block. Its elements are the samples, so role 1 has equal OT outputs in all of them.
  for (uint32_t seed = 0; seed < 16; ++seed) {
    std::mt19937 generator(seed);
    std::array<uint32_t, kMaxPadWordCount + 1> known_words{};
    const auto get_known_word = [&](size_t ot_index, size_t word_index) {
      return known_words[word_index] = ot_index == 0 ? generator() : known_words[word_index];
    };
    const ExchangeRun run = run_exchange(*exchange, get_known_word, create_random_pads(~seed));
    std::vector<testing::BitRow> rows;
    const auto add_rows = [&](std::span<const uint64_t> words, unsigned bit_count) {
      for (unsigned bit = 0; bit < bit_count; ++bit) {
        std::ranges::transform(words, std::back_inserter(rows.emplace_back()),
                               [&](uint64_t word) { return (word >> bit & 1) != 0; });
      }
    };
    add_rows(std::span(run.stores[kRole0].parts[kLeftMask]).subspan(ring::kBlockElementCount), kRingBits);
    const Buffer message = Buffer::copy_from(run.messages[kRole0]);
    Bytes rest = message;
    for (unsigned bit_count = kRingBits - 2; bit_count > 0; --bit_count) {
      ring::WideRingArray words(ring::kBlockElementCount);
      ring::unpack_bits(rest.first(bit_count * ring::kBlockBytesPerBit), bit_count, words);
      rest = rest.subspan(bit_count * ring::kBlockBytesPerBit);
      add_rows(words, bit_count);
    }
    EXPECT_TRUE(rest.empty());
    EXPECT_EQ(testing::compute_binary_rank(rows), rows.size());
  }
}

TEST(TripleExchangeTest, ReceiverLacksExactlyTheLeafOfItsChoices) {
  std::mt19937 generator(1);
  const auto draw_pads = [&] {
    NodePair pads;
    std::ranges::for_each(pads, [&](TreeNode& pad) { std::ranges::generate(pad, std::ref(generator)); });
    return pads;
  };
  for (uint32_t choices = 0; choices < 1U << kMaxTreeDepth; ++choices) {
    PuncturedTree sender;
    PuncturedTree receiver;
    NodePair pads = draw_pads();
    sender.start_as_sender(7, pads);
    receiver.start_as_receiver(7, pads[choices % 2], choices % 2);
    for (unsigned level = 1; level < kMaxTreeDepth; ++level) {
      pads = draw_pads();
      receiver.add_receiver_level(pads[choices >> level & 1], choices >> level & 1, sender.add_sender_level(pads));
    }
    EXPECT_EQ(receiver.get_punctured_index(), choices);
    std::array<std::set<std::array<uint8_t, 64>>, 2> distinct_leaves;
    for (size_t index = 0; index < sender.get_leaf_count(); ++index) {
      std::array<std::array<uint8_t, 64>, 2> leaves{};
      sender.expand_leaf(index, 0, leaves[0]);
      receiver.expand_leaf(index, 0, leaves[1]);
      EXPECT_EQ(leaves[0] == leaves[1], index != choices);
      distinct_leaves[0].insert(leaves[0]);
      distinct_leaves[1].insert(leaves[1]);
    }
    EXPECT_EQ(
        std::ranges::count_if(distinct_leaves[0], [&](const auto& leaf) { return distinct_leaves[1].contains(leaf); }),
        sender.get_leaf_count() - 1);
  }
}

TEST(TripleExchangeTest, AnotherCopyOfATreeHasOtherMessages) {
  const auto exchange = create_scalar_exchange(1, 3 * 4096, 8, 4);
  ASSERT_GE(exchange->get_unit_count(), 3);
  const std::vector<uint8_t> message =
      run_exchange(*exchange, create_random_pads(1), create_random_pads(2)).messages[kRole0];
  std::set<std::vector<uint8_t>> pieces;
  for (auto begin = message.begin(); message.end() - begin >= 16; ++begin) {
    ASSERT_TRUE(pieces.emplace(begin, begin + 16).second);
  }
}

// The receiver guesses one tree's hidden seed, and tests each guess against all other trees. With seeds of 4 bits it
// would then have every mask after 16 guesses. Each run is one bundle, whose salt is the only pad with more entropy.
TEST(TripleExchangeTest, AGuessedSeedGivesNoMaskOfAnotherTree) {
  constexpr size_t kScalarCount = 64;
  constexpr size_t kVectorSize = 32;
  constexpr unsigned kRingBits = 4;
  const auto exchange = create_scalar_exchange(kScalarCount, kVectorSize, kRingBits, kRingBits);
  const auto list_masks = [&](uint32_t salt, const std::function<uint32_t(size_t scalar)>& get_seed) {
    const auto get_known_word = [&](size_t ot_index, size_t word_index) {
      return ot_index == kScalarCount * kRingBits && word_index == 0 ? salt : 0;
    };
    const auto get_hidden_word = [&](size_t ot_index, size_t) { return 1 + get_seed(ot_index / kRingBits); };
    const std::vector<uint64_t> words =
        run_exchange(*exchange, get_known_word, get_hidden_word).stores[kRole0].parts[kLeftMask];
    std::vector<std::vector<uint64_t>> masks;
    for (auto begin = words.begin(); masks.size() < kScalarCount; begin += kVectorSize) {
      masks.emplace_back(begin, begin + kVectorSize);
    }
    return masks;
  };
  std::set<std::vector<uint64_t>> guessed_masks;
  for (uint32_t guess = 0; guess < 16; ++guess) {
    guessed_masks.insert(list_masks(1 << 20, [&](size_t) { return guess; })[0]);
  }
  const auto count_hits = [&](uint32_t salt) {
    return std::ranges::count_if(list_masks(salt, [](size_t scalar) { return scalar * 7 % 16; }),
                                 [&](const auto& mask) { return guessed_masks.contains(mask); });
  };
  EXPECT_EQ(count_hits(1 << 20), 1);  // The attacked tree itself.
  EXPECT_EQ(count_hits(2 << 20), 0);
}

// A reused block of OTs would repeat masks, which reveals differences of activations.
TEST(TripleExchangeTest, NoMaskRepeatsAcrossUnitsOrOtBlocks) {
  constexpr unsigned kRingBits = 56;
  for (const auto& exchange : {create_square_exchange(6 * ring::kBlockElementCount, kRingBits),
                               create_scalar_exchange(3 * ring::kBlockElementCount, 2, kRingBits, 4)}) {
    ASSERT_GE(exchange->get_ot_block_count(), 3);
    const ExchangeRun run = run_exchange(*exchange, create_random_pads(1), create_random_pads(2));
    std::set<uint64_t> masks;
    for (const MemoryStore& store : run.stores) {
      for (const TriplePart part : {kLeftMask, kRightMask}) {
        for (size_t index = 0; index < exchange->get_element_count(part); ++index) {
          ASSERT_TRUE(masks.insert(store.parts[part][index] << (64 - kRingBits)).second) << index;
        }
      }
    }
  }
}

}  // namespace
}  // namespace twinfer::protocol
