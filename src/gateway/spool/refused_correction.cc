#include "gateway/spool/refused_correction.h"

#include <spdlog/spdlog.h>

namespace twinfer::gateway {
namespace {

enum class Action : uint8_t { kKeep, kHold, kWithdraw };

Action select_action(const wire::SpooledRequest& stored, const ResendKey& key, const InputDigests& input_digests,
                     bool is_ineligible) {
  const auto input = input_digests.find(stored.version_id());
  const bool is_comparable = input != input_digests.end() && !input->second.empty() &&
                             stored.input_digest() != compute_input_digest(key.instance_digest, {});
  const bool has_same_input = is_comparable && input->second == stored.input_digest();
  const bool has_same_key = stored.key_digest() == key.key_digest;
  if (has_same_key && stored.contents_digest() == key.contents_digest && !is_ineligible &&
      (has_same_input || !is_comparable)) {
    return Action::kKeep;
  }
  if (has_same_input) {
    return Action::kWithdraw;
  }
  return !has_same_key && is_comparable && stored.rendering() == key.rendering ? Action::kKeep : Action::kHold;
}

// Omits the requests that have another input and no report, since a device may give all its images one UID.
SqlRows list_candidates(Transaction& transaction, const ResendKey& key, const InputDigests& input_digests) {
  if (input_digests.empty()) {  // No request has the instance, as for most refused images.
    return {};
  }
  SqlRows rows = transaction.query_rows(
      "SELECT id, record FROM requests JOIN reports ON request_id = id WHERE instance_digest = ?1",
      {transaction.get_key().compute_keyed_digest(key.instance_digest)});
  for (const auto& [version_id, digest] : input_digests) {
    std::ranges::move(transaction.query_rows("SELECT id, record FROM requests WHERE input_digest = ?1",
                                             {transaction.get_key().compute_keyed_digest(digest)}),
                      std::back_inserter(rows));
  }
  return rows;
}

}  // namespace

Status apply_refused_correction(Transaction& transaction, const RefusedImage& image, const InputDigests& input_digests,
                                const std::set<std::string>& ineligible_version_ids) {
  ResendMatch match;
  std::map<std::string, Action> actions;
  for (const SqlRow& row : list_candidates(transaction, image.resend_key, input_digests)) {
    Result<wire::SpooledRequest> stored = open_request(transaction, row[0].bytes, row[1].bytes);
    if (!stored.is_ok()) {  // A damaged request's report is never sent.
      continue;
    }
    const Action action =
        select_action(*stored, image.resend_key, input_digests, ineligible_version_ids.contains(stored->version_id()));
    if (action != Action::kKeep) {
      actions[row[0].bytes] = action;
      match.predecessors.emplace(row[0].bytes, std::move(stored));
    }
  }
  if (image.receipt) {
    TWINFER_RETURN_IF_ERROR(check_submission_order(transaction, match, *image.receipt));
  }
  for (auto& [id, stored] : match.predecessors) {
    const size_t previous_size = stored->ByteSizeLong();
    const bool is_withdrawn = actions[id] == Action::kWithdraw;
    stored->set_is_withdrawn(stored->is_withdrawn() || is_withdrawn);
    stored->set_refused_correction_number(transaction.allocate_event_number());
    update_request(transaction, id, *stored, previous_size);
    if (is_withdrawn) {
      ReportQueue::erase_report(transaction, id, wire::REPORT_OUTCOME_WITHDRAWN);
    } else {
      ReportQueue::hold_report(transaction, id, HoldCause::kPossibleCorrection);
    }
    spdlog::warn("a refused image {} the report of request {:02x}{}", is_withdrawn ? "withdraws" : "holds",
                 fmt::join(model::view_as_bytes(id), ""),
                 stored->report_reference().empty() ? "" : ", which may already have reached the PACS");
  }
  return {};
}

}  // namespace twinfer::gateway
