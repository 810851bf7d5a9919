#include "protocol/cost_model.h"

#include <algorithm>
#include <bit>
#include <map>

#include "protocol/lowering/lowering.h"
#include "protocol/ot_gates/catalog.h"
#include "protocol/tensor_store.h"

namespace twinfer::protocol {
namespace {

constexpr uint64_t kPerMille = 1000;
// An OT's own traffic with the LPN sets that busy servers choose, and its CPU time beside the default link.
constexpr uint64_t kOtTrafficCost = 3 * kOnlineBitCost / 2;
constexpr uint64_t kOtTimeCost = 2 * kOnlineBitCost;
// What a typical gate and its share of the triples take per element and nominal flight.
constexpr GateUsage kTypicalFlightUsage{.online_bits = 70, .ot_count = 12};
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

std::vector<PathLengths> measure_paths(const model::Program& program, const std::vector<uint64_t>& flight_counts) {
  std::vector<PathLengths> paths(program.nodes.size());
  for (size_t index = 0; index < paths.size(); ++index) {
    for (const model::TensorIndex input : program.nodes[index].inputs) {
      paths[index].preceding = std::max(paths[index].preceding, paths[input].preceding + flight_counts[input]);
    }
  }
  const auto extend_path = [&](size_t index, uint64_t flight_count) {
    paths[index].remaining = std::max(paths[index].remaining.value_or(0), flight_counts[index] + flight_count);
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

uint64_t count_critical_flights(const std::vector<PathLengths>& paths) {
  return std::ranges::max(paths, {}, &PathLengths::remaining).remaining.value_or(0);
}

// How many flights each of the `candidates` can add to `flight_counts`, so that no path exceeds the critical one.
// Larger tensors gain more by a flight, so they take the slack first.
std::vector<uint64_t> distribute_slack(const model::Program& program, std::vector<uint64_t> flight_counts,
                                       const std::vector<size_t>& candidates) {
  const uint64_t critical_flight_count = count_critical_flights(measure_paths(program, flight_counts));
  std::map<size_t, std::vector<size_t>, std::greater<>> size_classes;
  for (const size_t index : candidates) {
    size_classes[std::bit_width(program.nodes[index].shape.get_element_count())].push_back(index);
  }
  std::vector<uint64_t> added_counts(flight_counts.size());
  for (auto& [size_bits, indexes] : size_classes) {
    for (uint64_t round_index = 0; round_index < kLongGateFlightCount && !indexes.empty(); ++round_index) {
      for (const size_t index : indexes) {
        ++flight_counts[index];
      }
      const std::vector<PathLengths> paths = measure_paths(program, flight_counts);
      std::erase_if(indexes, [&](size_t index) {
        const bool is_too_long = paths[index].preceding + paths[index].remaining.value_or(0) > critical_flight_count;
        flight_counts[index] -= is_too_long ? 1 : 0;
        added_counts[index] += is_too_long ? 0 : 1;
        return is_too_long;
      });
    }
  }
  return added_counts;
}

// The weight of latency in an objective whose remainder is throughput. A pair's rate at the latency target depends on
// the slack that the flights leave for queueing, and its relative slope is about (service time / slack)^2. Scans that
// send little still wait for each other in proportion to their flights, but less so on a faster link.
uint64_t compute_latency_per_mille(uint64_t delay_ms, uint64_t service_ms, uint64_t target_ms, uint64_t mbit_s) {
  if (delay_ms >= target_ms) {
    return kMaxLatencyPerMille;
  }
  const uint64_t default_mbit_s = LinkProfile().bandwidth_mbit_s;
  const uint64_t wait_ms =
      std::max(delay_ms * default_mbit_s / std::max(mbit_s, default_mbit_s), std::min(service_ms, target_ms) * 9 / 4);
  const uint64_t slack_ms = target_ms - delay_ms;
  return std::min(kMaxLatencyPerMille, kPerMille * wait_ms * wait_ms / (wait_ms * wait_ms + 2 * slack_ms * slack_ms));
}

// The cost in online bits of something that takes cores or a dealer's link.
uint64_t scale_to_link(uint64_t default_link_cost, uint64_t mbit_s) {
  return default_link_cost * std::clamp(mbit_s, kMinWeighedMbitS, kMaxWeighedMbitS) / LinkProfile().bandwidth_mbit_s;
}

// The time for which one scan occupies a pair without dealers.
uint64_t estimate_service_ms(const model::Program& program, uint64_t ot_cost, uint64_t mbit_s) {
  uint64_t element_flight_count = 0;
  for (const model::Node& node : program.nodes) {
    element_flight_count += node.shape.get_element_count() * count_nominal_flights(node).in_gates;
  }
  const uint64_t bits = CostWeights{.ot = ot_cost}.weigh_usage(kTypicalFlightUsage) / kOnlineBitCost;
  return element_flight_count / 2000 * bits / std::max<uint64_t>(mbit_s, 1);
}

double weigh_gate(const std::shared_ptr<const OtGate>& gate) {
  return static_cast<double>(CostWeights().weigh_usage(gate->get_cost().get_usage())) / kOnlineBitCost;
}

}  // namespace

CostModel::CostModel(const model::Program& program, Mode mode, const LinkProfile& link)
    : critical_depths_(program.nodes.size()),
      flight_costs_(program.nodes.size()),
      long_flight_costs_(program.nodes.size()) {
  const uint64_t round_trip_ms = std::min(link.round_trip_ms, kMaxLinkProfile.round_trip_ms);
  const uint64_t mbit_s = std::min(link.bandwidth_mbit_s, kMaxLinkProfile.bandwidth_mbit_s);
  std::vector<uint64_t> flight_counts;
  flight_counts.reserve(program.nodes.size());
  for (const model::Node& node : program.nodes) {
    const NominalFlights flights = count_nominal_flights(node);
    flight_counts.push_back(flights.in_gates + flights.in_openings);
  }
  const std::vector<PathLengths> paths = measure_paths(program, flight_counts);
  const uint64_t flight_count = count_critical_flights(paths);
  const uint64_t ot_cost = kOtTrafficCost + scale_to_link(kOtTimeCost, mbit_s);
  // A dealer's bundles do not occupy the pair, so the flights alone set the weight.
  const bool has_dealer = mode == Mode::kDealer;
  const uint64_t latency_per_mille = compute_latency_per_mille(
      flight_count * round_trip_ms / 2, has_dealer ? 0 : estimate_service_ms(program, ot_cost, mbit_s),
      std::min(link.latency_target_ms, kMaxLinkProfile.latency_target_ms), has_dealer ? 0 : mbit_s);

  // Online bits cost both latency and throughput, bundles only throughput, and flights only latency.
  const uint64_t throughput_per_mille = kPerMille - latency_per_mille;
  weights_.ot = ot_cost * throughput_per_mille / kPerMille;
  weights_.dealer_bit =
      std::max(kMinDealerBitCost, scale_to_link(weights_.dealer_bit, mbit_s) * throughput_per_mille / kPerMille);
  // With a dealer both servers send in each flight, and without one they alternate.
  const uint64_t flight_bits = round_trip_ms * mbit_s * (has_dealer ? 1000 : 500);
  const uint64_t flight_cost = kOnlineBitCost * flight_bits * latency_per_mille / kPerMille;
  const uint64_t long_flight_cost =
      kOnlineBitCost * flight_bits * std::max(latency_per_mille, kMinLongLatencyPerMille) / kPerMille;

  // A flight is saved only if every critical gate at its depth saves it, so those share its cost. Any other gate may be
  // long for free, as far as its paths stay within the critical one even if that has only short gates.
  std::map<uint64_t, std::vector<size_t>> critical_gates;
  std::vector<size_t> gates_with_slack;
  for (size_t index = 0; index < paths.size(); ++index) {
    const NominalFlights flights = count_nominal_flights(program.nodes[index]);
    if (paths[index].remaining != flight_count - paths[index].preceding) {
      if (flights.has_long_form) {
        gates_with_slack.push_back(index);
      }
    } else if (flights.in_gates > 0) {
      critical_gates[paths[index].preceding].push_back(index);
      critical_depths_[index] = paths[index].preceding;
      flight_counts[index] -= flight_cost > 0 ? flights.in_gates / 3 : 0;
    }
  }
  max_long_flight_counts_ = distribute_slack(program, std::move(flight_counts), gates_with_slack);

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
      max_long_flight_counts_[index] = kLongGateFlightCount;
    }
  }
}

CostWeights CostModel::get_weights(model::TensorIndex node_index, size_t element_count) const {
  CostWeights weights = weights_;
  const size_t padded_count = count_blocks(element_count) * ring::kBlockElementCount;
  weights.flight = flight_costs_[node_index] / padded_count;
  weights.long_flight = long_flight_costs_[node_index] / padded_count;
  weights.max_long_flight_count = max_long_flight_counts_[node_index];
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
    return price / 2 * kOnlineBitCost / (kOnlineBitCost + weights.dealer_bit);
  };
  return {.ot = 0,
          .flight = scale_price(weights.flight),
          .long_flight = scale_price(weights.long_flight),
          .max_long_flight_count = weights.max_long_flight_count};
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
