#include "gateway/request_body.h"

#include <cstring>

namespace twinfer::gateway {

size_t RequestBody::append_data(std::string_view data) {
  contents_.append(data);
  return buffered_bytes_ += data.size();
}

void RequestBody::release_contents() {
  buffered_bytes_ -= contents_.size();
  explicit_bzero(contents_.data(), contents_.size());
  std::string().swap(contents_);
  selected_part_.reset();
}

}  // namespace twinfer::gateway
