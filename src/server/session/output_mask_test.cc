#include "server/session/output_mask.h"

#include <gmock/gmock.h>

#include <set>

#include "dealer/order.h"
#include "model/evaluator.h"
#include "protocol/range_sum.h"
#include "ring/prg.h"
#include "server/testing/pair_fixture.h"

namespace twinfer::server {
namespace {

constexpr uint32_t kElementCount = 100;
constexpr unsigned kNarrowRingBits = 13;

// Two outputs of kElementCount elements, with kNarrowRingBits and 32 bits, and a range sum.
std::vector<uint32_t> mask_zeros(uint8_t key_byte, uint8_t bundle_byte, Party party) {
  model::Program program;
  program.nodes.emplace_back().shape = {1, 1, kElementCount};
  program.outputs = {{.tensor = 0, .ring_bits = kNarrowRingBits}, {.tensor = 0, .ring_bits = 32}};
  BundleId bundle_id;
  bundle_id.bytes[0] = bundle_byte;
  std::vector<uint32_t> share(size_t{2} * kElementCount + protocol::kRangeSumWordCount);
  mask_output_share(program, Seed{{key_byte}}, bundle_id, party, share);
  return share;
}

TEST(OutputMaskTest, KeepsTheSumAndSetsNoBitAboveTheRing) {
  const std::vector<uint32_t> leader = mask_zeros(1, 1, Party::kLeader);
  const std::vector<uint32_t> follower = mask_zeros(1, 1, Party::kFollower);
  for (size_t index = 0; index < kElementCount; ++index) {
    EXPECT_EQ((leader[index] | follower[index]) >> kNarrowRingBits, 0);
    EXPECT_EQ((leader[index] + follower[index]) % (1U << kNarrowRingBits), 0);
    EXPECT_EQ(leader[kElementCount + index] + follower[kElementCount + index], 0);
  }
  EXPECT_EQ(protocol::read_range_sum(leader), protocol::read_range_sum(follower));
}

TEST(OutputMaskTest, IsFreshForEachKeyBundleAndElement) {
  std::set<uint32_t> masks;
  for (const auto& share :
       {mask_zeros(1, 1, Party::kLeader), mask_zeros(2, 1, Party::kLeader), mask_zeros(1, 2, Party::kLeader)}) {
    masks.insert(share.begin() + kElementCount, share.end());
  }
  EXPECT_EQ(masks.size(), 3 * (kElementCount + protocol::kRangeSumWordCount));
}

// A client knows the bundle id. With the range key, it could identify the clamped activations.
TEST(OutputMaskTest, TheRangeKeyDependsOnTheSessionKey) {
  const BundleId bundle_id;
  EXPECT_EQ(derive_range_key(Seed{{1}}, bundle_id).bytes, derive_range_key(Seed{{1}}, bundle_id).bytes);
  EXPECT_NE(derive_range_key(Seed{{1}}, bundle_id).bytes, derive_range_key(Seed{{2}}, bundle_id).bytes);
}

class OutputMaskPairTest : public testing::PairFixture {
 protected:
  static constexpr size_t kScanCount = 3;

  // Both servers' range sums for each of kScanCount evaluations of one input.
  std::vector<std::pair<uint64_t, uint64_t>> collect_range_sums(const RingArray& input, size_t dealer_count) {
    harness_.emplace(testing::HarnessOptions{.dealer_count = dealer_count});
    version_id_ = harness_->publish_model(model_);
    EXPECT_TRUE(harness_->wait_until_ready());
    hospital_.emplace(*harness_, "hospital");
    std::vector<std::pair<uint64_t, uint64_t>> sums;
    for (size_t index = 0; index < kScanCount; ++index) {
      run_for(std::chrono::seconds(5));
      const AttemptId attempt_id = hospital_->submit_scan(version_id_, input);
      EXPECT_TRUE(hospital_->wait_for_answers());
      const testing::AttemptHistory& history = hospital_->get_history(attempt_id);
      EXPECT_TRUE(history.has_outputs());
      sums.emplace_back(history.answers[0].final_update.output().out_of_range_sum(),
                        history.answers[1].final_update.output().out_of_range_sum());
    }
    return sums;
  }

  void use_identity_model() {
    model::Program& program = model_.manifest.program;
    const size_t element_count = program.nodes[0].shape.get_element_count();
    program.nodes.resize(1);
    program.outputs = {{.tensor = 0, .ring_bits = 9}};  // A wider ring would add an extend gate.
    model_.parameters.resize(1);
    model_.manifest.labels.clear();
    for (size_t index = 0; index < element_count; ++index) {
      model_.manifest.labels.push_back(std::to_string(index));
    }
  }
};

// For the identity model and zero input shares, the seeded party's unmasked share is the first stream of its bundle.
TEST_F(OutputMaskPairTest, TheDealerCannotPredictAnOutputShare) {
  use_identity_model();
  const model::Program& program = model_.manifest.program;
  harness_.emplace();
  std::map<std::string, Seed> seeds;  // By bundle id.
  harness_->get_internet().set_message_observer([&](const auto& sender, const auto&, transport::Message& message) {
    if (sender.role == identity::Role::kHospital) {
      std::ranges::fill(message.payload, 0);
    } else if (sender.role == identity::Role::kDealer) {
      const wire::DealerResponse response = *message.parse_header<wire::DealerResponse>();
      if (response.has_seed() && !response.seed().has_corrections()) {
        seeds[response.bundle_id()] = *dealer::parse_seed(response.seed().seed());
      }
    }
  });
  version_id_ = harness_->publish_model(model_);
  ASSERT_TRUE(harness_->wait_until_ready());
  hospital_.emplace(*harness_, "hospital");
  wait_for_capacity(version_id_);
  const AttemptId attempt_id = submit_scan();
  ASSERT_TRUE(hospital_->wait_for_answers());
  const testing::AttemptHistory& history = hospital_->get_history(attempt_id);
  ASSERT_TRUE(history.has_outputs());
  EXPECT_THAT(history.get_logits(program), ::testing::Each(0));
  std::vector<uint32_t> prediction(model::get_output_element_count(program));
  ring::Prg(seeds.at(history.answers[0].final_update.output().bundle_id())).fill_words({}, 0, prediction);
  std::ranges::for_each(prediction, [](uint32_t& word) { word &= 0x1FF; });
  EXPECT_NE(history.answers[0].output_share, prediction);
  EXPECT_NE(history.answers[1].output_share, prediction);
}

TEST_F(OutputMaskPairTest, OneClampedScanGivesAnotherDifferenceOfTheSumsEachTime) {
  model_ = model::testing::set_clips(model::testing::build_residual_model(1), false);
  const RingArray input = model::testing::generate_input(model_.manifest.program, 1);
  ASSERT_TRUE(model::Evaluator::create(model_.manifest.program, model_.parameters)
                  ->evaluate_with_clamp_count(input)
                  ->is_out_of_range());
  std::set<uint64_t> differences;
  for (const auto& [leader_sum, follower_sum] : collect_range_sums(input, 1)) {
    differences.insert(leader_sum ^ follower_sum);
  }
  EXPECT_THAT(differences, ::testing::AllOf(::testing::SizeIs(kScanCount), ::testing::Each(::testing::Ne(0))));
}

// A model of Clips has no out-of-range bits, so the unmasked sums are 0.
TEST_F(OutputMaskPairTest, TheSumsOfAScanInRangeAreEqualAndFresh) {
  const RingArray input = model::testing::generate_input(model_.manifest.program, 1);
  std::set<uint64_t> sums;
  for (const auto& [leader_sum, follower_sum] : collect_range_sums(input, 0)) {
    EXPECT_EQ(leader_sum, follower_sum);
    sums.insert(leader_sum);
  }
  EXPECT_EQ(sums.size(), kScanCount);
}

// Without dealers, the identity model's unmasked output shares are the input shares.
TEST_F(OutputMaskPairTest, AGeneratingPairMasksSharesThatNoGateRefreshes) {
  use_identity_model();
  harness_.emplace(testing::HarnessOptions{.dealer_count = 0});
  harness_->get_internet().set_message_observer([&](const auto& sender, const auto&, transport::Message& message) {
    if (sender.role == identity::Role::kHospital) {
      std::ranges::fill(message.payload, 0);
    }
  });
  version_id_ = harness_->publish_model(model_);
  ASSERT_TRUE(harness_->wait_until_ready());
  hospital_.emplace(*harness_, "hospital");
  run_for(std::chrono::seconds(5));
  const std::array attempt_ids{submit_scan(), submit_scan()};
  ASSERT_TRUE(hospital_->wait_for_answers());
  std::set<std::vector<uint32_t>> shares;
  for (const AttemptId& attempt_id : attempt_ids) {
    const testing::AttemptHistory& history = hospital_->get_history(attempt_id);
    ASSERT_TRUE(history.has_outputs());
    EXPECT_THAT(history.get_logits(model_.manifest.program), ::testing::Each(0));
    shares.insert({history.answers[0].output_share, history.answers[1].output_share});
  }
  EXPECT_EQ(shares.size(), 4);
}

}  // namespace
}  // namespace twinfer::server
