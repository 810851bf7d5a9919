// Storage for shares, correlated randomness and message payloads.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>
#include <utility>

namespace twinfer {

using Bytes = std::span<const uint8_t>;
using MutableBytes = std::span<uint8_t>;

namespace internal {
void* allocate_secret(size_t byte_count);
void wipe_and_free(void* data, size_t byte_count);
}  // namespace internal

// A fixed-size array that is move-only, 64-byte aligned, uninitialized at construction and wiped at destruction.
template <typename T>
class SecretArray {
  static_assert(std::is_trivial_v<T>);

 public:
  SecretArray() = default;
  explicit SecretArray(size_t size)
      : data_(static_cast<T*>(internal::allocate_secret(size * sizeof(T)))), size_(size) {}
  SecretArray(SecretArray&& other) noexcept
      : data_(std::exchange(other.data_, nullptr)), size_(std::exchange(other.size_, 0)) {}
  SecretArray& operator=(SecretArray&& other) noexcept {
    SecretArray previous(std::move(other));
    std::swap(data_, previous.data_);
    std::swap(size_, previous.size_);
    return *this;
  }
  ~SecretArray() { internal::wipe_and_free(data_, size_ * sizeof(T)); }

  static SecretArray copy_from(std::span<const T> values) {
    SecretArray array(values.size());
    std::copy(values.begin(), values.end(), array.begin());
    return array;
  }
  static SecretArray create_zeroed(size_t size) {
    SecretArray array(size);
    std::fill(array.begin(), array.end(), T{});
    return array;
  }

  // The standard container interface, so that an array converts to std::span.
  T* data() { return data_; }
  const T* data() const { return data_; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  T* begin() { return data_; }
  T* end() { return data_ + size_; }
  const T* begin() const { return data_; }
  const T* end() const { return data_ + size_; }
  T& operator[](size_t index) { return data_[index]; }
  const T& operator[](size_t index) const { return data_[index]; }

 private:
  T* data_ = nullptr;
  size_t size_ = 0;
};

using Buffer = SecretArray<uint8_t>;
using RingArray = SecretArray<uint32_t>;

}  // namespace twinfer
