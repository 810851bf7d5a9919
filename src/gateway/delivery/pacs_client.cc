#include "gateway/delivery/pacs_client.h"

#include <dcmtk/dcmdata/dcuid.h>

#include "gateway/rendering/report.h"

namespace twinfer::gateway {

Result<TlsLayers> create_tls_layers(const DicomConfig& config) {
  TlsLayers layers;
  for (const Peer* peer : config.list_peers()) {
    TWINFER_ASSIGN_OR_RETURN(layers[peer->table_name], create_tls_layer(peer->tls, NET_REQUESTOR, peer->address.host));
  }
  return layers;
}

std::vector<const char*> list_output_classes(const Destination& destination) {
  std::vector<const char*> uids;
  if (destination.takes_reports) {
    uids.assign(kReportClasses.begin(), kReportClasses.end());
  }
  if (destination.overlay_policy != OverlayPolicy::kNever) {
    uids.push_back(UID_SecondaryCaptureImageStorage);
  }
  return uids;
}

PacsClient::PacsClient(const DicomConfig& config, const Destination* destination, const TlsLayers& tls_layers,
                       AssociationOpener opener)
    : opener_(std::move(opener)) {
  const SourcePacs& pacs = config.source_pacs.value();
  const Peer& store_peer = destination != nullptr ? *destination : pacs.report_peer;
  stores_in_source_pacs_ = store_peer.table_name == pacs.report_peer.table_name;
  const bool has_one_peer = stores_in_source_pacs_ && !pacs.query_peer;
  if (!has_one_peer) {
    const Peer& peer = pacs.get_query_peer();
    query_association_.emplace(config.ae_title, peer, ProposedClasses{{UID_FINDStudyRootQueryRetrieveInformationModel}},
                               tls_layers.at(peer.table_name));
  }
  if (destination != nullptr && destination->kind == DestinationKind::kHl7Messages) {
    return;
  }
  ProposedClasses classes;
  if (destination != nullptr) {
    classes.required_uids = list_output_classes(*destination);
  } else {  // A note names the SOP class under which the PACS stores reports.
    classes.optional_uids.assign(kReportClasses.begin(), kReportClasses.end());
    classes.optional_uids.push_back(UID_KeyObjectSelectionDocumentStorage);
  }
  if (has_one_peer) {
    classes.optional_uids.push_back(UID_FINDStudyRootQueryRetrieveInformationModel);
  }
  store_association_.emplace(config.ae_title, store_peer, std::move(classes), tls_layers.at(store_peer.table_name));
}

Status PacsClient::open_association() {
  return stores_in_source_pacs_ ? opener_(store_association_.value()) : store_association_.value().open_association();
}

const char* PacsClient::find_report_class() const {
  const auto* uid = std::ranges::find_if(kReportClasses, std::bind_front(&PacsClient::accepts_class, this));
  return uid == kReportClasses.end() ? nullptr : *uid;
}

Status PacsClient::store_instance(DcmDataset& instance, std::chrono::seconds timeout) {
  Status status = store_association_.value().store_instance(instance, timeout);
  if (!is_open()) {  // No caller releases a closed client.
    release_association();
  }
  return status;
}

Result<QueryMatches> PacsClient::find_matches(DcmDataset& query, std::chrono::seconds timeout) {
  if (query_association_ && !query_association_->is_open()) {
    TWINFER_RETURN_IF_ERROR(opener_(*query_association_));
  }
  return (query_association_ ? *query_association_ : store_association_.value()).find_matches(query, timeout);
}

void PacsClient::release_association() {
  for (std::optional<PacsAssociation>* association : {&query_association_, &store_association_}) {
    if (*association && (*association)->is_open()) {
      (*association)->release_association();
    }
  }
}

void PacsClient::cancel_transfers() {
  for (std::optional<PacsAssociation>* association : {&store_association_, &query_association_}) {
    if (*association) {
      (*association)->cancel_transfers();
    }
  }
}

}  // namespace twinfer::gateway
