#include "protocol/cost_model.h"

#include <algorithm>
#include <map>

#include "protocol/lowering/lowering.h"
#include "protocol/ot_gates/catalog.h"
#include "protocol/tensor_store.h"

namespace twinfer::protocol {
namespace {

constexpr uint64_t kPerMille = 1000;
// An OT's own traffic. The rest of its default weight is CPU time.
constexpr uint64_t kOtTrafficCost = 2 * kOnlineBitCost / 5;
// The cores and the dealers' links do not grow with the pair's link, so their costs in its bits do. Outside these
// bandwidths, the digits would change a bundle's size far more than the online bytes.
constexpr uint64_t kMinWeighedMbitS = 250;
constexpr uint64_t kMaxWeighedMbitS = 10'000;
constexpr uint64_t kMinDealerBitCost = kOnlineBitCost / 12;
// Throughput keeps a quarter of its weight in a model that misses the latency target.
constexpr uint64_t kMaxLatencyPerMille = 750;
// A model far below the target still gives no latency away for a few kilobytes.
constexpr uint64_t kMinLongLatencyPerMille = 100;
// Both shares of E, and both lattice messages with their padding.
constexpr double kOpenedBitCost = 2 + 2.4;

NominalFlights count_nominal_flights(const model::Node& node) {
  return visit_lowering(
      node, [](const auto& lowering, const auto& operation) { return lowering.count_nominal_flights(operation); });
}

// The numbers of flights on the longest paths through a node.
struct PathLengths {
  uint64_t preceding = 0;
  std::optional<uint64_t> remaining;  // With the node's own. Empty if no output depends on the node.
};

// The gates of each node with `is_long` are long ones.
std::vector<PathLengths> measure_paths(const model::Program& program, const std::vector<bool>& is_long) {
  const auto count_flights = [&](size_t index) {
    const NominalFlights flights = count_nominal_flights(program.nodes[index]);
    return flights.in_gates + flights.in_openings +
           (is_long[index] && flights.has_long_form ? kLongGateFlightCount : 0);
  };
  std::vector<PathLengths> paths(program.nodes.size());
  for (size_t index = 0; index < paths.size(); ++index) {
    for (const model::TensorIndex input : program.nodes[index].inputs) {
      paths[index].preceding = std::max(paths[index].preceding, paths[input].preceding + count_flights(input));
    }
  }
  const auto extend_path = [&](size_t index, uint64_t flight_count) {
    paths[index].remaining = std::max(paths[index].remaining.value_or(0), count_flights(index) + flight_count);
  };
  for (const model::Output& output : program.outputs) {
    extend_path(output.tensor, 0);
  }
  for (size_t index = paths.size(); index-- > 0;) {
    if (const std::optional<uint64_t> remaining = paths[index].remaining) {
      for (const model::TensorIndex input : program.nodes[index].inputs) {
        extend_path(input, *remaining);
      }
    }
  }
  return paths;
}

// The weight of latency in an objective whose remainder is throughput. A pair's rate at the latency target depends on
// the slack that the flights leave for queueing, and its relative slope is about 1 / slack^2.
uint64_t compute_latency_per_mille(uint64_t delay_ms, uint64_t target_ms) {
  if (delay_ms >= target_ms) {
    return kMaxLatencyPerMille;
  }
  const uint64_t slack_ms = target_ms - delay_ms;
  return std::min(kMaxLatencyPerMille,
                  kPerMille * delay_ms * delay_ms / (delay_ms * delay_ms + 2 * slack_ms * slack_ms));
}

double weigh_gate(const std::shared_ptr<const OtGate>& gate) {
  return static_cast<double>(CostWeights().weigh_usage(gate->get_cost().get_usage())) / kOnlineBitCost;
}

}  // namespace

CostModel::CostModel(const model::Program& program, Mode mode, const LinkProfile& link)
    : critical_depths_(program.nodes.size()), flight_costs_(program.nodes.size()) {
  const uint64_t round_trip_ms = std::min(link.round_trip_ms, kMaxLinkProfile.round_trip_ms);
  const uint64_t mbit_s = std::min(link.bandwidth_mbit_s, kMaxLinkProfile.bandwidth_mbit_s);
  const std::vector<PathLengths> paths = measure_paths(program, std::vector<bool>(program.nodes.size()));
  const uint64_t flight_count = std::ranges::max(paths, {}, &PathLengths::remaining).remaining.value_or(0);
  const uint64_t latency_per_mille = compute_latency_per_mille(
      flight_count * round_trip_ms / 2, std::min(link.latency_target_ms, kMaxLinkProfile.latency_target_ms));

  // Online bits cost both latency and throughput, bundles only throughput, and flights only latency.
  const auto weigh_offline_cost = [&](uint64_t traffic_cost, uint64_t other_cost) {
    const uint64_t weighed_mbit_s = std::clamp(mbit_s, kMinWeighedMbitS, kMaxWeighedMbitS);
    return (traffic_cost + other_cost * weighed_mbit_s / LinkProfile().bandwidth_mbit_s) *
           (kPerMille - latency_per_mille) / kPerMille;
  };
  weights_.ot = weigh_offline_cost(kOtTrafficCost, weights_.ot - kOtTrafficCost);
  weights_.dealer_bit = std::max(kMinDealerBitCost, weigh_offline_cost(0, weights_.dealer_bit));
  // With a dealer both servers send in each flight, and without one they alternate.
  const uint64_t flight_bits = round_trip_ms * mbit_s * (mode == Mode::kDealer ? 1000 : 500);
  const uint64_t flight_cost = kOnlineBitCost * flight_bits * latency_per_mille / kPerMille;
  const uint64_t long_flight_cost =
      kOnlineBitCost * flight_bits * std::max(latency_per_mille, kMinLongLatencyPerMille) / kPerMille;

  // A critical gate pays for each flight. Another is long for free if its paths then stay within the critical one.
  std::vector<bool> has_slack;
  has_slack.reserve(paths.size());
  for (const PathLengths& path : paths) {
    has_slack.push_back(path.remaining != flight_count - path.preceding);
  }
  for (const PathLengths& path : measure_paths(program, has_slack)) {
    long_flight_costs_.push_back(path.preceding + path.remaining.value_or(0) <= flight_count ? std::optional(0)
                                                                                             : std::nullopt);
  }

  // A flight is saved only if every critical gate at its depth saves it, so those share its cost.
  std::map<uint64_t, std::vector<size_t>> critical_gates;
  for (size_t index = 0; index < paths.size(); ++index) {
    if (!has_slack[index] && count_nominal_flights(program.nodes[index]).in_gates > 0) {
      critical_gates[paths[index].preceding].push_back(index);
      critical_depths_[index] = paths[index].preceding;
    }
  }
  const auto count_node_blocks = [&](size_t index) {
    return count_blocks(program.nodes[index].shape.get_element_count());
  };
  for (const auto& [depth, node_indexes] : critical_gates) {
    size_t block_count = 0;
    for (const size_t index : node_indexes) {
      block_count += count_node_blocks(index);
    }
    for (const size_t index : node_indexes) {
      flight_costs_[index] = flight_cost / block_count * count_node_blocks(index);
      long_flight_costs_[index] = long_flight_cost / block_count * count_node_blocks(index);
    }
  }
}

CostWeights CostModel::get_weights(model::TensorIndex node_index, size_t element_count) const {
  CostWeights weights = weights_;
  const size_t padded_count = count_blocks(element_count) * ring::kBlockElementCount;
  weights.flight = flight_costs_[node_index] / padded_count;
  if (const std::optional<uint64_t> cost = long_flight_costs_[node_index]) {
    weights.long_flight = *cost / padded_count;
  }
  return weights;
}

std::vector<model::TensorIndex> CostModel::list_parallel_gates(model::TensorIndex node_index) const {
  std::vector<model::TensorIndex> gates;
  for (model::TensorIndex index = 0; index < critical_depths_.size(); ++index) {
    if (index == node_index || (critical_depths_[index] && critical_depths_[index] == critical_depths_[node_index])) {
      gates.push_back(index);
    }
  }
  return gates;
}

CostWeights adapt_to_ot_gates(const CostWeights& weights, Mode mode) {
  if (mode == Mode::kPair) {
    return weights;
  }
  const auto scale_price = [&](uint64_t price) {
    return price == kProhibitiveCost ? price : price / 2 * kOnlineBitCost / (kOnlineBitCost + weights.dealer_bit);
  };
  return {.ot = 0, .flight = scale_price(weights.flight), .long_flight = scale_price(weights.long_flight)};
}

const WidthCosts& get_width_costs() {
  static const WidthCosts kCosts = [] {
    const auto compute_slope = [](const RequantizeWidths& narrow, const RequantizeWidths& wide) {
      return (weigh_gate(create_ot_requantize_gate(wide)) - weigh_gate(create_ot_requantize_gate(narrow))) / 6;
    };
    return WidthCosts{
        .accumulator_bit = compute_slope({24, 8, 11, 26}, {30, 14, 11, 26}),
        .activation_bit = compute_slope({28, 14, 9, 26}, {28, 8, 15, 26}),
        .compared_bit = (weigh_gate(create_ot_rectify_gate(18)) - weigh_gate(create_ot_rectify_gate(12))) / 6,
        .opened_bit = compute_slope({28, 12, 11, 24}, {28, 12, 11, 30}) + kOpenedBitCost};
  }();
  return kCosts;
}

}  // namespace twinfer::protocol
