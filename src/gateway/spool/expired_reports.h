// What a sent result leaves at its request's expiry: keyed digests, by which a later request for its image shows that
// it is under a former patient or order. See journal/bugs/correction-after-expiry.md.
#pragma once

#include "gateway/spool/recheck_state.h"
#include "gateway/spool/request_search.h"

namespace twinfer::gateway {

// An expired request for the same image, under another patient or order.
struct FormerResult {
  RequestId id;
  bool may_be_in_other_study = false;  // The source PACS has got its report, in another study than the image's.
  bool has_copies = false;             // Another destination may have it.
};

// Precedes the deletion of the expired request `id`.
void store_expired_report(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored);
// Deletes the ones that are older than 400 days, among a few from a random position.
void delete_old_expired_reports(Transaction& transaction);
// Deletes the ones that `selector` matches. Reads all, in short transactions.
Status erase_expired_reports(SpoolDatabase& database, const RequestSelector& selector);
// `accession_number` is the PACS's for the image of `stored`.
Result<std::vector<FormerResult>> list_former_results(SpoolDatabase& database, const wire::SpooledRequest& stored,
                                                      const std::string& accession_number);

}  // namespace twinfer::gateway
