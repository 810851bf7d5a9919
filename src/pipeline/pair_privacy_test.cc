// What a server receives in whole scans without a dealer. protocol/ot_gates/ot_gate_privacy_test.cc checks single gates
// exactly; these tests check that the lowering gives each gate and each opening its own part of the bundle.
#include <gtest/gtest.h>

#include "model/testing/test_models.h"
#include "pipeline/testing/engine_pair.h"
#include "pipeline/testing/uniformity.h"
#include "ring/elementwise.h"

namespace twinfer::pipeline::testing {
namespace {

using namespace std::chrono_literals;

struct SentFrame {
  TimePoint time;
  std::vector<uint8_t> header;
  std::vector<uint8_t> payload;
};

void copy_bundle(const protocol::BundleHalf& source, protocol::BundleHalf& target) {
  target.seed = source.seed;
  for (size_t index = 0; index < source.chunks.size(); ++index) {
    target.chunks[index] = Buffer::copy_from(source.chunks[index]);
  }
}

// The parameter is the index of the observed sender, which has role 1 as the leader and role 0 as the follower.
class PairPrivacyTest : public ::testing::TestWithParam<size_t> {
 protected:
  // Runs a black scan, a white scan and one scan twice. The sender's input share is the scan itself.
  std::vector<SentFrame> record_frames(const std::function<void(std::vector<SharedScan>&)>& change_scans) {
    EnginePair pair(model_, {.engine = {.tile_element_count = 2048},
                             .link = {.delay = 1ms},
                             .task_durations = {10us, 30us},
                             .mode = protocol::Mode::kPair});
    const WeightMask mask = pair.announce_weight_mask();
    pair.open_weight_mask(mask);
    EXPECT_TRUE(pair.run_until_idle());
    std::vector<SharedScan> scans;
    for (uint32_t index = 0; index < 4; ++index) {
      RingArray input = model::testing::generate_input(model_.manifest.program, 1);
      if (index < 2) {
        std::ranges::fill(input, index * 255);
      }
      std::array<ScanInput, 2>& inputs = scans.emplace_back(pair.share_scan(input, mask, Party::kLeader)).inputs;
      inputs[1 - GetParam()].input_share = RingArray::create_zeroed(input.size());
      inputs[GetParam()].input_share = std::move(input);
    }
    change_scans(scans);
    std::vector<SentFrame> frames;
    pair.get_outgoing_link(GetParam()).set_frame_observer([&](const Frame& frame) {
      // The checksum shows nothing but the payload.
      FrameHeader fields = *parse_frame_header(frame.header);
      EXPECT_EQ(std::exchange(fields.checksum, 0), ring::compute_array_checksum(frame.payload));
      const auto header = encode_frame_header(fields);
      frames.push_back(
          {pair.get_loop().get_time(), {header.begin(), header.end()}, {frame.payload.begin(), frame.payload.end()}});
    });
    pair.submit_batch(std::move(scans));
    EXPECT_TRUE(pair.run_until_idle());
    return frames;
  }

  static size_t count_repeated_pieces(const std::vector<SentFrame>& frames) {
    std::vector<Bytes> payloads;
    payloads.reserve(frames.size());
    for (const SentFrame& frame : frames) {
      payloads.emplace_back(frame.payload);
    }
    return testing::count_repeated_pieces(payloads);
  }

  static size_t count_nonuniform_frames(const std::vector<SentFrame>& frames) {
    return std::ranges::count_if(frames, [](const SentFrame& frame) {
      return !frame.payload.empty() && !is_uniform(split_planes(frame.payload, 1));
    });
  }

  const model::CompiledModel model_ =
      model::testing::set_clips(model::testing::build_residual_model(1, 64, 16, {1, 1, 2}), false);
};

TEST_P(PairPrivacyTest, AllThatAServerSendsIsUniformAndNeverRepeats) {
  const std::vector<SentFrame> frames = record_frames([](std::vector<SharedScan>&) {});
  EXPECT_GT(frames.size(), 200U);
  EXPECT_EQ(count_nonuniform_frames(frames), 0U);
  EXPECT_EQ(count_repeated_pieces(frames), 0U);
}

TEST_P(PairPrivacyTest, DetectsAReusedBundle) {
  EXPECT_GT(count_repeated_pieces(record_frames([](std::vector<SharedScan>& scans) {
              for (size_t party = 0; party < 2; ++party) {
                copy_bundle(scans[2].inputs[party].bundle, scans[3].inputs[party].bundle);
              }
            })),
            1000U);
}

TEST_P(PairPrivacyTest, DetectsAZeroedBundle) {
  EXPECT_GT(count_nonuniform_frames(record_frames([](std::vector<SharedScan>& scans) {
              for (Buffer& chunk : scans[0].inputs[GetParam()].bundle.chunks) {
                std::ranges::fill(chunk, 0);
              }
            })),
            0U);
}

// With a random bundle, the partner sends arbitrary bits.
TEST_P(PairPrivacyTest, HeadersSizesAndTimesOfFramesDoNotDependOnReceivedBits) {
  const std::vector<SentFrame> expected = record_frames([](std::vector<SharedScan>&) {});
  const std::vector<SentFrame> frames = record_frames([](std::vector<SharedScan>& scans) {
    twinfer::testing::SeededRandom random(2);
    for (SharedScan& scan : scans) {
      for (Buffer& chunk : scan.inputs[1 - GetParam()].bundle.chunks) {
        random.fill_bytes(chunk);
      }
    }
  });
  ASSERT_EQ(frames.size(), expected.size());
  size_t changed_count = 0;
  for (size_t index = 0; index < frames.size(); ++index) {
    ASSERT_EQ(frames[index].time, expected[index].time);
    ASSERT_EQ(frames[index].header, expected[index].header);
    ASSERT_EQ(frames[index].payload.size(), expected[index].payload.size());
    changed_count += frames[index].payload != expected[index].payload ? 1 : 0;
  }
  EXPECT_GT(changed_count, frames.size() / 2);
}

INSTANTIATE_TEST_SUITE_P(BothParties, PairPrivacyTest, ::testing::Values(0, 1));

}  // namespace
}  // namespace twinfer::pipeline::testing
