// What production clients do when production servers return wrong results.
#include <prometheus/text_serializer.h>

#include "base/testing/seeded_random.h"
#include "client/canary_monitor.h"
#include "lattice/testing/parameters.h"
#include "model/testing/test_models.h"
#include "model/weight_norms.h"
#include "pipeline/frame.h"
#include "pipeline/testing/job_runner.h"
#include "protocol/range_sum.h"
#include "ring/bit_packing.h"
#include "simulation/simulation_fixture.h"
#include "supply/two_party_source/triple_jobs.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;

struct ClientTranscript {
  std::vector<std::string> messages;  // Each with its time and sender. They include the usage counts.
  std::string server_metrics;
  std::vector<client::RequestStatus> statuses;  // They decide the exit code of a command.
  size_t wrong_count = 0;
  size_t out_of_range_count = 0;
};

// Adds `error` to the first byte of each output share. With `sets_bit`, each follower changes its out-of-range sums.
ClientTranscript run_with_output_error(uint64_t seed, uint8_t error, bool sets_bit = false) {
  const google::protobuf::LogSilencer silencer;  // The hook also parses the headers of other protocols.
  Simulation simulation(generate_scenario(seed));
  Environment& environment = simulation.get_environment();
  ClientTranscript transcript;
  environment.expects_exact_results = false;
  environment.edit_payload = [&](const std::string& sender, const std::string& header, MutableBytes payload) {
    wire::ClientResponse response;
    if (sender.starts_with("hospital")) {
      transcript.messages.push_back(fmt::format("{} {} {}{}", environment.loop.get_time().time_since_epoch().count(),
                                                sender, header, model::view_as_text(payload)));
    } else if (!payload.empty() && response.ParseFromString(header) && response.update().has_output()) {
      payload[0] += error;
    }
  };
  environment.get_out_of_range_error = [sets_bit](const std::string& sender) {
    return !sender.starts_with("pair") ? 0 : sets_bit && sender.ends_with("party1") ? 2 : 1;
  };
  simulation.run_load();
  EXPECT_EQ(simulation.finish_run().violation.value_or(""), "") << "seed " << seed;
  environment.edit_payload = nullptr;
  transcript.wrong_count = std::ranges::count(simulation.get_hospital(0).get_history(), true, &RequestRecord::is_wrong);
  for (const RequestRecord& record : simulation.get_hospital(0).get_history()) {
    transcript.statuses.push_back(record.status);
    transcript.out_of_range_count += record.is_out_of_range ? 1 : 0;
  }
  for (const ServerNode& node : simulation.get_cluster().get_servers()) {
    if (node.process != nullptr) {
      transcript.server_metrics += prometheus::TextSerializer().Serialize(node.process->metrics.Collect());
    }
  }
  return transcript;
}

// Rules 1 to 3 of docs/internals/security.md, under the random scenarios' faults, with and without dealers.
TEST_F(SimulationTest, NoByteToAServerNorItsTimeDependsOnAPatientsOutputShares) {
  size_t changed_bit_count = 0;
  for (uint64_t seed = 0; seed < 16; ++seed) {
    const ClientTranscript original = run_with_output_error(seed, 0);
    const ClientTranscript edited = run_with_output_error(seed, 37);
    EXPECT_EQ(original.wrong_count, 0) << "seed " << seed;
    EXPECT_GT(edited.wrong_count, 0) << "seed " << seed;
    EXPECT_GT(original.messages.size(), 10) << "seed " << seed;
    const ClientTranscript withheld = run_with_output_error(seed, 0, /*sets_bit=*/true);
    EXPECT_EQ(withheld.out_of_range_count, std::ranges::count(withheld.statuses, client::RequestStatus::kSucceeded));
    changed_bit_count += withheld.out_of_range_count - original.out_of_range_count;
    for (const ClientTranscript* other : {&edited, &withheld}) {
      EXPECT_TRUE(other->messages == original.messages) << "seed " << seed;
      EXPECT_EQ(other->server_metrics, original.server_metrics) << "seed " << seed;
      EXPECT_EQ(other->statuses, original.statuses) << "seed " << seed;
    }
  }
  EXPECT_GT(changed_bit_count, 50);
}

TEST_F(SimulationTest, CanariesDropAPairWithAFlippedBitInTheMessagesOfItsScans) {
  scenario_.pair_count = 3;
  for (uint64_t seed = 0; seed < 12; ++seed) {
    scenario_.seed = seed;
    scenario_.dealer_count = seed % 2 == 0 ? 2 : 0;
    start_simulation();
    Hospital& hospital = simulation_->get_hospital(0);
    const client::CanaryMonitor monitor(hospital.get_loop(), hospital.get_client(),
                                        client::CanaryMonitor::kDefaultFraction, [](client::PairId) {});
    offer_load(5, 2s);
    const size_t server_index = seed / 2;
    Environment& environment = simulation_->get_environment();
    environment.expects_exact_results = false;
    // One bit per scan, in the first convolution's E. The preceding input gate's message is mostly padding.
    environment.edit_payload = [seed, name = get_node(server_index).get_name()](
                                   const std::string& sender, const std::string& header, MutableBytes payload) {
      const auto frame = pipeline::parse_frame_header(model::view_as_bytes(header));
      if (sender == name && frame.is_ok() && std::holds_alternative<pipeline::ScanId>(frame->flow) &&
          frame->gate_index == 1 && frame->flight_index == 0 && frame->tile_index == 0 && frame->fragment_index == 0 &&
          !payload.empty()) {
        payload[seed % payload.size()] ^= 1;
      }
    };
    simulation_->start_fault({.kind = FaultKind::kServerCrash, .duration = 300ms, .server_index = server_index});
    offer_load(5, 6s);
    ASSERT_EQ(monitor.get_verdicts().size(), 1) << "seed " << seed;
    EXPECT_EQ(monitor.get_verdicts().begin()->first, server_index / 2);
    EXPECT_EQ(monitor.get_verdicts().begin()->second.verdict, client::CanaryVerdict::kDropped);

    environment.expects_exact_results = true;
    const TimePoint start_time = get_time();
    offer_load(5, 4s);
    simulation_->run_for(3s);
    EXPECT_EQ(count_successes(start_time), 20) << "seed " << seed;
    EXPECT_EQ(get_checker().get_violation().value_or(""), "") << "seed " << seed;
  }
}

TEST_F(SimulationTest, AFlippedBitInMaskedWeightsOrInALoadedShareCostsOnlyASession) {
  enum class Target { kMaskedWeights, kWeightShare, kBiasShare };
  scenario_.server.scans_per_weight_mask = 4;
  for (uint64_t seed = 0; seed < 12; ++seed) {
    scenario_.seed = seed;
    scenario_.dealer_count = seed % 2 == 0 ? 2 : 0;
    start_simulation();
    const ServerNode& node = get_node(seed / 2 % 2);
    for (const size_t index : {0, 1}) {
      get_checker().get_server(get_node(index).get_name()).may_fail_attempts = true;
    }
    const auto target = static_cast<Target>(seed / 4);
    bool is_flipped = false;
    simulation_->get_environment().edit_payload = [&](const std::string& sender, const std::string& header,
                                                      MutableBytes payload) {
      const auto frame = pipeline::parse_frame_header(model::view_as_bytes(header));
      if (sender == node.get_name() && frame.is_ok() && std::holds_alternative<WeightMaskId>(frame->flow) &&
          !payload.empty() && !std::exchange(is_flipped, true)) {
        payload[0] ^= 1;
      }
    };
    server::Server& server = *node.process->server;
    const auto find_loaded_model = [&] {
      return server.get_model_store().get_shares().find_loaded_model(
          server.get_catalog().get_versions().begin()->first);
    };
    ASSERT_TRUE(simulation_->run_until([&] { return find_loaded_model() != nullptr; }, 5s));
    for (const model::NodeParameters& share : find_loaded_model()->party_model->get_shares()) {
      const RingArray& values = target == Target::kBiasShare ? share.bias : share.weights;
      if (target != Target::kMaskedWeights && !values.empty() && !std::exchange(is_flipped, true)) {
        const_cast<uint32_t&>(values[0]) ^= 1U << 14;
      }
    }
    offer_load(5, 12s, 20s);
    simulation_->run_for(10s);
    simulation_->get_environment().edit_payload = nullptr;
    EXPECT_TRUE(is_flipped) << "seed " << seed;
    EXPECT_EQ(count_successes(), 60) << "seed " << seed;
    EXPECT_EQ(get_checker().get_violation().value_or(""), "") << "seed " << seed;
  }
}

// F covers only the low words, and the digests read the shares until their job ends.
TEST_F(SimulationTest, AFlippedHighBitOfAShareAfterItsCheckGivesNoWrongResult) {
  const google::protobuf::LogSilencer silencer;
  scenario_.dealer_count = 0;
  // F then arrives long before the digests reach the last layer.
  scenario_.model_kind = ModelKind::kScaledResNet;
  scenario_.worker_thread_count = 4;
  scenario_.max_task_duration = 1ms;
  scenario_.peer_link = {};
  scenario_.server.pool_bundle_count = 1;
  start_simulation();
  for (const size_t index : {0, 1}) {
    get_checker().get_server(get_node(index).get_name()).may_fail_attempts = true;
  }
  const auto model =
      get_node(0).process->server->get_model_store().get_shares().list_loaded_models().at(0)->party_model;
  const RingArray& words = model->get_shares()[model->get_plan().weight_layers.back().node_index].high_weights;
  bool is_flipped = false;
  transport::testing::SimulatedInternet& internet = simulation_->get_environment().internet;
  // The leader sends its digest of F as soon as it has checked its share.
  internet.set_message_observer([&](const auto& sender, const auto& receiver, transport::Message& message) {
    if (wire::PeerMessage parsed; sender.name == "pair0-party0" && receiver.role == identity::Role::kServer &&
                                  parsed.ParseFromString(message.header) && parsed.has_weight_digest() &&
                                  !std::exchange(is_flipped, true)) {
      const_cast<uint32_t&>(words[0]) ^= 1;
    }
  });
  simulation_->start_fault({.kind = FaultKind::kConnectionReset});
  offer_load(1, 4s, 60s);
  EXPECT_TRUE(simulation_->run_until([&] { return count_successes() == 4; }, 60s));
  internet.set_message_observer(nullptr);
  EXPECT_TRUE(is_flipped);
  EXPECT_EQ(get_checker().get_violation().value_or(""), "");
}

TEST_F(SimulationTest, AFlippedBitInAPooledBundleCostsOnlyASession) {
  start_simulation();
  for (const size_t index : {0, 1}) {
    get_checker().get_server(get_node(index).get_name()).may_fail_attempts = true;
  }
  MutableBytes last_chunk;
  simulation_->get_environment().observe_received_payload = [&](const identity::Identity& sender,
                                                                MutableBytes payload) {
    last_chunk = sender.role == identity::Role::kDealer && !payload.empty() ? payload : last_chunk;
  };
  offer_load(5, 1s);
  simulation_->run_for(3s);  // The pool is full again.
  simulation_->get_environment().observe_received_payload = nullptr;
  ASSERT_FALSE(last_chunk.empty());
  last_chunk[0] ^= 1;
  offer_load(5, 8s, 20s);
  simulation_->run_for(10s);
  EXPECT_EQ(count_successes(), 45);
  EXPECT_EQ(get_checker().get_violation().value_or(""), "");
}

TEST_F(SimulationTest, AFlippedBitInAScansMessagesGivesNoWrongResult) {
  start_simulation();
  for (const size_t index : {0, 1}) {
    get_checker().get_server(get_node(index).get_name()).may_fail_attempts = true;
  }
  transport::testing::SimulatedInternet& internet = simulation_->get_environment().internet;
  internet.set_message_observer([](const auto& sender, const auto& /*receiver*/, transport::Message& message) {
    const auto frame = pipeline::parse_frame_header(model::view_as_bytes(message.header));
    if (sender.name == "pair0-party1" && frame.is_ok() && std::holds_alternative<pipeline::ScanId>(frame->flow) &&
        !message.payload.empty()) {
      message.payload[0] ^= 1;
    }
  });
  offer_load(5, 2s, 20s);
  internet.set_message_observer(nullptr);
  simulation_->run_for(10s);
  EXPECT_EQ(count_successes(), 10);
  EXPECT_EQ(get_checker().get_violation().value_or(""), "");
}

// Each run flips one bit, between two tasks, of one of a server's latest arrays: a tensor, a gate's state or a message.
TEST_F(SimulationTest, AFlippedBitInAScansTensorsGivesNoWrongResult) {
  scenario_.model_kind = ModelKind::kResidual;
  scenario_.server.pool_bundle_count = 1;
  for (uint64_t seed = 0; seed < 24; ++seed) {
    scenario_.seed = seed;
    scenario_.dealer_count = 1;
    start_simulation();
    for (const size_t index : {0, 1}) {
      get_checker().get_server(get_node(index).get_name()).may_fail_attempts = true;
    }
    Generator& generator = simulation_->get_environment().generator;
    const MemoryAccount& memory = get_node(seed % 2).process->loop.memory;
    simulation_->get_hospital(0).submit_scan(20s);
    ASSERT_TRUE(simulation_->run_until([&] { return get_load(0).running_scan_count() > 0; }, 5s));
    simulation_->run_for(50ms + generator.draw_duration(300ms));
    const std::vector<std::span<uint8_t>> arrays = list_arrays(memory);
    const std::span<uint8_t> array = arrays[arrays.size() - 1 - generator.draw_index(4)];
    array[generator.draw_index(std::min<size_t>(array.size(), 64))] ^= 1 << generator.draw_index(8);
    EXPECT_TRUE(simulation_->run_until([&] { return count_successes() == 1; }, 20s)) << "seed " << seed;
    EXPECT_EQ(get_checker().get_violation().value_or(""), "") << "seed " << seed;
  }
}

// The parameter selects the guard chunks, which only the generation reads.
class DraftCorruptionTest : public SimulationTest, public ::testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(BothKindsOfChunks, DraftCorruptionTest, ::testing::Bool());

TEST_P(DraftCorruptionTest, AFlippedBitInAnUnfinishedBundleCostsOnlyASession) {
  scenario_.dealer_count = 0;
  scenario_.server.pool_bundle_count = 1;
  start_simulation();
  for (const size_t index : {0, 1}) {
    get_checker().get_server(get_node(index).get_name()).may_fail_attempts = true;
  }
  const ServerProcess& leader = *get_node(0).process;
  const auto layout = leader.server->get_catalog().get_versions().begin()->second->plan->pair_bundle;
  const auto& chunk_byte_counts = GetParam() ? layout->guard_chunk_byte_counts : layout->chunk_byte_counts;
  bool is_flipped = false;
  // At the start of a bundle's last job, in the largest chunk of either role.
  simulation_->get_environment().edit_payload = [&](const std::string& sender, const std::string& header,
                                                    MutableBytes /*payload*/) {
    const auto frame = pipeline::parse_frame_header(model::view_as_bytes(header));
    const auto* job = frame.is_ok() ? std::get_if<pipeline::JobId>(&frame->flow) : nullptr;
    if (sender != "pair0-party0" || job == nullptr || job->kind != pipeline::JobKind::kGuardBits || is_flipped) {
      return;
    }
    std::vector<std::span<uint8_t>> arrays = list_arrays(leader.loop.memory);
    std::ranges::reverse(arrays);  // The older chunks belong to finished bundles.
    for (const std::span<uint8_t> array : arrays) {
      if (array.size() == std::ranges::max(chunk_byte_counts[0]) ||
          array.size() == std::ranges::max(chunk_byte_counts[1])) {
        // The first element of every plane, since half of a sender's pads are never used.
        for (size_t offset = 0; offset < array.size(); offset += ring::kBlockBytesPerBit) {
          array[offset] |= 1;
        }
        is_flipped = true;
        return;
      }
    }
  };
  offer_load(1, 4s, 20s);
  simulation_->run_for(5s);
  simulation_->get_environment().edit_payload = nullptr;
  EXPECT_TRUE(is_flipped);
  EXPECT_EQ(count_successes(), 4);
  // A wrong guard bit changes a product by one unit, which few results show.
  require_promise(promise::kExact, get_node(0).ledger->contents.get_watermarks()->size() > 1,
                  "the session has outlasted a damaged bundle");
  EXPECT_EQ(get_checker().get_violation().value_or(""), "");
}

TEST_F(SimulationTest, AFlippedBitInAnInputShareAnOutputShareOrADealersChunkGivesNoWrongResult) {
  const google::protobuf::LogSilencer silencer;
  using identity::Role;
  for (const auto& roles : {std::pair(Role::kHospital, Role::kServer), std::pair(Role::kServer, Role::kHospital),
                            std::pair(Role::kDealer, Role::kServer)}) {
    SCOPED_TRACE(identity::get_role_name(roles.first));
    start_simulation();
    for (const size_t index : {0, 1}) {
      get_checker().get_server(get_node(index).get_name()).may_fail_attempts = true;
    }
    offer_load(1, 2s, 20s);
    // The first and the fourth payload are those of different parties.
    size_t payload_count = 0;
    transport::testing::SimulatedInternet& internet = simulation_->get_environment().internet;
    internet.set_message_observer([&](const auto& sender, const auto& receiver, transport::Message& message) {
      if (std::pair(sender.role, receiver.role) == roles && !message.payload.empty() && ++payload_count <= 10 &&
          payload_count % 3 == 1) {
        message.payload[0] ^= 1 << 6;
      }
    });
    offer_load(1, 20s, 20s);
    simulation_->run_for(10s);
    internet.set_message_observer(nullptr);
    EXPECT_GE(payload_count, 10);
    EXPECT_EQ(count_successes(), 22);
    EXPECT_EQ(get_checker().get_violation().value_or(""), "");
  }
}

// The share waits for the check of the weights. Each run flips its bit one step of the server later.
TEST_F(SimulationTest, AFlippedBitInAWaitingOutputShareGivesNoWrongResult) {
  size_t flip_count = 0;
  for (uint64_t step_count = 0; step_count < 4; ++step_count) {
    start_simulation();
    get_checker().get_server(get_node(0).get_name()).may_fail_attempts = true;
    const ServerProcess& leader = *get_node(0).process;
    const model::Program& program = leader.server->get_catalog().get_versions().begin()->second->plan->program;
    const size_t share_bytes =
        (model::get_output_element_count(program) + protocol::kRangeSumWordCount) * sizeof(uint32_t);
    const auto find_share = [&]() -> uint8_t* {
      const std::vector<std::span<uint8_t>> arrays = list_arrays(leader.loop.memory);
      const auto share = std::ranges::find(arrays, share_bytes, &std::span<uint8_t>::size);
      return share == arrays.end() ? nullptr : share->data();
    };
    ASSERT_EQ(find_share(), nullptr);
    simulation_->get_hospital(0).submit_scan(20s);
    ASSERT_TRUE(simulation_->run_until([&] { return find_share() != nullptr; }, 5s));
    const uint64_t end_step = leader.loop.step_count + step_count;
    simulation_->run_until([&] { return leader.loop.step_count >= end_step; }, 5s);
    if (uint8_t* share = find_share()) {
      *share ^= 1;
      ++flip_count;
    }
    EXPECT_TRUE(simulation_->run_until([&] { return count_successes() == 1; }, 20s)) << step_count;
    EXPECT_EQ(get_checker().get_violation().value_or(""), "") << step_count;
  }
  EXPECT_GT(flip_count, 0);
}

using SimulationDeathTest = SimulationTest;

TEST_F(SimulationDeathTest, AFlippedBitInAPlanAbortsItsServerBeforeAResult) {
  start_simulation();
  const auto plan = get_node(0).process->server->get_catalog().get_versions().begin()->second->plan;
  const auto run_scan = [&] {
    const_cast<model::Output&>(plan->program.outputs[0]).ring_bits ^= 1;
    simulation_->get_hospital(0).submit_scan(20s);
    simulation_->run_until([&] { return simulation_->get_hospital(0).get_open_request_count() == 0; }, 20s);
  };
  EXPECT_DEATH(run_scan(), "");
}

// Flips a bit in one of the job's own arrays, before the task that has the index `target.first`.
class CorruptedTripleJob final : public pipeline::Job {
 public:
  using Target = std::pair<size_t, size_t>;  // The indices of a task and of an array.

  CorruptedTripleJob(std::shared_ptr<const supply::DigestedMask> mask, std::shared_ptr<protocol::BundleDraft> draft,
                     RandomSource& random, Target target)
      : target_(std::move(target)) {
    const AccountScope scope(&memory_);
    job_.emplace(std::move(mask), protocol::kRole0, std::move(draft), random);
  }
  ~CorruptedTripleJob() override { close_account(memory_); }

  const pipeline::JobDescription& get_description() const override { return job_->get_description(); }
  Status run_task(const pipeline::JobTask& task, Bytes received, MutableBytes message) override {
    const AccountScope scope(&memory_);
    const std::vector<std::span<uint8_t>> arrays = list_arrays(memory_);
    if (task_index_ == target_.first) {
      arrays.at(target_.second)[0] ^= 1;
    }
    Status status = job_->run_task(task, received, message);
    const std::vector<std::span<uint8_t>> remaining_arrays = list_arrays(memory_);
    for (size_t index = 0; index < arrays.size(); ++index) {
      const auto is_same_array = [&](std::span<uint8_t> array) { return array.data() == arrays[index].data(); };
      if (task_index_ + 1 == get_description().tasks.size() || std::ranges::none_of(remaining_arrays, is_same_array)) {
        last_uses.emplace_back(task_index_, index);
      }
    }
    ++task_index_;
    return status;
  }

  std::vector<Target> last_uses;

 private:
  Target target_;
  MemoryAccount memory_;
  std::optional<supply::TripleJob> job_;
  size_t task_index_ = 0;
};

void expect_flipped_bits_to_fail_triple_jobs(const model::CompiledModel& model) {
  const auto plan = *protocol::create_plan(model.manifest.program, protocol::Mode::kPair);
  const std::shared_ptr<const supply::TriplePlan> triple_plan =
      *supply::TriplePlan::create(*plan, lattice::testing::kSmallParameters);
  twinfer::testing::SeededRandom random(1);
  const auto share =
      std::make_shared<const protocol::PartyModel>(plan, std::move((*model::share_model(model, {}))[0].parameters));
  supply::DigestJob first_digests(triple_plan, {}, random.generate_seed(), random, share);
  supply::DigestJob second_digests(triple_plan, {}, random.generate_seed(), random, share);
  ASSERT_TRUE(pipeline::testing::run_job_pair({&first_digests, &second_digests})[0].is_ok());
  const auto run_jobs = [&](CorruptedTripleJob::Target target) {
    CorruptedTripleJob first(first_digests.get_mask(),
                             std::make_shared<protocol::BundleDraft>(plan->pair_bundle, protocol::kRole0), random,
                             target);
    supply::TripleJob second(second_digests.get_mask(), protocol::kRole1,
                             std::make_shared<protocol::BundleDraft>(plan->pair_bundle, protocol::kRole1), random);
    const bool has_succeeded = pipeline::testing::run_job_pair({&first, &second})[0].is_ok();
    return std::pair(has_succeeded, first.last_uses);
  };
  const auto [has_succeeded, last_uses] = run_jobs({SIZE_MAX, 0});
  ASSERT_TRUE(has_succeeded);
  EXPECT_GE(last_uses.size(), 10);
  for (const CorruptedTripleJob::Target& target : last_uses) {
    EXPECT_FALSE(run_jobs(target).first) << "task " << target.first << ", array " << target.second;
  }
}

TEST(TripleCorruptionTest, AFlippedBitInAnyArrayOfATripleJobFailsIt) {
  model::CompiledModel model = model::testing::build_tiny_model(1);
  expect_flipped_bits_to_fail_triple_jobs(model);
  model::declare_weight_norms(model.manifest.program, model.parameters);
  expect_flipped_bits_to_fail_triple_jobs(model);
}

// Needs authenticated shares, or every task to run twice.
TEST_F(SimulationTest, DISABLED_ABitThatFlipsDuringATaskGivesNoWrongResult) {
  start_simulation();
  simulation_->get_environment().edit_payload = [](const std::string& sender, const std::string& header,
                                                   MutableBytes payload) {
    const auto frame = pipeline::parse_frame_header(model::view_as_bytes(header));
    if (sender == "pair0-party1" && frame.is_ok() && std::holds_alternative<pipeline::ScanId>(frame->flow) &&
        !payload.empty()) {
      payload[0] ^= 1;
    }
  };
  offer_load(5, 2s);
  EXPECT_THAT(get_checker().get_violation().value_or(""), ::testing::Not(::testing::HasSubstr("the logits differ")));
}

}  // namespace
}  // namespace twinfer::simulation
