// Which pairs keep which models loaded and prefilled: rendezvous hashing with bounded loads.
//
// Every server stores every share, and any pair can serve any model after loading it. So two leaders with different
// inputs, and thus different assignments, cost time and never a result.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace twinfer::placement {

using PairId = uint32_t;

// With fewer, the loss of one pair makes a model's next scan wait for a weight mask.
inline constexpr size_t kMinReplicaCount = 2;

struct Pair {
  PairId id = 0;
  std::string failure_domain;  // Empty if the pair shares none with another.
  size_t capacity_bytes = 0;   // For the placed models.

  bool operator==(const Pair&) const = default;
};

struct Model {
  std::string name;
  size_t byte_count = 0;  // What it takes of each of its pairs' capacity.

  bool operator==(const Model&) const = default;
};

struct Assignment {
  std::map<std::string, std::set<PairId>> pair_ids;  // By model name.
  // The models that share a pair beyond its capacity, or have fewer than kMinReplicaCount pairs although more exist.
  std::set<std::string> unfitting_names;
};

// The model prefers the pairs with higher values. The value is part of the client protocol.
uint64_t compute_affinity(std::string_view model_name, PairId pair_id);

// In each round, each model gets one more pair with free capacity, in the failure domain in which it has the fewest.
// To get its second pair, a model may move another one's replica.
// The rounds end when no model fits anywhere, so models that fit together are on all pairs. A model that fits nowhere
// goes to the pair with the most free capacity, and a pair on which none fits takes the one with the fewest pairs. The
// order of the inputs has no effect.
Assignment assign_models(std::vector<Model> models, std::vector<Pair> pairs);

}  // namespace twinfer::placement
