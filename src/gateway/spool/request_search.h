// Finds, cancels and erases the requests of one patient or study. See docs/reference/patients.md.
//
// Each function runs in short transactions, so that other scans are not delayed. After an error, repeat the search.
#pragma once

#include "gateway/spool/identifier_index.h"
#include "gateway/spool/report_queue.h"

namespace twinfer::gateway {

struct RequestSelector {
  IdentifierKind kind = IdentifierKind::kPatientId;
  std::string value;                  // With kRequestId, the id's bytes.
  std::optional<std::string> issuer;  // Of the patient ID. Absent: any.
};

struct FoundRequest {
  RequestId id;
  bool is_damaged = false;      // `stored` is then empty.
  wire::SpooledRequest stored;  // Without its logits.
  std::string model_name;
  bool is_leased = false;
  UndeliveredReports reports;
  uint64_t event_number = 0;  // Of its acceptance.
  bool is_selected = false;   // The selector matches it. Any other request may be that of another patient.
  // Not selected itself, but withdrawn by the image of a matching exclusion, or superseded by such a request.
  bool is_corrected_by_exclusion = false;

  // See RecheckedRequest.
  bool is_restored = false;
  bool is_rejected = false;
  std::shared_ptr<const model::ModelVersion> version;

  bool is_pending() const { return !is_damaged && RequestState(stored.state()) == RequestState::kPending; }
};

struct SearchResult {
  std::optional<RequestSelector> selector;
  // Oldest first. Unless a request id is selected, also those that they supersede, which may name a wrong patient.
  std::vector<FoundRequest> requests;
  std::map<std::string, wire::Exclusion> exclusions;  // By id.
  // Otherwise they are those of a selected request's image, and an erasure does not refuse their other images.
  bool are_exclusions_selected = true;
  bool has_unindexed_requests = false;                // The spool has some from an earlier format.
  std::map<std::string, std::string> report_outages;  // By destination.
  uint64_t clock_us = 0;                              // Of the search.
  // The ERASED_SELECTION of each searched form, which an erasure adds. Empty if a request id is selected.
  std::vector<wire::Tombstone> selection_tombstones;
  // Other patients' requests with a match's study, SOP instance UID or input. Those may be the right patients, so they
  // are kept.
  std::set<RequestId> kept_copy_ids;
  std::vector<RequestId> orphaned_ids;  // Set for an erasure: the other requests with RecheckMark::kOrphaned.
  // `orphaned_ids` reflects the PACS's corrections that are older than this. Absent: no age is known.
  std::optional<Duration> orphaned_ids_age;

  std::vector<RequestId> list_request_ids() const;
  // kFailedPrecondition if the matches belong to several patients.
  Status check_single_patient() const;
  // kUnavailable if the command is delayed, and a match was accepted or sent again after its receipt.
  Status check_command_order(const Receipt& receipt) const;
};

Result<SearchResult> find_requests(SpoolDatabase& database, const RequestSelector& selector);
// Moves `ids` from the kept copies to the matches, with the requests that they supersede.
Status add_former_versions(SpoolDatabase& database, std::span<const RequestId> ids, SearchResult& matches);
// Precedes a cancellation or an erasure, which also concerns the scans that are still being received.
Status record_selector_change(SpoolDatabase& database, const RequestSelector& selector);
// The next two add tombstones: see TombstoneStore::add_tombstones(). They return `matches` as they were in the
// transactions that changed them, each of which checks the order and the sender of `receipt`.
// Fails those that are pending with the message of `cause`, and deletes the undelivered
// reports. No failure is reported to the PACS.
Result<SearchResult> cancel_requests(SpoolDatabase& database, SearchResult matches, const Error& cause,
                                     const std::optional<Receipt>& receipt = {});
// Deletes every row of the requests and exclusions, and refuses the selected ones' images from then on. The outcome of
// a running request is then discarded. See also check_no_retraction().
Result<SearchResult> erase_requests(SpoolDatabase& database, SearchResult matches,
                                    const std::optional<Receipt>& receipt = {});
// Follows erase_requests(), which refuses further copies of its images. Erases those that `selector` matches and that
// were stored after the search, and adds them to `erased`. If there are any, it first calls `observe_matches`.
Status erase_late_copies(SpoolDatabase& database, const RequestSelector& selector, SearchResult& erased,
                         const std::function<void(const SearchResult&)>& observe_matches,
                         std::optional<Receipt> receipt = {});
// Those of `ids` that are erased or have expired.
Result<std::vector<RequestId>> list_missing_requests(SpoolDatabase& database, std::span<const RequestId> ids);

}  // namespace twinfer::gateway
