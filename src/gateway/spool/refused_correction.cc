#include "gateway/spool/refused_correction.h"

namespace twinfer::gateway {
namespace {

enum class Action : uint8_t { kKeep, kHold, kWithdraw };

Action select_action(Transaction& transaction, const wire::SpooledRequest& stored, const ResendKey& key,
                     const InputDigests& input_digests, bool is_ineligible) {
  if (is_anonymized_copy(stored, key)) {
    return Action::kKeep;
  }
  const PictureRelation relation = compare_pictures(stored, key, input_digests);
  const bool has_same_input = relation == PictureRelation::kEqual;
  const bool has_same_key = stored.key_digest() == key.key_digest;
  if (has_same_key && stored.contents_digest() == key.contents_digest && !is_ineligible &&
      stored.rendering() == key.rendering && (has_same_input || !are_inputs_known(stored, input_digests))) {
    return Action::kKeep;
  }
  if (has_same_input) {
    return may_be_anonymized_copy(stored, key) ? Action::kHold : Action::kWithdraw;
  }
  return !has_same_key &&
                 compare_with_all_versions(transaction, stored, key, input_digests) == PictureRelation::kDistinct
             ? Action::kKeep
             : Action::kHold;
}

// Omits the requests that have another input and no report, since a device may give all its images one UID.
SqlRows list_candidates(Transaction& transaction, const ResendKey& key, const InputDigests& input_digests) {
  if (input_digests.empty()) {  // No request has the instance, as for most refused images.
    return {};
  }
  SqlRows rows = transaction.query_rows(
      "SELECT id, record FROM requests JOIN reports ON request_id = id WHERE instance_digest = ?1",
      {transaction.get_key().compute_keyed_digest(key.instance_digest)});
  for (const auto& [version_id, input] : input_digests) {
    std::ranges::move(transaction.query_rows("SELECT id, record FROM requests WHERE input_digest = ?1",
                                             {transaction.get_key().compute_keyed_digest(input.digest)}),
                      std::back_inserter(rows));
  }
  return rows;
}

}  // namespace

Status apply_refused_correction(Transaction& transaction, const RefusedImage& image, const InputDigests& input_digests,
                                const std::set<std::string>& ineligible_version_ids, bool is_erased) {
  ResendMatch match;
  std::set<std::string> ids;
  for (const SqlRow& row : list_candidates(transaction, image.resend_key, input_digests)) {
    Result<wire::SpooledRequest> stored = open_request(transaction, row[0].bytes, row[1].bytes);
    if (!stored.is_ok()) {  // A damaged request's report is never sent.
      continue;
    }
    const Action action = select_action(transaction, *stored, image.resend_key, input_digests,
                                        ineligible_version_ids.contains(stored->version_id()));
    if (action != Action::kKeep && ids.insert(row[0].bytes).second) {
      match.similar_requests.push_back({row[0].bytes, *std::move(stored), action == Action::kWithdraw && !is_erased});
    }
  }
  if (!match.similar_requests.empty()) {
    TWINFER_RETURN_IF_ERROR(check_submission_order(transaction, image.resend_key, input_digests, match, image.receipt));
  }
  for (const ResendMatch::SimilarRequest& request : match.similar_requests) {
    invalidate_report(transaction, request, image.receipt);
    if (InvalidatedRequests* output = image.invalidated_requests) {
      (request.is_withdrawn ? output->withdrawn_ids : output->held_ids).push_back(request.id);
    }
  }
  return {};
}

}  // namespace twinfer::gateway
