#include "gateway/dicom/command_size_limiter.h"

#include <algorithm>
#include <utility>

namespace twinfer::gateway {
namespace {

constexpr uint8_t kDataPduType = 4;
constexpr uint8_t kCommandFlag = 1;
constexpr uint8_t kLastFragmentFlag = 2;
constexpr size_t kLengthBytes = 4;

size_t read_length(const uint8_t* bytes) { return size_t{bytes[0]} << 24 | bytes[1] << 16 | bytes[2] << 8 | bytes[3]; }

}  // namespace

bool CommandSizeLimiter::check_input(Bytes input) {
  while (is_valid_ && input.size() > remaining_value_bytes_) {
    header_[header_size_++] = input[remaining_value_bytes_];
    input = input.subspan(std::exchange(remaining_value_bytes_, 0) + 1);
    if (header_size_ == header_.size()) {
      header_size_ = 0;
      if (remaining_pdv_bytes_ == 0) {
        handle_pdu_header();
      } else {
        handle_pdv_header();
      }
    }
  }
  remaining_value_bytes_ -= std::min(remaining_value_bytes_, input.size());
  return is_valid_;
}

void CommandSizeLimiter::handle_pdu_header() {
  (header_[0] == kDataPduType ? remaining_pdv_bytes_ : remaining_value_bytes_) = read_length(&header_[2]);
}

void CommandSizeLimiter::handle_pdv_header() {
  const size_t pdv_bytes = kLengthBytes + read_length(header_.data());
  if (pdv_bytes < header_.size() || pdv_bytes > remaining_pdv_bytes_) {
    is_valid_ = false;
    return;
  }
  remaining_pdv_bytes_ -= pdv_bytes;
  remaining_value_bytes_ = pdv_bytes - header_.size();
  if (const uint8_t flags = header_.back(); (flags & kCommandFlag) != 0) {
    command_bytes_ += remaining_value_bytes_;
    is_valid_ = command_bytes_ <= kMaxCommandBytes;
    command_bytes_ = (flags & kLastFragmentFlag) != 0 ? 0 : command_bytes_;
  }
}

}  // namespace twinfer::gateway
