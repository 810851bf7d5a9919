#include "pipeline/testing/engine_pair.h"

#include <gtest/gtest.h>

#include "base/worker_pool.h"
#include "model/testing/test_models.h"

namespace twinfer::pipeline::testing {
namespace {

constexpr Duration kSimulatedTimeout = std::chrono::hours(1);
constexpr Duration kRealTimeout = std::chrono::minutes(2);
constexpr Duration kPollInterval = std::chrono::microseconds(200);

}  // namespace

EnginePair::EnginePair(const model::CompiledModel& model, const PairOptions& options)
    : model_(model),
      options_(options),
      random_(options.seed),
      plan_(*protocol::create_plan(model.manifest.program, options.mode)) {
  const protocol::testing::PartyModels party_models =
      protocol::testing::create_party_models(model, random_, options.mode);
  for (size_t party = 0; party < 2; ++party) {
    models_[party] = create_tiled_model(party_models[party], options.engine);
    if (options.thread_count == 0) {
      executors_[party] =
          std::make_unique<twinfer::testing::SimulatedExecutor>(get_loop(), options.task_durations[party]);
    } else {
      executors_[party] = std::make_unique<WorkerPool>(options.thread_count);
    }
    links_[party] = std::make_unique<MemoryLink>(get_loop(), options.link, random_.generate_uint64());
    engines_[party] =
        std::make_unique<Engine>(get_loop(), *executors_[party], *links_[party], kSession, options.engine);
  }
  links_[0]->connect_engines(*engines_[0], *engines_[1]);
  links_[1]->connect_engines(*engines_[1], *engines_[0]);
}

EventLoop& EnginePair::get_loop() {
  return options_.thread_count == 0 ? static_cast<EventLoop&>(simulated_loop_) : system_loop_;
}

WeightMask EnginePair::announce_weight_mask(protocol::WeightUse use) {
  WeightMask mask{.seeds = {random_.generate_seed(), random_.generate_seed()}};
  random_.fill_bytes(mask.id.bytes);
  mask.dealer_mask = std::make_shared<const protocol::DealerWeightMask>(*plan_, mask.seeds[0], mask.seeds[1], use);
  for (size_t party = 0; party < 2; ++party) {
    EXPECT_TRUE(engines_[party]->announce_weight_mask(mask.id, models_[party], mask.seeds[party]).is_ok());
  }
  return mask;
}

void EnginePair::open_weight_mask(const WeightMask& mask) {
  for (const auto& engine : engines_) {
    ++pending_callback_count_;
    EXPECT_TRUE(engine->open_weight_mask(mask.id, [this] { --pending_callback_count_; }).is_ok());
  }
}

void EnginePair::release_weight_mask(const WeightMask& mask) {
  for (const auto& engine : engines_) {
    engine->release_weight_mask(mask.id);
  }
}

SharedScan EnginePair::share_scan(const RingArray& input, const WeightMask& mask, Party corrected_party) {
  auto shares = protocol::testing::share_values(input, random_);
  auto halves = protocol::testing::deal_bundle(plan_, mask.dealer_mask, corrected_party, random_);
  const Seed range_key = random_.generate_seed();
  return {mask.id,
          {ScanInput{std::move(shares[0]), std::move(halves[0]), range_key},
           ScanInput{std::move(shares[1]), std::move(halves[1]), range_key}},
          protocol::testing::evaluate_plaintext(model_, input)};
}

std::vector<SharedScan> EnginePair::generate_scans(const WeightMask& mask, size_t scan_count) {
  std::vector<SharedScan> scans;
  for (size_t index = 0; index < scan_count; ++index) {
    const Party corrected_party = (options_.seed + index) % 2 == 0 ? Party::kLeader : Party::kFollower;
    scans.push_back(
        share_scan(model::testing::generate_input(plan_->program, random_.generate_uint64()), mask, corrected_party));
  }
  return scans;
}

BatchId EnginePair::announce_batch(std::vector<SharedScan> scans) {
  const BatchId id{batches_.size() + 1};
  for (size_t party = 0; party < 2; ++party) {
    std::vector<ScanAnnouncement> announcements(scans.size());
    std::ranges::transform(scans, announcements.begin(), [party](const SharedScan& scan) {
      return ScanAnnouncement{scan.weight_mask, scan.inputs[party].bundle.role};
    });
    EXPECT_TRUE(engines_[party]->announce_batch(id, announcements).is_ok());
  }
  batches_[id].scans = std::move(scans);
  return id;
}

void EnginePair::start_batch_at_party(size_t party_index, BatchId id, uint64_t priority) {
  Batch& batch = batches_.at(id);
  std::vector<ScanInput> inputs;
  inputs.reserve(batch.scans.size());
  for (SharedScan& scan : batch.scans) {
    inputs.push_back(std::move(scan.inputs[party_index]));
  }
  ++pending_callback_count_;
  const auto on_complete = [this, &batch, party_index](std::vector<RingArray> output_shares) {
    batch.output_shares[party_index] = std::move(output_shares);
    batch.completion_time = get_loop().get_time();
    --pending_callback_count_;
  };
  EXPECT_TRUE(engines_[party_index]->start_batch(id, priority, std::move(inputs), on_complete).is_ok());
}

BatchId EnginePair::submit_batch(std::vector<SharedScan> scans, uint64_t priority) {
  const BatchId id = announce_batch(std::move(scans));
  start_batch_at_party(0, id, priority);
  start_batch_at_party(1, id, priority);
  return id;
}

bool EnginePair::run_until(const std::function<bool()>& condition) {
  if (options_.thread_count == 0) {
    return simulated_loop_.run_until(condition, kSimulatedTimeout);
  }
  const TimePoint deadline = system_loop_.get_time() + kRealTimeout;
  while (!condition() && system_loop_.get_time() < deadline) {
    system_loop_.post_after(kPollInterval, [this] { system_loop_.request_stop(); });
    system_loop_.run_until_stopped();
  }
  return condition();
}

bool EnginePair::run_until_idle() {
  return run_until([this] { return pending_callback_count_ == 0; });
}

void EnginePair::expect_exact_outputs() {
  ASSERT_TRUE(run_until_idle()) << "timeout with " << pending_callback_count_ << " pending callbacks";
  for (const auto& [id, batch] : batches_) {
    const auto& [leader_shares, follower_shares] = batch.output_shares;
    ASSERT_EQ(leader_shares.size(), batch.scans.size());
    ASSERT_EQ(follower_shares.size(), batch.scans.size());
    for (uint32_t index = 0; index < batch.scans.size(); ++index) {
      EXPECT_EQ(protocol::testing::combine_outputs(plan_->program, leader_shares[index], follower_shares[index]),
                batch.scans[index].expected_result)
          << format_flow_id(ScanId{id, index});
    }
  }
}

void EnginePair::destroy_engines() {
  for (size_t party = 0; party < 2; ++party) {
    links_[party]->disconnect_engines();
    engines_[party].reset();
  }
}

}  // namespace twinfer::pipeline::testing
