// Predictions from a plan's declared cost, for `model inspect` and `plan`. See docs/planning.md.
#pragma once

#include <CLI/CLI.hpp>

#include "protocol/plan.h"

namespace twinfer::cli {

// The machines and settings of a pair and of a dealer.
struct Hardware {
  double round_trip_ms = 30;
  double bandwidth_mbit_s = 1000;
  size_t server_core_count = 8;
  size_t dealer_core_count = 8;
  double dealer_bandwidth_mbit_s = 10000;  // What one dealer sends, and what one server receives from all dealers.
  double server_bandwidth_mbit_s = 25000;  // What one server receives from its partner and its dealers together.
  double core_speed = 1;                   // Relative to the core on which the constants were measured.
  size_t scans_per_weight_mask = 4096;
};

void add_hardware_options(CLI::App& command, Hardware& hardware);

// Each way, with the scan's part of a weight mask.
double get_peer_bytes_per_scan(const protocol::Cost& cost, const Hardware& hardware);
double predict_server_cpu_s(const protocol::Cost& cost, const Hardware& hardware);
// The share of one core that a server uses in addition to its scans' CPU time.
double predict_server_idle_core_share(const Hardware& hardware);
double predict_dealer_cpu_s(const protocol::Cost& cost, const Hardware& hardware);

// The part of an idle pair's latency that `cost`, of one node or of all, causes.
double predict_evaluation_s(const protocol::Cost& cost, const Hardware& hardware);
// From the submission to the scores.
double predict_idle_latency_s(const protocol::Cost& cost, const Hardware& hardware);

// Scans per second at saturation, whatever the latency.
double predict_pair_capacity(const protocol::Cost& cost, const Hardware& hardware);
double predict_dealer_capacity(const protocol::Cost& cost, const Hardware& hardware);
// The highest rate of Poisson arrivals at which one pair's p99 latency is within `latency_target_s`; 0 if none is.
double predict_pair_rate(const protocol::Cost& cost, const Hardware& hardware, double latency_target_s);

}  // namespace twinfer::cli
