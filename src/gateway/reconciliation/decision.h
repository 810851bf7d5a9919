// Decides what an event does to the stored requests that it concerns. Pure: it reads no clock and no database.
//
// Every rule compares UIDs, identifiers or digests for equality. Whose image an image is, the PACS decides before each
// report, so no rule here estimates that. See journal/gateway-decisions.md, and docs/reference/corrections.md.
#pragma once

#include <map>
#include <set>
#include <variant>

#include "gateway/reconciliation/report_state.h"
#include "gateway/reconciliation/resend_key.h"

namespace twinfer::gateway {

// The cause of the exclusion of a note that rejects images of its study as another patient's. Stored in the spool.
inline constexpr std::string_view kRejectionNoteCause =
    "the instance is a rejection note, which holds its study's reports";

struct RelatedRecord {
  std::string id;
  uint64_t event_number = 0;                   // Of its acceptance.
  std::optional<wire::SpooledRequest> stored;  // Absent if it is damaged.
  std::string model_name;                      // Empty if its version is damaged.
  ReportState report_state = ReportState::kNotRequested;
  std::optional<HoldCause> hold_cause;
  // Its undelivered report is damaged, or a correction that a restore has lost may have replaced its delivered one.
  bool is_report_lost = false;
  bool is_restored = false;  // It comes from a restored copy of the spool.
};

// Empty without an overlay. A preview also shows the pixels outside the input.
struct PreviewDigests {
  std::string sample_digest;
  std::function<std::string()> compute_jpeg_ls_digest;  // Slow, and only for a request of a release up to 0.2.1.
};

// An image under one version's preprocessing. Inputs are comparable only under one version.
struct InputSummary {
  std::string input_digest;  // Empty if the image cannot be decoded for that version.
  PreviewDigests preview;
  bool is_ineligible = false;
  bool is_filtered = false;  // Only the site's filter makes it ineligible.
};

// The order of a message relative to the stored events.
struct MessageOrder {
  uint64_t message_id = 0;
  // The events above this number may be later than the message. Absent: the message is later than all.
  std::optional<uint64_t> receipt_number;
  bool is_abandoned = false;

  // A sender that gets no response sends its message elsewhere, and may then correct or erase the image. So a delayed
  // or abandoned message must undo no event of another message that has followed its receipt.
  bool may_precede(uint64_t event_number, uint64_t event_message_id) const {
    return receipt_number && event_number > *receipt_number && (message_id == 0 || event_message_id != message_id);
  }
};
MessageOrder get_message_order(const std::optional<Receipt>& receipt, uint64_t clock_us);

// One model's view of an image or a tensor. Its related records have no successor, and have its key or instance.
struct ImageEvent {
  ResendKey key;
  wire::ImageIdentifiers identifiers;
  std::map<std::string, InputSummary> inputs;  // By version id.
  MessageOrder order;
  Status change_order;  // An error if an erasure, a cancellation, a drop or a rejection note may be later.
};

// An image that can be evaluated.
struct SubmissionEvent : ImageEvent {
  Priority priority = Priority::kLive;
  bool needs_report = false;
  bool is_rejected = false;  // A rejection note holds its report.
  // During a restore, a sender may replay an image before its correction: kPossibleReplay, or kCancelledImage if an
  // earlier report of it was cancelled.
  std::optional<HoldCause> replay_cause;
  bool may_precede_refusal = false;    // A refused version of the image may be later.
  std::set<std::string> destinations;  // With `needs_report`. An equal request must have a report for each.
};

// An image that gets no request. It has no report of its own, but it may show that another one is outdated.
struct RefusalEvent : ImageEvent {
  bool is_erased = false;  // It then leaves no exclusion that would explain a withdrawal.
};

// Its related records are those of its study.
struct RejectionNoteEvent {};

// Its related record has the tombstone's id.
struct TombstoneEvent {
  wire::Tombstone tombstone;
  // It also applies after a later resend: its command is running, or it is an erasure that refuses the resend.
  bool is_final = false;
};

// The spool is an older copy. Every record with an undelivered report is related.
struct RestoreEvent {};

// An administrator releases the held reports with a cause up to `max_cause`.
struct ReleaseEvent {
  HoldCause max_cause = HoldCause::kCancelledImage;
  std::set<std::string> cancelled_image_ids;  // The records that stay held, with kCancelledImage.
};

// `spool move` brings a request or an exclusion into a spool. Two spools share no clock, so either version of an image
// may be the later one. The related records are the other spool's for the same instance, or for a note's study.
struct MoveEvent {
  std::variant<RelatedRecord, wire::Exclusion> moved;
};

using Event = std::variant<SubmissionEvent, RefusalEvent, RejectionNoteEvent, TombstoneEvent, RestoreEvent,
                           ReleaseEvent, MoveEvent>;

enum class ActionKind : uint8_t {
  kConfirm,  // The submission equals the record.
  kRaisePriority,
  kRelease,
  kHold,
  kWithdraw,
  kSupersede,
  kDrop,
  kCancel,
  kErase
};

struct Action {
  size_t record_index = 0;
  ActionKind kind = ActionKind::kConfirm;
  HoldCause hold_cause = HoldCause::kPossibleCorrection;  // With kHold.

  bool operator==(const Action&) const = default;
};

struct Decision {
  Status status;  // After an error, the other fields are empty.
  std::vector<Action> actions;
  std::optional<size_t> equal_index;  // Of the record that a submission repeats. Absent: it is a new request.
  // Of the submission's or the move's request.
  Priority priority = Priority::kLive;
  std::optional<HoldCause> hold_cause;
  std::vector<size_t>
      outdated_indexes;  // Of the records whose image a refused one corrects, whatever their reports' state.
};

Decision decide_actions(const Event& event, std::span<const RelatedRecord> records);

// Whether `exclusion` has a refused version of `image`, so that a request of `model_name` for it may be outdated.
bool may_correct_image(const wire::Exclusion& exclusion, const wire::ImageIdentifiers& image,
                       std::string_view model_name);
// Of the exclusion's last images.
std::set<std::string> list_excluded_uids(const wire::Exclusion& exclusion);
// It only tests values for equality and emptiness, so it also compares their keyed digests.
bool has_other_patient(const wire::ImageIdentifiers& first, const wire::ImageIdentifiers& second);

}  // namespace twinfer::gateway
