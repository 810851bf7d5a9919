// The buffer of an HTTP upload or a DICOM instance.
#pragma once

#include <atomic>
#include <optional>
#include <string_view>

#include "base/buffer.h"

namespace twinfer::gateway {

// A request's body, counted in `buffered_bytes` until it is released.
class RequestBody {
 public:
  explicit RequestBody(std::atomic<size_t>& buffered_bytes) : buffered_bytes_(buffered_bytes) {}
  RequestBody(const RequestBody&) = delete;
  RequestBody& operator=(const RequestBody&) = delete;
  ~RequestBody() { release_contents(); }

  std::string_view get_contents() const;
  // A hint that saves copies. Memory is allocated only in proportion to the data that has arrived.
  void set_expected_size(size_t byte_count) { expected_byte_count_ = byte_count; }
  // Returns the bytes that all bodies now hold.
  size_t append_data(std::string_view data);
  // Restricts get_contents() to `part`, which lies within it.
  void select_part(std::string_view part) { selected_part_ = part; }
  // Wipes and frees the contents. A handler calls this before a long wait.
  void release_contents();

 private:
  std::atomic<size_t>& buffered_bytes_;
  Buffer buffer_;  // The buffer cache saves a page fault per 4 KiB. See journal/gateway-http.md.
  size_t byte_count_ = 0;
  size_t expected_byte_count_ = 0;
  std::optional<std::string_view> selected_part_;
};

}  // namespace twinfer::gateway
