#include "gateway/dicom/pacs_association.h"
#include "imaging/dicom/dataset.h"

#include <arpa/inet.h>
#include <dcmtk/dcmnet/dimse.h>
#include <dcmtk/ofstd/ofsockad.h>

namespace twinfer::gateway {
namespace {

constexpr int kConnectionTimeoutS = 5;
constexpr int kNegotiationTimeoutS = 30;

// A warning means that the PACS has stored the report, with changes. Some answer a second copy with "duplicate".
bool is_acknowledgement(Uint16 status) {
  return status == STATUS_Success || DICOM_WARNING_STATUS(status) || status == STATUS_N_DuplicateSOPInstance;
}

// DCMTK has 64 bytes for an address, which is too little for some host names. Neither address is transmitted.
OFCondition set_numeric_addresses(T_ASC_Parameters* parameters, const config::Address& peer) {
  OFSockAddr address;
  OFStandard::getAddressByHostname(peer.host.c_str(), address);
  if (address.getFamily() != AF_INET) {
    return makeDcmnetCondition(DULC_UNKNOWNHOST, OF_error, "the host name has no IPv4 address");
  }
  std::array<char, INET_ADDRSTRLEN> host{};
  inet_ntop(AF_INET, &address.getSockaddr_in()->sin_addr, host.data(), host.size());
  return ASC_setPresentationAddresses(parameters, "localhost", fmt::format("{}:{}", host.data(), peer.port).c_str());
}

}  // namespace

PacsAssociation::PacsAssociation(const DicomConfig& config, std::shared_ptr<DcmTLSTransportLayer> tls_layer)
    : config_(config), layer_(std::move(tls_layer)) {}

PacsAssociation::~PacsAssociation() { abort_association(); }

Status PacsAssociation::open_association() {
  OFCondition condition = request_association();
  if (condition.bad()) {
    free_association();
  } else if (!accepts_class(UID_EnhancedSRStorage)) {
    condition = NET_EC_NoAcceptablePresentationContexts;
    abort_association();
  }
  if (condition.bad()) {
    const ReportDestination& destination = *config_.report_destination;
    return make_error(ErrorCode::kUnavailable, "no association for Enhanced SR with {} at {}: {}", destination.ae_title,
                      destination.address.to_string(), condition.text());
  }
  return {};
}

OFCondition PacsAssociation::request_association() {
  const ReportDestination& destination = *config_.report_destination;
  dcmConnectionTimeout.set(kConnectionTimeoutS);
  T_ASC_Parameters* parameters = nullptr;
  OFCondition condition = ASC_initializeNetwork(NET_REQUESTOR, 0, kNegotiationTimeoutS, &network_);
  condition = condition.good() ? ASC_setTransportLayer(network_, &layer_, /*takeoverOwnership=*/0) : condition;
  condition = condition.good() ? ASC_createAssociationParameters(&parameters, ASC_DEFAULTMAXPDU) : condition;
  if (condition.bad()) {
    return condition;
  }
  ASC_setTransportLayerType(parameters, /*useSecureLayer=*/OFTrue);
  ASC_setAPTitles(parameters, config_.ae_title.c_str(), destination.ae_title.c_str(), nullptr);
  std::array syntaxes = {UID_LittleEndianExplicitTransferSyntax, UID_LittleEndianImplicitTransferSyntax};
  ASC_addPresentationContext(parameters, 1, UID_EnhancedSRStorage, syntaxes.data(), syntaxes.size());
  ASC_addPresentationContext(parameters, 3, UID_SecondaryCaptureImageStorage, syntaxes.data(), syntaxes.size());
  condition = set_numeric_addresses(parameters, destination.address);
  const std::jthread timer = layer_.start_timer(std::chrono::seconds(kConnectionTimeoutS + kNegotiationTimeoutS));
  condition = condition.good() ? ASC_requestAssociation(network_, parameters, &association_) : condition;
  if (association_ == nullptr) {  // Otherwise it owns the parameters.
    ASC_destroyAssociationParameters(&parameters);
  }
  return condition;
}

bool PacsAssociation::accepts_class(const char* sop_class_uid) const {
  return ASC_findAcceptedPresentationContextID(association_, sop_class_uid) != 0;
}

Status PacsAssociation::store_instance(DcmDataset& instance, std::chrono::seconds timeout) {
  T_DIMSE_Message message = {DIMSE_C_STORE_RQ};
  T_DIMSE_C_StoreRQ& request = message.msg.CStoreRQ;
  request = {
      .MessageID = association_->nextMsgID++, .Priority = DIMSE_PRIORITY_MEDIUM, .DataSetType = DIMSE_DATASET_PRESENT};
  imaging::get_string(instance, DCM_SOPClassUID).copy(request.AffectedSOPClassUID, DIC_UI_LEN);
  imaging::get_string(instance, DCM_SOPInstanceUID).copy(request.AffectedSOPInstanceUID, DIC_UI_LEN);
  layer_.set_send_timeout(timeout);
  OFCondition condition = DIMSE_sendMessageUsingMemoryData(
      association_, ASC_findAcceptedPresentationContextID(association_, request.AffectedSOPClassUID), &message, nullptr,
      &instance, nullptr, nullptr);
  Uint16 status = STATUS_Pending;
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  const std::jthread timer = layer_.start_timer(timeout);
  // The standard has no pending status for a C-STORE, but some archives send one before the final status.
  while (condition.good() && DICOM_PENDING_STATUS(status)) {
    condition = receive_status(request.MessageID, status);
  }
  if (condition.bad()) {
    condition = std::chrono::steady_clock::now() >= deadline ? DIMSE_NODATAAVAILABLE : condition;
    abort_association();
    return make_error(ErrorCode::kUnavailable, "C-STORE failed: {}", condition.text());
  }
  if (!is_acknowledgement(status)) {
    // The PACS's Error Comment could name the patient.
    return make_error(ErrorCode::kUnavailable, "the PACS answered with status {:04X}", status);
  }
  return {};
}

OFCondition PacsAssociation::receive_status(Uint16 message_id, Uint16& status) {
  T_DIMSE_Message response{};
  T_ASC_PresentationContextID context_id = 0;
  DcmDataset* command = nullptr;
  const OFCondition condition =
      DIMSE_receiveCommand(association_, DIMSE_BLOCKING, 0, &context_id, &response, nullptr, &command);
  const std::unique_ptr<DcmDataset> command_owner(command);
  // DCMTK also fails for a response whose optional UIDs are empty, so this reads the command itself.
  if (command == nullptr || command->findAndGetUint16(DCM_Status, status).bad()) {
    return condition.bad() ? condition : DIMSE_BADMESSAGE;
  }
  const auto has_value = [&](const DcmTagKey& tag, Uint16 expected) {
    Uint16 value = 0;
    return command->findAndGetUint16(tag, value).good() && value == expected;
  };
  if (!has_value(DCM_CommandField, DIMSE_C_STORE_RSP) || !has_value(DCM_MessageIDBeingRespondedTo, message_id)) {
    return makeDcmnetCondition(DIMSEC_UNEXPECTEDRESPONSE, OF_error, "the response belongs to another message");
  }
  return EC_Normal;
}

void PacsAssociation::release_association() {
  const std::jthread timer = layer_.start_timer(std::chrono::seconds(kNegotiationTimeoutS));
  if (ASC_releaseAssociation(association_).good()) {
    free_association();
  }
  abort_association();
}

void PacsAssociation::abort_association() {
  if (association_ != nullptr) {
    layer_.shut_down_socket(SHUT_RD);  // DCMTK would wait for the peer to close it.
    ASC_abortAssociation(association_);
  }
  free_association();
}

void PacsAssociation::free_association() {
  ASC_destroyAssociation(&association_);
  ASC_dropNetwork(&network_);
  layer_.release_socket();
}

}  // namespace twinfer::gateway
