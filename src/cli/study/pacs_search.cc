#include "cli/study/pacs_search.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include "gateway/core/image_identifiers.h"
#include "imaging/dicom/attribute_fields.h"
#include "imaging/dicom/terms.h"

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

// Former editions of the standard wrote dates and times with separators.
std::string remove_separators(std::string value, std::string_view separators) {
  std::erase_if(value, [&](char character) { return separators.find(character) != std::string_view::npos; });
  return value;
}

// Compares only the digits that both have, since a PACS may pad either.
bool is_earlier_time(const std::string& time, const std::string& other_time) {
  const std::string left = remove_separators(time, ":");
  const std::string right = remove_separators(other_time, ":");
  const size_t digit_count = std::min(left.size(), right.size());
  return left.compare(0, digit_count, right, 0, digit_count) < 0;
}

// Empty if no whole second lies between the bounds.
std::string compute_middle_time(const std::string& first_time, const std::string& last_time) {
  const auto count_seconds = [](const std::string& time) {
    int digits = 0;
    std::ignore = absl::SimpleAtoi((remove_separators(time, ":") + "000000").substr(0, 6), &digits);
    return digits / 10000 * 3600 + digits / 100 % 100 * 60 + digits % 100;
  };
  const int first_s = count_seconds(first_time);
  const int middle_s = (first_s + count_seconds(last_time.empty() ? "24" : last_time)) / 2;
  return middle_s <= first_s ? "" : fmt::format("{:02}{:02}{:02}", middle_s / 3600, middle_s / 60 % 60, middle_s % 60);
}

std::string add_days(const std::string& date, int day_count) {
  absl::Time time;
  TWINFER_CHECK(absl::ParseTime("%E4Y%m%d", date, &time, nullptr));
  return absl::FormatTime("%E4Y%m%d", time + absl::Hours(24 * day_count), absl::UTCTimeZone());
}

struct DaySearch {
  const QuerySender& send_query;
  const std::string& date;
  AnswerLimit& limit;
  std::set<std::string>& study_uids;
  std::set<std::string> untimed_uids;  // No range of times matches them.
  bool is_truncated = false;           // An answer has said so or has reached the limit, or its parts had more studies.

  Result<QueryAnswer> query_studies(const std::string& dates, const std::string& times) {
    TWINFER_ASSIGN_OR_RETURN(
        QueryAnswer answer,
        send_query("STUDY", {{DCM_StudyDate, dates}, {DCM_StudyTime, times}, {DCM_StudyInstanceUID, ""}}));
    if (answer.matches.size() > limit.max_match_count) {
      limit.max_match_count = answer.matches.size();
      limit.is_exact = false;
    }
    return answer;
  }

  // Seeks a larger answer than the day's, or else shows that one lacks studies although it reports a success.
  Status measure_limit(const QueryMatches& day_matches) {
    const size_t match_count = day_matches.size();
    std::set<std::string> known_uids;
    const auto add_uids = [&](const QueryMatches& matches) {
      for (const std::unique_ptr<DcmDataset>& match : matches) {
        known_uids.insert(get_string(*match, DCM_StudyInstanceUID));
      }
    };
    add_uids(day_matches);
    for (const std::string& dates : {add_days(date, -3) + '-' + add_days(date, 3), '-' + add_days(date, -1),
                                     add_days(date, 1) + '-', std::string()}) {
      if (limit.is_exact || limit.max_match_count > match_count ||
          (dates.empty() && known_uids.size() <= match_count)) {
        break;
      }
      TWINFER_ASSIGN_OR_RETURN(const QueryAnswer answer, query_studies(dates, ""));
      add_uids(answer.matches);
      limit.is_exact = dates.empty() && answer.status == STATUS_Success && answer.matches.size() == match_count;
    }
    return {};
  }

  // An empty bound is open. Both parts of a split include the time between them, in the PACS's own spelling, so that no
  // precision of a time falls into a gap.
  Status search_range(const std::string& first_time, const std::string& last_time) {
    const bool is_whole_day = first_time.empty() && last_time.empty();
    TWINFER_ASSIGN_OR_RETURN(const QueryAnswer answer,
                             query_studies(date, is_whole_day ? "" : first_time + '-' + last_time));
    std::set<std::string> inner_times;
    bool ignores_time = false;
    for (const std::unique_ptr<DcmDataset>& match : answer.matches) {
      const std::string uid = get_string(*match, DCM_StudyInstanceUID);
      const std::string time = get_string(*match, DCM_StudyTime);
      if (remove_separators(get_string(*match, DCM_StudyDate), ".-/") != date) {
        continue;
      }
      if (uid.empty()) {
        return Error{ErrorCode::kFailedPrecondition, "a match of the PACS lacks its Study Instance UID"};
      }
      is_truncated |= study_uids.insert(uid).second && !is_whole_day;
      ignores_time |= is_earlier_time(time, first_time) || is_earlier_time(last_time, time);
      if (time.empty()) {
        untimed_uids.insert(uid);
      } else if (time > first_time && (last_time.empty() || time < last_time)) {
        inner_times.insert(time);
      }
    }
    const bool has_succeeded = answer.status == STATUS_Success;
    if (is_whole_day && has_succeeded && !answer.matches.empty()) {
      TWINFER_RETURN_IF_ERROR(measure_limit(answer.matches));
    }
    if (has_succeeded && answer.matches.size() < std::max<size_t>(limit.max_match_count, 1)) {
      return {};
    }
    is_truncated |= !has_succeeded || limit.is_exact;
    if (ignores_time) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the PACS may return at most {} matches, and ignores Study Time, which would divide them",
                        limit.max_match_count);
    }
    if (!has_succeeded && answer.matches.empty()) {
      return split_refused_range(first_time, last_time, answer);
    }
    if (inner_times.empty()) {
      if (!is_truncated) {
        return {};
      }
      return !has_succeeded
                 ? make_incomplete_answer_error(answer)
                 : make_error(ErrorCode::kFailedPrecondition,
                              "the PACS returns at most {} matches, and Study Time cannot divide them further",
                              limit.max_match_count);
    }
    const std::string middle_time = *std::next(inner_times.begin(), ptrdiff_t(inner_times.size() / 2));
    Status first_status = search_range(first_time, middle_time);
    TWINFER_RETURN_IF_ERROR(search_range(middle_time, last_time));
    limit.is_exact |= is_whole_day && has_succeeded && is_truncated && answer.matches.size() == limit.max_match_count;
    return first_status;
  }

  // A PACS may refuse a large answer before its first match. The first refused second ends the search, so one that
  // refuses every query gets 17 of them.
  Status split_refused_range(const std::string& first_time, const std::string& last_time, const QueryAnswer& answer) {
    const std::string middle_time = compute_middle_time(first_time, last_time);
    if (middle_time.empty()) {
      return make_incomplete_answer_error(answer);
    }
    TWINFER_RETURN_IF_ERROR(search_range(first_time, middle_time));
    return search_range(middle_time, last_time);
  }
};

// Empty unless the match has a valid one.
std::string get_study_date(DcmDataset& match) {
  const std::string date = remove_separators(get_string(match, DCM_StudyDate), ".-/");
  absl::Time time;
  return date.size() == 8 && absl::ParseTime("%E4Y%m%d", date, &time, nullptr) ? date : "";
}

// 0 if the PACS does not return one.
size_t parse_declared_count(const std::string& text) {
  size_t count = 0;
  return absl::SimpleAtoi(text, &count) ? count : 0;
}

// For a listing of `subject` that no time can split. `declared_count` is empty if the PACS does not return one. The
// search for the limit then starts at the study's date.
Status check_listing(const QuerySender& send_query, const QueryMatches& matches, const char* subject,
                     const std::string& declared_count, const std::function<Result<std::string>()>& get_date,
                     AnswerLimit& limit) {
  if (const size_t count = parse_declared_count(declared_count); count > 0) {
    return count <= matches.size()
               ? Status()
               : make_error(ErrorCode::kFailedPrecondition, "the PACS counts {} {}, but lists only {}; raise its limit",
                            count, subject, matches.size());
  }
  if (matches.size() > 1 && matches.size() >= limit.max_match_count && !limit.is_exact) {
    TWINFER_ASSIGN_OR_RETURN(const std::string date, get_date());
    std::set<std::string> study_uids;
    DaySearch search = {send_query, date, limit, study_uids};
    TWINFER_RETURN_IF_ERROR(date.empty() ? Status() : search.measure_limit(matches));
  }
  if (limit.is_exact && matches.size() == limit.max_match_count) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the PACS returns at most {} matches, so further {} may be missing; raise its limit",
                      limit.max_match_count, subject);
  }
  return {};
}

// A query by Modality has fewer matches, and so can show what a truncated listing of all `series` lacks. Adds those.
Status add_unlisted_series(const QuerySender& send_query, const std::string& study_uid,
                           const imaging::TermSet& modalities, QueryMatches& series) {
  for (const std::string& modality : modalities) {
    Result<QueryMatches> matches =
        find_all_matches(send_query, "SERIES",
                         {{DCM_StudyInstanceUID, study_uid}, {DCM_SeriesInstanceUID, ""}, {DCM_Modality, modality}});
    if (!matches.is_ok()) {
      return matches.get_error().code == ErrorCode::kFailedPrecondition ? Status() : matches.get_error();
    }
    for (std::unique_ptr<DcmDataset>& match : *matches) {
      const auto get_uid = [](const auto& dataset) { return get_string(*dataset, DCM_SeriesInstanceUID); };
      if (std::ranges::count(series, get_uid(match), get_uid) == 0) {
        series.push_back(std::move(match));
      }
    }
  }
  return {};
}

}  // namespace

Status find_studies_by_date(const QuerySender& send_query, const std::string& date, bool assumes_study_times,
                            AnswerLimit& limit, std::set<std::string>& study_uids) {
  DaySearch search = {send_query, date, limit, study_uids};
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
                                        AnswerLimit& limit, std::set<std::string>& study_uids) {
  TWINFER_ASSIGN_OR_RETURN(
      const QueryMatches matches,
      find_all_matches(send_query, "STUDY",
                       {{DCM_AccessionNumber, accession_number}, {DCM_StudyInstanceUID, ""}, {DCM_StudyDate, ""}}));
  for (const std::unique_ptr<DcmDataset>& match : matches) {
    // The PACS may have read a character as a wildcard, or ignored the case.
    const wire::ImageIdentifiers study = gateway::get_image_identifiers(imaging::read_attribute_fields(*match));
    if (study.accession_number() == accession_number && !study.study_instance_uid().empty()) {
      study_uids.insert(study.study_instance_uid());
    }
  }
  TWINFER_RETURN_IF_ERROR(check_listing(
      send_query, matches, "studies", "", [&] { return get_study_date(*matches[0]); }, limit));
  return study_uids.empty() ? Error{ErrorCode::kNotFound, "the PACS has no study with this accession number"}
                            : Status();
}

Result<StudyListing> list_study_images(const QuerySender& send_query, const std::string& study_uid,
                                       const imaging::TermSet& modalities, AnswerLimit& limit) {
  // A PACS may refuse the keys for counts, which are optional.
  const auto find_with_count = [&](const char* level, gateway::QueryKeys keys, const DcmTagKey& count_tag) {
    keys.emplace_back(count_tag, "");
    Result<QueryMatches> matches = find_all_matches(send_query, level, keys);
    keys.pop_back();
    return matches.is_ok() || matches.get_error().code != ErrorCode::kFailedPrecondition
               ? std::move(matches)
               : find_all_matches(send_query, level, keys);
  };
  // The counts precede their listings, so an instance that arrives in between is no truncation.
  Result<QueryMatches> study_answer = find_with_count("STUDY", {{DCM_StudyInstanceUID, study_uid}, {DCM_StudyDate, ""}},
                                                      DCM_NumberOfStudyRelatedSeries);
  // A refusal only leaves the listing without a count.
  if (!study_answer.is_ok() && study_answer.get_error().code == ErrorCode::kFailedPrecondition) {
    study_answer = QueryMatches();
  }
  TWINFER_ASSIGN_OR_RETURN(const QueryMatches studies, std::move(study_answer));
  TWINFER_ASSIGN_OR_RETURN(
      QueryMatches series,
      find_with_count("SERIES", {{DCM_StudyInstanceUID, study_uid}, {DCM_SeriesInstanceUID, ""}, {DCM_Modality, ""}},
                      DCM_NumberOfSeriesRelatedInstances));
  const auto get_date = [&] { return studies.empty() ? "" : get_study_date(*studies[0]); };
  const std::string series_count = studies.empty() ? "" : get_string(*studies[0], DCM_NumberOfStudyRelatedSeries);
  StudyListing listing = {.completeness = check_listing(send_query, series, "series", series_count, get_date, limit)};
  if (const size_t listed_count = series.size(); listing.completeness.is_ok() &&
                                                 parse_declared_count(series_count) == 0 &&
                                                 listed_count >= std::max<size_t>(limit.max_match_count, 2)) {
    TWINFER_RETURN_IF_ERROR(add_unlisted_series(send_query, study_uid, modalities, series));
    if (series.size() > listed_count) {
      listing.completeness =
          make_error(ErrorCode::kFailedPrecondition,
                     "the PACS has at least {} series of a study, but lists only {}; raise its limit", series.size(),
                     listed_count);
    }
  }
  for (const std::unique_ptr<DcmDataset>& match : series) {
    const std::string series_uid = get_string(*match, DCM_SeriesInstanceUID);
    const std::string modality = absl::AsciiStrToUpper(get_string(*match, DCM_Modality));
    if (!modality.empty() && !imaging::contains_any_term(modalities, {modality})) {
      listing.skipped_series[series_uid] = modality;
      continue;
    }
    TWINFER_ASSIGN_OR_RETURN(const QueryMatches instances, find_all_matches(send_query, "IMAGE",
                                                                            {{DCM_StudyInstanceUID, study_uid},
                                                                             {DCM_SeriesInstanceUID, series_uid},
                                                                             {DCM_SOPInstanceUID, ""},
                                                                             {DCM_SOPClassUID, ""}}));
    const std::string declared_count = get_string(*match, DCM_NumberOfSeriesRelatedInstances);
    if (listing.completeness.is_ok()) {
      listing.completeness =
          check_listing(send_query, instances, "images of a series", declared_count, get_date, limit);
    }
    if (parse_declared_count(declared_count) == 0 && instances.size() >= std::max<size_t>(limit.max_image_count, 2)) {
      for (const std::unique_ptr<DcmDataset>& instance : instances) {
        listing.unconfirmed_series[series_uid].insert(get_string(*instance, DCM_SOPInstanceUID));
      }
    }
    limit.max_image_count = std::max(limit.max_image_count, instances.size());
    for (const std::unique_ptr<DcmDataset>& instance : instances) {
      listing.images.push_back(
          {{study_uid, series_uid, get_string(*instance, DCM_SOPInstanceUID)}, get_string(*instance, DCM_SOPClassUID)});
      // An empty key would retrieve everything.
      if (series_uid.empty() || listing.images.back().uids.sop_instance_uid.empty()) {
        return Error{ErrorCode::kFailedPrecondition, "a match of the PACS lacks its Series or SOP Instance UID"};
      }
    }
  }
  return listing;
}

Result<std::vector<imaging::DicomAttributes>> read_study_attributes(const QuerySender& send_query,
                                                                    const std::string& study_uid) {
  gateway::QueryKeys keys = {{DCM_StudyInstanceUID, study_uid}};
  for (const DcmTagKey& tag : {DCM_PatientID, DCM_IssuerOfPatientID, DCM_PatientName, DCM_PatientBirthDate,
                               DCM_PatientSex, DCM_AccessionNumber, DCM_StudyDate}) {
    keys.emplace_back(tag, "");
  }
  TWINFER_ASSIGN_OR_RETURN(const QueryMatches matches, find_all_matches(send_query, "STUDY", keys));
  std::vector<imaging::DicomAttributes> studies;
  for (const std::unique_ptr<DcmDataset>& match : matches) {
    studies.push_back(gateway::convert_attributes_to_utf8(imaging::read_attribute_fields(*match)));
  }
  return studies;
}

Result<bool> has_pacs_image(const QuerySender& send_query, const gateway::InstanceUids& uids) {
  TWINFER_ASSIGN_OR_RETURN(const QueryMatches matches,
                           find_all_matches(send_query, "IMAGE",
                                            {{DCM_StudyInstanceUID, uids.study_instance_uid},
                                             {DCM_SeriesInstanceUID, uids.series_instance_uid},
                                             {DCM_SOPInstanceUID, uids.sop_instance_uid}}));
  return !matches.empty();
}

}  // namespace twinfer::cli
