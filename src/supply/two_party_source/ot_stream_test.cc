#include "supply/two_party_source/ot_stream.h"

#include <gtest/gtest.h>

#include "base/testing/error_matcher.h"
#include "model/testing/test_models.h"
#include "ot/testing/parameters.h"
#include "pipeline/testing/frame_edit.h"
#include "supply/testing/ot_session.h"

namespace twinfer::supply {
namespace {

using namespace std::chrono_literals;

// Its pads take more iterations than the parts that may be open.
constexpr uint32_t kLargeImageSize = 96;

struct StreamPair {
  explicit StreamPair(const pipeline::testing::LinkOptions& link, uint64_t seed = 0, uint32_t image_size = 16)
      : model(model::testing::build_residual_model(1, image_size)),
        engines(model, {.link = link, .seed = seed, .mode = protocol::Mode::kPair}),
        random(seed) {}

  void request_bundles(size_t bundle_count) {
    for (size_t index = 0; index < bundle_count; ++index) {
      session.request_pads(index % 2);
    }
  }

  const model::CompiledModel model;
  pipeline::testing::EnginePair engines;
  twinfer::testing::SeededRandom random;
  testing::OtSession session{engines, ot::testing::get_test_parameters(), random};
};

// On the simulated clock, only flights take time.
TEST(OtStreamTest, NoFlightSeparatesConsecutiveBundles) {
  StreamPair pair({.delay = 15ms});
  const TimePoint start_time = pair.engines.get_loop().get_time();
  pair.request_bundles(8);
  pair.session.wait_for_pads();
  EXPECT_LT(pair.engines.get_loop().get_time() - start_time, 6 * 15ms);
}

TEST(OtStreamTest, LaterBundlesPassAPreemptibleOne) {
  StreamPair pair({.delay = 15ms}, 0, kLargeImageSize);
  pair.session.request_pads(protocol::kRole0, /*is_preemptible=*/true);
  pair.request_bundles(3);
  pair.session.wait_for_pads();
  EXPECT_THAT(pair.session.get_completion_order(), ::testing::ElementsAre(1, 2, 3, 0));
}

TEST(OtStreamTest, APreemptibleBundleEndsBesideAnEndlessSequenceOfOthers) {
  StreamPair pair({.delay = 15ms}, 0, kLargeImageSize);
  pair.session.request_pads(protocol::kRole0, /*is_preemptible=*/true);
  pair.request_bundles(2);
  for (int index = 0; index < 2 * pipeline::kPreemptionRatio; ++index) {
    pair.request_bundles(1);
    pair.session.wait_for_pads(/*max_incomplete_count=*/3);
  }
  EXPECT_THAT(pair.session.get_completion_order(), ::testing::Contains(0));
}

TEST(OtStreamTest, TheFollowerRefusesAPartOutsideTheRemainingIterations) {
  StreamPair pair({});
  OtStream& follower = pair.session.get_stream(1);
  const auto plan = std::make_shared<PadPlan>(pair.session.get_plan());
  const size_t iteration_count = plan->get_iteration_count();
  const BundleId parted_id = BundleId::generate(pair.random);
  const BundleId whole_id = BundleId::generate(pair.random);
  const auto is_refusal = IsError(ErrorCode::kProtocolViolation, "iterations remain");
  EXPECT_THAT(follower.add_pad_part(parted_id, 1), is_refusal);
  for (const BundleId id : {parted_id, whole_id}) {
    follower.request_pads({.bundle_id = id, .is_preemptible = id == parted_id}, plan,
                          std::make_shared<protocol::BundleDraft>(pair.engines.get_plan().pair_bundle, 0), {}, [] {});
  }
  EXPECT_THAT(follower.add_pad_part(whole_id, 1), is_refusal);
  EXPECT_THAT(follower.add_pad_part(parted_id, 0), is_refusal);
  EXPECT_THAT(follower.add_pad_part(parted_id, iteration_count + 1), is_refusal);
  EXPECT_TRUE(follower.add_pad_part(parted_id, iteration_count).is_ok());
  EXPECT_THAT(follower.add_pad_part(parted_id, 1), is_refusal);
}

// The later bundles and parts come from a base that the failed check covers.
TEST(OtStreamTest, AFailedCheckCountsOnceAndNoLaterBundlePasses) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    StreamPair pair({.delay = 1ms, .jitter = 20ms, .allows_refused_frames = true}, seed);
    const std::vector<std::string>& stage_names = pair.session.get_plan().description.stage_names;
    std::vector<pipeline::FlowId> jobs;
    pair.engines.get_outgoing_link(0).set_frame_observer([&](const pipeline::Frame& frame) {
      const pipeline::FrameHeader header = *pipeline::parse_frame_header(frame.header);
      if (header.kind == pipeline::FrameKind::kReady) {
        jobs.push_back(header.flow);
      } else if (header.kind == pipeline::FrameKind::kMessage && header.flow == jobs.at(0) &&
                 stage_names[header.gate_index] == "answer_query") {
        auto& edited = const_cast<pipeline::Frame&>(frame);
        pipeline::testing::edit_frame_payload(edited.header, edited.payload, [&] { edited.payload[0] ^= 1; });
      }
    });
    if (seed >= 8) {
      pair.session.request_pads(protocol::kRole0, /*is_preemptible=*/true);
    }
    pair.request_bundles(4);
    bool has_waited = false;
    pair.engines.get_loop().post_after(10s, [&] { has_waited = true; });
    ASSERT_TRUE(pair.engines.run_until([&] { return has_waited; }));
    for (const size_t party_index : {0, 1}) {
      const testing::OtSession::Counts& counts = pair.session.get_counts(party_index);
      EXPECT_EQ(counts.checked_count, 0U);
      EXPECT_EQ(counts.failure_count, party_index);
      EXPECT_EQ(counts.failed_check_count, party_index);
    }
  }
}

}  // namespace
}  // namespace twinfer::supply
