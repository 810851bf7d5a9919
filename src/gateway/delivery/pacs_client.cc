#include "gateway/delivery/pacs_client.h"

#include <dcmtk/dcmdata/dcuid.h>

#include "gateway/rendering/report.h"

#include "imaging/dicom/dataset.h"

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
    : opener_(std::move(opener)),
      retrieval_association_(config.ae_title, config.source_pacs.value().get_query_peer(),
                             {{}, {UID_GETStudyRootQueryRetrieveInformationModel}},
                             tls_layers.at(config.source_pacs.value().get_query_peer().table_name)) {
  const SourcePacs& pacs = config.source_pacs.value();
  const Peer& store_peer = destination != nullptr ? *destination : pacs.report_peer;
  stores_in_source_pacs_ = store_peer.table_name == pacs.report_peer.table_name;
  const bool has_one_peer = stores_in_source_pacs_ && !pacs.query_peer;
  if (!has_one_peer) {
    const Peer& peer = pacs.get_query_peer();
    query_association_.emplace(config.ae_title, peer,
                               ProposedClasses{{UID_FINDStudyRootQueryRetrieveInformationModel},
                                               {UID_GETStudyRootQueryRetrieveInformationModel}},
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
    classes.optional_uids.push_back(UID_GETStudyRootQueryRetrieveInformationModel);
  }
  store_association_.emplace(config.ae_title, store_peer, std::move(classes), tls_layers.at(store_peer.table_name));
}

Status PacsClient::open_association() {
  was_store_prompt_ = false;
  return stores_in_source_pacs_ ? opener_(store_association_.value()) : store_association_.value().open_association();
}

Status PacsClient::store_instance(DcmDataset& instance, std::chrono::seconds timeout) {
  constexpr auto kPromptStoreDuration = std::chrono::milliseconds(250);
  if (!was_store_prompt_ && query_association_ && query_association_->is_open()) {
    query_association_->release_association();
  }
  const auto start_time = std::chrono::steady_clock::now();
  Status status = store_association_.value().store_instance(instance, timeout);
  was_store_prompt_ = std::chrono::steady_clock::now() < start_time + kPromptStoreDuration;
  if (!is_open()) {  // No caller releases a closed client.
    release_association();
  }
  return status;
}

Result<QueryAnswer> PacsClient::send_query(DcmDataset& query, std::chrono::seconds timeout, size_t max_match_count) {
  TWINFER_RETURN_IF_ERROR(open_query_association());
  return get_query_association().send_query(query, timeout, max_match_count);
}

Result<bool> PacsClient::retrieve_instances(DcmDataset& identifier, std::vector<std::string> sop_class_uids,
                                            std::chrono::seconds timeout,
                                            const std::function<void(std::string)>& handle_file) {
  if (!offers_retrieval()) {
    return false;
  }
  get_query_association().release_association();
  retrieval_association_.set_received_classes(std::move(sop_class_uids));
  Status status = attempt_retrieval(identifier, timeout, handle_file);
  // Orthanc refuses by an abort. Unlike a failure of the PACS or the network, that repeats on a new association.
  if (!status.is_ok() && status.get_error().code == ErrorCode::kDataLoss) {
    status = attempt_retrieval(identifier, timeout, handle_file);
  }
  TWINFER_RETURN_IF_ERROR(opener_(get_query_association()));
  if (!status.is_ok() && status.get_error().code == ErrorCode::kUnavailable) {
    return status.get_error();
  }
  return status.is_ok();
}

Status PacsClient::attempt_retrieval(DcmDataset& identifier, std::chrono::seconds timeout,
                                     const std::function<void(std::string)>& handle_file) {
  TWINFER_RETURN_IF_ERROR(opener_(retrieval_association_));
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  bool has_file = false;
  const auto handle_instance = [&](Result<std::string> file) {
    if (file.is_ok()) {
      has_file = true;
      handle_file(*std::move(file));
    }
    return true;
  };
  const Result<Uint16> status = retrieval_association_.accepts_class(UID_GETStudyRootQueryRetrieveInformationModel)
                                    ? retrieval_association_.get_instances(identifier, timeout, handle_instance)
                                    : Result<Uint16>(STATUS_GET_Refused_SOPClassNotSupported);
  if (!status.is_ok()) {
    const bool may_be_refusal = !has_file && std::chrono::steady_clock::now() < deadline;
    return may_be_refusal ? Error{ErrorCode::kDataLoss, status.get_error().message} : status.get_error();
  }
  const bool requests_selections = imaging::get_string(identifier, DCM_QueryRetrieveLevel) == "SERIES" &&
                                   retrieval_association_.accepts_class(UID_KeyObjectSelectionDocumentStorage);
  retrieval_association_.release_association();
  // Failed sub-operations are also the answer of a PACS that has no context for an image's transfer syntax. A selection
  // has no pixels, so it needs none but the default.
  const bool has_failed_operation = *status == STATUS_GET_Refused_OutOfResourcesSubOperations ||
                                    *status == STATUS_GET_Warning_SubOperationsCompleteOneOrMoreFailures;
  const bool is_temporary = has_failed_operation ? requests_selections : (*status & 0xff00) == 0xa700;
  return has_file && !is_temporary ? Status()
                                   : make_error(is_temporary ? ErrorCode::kUnavailable : ErrorCode::kPermissionDenied,
                                                "the PACS answered a C-GET with status {:04X}", *status);
}

void PacsClient::release_association() {
  for (std::optional<PacsAssociation>* association : {&query_association_, &store_association_}) {
    if (*association && (*association)->is_open()) {
      (*association)->release_association();
    }
  }
}

void PacsClient::cancel_transfers() {
  retrieval_association_.cancel_transfers();
  for (std::optional<PacsAssociation>* association : {&store_association_, &query_association_}) {
    if (*association) {
      (*association)->cancel_transfers();
    }
  }
}

}  // namespace twinfer::gateway
