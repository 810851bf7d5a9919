#include "dealer/material_cache.h"

#include <openssl/crypto.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "model/version.h"
#include "protocol/plan_memory.h"

namespace twinfer::dealer {
namespace {

bool are_keys_equal(const MaterialKey& left, const MaterialKey& right) {
  return left.version_id == right.version_id &&
         CRYPTO_memcmp(&left.weight_mask_seeds, &right.weight_mask_seeds, sizeof(left.weight_mask_seeds)) == 0;
}

size_t get_max_mask_bytes(size_t memory_limit_bytes) { return memory_limit_bytes / 2; }

}  // namespace

bool fits_dealer_memory(const protocol::Plan& plan, size_t memory_limit_bytes) {
  return plan.weights_memory_bytes <= get_max_mask_bytes(memory_limit_bytes) &&
         plan.peak_memory_bytes <= protocol::get_max_plan_bytes(memory_limit_bytes);
}

MaterialCache::MaterialCache(size_t memory_limit_bytes)
    : max_byte_count_(get_max_mask_bytes(memory_limit_bytes)),
      max_plan_bytes_(protocol::get_max_plan_bytes(memory_limit_bytes)) {}

Result<std::shared_ptr<const protocol::DealerWeightMask>> MaterialCache::load_mask(const MaterialKey& key,
                                                                                   const protocol::Plan& plan,
                                                                                   TimePoint time) {
  if (key.plan_digest != model::view_as_text(plan.digest)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the builds of the dealer and of the servers derive different plans for version {}",
                      key.version_id.to_hex());
  }
  if (plan.weights_memory_bytes > max_byte_count_) {
    return make_error(ErrorCode::kResourceExhausted,
                      "a weight mask of version {} takes {} bytes, above the {} bytes that the dealer's memory limit "
                      "leaves for weight masks",
                      key.version_id.to_hex(), plan.weights_memory_bytes, max_byte_count_);
  }
  const std::shared_ptr<MaskEntry> entry = key.weight_mask_use == protocol::WeightUse::kOnce
                                               ? std::make_shared<MaskEntry>()
                                               : find_or_add_mask(key, plan.weights_memory_bytes, time);
  std::call_once(entry->expansion, [&] {
    entry->weight_mask = std::make_shared<const protocol::DealerWeightMask>(
        plan, key.weight_mask_seeds[0], key.weight_mask_seeds[1], key.weight_mask_use);
  });
  return entry->weight_mask;
}

void MaterialCache::erase_unused_masks(TimePoint time) {
  const std::lock_guard lock(mutex_);
  while (!masks_.empty() && masks_.back()->last_use_time < time) {
    erase_oldest_mask();
  }
}

void MaterialCache::erase_mask(const MaterialKey& key) {
  const std::lock_guard lock(mutex_);
  const auto position =
      std::ranges::find_if(masks_, [&](const auto& entry) { return are_keys_equal(entry->key, key); });
  if (position != masks_.end()) {
    masks_.splice(masks_.end(), masks_, position);
    erase_oldest_mask();
  }
}

size_t MaterialCache::get_byte_count() const {
  const std::lock_guard lock(mutex_);
  return byte_count_;
}

std::map<ModelVersionId, model::Digest> MaterialCache::get_plan_digests() const {
  const std::lock_guard lock(mutex_);
  std::map<ModelVersionId, model::Digest> digests;
  for (const auto& [version_id, plan] : plans_) {
    digests.emplace(version_id, plan->digest);
  }
  return digests;
}

std::shared_ptr<const protocol::Plan> MaterialCache::find_plan(ModelVersionId version_id, const LinkProfile& link) {
  const std::lock_guard lock(mutex_);
  const auto position = std::ranges::find_if(
      plans_, [&](const auto& entry) { return entry.first == version_id && entry.second->link == link; });
  if (position == plans_.end()) {
    return nullptr;
  }
  plans_.splice(plans_.begin(), plans_, position);
  return position->second;
}

Status MaterialCache::build_plan(ModelVersionId version_id, const LinkProfile& link, const std::string& description) {
  TWINFER_ASSIGN_OR_RETURN(const auto version, model::parse_version(description, version_id));
  TWINFER_ASSIGN_OR_RETURN(
      auto plan, protocol::create_plan(version->manifest.program, protocol::Mode::kDealer, max_plan_bytes_, link));
  const std::lock_guard lock(mutex_);
  plans_.emplace_front(version_id, std::move(plan));
  evict_plans();
  return {};
}

void MaterialCache::evict_plans() {
  size_t plan_bytes = 0;
  plans_.remove_if([&](const auto& entry) {
    plan_bytes += entry.second->memory_bytes;
    const bool is_evicted = plan_bytes > max_plan_bytes_ + max_byte_count_ - byte_count_;
    if (is_evicted &&
        std::ranges::any_of(masks_, [&](const auto& mask) { return mask->key.version_id == entry.first; })) {
      spdlog::warn("memory_limit_mib does not hold the plans of all versions in use; evicting that of version {}",
                   entry.first.to_hex());
    }
    return is_evicted;
  });
}

std::shared_ptr<MaterialCache::MaskEntry> MaterialCache::find_or_add_mask(const MaterialKey& key, size_t byte_count,
                                                                          TimePoint time) {
  const std::lock_guard lock(mutex_);
  const auto position =
      std::ranges::find_if(masks_, [&](const auto& entry) { return are_keys_equal(entry->key, key); });
  if (position != masks_.end()) {
    masks_.splice(masks_.begin(), masks_, position);
  } else {
    while (byte_count_ + byte_count > max_byte_count_) {
      erase_oldest_mask();
    }
    masks_.push_front(std::make_shared<MaskEntry>());
    masks_.front()->key = key;
    masks_.front()->byte_count = byte_count;
    byte_count_ += byte_count;
    evict_plans();
  }
  masks_.front()->last_use_time = time;
  return masks_.front();
}

void MaterialCache::erase_oldest_mask() {
  byte_count_ -= masks_.back()->byte_count;
  masks_.pop_back();
}

}  // namespace twinfer::dealer
