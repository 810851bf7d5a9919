#include "gateway/core/request_body.h"

#include <algorithm>

namespace twinfer::gateway {
namespace {

constexpr size_t kMaxInitialCapacityBytes = size_t{2} << 20;
constexpr size_t kMaxGrowthFactor = 8;

}  // namespace

std::string_view RequestBody::get_contents() const {
  // simdjson passes the pointer to memcpy(), which does not allow a null pointer even for 0 bytes.
  const char* data = buffer_.empty() ? "" : reinterpret_cast<const char*>(buffer_.data());
  return selected_part_.value_or(std::string_view(data, byte_count_));
}

bool RequestBody::append_data(std::string_view data) {
  if (!reservation_) {
    reservation_ = quota_->try_reserve(claimant_, 0);
  }
  if (!reservation_ || !reservation_->try_grow(data.size())) {
    return false;
  }
  if (const size_t required_bytes = byte_count_ + data.size(); required_bytes > buffer_.size()) {
    const size_t hinted_bytes =
        std::min(expected_byte_count_, std::max(kMaxInitialCapacityBytes, kMaxGrowthFactor * required_bytes));
    Buffer larger_buffer(hinted_bytes >= required_bytes ? hinted_bytes : 2 * required_bytes);
    std::copy_n(buffer_.data(), byte_count_, larger_buffer.data());
    buffer_ = std::move(larger_buffer);
  }
  byte_count_ += data.copy(reinterpret_cast<char*>(buffer_.data()) + byte_count_, data.size());
  return true;
}

void RequestBody::release_contents() {
  byte_count_ = 0;
  buffer_ = Buffer();
  reservation_.reset();
  selected_part_.reset();
}

}  // namespace twinfer::gateway
