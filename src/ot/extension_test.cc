#include "ot/extension.h"

#include <cmath>
#include <map>

#include "base/testing/error_matcher.h"
#include "base/testing/failed_check.h"
#include "base/yield_point.h"
#include "ot/testing/local_run.h"
#include "ot/testing/recorded_pads.h"
#include "ot/testing/reference_sender.h"
#include "ring/testing/targets.h"

namespace twinfer::ot {
namespace {

using ::testing::ElementsAre;
using testing::get_blocks;
using testing::get_violation;
using ::testing::HasSubstr;
using testing::keep_message;
using testing::RecordedPads;
using testing::ReferenceSender;
using testing::run_bootstrap;

const Parameters& kParameters = testing::get_test_parameters();
constexpr size_t kBatchesPerIteration = 124;

static_assert(!std::is_copy_constructible_v<SenderBase> && !std::is_copy_constructible_v<ReceiverBase>);

Result<BasePair> run_extension(BasePair bases, RecordedPads& pads, const MessageHook& on_message = keep_message,
                               uint8_t seed = 0) {
  return run_local_extension(std::move(bases), pads.sent.size(), {{seed}}, pads.store_sender_batch,
                             pads.store_receiver_batch, on_message);
}

// One segment of two small groups per iteration, for tests with many trials.
Parameters create_minimal_parameters() {
  Parameters parameters = kParameters;
  parameters.log_dimension = 5;
  parameters.tree_depth = 7;
  parameters.groups_per_segment = 2;
  parameters.max_segment_count = 1;
  return parameters;
}

TEST(ExtensionTest, TheSetsHaveThePublishedSizes) {
  const auto list_sizes = [](size_t table_mib) {
    const Parameters& parameters = *find_published_parameters(table_mib);
    const size_t tree_count = parameters.max_segment_count * parameters.groups_per_segment;
    return std::array{tree_count << parameters.tree_depth, parameters.log_dimension, tree_count};
  };
  EXPECT_THAT(list_sizes(4), ElementsAre(1228800, 16, 2400));
  EXPECT_THAT(list_sizes(8), ElementsAre(2867200, 17, 2800));
  EXPECT_THAT(list_sizes(16), ElementsAre(7782400, 18, 3800));
  EXPECT_THAT(list_sizes(32), ElementsAre(16793600, 19, 4100));
  EXPECT_EQ(list_published_parameters().size(), 4U);
  EXPECT_EQ(find_published_parameters(2), nullptr);
}

TEST(ExtensionTest, OnlyTheLastIterationIsShortenedAndItRefillsTheBase) {
  EXPECT_THAT(get_segment_counts(kParameters, 0), ElementsAre(1));
  EXPECT_THAT(get_segment_counts(kParameters, 28), ElementsAre(1));
  EXPECT_THAT(get_segment_counts(kParameters, 29), ElementsAre(2));
  EXPECT_THAT(get_segment_counts(kParameters, kBatchesPerIteration), ElementsAre(4));
  EXPECT_THAT(get_segment_counts(kParameters, 2 * kBatchesPerIteration + 1), ElementsAre(4, 4, 1));
  EXPECT_THAT(get_segment_counts(get_ferret_b12_parameters(), 1), ElementsAre(8));
}

TEST(ExtensionTest, BothSidesYieldAfterEachGroup) {
  RecordedPads pads(kBatchesPerIteration);
  size_t yield_count = 0;
  run_with_yield_handler([&] { EXPECT_TRUE(run_extension(*run_bootstrap(1), pads).is_ok()); },
                         [&] {
                           ++yield_count;
                           return Duration::zero();
                         });
  EXPECT_GE(yield_count, 2 * kParameters.max_segment_count * kParameters.groups_per_segment);
}

// The consumed base and the corrections would give the pads again.
TEST(ExtensionTest, WipesTheConsumedBase) {
  for (const size_t batch_count : {size_t{1}, kBatchesPerIteration + 1}) {
    RecordedPads pads(batch_count);
    const BasePair bases = *run_extension(*run_bootstrap(1, keep_message, kParameters), pads);
    for (const BlockArray* cots : {&bases.sender.next_cots, &bases.receiver.next_cots}) {
      EXPECT_EQ(std::ranges::count(*cots, Block{}), kParameters.get_base_size());
    }
  }
}

// Compares every message and pad of consecutive extensions with the reference, which uses nothing twice. Returns
// the number of redrawn rows.
size_t expect_reference_values(const Parameters& parameters, std::initializer_list<size_t> batch_counts) {
  BasePair bases = *run_bootstrap(1, keep_message, parameters);
  ReferenceSender reference(bases.sender);
  std::vector<Block> cot_sums;
  Digest expected_answer;
  const MessageHook compare_message = [&](MessageKind kind, size_t, std::vector<uint8_t>& message) {
    const std::span<Block> blocks = get_blocks(message);
    if (kind == MessageKind::kSegment) {
      const auto segment = reference.expand_segment(blocks[0]);
      EXPECT_TRUE(std::ranges::equal(segment.message, blocks));
      cot_sums.push_back(segment.cot_sum);
    } else if (kind == MessageKind::kQuery) {
      expected_answer = reference.answer_query(std::exchange(cot_sums, {}), blocks);
    } else {
      EXPECT_TRUE(std::ranges::equal(expected_answer, blocks));
    }
  };
  for (const size_t batch_count : batch_counts) {
    RecordedPads pads(batch_count);
    bases = *run_extension(std::move(bases), pads, compare_message);
    EXPECT_EQ(pads.count_invalid_ots(), 0U);
    size_t wrong_count = 0;
    for (size_t index = 0; index < batch_count * kBatchOtCount; ++index) {
      const PadBatch& sent = *pads.sent[index / kBatchOtCount];
      wrong_count += sent.word_count != RecordedPads::get_word_count(index / kBatchOtCount);
      for (const size_t choice : {0, 1}) {
        const auto words = std::bit_cast<std::array<uint32_t, kMaxPadWordCount>>(reference.pads[index][choice]);
        for (size_t word_index = 0; word_index < sent.word_count; ++word_index) {
          wrong_count += sent.pads[choice][word_index * kBatchOtCount + index % kBatchOtCount] != words[word_index];
        }
      }
    }
    EXPECT_EQ(wrong_count, 0U);
    reference.pads.clear();
  }
  EXPECT_FALSE(reference.has_reuse);
  return reference.redrawn_row_count;
}

TEST(ExtensionTest, EqualsTheReferenceOverSeveralBundles) {
  expect_reference_values(kParameters, {kBatchesPerIteration + 1, 30});
}

TEST(ExtensionTest, EqualsTheReferenceOnEveryTarget) {
  Parameters parameters = create_minimal_parameters();
  parameters.max_segment_count = 3;
  ring::testing::for_each_target([&] { expect_reference_values(parameters, {7, 1}); });
}

// The deepest published trees have 78 syndromes.
TEST(ExtensionTest, EqualsTheReferenceWithDeepTrees) {
  Parameters parameters = kParameters;
  parameters.log_dimension = 14;
  parameters.tree_depth = 12;
  parameters.groups_per_segment = 6;
  parameters.max_segment_count = 1;
  expect_reference_values(parameters, {3});
}

TEST(ExtensionTest, EqualsTheReferenceWithSeveralHashesPerSegment) {
  Parameters parameters = create_minimal_parameters();
  parameters.groups_per_segment = 2 * kGroupsPerHash + 3;
  expect_reference_values(parameters, {20});
}

// With four entries in the table, an eighth of the rows would be zero.
TEST(ExtensionTest, RowsWhoseTapsCancelAreDrawnAgain) {
  Parameters parameters = create_minimal_parameters();
  parameters.log_dimension = 2;
  ring::testing::for_each_target([&] { EXPECT_GT(expect_reference_values(parameters, {1, 1}), 32U); });
}

// A change of these digests makes servers of different releases refuse each other.
TEST(ExtensionTest, EveryTargetHasTheKnownAnswer) {
  ring::testing::for_each_target([] {
    EXPECT_EQ(fmt::format("{:02x}", fmt::join(get_bytes(compute_known_answer(get_ferret_b12_parameters())), "")),
              "91da0091dc3d1a13ef98b5ef36926a3d82e080dbc183aff4f18f204bd65a3bcc");
  });
  Parameters larger = kParameters;
  ++larger.log_dimension;
  EXPECT_NE(compute_known_answer(kParameters), compute_known_answer(larger));
}

// With an LPN secret of zeros, the choice bits are the noise.
TEST(ExtensionTest, EachTreeHasOneIndependentNoiseBit) {
  const size_t leaf_count = size_t{1} << kParameters.tree_depth;
  double pair_count = 0;
  double coincidence_count = 0;
  std::vector<double> bit_counts(kParameters.tree_depth);
  for (uint64_t seed = 0; seed < 32; ++seed) {
    BasePair bases = *run_bootstrap(seed);
    std::copy_n(bases.sender.cots.begin(), kParameters.get_table_size(), bases.receiver.cots.begin());
    RecordedPads pads(kBatchesPerIteration);
    ASSERT_TRUE(run_extension(std::move(bases), pads).is_ok());
    for (size_t first = 0; first < kBatchesPerIteration * kBatchOtCount; first += kParameters.get_group_size()) {
      std::array<std::vector<size_t>, kTreesPerGroup> positions;
      for (size_t index = 0; index < kParameters.get_group_size(); ++index) {
        if (pads.received[(first + index) / kBatchOtCount]->choices[index % kBatchOtCount] == 1) {
          const size_t cot_index = testing::get_cot_index(index);
          positions[cot_index % kTreesPerGroup].push_back(cot_index / kTreesPerGroup);
        }
      }
      for (size_t tree = 0; tree < kTreesPerGroup; ++tree) {
        ASSERT_EQ(positions[tree].size(), 1U);
        for (size_t bit = 0; bit < bit_counts.size(); ++bit) {
          bit_counts[bit] += (positions[tree][0] >> bit) & 1;
        }
      }
      // The trees are different instances of the same rows.
      coincidence_count += (positions[0] == positions[1]) + (positions[2] == positions[3]);
      pair_count += 2;
    }
  }
  EXPECT_LT(coincidence_count, 4 * pair_count / leaf_count);
  for (const double bit_count : bit_counts) {
    EXPECT_NEAR(bit_count, pair_count, 4 * std::sqrt(pair_count / 2));
  }
}

TEST(ExtensionTest, CorruptedTreesPassOnlyIfTheyGuessTheirNoiseBits) {
  constexpr size_t kTrialCount = 128;
  const Parameters parameters = create_minimal_parameters();
  std::map<size_t, double> pass_counts;
  for (uint64_t seed = 0; seed < kTrialCount; ++seed) {
    for (const size_t guess_count : {1, 2, 4}) {
      BasePair bases = *run_bootstrap(seed, keep_message, parameters);
      const bool is_guess_right =
          std::ranges::all_of(std::span(&bases.receiver.cots[parameters.get_tree_offset(0)], guess_count),
                              [](const Block& cot) { return cot.get_bit(0) == 1; });
      ReferenceSender sender(bases.sender);
      ExtensionReceiver receiver(bases.receiver, 1);
      const auto segment = sender.expand_segment(Block{}, guess_count);
      const Bytes message(reinterpret_cast<const uint8_t*>(segment.message.data()),
                          get_segment_message_bytes(parameters));
      ASSERT_TRUE(receiver.read_segment(0, 0, message, {[](size_t, const PadBatch&) {}}).is_ok());
      Block query;
      receiver.write_query(get_mutable_bytes(query));
      const Status status = receiver.verify_answer(get_bytes(sender.answer_query({segment.cot_sum}, {&query, 1})));
      EXPECT_EQ(status.is_ok(), is_guess_right);
      EXPECT_EQ(receiver.has_failed_check(), !is_guess_right);
      pass_counts[guess_count] += status.is_ok();
    }
  }
  for (const auto& [guess_count, pass_count] : pass_counts) {
    const double expected = std::ldexp(kTrialCount, -static_cast<int>(guess_count));
    EXPECT_NEAR(pass_count, expected, 4 * std::sqrt(expected));
  }
}

// So a query, which depends only on choice bits and on public coefficients, need not wait for an earlier check.
TEST(ExtensionTest, RandomCorrectionsAreRejectedAndChangeNoChoiceBitOfAnyIteration) {
  RecordedPads honest(3 * kBatchesPerIteration);
  ASSERT_TRUE(run_extension(*run_bootstrap(1), honest).is_ok());
  RecordedPads corrupted(3 * kBatchesPerIteration);
  twinfer::testing::SeededRandom random(1);
  const auto outcome = run_extension(*run_bootstrap(1), corrupted, [&](MessageKind kind, size_t, MutableBytes message) {
    if (kind == MessageKind::kSegment) {
      random.fill_bytes(message);
    }
  });
  EXPECT_THAT(get_violation(outcome), HasSubstr("failed the check of a bundle's OTs"));
  for (size_t index = 0; index < honest.received.size(); ++index) {
    EXPECT_EQ(corrupted.received[index]->choices, honest.received[index]->choices);
  }
}

// Also of the root key. No correction changes a choice bit, so the query changes only with the check's coefficients.
TEST(ExtensionTest, OneFlippedBitOfAnyCorrectionChangesTheCoefficientsAndIsRejected) {
  Parameters parameters = create_minimal_parameters();
  parameters.groups_per_segment = kGroupsPerHash + 1;
  const size_t block_count = get_segment_message_bytes(parameters) / sizeof(Block);
  std::set<std::vector<uint8_t>> queries;
  // The last run flips nothing. A block outside the transcript would repeat its query.
  for (size_t correction_index = 0; correction_index <= block_count; ++correction_index) {
    const bool is_honest = correction_index == block_count;
    RecordedPads pads(1);
    const auto outcome = run_extension(*run_bootstrap(1, keep_message, parameters), pads,
                                       [&](MessageKind kind, size_t, std::vector<uint8_t>& message) {
                                         if (kind == MessageKind::kSegment && !is_honest) {
                                           get_blocks(message)[correction_index].low ^= 1;
                                         } else if (kind == MessageKind::kQuery) {
                                           queries.insert(message);
                                         }
                                       });
    if (is_honest) {
      EXPECT_TRUE(outcome.is_ok());
    } else {
      EXPECT_THAT(get_violation(outcome), HasSubstr("failed the check"));
    }
  }
  EXPECT_EQ(queries.size(), block_count + 1);
}

// A check of the trees alone would accept the table's errors, which then multiply.
TEST(ExtensionTest, OneFlippedBitOfTheBaseIsRejected) {
  for (size_t index = 0; index < kParameters.get_mask_offset(kParameters.max_segment_count); index += 23) {
    BasePair bases = *run_bootstrap(index);
    bases.receiver.cots[index].high ^= uint64_t{1} << index % 64;
    RecordedPads pads(kBatchesPerIteration);
    EXPECT_THAT(get_violation(run_extension(std::move(bases), pads)), HasSubstr("failed the check"));
  }
}

// A deviating receiver can make all base keys, and so all COTs of the first base, equal. The pad hash has no tweak.
TEST(ExtensionTest, EqualBaseCotsRepeatNoPad) {
  BasePair bases = *run_bootstrap(1);
  std::ranges::fill(bases.sender.cots, Block{});
  std::ranges::fill(bases.receiver.cots, Block{});
  RecordedPads pads(kBatchesPerIteration);
  ASSERT_TRUE(run_extension(std::move(bases), pads).is_ok());
  std::set<std::pair<uint32_t, uint32_t>> seen;
  for (const std::optional<PadBatch>& batch : pads.sent) {
    for (size_t index = 0; index < kBatchOtCount; ++index) {
      seen.insert(std::minmax(batch->pads[0][index], batch->pads[1][index]));
    }
  }
  EXPECT_EQ(seen.size(), kBatchesPerIteration * kBatchOtCount);
}

TEST(ExtensionTest, RootsAreFreshInEverySegmentIterationAndBundle) {
  BasePair bases = *run_bootstrap(1);
  std::set<uint64_t> seen;
  for (const uint8_t seed : {1, 2}) {
    RecordedPads pads(2 * kBatchesPerIteration);
    const MessageHook insert_blocks = [&](MessageKind, size_t, std::vector<uint8_t>& message) {
      EXPECT_TRUE(
          std::ranges::all_of(get_blocks(message), [&](const Block& block) { return seen.insert(block.high).second; }));
    };
    bases = *run_extension(std::move(bases), pads, insert_blocks, seed);
  }
}

// So the query is uniform, whatever the other choice bits are.
TEST(ExtensionTest, EachBitOfTheQueryHasItsOwnMask) {
  Parameters parameters = create_minimal_parameters();
  parameters.max_segment_count = 2;
  const auto get_query = [&](std::optional<size_t> flipped_mask) {
    BasePair bases = *run_bootstrap(1, keep_message, parameters);
    if (flipped_mask) {
      bases.receiver.cots[parameters.get_mask_offset(0) + *flipped_mask] ^= bases.sender.delta[0];
    }
    std::vector<uint8_t> query;
    RecordedPads pads(3);
    EXPECT_TRUE(
        run_extension(std::move(bases), pads, [&](MessageKind kind, size_t index, std::vector<uint8_t>& message) {
          query = kind == MessageKind::kQuery && index == 0 ? message : query;
        }).is_ok());
    return query;
  };
  const std::vector<uint8_t> query = get_query({});
  ASSERT_EQ(query.size(), 2 * sizeof(Block));
  for (size_t bit = 0; bit < 2 * kBlockBits; ++bit) {
    std::vector<uint8_t> expected = query;
    expected[bit / 8] ^= 1 << bit % 8;
    EXPECT_EQ(get_query(bit), expected);
  }
}

TEST(ExtensionTest, TheAnswerToAWrongQueryHidesDelta) {
  Digest difference{};
  for (const uint8_t error : {0, 1}) {
    RecordedPads pads(1);
    const auto outcome =
        run_extension(*run_bootstrap(1), pads, [&](MessageKind kind, size_t, std::vector<uint8_t>& message) {
          if (kind == MessageKind::kQuery) {
            message[0] ^= error;
          } else if (kind == MessageKind::kAnswer) {
            std::ranges::transform(difference, get_blocks(message), difference.begin(), std::bit_xor());
          }
        });
    EXPECT_EQ(outcome.is_ok(), error == 0);
  }
  EXPECT_THAT(difference, ::testing::Each(::testing::Ne(run_bootstrap(1)->sender.delta[0])));
}

TEST(ExtensionTest, RefusesMessagesOfOtherSizes) {
  for (const MessageKind changed_kind : {MessageKind::kSegment, MessageKind::kQuery, MessageKind::kAnswer}) {
    for (const int difference : {-1, 16}) {
      RecordedPads pads(1);
      const auto outcome =
          run_extension(*run_bootstrap(1), pads, [&](MessageKind kind, size_t, std::vector<uint8_t>& message) {
            message.resize(message.size() + (kind == changed_kind ? difference : 0));
          });
      EXPECT_THAT(get_violation(outcome), HasSubstr("bytes, expected"));
    }
  }
}

// Queries of repeated runs on one base would reveal its choice bits. A verification after a failed one would reveal
// more of the noise, and would accept pads from a corrupted base.
TEST(ExtensionDeathTest, ABaseServesOneRunOfEachStepInOrder) {
  BasePair bases = *run_bootstrap(1);
  ExtensionReceiver receiver(bases.receiver, kBatchesPerIteration + 1);
  ExtensionReceiver next_receiver(bases.receiver, 1);
  const std::vector<uint8_t> corrections(get_segment_message_bytes(kParameters));
  const PadSink sink{[](size_t, const PadBatch&) {}};
  std::array<Block, 5> query;
  for (size_t index = 0; index < query.size(); ++index) {
    TWINFER_EXPECT_FAILED_CHECK(receiver.write_query(get_mutable_bytes(query)), "is_complete");
    TWINFER_EXPECT_FAILED_CHECK(next_receiver.read_segment(0, 0, corrections, sink), "iteration_number");
    ASSERT_TRUE(receiver.read_segment(index / 4, index % 4, corrections, sink).is_ok());
    TWINFER_EXPECT_FAILED_CHECK(receiver.read_segment(0, 0, corrections, sink),
                                index < 3 ? "is_started_" : "iteration_number");
  }
  TWINFER_EXPECT_FAILED_CHECK(receiver.verify_answer(get_bytes(Digest{})), "query_.is_complete");
  receiver.write_query(get_mutable_bytes(query));
  TWINFER_EXPECT_FAILED_CHECK(receiver.write_query(get_mutable_bytes(query)), "is_started_");

  ASSERT_TRUE(next_receiver.read_segment(0, 0, corrections, sink).is_ok());
  next_receiver.write_query(get_mutable_bytes(query[0]));
  TWINFER_EXPECT_FAILED_CHECK(next_receiver.verify_answer(get_bytes(Digest{})), "verified_iteration_count");
  EXPECT_THAT(receiver.verify_answer(get_bytes(Digest{})), IsError(ErrorCode::kProtocolViolation, "failed the check"));
  TWINFER_EXPECT_FAILED_CHECK(receiver.verify_answer(get_bytes(Digest{})), "is_started_");
  TWINFER_EXPECT_FAILED_CHECK(next_receiver.verify_answer(get_bytes(Digest{})), "verified_iteration_count");
}

}  // namespace
}  // namespace twinfer::ot
