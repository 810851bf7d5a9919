// An outgoing association with the PACS: the storage service class, as user.
#pragma once

#include "gateway/dicom/socket_layer.h"

class DcmDataset;
class DcmSCU;

namespace twinfer::gateway {

// Used by one thread, except for cancel_transfers(). It can be opened again after it has closed.
class PacsAssociation {
 public:
  // `config` has a report destination, and outlives this object.
  PacsAssociation(const DicomConfig& config, std::shared_ptr<DcmTLSTransportLayer> tls_layer);
  ~PacsAssociation();

  bool is_open() const { return client_ != nullptr; }
  Status open_association();
  // Whether the PACS has accepted this SOP class on the open association.
  bool accepts_class(const char* sop_class_uid) const;
  // Succeeds if the PACS has the instance. Closes the association if there is no response within `timeout`.
  Status store_instance(DcmDataset& instance, std::chrono::seconds timeout);
  void release_association();
  // Makes the current transfer and all later ones fail.
  void cancel_transfers() { layer_.cancel_reads(); }

 private:
  void abort_association();

  const DicomConfig& config_;
  SocketLayer layer_;
  std::unique_ptr<DcmSCU> client_;
};

}  // namespace twinfer::gateway
