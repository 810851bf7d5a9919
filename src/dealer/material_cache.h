// What many bundles have in common: the plan of a model version and the expanded weight mask.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/event_loop.h"
#include "base/ids.h"
#include "protocol/bundle.h"

namespace twinfer::dealer {

struct MaterialKey {
  ModelVersionId version_id;
  std::array<StoredSeed, 2> weight_mask_seeds;  // By party.
  protocol::WeightUse weight_mask_use = protocol::WeightUse::kRepeated;
  std::string plan_digest;  // That the servers derived.
};

// False if a dealer with `memory_limit_bytes` cannot hold the plan and one of its weight masks.
bool fits_dealer_memory(const protocol::Plan& plan, size_t memory_limit_bytes);

// Thread-safe. Concurrent loads of one weight mask expand it once.
class MaterialCache {
 public:
  // Weight masks get half of the dealer's memory limit. The plans get what one plan may take, and what the masks leave.
  explicit MaterialCache(size_t memory_limit_bytes);

  // Null unless it is cached.
  std::shared_ptr<const protocol::Plan> find_plan(ModelVersionId version_id, const LinkProfile& link);
  // Checks `description` against `version_id`, and caches the plan. It can take seconds, and the memory limit has room
  // for one call at a time.
  Status build_plan(ModelVersionId version_id, const LinkProfile& link, const std::string& description);
  // Checks `plan` against the key's digest.
  Result<std::shared_ptr<const protocol::DealerWeightMask>> load_mask(const MaterialKey& key,
                                                                      const protocol::Plan& plan, TimePoint time);
  // Erases the weight masks whose last use was before `time`.
  void erase_unused_masks(TimePoint time);
  // The next load of its key expands it again.
  void erase_mask(const MaterialKey& key);
  // Of the weight masks.
  size_t get_byte_count() const;
  std::map<ModelVersionId, model::Digest> get_plan_digests() const;

 private:
  struct MaskEntry {
    MaterialKey key;
    size_t byte_count = 0;
    TimePoint last_use_time;
    std::once_flag expansion;
    std::shared_ptr<const protocol::DealerWeightMask> weight_mask;
  };

  std::shared_ptr<MaskEntry> find_or_add_mask(const MaterialKey& key, size_t byte_count, TimePoint time);
  void erase_oldest_mask();
  void evict_plans();

  const size_t max_byte_count_;
  const size_t max_plan_bytes_;
  mutable std::mutex mutex_;
  // The most recently used entries are first.
  std::list<std::pair<ModelVersionId, std::shared_ptr<const protocol::Plan>>> plans_;
  std::list<std::shared_ptr<MaskEntry>> masks_;
  size_t byte_count_ = 0;
};

}  // namespace twinfer::dealer
