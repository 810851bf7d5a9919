// A request as the gateway stores and reports it.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/ids.h"
#include "model/contract.h"
#include "model/version.h"

namespace twinfer::gateway {

using WallTime = std::chrono::sys_time<std::chrono::microseconds>;

inline WallTime get_wall_time() { return std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now()); }

// The values of these enumerations are stored in the spool. A lower Priority value is served first.
enum class Priority : uint8_t { kUrgent = 0, kLive = 1, kBackfill = 2 };
enum class Interface : uint8_t { kUpload = 0, kInferenceProtocol = 1, kDicom = 2 };
enum class RequestState : uint8_t { kPending = 0, kSucceeded = 1, kFailed = 2 };

inline constexpr std::array kPriorities = {Priority::kUrgent, Priority::kLive, Priority::kBackfill};
template <typename T>
using ByPriority = std::array<T, kPriorities.size()>;

inline const char* get_name(Priority priority) { return std::array{"urgent", "live", "backfill"}.at(size_t(priority)); }
inline const char* get_name(Interface interface) {
  return std::array{"upload", "inference_protocol", "dicom"}.at(size_t(interface));
}
inline const char* get_name(RequestState state) {
  return std::array{"pending", "succeeded", "failed"}.at(size_t(state));
}

// Which reports come with an overlay. kWithFindings: those of a model with thresholds or heat maps.
enum class OverlayPolicy : uint8_t { kNever, kWithFindings, kAlways };

inline bool needs_overlay(OverlayPolicy policy, const model::Manifest& manifest) {
  const bool has_findings = model::has_thresholds(manifest) || model::has_heat_maps(manifest);
  return policy == OverlayPolicy::kAlways || (policy == OverlayPolicy::kWithFindings && has_findings);
}

// The name of [dicom.reports] among the destinations. Stored in the spool.
inline constexpr std::string_view kPacsDestination = "pacs";

// A destination that takes the results of a request's model.
struct DeliveryRoute {
  std::string destination{kPacsDestination};
  OverlayPolicy overlay_policy = OverlayPolicy::kAlways;
  // Otherwise it does not take this sender's images, and gets only the correction of a request that it was selected
  // for.
  bool is_selected = true;
};

// What the statistics know of a DICOM image. Empty for any other scan.
struct ScanSource {
  std::string device_name;  // Station Name and Manufacturer's Model Name.
  std::string view;         // A defined term of View Position, "other", or empty.
  std::optional<WallTime> acquisition_time;
};

// The state changes once, from kPending, and is reported only after it is durable.
struct RequestRecord {
  RequestId id;
  std::shared_ptr<const model::ModelVersion> version;
  Priority priority = Priority::kLive;  // An equal resend may raise it.
  Interface interface = Interface::kUpload;
  WallTime acceptance_time;
  // The time for which the request is retried before it fails. Time during which no gateway runs does not count.
  Duration timeout{};
  // The requests that this one corrects or retries, and the one that has corrected or retried it.
  std::vector<RequestId> superseded_ids;
  // The direct and indirect predecessors whose report may be the last one that a destination has received.
  std::vector<RequestId> sent_predecessor_ids;
  std::optional<RequestId> superseding_id;
  std::string input_checksum;  // See compute_input_checksum(). Empty in a record of spool format 1 or 2.
  // Equal for the requests of one patient, study and model, whose results share a series. Empty before spool format 5.
  std::string series_key;
  ScanSource source;
  std::optional<uint32_t> brightness_bin;  // See compute_brightness_bin(). Absent before spool format 5.

  RequestState state = RequestState::kPending;
  WallTime end_time;
  std::vector<int64_t> logits_fixed_point;  // With kSucceeded. See model::compute_prediction().
  bool is_out_of_range = false;             // With kSucceeded. The request then has no scores.
  bool is_range_unchecked = false;          // With kSucceeded. A release before 0.3.0 has stored the result.
  Error error{};                            // With kFailed.
  bool has_lost_success = false;            // It had succeeded before a restore made it pending again.
  // No server could name the active version at the acceptance. `version` has only decoded the input, and
  // is not reported. The dispatcher binds the request before its first attempt, unless it fails earlier.
  bool is_unbound = false;
};

// Accompanies the scores of a record with `is_range_unchecked`.
inline constexpr std::string_view kUncheckedRangeNotice =
    "An earlier release computed these scores, and did not check that the image is within the range that this model "
    "can evaluate.";

struct Acceptance {
  RequestRecord record;
  bool is_duplicate = false;
};

// Recognises a resend. The strings may identify a patient: the spool stores only keyed digests of them.
struct ResendIdentity {
  // Empty: the submission is always a new request. Otherwise an idempotency key, or an image in one patient's study.
  std::string key;
  // If not empty, other contents under `key` are a correction, as is the same input under `instance` with another
  // `key`. If empty, other contents under `key` are refused with kFailedPrecondition.
  std::string instance;
  // With `instance`: whatever the report copies from the image.
  std::string attributes;
  // With `instance`: the rotation and mirroring that the attributes select.
  uint32_t rendering = 0;
  // With `instance`: the order's identifiers and the issuers' entity IDs, which the report copies too.
  std::string order_attributes;
};

// The spool's event count and clock at the last commit that a gateway has seen.
struct SpoolPosition {
  uint64_t event_count = 0;
  uint64_t clock_us = 0;
};

// Tells a new correction from an earlier submission that was delayed in the gateway. See MessageOrder.
struct Receipt {
  // Above the time for which a running gateway does not see another's commits, and below any sender's timeout.
  static constexpr Duration kMaxAge = std::chrono::seconds(2);

  SpoolPosition position;  // When the head of the message had reached the gateway.
  // Whether the sender has stopped waiting for the response. Does not block, and may run on any thread.
  std::function<bool()> is_abandoned;
  uint64_t message_id = 0;  // Shared by the parts of one message, which apply in their order. 0: none.

  bool is_delayed(uint64_t clock_us) const {
    return std::chrono::microseconds(int64_t(clock_us - position.clock_us)) > kMaxAge;
  }
};

}  // namespace twinfer::gateway
