// One incoming association: the verification and storage service classes, as provider.
#pragma once

#include <dcmtk/dcmnet/dimse.h>

#include "gateway/core/resource_quota.h"
#include "gateway/dicom/config.h"
#include "gateway/dicom/socket_layer.h"
#include "gateway/intake/dicom_intake.h"

namespace twinfer::gateway {

// Shared by all associations.
struct AssociationContext {
  const DicomConfig& config;
  InstanceReceiver& intake;
  OutcomeCounter associations;
  ResourceQuota association_quota{config.max_association_count};
  ResourceQuota memory_quota{config.max_buffered_bytes};
};

struct IncomingConnection {
  SocketLayer layer;
  const std::string peer_address;
  std::atomic<bool> is_admitted = false;  // Counted in the association quota.
};

// Returns when the association has ended. Closes `socket`.
void serve_association(AssociationContext& context, IncomingConnection& connection, int socket);

}  // namespace twinfer::gateway
