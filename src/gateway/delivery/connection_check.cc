#include "gateway/delivery/connection_check.h"

#include <fmt/ranges.h>

#include "gateway/delivery/mllp_client.h"
#include "gateway/delivery/pacs_query.h"
#include "gateway/rendering/report.h"
#include "imaging/dicom/dataset.h"

namespace twinfer::gateway {
namespace {

constexpr std::chrono::seconds kCheckTimeout(30);
constexpr std::chrono::seconds kTlsAlertTimeout(2);

// A message would be a patient's record in the receiver, so this only connects.
Result<std::string> check_hl7_receiver(const Peer& peer, const TlsLayers& tls_layers) {
  MllpClient client(peer, tls_layers.at(peer.table_name));
  TWINFER_RETURN_IF_ERROR(client.open_connection());
  TWINFER_RETURN_IF_ERROR(peer.tls.is_enabled() ? client.wait_for_refusal(kTlsAlertTimeout) : Status());
  return fmt::format("{} accepts a {} connection", peer.to_string(), peer.tls.is_enabled() ? "TLS" : "TCP");
}

Result<std::string> check_dicom_peer(const DicomConfig& dicom, const Peer& peer, const TlsLayers& tls_layers) {
  std::vector<const char*> uids(kReportClasses.begin(), kReportClasses.end());
  uids.insert(uids.end(), {UID_SecondaryCaptureImageStorage, UID_KeyObjectSelectionDocumentStorage,
                           UID_FINDStudyRootQueryRetrieveInformationModel, UID_VerificationSOPClass});
  PacsAssociation association(dicom.ae_title, peer, {{}, uids}, tls_layers.at(peer.table_name));
  TWINFER_RETURN_IF_ERROR(association.open_association());
  const auto is_accepted = std::bind_front(&PacsAssociation::accepts_class, &association);
  const bool has_echo = is_accepted(UID_VerificationSOPClass);
  TWINFER_RETURN_IF_ERROR(has_echo ? association.send_echo(kCheckTimeout) : Status());
  std::vector<const char*> names;
  for (const char* uid : std::span(uids).first(uids.size() - 1)) {
    names.insert(names.end(), is_accepted(uid) ? 1 : 0, get_class_name(uid));
  }
  std::string description =
      fmt::format("{} {} C-ECHO, and accepts {}", peer.to_string(), has_echo ? "answers" : "has no",
                  names.empty() ? "no other class" : fmt::to_string(fmt::join(names, ", ")));
  bool lacks_output = false;
  for (const Destination& destination : dicom.destinations) {
    if (destination.table_name != peer.table_name) {
      continue;
    }
    if (destination.takes_reports && std::ranges::none_of(kReportClasses, is_accepted)) {
      lacks_output = true;
      description += "; it gets no report";
    }
    if (destination.overlay_policy != OverlayPolicy::kNever && !is_accepted(UID_SecondaryCaptureImageStorage)) {
      lacks_output = true;
      description += "; it gets no overlay";
    }
  }
  association.release_association();
  if (lacks_output) {
    return make_error(ErrorCode::kFailedPrecondition, "{}, so change the peer or the key outputs", description);
  }
  return description;
}

}  // namespace

Result<std::string> check_query_access(const DicomConfig& dicom) {
  if (!dicom.source_pacs) {
    return std::string();
  }
  TWINFER_RETURN_IF_ERROR(imaging::initialize_dcmtk());
  TWINFER_ASSIGN_OR_RETURN(const TlsLayers tls_layers, create_tls_layers(dicom));
  PacsClient client(dicom, nullptr, tls_layers);
  const auto send_queries = [&]() -> Status {
    const std::string uid = derive_uid("query check", "");  // Of no study.
    TWINFER_RETURN_IF_ERROR(client.open_association());
    TWINFER_RETURN_IF_ERROR(query_pacs(client, "STUDY", {{DCM_StudyInstanceUID, uid}}, kCheckTimeout));
    TWINFER_RETURN_IF_ERROR(has_instance(client, {uid, uid, uid}, kCheckTimeout));
    return {};
  };
  const Status status = send_queries();
  const bool offers_retrieval = client.offers_retrieval();
  client.release_association();
  if (!status.is_ok()) {
    return make_error(
        ErrorCode::kUnavailable,
        "no report can leave until the PACS answers queries: {}; allow the AE title {} Study Root C-FIND, "
        "or set [dicom.query]",
        status.get_error().message, dicom.ae_title);
  }
  return offers_retrieval
             ? ""
             : fmt::format(
                   "the PACS allows the AE title {} no Study Root C-GET, so the gateway cannot see replaced pixels, a "
                   "rejection note that the PACS ignores, or a corrected copy that only the PACS has",
                   dicom.ae_title);
}

Result<std::vector<ConnectionCheck>> check_connections(const DicomConfig& dicom) {
  TWINFER_RETURN_IF_ERROR(imaging::initialize_dcmtk());
  TWINFER_ASSIGN_OR_RETURN(const TlsLayers tls_layers, create_tls_layers(dicom));
  std::vector<ConnectionCheck> checks;
  for (const Peer* peer : dicom.list_peers()) {
    checks.push_back({peer->table_name, peer->ae_title.empty() ? check_hl7_receiver(*peer, tls_layers)
                                                               : check_dicom_peer(dicom, *peer, tls_layers)});
  }
  return checks;
}

}  // namespace twinfer::gateway
