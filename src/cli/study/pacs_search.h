// Lists an archive's images by hierarchical Study Root queries.
#pragma once

#include "gateway/delivery/pacs_query.h"
#include "imaging/eligibility.h"

namespace twinfer::cli {

// Sends one C-FIND at `level`. An answer may be incomplete.
using QuerySender = std::function<Result<gateway::QueryAnswer>(const char* level, const gateway::QueryKeys& keys)>;

struct PacsImage {
  gateway::InstanceUids uids;
  std::string sop_class_uid;  // Empty if the PACS does not return it.
};

// These add Study Instance UIDs to `study_uids`, also if they then fail because some may be missing.
// `date` is YYYYMMDD. A PACS may truncate an answer without saying so, so the day is split by Study Time until each
// part has fewer matches than the PACS has returned at once. No part has a study without that attribute, so a truncated
// day fails, unless `assumes_study_times` is set and no answer contradicts it.
Status find_studies_by_date(const QuerySender& send_query, const std::string& date, bool assumes_study_times,
                            std::set<std::string>& study_uids);
Status find_studies_by_accession_number(const QuerySender& send_query, const std::string& accession_number,
                                        std::set<std::string>& study_uids);

// Of the series whose Modality, in upper case, is in `modalities`, or is not returned.
Result<std::vector<PacsImage>> list_study_images(const QuerySender& send_query, const std::string& study_uid,
                                                 const imaging::TermSet& modalities);

}  // namespace twinfer::cli
