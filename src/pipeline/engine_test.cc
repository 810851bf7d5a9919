// Invalid frames, invalid calls and destruction.
#include "pipeline/engine.h"

#include <gmock/gmock.h>

#include "base/testing/error_matcher.h"
#include "model/testing/test_models.h"
#include "pipeline/testing/engine_pair.h"
#include "pipeline/tile_graph.h"

namespace twinfer::pipeline::testing {
namespace {

using namespace std::chrono_literals;

// One weight mask and one batch are announced, and the test supplies the frames of party 1.
class EngineTest : public ::testing::Test {
 protected:
  FrameHeader create_header(const TileMessage& message) const {
    return {kSession,           ScanId{batch_, 0},    FrameKind::kMessage,
            message.gate_index, message.flight_index, message.tile_index};
  }

  Status receive_frame(const FrameHeader& header, size_t payload_bytes) {
    return engine_.receive_frame(encode_frame_header(header), Buffer::create_zeroed(payload_bytes));
  }

  static void expect_violation(const Status& status, const std::string& expected_message) {
    ASSERT_FALSE(status.is_ok());
    EXPECT_EQ(status.get_error().code, ErrorCode::kProtocolViolation);
    EXPECT_THAT(status.get_error().message, ::testing::HasSubstr(expected_message));
  }

  const model::CompiledModel model_ = model::testing::build_residual_model(1);
  EnginePair pair_{model_, {.engine = {.scan_credit_percent = 100}}};
  Engine& engine_ = pair_.get_engine(0);
  const WeightMask mask_ = pair_.announce_weight_mask();
  const BatchId batch_ = pair_.announce_batch(pair_.generate_scans(mask_, 1));
  const TileGraph& graph_ = *pair_.get_tiled_model(0)->scan_graphs[protocol::kRole0];
  FrameHeader header_ = create_header(graph_.incoming.messages.front());
  const size_t payload_bytes_ = graph_.incoming.messages.front().byte_count;
  FrameHeader grant_{.session = kSession, .flow = header_.flow, .kind = FrameKind::kCredit};
};

TEST_F(EngineTest, RefusesAnotherSession) {
  header_.session = {};
  expect_violation(receive_frame(header_, payload_bytes_), "session is");
}

TEST_F(EngineTest, RefusesAnUnknownBatch) {
  header_.flow = ScanId{BatchId{99}, 0};
  expect_violation(receive_frame(header_, payload_bytes_), "unknown or complete flow");
}

TEST_F(EngineTest, RefusesAnUnknownScanIndex) {
  header_.flow = ScanId{batch_, 1};
  expect_violation(receive_frame(header_, payload_bytes_), "unknown or complete flow");
}

TEST_F(EngineTest, RefusesAnUnknownWeightMask) {
  header_.flow = WeightMaskId{};
  expect_violation(receive_frame(header_, payload_bytes_), "unknown or complete flow");
}

TEST_F(EngineTest, RefusesAnUnknownGate) {
  header_.gate_index = UINT32_MAX;
  expect_violation(receive_frame(header_, payload_bytes_), "unknown gate, flight or tile");
}

TEST_F(EngineTest, RefusesAnUnknownFlight) {
  header_.flight_index = 1;
  expect_violation(receive_frame(header_, payload_bytes_), "unknown gate, flight or tile");
}

TEST_F(EngineTest, RefusesAnUnknownTile) {
  header_.tile_index = 1;
  expect_violation(receive_frame(header_, payload_bytes_), "unknown gate, flight or tile");
}

TEST_F(EngineTest, RefusesARepeatedFrame) {
  ASSERT_TRUE(receive_frame(header_, payload_bytes_).is_ok());
  expect_violation(receive_frame(header_, payload_bytes_), "repeated frame");
}

TEST_F(EngineTest, RefusesAShortPayload) {
  expect_violation(receive_frame(header_, payload_bytes_ - 1), "payload has");
}

TEST_F(EngineTest, RefusesALongPayload) { expect_violation(receive_frame(header_, payload_bytes_ + 1), "payload has"); }

TEST_F(EngineTest, RefusesAFrameBeyondItsCredit) {
  const TileMessage& message = graph_.incoming.messages.back();
  expect_violation(receive_frame(create_header(message), message.byte_count), "exceeds the granted credit");
}

TEST_F(EngineTest, RefusesARepeatedGrant) {
  ASSERT_TRUE(receive_frame(grant_, 0).is_ok());
  expect_violation(receive_frame(grant_, 0), "repeated credit grant");
}

TEST_F(EngineTest, RefusesAnUnknownGrant) {
  grant_.tile_index = graph_.outgoing.credit.grant_count;
  expect_violation(receive_frame(grant_, 0), "unknown credit grant");
}

TEST_F(EngineTest, RefusesAGrantWithAPayload) { expect_violation(receive_frame(grant_, 1), "expected 0"); }

TEST_F(EngineTest, RefusesATruncatedHeader) {
  const auto bytes = encode_frame_header(header_);
  expect_violation(engine_.receive_frame(Bytes(bytes).first(47), {}), "header has 47 bytes");
}

TEST_F(EngineTest, ParserRefusesAnInvalidMagicVersionFlagOrScanIndex) {
  for (const size_t byte_index : {0, 1, 2, 3, 47}) {
    auto bytes = encode_frame_header(header_);
    bytes[byte_index] ^= 0x10;
    EXPECT_THAT(parse_frame_header(bytes), ::testing::AnyOf(IsError(ErrorCode::kProtocolViolation, "frame has magic"),
                                                            IsError(ErrorCode::kProtocolViolation, "out of range")))
        << "byte " << byte_index;
  }
}

TEST_F(EngineTest, RefusesAFrameOfACompleteBatch) {
  pair_.open_weight_mask(mask_);
  pair_.start_batch_at_party(0, batch_, 1);
  pair_.start_batch_at_party(1, batch_, 1);
  pair_.expect_exact_outputs();
  expect_violation(receive_frame(header_, payload_bytes_), "unknown or complete flow");
}

TEST_F(EngineTest, ViolationStopsAllWork) {
  pair_.start_batch_at_party(0, batch_, 1);
  expect_violation(receive_frame(header_, 0), "payload has");
  expect_violation(receive_frame(header_, payload_bytes_), "payload has");
  EXPECT_FALSE(pair_.run_until_idle());
  EXPECT_EQ(engine_.get_counters().sent.frame_count, 0U);
}

TEST_F(EngineTest, InvalidCallsHaveNoEffect) {
  const auto start_batch = [&](BatchId id, ScanInput input) {
    std::vector<ScanInput> inputs;
    inputs.push_back(std::move(input));
    return engine_.start_batch(id, 1, std::move(inputs), [](std::vector<RingArray>) { ADD_FAILURE(); });
  };
  std::vector<SharedScan> scans = pair_.generate_scans(mask_, 1);
  scans[0].inputs[0].bundle.chunks.pop_back();
  EXPECT_THAT(start_batch(batch_, std::move(scans[0].inputs[0])), IsError(ErrorCode::kInvalidArgument, "chunk sizes"));
  EXPECT_THAT(start_batch(batch_, {}), IsError(ErrorCode::kInvalidArgument, "input_share has 0 elements"));
  EXPECT_THAT(start_batch(BatchId{99}, std::move(scans[0].inputs[1])),
              IsError(ErrorCode::kFailedPrecondition, "not announced"));
  EXPECT_THAT(engine_.announce_batch(batch_, std::array{ScanAnnouncement{mask_.id}}),
              IsError(ErrorCode::kFailedPrecondition, "batch 1 is empty or already announced"));
  EXPECT_THAT(engine_.announce_batch(BatchId{99}, {}), IsError(ErrorCode::kFailedPrecondition, "batch 99 is empty"));
  EXPECT_THAT(engine_.announce_batch(BatchId{99}, std::array{ScanAnnouncement{}}),
              IsError(ErrorCode::kFailedPrecondition, "unknown or released"));
  EXPECT_THAT(engine_.announce_weight_mask(mask_.id, pair_.get_tiled_model(0), {}),
              IsError(ErrorCode::kFailedPrecondition, "already announced"));
  pair_.open_weight_mask(mask_);
  EXPECT_THAT(engine_.open_weight_mask(mask_.id, {}), IsError(ErrorCode::kFailedPrecondition, "already open"));
  pair_.release_weight_mask(mask_);
  EXPECT_THAT(engine_.announce_batch(BatchId{99}, std::array{ScanAnnouncement{mask_.id}}),
              IsError(ErrorCode::kFailedPrecondition, "unknown or released"));

  pair_.start_batch_at_party(0, batch_, 1);
  pair_.start_batch_at_party(1, batch_, 1);
  pair_.expect_exact_outputs();
}

TEST_F(EngineTest, NoCallbackFollowsDestructionWithTasksInFlight) {
  for (const size_t thread_count : {0, 3}) {
    for (uint64_t task_count = 0; task_count < 300; task_count += 23) {
      EnginePair pair(model_, {.engine = {.tile_element_count = 512}, .thread_count = thread_count});
      const WeightMask mask = pair.announce_weight_mask();
      pair.open_weight_mask(mask);
      pair.submit_batch(pair.generate_scans(mask, 4));
      ASSERT_TRUE(pair.run_until([&] { return pair.get_engine(0).get_counters().task_count >= task_count; }));
      pair.destroy_engines();
      const size_t pending_callback_count = pair.get_pending_callback_count();
      const TimePoint end_time = pair.get_loop().get_time() + 5ms;
      pair.run_until([&] { return pair.get_loop().get_time() > end_time; });
      EXPECT_EQ(pair.get_pending_callback_count(), pending_callback_count);
    }
  }
}

TEST_F(EngineTest, CompletionCallbackMayDestroyTheEngine) {
  bool is_destroyed = false;
  const auto destroy_engines = [&] {
    pair_.destroy_engines();
    is_destroyed = true;
  };
  pair_.start_batch_at_party(0, batch_, 1);
  pair_.start_batch_at_party(1, batch_, 1);
  ASSERT_TRUE(engine_.open_weight_mask(mask_.id, destroy_engines).is_ok());
  ASSERT_TRUE(pair_.get_engine(1).open_weight_mask(mask_.id, {}).is_ok());
  EXPECT_FALSE(pair_.run_until_idle());
  EXPECT_TRUE(is_destroyed);
}

}  // namespace
}  // namespace twinfer::pipeline::testing
