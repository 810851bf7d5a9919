#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"

namespace twinfer::pipeline {

// Both servers of a pair must use equal options. No option changes a result.
struct Options {
  // Weight masks travel, and stages that do not depend on the scan run, ahead of the layer that needs them.
  bool early_send = true;
  // A tile waits only for the tiles that it reads, and its message leaves before the rest of its stage is computed.
  bool tiling = true;
  // Several batches compute at once.
  bool interleaving = true;
  // Rounded up to whole blocks.
  uint32_t tile_element_count = 32768;
  // A scan's tile is also cut to whole blocks whose widest message has at most this size. Smaller tiles keep both
  // directions of the link busy during a gate, and cost more tasks. At most kMaxFramePayloadBytes.
  uint32_t tile_message_bytes = uint32_t{128} << 10;
  // A scan's credit window, relative to the smallest window that cannot deadlock. At least 100.
  uint32_t scan_credit_percent = 300;
  // The credit window of a weight mask or a job. Raised to the smallest window that cannot deadlock.
  uint32_t weight_credit_bytes = uint32_t{8} << 20;

  bool operator==(const Options&) const = default;
};

Status validate_options(const Options& options);

// Equal for equal options only. For the handshake and its error message.
std::string format_options(const Options& options);

}  // namespace twinfer::pipeline
