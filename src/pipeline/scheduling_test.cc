// Latency, priorities and memory bounds, in simulated time.
#include <gtest/gtest.h>

#include "model/testing/test_models.h"
#include "pipeline/testing/engine_pair.h"
#include "pipeline/tile_graph.h"

namespace twinfer::pipeline::testing {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDelay = 15ms;

// The time for `batch_count` batches of one scan, including the opening of their weight mask.
Duration measure_latency(const model::CompiledModel& model, const PairOptions& options, size_t batch_count = 1) {
  EnginePair pair(model, options);
  const WeightMask mask = pair.announce_weight_mask();
  pair.open_weight_mask(mask);
  for (size_t index = 0; index < batch_count; ++index) {
    pair.submit_batch(pair.generate_scans(mask, 1));
  }
  pair.expect_exact_outputs();
  return pair.get_completion_time(BatchId{batch_count}).time_since_epoch();
}

int64_t measure_flight_count(const model::CompiledModel& model, const Options& options, size_t batch_count = 1) {
  return measure_latency(model, {.engine = options, .link = {.delay = kDelay}}, batch_count) / kDelay;
}

int64_t get_declared_flight_count(const model::CompiledModel& model) {
  return (*protocol::create_plan(model.manifest.program))->cost.flight_count;
}

class SchedulingTest : public ::testing::Test {
 protected:
  const model::CompiledModel model_ = model::testing::build_residual_model(1, 64, 16);
  const int64_t flight_count_ = get_declared_flight_count(model_);
};

TEST_F(SchedulingTest, LatencyEqualsTheDeclaredFlightCount) {
  EXPECT_EQ(measure_flight_count(model_, {}), flight_count_);
  EXPECT_EQ(measure_flight_count(model_, {.tile_element_count = 512}), flight_count_);
  EXPECT_EQ(measure_flight_count(model_, {.tiling = false}), flight_count_);
}

TEST_F(SchedulingTest, EachGateHasTheLargestTilesThatFitTileMessageBytes) {
  const auto plan = *protocol::create_plan(model_.manifest.program, protocol::Mode::kPair);
  const Options options{.tile_element_count = UINT32_MAX, .tile_message_bytes = 32 << 10};
  std::map<uint32_t, size_t> widest_bytes_by_split_gate;
  for (const protocol::Role role : protocol::kRoles) {
    const TileGraph graph = create_scan_graph(*plan, options, role);
    for (const TileMessage& message : graph.outgoing.messages) {
      EXPECT_LE(message.byte_count, options.tile_message_bytes);
      if (graph.outgoing.tiles_by_gate_and_flight.at({message.gate_index, message.flight_index}).size() > 1) {
        size_t& byte_count = widest_bytes_by_split_gate[message.gate_index];
        byte_count = std::max(byte_count, message.byte_count);
      }
    }
  }
  ASSERT_GT(widest_bytes_by_split_gate.size(), 1U);
  for (const auto& [gate_index, byte_count] : widest_bytes_by_split_gate) {
    EXPECT_GT(byte_count, options.tile_message_bytes / 2) << "gate " << gate_index;
  }
}

TEST_F(SchedulingTest, LatencyOfRandomGraphsEqualsTheDeclaredFlightCount) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    const model::CompiledModel model = model::testing::build_random_model(seed);
    EXPECT_EQ(measure_flight_count(model, {}), get_declared_flight_count(model)) << "seed " << seed;
  }
}

// The program lists one branch after the other, and each sends more than the credit window.
TEST_F(SchedulingTest, LongParallelBranchesShareTheirFlights) {
  model::testing::ModelBuilder builder(1, {16, 16, 4});
  std::vector<model::TensorIndex> branches(3);
  for (model::TensorIndex& last : branches) {
    for (size_t layer = 0; layer < 12; ++layer) {
      last = builder.add_requantize(builder.add_convolution(last, 4, {}), 8);
    }
  }
  const model::TensorIndex sum = builder.add_weighted_sum(branches, {1, 1, 1});
  const model::CompiledModel model = std::move(builder).build_model("ensemble", {sum});
  EXPECT_EQ(measure_flight_count(model, {}), get_declared_flight_count(model));
}

TEST_F(SchedulingTest, WithoutEarlySendTheWeightMaskAddsFlights) {
  EXPECT_GT(measure_flight_count(model_, {.early_send = false}), flight_count_);
}

TEST_F(SchedulingTest, InterleavedBatchesShareTheirFlights) {
  EXPECT_EQ(measure_flight_count(model_, {}, 3), flight_count_);
  EXPECT_EQ(measure_flight_count(model_, {.interleaving = false}, 3), 3 * flight_count_);
}

TEST_F(SchedulingTest, TilingOverlapsComputationWithFlights) {
  PairOptions options{.engine = {.tile_element_count = 512}, .link = {.delay = kDelay}, .task_durations = {1ms, 1ms}};
  const Duration tiled_latency = measure_latency(model_, options);
  options.engine.tiling = false;
  EXPECT_LT(tiled_latency, measure_latency(model_, options));
}

// The weight mask's first tasks are queued before any batch needs them.
TEST_F(SchedulingTest, BatchWithTheLowestPriorityValueCompletesFirst) {
  EnginePair pair(model_, {.engine = {.tile_element_count = 512}, .task_durations = {1ms, 1ms}});
  const WeightMask mask = pair.announce_weight_mask();
  pair.open_weight_mask(mask);
  const BatchId background = pair.submit_batch(pair.generate_scans(mask, 3), 2);
  const BatchId urgent = pair.submit_batch(pair.generate_scans(mask, 1), 1);
  pair.expect_exact_outputs();
  EXPECT_LT(2 * pair.get_completion_time(urgent).time_since_epoch(),
            pair.get_completion_time(background).time_since_epoch());
}

TEST_F(SchedulingTest, BatchesDoNotStarveAnUnusedWeightMask) {
  EnginePair pair(model_, {.engine = {.tile_element_count = 512}, .task_durations = {1ms, 1ms}});
  const WeightMask mask = pair.announce_weight_mask();
  pair.open_weight_mask(mask);
  ASSERT_TRUE(pair.run_until_idle());
  pair.submit_batch(pair.generate_scans(mask, 6));
  pair.open_weight_mask(pair.announce_weight_mask());
  const Counters& counters = pair.get_engine(0).get_counters();
  const uint64_t mask_task_count = counters.task_count;
  ASSERT_TRUE(pair.run_until([&] { return pair.get_pending_callback_count() <= 2; }));
  EXPECT_LE(counters.task_count - mask_task_count, 9 * mask_task_count);
  pair.expect_exact_outputs();
}

class WeightMaskPacingTest : public SchedulingTest {
 protected:
  WeightMaskPacingTest() {
    for (size_t party = 0; party < 2; ++party) {
      const auto on_opened = [this] { ++opened_count_; };
      EXPECT_TRUE(pair_.get_engine(party).open_weight_mask(mask_.id, on_opened, TimePoint(10s)).is_ok());
    }
  }

  double measure_opening_s() {
    EXPECT_TRUE(pair_.run_until([this] { return opened_count_ == 2; }));
    return to_seconds(pair_.get_loop().get_time().time_since_epoch());
  }

  EnginePair pair_{model_, {.engine = {.tile_element_count = 512}, .link = {.delay = kDelay}}};
  const WeightMask mask_ = pair_.announce_weight_mask();
  int opened_count_ = 0;
};

TEST_F(WeightMaskPacingTest, FramesAreSpreadUntilTheDueTime) {
  ASSERT_TRUE(pair_.run_until([&] { return pair_.get_loop().get_time() >= TimePoint(5s); }));
  const auto halfway_bytes = static_cast<double>(pair_.get_outgoing_link(0).get_sent_bytes());
  EXPECT_NEAR(measure_opening_s(), 10, 0.5);
  EXPECT_NEAR(halfway_bytes / static_cast<double>(pair_.get_outgoing_link(0).get_sent_bytes()), 0.5, 0.1);
}

TEST_F(WeightMaskPacingTest, PartnerFollowsAnAdvancedDueTime) {
  pair_.get_engine(0).advance_due_time(mask_.id, TimePoint(1s));
  EXPECT_NEAR(measure_opening_s(), 1, 0.1);
}

TEST_F(WeightMaskPacingTest, ScanEndsThePacing) {
  const BatchId batch = pair_.submit_batch(pair_.generate_scans(mask_, 1));
  pair_.expect_exact_outputs();
  EXPECT_EQ(pair_.get_completion_time(batch).time_since_epoch() / kDelay, flight_count_);
}

TEST_F(SchedulingTest, PausedPartnerBuffersAtMostTheCreditWindows) {
  EnginePair pair(model_, {.engine = {.tile_element_count = 512, .weight_credit_bytes = 8192}});
  const WeightMask mask = pair.announce_weight_mask();
  const BatchId batch = pair.announce_batch(pair.generate_scans(mask, 1));
  const TiledModel& tiled = *pair.get_tiled_model(0);
  const size_t window_bytes = tiled.scan_graphs[protocol::kRole0]->incoming.credit.window_bytes +
                              tiled.weight_graph->incoming.credit.window_bytes;
  ASSERT_GT(tiled.scan_graphs[protocol::kRole0]->incoming.credit.grant_count, 0U);
  ASSERT_GT(tiled.weight_graph->incoming.credit.grant_count, 0U);

  ASSERT_TRUE(pair.get_engine(0).open_weight_mask(mask.id, {}).is_ok());
  pair.start_batch_at_party(0, batch, 1);
  ASSERT_FALSE(pair.run_until_idle());
  const Counters& counters = pair.get_engine(1).get_counters();
  EXPECT_EQ(counters.sent.frame_count, 0U);
  EXPECT_GT(counters.received.weight_payload_bytes, 0U);
  EXPECT_LE(counters.received.weight_payload_bytes, tiled.weight_graph->incoming.credit.window_bytes);
  EXPECT_LE(counters.buffered_bytes, window_bytes);

  ASSERT_TRUE(pair.get_engine(1).open_weight_mask(mask.id, {}).is_ok());
  pair.start_batch_at_party(1, batch, 1);
  pair.expect_exact_outputs();
  EXPECT_LE(counters.peak_buffered_bytes, 2 * window_bytes);
}

}  // namespace
}  // namespace twinfer::pipeline::testing
