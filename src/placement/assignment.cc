#include "placement/assignment.h"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

namespace twinfer::placement {
namespace {

// The finalizer of SplitMix64.
uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

struct PairUsage {
  const Pair* pair = nullptr;
  size_t domain_index = 0;
  size_t used_bytes = 0;

  int64_t get_free_bytes() const {
    return static_cast<int64_t>(pair->capacity_bytes) - static_cast<int64_t>(used_bytes);
  }
};

struct ModelReplicas {
  const Model* model = nullptr;
  std::vector<PairUsage*> candidates;  // The pairs without the model, by descending affinity.
  std::vector<size_t> counts_by_domain;
  std::set<PairId> pair_ids;
};

std::vector<PairUsage> create_usages(const std::vector<Pair>& pairs) {
  std::map<std::string_view, size_t> domain_indexes;
  std::vector<PairUsage> usages;
  for (const Pair& pair : pairs) {
    const size_t index = usages.size();
    usages.push_back({&pair, pair.failure_domain.empty()
                                 ? index
                                 : domain_indexes.emplace(pair.failure_domain, index).first->second});
  }
  return usages;
}

ModelReplicas create_replicas(const Model& model, std::vector<PairUsage>& usages) {
  std::map<std::pair<uint64_t, PairId>, PairUsage*, std::greater<>> ranking;
  for (PairUsage& usage : usages) {
    ranking[{compute_affinity(model.name, usage.pair->id), usage.pair->id}] = &usage;
  }
  ModelReplicas replicas{.model = &model, .counts_by_domain = std::vector<size_t>(usages.size())};
  for (const auto& [rank, usage] : ranking) {
    replicas.candidates.push_back(usage);
  }
  return replicas;
}

void add_replica(ModelReplicas& replicas, PairUsage& usage) {
  usage.used_bytes += std::max<size_t>(replicas.model->byte_count, 1);
  ++replicas.counts_by_domain[usage.domain_index];
  replicas.pair_ids.insert(usage.pair->id);
  std::erase(replicas.candidates, &usage);
}

// Null if the model has a pair, and fits on no other.
PairUsage* select_next_pair(const ModelReplicas& replicas) {
  if (replicas.candidates.empty()) {
    return nullptr;
  }
  const auto lacks_capacity = [&](const PairUsage* usage) {
    return usage->get_free_bytes() < static_cast<int64_t>(replicas.model->byte_count);
  };
  PairUsage* selected = std::ranges::min(replicas.candidates, {}, [&](const PairUsage* usage) {
    return std::pair(lacks_capacity(usage), replicas.counts_by_domain[usage->domain_index]);
  });
  if (!lacks_capacity(selected)) {
    return selected;
  }
  return replicas.pair_ids.empty() ? std::ranges::max(replicas.candidates, {}, &PairUsage::get_free_bytes) : nullptr;
}

// The last free capacity can be on the only pair of `replicas`. Moves another model's replica there, and returns the
// pair that it has left, or null. That model's pairs keep their number of failure domains.
PairUsage* move_other_replica(const ModelReplicas& replicas, std::vector<ModelReplicas>& all_replicas) {
  std::vector<PairUsage*> sources = replicas.candidates;
  std::ranges::stable_sort(sources, {},
                           [&](const PairUsage* usage) { return replicas.counts_by_domain[usage->domain_index]; });
  for (PairUsage* source : sources) {
    for (ModelReplicas& other : all_replicas) {
      const size_t byte_count = std::max<size_t>(other.model->byte_count, 1);
      if (!other.pair_ids.contains(source->pair->id) || source->get_free_bytes() + static_cast<int64_t>(byte_count) <
                                                            static_cast<int64_t>(replicas.model->byte_count)) {
        continue;
      }
      PairUsage* target = select_next_pair(other);
      if (target != nullptr &&
          (target->domain_index == source->domain_index || other.counts_by_domain[target->domain_index] == 0)) {
        add_replica(other, *target);
        source->used_bytes -= byte_count;
        --other.counts_by_domain[source->domain_index];
        other.pair_ids.erase(source->pair->id);
        other.candidates.push_back(source);
        return source;
      }
    }
  }
  return nullptr;
}

}  // namespace

uint64_t compute_affinity(std::string_view model_name, PairId pair_id) {
  uint64_t value = 0;
  for (const char character : model_name) {
    value = mix_bits(value + static_cast<uint8_t>(character));
  }
  return mix_bits(value + mix_bits(uint64_t{pair_id} + 1));
}

Assignment assign_models(std::vector<Model> models, std::vector<Pair> pairs) {
  std::ranges::sort(pairs, {}, &Pair::id);
  // Large models go first. Sizes within a power of two count as equal, so that a new version keeps its model's rank.
  std::ranges::sort(models, {}, [](const Model& model) {
    return std::tuple(std::countl_zero(model.byte_count), std::string_view(model.name));
  });
  std::vector<PairUsage> usages = create_usages(pairs);
  std::vector<ModelReplicas> all_replicas;
  all_replicas.reserve(models.size());
  Assignment assignment;
  for (const Model& model : models) {
    all_replicas.push_back(create_replicas(model, usages));
  }
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    for (ModelReplicas& replicas : all_replicas) {
      PairUsage* usage = select_next_pair(replicas);
      if (usage == nullptr && replicas.pair_ids.size() < kMinReplicaCount) {
        usage = move_other_replica(replicas, all_replicas);
      }
      if (usage != nullptr) {
        add_replica(replicas, *usage);
        has_grown = true;
      }
    }
  }
  std::ranges::sort(all_replicas, {}, [](const ModelReplicas& replicas) {
    return std::pair(replicas.model->byte_count, std::string_view(replicas.model->name));
  });
  for (PairUsage& usage : usages) {
    if (usage.used_bytes == 0 && !all_replicas.empty()) {
      add_replica(*std::ranges::min_element(all_replicas, {},
                                            [](const ModelReplicas& replicas) { return replicas.pair_ids.size(); }),
                  usage);
    }
  }
  for (ModelReplicas& replicas : all_replicas) {
    const auto is_overcommitted = [&](const PairUsage& usage) {
      return replicas.pair_ids.contains(usage.pair->id) && usage.get_free_bytes() < 0 &&
             usage.used_bytes > replicas.model->byte_count;
    };
    if (replicas.pair_ids.size() < std::min(kMinReplicaCount, pairs.size()) ||
        std::ranges::any_of(usages, is_overcommitted)) {
      assignment.unfitting_names.insert(replicas.model->name);
    }
    assignment.pair_ids[replicas.model->name] = std::move(replicas.pair_ids);
  }
  return assignment;
}

}  // namespace twinfer::placement
