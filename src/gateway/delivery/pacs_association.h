// One outgoing association with a PACS: the storage, query and retrieval service classes, as user.
#pragma once

#include <dcmtk/dcmdata/dcdatset.h>
#include <dcmtk/dcmnet/dimse.h>

#include "gateway/dicom/socket_layer.h"

namespace twinfer::gateway {

using QueryMatches = std::vector<std::unique_ptr<DcmDataset>>;

struct QueryAnswer {
  Uint16 status = STATUS_Success;  // The final one.
  QueryMatches matches;
};

const char* get_class_name(const char* sop_class_uid);

// ProposedClasses::received_uids for the radiographs and `sop_class_uid`, which may be empty.
std::vector<std::string> list_retrieved_classes(const std::string& sop_class_uid);

// SOP classes.
struct ProposedClasses {
  std::vector<const char*> required_uids;  // If there are any, the peer must accept one.
  std::vector<const char*> optional_uids;
  std::vector<std::string> received_uids;  // For C-GET. At most 6, since each needs a context per transfer syntax.
};

// Used by one thread, except for cancel_transfers(). It can be opened again after it has closed.
class PacsAssociation {
 public:
  static constexpr size_t kMaxMatchCount = 1024;
  static constexpr size_t kMaxMatchBytes = 16384;

  // `peer` outlives this object.
  PacsAssociation(std::string calling_ae_title, const Peer& peer, ProposedClasses classes,
                  std::shared_ptr<DcmTLSTransportLayer> tls_layer);
  ~PacsAssociation();

  bool is_open() const { return association_ != nullptr; }
  // For the next call of open_association().
  void set_received_classes(std::vector<std::string> uids) { classes_.received_uids = std::move(uids); }
  Status open_association();
  // Whether the PACS has accepted this SOP class on the open association.
  bool accepts_class(const char* sop_class_uid) const;
  // The first of kReportClasses that the peer accepts, or null.
  const char* find_report_class() const;
  // Succeeds if the PACS has the instance. Closes the association if the PACS reads nothing for `timeout`, or has not
  // answered this instance `timeout` after its transmission.
  Status store_instance(DcmDataset& instance, std::chrono::seconds timeout);
  // A Study Root C-FIND. Closes the association if that takes more than `timeout`, or if the matches exceed
  // `max_match_count` or kMaxMatchBytes.
  Result<QueryAnswer> send_query(DcmDataset& query, std::chrono::seconds timeout, size_t max_match_count);
  // A Study Root C-GET and C-MOVE. They return the final status. `handle_instance` gets each file, or why it is too
  // large, and returns whether it takes it.
  using InstanceHandler = std::function<bool(Result<std::string>)>;
  Result<Uint16> get_instances(DcmDataset& identifier, std::chrono::seconds timeout,
                               const InstanceHandler& handle_instance);
  Result<Uint16> move_instances(DcmDataset& identifier, const std::string& destination_ae_title,
                                std::chrono::seconds timeout);
  // Requires the class Verification. Closes the association after a failure.
  Status send_echo(std::chrono::seconds timeout);
  void release_association();
  // Makes the current transfer and all later ones fail.
  void cancel_transfers() {
    layer_.cancel_reads();
    layer_.shut_down_socket(SHUT_RDWR);
  }

 private:
  struct Response {
    Uint16 status = 0;
    bool has_dataset = false;
  };

  OFCondition request_association();
  // Returns the final status. Appends the datasets of pending responses to `matches`.
  Result<Uint16> exchange_messages(T_DIMSE_Message& request, Uint16 message_id, const char* sop_class_uid,
                                   DcmDataset& dataset, std::chrono::seconds timeout, QueryMatches& matches,
                                   size_t max_match_count = kMaxMatchCount,
                                   const InstanceHandler& handle_instance = {});
  // With `handle_instance`, it also serves a C-STORE request, and leaves `response` pending.
  OFCondition receive_response(Uint16 command_field, Uint16 message_id, Response& response,
                               const InstanceHandler& handle_instance);
  OFCondition receive_instance(T_ASC_PresentationContextID context_id, const T_DIMSE_C_StoreRQ& request,
                               const InstanceHandler& handle_instance);
  OFCondition receive_dataset(T_ASC_PresentationContextID context_id, DcmDataset& dataset);
  void abort_association();
  void free_association();

  const std::string calling_ae_title_;
  const Peer& peer_;
  ProposedClasses classes_;
  SocketLayer layer_;
  T_ASC_Network* network_ = nullptr;
  T_ASC_Association* association_ = nullptr;
};

}  // namespace twinfer::gateway
