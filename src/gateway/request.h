// A request as the gateway stores and reports it.
#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/ids.h"
#include "model/version.h"

namespace twinfer::gateway {

using WallTime = std::chrono::sys_time<std::chrono::microseconds>;

inline WallTime get_wall_time() { return std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now()); }

// The values of these enumerations are stored in the spool.
enum class Priority : uint8_t { kLive = 0, kBackfill = 1 };
enum class Interface : uint8_t { kUpload = 0, kInferenceProtocol = 1, kDicom = 2 };
enum class RequestState : uint8_t { kPending = 0, kSucceeded = 1, kFailed = 2 };

inline const char* get_name(Priority priority) { return std::array{"live", "backfill"}.at(size_t(priority)); }
inline const char* get_name(Interface interface) {
  return std::array{"upload", "inference_protocol", "dicom"}.at(size_t(interface));
}
inline const char* get_name(RequestState state) {
  return std::array{"pending", "succeeded", "failed"}.at(size_t(state));
}

// The state changes once, from kPending, and is reported only after it is durable.
struct RequestRecord {
  RequestId id;
  std::shared_ptr<const model::ModelVersion> version;
  Priority priority = Priority::kLive;
  Interface interface = Interface::kUpload;
  WallTime acceptance_time;
  // The time for which the request is retried before it fails. It starts again when the gateway restarts.
  Duration timeout{};

  RequestState state = RequestState::kPending;
  WallTime end_time;
  std::vector<int64_t> logits_fixed_point;  // With kSucceeded. See model::compute_prediction().
  Error error{};                            // With kFailed.
};

struct UndeliveredResult {
  // Increases with the order in which requests end, also across restarts.
  uint64_t sequence_number = 0;
  RequestRecord record;
  // May hold patient identifiers: never log or display it.
  std::string delivery_context;
};

}  // namespace twinfer::gateway
