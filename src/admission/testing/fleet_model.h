// A fleet in simulated time around the product's LoadTracker, decide_admission() and Router.
//
// A scan is a fluid: it moves along its idle profile unless older scans use the whole link, and generation gets the
// rest of the link. Every message takes one step of 25 ms. There are no frames, packets, cores or memory, so a loaded
// pair is faster than a real one; tests/simulation has those for a few pairs.
#pragma once

#include <optional>
#include <vector>

#include "admission/parameters.h"
#include "admission/testing/slow_host.h"

namespace twinfer::admission::testing {

// ResNet-18, measured on a link of 1 Gbit/s and 30 ms. Bytes are per direction.
struct SupplyMode {
  double idle_latency_s = 0;
  double online_bytes = 0;
  double bundle_bytes = 0;  // On the pair's link.
  double max_bundles_per_s = 0;
  double session_setup_s = 0;
  size_t slot_count = 14;  // Of the active version.
};
inline constexpr SupplyMode kWithDealers{1.41, 19.1e6, 0, 8, 1};
inline constexpr SupplyMode kWithoutDealers{1.8, 44e6, 15e6, 2, 5};
// Four cores of AMD family 25. The slots include the triples.
inline constexpr SupplyMode kWithDeepPool{1.8, 42e6, 15e6, 1.5, 4, 144};
inline constexpr SupplyMode kWithDealersAndMaskPerScan{1.41, 19.1e6, 38e6, 8, 1};

enum class FaultKind { kKill, kPause, kPowerLoss, kSlowCpu, kSlowLink, kLongRoundTrip, kSupplyStop };

struct Fault {
  FaultKind kind = FaultKind::kKill;
  double start_s = 0;
  double duration_s = 20;
  double factor = 1;                 // Of a slowdown.
  std::optional<size_t> pair_index;  // All pairs if empty.
  bool keeps_pool = false;           // The servers resume their session after a cut of the network.
};

struct FleetScenario {
  SupplyMode mode = kWithDealers;
  size_t pair_count = 64;
  double link_mbit_s = 1000;
  double round_trip_s = 0.030;
  // The mean fraction by which hosts and generation slow a scan. Each pair draws it anew at every report.
  double noise_fraction = 0;
  Slowness slowness;
  // Of 40 hospitals with Zipf weights, in studies of 1 to `max_study_scan_count` scans.
  double scans_per_s = 20;
  size_t max_study_scan_count = 3;
  double duration_s = 600;
  double deadline_s = 30;
  // Of one more hospital, from `measure_start_s` to `flood_end_s`.
  double flood_scans_per_s = 0;
  double flood_end_s = 1e9;
  // Earlier requests count only toward `drain_end_s` and the refusals.
  double measure_start_s = 20;
  std::vector<Fault> faults;
  // If positive, a kill, pause, power loss, slow CPU or slow link hits a random pair at this interval.
  double fault_interval_s = 0;
  // A second version is active during the middle third of the run.
  bool has_rollback = false;
};

// Pooled over the seeds. All but `results_per_s` exclude the flooding hospital.
struct FleetOutcome {
  std::vector<double> latencies_s;  // Sorted.
  size_t refused_count = 0;
  double results_per_s = 0;
  double attempts_per_result = 0;
  // The worst seed's values.
  double drain_end_s = 0;               // The last result of a request from before `measure_start_s`.
  double pool_fraction_at_refusal = 0;  // Of the whole fleet, at the first refusal.
  size_t unused_pair_count = 0;         // Without a scan in the last 60 s.

  // Requires a latency.
  double get_quantile(double fraction) const;
};

// Runs the seeds 1 to `seed_count`, and prints a summary. --gtest_random_seed=N adds 1000 N to them.
FleetOutcome simulate_fleet(const FleetScenario& scenario, size_t seed_count);

}  // namespace twinfer::admission::testing
