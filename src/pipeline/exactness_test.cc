// No option, schedule or kernel changes a bit of the result, and the traffic equals the declared cost.
#include <gtest/gtest.h>

#include "model/testing/test_models.h"
#include "pipeline/testing/engine_pair.h"
#include "ring/testing/targets.h"

namespace twinfer::pipeline::testing {
namespace {

using namespace std::chrono_literals;

// Bits 0 to 2 of `overlaps` select the three overlaps.
Options create_options(unsigned overlaps, uint32_t tile_element_count) {
  return {.early_send = (overlaps & 1) != 0,
          .tiling = (overlaps & 2) != 0,
          .interleaving = (overlaps & 4) != 0,
          .tile_element_count = tile_element_count};
}

void expect_declared_traffic(EnginePair& pair, std::array<size_t, 2> scan_bytes, size_t weight_mask_count) {
  for (size_t party = 0; party < 2; ++party) {
    const Counters& counters = pair.get_engine(party).get_counters();
    for (const TrafficCounters& traffic : {counters.sent, counters.received}) {
      EXPECT_EQ(traffic.weight_payload_bytes, weight_mask_count * pair.get_plan().cost.weight_mask_bytes);
    }
    EXPECT_EQ(counters.sent.scan_payload_bytes, scan_bytes[party]);
    EXPECT_EQ(counters.received.scan_payload_bytes, scan_bytes[1 - party]);
    EXPECT_EQ(counters.sent.frame_bytes, pair.get_outgoing_link(party).get_sent_bytes());
    EXPECT_EQ(counters.received.frame_bytes, pair.get_outgoing_link(1 - party).get_sent_bytes());
    EXPECT_EQ(counters.buffered_bytes, 0U);
  }
}

// Runs two batches of `batch_size` scans. The later batch has the lower priority value.
void run_batches(const model::CompiledModel& model, const PairOptions& options, size_t batch_size,
                 protocol::WeightUse use) {
  SCOPED_TRACE(fmt::format("{} thread_count={} batch_size={} seed={}", format_options(options.engine),
                           options.thread_count, batch_size, options.seed));
  EnginePair pair(model, options);
  std::vector<WeightMask> masks;
  std::array<size_t, 2> scan_bytes{};
  for (const uint64_t priority : {2, 1}) {
    std::vector<SharedScan> scans;
    for (size_t index = 0; index < batch_size; ++index) {
      if (masks.empty() || use == protocol::WeightUse::kOnce) {
        masks.push_back(pair.announce_weight_mask(use));
        pair.open_weight_mask(masks.back());
      }
      const RingArray input = model::testing::generate_input(model.manifest.program, priority * batch_size + index);
      const Party corrected_party = (priority + index) % 2 == 0 ? Party::kLeader : Party::kFollower;
      scans.push_back(pair.share_scan(input, masks.back(), corrected_party));
      for (size_t party = 0; party < 2; ++party) {
        scan_bytes[party] += pair.get_plan().cost.sent_bytes[scans.back().inputs[party].bundle.role];
      }
    }
    pair.submit_batch(std::move(scans), priority);
  }
  for (const WeightMask& mask : masks) {
    pair.release_weight_mask(mask);
  }
  pair.expect_exact_outputs();
  expect_declared_traffic(pair, scan_bytes, masks.size());
}

class OverlapTest : public ::testing::TestWithParam<std::tuple<unsigned, protocol::Mode>> {
 protected:
  const unsigned overlaps_ = std::get<0>(GetParam());
  const protocol::Mode mode_ = std::get<1>(GetParam());
  const model::CompiledModel model_ = model::testing::set_clips(model::testing::build_residual_model(1), false);
};

TEST_P(OverlapTest, OutputsAreExactForAllTileSizesBatchSizesAndWeightMaskUses) {
  PairOptions options{.link = {.delay = 1ms, .jitter = 5ms}, .task_durations = {10us, 70us}, .mode = mode_};
  for (const uint32_t tile_element_count : {1, 1500, 32768}) {
    options.engine = create_options(overlaps_, tile_element_count);
    for (const size_t batch_size : {1, 3}) {
      for (const protocol::WeightUse use : {protocol::WeightUse::kRepeated, protocol::WeightUse::kOnce}) {
        ++options.seed;
        run_batches(model_, options, batch_size, use);
      }
    }
  }
}

TEST_P(OverlapTest, OutputsAreExactForAllThreadCounts) {
  const model::CompiledModel model = model::testing::set_clips(model::testing::build_residual_model(2, 64, 16), false);
  for (const size_t thread_count : {1, 2, 5}) {
    run_batches(model,
                {.engine = create_options(overlaps_, 1024),
                 .link = {.jitter = 200us},
                 .thread_count = thread_count,
                 .mode = mode_},
                2, thread_count == 2 ? protocol::WeightUse::kOnce : protocol::WeightUse::kRepeated);
  }
}

TEST_P(OverlapTest, MinimalCreditsDoNotDeadlock) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    PairOptions options{.engine = create_options(overlaps_, 1),
                        .link = {.jitter = 3ms, .max_in_flight_frame_count = size_t{1} << seed % 7},
                        .task_durations = {seed % 3 * 500us, seed % 5 * 100us},
                        .seed = seed,
                        .mode = mode_};
    options.engine.scan_credit_percent = 100;
    options.engine.weight_credit_bytes = 0;
    const protocol::WeightUse use = seed % 2 == 0 ? protocol::WeightUse::kRepeated : protocol::WeightUse::kOnce;
    if (seed < 4) {
      run_batches(model_, options, 2, use);
    } else {
      run_batches(model::testing::build_random_model(40 * overlaps_ + seed), options, 2, use);
    }
  }
}

TEST_P(OverlapTest, PartiesMayStartBatchesInDifferentOrders) {
  PairOptions options{.engine = create_options(overlaps_, 1), .link = {.delay = 1ms, .jitter = 1ms}, .mode = mode_};
  options.engine.scan_credit_percent = 100;
  EnginePair pair(model_, options);
  const WeightMask mask = pair.announce_weight_mask();
  pair.open_weight_mask(mask);
  const std::array batches{pair.announce_batch(pair.generate_scans(mask, 2)),
                           pair.announce_batch(pair.generate_scans(mask, 1))};
  pair.start_batch_at_party(0, batches[0], 2);
  pair.start_batch_at_party(1, batches[1], 1);
  ASSERT_FALSE(pair.run_until_idle());
  pair.start_batch_at_party(0, batches[1], 1);
  pair.start_batch_at_party(1, batches[0], 2);
  pair.expect_exact_outputs();
}

const auto kModes = ::testing::Values(protocol::Mode::kDealer, protocol::Mode::kPair);

INSTANTIATE_TEST_SUITE_P(AllCombinations, OverlapTest, ::testing::Combine(::testing::Range(0U, 8U), kModes));

class ExactnessTest : public ::testing::TestWithParam<protocol::Mode> {};

INSTANTIATE_TEST_SUITE_P(BothModes, ExactnessTest, kModes);

TEST_P(ExactnessTest, OutputsAreExactForAllInstructionSets) {
  const model::CompiledModel model = model::testing::set_clips(model::testing::build_residual_model(3, 48, 24), false);
  ring::testing::for_each_target([&] {
    run_batches(model, {.mode = GetParam()}, 1, protocol::WeightUse::kRepeated);
    run_batches(model, {.mode = GetParam()}, 1, protocol::WeightUse::kOnce);
  });
}

TEST_P(ExactnessTest, MessagesLargerThanOneFrameAreSplit) {
  model::testing::ModelBuilder builder(1, {640, 640, 3});
  const model::TensorIndex features = builder.add_convolution(0, 1, model::testing::make_window(1, 128));
  const model::CompiledModel model = std::move(builder).build_model("large", {features});
  ASSERT_GT((*protocol::create_plan(model.manifest.program))->cost.peer_bytes, kMaxFramePayloadBytes);
  run_batches(
      model,
      {.engine = {.tile_element_count = UINT32_MAX, .tile_message_bytes = kMaxFramePayloadBytes}, .mode = GetParam()},
      1, protocol::WeightUse::kRepeated);
}

TEST_P(ExactnessTest, ModelWithoutWeightsOrFlightsIsExact) {
  model::testing::ModelBuilder builder(1, {4, 4, 1});
  const model::TensorIndex sum = builder.add_sum_pool(0, model::testing::make_window(4));
  run_batches(std::move(builder).build_model("local", {sum}), {.mode = GetParam()}, 2, protocol::WeightUse::kRepeated);
}

}  // namespace
}  // namespace twinfer::pipeline::testing
