// Study Root C-FIND. All queries are hierarchical, as every SCP supports them. No error has a patient identifier.
#pragma once

#include "gateway/delivery/pacs_client.h"

namespace twinfer::gateway {

inline constexpr const char* kUtf8CharacterSet = "ISO_IR 192";

struct InstanceUids {
  std::string study_instance_uid;
  std::string series_instance_uid;  // Empty: any series of the study.
  std::string sop_instance_uid;
};

using QueryKeys = std::vector<std::pair<DcmTagKey, std::string>>;

// For C-FIND, C-GET and C-MOVE. `character_set` is that of `keys`.
Status write_identifier(const char* level, const std::string& character_set, const QueryKeys& keys,
                        DcmDataset& identifier);

// Returns all matches. Fails unless the final status is Success.
Result<QueryMatches> send_query(PacsClient& client, const char* level, const std::string& character_set,
                                const QueryKeys& keys, std::chrono::seconds timeout,
                                size_t max_match_count = PacsAssociation::kMaxMatchCount);
// Whether the PACS has answered with a failure that a repetition would get too.
bool is_query_refusal(const Error& error);

// `keys` are in UTF-8, and one with an empty value is only returned. Omits a match that has another value for a key,
// since a PACS may ignore it, or read a character of it as a wildcard. The text of a match may have lost characters.
Result<QueryMatches> query_pacs(PacsClient& client, const char* level, const QueryKeys& keys,
                                std::chrono::seconds timeout, size_t max_match_count = PacsAssociation::kMaxMatchCount);
// The same for a query that no report depends on. It has no matches if the PACS refuses it, and may have many.
// `is_baseline`: every SCP must support it, so "unable to process" is a fault, and no refusal.
Result<QueryMatches> query_optional_evidence(PacsClient& client, const char* level, const QueryKeys& keys,
                                             std::chrono::seconds timeout, bool is_baseline = false);

// Returns the matches in the first series that has the instance.
Result<QueryMatches> find_instances(PacsClient& client, const InstanceUids& uids, const QueryKeys& return_keys,
                                    std::chrono::seconds timeout);
Result<bool> has_instance(PacsClient& client, const InstanceUids& uids, std::chrono::seconds timeout);
// The UIDs of the study's series with `modality`. `study` is a STUDY match, whose Modalities in Study can save the
// query.
Result<std::vector<std::string>> list_series_uids(PacsClient& client, DcmDataset& study, const std::string& modality,
                                                  std::chrono::seconds timeout);

}  // namespace twinfer::gateway
