// An outgoing association with the PACS: the storage service class, as user.
#pragma once

#include "gateway/dicom/socket_layer.h"

class DcmDataset;

namespace twinfer::gateway {

// Used by one thread, except for cancel_transfers(). It can be opened again after it has closed.
class PacsAssociation {
 public:
  // `config` has a report destination, and outlives this object.
  PacsAssociation(const DicomConfig& config, std::shared_ptr<DcmTLSTransportLayer> tls_layer);
  ~PacsAssociation();

  bool is_open() const { return association_ != nullptr; }
  Status open_association();
  // Whether the PACS has accepted this SOP class on the open association.
  bool accepts_class(const char* sop_class_uid) const;
  // Succeeds if the PACS has the instance. Closes the association if the PACS reads nothing for `timeout`, or has not
  // answered this instance `timeout` after its transmission.
  Status store_instance(DcmDataset& instance, std::chrono::seconds timeout);
  void release_association();
  // Makes the current transfer and all later ones fail.
  void cancel_transfers() {
    layer_.cancel_reads();
    layer_.shut_down_socket(SHUT_RDWR);
  }

 private:
  OFCondition request_association();
  OFCondition receive_status(Uint16 message_id, Uint16& status);
  void abort_association();
  void free_association();

  const DicomConfig& config_;
  SocketLayer layer_;
  T_ASC_Network* network_ = nullptr;
  T_ASC_Association* association_ = nullptr;
};

}  // namespace twinfer::gateway
