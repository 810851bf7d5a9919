#include "supply/two_party_source/two_party_source.h"

#include <gmock/gmock.h>

#include <set>

#include "lattice/testing/parameters.h"
#include "model/testing/test_models.h"
#include "ot/testing/parameters.h"
#include "pipeline/testing/engine_pair.h"
#include "pipeline/testing/frame_edit.h"
#include "supply/two_party_source/ot_bootstrap_job.h"

namespace twinfer::supply {
namespace {

using pipeline::JobKind;
using ::testing::HasSubstr;
using Nonces = std::array<std::string, 2>;

// Two sources with fixed randomness, and one weight mask of the tiny model. Arrays are indexed by party.
class SourcePair {
 public:
  explicit SourcePair(const Nonces& nonces = {"leader", "follower"}, size_t worker_count = 1) {
    std::array<model::ModelShare, 2> shares = *model::share_model(model_, random_.generate_seed());
    for (const Party party : {Party::kLeader, Party::kFollower}) {
      const size_t index = get_party_index(party);
      const auto served = *model_store::create_served_model(std::move(shares[index]), protocol::Mode::kPair);
      masks[index] = {{}, *create_supplied_model(served, {}, parameters_, 1), random_.generate_seed()};
      sources[index] = create_two_party_source({.loop = engines.get_loop(),
                                                .workers = workers_,
                                                .random = random_,
                                                .engine = engines.get_engine(index),
                                                .parameters = parameters_,
                                                .common_worker_count = worker_count,
                                                .party = party,
                                                .session_id = pipeline::testing::kSession,
                                                .nonces = nonces,
                                                .on_failure = [this, index](const Error&) { has_failed[index] = true; },
                                                .on_failed_check = [this, index] { ++failed_check_counts[index]; }});
    }
  }

  // Calls `visit` with the stage index and the payload of each message that the leader sends for jobs of `kind`.
  void observe_messages(JobKind kind, std::function<void(uint32_t, MutableBytes)> visit) {
    engines.get_outgoing_link(0).set_frame_observer([kind, visit = std::move(visit)](const pipeline::Frame& frame) {
      const pipeline::FrameHeader header = *pipeline::parse_frame_header(frame.header);
      if (header.kind == pipeline::FrameKind::kMessage && std::get<pipeline::JobId>(header.flow).kind == kind) {
        auto& edited = const_cast<pipeline::Frame&>(frame);
        pipeline::testing::edit_frame_payload(edited.header, edited.payload,
                                              [&] { visit(header.gate_index, edited.payload); });
      }
    });
  }

  void prepare_masks() {
    size_t prepared_count = 0;
    for (const size_t index : {0, 1}) {
      sources[index]->announce_weight_mask(masks[index]);
      EXPECT_TRUE(sources[index]->prepare_weight_mask(masks[index], {}, [&] { ++prepared_count; }).is_ok());
    }
    EXPECT_TRUE(engines.run_until([&] { return prepared_count == 2; }));
  }

 private:
  const GenerationParameters parameters_{&ot::testing::get_test_parameters(), &lattice::testing::kSmallParameters};
  const model::CompiledModel model_ = model::testing::build_tiny_model(1);
  twinfer::testing::SeededRandom random_{1};

 public:
  pipeline::testing::EnginePair engines{model_, {.mode = protocol::Mode::kPair}};

 private:
  twinfer::testing::SimulatedExecutor workers_{engines.get_loop()};

 public:
  std::array<bool, 2> has_failed{};
  std::array<size_t, 2> failed_check_counts{};
  std::array<WeightMask, 2> masks;
  std::array<std::unique_ptr<BundleSource>, 2> sources;
};

// cancel_bundle() could not tell two such orders apart, and would leave the second one's callback in place.
TEST(TwoPartySourceTest, RefusesTheIdOfACancelledOrderThatStillRuns) {
  SourcePair pair;
  pair.prepare_masks();
  const BundleOrder order{{}, pair.sources[0]->get_dealers()[0].name};
  const auto request_bundle = [&] {
    return pair.sources[1]->request_bundle(pair.masks[1], order, [](Result<protocol::BundleHalf>) {});
  };
  ASSERT_TRUE(request_bundle().is_ok());
  pair.sources[1]->cancel_bundle(order.bundle_id);
  const Status status = request_bundle();
  ASSERT_FALSE(status.is_ok());
  EXPECT_THAT(status.get_error().message, HasSubstr("is ordered again while its generation runs"));
}

TEST(TwoPartySourceTest, EachHalfHasTheChecksumsOfItsChunks) {
  SourcePair pair;
  pair.prepare_masks();
  std::vector<protocol::BundleHalf> halves;
  for (const size_t index : {0, 1}) {
    const auto store_half = [&](Result<protocol::BundleHalf> half) { halves.push_back(*std::move(half)); };
    ASSERT_TRUE(pair.sources[index]
                    ->request_bundle(pair.masks[index], {{}, pair.sources[0]->get_dealers()[0].name}, store_half)
                    .is_ok());
  }
  ASSERT_TRUE(pair.engines.run_until([&] { return halves.size() == 2; }));
  for (protocol::BundleHalf& half : halves) {
    for (size_t index = 0; index < half.chunks.size(); ++index) {
      half.checksums->check_chunk(index, half.chunks[index]);
    }
    EXPECT_FALSE(half.checksums->has_mismatch());
    half.chunks.back()[0] ^= 1;
    half.checksums->check_chunk(half.chunks.size() - 1, half.chunks.back());
    EXPECT_TRUE(half.checksums->has_mismatch());
  }
}

TEST(TwoPartySourceTest, MoreWorkersGetMoreOpenOrdersUnlessTheBundlesAreLarge) {
  const auto count_open_orders = [](size_t worker_count, size_t bundle_bytes) {
    SourcePair pair({"leader", "follower"}, worker_count);
    pair.prepare_masks();
    const_cast<protocol::Plan&>(*pair.masks[0].model->served->plan).cost.bundle_bytes = {bundle_bytes, bundle_bytes};
    BundleId bundle_id;
    for (size_t index = 0; index < 100; ++index) {
      if (const DealerInfo dealer = pair.sources[0]->get_dealers()[index % 2]; dealer.is_available) {
        ++bundle_id.bytes[0];
        EXPECT_TRUE(pair.sources[0]->request_bundle(pair.masks[0], {bundle_id, dealer.name}, nullptr).is_ok());
      }
    }
    return bundle_id.bytes[0];
  };
  EXPECT_EQ(count_open_orders(1, 100'000'000), 2);
  EXPECT_EQ(count_open_orders(4, 100'000'000), 4);
  EXPECT_EQ(count_open_orders(14, 100'000'000), 10);
  EXPECT_EQ(count_open_orders(64, 100'000'000), 16);
  EXPECT_EQ(count_open_orders(14, 4'000'000'000), 2);
}

TEST(TwoPartySourceTest, StoredTriplesServeOneBundleOfTheirRole) {
  SourcePair pair;
  pair.prepare_masks();
  size_t triple_frame_count = 0;
  pair.observe_messages(JobKind::kTriples, [&](uint32_t, Bytes) { ++triple_frame_count; });
  const BundleOrder order{{}, pair.sources[0]->get_dealers()[0].name};
  // Returns the frames of triples that the leader sends for the order.
  const auto run_order = [&](bool has_only_triples) {
    size_t done_count = 0;
    for (const size_t index : {0, 1}) {
      BundleSource& source = *pair.sources[index];
      const auto count_outcome = [&](auto&&...) { ++done_count; };
      EXPECT_TRUE((has_only_triples ? source.request_triples(pair.masks[index], order, count_outcome)
                                    : source.request_bundle(pair.masks[index], order, count_outcome))
                      .is_ok());
    }
    EXPECT_TRUE(pair.engines.run_until([&] { return done_count == 2; }));
    return std::exchange(triple_frame_count, 0);
  };
  const size_t frame_count = run_order(true);
  EXPECT_GT(frame_count, 0);
  EXPECT_FALSE(pair.sources[1]->request_triples(pair.masks[1], order, [] {}).is_ok());
  EXPECT_EQ(run_order(false), 0);
  EXPECT_EQ(run_order(false), frame_count);

  run_order(true);
  const Status status = pair.sources[1]->request_bundle(pair.masks[1], {{}, pair.sources[0]->get_dealers()[1].name},
                                                        [](Result<protocol::BundleHalf>) {});
  ASSERT_FALSE(status.is_ok());
  EXPECT_THAT(status.get_error().message, HasSubstr("have another weight mask or dealer"));
}

TEST(TwoPartySourceTest, EitherNonceOfTheHandshakeChangesTheDigests) {
  std::set<std::string> transcripts;
  for (const Nonces& nonces : {Nonces{"a", "b"}, Nonces{"a", "b"}, Nonces{"c", "b"}, Nonces{"a", "c"}}) {
    SourcePair pair(nonces);
    std::string transcript;
    pair.observe_messages(JobKind::kDigests,
                          [&](uint32_t, Bytes payload) { transcript.append(payload.begin(), payload.end()); });
    pair.prepare_masks();
    transcripts.insert(std::move(transcript));
  }
  EXPECT_EQ(transcripts.size(), 3U);
}

// The leader can end the session at any time, by closing a connection.
TEST(TwoPartySourceTest, AFailedCheckCountsOnceAlsoIfTheSessionEndsBeforeItsReport) {
  const std::vector<std::string> stage_names =
      describe_ot_bootstrap_job(ot::testing::get_test_parameters()).stage_names;
  // Returns the number of the loop's tasks that have run.
  const auto run_deviating_leader = [&](SourcePair& pair, size_t max_task_count) {
    pair.observe_messages(JobKind::kOtBootstrap, [&](uint32_t stage_index, MutableBytes payload) {
      if (stage_names[stage_index] == "write_chunk") {
        std::ranges::fill(payload, 0);
      }
    });
    size_t task_count = 0;
    EXPECT_TRUE(pair.engines.run_until([&] { return pair.has_failed[1] || task_count++ == max_task_count; }));
    pair.sources = {};
    EXPECT_THAT(pair.failed_check_counts, ::testing::ElementsAre(0, 1));
    return task_count;
  };
  SourcePair reporting_pair;
  const size_t task_count = run_deviating_leader(reporting_pair, SIZE_MAX);
  SourcePair interrupted_pair;
  run_deviating_leader(interrupted_pair, task_count - 1);
  EXPECT_FALSE(interrupted_pair.has_failed[1]);
}

}  // namespace
}  // namespace twinfer::supply
