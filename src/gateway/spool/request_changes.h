// Applies outcomes, report events and the actions of decide_actions() to loaded rows.
#pragma once

#include "gateway/reconciliation/decision.h"
#include "gateway/spool/request_rows.h"

namespace twinfer::gateway {

using Logits = std::vector<int64_t>;  // Empty for a result that is out of range.

// The next four change only `row`. The caller saves it.
// Changes the state of every destination's undelivered report. Returns whether it has.
// `hold_cause` is for ReportEvent::kHold.
bool apply_report_event(Transaction& transaction, RequestRow& row, ReportEvent event,
                        HoldCause hold_cause = HoldCause::kPossibleCorrection);
// Gives the undelivered report for `destination` the final `state`.
void end_delivery(Transaction& transaction, RequestRow& row, const std::string& destination, ReportState state);
// Removes the request from its queue. Returns whether `outcome` is stored, which it is unless the request has one.
bool end_request(Transaction& transaction, RequestRow& row, const Result<Logits>& outcome);
// Does nothing if the request has an outcome.
void append_history(RequestRow& row, const wire::EvaluationHistory& addition);

// Sets `is_image_outdated` of an undamaged record, and saves `row`.
void mark_image_outdated(Transaction& transaction, RequestRow& row);
// `rows` are those of the study of `note`, which lists `uids`. Under another patient than the note's, an image may be
// the correction, so only the PACS can retract its report.
void mark_rejected_images(Transaction& transaction, const wire::Exclusion& note, const std::set<std::string>& uids,
                          std::span<RequestRow> rows);

// Whether a restore may have lost the record of a transmission of the request's report.
bool may_lack_transmissions(Transaction& transaction, const RequestRow& row);
// `is_restored` is the result of may_lack_transmissions() for the delivery's request.
bool may_have_reached_destination(const wire::Delivery& delivery, bool is_restored);
// The request's `report_reference`, or that of an undelivered report which may have been sent after a restored backup.
std::string find_report_reference(Transaction& transaction, const RequestRow& row);
// The record with that reference, and without anything of its result. Empty if it is damaged.
wire::SpooledRequest copy_without_result(Transaction& transaction, const RequestRow& row);
RelatedRecord convert_to_record(Transaction& transaction, const RequestRow& row);

// Calls decide_actions() for `rows`, which the transaction has locked, and applies and saves the actions.
// A submission needs `submitted`, the request that it would become. An equal request gets its priority and timeout,
// or else it gets the ids and the report references of the requests that it supersedes.
// `check_new_request` precedes the actions for a submission without an equal record, and its error replaces the
// decision.
Decision reconcile_rows(Transaction& transaction, const Event& event, std::span<RequestRow> rows,
                        RequestContents* submitted = nullptr,
                        const std::function<Status()>& check_new_request = nullptr);

}  // namespace twinfer::gateway
