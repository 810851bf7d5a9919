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

// What a run's answers have shown of the number of matches at which the PACS truncates an answer without saying so.
struct AnswerLimit {
  size_t max_match_count = 0;  // The limit is not below it.
  bool is_exact = false;
  size_t max_image_count = 0;  // The limit for a series' images, which may be another one, is not below it.
};

// These add Study Instance UIDs to `study_uids`, also if they then fail because some may be missing.
// `date` is YYYYMMDD. An answer is complete only if the PACS has returned more matches at once, for which wider ranges
// of dates are tried. Otherwise the day is split by Study Time. No part has a study without that attribute, so a
// truncated day fails, unless `assumes_study_times` is set and no answer contradicts it.
Status find_studies_by_date(const QuerySender& send_query, const std::string& date, bool assumes_study_times,
                            AnswerLimit& limit, std::set<std::string>& study_uids);
Status find_studies_by_accession_number(const QuerySender& send_query, const std::string& accession_number,
                                        AnswerLimit& limit, std::set<std::string>& study_uids);

struct StudyListing {
  std::vector<PacsImage> images;
  std::map<std::string, std::string> skipped_series;  // Their modalities, by Series Instance UID.
  Status completeness;                                // An error if the PACS has truncated a listing.
  // By Series Instance UID: the instances of each listing that neither a count nor a larger listing confirms.
  std::map<std::string, std::set<std::string>> unconfirmed_series;
};

// Of the series whose Modality is in `modalities`, or is not returned. A listing is checked against the PACS's own
// count, or without one against its limit for studies.
Result<StudyListing> list_study_images(const QuerySender& send_query, const std::string& study_uid,
                                       const imaging::TermSet& modalities, AnswerLimit& limit);

// The patient, accession number and date of each match, in UTF-8.
Result<std::vector<imaging::DicomAttributes>> read_study_attributes(const QuerySender& send_query,
                                                                    const std::string& study_uid);
Result<bool> has_pacs_image(const QuerySender& send_query, const gateway::InstanceUids& uids);

}  // namespace twinfer::cli
