// What a sent result leaves at its request's expiry: keyed digests, by which a later version of its image, or a
// rejection note, shows that it is outdated. See journal/bugs/correction-after-expiry.md.
#pragma once

#include "gateway/spool/recheck_state.h"
#include "gateway/spool/request_search.h"

namespace twinfer::gateway {

// An expired request for the same image, under another patient or order.
struct FormerResult {
  RequestId id;
  bool may_be_in_other_study = false;  // The source PACS has got its report, in another study than the image's.
  bool has_copies = false;             // Another destination may have it, and not under the image's merged patient.
};

// An image that some models have refused for good.
struct RefusedImage {
  wire::ImageIdentifiers identifiers;
  std::set<std::string> input_checksums;
  std::set<std::string> ineligible_model_names;
  bool may_get_request = false;  // For another model. Its rechecks then find the results under a former patient.
};

// Precedes the deletion of the expired request `id`. Raises its alert if no recheck has followed its last correction.
void store_expired_report(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored,
                          bool may_lack_transmissions);
// Deletes the ones that are older than 400 days, among a few from a random position.
void delete_old_expired_reports(Transaction& transaction);
// The keys of the ones that the selector of `matches` selects, without those of another patient than the matches'.
// kFailedPrecondition if it has no matches, and selects several patients. Reads all, in short transactions.
Result<std::vector<std::string>> select_expired_reports(SpoolDatabase& database, const SearchResult& matches);
Status erase_expired_reports(SpoolDatabase& database, std::span<const std::string> keys);
// `accession_number` is the PACS's for the image of `stored`.
Result<std::vector<FormerResult>> list_former_results(SpoolDatabase& database, const wire::SpooledRequest& stored,
                                                      const std::string& accession_number);

// Whether one may be for `image`, depending on its pixels.
bool may_have_expired_report(Transaction& transaction, const wire::ImageIdentifiers& image);
// Each replaces the ones that it outdates with their alerts. See expired_alerts.h.
void alert_corrected_reports(Transaction& transaction, const RefusedImage& image);
void alert_rejected_reports(Transaction& transaction, const wire::ImageIdentifiers& note,
                            const std::set<std::string>& rejected_uids);

}  // namespace twinfer::gateway
