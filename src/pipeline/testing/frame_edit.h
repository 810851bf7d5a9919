// Changes a frame as a deviating sender would.
#pragma once

#include <algorithm>

#include "pipeline/frame.h"
#include "ring/elementwise.h"

namespace twinfer::pipeline::testing {

// Calls `edit`, which may change `payload`. If `header` starts with a frame's, its checksum follows the change.
template <typename Header, typename Edit>
void edit_frame_payload(Header& header, Bytes payload, const Edit& edit) {
  const uint64_t original_checksum = ring::compute_array_checksum(payload);
  edit();
  Result<FrameHeader> frame = parse_frame_header(
      Bytes(reinterpret_cast<const uint8_t*>(header.data()), std::min(header.size(), kFrameHeaderBytes)));
  if (frame.is_ok()) {
    frame->checksum += ring::compute_array_checksum(payload) - original_checksum;
    std::ranges::copy(encode_frame_header(*frame), header.begin());
  }
}

}  // namespace twinfer::pipeline::testing
