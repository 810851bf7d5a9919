#include "client/canary_monitor.h"

#include <gmock/gmock.h>

#include <deque>

#include "base/testing/seeded_random.h"
#include "base/testing/simulated_event_loop.h"
#include "client/testing/fake_pair.h"
#include "model/testing/test_models.h"

namespace twinfer::client {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;
using Logits = std::vector<int64_t>;

// A client with canaries, on pairs that evaluate in the clear.
struct CanaryFleet {
  explicit CanaryFleet(uint32_t pair_count, uint64_t seed = 1,
                       const model::CompiledModel& compiled = model::testing::build_tiny_model(1))
      : random(seed) {
    models.push_back(testing::create_fake_model(1, compiled));
    std::vector<config::PairEntry> entries;
    for (uint32_t id = 0; id < pair_count; ++id) {
      entries.push_back(pairs.emplace_back(loop, internet, id, models).get_entry());
      pairs.back().service_time = 200ms;
    }
    client = *Client::create(loop, *network, random, verifier, entries);
    monitor.emplace(loop, *client, CanaryMonitor::kDefaultFraction, [](PairId) {});
  }

  // Returns the number of wrong results.
  size_t run_scans(size_t scan_count, Duration interval = 100ms) {
    const size_t initial_count = wrong_count;
    for (size_t index = 0; index < scan_count; ++index) {
      RingArray input = model::testing::generate_input(models[0].version->manifest.program, ++submitted_count);
      const model::Evaluation expected = *models[0].evaluator.evaluate_with_clamp_count(input);
      client->submit_request({models[0].version, std::move(input)}, [this, expected](const Response& response) {
        wrong_count += response.result.is_ok() && !matches_evaluation(*response.result, expected) ? 1 : 0;
        failed_count += response.result.is_ok() ? 0 : 1;
      });
      loop.run_for(interval);
    }
    loop.run_for(2s);
    return wrong_count - initial_count;
  }
  void corrupt_pair(size_t index, int64_t error = 1) {
    pairs[index].edit_logits = [error](const auto& /*input*/, Logits& logits) { logits[0] += error; };
  }
  std::map<PairId, CanaryVerdict> get_verdicts() const {
    std::map<PairId, CanaryVerdict> verdicts;
    for (const auto& [pair_id, verdict] : monitor->get_verdicts()) {
      verdicts.emplace(pair_id, verdict.verdict);
    }
    return verdicts;
  }

  twinfer::testing::SimulatedEventLoop loop;
  twinfer::testing::SeededRandom random;
  transport::testing::SimulatedInternet internet{loop};
  identity::testing::FakeSignatureVerifier verifier;
  std::unique_ptr<transport::Network> network =
      internet.create_network("client", {identity::Role::kHospital, "hospital", "client"});
  std::vector<testing::FakeModel> models;
  std::deque<testing::FakePair> pairs;
  std::unique_ptr<Client> client;
  std::optional<CanaryMonitor> monitor;
  size_t submitted_count = 0;
  size_t wrong_count = 0;
  size_t failed_count = 0;
};

TEST(CanaryMonitorTest, SendsAFewPercentOfTheLoadAndNothingWhileIdle) {
  for (const uint32_t pair_count : {1, 3, 12}) {
    CanaryFleet fleet(pair_count);
    fleet.loop.run_for(1min);
    EXPECT_EQ(fleet.monitor->get_sent_count(), 0);
    EXPECT_EQ(fleet.run_scans(1000, 20ms), 0);
    EXPECT_GE(fleet.monitor->get_sent_count(), 30);
    EXPECT_LE(fleet.monitor->get_sent_count(), 45);
    EXPECT_THAT(fleet.get_verdicts(), IsEmpty());
  }
}

TEST(CanaryMonitorTest, ChecksAQuietGatewaysPairAfterTheMaximumInterval) {
  CanaryFleet fleet(1);
  fleet.run_scans(1);
  fleet.corrupt_pair(0);
  fleet.run_scans(1, CanaryMonitor::kMaxInterval);
  EXPECT_THAT(fleet.get_verdicts(), ElementsAre(Pair(0, CanaryVerdict::kMismatch)));
  fleet.loop.run_for(2 * CanaryMonitor::kMaxInterval);
  EXPECT_EQ(fleet.monitor->get_sent_count(), 2);
}

TEST(CanaryMonitorTest, FindsASinglePairThatChangesDuringARestart) {
  for (const int64_t error : {0, 1}) {
    CanaryFleet fleet(1);
    fleet.run_scans(1);
    const CanaryBaselines baselines = fleet.monitor->list_baselines();
    fleet.corrupt_pair(0, error);
    fleet.monitor.emplace(fleet.loop, *fleet.client, CanaryMonitor::kDefaultFraction, [](PairId) {});
    fleet.monitor->restore_baselines(baselines);
    fleet.run_scans(1);
    EXPECT_EQ(fleet.get_verdicts().size(), error);
  }
}

TEST(CanaryMonitorTest, ChecksTheBacklogOfARetiredVersion) {
  CanaryFleet fleet(3);
  fleet.client->restore_records({testing::sign_record(*fleet.models[0].version, model::RecordKind::kRetirement, 2)});
  fleet.corrupt_pair(1);
  fleet.run_scans(100);
  EXPECT_THAT(fleet.get_verdicts(), ElementsAre(Pair(1, CanaryVerdict::kDropped)));
}

TEST(CanaryMonitorTest, DropsAPairThatTwoOthersAgreeAgainstUntilItIsReadmitted) {
  size_t max_wrong_count = 0;
  size_t total_wrong_count = 0;
  constexpr uint64_t kSeedCount = 30;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    CanaryFleet fleet(3 + seed % 2, seed);
    const PairId pair_id = seed % 3;
    fleet.run_scans(seed * 5);
    fleet.corrupt_pair(pair_id);
    const size_t wrong_count = fleet.run_scans(300);
    max_wrong_count = std::max(max_wrong_count, wrong_count);
    total_wrong_count += wrong_count;
    ASSERT_THAT(fleet.get_verdicts(), ElementsAre(Pair(pair_id, CanaryVerdict::kDropped))) << seed;

    // Neither a repair, nor a new session, nor time readmits it.
    const size_t attempt_count = fleet.pairs[pair_id].attempts.size();
    fleet.pairs[pair_id].edit_logits = nullptr;
    fleet.internet.reset_connections("client", fmt::format("pair{}-party0", pair_id));
    fleet.run_scans(10, seed == 0 ? 2min : 1s);
    EXPECT_EQ(fleet.pairs[pair_id].attempts.size(), attempt_count);

    fleet.monitor->readmit_pair(pair_id);
    EXPECT_EQ(fleet.run_scans(50), 0);
    EXPECT_GT(fleet.pairs[pair_id].attempts.size(), attempt_count + 1);
    EXPECT_THAT(fleet.get_verdicts(), IsEmpty());
    EXPECT_EQ(fleet.failed_count, 0);
  }
  fmt::print("wrong results before the verdict: mean {}, maximum {}\n", total_wrong_count / kSeedCount,
             max_wrong_count);
  EXPECT_LE(max_wrong_count, 2 / CanaryMonitor::kDefaultFraction);
}

TEST(CanaryMonitorTest, StopsBothPairsWithoutAMajorityAndDropsOneOnceAThirdPairDecides) {
  CanaryFleet fleet(3);
  fleet.pairs[2].is_ready = false;
  fleet.corrupt_pair(0);
  fleet.run_scans(10);
  EXPECT_THAT(fleet.get_verdicts(), ElementsAre(Pair(0, CanaryVerdict::kMismatch), Pair(1, CanaryVerdict::kMismatch)));
  EXPECT_EQ(fleet.client->get_pair_pool().get_fleet_size(), 1);
  fleet.pairs[2].is_ready = true;
  fleet.run_scans(1);
  EXPECT_THAT(fleet.get_verdicts(), ElementsAre(Pair(0, CanaryVerdict::kDropped), Pair(1, CanaryVerdict::kMismatch)));
}

TEST(CanaryMonitorTest, AMismatchEndsTheWrongResultsOfAFleetWithOneOrTwoPairs) {
  for (const uint32_t pair_count : {1, 2}) {
    CanaryFleet fleet(pair_count);
    fleet.run_scans(10);
    fleet.corrupt_pair(0);
    fleet.run_scans(100);
    EXPECT_THAT(fleet.get_verdicts(), ElementsAre(Pair(0, CanaryVerdict::kMismatch)));
    EXPECT_EQ(fleet.run_scans(100), 0);
    EXPECT_EQ(fleet.failed_count == 0, pair_count == 2);
  }
}

TEST(CanaryMonitorTest, AfterARestoreNoScanPrecedesItsPairsFirstCanary) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    const uint32_t pair_count = std::array{1, 3, 24}[seed % 3];
    CanaryFleet fleet(pair_count, seed);
    // The backup may have a baseline from before the fault, which a single pair needs.
    fleet.run_scans(seed % 2 == 0 || pair_count == 1 ? 10 : 0);
    const CanaryBaselines baselines = fleet.monitor->list_baselines();
    fleet.corrupt_pair(0);
    fleet.monitor.emplace(fleet.loop, *fleet.client, CanaryMonitor::kDefaultFraction, [](PairId) {});
    fleet.monitor->restore_baselines(baselines);
    fleet.monitor->require_first_checks();
    EXPECT_EQ(fleet.run_scans(200, 1ms) + fleet.run_scans(200), 0) << seed;
    EXPECT_EQ(fleet.failed_count == 0, pair_count > 1) << seed;
    EXPECT_EQ(fleet.get_verdicts().size(), fleet.pairs[0].attempts.empty() ? 0 : 1) << seed;
  }
}

TEST(CanaryMonitorTest, AfterARestoreAPairWhoseCanaryWasComparedWithNothingGetsNoScan) {
  CanaryFleet fleet(3);
  fleet.pairs[1].is_ready = fleet.pairs[2].is_ready = false;
  fleet.corrupt_pair(0);
  fleet.monitor->require_first_checks();
  EXPECT_EQ(fleet.run_scans(10), 0);
  fleet.pairs[1].is_ready = fleet.pairs[2].is_ready = true;
  EXPECT_EQ(fleet.run_scans(10), 0);
  EXPECT_EQ(fleet.failed_count, 0);
  EXPECT_THAT(fleet.get_verdicts(), ElementsAre(Pair(0, CanaryVerdict::kDropped)));
}

TEST(CanaryMonitorTest, AfterADowntimeNeitherASlowPairNorAFailedCanaryHoldsTheScans) {
  for (const uint32_t pair_count : {1, 2}) {
    CanaryFleet fleet(pair_count);
    fleet.monitor->require_first_checks(/*needs_comparison=*/false);
    if (pair_count == 2) {
      fleet.pairs[1].service_time = 60s;
    } else {
      *fleet.pairs[0].refusal.emplace().mutable_error() = encode_error({ErrorCode::kNotFound, "injected refusal"});
      fleet.loop.post_after(500ms, [&] { fleet.pairs[0].refusal.reset(); });
    }
    fleet.run_scans(1, 12s);
    EXPECT_EQ(fleet.failed_count, 0) << pair_count;
  }
}

TEST(CanaryMonitorTest, AfterADowntimeAnExcludedHospitalStillGetsItsDenial) {
  CanaryFleet fleet(1);
  fleet.monitor->require_first_checks(/*needs_comparison=*/false);
  *fleet.pairs[0].refusal.emplace().mutable_error() = encode_error({ErrorCode::kPermissionDenied, "injected denial"});
  fleet.run_scans(1);
  EXPECT_EQ(fleet.failed_count, 1);
}

TEST(CanaryMonitorTest, ADeniedCanaryFailsTheWaitingScansAndAdmitsNoPair) {
  for (const bool needs_comparison : {false, true}) {
    for (const uint32_t pair_count : {1, 3, 12}) {
      CanaryFleet fleet(pair_count);
      fleet.run_scans(10);
      const CanaryBaselines baselines = fleet.monitor->list_baselines();
      fleet.monitor.emplace(fleet.loop, *fleet.client, CanaryMonitor::kDefaultFraction, [](PairId) {});
      fleet.monitor->restore_baselines(baselines);
      fleet.monitor->require_first_checks(needs_comparison);
      fleet.corrupt_pair(*baselines.begin()->second.pair_ids.begin());
      for (testing::FakePair& pair : fleet.pairs) {
        *pair.refusal.emplace().mutable_error() = encode_error({ErrorCode::kPermissionDenied, "injected denial"});
      }
      fleet.run_scans(2, 3s);
      EXPECT_EQ(fleet.failed_count, 2) << pair_count;
      for (testing::FakePair& pair : fleet.pairs) {
        pair.refusal.reset();
      }
      EXPECT_EQ(fleet.run_scans(30, 1ms) + fleet.run_scans(30), 0) << pair_count;
      EXPECT_TRUE(pair_count == 1 || fleet.failed_count == 2) << pair_count;
    }
  }
}

TEST(CanaryMonitorTest, ADeniedFirstCanaryIsRepeatedOnlyForANewScan) {
  CanaryFleet fleet(1);
  fleet.monitor->require_first_checks();
  *fleet.pairs[0].refusal.emplace().mutable_error() = encode_error({ErrorCode::kPermissionDenied, "injected denial"});
  fleet.run_scans(1, 1min);
  EXPECT_EQ(fleet.monitor->get_sent_count(), 1);
  fleet.pairs[0].refusal.reset();
  fleet.run_scans(1, 1min);
  EXPECT_EQ(fleet.failed_count, 1);
}

TEST(CanaryMonitorTest, ADeniedFirstCanaryIsRepeatedWhileAnotherPairAwaitsItsComparison) {
  CanaryFleet fleet(2);
  fleet.monitor->require_first_checks();
  *fleet.pairs[0].refusal.emplace().mutable_error() = encode_error({ErrorCode::kPermissionDenied, "injected denial"});
  fleet.run_scans(1);
  EXPECT_FALSE(fleet.monitor->check_comparison(1).is_ok());
  fleet.pairs[0].refusal.reset();
  fleet.loop.run_for(3s);
  EXPECT_TRUE(fleet.monitor->check_comparison(1).is_ok());
  fleet.loop.run_for(CanaryMonitor::kMaxInterval);
  EXPECT_EQ(fleet.failed_count, 0);
}

// The model has no commitment to the canary's result, as one that 0.3.0 has compiled.
TEST(CanaryMonitorTest, DISABLED_FindsASinglePairThatIsWrongFromItsFirstCanaryWithoutACommitment) {
  CanaryFleet fleet(1);
  ASSERT_FALSE(fleet.models[0].version->manifest.canary_commitment.has_value());
  fleet.corrupt_pair(0);
  fleet.run_scans(100);
  ASSERT_GT(fleet.monitor->get_sent_count(), 0);
  EXPECT_THAT(fleet.get_verdicts(), ElementsAre(Pair(0, CanaryVerdict::kMismatch)));
}

TEST(CanaryMonitorTest, TheVendorsCommitmentFindsAPairThatIsWrongFromItsFirstCanary) {
  model::CompiledModel compiled = model::testing::build_tiny_model(1);
  ASSERT_TRUE(model::evaluate_canary(compiled).is_ok());
  const std::map<uint32_t, CanaryVerdict> expected_verdicts = {{1, CanaryVerdict::kMismatch},
                                                               {2, CanaryVerdict::kDropped}};
  for (const auto& [pair_count, verdict] : expected_verdicts) {
    CanaryFleet intact_fleet(pair_count, 1, compiled);
    EXPECT_EQ(intact_fleet.run_scans(100), 0);
    EXPECT_THAT(intact_fleet.get_verdicts(), IsEmpty());

    CanaryFleet fleet(pair_count, 1, compiled);
    fleet.corrupt_pair(0);
    fleet.run_scans(1);
    EXPECT_THAT(fleet.get_verdicts(), ElementsAre(Pair(0, verdict)));
    EXPECT_EQ(fleet.run_scans(20), 0);
  }
}

TEST(CanaryMonitorTest, AWrongCommitmentStopsNeitherTwoPairsNorAClientWithAnotherInput) {
  model::CompiledModel compiled = model::testing::build_tiny_model(1);
  ASSERT_TRUE(model::evaluate_canary(compiled).is_ok());
  ++compiled.validation.canary_digest->front();
  for (const uint32_t pair_count : {2, 1}) {
    compiled.manifest.canary_input_checksum += pair_count == 1 ? 1 : 0;
    CanaryFleet fleet(pair_count, 1, compiled);
    EXPECT_EQ(fleet.run_scans(100), 0);
    EXPECT_THAT(fleet.get_verdicts(), IsEmpty());
    EXPECT_EQ(fleet.failed_count, 0);
  }
}

// A verdict of which no copy is left cannot be recovered.
TEST(CanaryMonitorTest, DISABLED_ARestoreReadmitsNoPairWithAnIntermittentFault) {
  CanaryFleet fleet(3);
  fleet.pairs[0].edit_logits = [scan_count = 0](const auto& /*input*/, Logits& logits) mutable {
    logits[0] += scan_count++ % 2;
  };
  fleet.monitor->require_first_checks();
  EXPECT_EQ(fleet.run_scans(30), 0);
}

TEST(CanaryMonitorTest, DropsAPairWithAWrongBit) {
  CanaryFleet fleet(3);
  fleet.pairs[1].corrupt_follower_output = [](wire::OutputShare& header, Buffer& /*payload*/) {
    header.set_out_of_range_sum(~header.out_of_range_sum());
  };
  fleet.run_scans(20);
  EXPECT_THAT(fleet.get_verdicts(), ElementsAre(Pair(1, CanaryVerdict::kDropped)));
}

TEST(CanaryMonitorTest, AnOutOfRangeCanaryStillChecksTheLogits) {
  model::testing::ModelBuilder builder(/*seed=*/1, {8, 8, 1});
  const model::TensorIndex features = builder.add_convolution(0, 4, model::testing::make_window(3));
  const model::TensorIndex logits = builder.add_fully_connected(builder.add_requantize(features, 10, /*minimum=*/1), 3);
  CanaryFleet fleet(3, 1, std::move(builder).build_model("tiny", {logits}));
  const RingArray canary = *model::create_canary_input(fleet.models[0].version->manifest);
  ASSERT_TRUE(fleet.models[0].evaluator.evaluate_with_clamp_count(canary)->is_out_of_range());
  EXPECT_EQ(fleet.run_scans(20), 0);
  EXPECT_THAT(fleet.get_verdicts(), IsEmpty());
  fleet.corrupt_pair(1);
  fleet.run_scans(300);
  EXPECT_THAT(fleet.get_verdicts(), ElementsAre(Pair(1, CanaryVerdict::kDropped)));
}

TEST(CanaryMonitorTest, ABaselineWithoutTheBitCondemnsNoPair) {
  CanaryFleet fleet(2);
  const testing::FakeModel& fake = fleet.models[0];
  const RingArray canary = *model::create_canary_input(fake.version->manifest);
  const Logits logits = *fake.evaluator.evaluate_scan(canary);
  // As release 0.2.1 computed them.
  const model::Digest key =
      model::compute_digest({fake.version->id.bytes,
                             Bytes(reinterpret_cast<const uint8_t*>(canary.data()), canary.size() * sizeof(uint32_t))});
  const model::Digest result =
      model::compute_digest({Bytes(reinterpret_cast<const uint8_t*>(logits.data()), logits.size() * sizeof(int64_t))});
  fleet.monitor->restore_baselines({{fmt::format("{:02x}", fmt::join(key, "")), {result, {0, 1}}}});
  fleet.monitor->require_first_checks();
  EXPECT_EQ(fleet.run_scans(20), 0);
  EXPECT_EQ(fleet.failed_count, 0);
  EXPECT_THAT(fleet.get_verdicts(), IsEmpty());
}

TEST(CanaryMonitorTest, TheBaselineOfAPairWithAVerdictDoesNotStopAnotherPair) {
  CanaryFleet fleet(2);
  fleet.pairs[1].is_ready = false;
  fleet.corrupt_pair(0);
  fleet.run_scans(1);
  const CanaryBaselines baselines = fleet.monitor->list_baselines();
  fleet.pairs[1].is_ready = true;
  fleet.monitor.emplace(fleet.loop, *fleet.client, CanaryMonitor::kDefaultFraction, [](PairId) {});
  fleet.monitor->add_verdict(0, {CanaryVerdict::kDropped});
  fleet.monitor->restore_baselines(baselines);
  EXPECT_EQ(fleet.run_scans(10), 0);
  EXPECT_THAT(fleet.get_verdicts(), ElementsAre(Pair(0, CanaryVerdict::kDropped)));
}

TEST(CanaryMonitorTest, MismatchedPairsAreReadmittedOneByOneAfterARepair) {
  CanaryFleet fleet(2);
  fleet.corrupt_pair(1);
  fleet.run_scans(1);
  fleet.pairs[1].edit_logits = nullptr;
  for (const PairId pair_id : {0, 1}) {
    EXPECT_EQ(fleet.get_verdicts().size(), 2 - pair_id);
    fleet.monitor->readmit_pair(pair_id);
    fleet.run_scans(1);
  }
  EXPECT_THAT(fleet.get_verdicts(), IsEmpty());
}

TEST(CanaryMonitorTest, TwoFastPairsWithOneFaultDoNotOutvoteTwoSlowOnes) {
  CanaryFleet fleet(4);
  for (const size_t index : {0, 1}) {
    fleet.corrupt_pair(index);
    fleet.pairs[index + 2].service_time = (index + 1) * 500ms;
  }
  fleet.run_scans(10);
  EXPECT_EQ(fleet.get_verdicts().size(), 4);
  EXPECT_THAT(fleet.get_verdicts(), ::testing::Each(Pair(::testing::_, CanaryVerdict::kMismatch)));
  EXPECT_EQ(fleet.client->get_pair_pool().get_fleet_size(), 0);
}

TEST(CanaryMonitorTest, ARunningScanOfADroppedPairIsRepeatedOnAnother) {
  CanaryFleet fleet(2);
  fleet.pairs[1].is_ready = false;
  fleet.pairs[0].service_time = 3s;
  fleet.corrupt_pair(0);
  fleet.run_scans(1);
  fleet.pairs[1].is_ready = true;
  fleet.monitor->add_verdict(0, {CanaryVerdict::kDropped});
  fleet.loop.run_for(5s);
  EXPECT_EQ(fleet.pairs[1].attempts.size(), 2);  // The scan and a canary.
  EXPECT_EQ(fleet.wrong_count + fleet.failed_count, 0);
}

// Rules 1 to 3 of docs/internals/security.md. Returns the time, the receiver and the bytes of each message to a server.
std::vector<std::string> record_client_messages(uint64_t seed, int64_t patient_error, bool corrupts_canaries = true) {
  CanaryFleet fleet(5, seed);
  std::vector<std::string> messages;
  fleet.internet.set_message_observer([&](const auto& sender, const auto& receiver, transport::Message& message) {
    if (sender.role == identity::Role::kHospital) {
      messages.push_back(fmt::format("{} {} {}{}", fleet.loop.get_time().time_since_epoch().count(), receiver.name,
                                     message.header, model::view_as_text(message.payload)));
    }
  });
  const RingArray canary = *model::create_canary_input(fleet.models[0].version->manifest);
  for (size_t index = 0; index < fleet.pairs.size(); ++index) {
    fleet.pairs[index].edit_logits = [&, index](const std::vector<uint32_t>& input, Logits& logits) {
      const int64_t canary_error = corrupts_canaries && index <= 1 ? index + 1 : 0;
      for (int64_t& logit : logits) {
        logit += std::ranges::equal(input, canary) ? canary_error : patient_error * (index + 1);
      }
    };
  }
  // Second attempts, of which both return a result, and retries after a refusal and after a disconnection.
  fleet.loop.post_after(1s, [&] { fleet.pairs[2].is_partner_silent = true; });
  fleet.loop.post_after(1300ms, [&] { fleet.pairs[2].is_partner_silent = false; });
  wire::AttemptRefused refusal;
  *refusal.mutable_error() = encode_error({ErrorCode::kResourceExhausted, "injected refusal"});
  refusal.set_retry_delay_ms(100);
  fleet.loop.post_after(2s, [&] { fleet.pairs[3].refusal = refusal; });
  fleet.loop.post_after(3s, [&] { fleet.internet.reset_connections("client", "pair4-party1"); });
  EXPECT_EQ(fleet.run_scans(100, 50ms) == 0, patient_error == 0);
  return messages;
}

TEST(CanaryMonitorTest, NoByteToAServerNorItsTimeDependsOnAPatientsResult) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const std::vector<std::string> expected = record_client_messages(seed, 0);
    EXPECT_GT(expected.size(), 200);
    for (const int64_t patient_error : {int64_t{1}, int64_t{0x12345677}}) {
      EXPECT_TRUE(record_client_messages(seed, patient_error) == expected) << seed;
    }
    // The comparison does see a reaction to a result.
    EXPECT_FALSE(record_client_messages(seed, 0, /*corrupts_canaries=*/false) == expected) << seed;
  }
}

}  // namespace
}  // namespace twinfer::client
