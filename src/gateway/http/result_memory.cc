#include "gateway/http/result_memory.h"

namespace twinfer::gateway {
namespace {

// The logits, the prediction, two JSON values and their text.
constexpr size_t kFormattingBytesPerElement = 100;
// All threads together take little for such results, so they never wait behind a mask.
constexpr size_t kMaxUnreservedElementCount = size_t{1} << 13;

}  // namespace

size_t ResultMemory::estimate_bytes(const RequestRecord& record) {
  const size_t element_count = model::get_output_element_count(record.version->manifest.program);
  const bool is_large = record.state == RequestState::kSucceeded && element_count > kMaxUnreservedElementCount;
  return is_large ? element_count * kFormattingBytesPerElement : 0;
}

ResultMemory::Reservation ResultMemory::wait_for_reservation(size_t byte_count) {
  std::unique_lock lock(mutex_);
  if (byte_count > 0) {
    const uint64_t arrival_index = arrival_count_++;
    changed_.wait(lock, [&] { return grant_count_ == arrival_index && has_room(byte_count); });
    ++grant_count_;
    changed_.notify_all();
  }
  return add_reservation(byte_count);
}

ResultMemory::Reservation ResultMemory::try_reserve(size_t byte_count) {
  const std::lock_guard lock(mutex_);
  return byte_count == 0 || (grant_count_ == arrival_count_ && has_room(byte_count)) ? add_reservation(byte_count)
                                                                                     : nullptr;
}

ResultMemory::Reservation ResultMemory::add_reservation(size_t byte_count) {
  used_bytes_ += byte_count;
  return {this, [this, byte_count](void*) {
            const std::lock_guard lock(mutex_);
            used_bytes_ -= byte_count;
            changed_.notify_all();
          }};
}

}  // namespace twinfer::gateway
