#include "ot/bootstrap.h"

#include <cmath>
#include <map>
#include <set>

#include "base/testing/error_matcher.h"
#include "base/testing/failed_check.h"
#include "ot/testing/local_run.h"
#include "ot/testing/reference_sender.h"

namespace twinfer::ot {
namespace {

using testing::get_blocks;
using testing::get_violation;
using ::testing::HasSubstr;
using testing::run_bootstrap;

const Parameters& kTestParameters = testing::get_test_parameters();

TEST(BootstrapTest, GivesDistinctCorrelatedOtsWithUniformChoices) {
  for (const Parameters* parameters : {&kTestParameters, &get_ferret_b11_parameters(), &get_ferret_b12_parameters()}) {
    const BasePair bases = *run_bootstrap(1, testing::keep_message, *parameters);
    const Block delta = bases.sender.delta[0];
    EXPECT_EQ(delta.get_bit(0), 1U);
    EXPECT_EQ(bases.sender.matrix_key, bases.receiver.matrix_key);
    const size_t size = parameters->get_base_size();
    double choice_count = 0;
    std::vector<uint64_t> values;
    for (size_t index = 0; index < size; ++index) {
      const Block& cot = bases.receiver.cots[index];
      ASSERT_EQ(cot, bases.sender.cots[index] ^ delta.multiply_by_bit(cot.get_bit(0)));
      choice_count += cot.get_bit(0);
      values.push_back(cot.high);
    }
    EXPECT_NEAR(choice_count, size / 2.0, 2.5 * std::sqrt(size));
    std::ranges::sort(values);
    EXPECT_EQ(std::ranges::adjacent_find(values), values.end());
  }
}

// Equal errors, which a check of the planes' sum would let cancel.
TEST(BootstrapTest, InconsistentPlanesPassOnlyIfTheyGuessTheirBitsOfDelta) {
  constexpr size_t kTrialCount = 128;
  std::map<size_t, double> pass_counts;
  for (uint64_t seed = 0; seed < kTrialCount; ++seed) {
    const Block delta = run_bootstrap(seed)->sender.delta[0];
    for (const size_t plane_count : {1, 2, 4, 40}) {
      const auto outcome = run_bootstrap(seed, [&](MessageKind kind, size_t index, std::vector<uint8_t>& message) {
        const size_t plane_bytes = message.size() / kBaseOtCount;
        for (size_t plane = 0; kind == MessageKind::kChunk && index == seed % 2 && plane < plane_count; ++plane) {
          message[plane * plane_bytes + seed % plane_bytes] ^= 1;
        }
      });
      const bool is_guess_right = ((delta.low >> 1) & ((uint64_t{1} << plane_count) - 1)) == 0;
      EXPECT_EQ(get_violation(outcome), is_guess_right ? "" : "the partner failed the check of the OT bootstrap");
      pass_counts[plane_count] += outcome.is_ok();
    }
  }
  for (const auto& [plane_count, pass_count] : pass_counts) {
    const double expected = std::ldexp(kTrialCount, -static_cast<int>(plane_count));
    EXPECT_NEAR(pass_count, expected, 4 * std::sqrt(expected));
  }
}

TEST(BootstrapTest, EveryPlaneIsChecked) {
  for (size_t plane_index = 0; plane_index < kBlockBits; ++plane_index) {
    const auto outcome = run_bootstrap(1, [&](MessageKind kind, size_t, std::vector<uint8_t>& message) {
      if (kind == MessageKind::kResponse) {
        get_blocks(message)[plane_index].high ^= 1;
      }
    });
    EXPECT_THAT(get_violation(outcome), HasSubstr("failed the check"));
  }
}

// Under one challenge, an unmasked hash would be a known linear function of the choice bits.
TEST(BootstrapTest, TheChallengeIsFreshAndTheResponseIsMasked) {
  std::set<uint64_t> challenges;
  std::set<uint64_t> masks;
  for (uint64_t seed = 0; seed < 8; ++seed) {
    std::map<MessageKind, Block> first_blocks;
    const BasePair bases = *run_bootstrap(seed, [&](MessageKind kind, size_t, std::vector<uint8_t>& message) {
      first_blocks[kind] = get_blocks(message)[0];
    });
    Block mask = first_blocks[MessageKind::kResponse];
    std::set<uint64_t> choice_words;
    for (size_t block_index = 0; block_index < kTestParameters.get_base_size() / kBlockBits; ++block_index) {
      Block choices{};
      for (size_t bit = kBlockBits; bit-- > 0;) {
        choices = choices.multiply_by_x() ^ Block { bases.receiver.cots[block_index * kBlockBits + bit].get_bit(0), 0 };
      }
      choice_words.insert(choices.low);
      mask ^= multiply_blocks(testing::encrypt_block(first_blocks[MessageKind::kChallenge], {block_index, 0}), choices);
    }
    EXPECT_FALSE(choice_words.contains(mask.low));
    EXPECT_TRUE(masks.insert(mask.low).second);
    EXPECT_TRUE(challenges.insert(first_blocks[MessageKind::kChallenge].low).second);
  }
}

// Otherwise one guess of a seed could be tested against the challenges, or the offers, of all sessions.
TEST(BootstrapTest, OneSeedGivesOtherValuesInEachContext) {
  std::map<MessageKind, std::vector<std::vector<uint8_t>>> messages;
  const MessageHook record_message = [&](MessageKind kind, size_t, std::vector<uint8_t>& message) {
    messages[kind].push_back(message);
  };
  for (const uint64_t index : {0, 1}) {
    const Context context{{Block{index, 0}}};
    ASSERT_TRUE(run_local_bootstrap(testing::get_test_parameters(), context, {{1}}, {{2}}, record_message).is_ok());
  }
  for (const MessageKind kind : {MessageKind::kChallenge, MessageKind::kOffer}) {
    EXPECT_NE(messages[kind].at(0), messages[kind].at(1));
  }
}

TEST(BootstrapTest, TheSenderCannotChooseTheMatrix) {
  const auto get_matrix_key = [](const Seed& receiver_seed) {
    return run_local_bootstrap(kTestParameters, {}, {}, receiver_seed, testing::keep_message)->receiver.matrix_key;
  };
  EXPECT_NE(get_matrix_key({{1}}), get_matrix_key({{2}}));
}

TEST(BootstrapTest, RefusesMessagesOfOtherSizes) {
  for (const MessageKind changed_kind : {MessageKind::kOffer, MessageKind::kRequest, MessageKind::kChunk,
                                         MessageKind::kChallenge, MessageKind::kResponse}) {
    for (const int difference : {-1, 16}) {
      const auto outcome = run_bootstrap(1, [&](MessageKind kind, size_t, std::vector<uint8_t>& message) {
        message.resize(message.size() + (kind == changed_kind ? difference : 0));
      });
      EXPECT_THAT(get_violation(outcome), HasSubstr("bytes, expected"));
    }
  }
}

// A receiver that knew the challenge could send errors whose hash is zero.
TEST(BootstrapDeathTest, TheChallengeWaitsForEveryChunkAndTheBaseForTheCheck) {
  BootstrapSender sender(kTestParameters, {}, {});
  PointPair request;
  for (size_t ot_index = 0; ot_index < kBaseOtCount; ++ot_index) {
    sender.write_request(ot_index, get_mutable_bytes(request));
  }
  for (size_t ot_index = 0; ot_index < kBaseOtCount; ++ot_index) {
    ASSERT_TRUE(sender.read_offer(ot_index, get_bytes(request[0])).is_ok());
  }
  Block challenge;
  for (size_t chunk_index = 0; chunk_index < get_chunk_count(kTestParameters); ++chunk_index) {
    TWINFER_EXPECT_FAILED_CHECK(sender.write_challenge(get_mutable_bytes(challenge)), "read_chunks_");
    ASSERT_TRUE(
        sender.read_chunk(chunk_index, std::vector<uint8_t>(get_chunk_message_bytes(kTestParameters, chunk_index)))
            .is_ok());
  }
  sender.write_challenge(get_mutable_bytes(challenge));
  for (size_t chunk_index = 0; chunk_index < get_chunk_count(kTestParameters); ++chunk_index) {
    sender.finish_chunk(chunk_index);
  }
  const BootstrapResponse response{};
  EXPECT_THAT(sender.verify_response(get_bytes(response)), IsError(ErrorCode::kProtocolViolation, "failed the check"));
  EXPECT_TRUE(sender.has_failed_check());
  TWINFER_EXPECT_FAILED_CHECK(sender.verify_response(get_bytes(response)), "is_started_");
  TWINFER_EXPECT_FAILED_CHECK(sender.take_base(), "verification_");
}

}  // namespace
}  // namespace twinfer::ot
