// Stores instances at [dicom.reports], and sends queries to [dicom.query] if it is configured, or else to the same
// peer.
#pragma once

#include <functional>

#include "gateway/delivery/pacs_association.h"

namespace twinfer::gateway {

// Each is null without TLS.
struct PacsTlsLayers {
  std::shared_ptr<DcmTLSTransportLayer> store_layer;
  std::shared_ptr<DcmTLSTransportLayer> query_layer;
};

Result<PacsTlsLayers> create_pacs_tls_layers(const ReportDestination& destination);

// Wraps PacsAssociation::open_association().
using AssociationOpener = std::function<Status(PacsAssociation&)>;

// The methods mean what those of PacsAssociation do, and refer to the association for storage.
class PacsClient {
 public:
  // `config` has a report destination, and outlives this object.
  PacsClient(const DicomConfig& config, const PacsTlsLayers& tls_layers,
             AssociationOpener opener = &PacsAssociation::open_association);

  bool is_open() const { return store_association_.is_open(); }
  Status open_association() { return opener_(store_association_); }
  bool accepts_class(const char* sop_class_uid) const { return store_association_.accepts_class(sop_class_uid); }
  Status store_instance(DcmDataset& instance, std::chrono::seconds timeout);
  // Opens the association with [dicom.query] on demand.
  Result<QueryMatches> find_matches(DcmDataset& query, std::chrono::seconds timeout);
  // Releases every open association.
  void release_association();
  void cancel_transfers();

 private:
  const AssociationOpener opener_;
  PacsAssociation store_association_;
  std::optional<PacsAssociation> query_association_;
};

}  // namespace twinfer::gateway
