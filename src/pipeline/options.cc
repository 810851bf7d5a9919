#include "pipeline/options.h"

#include "pipeline/frame.h"

namespace twinfer::pipeline {

Status validate_options(const Options& options) {
  if (options.tile_element_count == 0) {
    return make_error(ErrorCode::kInvalidArgument, "tile_element_count is 0, expected at least 1");
  }
  if (options.tile_message_bytes > kMaxFramePayloadBytes) {
    return make_error(ErrorCode::kInvalidArgument, "tile_message_bytes is {}, expected at most {}",
                      options.tile_message_bytes, kMaxFramePayloadBytes);
  }
  if (options.scan_credit_percent < 100) {
    return make_error(ErrorCode::kInvalidArgument, "scan_credit_percent is {}, expected at least 100",
                      options.scan_credit_percent);
  }
  return {};
}

std::string format_options(const Options& options) {
  return fmt::format(
      "early_send={} tiling={} interleaving={} tile_element_count={} tile_message_bytes={} "
      "scan_credit_percent={} weight_credit_bytes={}",
      options.early_send, options.tiling, options.interleaving, options.tile_element_count, options.tile_message_bytes,
      options.scan_credit_percent, options.weight_credit_bytes);
}

}  // namespace twinfer::pipeline
