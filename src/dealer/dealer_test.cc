#include "dealer/dealer.h"

#include <gmock/gmock.h>

#include <set>

#include "base/testing/error_matcher.h"
#include "base/testing/seeded_random.h"
#include "base/testing/simulated_event_loop.h"
#include "dealer/dealer_client.h"
#include "model/testing/test_models.h"
#include "model/version.h"
#include "transport/testing/simulated_network.h"

namespace twinfer::dealer {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using Halves = std::array<std::optional<Result<protocol::BundleHalf>>, 2>;

config::Endpoint create_endpoint(identity::Role role, const std::string& organisation, const std::string& name) {
  return {{name, 7000}, {role, organisation, name}};
}

struct SlowExecutor final : Executor {
  explicit SlowExecutor(EventLoop& event_loop) : loop(event_loop) {}
  void submit(uint64_t /*priority*/, Task task) override {
    ++task_count;
    loop.post_after(task_duration, std::move(task));
  }
  size_t get_thread_count() const override { return 1; }

  EventLoop& loop;
  Duration task_duration{};
  size_t task_count = 0;
};

class DealerTest : public ::testing::Test {
 protected:
  struct Server {
    std::unique_ptr<transport::Network> network;
    std::unique_ptr<DealerClient> source;
    Seed weight_mask_seed;
  };

  DealerTest() {
    for (uint32_t pair = 0; pair < 2; ++pair) {
      cluster_.pairs.push_back({pair,
                                {create_endpoint(identity::Role::kServer, "east", fmt::format("leader{}", pair)),
                                 create_endpoint(identity::Role::kServer, "west", fmt::format("follower{}", pair))}});
    }
    cluster_.dealers.push_back({create_endpoint(identity::Role::kDealer, "dealers", "dealer"), Party::kFollower});
    for (size_t index = 0; index < servers_.size(); ++index) {
      const config::Endpoint& endpoint = cluster_.pairs[index / 2].servers[index % 2];
      Server& server = servers_[index];
      server.network = internet_.create_network(endpoint.address.host, endpoint.identity);
      server.source = std::make_unique<DealerClient>(loop_, *server.network, random_,
                                                     config::ServerLocation{index / 2, static_cast<Party>(index % 2)},
                                                     cluster_.dealers);
      server.weight_mask_seed = random_.generate_seed();
    }
    start_dealer();
  }

  void start_dealer(double supply_limit_bundles_per_s = 0) {
    dealer_.reset();
    dealer_network_.reset();
    const config::Endpoint& endpoint = cluster_.dealers[0].endpoint;
    dealer_network_ = internet_.create_network(endpoint.address.host, endpoint.identity);
    const config::DealerConfig config{
        {.identity = endpoint.identity, .listen_address = endpoint.address, .cluster = cluster_},
        Party::kFollower,
        supply_limit_bundles_per_s};
    dealer_ = std::make_unique<Dealer>(config, loop_, workers_, planner_, *dealer_network_, random_);
    ASSERT_TRUE(dealer_->start_listening().is_ok());
    loop_.run_for(1s);
  }

  BundleRequest create_request(Duration pacing_duration = {}) {
    return {.dealer_name = "dealer",
            .bundle_id = BundleId::generate(random_),
            .version_id = version_->id,
            .version_description = {version_, &version_->description},
            .plan = plan_,
            .pacing_duration = pacing_duration};
  }

  void request_half(size_t server_index, BundleRequest request, Halves& halves) {
    request.weight_mask_seed = servers_[server_index].weight_mask_seed;
    servers_[server_index].source->request_bundle(
        std::move(request), [&half = halves[server_index % 2]](auto result) { half.emplace(std::move(result)); });
  }

  void request_halves(size_t pair_index, const BundleRequest& request, Halves& halves) {
    request_half(2 * pair_index, request, halves);
    request_half(2 * pair_index + 1, request, halves);
  }

  bool wait_for_halves(const Halves& halves, Duration timeout = 2s) {
    return loop_.run_until([&] { return halves[0] && halves[1]; }, timeout);
  }

  Halves fetch_halves(size_t pair_index, const BundleRequest& request) {
    Halves halves;
    request_halves(pair_index, request, halves);
    TWINFER_CHECK(wait_for_halves(halves));
    return halves;
  }

  testing::SimulatedEventLoop loop_;
  testing::SimulatedExecutor workers_{loop_};
  SlowExecutor planner_{loop_};
  testing::SeededRandom random_{1};
  transport::testing::SimulatedInternet internet_{loop_};
  std::shared_ptr<const model::ModelVersion> version_ =
      *model::create_version(model::testing::build_residual_model(1, 128, 32).manifest, {});
  std::shared_ptr<const protocol::Plan> plan_ = *protocol::create_plan(version_->manifest.program);
  config::ClusterConfig cluster_;
  std::array<Server, 4> servers_;
  std::unique_ptr<transport::Network> dealer_network_;
  std::unique_ptr<Dealer> dealer_;
};

TEST_F(DealerTest, ServerInTheDealersRegionGetsTheCorrectionsOfBothSeeds) {
  const Halves halves = fetch_halves(0, create_request());
  const protocol::BundleHalf& seeded = **halves[0];
  const protocol::BundleHalf& corrected = **halves[1];
  EXPECT_EQ(seeded.role, protocol::kRole0);
  ASSERT_EQ(corrected.chunks.size(), plan_->chunk_byte_counts[protocol::kRole1].size());
  protocol::BundleGenerator expected(
      plan_,
      std::make_shared<protocol::DealerWeightMask>(*plan_, servers_[0].weight_mask_seed, servers_[1].weight_mask_seed,
                                                   protocol::WeightUse::kRepeated),
      seeded.seed, corrected.seed, Party::kFollower);
  for (const Buffer& chunk : corrected.chunks) {
    EXPECT_TRUE(std::ranges::equal(chunk, expected.generate_next_chunk()));
  }
  EXPECT_EQ(dealer_->get_counters().correction_byte_count, plan_->cost.dealer_bytes);
}

TEST_F(DealerTest, AWeightMaskThatChangesInMemoryFailsOneBundle) {
  BundleRequest request = create_request();
  request.weight_mask_use = protocol::WeightUse::kRepeated;
  ASSERT_TRUE(fetch_halves(0, request)[1]->is_ok());
  const MaterialKey key{.version_id = version_->id,
                        .weight_mask_seeds = {servers_[0].weight_mask_seed, servers_[1].weight_mask_seed},
                        .plan_digest = std::string(model::view_as_text(plan_->digest))};
  const auto weight_mask = *dealer_->get_material_cache().load_mask(key, *plan_, loop_.get_time());
  std::const_pointer_cast<ring::Convolution>(weight_mask->load_layer(0))
      ->write_weights(0, RingArray::create_zeroed(512));

  request.bundle_id = BundleId::generate(random_);
  EXPECT_THAT(*fetch_halves(0, request)[1], IsError(ErrorCode::kUnavailable, "changed in memory"));
  request.bundle_id = BundleId::generate(random_);
  EXPECT_TRUE(fetch_halves(0, request)[1]->is_ok());
}

TEST_F(DealerTest, RepeatedOrderGivesAnUnrelatedBundle) {
  const BundleRequest request = create_request();
  const Halves first = fetch_halves(0, request);
  const Halves second = fetch_halves(0, request);
  EXPECT_NE((*first[0])->seed.get_seed().bytes, (*second[0])->seed.get_seed().bytes);
  EXPECT_NE((*first[1])->seed.get_seed().bytes, (*second[1])->seed.get_seed().bytes);
}

TEST_F(DealerTest, OrdersOfDifferentPairsDoNotMatch) {
  const BundleRequest request = create_request();
  Halves halves;
  request_half(0, request, halves);
  request_half(3, request, halves);
  loop_.run_for(2s);
  EXPECT_FALSE(halves[0] || halves[1]);
}

TEST_F(DealerTest, DifferentWeightMasksFailBothOrders) {
  BundleRequest request = create_request();
  Halves halves;
  request_half(0, request, halves);
  request.weight_mask_id = WeightMaskId::generate(random_);
  request_half(1, request, halves);
  ASSERT_TRUE(wait_for_halves(halves));
  EXPECT_THAT(halves[0]->get_error().message, HasSubstr("but the follower ordered"));
  EXPECT_THAT(*halves[1], IsError(kOrderRefusalCode, "the leader ordered"));
}

TEST_F(DealerTest, DescriptionOfAnotherVersionFailsTheBundle) {
  BundleRequest request = create_request();
  request.version_id = ModelVersionId::generate(random_);
  EXPECT_THAT(*fetch_halves(0, request)[1], IsError(kOrderRefusalCode, "the description belongs to version"));
}

TEST_F(DealerTest, CrashInTheMiddleOfABundleCostsOnlyThatBundle) {
  internet_.set_link_conditions("dealer", "follower0", {.bandwidth_mbit_s = 100});
  Halves halves;
  request_halves(0, create_request(), halves);
  loop_.run_for(100ms);
  ASSERT_FALSE(halves[1]);
  start_dealer();
  ASSERT_TRUE(halves[1]);
  EXPECT_THAT(*halves[1], IsError(ErrorCode::kUnavailable, "the peer closed the connection"));
  EXPECT_TRUE(fetch_halves(0, create_request())[1]->is_ok());
}

TEST_F(DealerTest, StalledServerDoesNotDelayAnotherPair) {
  internet_.set_partitioned("dealer", "follower0", true);
  std::array<Halves, 8> stalled;
  for (Halves& halves : stalled) {
    request_halves(0, create_request(), halves);
  }
  loop_.run_for(100ms);
  Halves halves;
  request_halves(1, create_request(), halves);
  ASSERT_TRUE(wait_for_halves(halves, 100ms));
  EXPECT_TRUE(halves[1]->is_ok());
  EXPECT_GT(dealer_->get_counters().pending_bundle_count, 0U);
  loop_.run_for(8s);
  EXPECT_EQ(dealer_->get_counters().pending_bundle_count, 0U);
}

TEST_F(DealerTest, SupplyLimitPacesTheBundles) {
  start_dealer(10);
  std::array<Halves, 11> bundles;
  const TimePoint start_time = loop_.get_time();
  for (Halves& halves : bundles) {
    request_halves(0, create_request(), halves);
  }
  ASSERT_TRUE(wait_for_halves(bundles.back()));
  EXPECT_NEAR(to_seconds(loop_.get_time() - start_time), 1.0, 0.1);
}

TEST_F(DealerTest, CorrectionsAreSpreadUntilTheDueTimeWithoutDelayingAnotherPair) {
  const BundleRequest request = create_request(4s);
  Halves paced;
  request_halves(0, request, paced);
  EXPECT_FALSE(wait_for_halves(paced, 2s));
  EXPECT_GE(2 * dealer_->get_counters().correction_byte_count, plan_->cost.dealer_bytes);
  Halves unpaced;
  request_halves(1, create_request(), unpaced);
  EXPECT_TRUE(wait_for_halves(unpaced, 10ms));
  EXPECT_FALSE(wait_for_halves(paced, 1s));
  ASSERT_TRUE(wait_for_halves(paced, 1s));
  EXPECT_TRUE(paced[1]->is_ok());
}

TEST_F(DealerTest, EarlierDueTimeShortensTheDeliveryOfAPacedBundle) {
  const BundleRequest request = create_request(4s);
  Halves halves;
  request_halves(0, request, halves);
  EXPECT_FALSE(wait_for_halves(halves, 100ms));
  servers_[0].source->set_due_time("dealer", request.bundle_id, loop_.get_time());
  EXPECT_TRUE(wait_for_halves(halves, 10ms));
}

TEST_F(DealerTest, PacedBundlesOfAPairAreGeneratedOneAtATime) {
  std::array<Halves, 3> bundles;
  for (Halves& halves : bundles) {
    request_halves(0, create_request(3s), halves);
  }
  loop_.run_for(100ms);
  EXPECT_TRUE(bundles[0][0]);
  EXPECT_FALSE(bundles[1][0] || bundles[2][0]);
  EXPECT_TRUE(wait_for_halves(bundles[0], 1s));
  EXPECT_TRUE(wait_for_halves(bundles[2], 3s));
}

TEST_F(DealerTest, PairsUseOverlappingGroupsOfDealersEqually) {
  for (const size_t dealer_count : {4, 5, 10}) {
    std::vector<config::DealerEntry> dealers(dealer_count, cluster_.dealers[0]);
    for (size_t index = 0; index < dealer_count; ++index) {
      dealers[index].endpoint.identity.name += std::to_string(index);
    }
    std::set<std::string> first_dealer_names;
    for (size_t pair_index = 0; pair_index < dealer_count; ++pair_index) {
      servers_[0].source->set_dealers({pair_index, Party::kLeader}, dealers);
      first_dealer_names.insert(servers_[0].source->get_dealers().front().name);
    }
    EXPECT_EQ(first_dealer_names.size(), dealer_count);
  }
}

TEST_F(DealerTest, IdleLinkFailsDuringAPartitionAndReturnsSoonAfterIt) {
  const auto is_available = [&] { return servers_[0].source->get_dealers().front().is_available; };
  EXPECT_FALSE(loop_.run_until([&] { return !is_available(); }, 30s));
  internet_.set_partitioned("dealer", "leader0", true);
  EXPECT_TRUE(loop_.run_until([&] { return !is_available(); }, 7s));
  loop_.run_for(33s);
  EXPECT_EQ(dealer_->get_counters().connected_server_count, servers_.size() - 1);
  internet_.set_partitioned("dealer", "leader0", false);
  EXPECT_TRUE(loop_.run_until(is_available, 6s));
  EXPECT_TRUE(fetch_halves(0, create_request())[1]->is_ok());
}

TEST_F(DealerTest, SecondCopyOfAServerFailsNoBundle) {
  const auto network = internet_.create_network("copy", cluster_.pairs[0].servers[1].identity);
  Halves halves;
  request_halves(0, create_request(3s), halves);
  loop_.run_for(100ms);
  const DealerClient copy(loop_, *network, random_, {0, Party::kFollower}, cluster_.dealers);
  ASSERT_TRUE(wait_for_halves(halves, 4s));
  EXPECT_TRUE(halves[1]->is_ok());
  EXPECT_TRUE(fetch_halves(0, create_request())[1]->is_ok());
  EXPECT_EQ(dealer_->get_counters().abandoned_bundle_count, 0U);
}

TEST_F(DealerTest, PlanWithAnotherDigestGetsNoCorrections) {
  BundleRequest request = create_request();
  const auto plan = std::make_shared<protocol::Plan>(*plan_);
  plan->digest[0] ^= 1;
  request.plan = plan;
  EXPECT_THAT(fetch_halves(0, request)[1]->get_error().message, HasSubstr("derive different plans"));
  EXPECT_EQ(dealer_->get_counters().correction_byte_count, 0U);
}

TEST_F(DealerTest, EachOrderGetsThePlanOfItsLinkProfile) {
  BundleRequest request = create_request();
  request.plan = *protocol::create_plan(plan_->program, plan_->mode, SIZE_MAX, {.bandwidth_mbit_s = 100});
  ASSERT_NE(request.plan->cost.dealer_bytes, plan_->cost.dealer_bytes);
  EXPECT_TRUE(fetch_halves(0, create_request())[1]->is_ok());
  EXPECT_TRUE(fetch_halves(1, request)[1]->is_ok());
  EXPECT_EQ(dealer_->get_counters().correction_byte_count, plan_->cost.dealer_bytes + request.plan->cost.dealer_bytes);
}

TEST_F(DealerTest, PlanAboveTheMemoryLimitIsRefusedBeforeItIsBuilt) {
  model::Manifest manifest = version_->manifest;
  MaterialCache cache(size_t{128} << 20);
  auto& nodes = manifest.program.nodes;
  const ring::WindowAxis axis{.size = 1024, .pad_begin = 512};
  nodes.push_back({"pool", model::MaxPool{{axis, axis}, 0, 8}, {0}, nodes[0].shape});
  const auto version = *model::create_version(manifest, {});
  EXPECT_THAT(cache.build_plan(version->id, {}, version->description).get_error().message,
              HasSubstr("above the 16 MiB"));
}

TEST_F(DealerTest, ASlowPlanDelaysNoOtherVersionAndCountsAsProgress) {
  ASSERT_TRUE(fetch_halves(0, create_request())[1]->is_ok());
  planner_.task_duration = 20s;
  BundleRequest request = create_request();
  const auto version = *model::create_version(model::testing::build_residual_model(2, 128, 16).manifest, {});
  request.version_id = version->id;
  request.version_description = {version, &version->description};
  request.plan = *protocol::create_plan(version->manifest.program);
  std::array<Halves, 8> waiting;
  for (Halves& halves : waiting) {
    request.bundle_id = BundleId::generate(random_);
    request_halves(0, request, halves);
  }
  loop_.run_for(10s);
  EXPECT_LT(loop_.get_time() - servers_[0].source->get_progress_time("dealer"), 2s);
  EXPECT_TRUE(fetch_halves(0, create_request())[1]->is_ok());
  EXPECT_FALSE(waiting.front()[1]);
  ASSERT_TRUE(wait_for_halves(waiting.back(), 12s));
  EXPECT_TRUE(waiting.back()[1]->is_ok());
  EXPECT_EQ(planner_.task_count, 2);
}

TEST_F(DealerTest, PlansUseTheMemoryThatWeightMasksLeave) {
  constexpr size_t kLimitBytes = size_t{128} << 20;
  MaterialCache cache(kLimitBytes);
  model::Manifest manifest = version_->manifest;
  const auto& nodes = manifest.program.nodes;
  const ring::WindowAxis axis{.size = 7, .pad_begin = 3};
  manifest.program.nodes.push_back({"pool", model::MaxPool{{axis, axis}, 0, 8}, {0}, nodes[0].shape});
  const size_t plan_bytes = (*protocol::create_plan(manifest.program))->memory_bytes;
  const size_t fitting_count = kLimitBytes / 8 * 5 / plan_bytes;
  for (size_t index = 0; index <= fitting_count; ++index) {
    manifest.name = fmt::format("model{}", index);
    const auto version = *model::create_version(manifest, {});
    ASSERT_TRUE(cache.build_plan(version->id, {}, version->description).is_ok());
  }
  EXPECT_EQ(cache.get_plan_digests().size(), fitting_count);

  protocol::Plan large_plan = *plan_;
  large_plan.weights_memory_bytes = kLimitBytes / 2;
  const MaterialKey key{.plan_digest = std::string(model::view_as_text(plan_->digest))};
  ASSERT_TRUE(cache.load_mask(key, large_plan, {}).is_ok());
  EXPECT_EQ(cache.get_plan_digests().size(), kLimitBytes / 8 / plan_bytes);
}

TEST_F(DealerTest, HospitalIsDisconnected) {
  const auto network = internet_.create_network("hospital", {identity::Role::kHospital, "clinic", "leader0"});
  std::unique_ptr<transport::Connection> connection;
  bool is_closed = false;
  network->connect_to(cluster_.dealers[0].endpoint, [&](auto result) {
    connection = *std::move(result);
    connection->start_receiving({}, {[](transport::Message) {}, [&](const Error&) { is_closed = true; }});
  });
  EXPECT_TRUE(loop_.run_until([&] { return is_closed; }, 1s));
  EXPECT_EQ(dealer_->get_counters().connected_server_count, servers_.size());
}

}  // namespace
}  // namespace twinfer::dealer
