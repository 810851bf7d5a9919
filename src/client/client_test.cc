#include "client/client.h"

#include <gmock/gmock.h>

#include "base/testing/error_matcher.h"
#include "base/testing/seeded_random.h"
#include "base/testing/simulated_event_loop.h"
#include "client/testing/fake_pair.h"
#include "model/testing/test_models.h"
#include "ring/prg.h"

namespace twinfer::client {
namespace {

using namespace std::chrono_literals;
using testing::FakePair;
using ::testing::HasSubstr;

wire::AttemptRefused make_refusal(ErrorCode code, uint32_t retry_delay_ms) {
  wire::AttemptRefused refusal;
  refusal.mutable_error()->set_code(static_cast<uint32_t>(code));
  refusal.mutable_error()->set_message("injected refusal");
  refusal.set_retry_delay_ms(retry_delay_ms);
  return refusal;
}

// Like a real clock, and unlike the simulated one, it advances between some readings of one task.
class AdvancingClockLoop final : public EventLoop {
 public:
  explicit AdvancingClockLoop(EventLoop& loop) : loop_(loop) {}

  TimePoint get_time() const override { return loop_.get_time() + ++reading_count_ / 13 * 1us; }
  void post_after(Duration delay, Task task) override { loop_.post_after(delay, std::move(task)); }

 private:
  EventLoop& loop_;
  mutable int64_t reading_count_ = 0;
};

class ClientTest : public ::testing::Test {
 protected:
  void start_fleet(uint32_t pair_count, const ClientOptions& options = {}) {
    models_.push_back(testing::create_fake_model(1));
    models_.push_back(testing::create_fake_model(2));
    for (uint32_t id = 0; id < pair_count; ++id) {
      entries_.push_back(pairs_.emplace_back(std::make_unique<FakePair>(loop_, internet_, id, models_))->get_entry());
    }
    client_ = *Client::create(loop_, *network_, random_, verifier_, entries_, options);
    loop_.run_for(200ms);
  }

  // Checks that the request is answered at most once, and that a result equals the reference.
  void submit_scan(Duration deadline = 10s) {
    const testing::FakeModel& model = models_[0];
    RingArray input = model::testing::generate_input(model.version->manifest.program, submitted_count_++);
    const std::vector<int64_t> expected = *model.evaluator.evaluate_scan(input);
    client_->submit_request({model.version, std::move(input), deadline}, [this, expected](Response response) {
      EXPECT_TRUE(answered_ids_.insert(response.request_id).second);
      if (response.result.is_ok()) {
        EXPECT_EQ(response.result->logits_fixed_point, expected);
      }
      responses_.push_back(std::move(response));
    });
  }

  // Returns the last response.
  const Response& wait_for_responses(Duration timeout) {
    TWINFER_CHECK(loop_.run_until([&] { return responses_.size() == submitted_count_; }, timeout));
    return responses_.back();
  }

  size_t count_responses(RequestStatus status) const {
    return std::ranges::count(responses_, status, &Response::status);
  }

  VersionResult resolve_model(const std::string& name) {
    std::optional<VersionResult> result;
    client_->resolve_model(name, std::nullopt, [&](VersionResult version) { result = std::move(version); });
    loop_.run_until([&] { return result.has_value(); }, 10s);
    return result.value_or(make_error(ErrorCode::kDataLoss, "resolve_model did not call back"));
  }

  // Submits one scan to a fleet of two pairs, and returns the index of the pair that accepted it.
  size_t start_first_attempt() {
    start_fleet(2);
    submit_scan();
    loop_.run_for(100ms);
    return pairs_[0]->attempts.empty() ? 1 : 0;
  }

  void expect_failover(size_t first_index, Duration timeout) {
    const Response& response = wait_for_responses(timeout);
    EXPECT_EQ(response.status, RequestStatus::kSucceeded);
    EXPECT_EQ(response.attempt_count, 2);
    EXPECT_EQ(response.pair_id, 1 - first_index);
  }

  twinfer::testing::SimulatedEventLoop loop_;
  twinfer::testing::SeededRandom random_{1};
  identity::testing::FakeSignatureVerifier verifier_;
  transport::testing::SimulatedInternet internet_{loop_};
  std::unique_ptr<transport::Network> network_ =
      internet_.create_network("client", {identity::Role::kHospital, "hospital", "client"});
  std::vector<testing::FakeModel> models_;
  std::vector<std::unique_ptr<FakePair>> pairs_;
  std::vector<config::PairEntry> entries_;
  std::unique_ptr<Client> client_;
  size_t submitted_count_ = 0;
  std::set<RequestId> answered_ids_;
  std::vector<Response> responses_;
};

// Each input share has 196 KiB.
class UplinkTest : public ClientTest {
 protected:
  UplinkTest() {
    for (const uint64_t seed : {3, 4}) {
      model::testing::ModelBuilder builder(seed, {224, 224, 1});
      const auto output = builder.add_sum_pool(0, model::testing::make_window(4, 4));
      models_.push_back(testing::create_fake_model(seed, std::move(builder).build_model("wide", {output})));
    }
  }

  void set_bandwidth(size_t pair_index, double bandwidth_mbit_s, Duration delay = 20ms) {
    for (const config::Endpoint& server : entries_[pair_index].servers) {
      internet_.set_link_conditions("client", server.identity.name,
                                    {.delay = delay, .bandwidth_mbit_s = bandwidth_mbit_s});
    }
  }
  void submit_scans(size_t scan_count, admission::Priority priority, size_t model_index = 0) {
    const auto& version = models_[model_index].version;
    for (size_t index = 0; index < scan_count; ++index) {
      client_->submit_request(
          {version, model::testing::generate_input(version->manifest.program, submitted_count_++), 60s, priority},
          [this](Response response) { responses_.push_back(std::move(response)); });
    }
  }
  // The pairs become ready once the client has connected to all of them.
  void start_batch_on_sixteen_pairs(admission::Priority priority) {
    start_fleet(16);
    for (size_t index = 0; index < 16; ++index) {
      set_bandwidth(index, 0.5);
      pairs_[index]->is_ready = false;
    }
    loop_.run_for(1s);
    submit_scans(48, priority);
    loop_.run_for(1s);
    for (const auto& pair : pairs_) {
      pair->is_ready = true;
    }
  }
  // Requires one accepted attempt per response.
  double get_longest_upload_s() const {
    Duration longest{};
    for (const Response& response : responses_) {
      const AttemptSummary& attempt = response.attempts.at(0);
      longest = std::max(longest, attempt.acceptance_time.value() - attempt.start_time);
    }
    return to_seconds(longest);
  }
};

// A leader waits 5 s for an attempt's second share.
TEST_F(UplinkTest, NoShareOfABatchWaitsLongOnASlowUplink) {
  start_fleet(4);
  for (size_t index = 0; index < 4; ++index) {
    set_bandwidth(index, 2.5);
  }
  for (const admission::Priority priority : {admission::Priority::kBackfill, admission::Priority::kLive}) {
    submit_scans(60, priority);
    wait_for_responses(15s);  // The shares take 9.6 s.
    ASSERT_EQ(count_responses(RequestStatus::kSucceeded), submitted_count_);
    EXPECT_LT(get_longest_upload_s(), 3);
  }
}

TEST_F(UplinkTest, BacklogOnASlowUplinkBlocksNoUrgentScanAndNoOtherVersion) {
  start_fleet(1);
  set_bandwidth(0, 10);
  for (const size_t model_index : {0, 1}) {
    const size_t first_index = responses_.size();
    submit_scans(60, admission::Priority::kBackfill, model_index);
    loop_.run_for(2s);
    submit_scans(1, admission::Priority::kUrgent, 1 - model_index);
    submit_scans(1, admission::Priority::kBackfill, 1 - model_index);
    loop_.run_for(5s);
    EXPECT_EQ(std::ranges::count(std::span(responses_).subspan(first_index), models_[1 - model_index].version->id,
                                 &Response::version_id),
              2);
    wait_for_responses(10s);
  }
}

TEST_F(UplinkTest, BackfillUsesOnlyFourPairsWhoseUploadsWereSlow) {
  start_batch_on_sixteen_pairs(admission::Priority::kBackfill);
  loop_.run_for(5s);  // A share takes 3.2 s.
  const size_t first_count = responses_.size();
  loop_.run_for(3200ms);
  EXPECT_EQ(responses_.size() - first_count, admission::kMinSubsetSize);
}

TEST_F(UplinkTest, SlowPathsToFourPairsHoldNoBackfillOfAnother) {
  start_fleet(5);
  for (size_t index = 0; index < 4; ++index) {
    set_bandwidth(index, 0.2);  // A share takes 8 s.
  }
  pairs_[4]->is_ready = false;
  loop_.run_for(1s);
  submit_scans(30, admission::Priority::kBackfill);
  loop_.run_for(10s);
  pairs_[4]->is_ready = true;
  loop_.run_for(2s);
  EXPECT_GE(responses_.size(), 22);
}

TEST_F(UplinkTest, BurstWaitsForTheWindowOfAFastPairInsteadOfUsingASlowOne) {
  start_fleet(2);
  pairs_[0]->penalty = 2s;
  set_bandwidth(1, 50);
  loop_.run_for(1s);
  submit_scans(6, admission::Priority::kUrgent);
  wait_for_responses(1500ms);
  EXPECT_EQ(std::ranges::count(responses_, 1U, &Response::pair_id), 6);
}

TEST_F(UplinkTest, ScansDoNotWaitForTheWindowOfAStalledUpload) {
  start_fleet(2);
  pairs_[0]->penalty = 2s;
  set_bandwidth(1, 0.2);  // A share takes 8 s.
  loop_.run_for(1s);
  submit_scans(6, admission::Priority::kUrgent);
  loop_.run_for(pairs_[0]->service_time + 1s);
  EXPECT_GE(count_responses(RequestStatus::kSucceeded), 3);
}

TEST_F(UplinkTest, NoUrgentShareWaitsLongOnASlowUplinkToManyPairs) {
  start_batch_on_sixteen_pairs(admission::Priority::kUrgent);
  wait_for_responses(60s);
  EXPECT_LT(get_longest_upload_s(), 5);
}

TEST_F(UplinkTest, ScansThatWaitForTheUplinkAskForNoOffer) {
  start_fleet(1);
  set_bandwidth(0, 1);  // A share takes 1.6 s.
  submit_scans(10, admission::Priority::kBackfill);
  EXPECT_FALSE(loop_.run_until([this] { return pairs_[0]->has_demand; }, 2500ms));
  pairs_[0]->bundle_count = 0;
  pairs_[0]->refusal = make_refusal(ErrorCode::kResourceExhausted, 100);
  EXPECT_TRUE(loop_.run_until([this] { return pairs_[0]->has_demand; }, 5s));
}

TEST_F(UplinkTest, FastUplinkCarriesABatchWithinASecond) {
  start_fleet(4);
  for (size_t index = 0; index < 4; ++index) {
    set_bandwidth(index, 1000, 40ms);
  }
  submit_scans(100, admission::Priority::kBackfill);
  loop_.run_for(1s + pairs_[0]->service_time);
  EXPECT_EQ(count_responses(RequestStatus::kSucceeded), 100);
}

TEST_F(UplinkTest, ScanOnASlowPathGetsASecondAttempt) {
  start_fleet(2);
  set_bandwidth(0, 0.2);
  submit_scans(2, admission::Priority::kUrgent);
  loop_.run_for(3s);
  EXPECT_EQ(count_responses(RequestStatus::kSucceeded), 2);
}

// With a salt per attempt, a guess of a seed would need one expansion for each share that it is compared with.
TEST_F(ClientTest, DISABLED_OneExpansionOfAGuessedSeedTestsNoShare) {
  start_fleet(1);
  Seed guess;
  internet_.set_message_observer([&](const auto& sender, const auto& /*receiver*/, transport::Message& message) {
    if (sender.name == "client" && message.payload.size() == guess.bytes.size()) {
      std::ranges::copy(Bytes(message.payload), guess.bytes.begin());
    }
  });
  for (int index = 0; index < 8; ++index) {
    submit_scan();
  }
  wait_for_responses(10s);
  std::array<uint32_t, 16> words{};
  ring::Prg(guess).fill_words({}, 0, words);
  const auto matching_share_count = std::ranges::count_if(pairs_[0]->attempts, [&](const auto& entry) {
    return std::equal(words.begin(), words.end(),
                      entry.second.shares.at(entry.second.seed_party_index.value()).begin());
  });
  EXPECT_EQ(matching_share_count, 0);
}

TEST_F(ClientTest, RefusesAPairOfOneOperator) {
  start_fleet(1);
  entries_[0].servers[1].identity.organisation = "operator0";
  EXPECT_THAT(Client::create(loop_, *network_, random_, verifier_, entries_).get_error().message,
              HasSubstr("both servers"));
}

TEST_F(ClientTest, FollowsActivationsAndIgnoresStaleServers) {
  start_fleet(2);
  EXPECT_EQ((*resolve_model("tiny"))->id, models_[0].version->id);
  pairs_[1]->activation_sequence = 2;
  loop_.run_for(5s);
  for (int poll_index = 0; poll_index < 10; ++poll_index) {
    EXPECT_EQ((*resolve_model("tiny"))->id, models_[1].version->id);
    loop_.run_for(ModelResolver::kPollInterval);
  }
  EXPECT_EQ(resolve_model("unknown").get_error().code, ErrorCode::kNotFound);
}

TEST_F(ClientTest, OnlyAForcedRetirementMakesAMissingVersionFinal) {
  start_fleet(2);
  for (const auto& pair : pairs_) {
    pair->refusal = make_refusal(ErrorCode::kNotFound, 200);
  }
  submit_scan();
  EXPECT_EQ(wait_for_responses(11s).result.get_error().code, ErrorCode::kNotFound);
  EXPECT_FALSE(responses_.back().is_version_deleted);

  client_->restore_records({testing::sign_record(*models_[0].version, model::RecordKind::kRetirement, 2)});
  pairs_[1]->is_ready = false;  // It may still have the share.
  loop_.run_for(200ms);
  submit_scan();
  EXPECT_FALSE(wait_for_responses(12s).is_version_deleted);
  pairs_[1]->is_ready = true;  // Each pair may be copying the share to a new disk.
  submit_scan();
  EXPECT_FALSE(wait_for_responses(12s).is_version_deleted);
  client_->restore_records({model::sign_lifecycle_record(
      {model::RecordKind::kRetirement, "tiny", 3, models_[0].version->id, /*is_forced=*/true},
      identity::testing::FakeSigner({identity::Role::kVendor, "vendor", "vendor"}))});
  submit_scan();
  EXPECT_TRUE(wait_for_responses(1s).is_version_deleted);
  EXPECT_THAT(responses_.back().result.get_error().message, HasSubstr("the vendor retired version"));
}

TEST_F(ClientTest, FindsAndKeepsTheOnlyPairOfALargeFleetThatRetainsARetiredVersion) {
  start_fleet(32);
  PairId retaining_id = 0;
  while (std::ranges::count(client_->get_pair_pool().get_channels(), retaining_id,
                            [](const PairChannel* channel) { return channel->get_pair().id; }) > 0) {
    ++retaining_id;
  }
  for (const auto& pair : pairs_) {
    if (pair->get_entry().id != retaining_id) {
      pair->refusal = make_refusal(ErrorCode::kNotFound, 200);
      pair->activation_sequence = 2;
    }
  }
  client_->restore_records({testing::sign_record(*models_[0].version, model::RecordKind::kRetirement, 3)});
  client_->set_pending_versions({models_[0].version});
  submit_scan(10min);
  EXPECT_EQ(wait_for_responses(10min).status, RequestStatus::kSucceeded);
  fmt::print("found after {} attempts and {} s\n", responses_.back().attempt_count,
             to_seconds(loop_.get_time().time_since_epoch()));
  loop_.run_for(1min);
  submit_scan();
  EXPECT_EQ(wait_for_responses(2s).attempt_count, 1);
}

TEST_F(ClientTest, ADenialIsFinalOnlyIfOtherPairsRepeatIt) {
  start_fleet(3);
  wire::AttemptRefused denial;
  denial.mutable_error()->set_code(static_cast<uint32_t>(ErrorCode::kPermissionDenied));
  pairs_[0]->refusal = pairs_[1]->refusal = denial;
  for (size_t index = 0; index < 12; ++index) {
    submit_scan();
  }
  wait_for_responses(5s);
  EXPECT_EQ(count_responses(RequestStatus::kSucceeded), 12);
  pairs_[2]->refusal = denial;
  submit_scan();
  EXPECT_EQ(wait_for_responses(1s).result.get_error().code, ErrorCode::kPermissionDenied);
}

TEST_F(ClientTest, AnAttemptOutlivesTheConnectionThatHasDeliveredItsOutputShare) {
  internet_.set_link_conditions("client", "pair0-party1", {.delay = 100ms});
  start_fleet(1);
  loop_.run_for(1s);
  submit_scan();
  loop_.run_for(pairs_[0]->service_time + 150ms);
  ASSERT_TRUE(responses_.empty());
  internet_.reset_connections("client", "pair0-party0");
  EXPECT_EQ(wait_for_responses(5s).attempt_count, 1);
  EXPECT_EQ(count_responses(RequestStatus::kSucceeded), 1);
}

TEST_F(ClientTest, RejectsAManifestOfAnotherVersion) {
  start_fleet(1);
  pairs_[0]->forged_description = models_[1].version->description;
  EXPECT_THAT(resolve_model("tiny"), IsError(ErrorCode::kInvalidArgument, "the description belongs to version"));
}

TEST_F(ClientTest, FailsOverWithNewSharesAndTheSameVersionWhenAPartnerIsSilent) {
  const size_t first_index = start_first_attempt();
  pairs_[first_index]->is_partner_silent = true;
  expect_failover(first_index, 1200ms);
  const auto& [first_id, first] = *pairs_[first_index]->attempts.begin();
  const auto& [second_id, second] = *pairs_[1 - first_index]->attempts.begin();
  EXPECT_NE(first_id, second_id);
  EXPECT_NE(first.shares[0], second.shares[0]);
  EXPECT_NE(first.shares[1], second.shares[1]);
  EXPECT_EQ(first.header.version_id(), second.header.version_id());
  EXPECT_TRUE(pairs_[first_index]->cancelled_attempt_ids.contains(first_id));
}

TEST_F(ClientTest, FartherServerGetsItsShareAsASeed) {
  start_fleet(1);
  for (const size_t party_index : {0, 1}) {
    internet_.set_link_conditions("client", entries_[0].servers[party_index].address.host, {.delay = 25ms});
    internet_.set_link_conditions("client", entries_[0].servers[1 - party_index].address.host, {.delay = 10ms});
    client_ = *Client::create(loop_, *network_, random_, verifier_, entries_);
    pairs_[0]->attempts.clear();
    submit_scan();
    EXPECT_EQ(wait_for_responses(2s).status, RequestStatus::kSucceeded);
    EXPECT_EQ(pairs_[0]->attempts.begin()->second.seed_party_index, party_index);
  }
}

TEST_F(ClientTest, TakesTheResultOfAStalledAttemptThatResumesFirst) {
  const size_t first_index = start_first_attempt();
  pairs_[first_index]->is_partner_silent = true;
  loop_.run_for(500ms);
  pairs_[first_index]->is_partner_silent = false;
  const Response& response = wait_for_responses(450ms);
  EXPECT_EQ(response.status, RequestStatus::kSucceeded);
  EXPECT_EQ(response.attempt_count, 2);
  EXPECT_EQ(response.pair_id, first_index);
}

TEST_F(ClientTest, KeepsAStalledAttemptWhenItsFailoverIsRefused) {
  const size_t first_index = start_first_attempt();
  pairs_[first_index]->is_partner_silent = true;
  pairs_[1 - first_index]->refusal = make_refusal(ErrorCode::kResourceExhausted, 100);
  loop_.run_for(4s);
  pairs_[first_index]->is_partner_silent = false;
  EXPECT_EQ(wait_for_responses(50ms).status, RequestStatus::kSucceeded);
}

TEST_F(ClientTest, WaitsUntilAPairReportsABundle) {
  start_fleet(2);
  for (const auto& pair : pairs_) {
    pair->bundle_count = 0;
    pair->refusal = make_refusal(ErrorCode::kResourceExhausted, 100);
  }
  loop_.run_for(200ms);
  submit_scan();
  loop_.run_for(5s);
  pairs_[1]->bundle_count = 1;
  pairs_[1]->refusal.reset();
  EXPECT_EQ(wait_for_responses(1200ms).status, RequestStatus::kSucceeded);
  EXPECT_EQ(responses_[0].pair_id, 1);
}

TEST_F(ClientTest, LaggingScanGetsASecondAttemptOnlyOnAPairThatIsTimelyDespiteItsPenalty) {
  start_fleet(2);
  pairs_[0]->service_time = 5s;
  pairs_[1]->idle_latency = 2s;
  pairs_[1]->penalty = 1s;
  loop_.run_for(200ms);
  submit_scan();
  pairs_[0]->reports_lag = true;
  loop_.run_for(1s);
  EXPECT_TRUE(pairs_[1]->attempts.empty());
  pairs_[1]->penalty = 800ms;
  expect_failover(0, 1200ms);
  EXPECT_NE(pairs_[0]->attempts.begin()->second.shares[0], pairs_[1]->attempts.begin()->second.shares[0]);
}

// A scan of 2 s runs on the first pair.
class HedgeTest : public ClientTest {
 protected:
  HedgeTest() {
    start_fleet(2);
    for (const auto& pair : pairs_) {
      pair->service_time = 5s;
      pair->idle_latency = 2s;
    }
    pairs_[1]->background_scan_count = 1;
    loop_.run_for(200ms);
    submit_scan();
  }

  // A delay that persists would add only 0.4 s to the scan.
  bool is_hedged_after_delay(Duration elapsed) {
    loop_.run_for(elapsed);
    pairs_[0]->remaining_time = 2s - elapsed;
    pairs_[0]->delay_ratio = 0.3;
    pairs_[0]->penalty = 600ms;
    loop_.run_for(500ms);
    EXPECT_EQ(pairs_[0]->attempts.size(), 1);
    return !pairs_[1]->attempts.empty();
  }
};

TEST_F(HedgeTest, UnusualDelayStartsASecondAttemptBeforeTheScanLags) { EXPECT_TRUE(is_hedged_after_delay(600ms)); }

TEST_F(HedgeTest, NoneStartsForADelayThatEndsWhileThereIsTimeToWait) {
  pairs_[0]->remaining_time = 1900ms;
  pairs_[0]->delay_ratio = 0.2;
  pairs_[0]->penalty = 400ms;
  loop_.run_for(200ms);
  pairs_[0]->remaining_time = 1s;
  pairs_[0]->delay_ratio = 0;
  pairs_[0]->penalty = 0s;
  loop_.run_for(1s);
  EXPECT_TRUE(pairs_[1]->attempts.empty());
}

TEST_F(HedgeTest, NoneStartsOnceItWouldBeLate) { EXPECT_FALSE(is_hedged_after_delay(1200ms)); }

TEST_F(HedgeTest, NoneTakesABundleOfAPoolThatIsMoreThanHalfEmpty) {
  pairs_[1]->pool_deficit = 0.6;
  EXPECT_FALSE(is_hedged_after_delay(600ms));
}

TEST_F(HedgeTest, NoneStartsForADelayThatTheBestPairsNoiseExplains) {
  pairs_[1]->delay_ratio = 0.075;
  EXPECT_FALSE(is_hedged_after_delay(400ms));
}

TEST_F(ClientTest, IdleClientExchangesOnlyItsSlowPairs) {
  start_fleet(16);
  submit_scan();
  wait_for_responses(2s);
  const auto list_pair_ids = [&] {
    std::set<PairId> pair_ids;
    for (const PairChannel* channel : client_->get_pair_pool().get_channels()) {
      pair_ids.insert(channel->get_pair().id);
    }
    return pair_ids;
  };
  loop_.run_for(20s);
  std::set<PairId> pair_ids = list_pair_ids();
  loop_.run_for(10s);
  ASSERT_EQ(list_pair_ids(), pair_ids);
  pairs_[pair_ids.extract(pair_ids.begin()).value()]->penalty = 1s;
  loop_.run_for(10s);
  EXPECT_THAT(list_pair_ids(), ::testing::IsSupersetOf(pair_ids));
  for (const PairId pair_id : list_pair_ids()) {
    EXPECT_EQ(pairs_[pair_id]->penalty, 0s);
  }
}

// An outage of 10 s, then 10 s in which the pair reports capacity and refuses.
TEST_F(ClientTest, InterruptedRequestIsRetriedAsBulkOncePerSecond) {
  start_fleet(1);
  pairs_[0]->is_ready = false;
  loop_.run_for(200ms);
  submit_scan(30s);
  loop_.run_for(10s);
  pairs_[0]->is_ready = true;
  pairs_[0]->refusal = make_refusal(ErrorCode::kResourceExhausted, 100);
  loop_.run_for(10s);
  pairs_[0]->refusal.reset();
  EXPECT_EQ(wait_for_responses(3s).status, RequestStatus::kSucceeded);
  EXPECT_THAT(responses_[0].attempt_count, ::testing::AllOf(::testing::Gt(5), ::testing::Le(11)));
  EXPECT_TRUE(pairs_[0]->attempts.begin()->second.header.is_bulk());
}

TEST_F(ClientTest, ReportsARetryDelayThatOutlastsTheDeadlineAtOnce) {
  start_fleet(1);
  pairs_[0]->refusal = make_refusal(ErrorCode::kResourceExhausted, 12'000);
  submit_scan();
  EXPECT_EQ(wait_for_responses(50ms).status, RequestStatus::kRefused);
  EXPECT_GE(responses_[0].retry_delay, 12s);
}

TEST_F(ClientTest, ReturnsToAPairThatHasRecovered) {
  start_fleet(64);
  FakePair& pair = *pairs_[client_->get_pair_pool().get_channels().front()->get_pair().id];
  pair.is_ready = false;
  for (const auto& other_pair : pairs_) {
    other_pair->background_scan_count = other_pair.get() == &pair ? 0 : 5;
  }
  loop_.run_for(30s);
  EXPECT_EQ(client_->get_pair_pool().get_channels().size(), PairPool::kMinPairCount + 1);
  pair.is_ready = true;
  for (int index = 0; index < 10; ++index) {
    loop_.run_for(1500ms);
    submit_scan();
  }
  EXPECT_FALSE(pair.attempts.empty());
  EXPECT_EQ(client_->get_pair_pool().get_channels().size(), PairPool::kMinPairCount);
}

TEST_F(ClientTest, FailsOverWhenAPairBecomesUnreadyBeforeItAccepts) {
  start_fleet(2);
  pairs_[0]->drops_attempts = pairs_[1]->drops_attempts = true;
  submit_scan();
  loop_.run_for(100ms);
  const size_t first_index = pairs_[0]->attempts.empty() ? 1 : 0;
  pairs_[first_index]->is_ready = false;
  pairs_[1 - first_index]->drops_attempts = false;
  expect_failover(first_index, 1200ms);
}

TEST_F(ClientTest, KeepsAnAcceptedAttemptWhenItsPairBecomesUnready) {
  const size_t first_index = start_first_attempt();
  pairs_[first_index]->is_ready = false;
  EXPECT_EQ(wait_for_responses(1s).status, RequestStatus::kSucceeded);
  EXPECT_EQ(responses_[0].attempt_count, 1);
}

TEST_F(ClientTest, FailsOverWhenAServerDisconnects) {
  const size_t first_index = start_first_attempt();
  pairs_[first_index].reset();
  expect_failover(first_index, 1050ms);
}

TEST_F(ClientTest, FailsOverWhenAServerIsSilentAndIgnoresItsLateOutput) {
  const size_t first_index = start_first_attempt();
  const std::string host = entries_[first_index].servers[1].address.host;
  internet_.set_isolated(host, true);
  expect_failover(first_index, 2300ms);
  internet_.set_isolated(host, false);
  loop_.run_for(5s);
  EXPECT_EQ(responses_.size(), 1);
}

TEST_F(ClientTest, WaitsThroughAnOutageOfManyPairsWhileTheClockAdvances) {
  start_fleet(64);
  AdvancingClockLoop client_loop(loop_);
  client_ = *Client::create(client_loop, *network_, random_, verifier_, entries_, {});
  for (size_t index = 0; index < 60; ++index) {
    submit_scan(60s);
  }
  loop_.run_for(300ms);
  internet_.set_isolated("client", true);
  loop_.run_for(20s);
  internet_.set_isolated("client", false);
  wait_for_responses(40s);
  EXPECT_EQ(count_responses(RequestStatus::kSucceeded), 60);
  client_.reset();
}

TEST_F(ClientTest, WaitsThroughAPauseOfTheOnlyPair) {
  start_fleet(1);
  submit_scan();
  internet_.set_isolated("pair0-party1", true);
  loop_.run_for(3s);
  internet_.set_isolated("pair0-party1", false);
  EXPECT_EQ(wait_for_responses(2s).status, RequestStatus::kSucceeded);
  EXPECT_EQ(responses_[0].attempt_count, 1);
}

TEST_F(ClientTest, RejectsOutputSharesThatDoNotMatch) {
  start_fleet(1);
  const std::vector<std::function<void(wire::OutputShare&, Buffer&)>> corruptions = {
      [](auto& header, auto&) { header.set_bundle_id(std::string(16, 'x')); },
      [](auto& header, auto&) { header.set_version_id(std::string(16, 'x')); },
      [](auto& header, auto&) { header.clear_bundle_id(); }, [](auto&, auto& payload) { payload = Buffer(); }};
  for (const auto& corruption : corruptions) {
    pairs_[0]->corrupt_follower_output = corruption;
    submit_scan();
    EXPECT_EQ(wait_for_responses(2s).status, RequestStatus::kFailed);
  }
}

TEST_F(ClientTest, FailsAScanThatChangesInMemoryBeforeItsAttempt) {
  start_fleet(1);
  RingArray input = model::testing::generate_input(models_[0].version->manifest.program, 1);
  uint32_t& first_element = input[0];
  client_->submit_request({models_[0].version, std::move(input)},
                          [this](Response response) { responses_.push_back(std::move(response)); });
  first_element ^= 1;
  loop_.run_for(2s);
  ASSERT_EQ(responses_.size(), 1);
  EXPECT_EQ(responses_[0].status, RequestStatus::kFailed);
}

TEST_F(ClientTest, HonoursTheRetryDelay) {
  start_fleet(1);
  pairs_[0]->refusal = make_refusal(ErrorCode::kResourceExhausted, 700);
  submit_scan();
  loop_.run_for(690ms);
  EXPECT_EQ(pairs_[0]->attempts.size(), 1);
  pairs_[0]->refusal.reset();
  EXPECT_EQ(wait_for_responses(2s).status, RequestStatus::kSucceeded);
}

TEST_F(ClientTest, OverloadCausesOnlyProbesAndEveryRequestGetsTheCause) {
  start_fleet(1);
  pairs_[0]->bundle_count = 0;
  pairs_[0]->refusal = make_refusal(ErrorCode::kResourceExhausted, 100);
  loop_.run_for(200ms);
  for (int index = 0; index < 400; ++index) {
    submit_scan();
    loop_.run_for(10ms);
  }
  wait_for_responses(10s);
  EXPECT_EQ(count_responses(RequestStatus::kRefused), 400);
  EXPECT_LE(pairs_[0]->attempts.size(), 40);
  for (const Response& response : responses_) {
    EXPECT_THAT(response.result.get_error().message, HasSubstr("injected refusal"));
  }
}

TEST_F(ClientTest, TriesEachPairOnceForAMissingVersion) {
  start_fleet(2);
  pairs_[0]->refusal = pairs_[1]->refusal = make_refusal(ErrorCode::kNotFound, 0);
  submit_scan();
  EXPECT_EQ(wait_for_responses(50ms).status, RequestStatus::kFailed);
  EXPECT_EQ(responses_[0].attempt_count, 2);
}

TEST_F(ClientTest, AnswersWhenServersDoNot) {
  start_fleet(1, {.max_request_count = 1});
  pairs_[0]->drops_attempts = true;
  submit_scan(2s);
  submit_scan(2s);
  EXPECT_THAT(wait_for_responses(4s).result.get_error().message, HasSubstr("did not accept"));
  EXPECT_THAT(responses_[0].result.get_error().message, HasSubstr("limit of 1"));
  pairs_[0].reset();
  loop_.run_for(1s);
  submit_scan(2s);
  EXPECT_THAT(wait_for_responses(3s).result.get_error().message, HasSubstr("pair0-party0"));
  EXPECT_EQ(count_responses(RequestStatus::kRefused), 3);
}

TEST_F(ClientTest, PrefersTheLessLoadedPair) {
  start_fleet(2);
  pairs_[0]->background_scan_count = 10;
  loop_.run_for(200ms);
  for (int index = 0; index < 30; ++index) {
    submit_scan();
  }
  wait_for_responses(2s);
  EXPECT_EQ(pairs_[0]->attempts.size(), 10);
  EXPECT_EQ(pairs_[1]->attempts.size(), 20);
}

TEST_F(ClientTest, UsesASlowPairOnlyForTheExcessLoad) {
  start_fleet(2);
  pairs_[0]->idle_latency = 1575ms;
  pairs_[1]->idle_latency = 1000ms;
  pairs_[0]->scan_time = pairs_[1]->scan_time = 50ms;
  loop_.run_for(200ms);
  for (int index = 0; index < 14; ++index) {
    submit_scan();
  }
  wait_for_responses(2s);
  EXPECT_EQ(pairs_[0]->attempts.size(), 2);
}

TEST_F(ClientTest, ShrinkingPoolClosesTheSlowPairs) {
  start_fleet(8);
  for (uint32_t id = 0; id < 8; ++id) {
    pairs_[id]->idle_latency = id % 2 == 0 ? 1s : 2s;
    submit_scan();
  }
  loop_.run_for(15s);
  for (const PairChannel* channel : client_->get_pair_pool().get_channels()) {
    EXPECT_EQ(channel->get_pair().id % 2, 0);
  }
}

TEST_F(ClientTest, ConnectionCountFollowsDemand) {
  start_fleet(256);
  const auto count_channels = [&] { return client_->get_pair_pool().get_channels().size(); };
  EXPECT_EQ(count_channels(), PairPool::kMinPairCount);
  for (int index = 0; index < 3000; ++index) {
    submit_scan();
    loop_.run_for(1500us);
  }
  wait_for_responses(2s);
  EXPECT_EQ(count_responses(RequestStatus::kSucceeded), 3000);
  EXPECT_EQ(count_channels(), 256);
  loop_.run_for(150s);
  EXPECT_EQ(count_channels(), PairPool::kMinPairCount);
}

TEST_F(ClientTest, FindsTheSurvivingPairs) {
  start_fleet(16);
  for (const PairChannel* channel : client_->get_pair_pool().get_channels()) {
    pairs_[channel->get_pair().id].reset();
  }
  submit_scan();
  EXPECT_EQ(wait_for_responses(2s).status, RequestStatus::kSucceeded);
}

TEST_F(ClientTest, NewClientFindsTwoSurvivorsAmongSilentPairs) {
  start_fleet(64);
  for (const config::PairEntry& pair : std::span(entries_).subspan(2)) {
    for (const config::Endpoint& server : pair.servers) {
      internet_.set_isolated(server.identity.name, true);
    }
  }
  for (int index = 0; index < 8; ++index) {
    client_ = *Client::create(loop_, *network_, random_, verifier_, entries_);
    ASSERT_TRUE(resolve_model("tiny").is_ok());
    submit_scan(1s);
    EXPECT_EQ(wait_for_responses(2s).status, RequestStatus::kSucceeded);
  }
}

TEST_F(ClientTest, RefusalSaysWhetherAPairWasReady) {
  start_fleet(1);
  pairs_[0]->bundle_count = 0;
  for (const bool is_ready : {true, false}) {
    pairs_[0]->is_ready = is_ready;
    loop_.run_for(200ms);
    submit_scan(500ms);
    EXPECT_EQ(wait_for_responses(1s).attempt_count, 0);
    EXPECT_EQ(responses_.back().had_ready_pair, is_ready);
  }
}

TEST_F(ClientTest, FinishesAttemptsOnARemovedPair) {
  const size_t first_index = start_first_attempt();
  ASSERT_TRUE(client_->set_pairs({entries_[1 - first_index]}).is_ok());
  for (int index = 0; index < 5; ++index) {
    submit_scan();
  }
  wait_for_responses(2s);
  EXPECT_EQ(count_responses(RequestStatus::kSucceeded), 6);
  EXPECT_EQ(pairs_[first_index]->attempts.size(), 1);
}

}  // namespace
}  // namespace twinfer::client
