#include "cli/performance_model.h"

#include <algorithm>
#include <cmath>

#include "admission/parameters.h"
#include "config/node_config.h"
#include "ot/parameter_choice.h"

namespace twinfer::cli {
namespace {

// Core-seconds, fitted to the measurements in journal/capacity-model.md.
constexpr double kServerSecondsPerMultiplication = 22e-12;
constexpr double kServerSecondsPerByte = 1.65e-9;
constexpr double kServerSecondsPerFlight = 0.3e-3;
constexpr double kGenerationSecondsPerMultiplication = 150e-12;
constexpr double kDealerSecondsPerMultiplication = 25e-12;
constexpr double kDealerSecondsPerByte = 1.2e-9;
constexpr double kDealerSecondsPerWeightMaskByte = 0.4e-9;  // A dealer expands a mask, but does not send it.
// A server's timers and heartbeats use this share of one core at any load.
constexpr double kServerIdleCoreShare = 0.016;
// A layer is a gate and the next product's opening. Two of its flights open a whole ring element per value.
constexpr double kFlightsPerLayer = 4;
constexpr double kLargestFlightByteShare = 0.5;
constexpr double kPacketPayloadBytes = 1448;
// The delay of a flight that loses any packet.
constexpr double kRecoveryRoundTripCount = 1.25;
// From this loss on, the link adds parity to a scan's bytes, which repairs one loss per group of packets.
constexpr double kParityLossPercent = 0.05;
constexpr double kParityByteFraction = 0.12;
constexpr double kParityGroupPacketCount = 150;
// The share of a saturated link's time in which it carries payload.
constexpr double kLinkEfficiency = 0.9;
// One scan's work spreads over no more cores.
constexpr size_t kMaxCoresPerScan = 4;
// The mean use of max_running_scan_count at which bursts rarely wait for it.
constexpr double kSlotUtilisation = 0.8;
// The queueing model alone would run a fast model at 99% of a capacity that is itself an estimate.
constexpr double kMaxPairUtilisation = 0.85;
// Without dealers: the share of its cores' and link's limit at which a pair saturates, and the highest share of that
// capacity that a deep pool can keep timely. See journal/deep-pool.md.
constexpr double kGenerationEfficiency = 0.97;
constexpr double kMaxGeneratingPairUtilisation = 0.9;
// Near the capacity, the rest of the pool's slots are being refilled.
constexpr double kUsablePoolShare = 0.5;

double get_transfer_s(double byte_count, double bandwidth_mbit_s) {
  return byte_count * 8 / (kLinkEfficiency * bandwidth_mbit_s * 1e6);
}

// Weight masks and bundles are prepared ahead of the scans that use them.
ScanCost remove_offline_cost(ScanCost cost) {
  cost.weight_mask_bytes = 0;
  cost.generation_bytes = 0;
  cost.ot_counts = {};
  return cost;
}

// The highest rate at which 99% of the arrivals at an M/D/1 queue wait at most `max_wait_s`. By Kingman's bound,
// P(wait > t) <= exp(-decay * t), where rate * (exp(decay / capacity) - 1) = decay.
double get_max_arrival_rate(double capacity_per_s, double max_wait_s) {
  const double decay_per_s = std::log(100) / max_wait_s;
  return decay_per_s / std::expm1(decay_per_s / capacity_per_s);
}

}  // namespace

ScanCost::ScanCost(const supply::SuppliedModel& model) : Cost(model.served->plan->cost) {
  weight_mask_bytes += model.cost.mask_peer_bytes;
  generation_bytes = model.generation == nullptr ? 0 : model.cost.bundle_transfer_bytes;
}

const ot::Parameters& select_ot_parameters(const Hardware& hardware) {
  return hardware.lpn_table_mib > 0
             ? *ot::find_published_parameters(hardware.lpn_table_mib)
             : ot::choose_parameters({hardware.has_avx512(), hardware.server_core_count, hardware.bandwidth_mbit_s});
}

void add_hardware_options(CLI::App& command, Hardware& hardware) {
  const auto add_number = [&](const char* name, auto& value, double minimum, double maximum, const char* help) {
    command.add_option(name, value, help)->check(CLI::Range(minimum, maximum).description(""))->capture_default_str();
  };
  add_number("--round-trip-ms", hardware.round_trip_ms, 0, 1e4, "Between the servers of a pair");
  add_number("--bandwidth-mbit-s", hardware.bandwidth_mbit_s, 0.1, 1e6, "Payload rate within a pair, each way");
  add_number("--latency-target-s", hardware.latency_target_s, 0.001, 1e9, "For the p99 at the peak");
  add_number("--loss-percent", hardware.loss_percent, 0, 1, "Packet loss within a pair, each way");
  add_number("--dealer-bandwidth-mbit-s", hardware.dealer_bandwidth_mbit_s, 0.1, 1e6,
             "Payload rate that one dealer can send, and that one server can receive from dealers");
  add_number("--server-bandwidth-mbit-s", hardware.server_bandwidth_mbit_s, 0.1, 1e6,
             "Payload rate that one server can receive from its partner and its dealers together");
  add_number("--server-cores", hardware.server_core_count, 1, 1024, "Cores of each server");
  add_number("--dealer-cores", hardware.dealer_core_count, 1, 1024, "Cores of each dealer");
  add_number("--core-speed", hardware.core_speed, 0.01, 100, "Relative to one virtual CPU of an AMD Zen 3");
  add_number("--ot-ns", hardware.ot_ns, 0, 1e4,
             "CPU time of one OT without dealers (default: by the table and the instruction set)");
  command.add_option("--instruction-set", hardware.instruction_set, "Of the servers; avx512 includes VAES")
      ->check(CLI::IsMember({"avx2", "avx512"}))
      ->capture_default_str();
  add_number("--scans-per-weight-mask", hardware.scans_per_weight_mask, 1, 1 << 30, "The servers' setting");
  command
      .add_option("--lpn-table-mib", hardware.lpn_table_mib,
                  "The servers' setting (default: the table that they choose)")
      ->check(CLI::IsMember({4, 8, 16, 32}));
}

double get_peer_bytes_per_scan(const ScanCost& cost, const Hardware& hardware) {
  const double parity_fraction = hardware.loss_percent >= kParityLossPercent ? kParityByteFraction : 0;
  return cost.peer_bytes * (1 + parity_fraction) + cost.generation_bytes +
         static_cast<double>(cost.weight_mask_bytes) / hardware.scans_per_weight_mask;
}

// A server sends and receives the peer bytes, and receives the corrections of every other bundle.
double predict_server_cpu_s(const ScanCost& cost, const Hardware& hardware) {
  const double byte_count = 2 * get_peer_bytes_per_scan(cost, hardware) + cost.dealer_bytes / 2.0;
  const double triple_s =
      cost.generation_bytes == 0 ? 0 : kGenerationSecondsPerMultiplication * cost.multiplication_count;
  const double ot_ns =
      hardware.ot_ns.value_or(ot::get_typical_ot_ns(select_ot_parameters(hardware), hardware.has_avx512()));
  const double ot_s = ot_ns / 1e9 * (cost.ot_counts[0] + cost.ot_counts[1]);
  return ot_s + (triple_s + kServerSecondsPerMultiplication * cost.multiplication_count +
                 kServerSecondsPerByte * byte_count + kServerSecondsPerFlight * cost.flight_count) /
                    hardware.core_speed;
}

double predict_server_idle_core_share(const Hardware& hardware) { return kServerIdleCoreShare / hardware.core_speed; }

double predict_dealer_cpu_s(const ScanCost& cost, const Hardware& hardware) {
  return (kDealerSecondsPerMultiplication * cost.multiplication_count + kDealerSecondsPerByte * cost.dealer_bytes +
          kDealerSecondsPerWeightMaskByte * cost.weight_mask_bytes / hardware.scans_per_weight_mask) /
         hardware.core_speed;
}

// Tiles pipeline a layer's flights. The layer takes all of its delays and its largest flight's transfer, or on a slow
// link all of its transfers and one delay.
double predict_evaluation_s(const ScanCost& cost, const Hardware& hardware) {
  const double delay_s = cost.flight_count * hardware.round_trip_ms / 2e3;
  const double transfer_s = get_transfer_s(cost.peer_bytes, hardware.bandwidth_mbit_s);
  double loss_fraction = hardware.loss_percent / 100;
  if (hardware.loss_percent >= kParityLossPercent) {
    loss_fraction *= -std::expm1(-kParityGroupPacketCount * loss_fraction);
  }
  const double losses_per_flight =
      loss_fraction * cost.peer_bytes / kPacketPayloadBytes / std::max(cost.flight_count, 1U);
  const double recovery_s =
      -std::expm1(-losses_per_flight) * cost.flight_count * kRecoveryRoundTripCount * hardware.round_trip_ms / 1e3;
  return recovery_s +
         std::max(delay_s + kLargestFlightByteShare * transfer_s, transfer_s + delay_s / kFlightsPerLayer) +
         predict_server_cpu_s(remove_offline_cost(cost), hardware) /
             std::min(hardware.server_core_count, kMaxCoresPerScan);
}

// Admission takes one round trip, and the scan and the result travel one way each.
double predict_idle_latency_s(const ScanCost& cost, const Hardware& hardware) {
  return predict_evaluation_s(cost, hardware) + 2 * hardware.round_trip_ms / 1e3;
}

double compute_pair_capacity_bound(const ScanCost& cost, const Hardware& hardware) {
  const double peer_bytes = get_peer_bytes_per_scan(cost, hardware);
  return 1 / std::max({get_transfer_s(peer_bytes, hardware.bandwidth_mbit_s),
                       get_transfer_s(peer_bytes + cost.dealer_bytes / 2.0, hardware.server_bandwidth_mbit_s),
                       get_transfer_s(cost.dealer_bytes / 2.0, hardware.dealer_bandwidth_mbit_s),
                       predict_server_cpu_s(cost, hardware) / hardware.server_core_count});
}

double predict_pair_capacity(const ScanCost& cost, const Hardware& hardware) {
  return (cost.generation_bytes == 0 ? 1 : kGenerationEfficiency) * compute_pair_capacity_bound(cost, hardware);
}

double predict_dealer_capacity(const ScanCost& cost, const Hardware& hardware) {
  return 1 / std::max(get_transfer_s(cost.dealer_bytes, hardware.dealer_bandwidth_mbit_s),
                      predict_dealer_cpu_s(cost, hardware) / hardware.dealer_core_count);
}

size_t get_planned_pool_bundle_count(const ScanCost& cost, const Hardware& hardware) {
  // A pool outlasts bursts. The default count of a transformer's bundles would last ten minutes, and take 80 GiB.
  constexpr double kMaxPoolDurationS = 60;
  const size_t default_count =
      cost.generation_bytes == 0 ? config::ServerConfig().pool_bundle_count : config::kGeneratedPoolBundleCount;
  return static_cast<size_t>(std::clamp<double>(std::ceil(kMaxPoolDurationS * predict_pair_capacity(cost, hardware)),
                                                admission::kStudyScanCount + 1, default_count));
}

// A pair is two queues. Scans wait for each other's online phase. They wait for bundles and weight masks only once the
// backlog of those exceeds the pool. A client takes the best pair of its subset, which so acts as one faster pair.
double predict_pair_rate(const ScanCost& cost, const Hardware& hardware, size_t pair_count) {
  const double max_wait_s = hardware.latency_target_s - predict_idle_latency_s(cost, hardware);
  if (max_wait_s <= 0) {
    return 0;
  }
  const config::ServerConfig defaults;
  ScanCost online_cost = remove_offline_cost(cost);
  online_cost.dealer_bytes = 0;
  const double capacity = predict_pair_capacity(cost, hardware);
  const auto subset_size = static_cast<double>(std::min(pair_count, admission::kMinSubsetSize));
  const auto get_shared_rate = [=](double capacity_per_s, double wait_s) {
    return get_max_arrival_rate(subset_size * capacity_per_s, wait_s) / subset_size;
  };
  return std::min({(cost.generation_bytes == 0 ? kMaxPairUtilisation : kMaxGeneratingPairUtilisation) * capacity,
                   get_shared_rate(predict_pair_capacity(online_cost, hardware), max_wait_s),
                   get_shared_rate(capacity, max_wait_s + kUsablePoolShare *
                                                              get_planned_pool_bundle_count(cost, hardware) / capacity),
                   // Each running scan holds a slot for at least the idle latency.
                   kSlotUtilisation * defaults.max_running_scan_count / predict_idle_latency_s(cost, hardware)});
}

}  // namespace twinfer::cli
