#include "gateway/delivery/unknown_reports.h"

#include "gateway/delivery/pacs_query.h"
#include "gateway/rendering/instance_header.h"
#include "imaging/dicom/dataset.h"

namespace twinfer::gateway {

Result<std::set<std::string>> find_unknown_reports(PacsClient& client, SpoolDatabase& database,
                                                   const RecheckedRequest& request, std::chrono::seconds timeout) {
  std::set<std::string> uids;
  TWINFER_ASSIGN_OR_RETURN(const bool is_restored, database.run_read([](Transaction& transaction) -> Result<bool> {
    return transaction.get_state().restore_time_us() != 0;
  }));
  if (!is_restored || request.stored.series_key().empty()) {
    return uids;
  }
  const std::string& study_uid = request.stored.origin().identifiers().study_instance_uid();
  const auto derive_report = [&](RequestId id) {
    return derive_report_instance(id.to_hex(), request.stored.series_key());
  };
  const QueryKeys keys = {{DCM_StudyInstanceUID, study_uid},
                          {DCM_SeriesInstanceUID, derive_report(request.id).series_instance_uid},
                          {DCM_SOPInstanceUID, ""}};
  TWINFER_ASSIGN_OR_RETURN(const QueryMatches matches,
                           query_optional_evidence(client, "IMAGE", keys, timeout, /*is_baseline=*/true));
  for (const std::unique_ptr<DcmDataset>& match : matches) {
    uids.insert(imaging::get_string(*match, DCM_SOPInstanceUID));
  }
  // Follows the query, so that it has the request of each report that has just left.
  TWINFER_ASSIGN_OR_RETURN(const std::vector<RecheckedRequest> requests, load_study_requests(database, study_uid));
  for (const RecheckedRequest& known : requests) {
    uids.erase(derive_report(known.id).sop_instance_uid);
  }
  uids.erase(derive_report(request.id).sop_instance_uid);  // An erasure rechecks it after its deletion.
  return uids;
}

}  // namespace twinfer::gateway
