#include "gateway/delivery/pacs_query.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "gateway/delivery/answer_matcher.h"
#include "gateway/rendering/instance_header.h"
#include "imaging/dicom/dataset.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kMaxOptionalMatchCount = 16384;

}  // namespace

Status write_identifier(const char* level, const std::string& character_set, const QueryKeys& keys,
                        DcmDataset& identifier) {
  for (const auto& [tag, value] : keys) {
    if (DcmTag(tag).getEVR() == EVR_SQ) {  // Returns the whole sequence.
      identifier.insertEmptyElement(tag);
      continue;
    }
    TWINFER_RETURN_IF_ERROR(put_strings(identifier, {{tag, value}}));
    if (!std::ranges::all_of(value, absl::ascii_isprint) && !character_set.empty()) {
      TWINFER_RETURN_IF_ERROR(put_strings(identifier, {{DCM_SpecificCharacterSet, character_set}}));
    }
  }
  return put_strings(identifier, {{DCM_QueryRetrieveLevel, level}});
}

Result<QueryMatches> send_query(PacsClient& client, const char* level, const std::string& character_set,
                                const QueryKeys& keys, std::chrono::seconds timeout, size_t max_match_count) {
  DcmDataset query;
  TWINFER_RETURN_IF_ERROR(write_identifier(level, character_set, keys, query));
  TWINFER_ASSIGN_OR_RETURN(QueryAnswer answer, client.send_query(query, timeout, max_match_count));
  if (answer.status != STATUS_Success) {
    const bool is_temporary = (answer.status & 0xff00) == STATUS_FIND_Refused_OutOfResources;
    const bool is_ambiguous = (answer.status & 0xf000) == STATUS_FIND_Failed_UnableToProcess;
    return make_error(is_temporary   ? ErrorCode::kUnavailable
                      : is_ambiguous ? ErrorCode::kFailedPrecondition
                                     : ErrorCode::kPermissionDenied,
                      "the PACS answered a C-FIND with status {:04X}", answer.status);
  }
  return std::move(answer.matches);
}

bool is_query_refusal(const Error& error) {
  return error.code == ErrorCode::kPermissionDenied || error.code == ErrorCode::kFailedPrecondition;
}

Result<QueryMatches> query_pacs(PacsClient& client, const char* level, const QueryKeys& keys,
                                std::chrono::seconds timeout, size_t max_match_count) {
  TWINFER_ASSIGN_OR_RETURN(QueryMatches matches,
                           send_query(client, level, kUtf8CharacterSet, keys, timeout, max_match_count));
  std::erase_if(matches, [&](const std::unique_ptr<DcmDataset>& match) {
    return std::ranges::any_of(keys, [&](const auto& key) {
      return !key.second.empty() && (DcmTag(key.first).getVR().isAffectedBySpecificCharacterSet()
                                         ? !may_be_transcoding(*match, key.first, key.second)
                                         : imaging::get_string(*match, key.first) != key.second);
    });
  });
  return matches;
}

Result<QueryMatches> query_optional_evidence(PacsClient& client, const char* level, const QueryKeys& keys,
                                             std::chrono::seconds timeout, bool is_baseline) {
  Result<QueryMatches> matches = query_pacs(client, level, keys, timeout, kMaxOptionalMatchCount);
  if (!matches.is_ok() && (is_baseline ? matches.get_error().code == ErrorCode::kPermissionDenied
                                       : is_query_refusal(matches.get_error()))) {
    return QueryMatches();
  }
  return matches;
}

Result<QueryMatches> find_instances(PacsClient& client, const InstanceUids& uids, const QueryKeys& return_keys,
                                    std::chrono::seconds timeout) {
  if (uids.study_instance_uid.empty() || uids.sop_instance_uid.empty()) {  // An empty key would match every instance.
    return Error{ErrorCode::kInvalidArgument, "the spool lacks the image's Study or SOP Instance UID"};
  }
  QueryKeys keys = {{DCM_StudyInstanceUID, uids.study_instance_uid}, {DCM_SeriesInstanceUID, uids.series_instance_uid}};
  std::vector<std::string> series_uids = {uids.series_instance_uid};
  if (uids.series_instance_uid.empty()) {
    TWINFER_ASSIGN_OR_RETURN(const QueryMatches series, query_pacs(client, "SERIES", keys, timeout));
    series_uids.clear();
    for (const std::unique_ptr<DcmDataset>& match : series) {
      series_uids.push_back(imaging::get_string(*match, DCM_SeriesInstanceUID));
    }
  }
  keys.emplace_back(DCM_SOPInstanceUID, uids.sop_instance_uid);
  keys.insert(keys.end(), return_keys.begin(), return_keys.end());
  for (const std::string& series_uid : series_uids) {
    keys[1].second = series_uid;
    TWINFER_ASSIGN_OR_RETURN(QueryMatches instances, query_pacs(client, "IMAGE", keys, timeout));
    if (!instances.empty()) {
      return instances;
    }
  }
  return QueryMatches();
}

Result<bool> has_instance(PacsClient& client, const InstanceUids& uids, std::chrono::seconds timeout) {
  TWINFER_ASSIGN_OR_RETURN(const QueryMatches instances, find_instances(client, uids, {}, timeout));
  return !instances.empty();
}

Result<std::vector<std::string>> list_series_uids(PacsClient& client, DcmDataset& study, const std::string& modality,
                                                  std::chrono::seconds timeout) {
  std::vector<std::string> uids;
  if (const std::string modalities = imaging::get_string(study, DCM_ModalitiesInStudy);
      !modalities.empty() && !absl::StrContains(modalities, modality)) {
    return uids;
  }
  const QueryKeys keys = {{DCM_StudyInstanceUID, imaging::get_string(study, DCM_StudyInstanceUID)},
                          {DCM_SeriesInstanceUID, ""},
                          {DCM_Modality, modality}};
  TWINFER_ASSIGN_OR_RETURN(const QueryMatches matches,
                           query_optional_evidence(client, "SERIES", keys, timeout, /*is_baseline=*/true));
  for (const std::unique_ptr<DcmDataset>& match : matches) {
    if (std::string uid = imaging::get_string(*match, DCM_SeriesInstanceUID); !uid.empty()) {
      uids.push_back(std::move(uid));
    }
  }
  return uids;
}

}  // namespace twinfer::gateway
