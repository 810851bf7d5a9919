#include "gateway/delivery/pacs_association.h"

#include <arpa/inet.h>
#include <dcmtk/dcmdata/dcistrmb.h>
#include <dcmtk/dcmdata/dcostrmb.h>
#include <dcmtk/ofstd/ofsockad.h>
#include <fmt/ranges.h>

#include "gateway/dicom/instance_buffer.h"
#include "gateway/rendering/report.h"
#include "imaging/dicom/dataset.h"

namespace twinfer::gateway {
namespace {

constexpr int kConnectionTimeoutS = 5;
constexpr int kNegotiationTimeoutS = 30;
constexpr int kReleaseTimeoutS = 1;
constexpr Uint16 kResponseCommandBit = 0x8000;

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

// A context has one transfer syntax, so each that an image may be stored in gets its own, and the PACS need not convert
// it.
void propose_received_classes(T_ASC_Parameters* parameters, const std::vector<std::string>& sop_class_uids) {
  std::vector<const char*> syntaxes = {UID_LittleEndianExplicitTransferSyntax};
  for (int index = 0; DcmXfer(E_TransferSyntax(index)).getXfer() != EXS_Unknown; ++index) {
    const char* uid = DcmXfer(E_TransferSyntax(index)).getXferID();
    if (index != EXS_LittleEndianExplicit && imaging::is_readable_transfer_syntax(uid)) {
      syntaxes.push_back(uid);
    }
  }
  for (const std::string& sop_class_uid : sop_class_uids) {
    for (const char* syntax : syntaxes) {
      ASC_addPresentationContext(parameters,
                                 T_ASC_PresentationContextID(2 * ASC_countPresentationContexts(parameters) + 1),
                                 sop_class_uid.c_str(), &syntax, 1, ASC_SC_ROLE_SCP);
    }
  }
}

const char* get_operation_name(T_DIMSE_Command command) {
  return command == DIMSE_C_FIND_RQ   ? "C-FIND"
         : command == DIMSE_C_GET_RQ  ? "C-GET"
         : command == DIMSE_C_MOVE_RQ ? "C-MOVE"
                                      : "C-STORE";
}

// PS3.8 section 9.3.4.
std::string describe_rejection(T_ASC_Parameters* parameters) {
  T_ASC_RejectParameters rejection{};
  ASC_getRejectParameters(parameters, &rejection);
  static const std::map<T_ASC_RejectParametersReason, const char*> kReasons = {
      {ASC_REASON_SU_APPCONTEXTNAMENOTSUPPORTED, "it does not support the application context"},
      {ASC_REASON_SU_CALLINGAETITLENOTRECOGNIZED, "it does not recognise the calling AE title"},
      {ASC_REASON_SU_CALLEDAETITLENOTRECOGNIZED, "it does not recognise the called AE title"},
      {ASC_REASON_SP_ACSE_PROTOCOLVERSIONNOTSUPPORTED, "it does not support the protocol version"},
      {ASC_REASON_SP_PRES_TEMPORARYCONGESTION, "it is congested"},
      {ASC_REASON_SP_PRES_LOCALLIMITEXCEEDED, "a local limit is exceeded"}};
  const auto reason = kReasons.find(rejection.reason);
  return fmt::format("Association Rejected {}: {}",
                     rejection.result == ASC_RESULT_REJECTEDPERMANENT ? "permanently" : "for now",
                     reason == kReasons.end() ? "it gives no reason" : reason->second);
}

}  // namespace

const char* get_class_name(const char* sop_class_uid) {
  return sop_class_uid == std::string_view(UID_FINDStudyRootQueryRetrieveInformationModel)
             ? "Study Root C-FIND"
             : dcmFindNameOfUID(sop_class_uid, sop_class_uid);
}

std::vector<std::string> list_retrieved_classes(const std::string& sop_class_uid) {
  std::set<std::string> uids = {UID_ComputedRadiographyImageStorage, UID_DigitalXRayImageStorageForPresentation,
                                UID_DigitalXRayImageStorageForProcessing, UID_SecondaryCaptureImageStorage,
                                sop_class_uid};
  uids.erase("");
  return {uids.begin(), uids.end()};
}

PacsAssociation::PacsAssociation(std::string calling_ae_title, const Peer& peer, ProposedClasses classes,
                                 std::shared_ptr<DcmTLSTransportLayer> tls_layer)
    : calling_ae_title_(std::move(calling_ae_title)),
      peer_(peer),
      classes_(std::move(classes)),
      layer_(std::move(tls_layer)) {}

PacsAssociation::~PacsAssociation() { abort_association(); }

Status PacsAssociation::open_association() {
  const std::vector<const char*>& required_uids = classes_.required_uids;
  const OFCondition condition = request_association();
  std::string cause = condition.text();
  if (condition.bad()) {
    cause = condition == DUL_ASSOCIATIONREJECTED && is_open() ? describe_rejection(association_->params) : cause;
    free_association();
  } else if (!required_uids.empty() &&
             std::ranges::none_of(required_uids, std::bind_front(&PacsAssociation::accepts_class, this))) {
    std::vector<const char*> names;
    std::ranges::transform(required_uids, std::back_inserter(names), get_class_name);
    cause = fmt::format("it does not accept {}", fmt::join(names, " or "));
    abort_association();
  }
  return is_open() ? Status()
                   : make_error(ErrorCode::kUnavailable, "no association with {}: {}", peer_.to_string(), cause);
}

OFCondition PacsAssociation::request_association() {
  dcmConnectionTimeout.set(kConnectionTimeoutS);
  T_ASC_Parameters* parameters = nullptr;
  OFCondition condition = ASC_initializeNetwork(NET_REQUESTOR, 0, kNegotiationTimeoutS, &network_);
  condition = condition.good() ? ASC_setTransportLayer(network_, &layer_, /*takeoverOwnership=*/0) : condition;
  condition = condition.good() ? ASC_createAssociationParameters(&parameters, ASC_DEFAULTMAXPDU) : condition;
  if (condition.bad()) {
    return condition;
  }
  ASC_setTransportLayerType(parameters, /*useSecureLayer=*/OFTrue);
  ASC_setAPTitles(parameters, calling_ae_title_.c_str(), peer_.ae_title.c_str(), nullptr);
  std::array syntaxes = {UID_LittleEndianExplicitTransferSyntax, UID_LittleEndianImplicitTransferSyntax};
  std::vector<const char*> uids = classes_.required_uids;
  uids.insert(uids.end(), classes_.optional_uids.begin(), classes_.optional_uids.end());
  for (size_t index = 0; index < uids.size(); ++index) {
    ASC_addPresentationContext(parameters, T_ASC_PresentationContextID(2 * index + 1), uids[index], syntaxes.data(),
                               syntaxes.size());
  }
  propose_received_classes(parameters, classes_.received_uids);
  condition = set_numeric_addresses(parameters, peer_.address);
  const DeadlineTimer::Handle timer =
      layer_.start_timer(std::chrono::seconds(kConnectionTimeoutS + kNegotiationTimeoutS));
  condition = condition.good() ? ASC_requestAssociation(network_, parameters, &association_) : condition;
  if (association_ == nullptr) {  // Otherwise it owns the parameters.
    ASC_destroyAssociationParameters(&parameters);
  }
  return condition;
}

bool PacsAssociation::accepts_class(const char* sop_class_uid) const {
  return is_open() && ASC_findAcceptedPresentationContextID(association_, sop_class_uid) != 0;
}

const char* PacsAssociation::find_report_class() const {
  const auto* uid = std::ranges::find_if(kReportClasses, std::bind_front(&PacsAssociation::accepts_class, this));
  return uid == kReportClasses.end() ? nullptr : *uid;
}

Status PacsAssociation::store_instance(DcmDataset& instance, std::chrono::seconds timeout) {
  T_DIMSE_Message message = {DIMSE_C_STORE_RQ};
  T_DIMSE_C_StoreRQ& request = message.msg.CStoreRQ;
  request = {
      .MessageID = association_->nextMsgID++, .Priority = DIMSE_PRIORITY_MEDIUM, .DataSetType = DIMSE_DATASET_PRESENT};
  imaging::get_string(instance, DCM_SOPClassUID).copy(request.AffectedSOPClassUID, DIC_UI_LEN);
  imaging::get_string(instance, DCM_SOPInstanceUID).copy(request.AffectedSOPInstanceUID, DIC_UI_LEN);
  QueryMatches datasets;
  TWINFER_ASSIGN_OR_RETURN(
      const Uint16 status,
      exchange_messages(message, request.MessageID, request.AffectedSOPClassUID, instance, timeout, datasets));
  if (!is_acknowledgement(status)) {
    // The PACS's Error Comment could name the patient.
    return make_error(ErrorCode::kUnavailable, "the PACS answered with status {:04X}", status);
  }
  return {};
}

Result<QueryAnswer> PacsAssociation::send_query(DcmDataset& query, std::chrono::seconds timeout,
                                                size_t max_match_count) {
  constexpr std::string_view kSopClassUid = UID_FINDStudyRootQueryRetrieveInformationModel;
  if (!accepts_class(kSopClassUid.data())) {
    return make_error(ErrorCode::kUnavailable, "{} at {} does not accept Study Root C-FIND from {}", peer_.ae_title,
                      peer_.address.to_string(), calling_ae_title_);
  }
  T_DIMSE_Message message = {DIMSE_C_FIND_RQ};
  T_DIMSE_C_FindRQ& request = message.msg.CFindRQ;
  request = {
      .MessageID = association_->nextMsgID++, .Priority = DIMSE_PRIORITY_MEDIUM, .DataSetType = DIMSE_DATASET_PRESENT};
  kSopClassUid.copy(request.AffectedSOPClassUID, DIC_UI_LEN);
  QueryAnswer answer;
  TWINFER_ASSIGN_OR_RETURN(answer.status, exchange_messages(message, request.MessageID, request.AffectedSOPClassUID,
                                                            query, timeout, answer.matches, max_match_count));
  return answer;
}

Result<Uint16> PacsAssociation::get_instances(DcmDataset& identifier, std::chrono::seconds timeout,
                                              const InstanceHandler& handle_instance) {
  T_DIMSE_Message message = {DIMSE_C_GET_RQ};
  T_DIMSE_C_GetRQ& request = message.msg.CGetRQ;
  request = {association_->nextMsgID++, UID_GETStudyRootQueryRetrieveInformationModel, DIMSE_PRIORITY_LOW,
             DIMSE_DATASET_PRESENT};
  QueryMatches datasets;
  return exchange_messages(message, request.MessageID, request.AffectedSOPClassUID, identifier, timeout, datasets,
                           kMaxMatchCount, handle_instance);
}

Result<Uint16> PacsAssociation::move_instances(DcmDataset& identifier, const std::string& destination_ae_title,
                                               std::chrono::seconds timeout) {
  T_DIMSE_Message message = {DIMSE_C_MOVE_RQ};
  T_DIMSE_C_MoveRQ& request = message.msg.CMoveRQ;
  request = {association_->nextMsgID++, UID_MOVEStudyRootQueryRetrieveInformationModel, DIMSE_PRIORITY_LOW,
             DIMSE_DATASET_PRESENT};
  destination_ae_title.copy(request.MoveDestination, DIC_AE_LEN);
  QueryMatches datasets;
  return exchange_messages(message, request.MessageID, request.AffectedSOPClassUID, identifier, timeout, datasets);
}

Status PacsAssociation::send_echo(std::chrono::seconds timeout) {
  const DeadlineTimer::Handle timer = layer_.start_timer(timeout);
  DIC_US status = 0;
  DcmDataset* detail = nullptr;
  const OFCondition condition =
      DIMSE_echoUser(association_, association_->nextMsgID++, DIMSE_BLOCKING, 0, &status, &detail);
  const std::unique_ptr<DcmDataset> detail_owner(detail);
  if (condition.bad() || status != STATUS_Success) {
    abort_association();
    return make_error(ErrorCode::kUnavailable, "C-ECHO failed: {}",
                      condition.bad() ? condition.text() : fmt::format("status {:04X}", status));
  }
  return {};
}

Result<Uint16> PacsAssociation::exchange_messages(T_DIMSE_Message& request, Uint16 message_id,
                                                  const char* sop_class_uid, DcmDataset& dataset,
                                                  std::chrono::seconds timeout, QueryMatches& matches,
                                                  size_t max_match_count, const InstanceHandler& handle_instance) {
  const T_ASC_PresentationContextID context_id = ASC_findAcceptedPresentationContextID(association_, sop_class_uid);
  layer_.set_send_timeout(timeout);
  OFCondition condition =
      DIMSE_sendMessageUsingMemoryData(association_, context_id, &request, nullptr, &dataset, nullptr, nullptr);
  Response response = {STATUS_Pending};
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  const DeadlineTimer::Handle timer = layer_.start_timer(timeout);
  // The standard has no pending status for a C-STORE, but some archives send one before the final status.
  while (condition.good() && DICOM_PENDING_STATUS(response.status)) {
    condition = receive_response(request.CommandField | kResponseCommandBit, message_id, response, handle_instance);
    if (condition.good() && request.CommandField != DIMSE_C_STORE_RQ && response.has_dataset) {
      auto match = std::make_unique<DcmDataset>();
      condition = matches.size() < max_match_count
                      ? receive_dataset(context_id, *match)
                      : makeDcmnetCondition(DIMSEC_OUTOFRESOURCES, OF_error,
                                            fmt::format("over {} matches", max_match_count).c_str());
      if (DICOM_PENDING_STATUS(response.status)) {
        matches.push_back(std::move(match));
      }
    }
  }
  if (condition.bad()) {
    condition = std::chrono::steady_clock::now() >= deadline ? DIMSE_NODATAAVAILABLE : condition;
    abort_association();
    return make_error(ErrorCode::kUnavailable, "{} failed: {}", get_operation_name(request.CommandField),
                      condition.text());
  }
  return response.status;
}

// The fixed buffer bounds the memory and the parser's recursion.
OFCondition PacsAssociation::receive_dataset(T_ASC_PresentationContextID context_id, DcmDataset& dataset) {
  std::vector<char> buffer(kMaxMatchBytes);
  DcmOutputBufferStream output(buffer.data(), offile_off_t(buffer.size()));
  T_ASC_PresentationContext context{};
  OFCondition condition = ASC_findAcceptedPresentationContext(association_->params, context_id, &context);
  condition = condition.good()
                  ? DIMSE_receiveDataSetInFile(association_, DIMSE_BLOCKING, 0, &context_id, &output, nullptr, nullptr)
                  : condition;
  if (condition.bad()) {
    return condition;
  }
  DcmInputBufferStream input;
  input.setBuffer(buffer.data(), output.tell());
  input.setEos();
  dataset.transferInit();
  condition = dataset.read(input, DcmXfer(context.acceptedTransferSyntax).getXfer());
  dataset.transferEnd();
  return condition;
}

OFCondition PacsAssociation::receive_instance(T_ASC_PresentationContextID context_id, const T_DIMSE_C_StoreRQ& request,
                                              const InstanceHandler& handle_instance) {
  T_ASC_PresentationContext context{};
  if (ASC_findAcceptedPresentationContext(association_->params, context_id, &context).bad()) {
    return DIMSE_NOVALIDPRESENTATIONCONTEXTID;
  }
  ResourceQuota quota(4 * imaging::kMaxFileByteCount);  // Only the buffer's own limit applies.
  InstanceBuffer buffer(quota, {});
  const OFCondition condition = receive_file(association_, context, buffer, 0);
  if (condition.bad()) {
    return condition;
  }
  const Result<std::string_view> contents = buffer.get_contents();
  const bool is_taken = handle_instance(contents.is_ok() ? Result(std::string(*contents)) : contents.get_error());
  T_DIMSE_C_StoreRSP response{};
  response.DimseStatus = is_taken ? STATUS_Success : STATUS_STORE_Refused_OutOfResources;
  return DIMSE_sendStoreResponse(association_, context_id, &request, &response, nullptr);
}

OFCondition PacsAssociation::receive_response(Uint16 command_field, Uint16 message_id, Response& response,
                                              const InstanceHandler& handle_instance) {
  T_DIMSE_Message message{};
  T_ASC_PresentationContextID context_id = 0;
  DcmDataset* command = nullptr;
  const OFCondition condition =
      DIMSE_receiveCommand(association_, DIMSE_BLOCKING, 0, &context_id, &message, nullptr, &command);
  const std::unique_ptr<DcmDataset> command_owner(command);
  if (condition.good() && message.CommandField == DIMSE_C_STORE_RQ && handle_instance) {
    response = {STATUS_Pending};
    return receive_instance(context_id, message.msg.CStoreRQ, handle_instance);
  }
  // DCMTK also fails for a response whose optional UIDs are empty, so this reads the command itself.
  if (command == nullptr || command->findAndGetUint16(DCM_Status, response.status).bad()) {
    return condition.bad() ? condition : DIMSE_BADMESSAGE;
  }
  const auto has_value = [&](const DcmTagKey& tag, Uint16 expected) {
    Uint16 value = 0;
    return command->findAndGetUint16(tag, value).good() && value == expected;
  };
  if (!has_value(DCM_CommandField, command_field) || !has_value(DCM_MessageIDBeingRespondedTo, message_id)) {
    return makeDcmnetCondition(DIMSEC_UNEXPECTEDRESPONSE, OF_error, "the response belongs to another message");
  }
  response.has_dataset = !has_value(DCM_CommandDataSetType, DIMSE_DATASET_NULL);
  return EC_Normal;
}

// No operation is outstanding, so an abort loses nothing, and a late response would delay the next report.
void PacsAssociation::release_association() {
  const DeadlineTimer::Handle timer = layer_.start_timer(std::chrono::seconds(kReleaseTimeoutS));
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
