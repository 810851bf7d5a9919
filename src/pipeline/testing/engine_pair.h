// Two engines over memory links, with a dealer and a hospital. Arrays of two elements are indexed by party.
#pragma once

#include <functional>
#include <map>

#include "base/system_event_loop.h"
#include "base/testing/seeded_random.h"
#include "base/testing/simulated_event_loop.h"
#include "model/manifest.h"
#include "pipeline/engine.h"
#include "pipeline/testing/memory_link.h"
#include "protocol/testing/dealing.h"

namespace twinfer::pipeline::testing {

inline constexpr SessionId kSession{{1}};

struct PairOptions {
  Options engine;
  LinkOptions link;
  size_t thread_count = 0;                   // Workers per party on the real clock. 0 selects the simulated loop.
  std::array<Duration, 2> task_durations{};  // On the simulated loop.
  uint64_t seed = 0;
  protocol::Mode mode = protocol::Mode::kDealer;  // Mode::kPair gets ideal bundles.
};

struct WeightMask {
  WeightMaskId id;
  std::array<Seed, 2> seeds;
  std::shared_ptr<const protocol::DealerWeightMask> dealer_mask;
};

struct SharedScan {
  WeightMaskId weight_mask;
  std::array<ScanInput, 2> inputs;
  protocol::testing::ScanResult expected_result;  // From the plaintext evaluator.
};

class EnginePair {
 public:
  // `model` outlives the pair.
  EnginePair(const model::CompiledModel& model, const PairOptions& options);

  WeightMask announce_weight_mask(protocol::WeightUse use = protocol::WeightUse::kRepeated);
  void open_weight_mask(const WeightMask& mask);
  void release_weight_mask(const WeightMask& mask);

  SharedScan share_scan(const RingArray& input, const WeightMask& mask, Party corrected_party);
  // Random scans, for which the parties hold the corrections alternately.
  std::vector<SharedScan> generate_scans(const WeightMask& mask, size_t scan_count);

  BatchId announce_batch(std::vector<SharedScan> scans);
  void start_batch_at_party(size_t party_index, BatchId id, uint64_t priority);
  // Announces a batch and starts it at both parties.
  BatchId submit_batch(std::vector<SharedScan> scans, uint64_t priority = 1);

  // Returns false on a timeout.
  bool run_until(const std::function<bool()>& condition);
  // Runs until every opened weight mask and started batch is complete. Returns false on a timeout.
  bool run_until_idle();
  // Runs until idle, and expects that every batch has the outputs of the plaintext evaluator.
  void expect_exact_outputs();
  // Destroys the engines, but neither the loop nor the executors.
  void destroy_engines();

  EventLoop& get_loop();
  Engine& get_engine(size_t party_index) { return *engines_[party_index]; }
  MemoryLink& get_outgoing_link(size_t party_index) { return *links_[party_index]; }
  const std::shared_ptr<const TiledModel>& get_tiled_model(size_t party_index) const { return models_[party_index]; }
  const protocol::Plan& get_plan() const { return *plan_; }
  size_t get_pending_callback_count() const { return pending_callback_count_; }
  // When the later party completed the batch.
  TimePoint get_completion_time(BatchId id) const { return batches_.at(id).completion_time; }

 private:
  struct Batch {
    std::vector<SharedScan> scans;
    std::array<std::vector<RingArray>, 2> output_shares;
    TimePoint completion_time;
  };

  const model::CompiledModel& model_;
  PairOptions options_;
  twinfer::testing::SeededRandom random_;
  std::shared_ptr<const protocol::Plan> plan_;
  std::array<std::shared_ptr<const TiledModel>, 2> models_;
  std::map<BatchId, Batch> batches_;
  size_t pending_callback_count_ = 0;
  twinfer::testing::SimulatedEventLoop simulated_loop_;
  SystemEventLoop system_loop_;
  std::array<std::unique_ptr<Executor>, 2> executors_;
  std::array<std::unique_ptr<MemoryLink>, 2> links_;
  std::array<std::unique_ptr<Engine>, 2> engines_;
};

}  // namespace twinfer::pipeline::testing
