// The states of a request's report, and the only transitions between them.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

namespace twinfer::gateway {

enum class ReportState : uint8_t {
  kWaiting,  // For the outcome of its request.
  kQueued,   // Due, leased, or delayed after a refusal or a deferral.
  kHeld,     // Until an administrator or an equal resend releases it.
  // The final states. The values from kNotRequested on have the order of wire::ReportOutcome.
  kNotRequested,
  kDelivered,
  kDropped,
  kSuperseded,
  kWithdrawn,
  kCancelled
};

enum class ReportEvent : uint8_t { kEndRequest, kHold, kRelease, kDeliver, kDrop, kSupersede, kWithdraw, kCancel };

// The values are stored in the spool. A cause replaces only a lower one.
enum class HoldCause : int8_t {
  kPossibleReplay = -1,     // The image has arrived during a restore, so its correction may follow.
  kRestoredSpool = 1,       // The spool may lack a later correction.
  kPossibleCorrection = 2,  // Another version of the image has no report to replace this one, or a note rejects it.
  kLostOutcome = 3,     // A failure report, of a request that may have succeeded in the lost part of a restored spool.
  kCancelledImage = 4,  // A sender may have replayed an image whose earlier report was cancelled or dropped.
};

inline const char* get_name(HoldCause cause) {
  return cause == HoldCause::kRestoredSpool    ? "restored_spool"
         : cause == HoldCause::kPossibleReplay ? "possible_replay"
         : cause == HoldCause::kLostOutcome    ? "lost_outcome"
         : cause == HoldCause::kCancelledImage ? "cancelled_image"
                                               : "possible_correction";
}

inline bool is_undelivered(ReportState state) { return state <= ReportState::kHeld; }

// Absent if `event` has no effect in `state`. kEndRequest follows kRelease if the request has ended.
inline std::optional<ReportState> find_next_state(ReportState state, ReportEvent event) {
  using enum ReportState;
  constexpr std::nullopt_t kNone = std::nullopt;
  // clang-format off
  constexpr std::array<std::array<std::optional<ReportState>, 8>, 3> kTransitions = {{
      // kEndRequest kHold  kRelease  kDeliver    kDrop     kSupersede   kWithdraw   kCancel
      {kQueued,      kHeld, kNone,    kNone,      kDropped, kSuperseded, kWithdrawn, kCancelled},  // kWaiting
      {kNone,        kHeld, kNone,    kDelivered, kDropped, kSuperseded, kWithdrawn, kCancelled},  // kQueued
      {kNone,        kHeld, kWaiting, kNone,      kDropped, kSuperseded, kWithdrawn, kCancelled},  // kHeld
  }};
  // clang-format on
  return is_undelivered(state) ? kTransitions.at(size_t(state)).at(size_t(event)) : kNone;
}

}  // namespace twinfer::gateway
