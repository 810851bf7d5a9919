// Predictions from a plan's declared cost, for `model inspect` and `plan`. See docs/reference/planning.md.
#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>

#include "supply/supplied_model.h"

namespace twinfer::cli {

// The machines and settings of a pair and of a dealer.
struct Hardware {
  double round_trip_ms = 30;
  double bandwidth_mbit_s = 1000;
  double latency_target_s = 3;
  double loss_percent = 0;  // Of the packets, each way.
  size_t server_core_count = 8;
  size_t dealer_core_count = 8;
  double dealer_bandwidth_mbit_s = 10000;  // What one dealer sends, and what one server receives from all dealers.
  double server_bandwidth_mbit_s = 25000;  // What one server receives from its partner and its dealers together.
  double core_speed = 1;                   // Relative to the core on which the constants were measured.
  std::string instruction_set = "avx2";    // Of the servers.
  // Of each server. Depends on the L3 cache more than on `core_speed`, which does not scale it.
  std::optional<double> ot_ns;
  size_t scans_per_weight_mask = 4096;
  size_t lpn_table_mib = 0;  // 0 stands for the servers' own choice.

  bool has_avx512() const { return instruction_set == "avx512"; }
};

const ot::Parameters& select_ot_parameters(const Hardware& hardware);

// One scan's work: online, and for its part of the supply.
struct ScanCost : protocol::Cost {
  ScanCost(const protocol::Cost& online_cost) : Cost(online_cost) {}
  ScanCost(const supply::SuppliedModel& model);

  // Each way, for generating the bundle. Without dealers, `weight_mask_bytes` includes the mask's digests.
  size_t generation_bytes = 0;
};

void add_hardware_options(CLI::App& command, Hardware& hardware);

// Each way, with the scan's part of a weight mask.
double get_peer_bytes_per_scan(const ScanCost& cost, const Hardware& hardware);
double predict_server_cpu_s(const ScanCost& cost, const Hardware& hardware);
// The share of one core that a server uses in addition to its scans' CPU time.
double predict_server_idle_core_share(const Hardware& hardware);
double predict_dealer_cpu_s(const ScanCost& cost, const Hardware& hardware);

// The part of an idle pair's latency that `cost`, of one node or of all, causes.
double predict_evaluation_s(const ScanCost& cost, const Hardware& hardware);
// From the submission to the scores.
double predict_idle_latency_s(const ScanCost& cost, const Hardware& hardware);

// Scans per second that fill a pair's cores or one of its links.
double compute_pair_capacity_bound(const ScanCost& cost, const Hardware& hardware);
// Scans per second at saturation, whatever the latency.
double predict_pair_capacity(const ScanCost& cost, const Hardware& hardware);
double predict_dealer_capacity(const ScanCost& cost, const Hardware& hardware);
// At most a server's default. A server fills its pool only as far as its memory limit allows.
size_t get_planned_pool_bundle_count(const ScanCost& cost, const Hardware& hardware);
// The highest rate of Poisson arrivals per pair at which the p99 latency of `pair_count` pairs is within the target; 0
// if none is.
double predict_pair_rate(const ScanCost& cost, const Hardware& hardware, size_t pair_count);

}  // namespace twinfer::cli
