#include "gateway/dicom/pacs_association.h"
#include "imaging/dicom/dataset.h"

#include <dcmtk/dcmnet/scu.h>

namespace twinfer::gateway {
namespace {

constexpr int kConnectionTimeoutS = 5;
constexpr int kNegotiationTimeoutS = 30;

// Makes the transport layer's setter public.
struct StorageClient final : DcmSCU {
  using DcmSCU::useSecureConnection;
};

// A warning means that the PACS has stored the report, with changes. Some answer a second copy with "duplicate".
bool is_acknowledgement(Uint16 status) {
  return status == STATUS_Success || DICOM_WARNING_STATUS(status) || status == STATUS_N_DuplicateSOPInstance;
}

}  // namespace

PacsAssociation::PacsAssociation(const DicomConfig& config, std::shared_ptr<DcmTLSTransportLayer> tls_layer)
    : config_(config), layer_(std::move(tls_layer)) {}

PacsAssociation::~PacsAssociation() { abort_association(); }

Status PacsAssociation::open_association() {
  const ReportDestination& destination = *config_.report_destination;
  auto client = std::make_unique<StorageClient>();
  client->setAETitle(config_.ae_title);
  client->setPeerAETitle(destination.ae_title);
  client->setPeerHostName(destination.address.host);
  client->setPeerPort(destination.address.port);
  client->setConnectionTimeout(kConnectionTimeoutS);
  client->setACSETimeout(kNegotiationTimeoutS);
  client->setDIMSEBlockingMode(DIMSE_NONBLOCKING);
  for (const char* sop_class_uid : {UID_EnhancedSRStorage, UID_SecondaryCaptureImageStorage}) {
    client->addPresentationContext(sop_class_uid,
                                   {UID_LittleEndianExplicitTransferSyntax, UID_LittleEndianImplicitTransferSyntax});
  }
  OFCondition condition = client->initNetwork();
  condition = condition.good() ? client->useSecureConnection(&layer_) : condition;
  condition = condition.good() ? client->negotiateAssociation() : condition;
  client_ = std::move(client);
  if (condition.good() && !accepts_class(UID_EnhancedSRStorage)) {
    condition = NET_EC_NoAcceptablePresentationContexts;
  }
  if (condition.bad()) {
    abort_association();
    return make_error(ErrorCode::kUnavailable, "no association for Enhanced SR with {} at {}: {}", destination.ae_title,
                      destination.address.to_string(), condition.text());
  }
  return {};
}

bool PacsAssociation::accepts_class(const char* sop_class_uid) const {
  return client_->findAnyPresentationContextID(sop_class_uid, "") != 0;
}

Status PacsAssociation::store_instance(DcmDataset& instance, std::chrono::seconds timeout) {
  client_->setDIMSETimeout(Uint32(timeout.count()));
  Uint16 status = 0;
  const T_ASC_PresentationContextID context_id =
      client_->findAnyPresentationContextID(imaging::get_string(instance, DCM_SOPClassUID), "");
  if (const OFCondition condition = client_->sendSTORERequest(context_id, "", &instance, status); condition.bad()) {
    abort_association();
    return make_error(ErrorCode::kUnavailable, "C-STORE failed: {}", condition.text());
  }
  if (!is_acknowledgement(status)) {
    // The PACS's Error Comment could name the patient.
    return make_error(ErrorCode::kUnavailable, "the PACS answered with status {:04X}", status);
  }
  return {};
}

void PacsAssociation::release_association() {
  client_->releaseAssociation();
  abort_association();
}

void PacsAssociation::abort_association() {
  layer_.shut_down_socket();  // DCMTK would wait for the peer to close it.
  client_.reset();
  layer_.release_socket();
}

}  // namespace twinfer::gateway
