#include "gateway/dicom/association.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <dcmtk/dcmdata/dcuid.h>
#include <spdlog/spdlog.h>

#include "gateway/dicom/instance_buffer.h"
#include "identity/certificate.h"
#include "imaging/dicom/dataset.h"

namespace twinfer::gateway {
namespace {

constexpr int kIdleTimeoutS = 60;
constexpr size_t kMaxErrorCommentLength = 64;

// A class that DCMTK does not know is private, or newer than its dictionary, and is taken for a storage class.
bool is_served_class(const char* uid) {
  return std::string_view(uid) == UID_VerificationSOPClass || dcmIsaStorageSOPClassUID(uid, ESSC_All) ||
         dcmFindNameOfUID(uid) == nullptr;
}

// DCMTK parses no command with a UID above 64 characters. Returns the message id if `command` is a C-STORE request.
std::optional<uint16_t> get_store_message_id(DcmDataset& command) {
  Uint16 command_field = 0;
  Uint16 data_set_type = 0;
  Uint16 message_id = 0;
  if (command.findAndGetUint16(DCM_CommandField, command_field).bad() || command_field != DIMSE_C_STORE_RQ ||
      command.findAndGetUint16(DCM_CommandDataSetType, data_set_type).bad() || data_set_type == DIMSE_DATASET_NULL ||
      command.findAndGetUint16(DCM_MessageID, message_id).bad()) {
    return std::nullopt;
  }
  return message_id;
}

// Empties DCMTK's list, since its functions fail for a presentation context with more than 50 entries.
std::vector<std::string> take_transfer_syntaxes(DUL_PRESENTATIONCONTEXT& proposal) {
  std::vector<std::string> syntaxes;
  while (proposal.proposedTransferSyntax != nullptr && LST_Count(&proposal.proposedTransferSyntax) > 0) {
    auto* syntax = static_cast<DUL_TRANSFERSYNTAX*>(LST_Dequeue(&proposal.proposedTransferSyntax));
    syntaxes.emplace_back(syntax->transferSyntax);
    std::free(syntax);
  }
  return syntaxes;
}

std::vector<DUL_PRESENTATIONCONTEXT*> list_proposals(LST_HEAD* list) {
  std::vector<DUL_PRESENTATIONCONTEXT*> proposals;
  for (void* node = list == nullptr ? nullptr : LST_Position(&list, LST_Head(&list)); node != nullptr;
       node = LST_Next(&list)) {
    proposals.push_back(static_cast<DUL_PRESENTATIONCONTEXT*>(node));
  }
  return proposals;
}

// Null without a comment.
std::unique_ptr<DcmDataset> create_status_detail(const StoreOutcome& outcome) {
  if (outcome.comment.empty()) {
    return nullptr;
  }
  auto detail = std::make_unique<DcmDataset>();
  detail->putAndInsertString(DCM_ErrorComment, outcome.comment.substr(0, kMaxErrorCommentLength).c_str());
  return detail;
}

class Association {
 public:
  Association(AssociationContext& context, IncomingConnection& connection)
      : context_(context), connection_(connection) {}
  ~Association() {
    if (association_ != nullptr) {
      ASC_dropSCPAssociation(association_, /*timeout=*/1);
      ASC_destroyAssociation(&association_);
    }
    if (network_ != nullptr) {
      ASC_dropNetwork(&network_);
    }
  }

  // Returns the outcome.
  const char* serve_peer(int socket) {
    if (const OFCondition condition = connection_.layer.receive_association(socket, network_, association_);
        condition.bad()) {
      // DCMTK prints the first byte in hexadecimal, and a TLS handshake starts with 0x16.
      const bool is_tls = std::string_view(condition.text()).ends_with("PDU type: 16");
      spdlog::info(
          "a DICOM connection from {} made no valid association request: {}", connection_.peer_address,
          is_tls ? "it has started TLS, which needs dicom.certificate and dicom.private_key" : condition.text());
      return "failed";
    }
    if (!admit_peer(connection_.peer_address)) {
      return "rejected";
    }
    connection_.is_admitted = true;
    negotiate_contexts();
    OFCondition condition = ASC_acknowledgeAssociation(association_);
    while (condition.good()) {
      condition = serve_command();
    }
    reservation_.reset();  // Before the release's response, after which the sender may associate again.
    connection_.is_admitted = false;
    if (condition == DUL_PEERREQUESTEDRELEASE) {
      ASC_acknowledgeRelease(association_);
      return "released";
    }
    spdlog::info("a DICOM association ended without release: {}", condition.text());
    return "aborted";
  }

 private:
  std::string get_certificate_name() const {
    std::vector<uint8_t> encoded(ASC_getPeerCertificateLength(association_));
    const auto byte_count =
        int64_t(encoded.empty() ? 0 : ASC_getPeerCertificate(association_, encoded.data(), encoded.size()));
    const uint8_t* data = encoded.data();
    const identity::Certificate certificate(byte_count > 0 ? d2i_X509(nullptr, &data, byte_count) : nullptr, X509_free);
    return certificate != nullptr ? identity::get_subject(certificate).name : "";
  }

  bool admit_peer(const std::string& peer_address) {
    const DUL_ASSOCIATESERVICEPARAMETERS& request = association_->params->DULparams;
    const std::string calling_title(absl::StripAsciiWhitespace(request.callingAPTitle));
    const std::string called_title(absl::StripAsciiWhitespace(request.calledAPTitle));
    claimant_ = {context_.config.get_priority(calling_title), calling_title + '@' + peer_address};
    caller_ = {"dicom", calling_title, peer_address, get_certificate_name()};
    T_ASC_RejectParameters rejection = {ASC_RESULT_REJECTEDPERMANENT, ASC_SOURCE_SERVICEUSER};
    std::string cause;
    if (!context_.config.accepts_any_calling_title && !context_.config.calling_ae_titles.contains(calling_title)) {
      rejection.reason = ASC_REASON_SU_CALLINGAETITLENOTRECOGNIZED;
      cause = "it is not in dicom.calling_ae_titles";
    } else if (called_title != context_.config.ae_title) {
      rejection.reason = ASC_REASON_SU_CALLEDAETITLENOTRECOGNIZED;
      cause = fmt::format("it called '{}', not '{}'", absl::CEscape(called_title), context_.config.ae_title);
    } else if (reservation_ = context_.association_quota.try_reserve(claimant_); !reservation_) {
      rejection = {ASC_RESULT_REJECTEDTRANSIENT, ASC_SOURCE_SERVICEPROVIDER_PRESENTATION_RELATED,
                   ASC_REASON_SP_PRES_LOCALLIMITEXCEEDED};
      cause = "its priority's or its own share of dicom.max_association_count is in use";
    } else {
      return true;
    }
    spdlog::warn("rejected a DICOM association from '{}': {}", absl::CEscape(calling_title), cause);
    context_.intake.get_access_log().record_event(caller_, {.action = "connect", .outcome = "denied"});
    ASC_rejectAssociation(association_, &rejection);
    return false;
  }

  // Every storage class is accepted, so that the filter can answer for it. The sender's first readable transfer syntax
  // is chosen, since it is usually that of its file.
  void negotiate_contexts() {
    T_ASC_Parameters* parameters = association_->params;
    for (DUL_PRESENTATIONCONTEXT* proposal : list_proposals(parameters->DULparams.requestedPresentationContext)) {
      const std::vector<std::string> syntaxes = take_transfer_syntaxes(*proposal);
      const auto syntax = std::ranges::find_if(
          syntaxes, [](const std::string& uid) { return imaging::is_readable_transfer_syntax(uid.c_str()); });
      if (!is_served_class(proposal->abstractSyntax)) {
        ASC_refusePresentationContext(parameters, proposal->presentationContextID, ASC_P_ABSTRACTSYNTAXNOTSUPPORTED);
      } else if (syntax == syntaxes.end()) {
        ASC_refusePresentationContext(parameters, proposal->presentationContextID, ASC_P_TRANSFERSYNTAXESNOTSUPPORTED);
      } else {
        ASC_acceptPresentationContext(parameters, proposal->presentationContextID, syntax->c_str());
      }
    }
  }

  OFCondition serve_command() {
    T_DIMSE_Message message{};
    T_ASC_PresentationContextID context_id = 0;
    DcmDataset* command = nullptr;
    const OFCondition condition =
        DIMSE_receiveCommand(association_, DIMSE_NONBLOCKING, kIdleTimeoutS, &context_id, &message, nullptr, &command);
    const std::unique_ptr<DcmDataset> command_owner(command);
    if (condition.bad()) {
      const auto message_id = command == nullptr ? std::nullopt : get_store_message_id(*command);
      return message_id ? refuse_store_request(*message_id) : condition;
    }
    if (message.CommandField == DIMSE_C_ECHO_RQ) {
      return DIMSE_sendEchoResponse(association_, context_id, &message.msg.CEchoRQ, STATUS_Success, nullptr);
    }
    if (message.CommandField == DIMSE_C_STORE_RQ) {
      return serve_store_request(context_id, message.msg.CStoreRQ);
    }
    return DIMSE_BADCOMMANDTYPE;
  }

  OFCondition serve_store_request(T_ASC_PresentationContextID context_id, const T_DIMSE_C_StoreRQ& request) {
    T_ASC_PresentationContext presentation{};
    if (ASC_findAcceptedPresentationContext(association_->params, context_id, &presentation).bad()) {
      return DIMSE_NOVALIDPRESENTATIONCONTEXTID;
    }
    // LOW is the default of some toolkits, so it lowers nothing. An archive's HIGH must not overtake live scans.
    Claimant claimant = claimant_;
    if (claimant.priority == Priority::kLive && request.Priority == DIMSE_PRIORITY_HIGH) {
      claimant.priority = Priority::kUrgent;
    }
    Receipt receipt = context_.intake.create_receipt();
    receipt.is_abandoned = [this] { return connection_.layer.has_peer_closed(); };
    InstanceBuffer buffer(context_.memory_quota, claimant);
    if (const OFCondition condition = receive_file(association_, presentation, buffer, kIdleTimeoutS);
        condition.bad()) {
      return condition;
    }
    const Result<std::string_view> contents = buffer.get_contents();
    const StoreOutcome outcome = contents.is_ok()
                                     ? context_.intake.submit_instance(*contents, claimant, caller_, receipt, {})
                                     : context_.intake.refuse_unidentified_instance(contents.get_error(), caller_);
    T_DIMSE_C_StoreRSP response{};
    response.DimseStatus = static_cast<uint16_t>(outcome.status);
    return DIMSE_sendStoreResponse(association_, context_id, &request, &response, create_status_detail(outcome).get());
  }

  // The response's UIDs are optional (PS3.7 9.3.1.2), but DIMSE_sendStoreResponse() requires them.
  OFCondition refuse_store_request(uint16_t message_id) {
    InstanceBuffer buffer(context_.memory_quota, claimant_);
    InstanceStream stream(buffer);
    T_ASC_PresentationContextID context_id = 0;
    const OFCondition condition = DIMSE_receiveDataSetInFile(association_, DIMSE_NONBLOCKING, kIdleTimeoutS,
                                                             &context_id, &stream, nullptr, nullptr);
    if (condition.bad()) {
      return condition;
    }
    const Error error = {ErrorCode::kInvalidArgument, "a UID of the command is missing or exceeds 64 characters"};
    const StoreOutcome outcome = context_.intake.refuse_unidentified_instance(error, caller_);
    T_DIMSE_Message message = {DIMSE_C_STORE_RSP};
    message.msg.CStoreRSP = {.MessageIDBeingRespondedTo = message_id,
                             .DataSetType = DIMSE_DATASET_NULL,
                             .DimseStatus = static_cast<uint16_t>(outcome.status)};
    return DIMSE_sendMessageUsingMemoryData(association_, context_id, &message, create_status_detail(outcome).get(),
                                            nullptr, nullptr, nullptr);
  }

  AssociationContext& context_;
  IncomingConnection& connection_;
  T_ASC_Network* network_ = nullptr;
  T_ASC_Association* association_ = nullptr;
  Caller caller_;
  Claimant claimant_;
  std::optional<ResourceQuota::Reservation> reservation_;
};

}  // namespace

void serve_association(AssociationContext& context, IncomingConnection& connection, int socket) {
  context.associations.count_outcome(Association(context, connection).serve_peer(socket));
  connection.layer.release_socket();
}

}  // namespace twinfer::gateway
