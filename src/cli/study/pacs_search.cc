#include "cli/study/pacs_search.h"

#include <absl/strings/ascii.h>

#include "gateway/core/image_identifiers.h"
#include "imaging/dicom/attribute_fields.h"

namespace twinfer::cli {
namespace {

using gateway::QueryAnswer;
using gateway::QueryMatches;
using imaging::get_string;

Error make_incomplete_answer_error(const QueryAnswer& answer) {
  return make_error(ErrorCode::kFailedPrecondition, "the PACS has ended a query with status {:04X} after {} matches",
                    answer.status, answer.matches.size());
}

// Omits a match that has another value for a UID of `keys`, since a PACS may ignore a key.
Result<QueryMatches> find_all_matches(const QuerySender& send_query, const char* level,
                                      const gateway::QueryKeys& keys) {
  TWINFER_ASSIGN_OR_RETURN(QueryAnswer answer, send_query(level, keys));
  if (answer.status != STATUS_Success) {
    return make_incomplete_answer_error(answer);
  }
  std::erase_if(answer.matches, [&](const auto& match) {
    return std::ranges::any_of(keys, [&](const auto& key) {
      return DcmTag(key.first).getEVR() == EVR_UI && !key.second.empty() && get_string(*match, key.first) != key.second;
    });
  });
  return std::move(answer.matches);
}

struct DaySearch {
  const QuerySender& send_query;
  const std::string& date;
  std::set<std::string>& study_uids;
  size_t max_match_count = 0;
  std::set<std::string> untimed_uids;  // No range of times matches them.
  bool is_truncated = false;           // An answer has said so, or its parts have had further studies.

  // An empty bound is open. Both parts of a split include the time between them, in the PACS's own spelling, so that no
  // precision of a time falls into a gap.
  Status search_range(const std::string& first_time, const std::string& last_time) {
    const bool is_whole_day = first_time.empty() && last_time.empty();
    TWINFER_ASSIGN_OR_RETURN(const QueryAnswer answer,
                             send_query("STUDY", {{DCM_StudyDate, date},
                                                  {DCM_StudyTime, is_whole_day ? "" : first_time + '-' + last_time},
                                                  {DCM_StudyInstanceUID, ""}}));
    std::set<std::string> inner_times;
    for (const std::unique_ptr<DcmDataset>& match : answer.matches) {
      const std::string uid = get_string(*match, DCM_StudyInstanceUID);
      const std::string time = get_string(*match, DCM_StudyTime);
      if (get_string(*match, DCM_StudyDate) != date || uid.empty()) {
        continue;
      }
      is_truncated |= study_uids.insert(uid).second && !is_whole_day;
      if (time.empty()) {
        untimed_uids.insert(uid);
      } else if (time > first_time && (last_time.empty() || time < last_time)) {
        inner_times.insert(time);
      }
    }
    is_truncated |= answer.status != STATUS_Success;
    const bool is_complete = answer.status == STATUS_Success && answer.matches.size() < max_match_count;
    max_match_count = std::max(max_match_count, answer.matches.size());
    if (is_complete) {
      return {};
    }
    if (inner_times.empty()) {
      if (answer.status == STATUS_Success && !is_truncated) {
        return {};
      }
      return answer.status != STATUS_Success
                 ? make_incomplete_answer_error(answer)
                 : make_error(ErrorCode::kFailedPrecondition,
                              "the PACS returns at most {} matches, and Study Time cannot divide them further",
                              max_match_count);
    }
    const std::string middle_time = *std::next(inner_times.begin(), ptrdiff_t(inner_times.size() / 2));
    Status first_status = search_range(first_time, middle_time);
    TWINFER_RETURN_IF_ERROR(search_range(middle_time, last_time));
    return first_status;
  }
};

}  // namespace

Status find_studies_by_date(const QuerySender& send_query, const std::string& date, bool assumes_study_times,
                            std::set<std::string>& study_uids) {
  DaySearch search = {send_query, date, study_uids};
  TWINFER_RETURN_IF_ERROR(search.search_range("", ""));
  if (search.is_truncated && !search.untimed_uids.empty()) {
    return Error{ErrorCode::kFailedPrecondition,
                 "the PACS truncates the day's answer, so further studies without a Study Time may be missing"};
  }
  if (search.is_truncated && !assumes_study_times) {
    return Error{ErrorCode::kFailedPrecondition,
                 "the PACS truncates the day's answer, so only the studies with a Study Time are certain to be found; "
                 "raise its limit, or pass --assume-study-times if every study has one"};
  }
  return {};
}

Status find_studies_by_accession_number(const QuerySender& send_query, const std::string& accession_number,
                                        std::set<std::string>& study_uids) {
  TWINFER_ASSIGN_OR_RETURN(
      const QueryMatches matches,
      find_all_matches(send_query, "STUDY", {{DCM_AccessionNumber, accession_number}, {DCM_StudyInstanceUID, ""}}));
  for (const std::unique_ptr<DcmDataset>& match : matches) {
    // The PACS may have read a character as a wildcard, or ignored the case.
    const wire::ImageIdentifiers study = gateway::get_image_identifiers(imaging::read_attribute_fields(*match));
    if (study.accession_number() == accession_number && !study.study_instance_uid().empty()) {
      study_uids.insert(study.study_instance_uid());
    }
  }
  return study_uids.empty() ? Error{ErrorCode::kNotFound, "the PACS has no study with this accession number"}
                            : Status();
}

Result<std::vector<PacsImage>> list_study_images(const QuerySender& send_query, const std::string& study_uid,
                                                 const imaging::TermSet& modalities) {
  TWINFER_ASSIGN_OR_RETURN(
      const QueryMatches series,
      find_all_matches(send_query, "SERIES",
                       {{DCM_StudyInstanceUID, study_uid}, {DCM_SeriesInstanceUID, ""}, {DCM_Modality, ""}}));
  std::vector<PacsImage> images;
  for (const std::unique_ptr<DcmDataset>& match : series) {
    const std::string series_uid = get_string(*match, DCM_SeriesInstanceUID);
    const std::string modality = absl::AsciiStrToUpper(get_string(*match, DCM_Modality));
    if (!modality.empty() && !modalities.contains(modality) && !modalities.contains(imaging::kAnyTerm)) {
      continue;
    }
    TWINFER_ASSIGN_OR_RETURN(const QueryMatches instances, find_all_matches(send_query, "IMAGE",
                                                                            {{DCM_StudyInstanceUID, study_uid},
                                                                             {DCM_SeriesInstanceUID, series_uid},
                                                                             {DCM_SOPInstanceUID, ""},
                                                                             {DCM_SOPClassUID, ""}}));
    for (const std::unique_ptr<DcmDataset>& instance : instances) {
      images.push_back(
          {{study_uid, series_uid, get_string(*instance, DCM_SOPInstanceUID)}, get_string(*instance, DCM_SOPClassUID)});
      // An empty key would retrieve everything.
      if (series_uid.empty() || images.back().uids.sop_instance_uid.empty()) {
        return Error{ErrorCode::kFailedPrecondition, "a match of the PACS lacks its Series or SOP Instance UID"};
      }
    }
  }
  return images;
}

}  // namespace twinfer::cli
