// Everything that defines one run. generate_scenario() derives it from a seed, and tests also write it by hand.
#pragma once

#include <string>
#include <vector>

#include "admission/offers.h"
#include "config/node_config.h"
#include "transport/testing/simulated_network.h"

namespace twinfer::simulation {

enum class FaultKind {
  kServerPause,
  kServerCrash,
  kPairCrash,  // Both servers in the same step.
  kServerDrain,
  kDiskFull,
  kSyncFailure,  // Writes reach the page cache, and their syncs fail.
  kDiskStall,
  kWorkerStall,
  kOneWayPartition,  // From the server to its partner.
  kServerIsolation,
  kConnectionReset,  // Between the partners.
  kDealerCrash,
  kDealerPause,
  kDealerPartition,  // From the dealer to the server.
  kSupplyOutage,     // All dealers are down.
  kClientPause,
  kClientPartition,  // From the server to the hospital.
  kOverload,
  kMalformedClient,
};
inline constexpr size_t kFaultKindCount = static_cast<size_t>(FaultKind::kMalformedClient) + 1;

// What a crash does to the disk.
enum class DiskLoss {
  kNone,  // SIGKILL: unsynced writes stay in the page cache.
  kUnsyncedWrites,
  kOldDisk,
  kEmptyDisk,
};

struct Fault {
  FaultKind kind = FaultKind::kServerPause;
  Duration start_time{};  // From the start of the load.
  // The fault starts after the server has run this many further tasks.
  uint64_t step_count = 0;
  Duration duration{};
  size_t server_index = 0;  // 2 * pair index + party index.
  size_t other_index = 0;   // Of the dealer or the hospital, modulo their number.
  DiskLoss disk_loss = DiskLoss::kNone;
  bool stalls_connections = false;  // After a one-way partition, only new connections reach the partner.
};

enum class ModelKind {
  kTiny,
  kResidual,
  kRandom,
  kLargeResidual,
  kScaledResNet,  // ResNet-18's layers and flights, with about 1/64 of its activations and weights.
  kProducts,      // With Splines, Gathers and each kind of Product.
};

// A phase after the recovery, in which several models compete for the pairs.
struct Contention {
  // By party. The servers restart with them.
  std::array<size_t, 2> memory_limit_bytes{};
  std::array<Duration, 2> session_timeouts{std::chrono::seconds(5), std::chrono::seconds(5)};
  std::array<size_t, 2> worker_thread_counts{2, 2};
  std::vector<ModelKind> active_model_kinds;  // Beside the scenario's model.
  // Publications without an activation. The first refusal ends them, so many fill the memory.
  size_t inactive_version_count = 0;
  std::optional<admission::Priority> flood_priority;  // Of the scenario's model.
};

// A phase after the recovery, in which one hospital sends scans of a model with large shares over a slow link.
struct Transfers {
  uint32_t input_size = 64;  // Of a square of 4-byte elements. Both sizes are multiples of 64.
  uint32_t mask_size = 64;
  size_t scan_count = 1;
  double bandwidth_mbit_s = 5;  // Of each direction, for all pairs together.
};

struct Scenario {
  uint64_t seed = 0;
  size_t pair_count = 1;
  size_t dealer_count = 2;  // With 0, each pair generates its bundles.
  size_t hospital_count = 1;
  ModelKind model_kind = ModelKind::kTiny;
  // The identity, the location and the cluster are filled in for each server.
  config::ServerConfig server;
  double dealer_supply_bundles_per_s = 0;
  bool counts_usage = false;  // The counters have the real date, so the transcript is then not reproducible.

  transport::testing::LinkConditions peer_link = {.delay = std::chrono::milliseconds(15)};
  transport::testing::LinkConditions other_links;
  LinkProfile planned_link;  // The cluster file's, for which the gates are chosen.
  size_t worker_thread_count = 2;
  Duration max_task_duration = std::chrono::microseconds(200);
  Duration max_sync_duration = std::chrono::milliseconds(4);

  // The load has `request_count` requests, and 3 more around the start of each fault.
  Duration load_duration = std::chrono::seconds(2);
  size_t request_count = 8;
  Duration deadline = std::chrono::seconds(3);
  // When the vendor starts to publish and activate a second version.
  std::optional<Duration> publish_time;
  bool retires_first_version = false;
  std::optional<uint64_t> second_model_seed;  // Replaces the seed that the vendor draws.
  std::vector<Fault> faults;
  std::optional<Contention> contention;
  std::optional<Transfers> transfers;
};

// Odd seeds have no dealers.
Scenario generate_scenario(uint64_t seed);
std::string describe_scenario(const Scenario& scenario);

}  // namespace twinfer::simulation
