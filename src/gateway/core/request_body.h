// The buffer of an HTTP upload or a DICOM instance.
#pragma once

#include <optional>
#include <string_view>

#include "base/buffer.h"
#include "gateway/core/resource_quota.h"

namespace twinfer::gateway {

// A request's body, counted in a quota until it is released.
class RequestBody {
 public:
  // Stays empty.
  RequestBody() = default;
  // `expected_byte_count` is a hint that saves copies. Memory is allocated in proportion to the data that has arrived.
  RequestBody(ResourceQuota& quota, Claimant claimant, size_t expected_byte_count)
      : quota_(&quota), claimant_(std::move(claimant)), expected_byte_count_(expected_byte_count) {}

  std::string_view get_contents() const;
  // Returns false, and appends nothing, if the quota refuses `data`.
  [[nodiscard]] bool append_data(std::string_view data);
  // Restricts get_contents() to `part`, which lies within it.
  void select_part(std::string_view part) { selected_part_ = part; }
  // Wipes and frees the contents.
  void release_contents();

 private:
  ResourceQuota* quota_ = nullptr;
  Claimant claimant_;
  std::optional<ResourceQuota::Reservation> reservation_;
  Buffer buffer_;  // The buffer cache saves a page fault per 4 KiB. See journal/gateway-http.md.
  size_t byte_count_ = 0;
  size_t expected_byte_count_ = 0;
  std::optional<std::string_view> selected_part_;
};

}  // namespace twinfer::gateway
