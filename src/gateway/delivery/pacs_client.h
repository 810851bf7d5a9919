// Stores instances at one destination, and sends queries to the source PACS. If those are the same peer, it uses one
// association.
#pragma once

#include <functional>

#include "gateway/delivery/pacs_association.h"

namespace twinfer::gateway {

// By Peer::table_name. Null for a peer without TLS.
using TlsLayers = std::map<std::string, std::shared_ptr<DcmTLSTransportLayer>>;

Result<TlsLayers> create_tls_layers(const DicomConfig& config);

// Wraps PacsAssociation::open_association().
using AssociationOpener = std::function<Status(PacsAssociation&)>;

// The methods mean what those of PacsAssociation do, and refer to the association for storage.
class PacsClient {
 public:
  // `config` has a source PACS. A null `destination` stands for rejection notes to [dicom.reports]. For an HL7
  // receiver, the client only sends queries. `opener` is for the source PACS. The references outlive this object.
  PacsClient(const DicomConfig& config, const Destination* destination, const TlsLayers& tls_layers,
             AssociationOpener opener = &PacsAssociation::open_association);

  bool is_open() const { return store_association_ && store_association_->is_open(); }
  Status open_association();
  bool accepts_class(const char* sop_class_uid) const {
    return store_association_ && store_association_->accepts_class(sop_class_uid);
  }
  // The first of kReportClasses that the peer accepts, or null.
  const char* find_report_class() const;
  Status store_instance(DcmDataset& instance, std::chrono::seconds timeout);
  // Opens a separate association for queries on demand.
  Result<QueryMatches> find_matches(DcmDataset& query, std::chrono::seconds timeout);
  // Releases every open association.
  void release_association();
  void cancel_transfers();

 private:
  const AssociationOpener opener_;
  bool stores_in_source_pacs_ = false;
  std::optional<PacsAssociation> store_association_;
  std::optional<PacsAssociation> query_association_;
};

// The SOP classes that can hold the outputs of a DICOM destination.
std::vector<const char*> list_output_classes(const Destination& destination);

}  // namespace twinfer::gateway
