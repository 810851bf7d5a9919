// The Store Instances Response Module (PS3.18 Annex I), in DICOM JSON or as the Native DICOM Model in XML.
#pragma once

#include "gateway/http/response.h"
#include "gateway/intake/dicom_intake.h"

namespace twinfer::gateway {

inline constexpr std::string_view kDicomJsonType = "application/dicom+json";
inline constexpr std::string_view kDicomXmlType = "application/dicom+xml";

// `media_type` is one of the two above. A request's address for polling is `request_path_prefix` and its id.
HttpResponse encode_stow_response(const std::vector<StoreOutcome>& outcomes, std::string_view media_type,
                                  const std::string& request_path_prefix);

}  // namespace twinfer::gateway
