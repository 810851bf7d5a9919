#include "gateway/delivery/pacs_client.h"

#include <dcmtk/dcmdata/dcuid.h>

namespace twinfer::gateway {
namespace {

std::vector<const char*> list_store_association_classes(const ReportDestination& destination) {
  std::vector<const char*> uids = {UID_EnhancedSRStorage, UID_SecondaryCaptureImageStorage,
                                   UID_KeyObjectSelectionDocumentStorage};
  if (!destination.query_peer) {
    uids.push_back(UID_FINDStudyRootQueryRetrieveInformationModel);
  }
  return uids;
}

}  // namespace

Result<PacsTlsLayers> create_pacs_tls_layers(const ReportDestination& destination) {
  PacsTlsLayers layers;
  TWINFER_ASSIGN_OR_RETURN(layers.store_layer,
                           create_tls_layer(destination.tls, NET_REQUESTOR, destination.address.host));
  if (const std::optional<DicomPeer>& peer = destination.query_peer) {
    TWINFER_ASSIGN_OR_RETURN(layers.query_layer, create_tls_layer(peer->tls, NET_REQUESTOR, peer->address.host));
  }
  return layers;
}

PacsClient::PacsClient(const DicomConfig& config, const PacsTlsLayers& tls_layers, AssociationOpener opener)
    : opener_(std::move(opener)),
      store_association_(config.ae_title, *config.report_destination,
                         list_store_association_classes(*config.report_destination), tls_layers.store_layer) {
  if (const std::optional<DicomPeer>& peer = config.report_destination->query_peer) {
    query_association_.emplace(config.ae_title, *peer,
                               std::vector<const char*>{UID_FINDStudyRootQueryRetrieveInformationModel},
                               tls_layers.query_layer);
  }
}

Status PacsClient::store_instance(DcmDataset& instance, std::chrono::seconds timeout) {
  Status status = store_association_.store_instance(instance, timeout);
  if (!is_open()) {  // No caller releases a closed client.
    release_association();
  }
  return status;
}

Result<QueryMatches> PacsClient::find_matches(DcmDataset& query, std::chrono::seconds timeout) {
  if (query_association_ && !query_association_->is_open()) {
    TWINFER_RETURN_IF_ERROR(opener_(*query_association_));
  }
  return (query_association_ ? *query_association_ : store_association_).find_matches(query, timeout);
}

void PacsClient::release_association() {
  if (query_association_ && query_association_->is_open()) {
    query_association_->release_association();
  }
  if (is_open()) {
    store_association_.release_association();
  }
}

void PacsClient::cancel_transfers() {
  store_association_.cancel_transfers();
  if (query_association_) {
    query_association_->cancel_transfers();
  }
}

}  // namespace twinfer::gateway
