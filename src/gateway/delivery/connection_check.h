// `twinfer config check gateway --connect`: tests each peer, and stores or sends nothing there.
#pragma once

#include "gateway/dicom/config.h"

namespace twinfer::gateway {

// Whether the source PACS answers the queries that precede each report. Returns a warning if it allows no retrieval.
Result<std::string> check_query_access(const DicomConfig& dicom);

struct ConnectionCheck {
  std::string table_name;
  Result<std::string> outcome;  // What the peer accepts, or why an output cannot reach it.
};

// One for each of DicomConfig::list_peers().
Result<std::vector<ConnectionCheck>> check_connections(const DicomConfig& dicom);

}  // namespace twinfer::gateway
