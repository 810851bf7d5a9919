// Stores instances at one destination, and sends queries and retrievals to the source PACS. If those are the same peer,
// it uses one association at a time.
#pragma once

#include <dcmtk/dcmdata/dcuid.h>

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
  const char* find_report_class() const {
    return store_association_ ? store_association_->find_report_class() : nullptr;
  }
  // First releases a separate association for queries, unless the peer has just answered promptly. A PACS may serve
  // only a few associations, so idle ones would delay every destination.
  Status store_instance(DcmDataset& instance, std::chrono::seconds timeout);
  // False while a separate association for queries is closed.
  bool can_query() const { return !query_association_ || query_association_->is_open(); }
  Status open_query_association() { return can_query() ? Status() : opener_(query_association_.value()); }
  // Opens that association on demand.
  Result<QueryAnswer> send_query(DcmDataset& query, std::chrono::seconds timeout, size_t max_match_count);
  // Whether the association of the last query has accepted Study Root C-GET.
  bool offers_retrieval() {
    return get_query_association().accepts_class(UID_GETStudyRootQueryRetrieveInformationModel);
  }
  // A C-GET for instances of `sop_class_uids`. False if the PACS allows none. Its association replaces the one for
  // queries until it ends, since the PACS may allow only one.
  Result<bool> retrieve_instances(DcmDataset& identifier, std::vector<std::string> sop_class_uids,
                                  std::chrono::seconds timeout, const std::function<void(std::string)>& handle_file);
  // Releases every open association.
  void release_association();
  void cancel_transfers();

 private:
  PacsAssociation& get_query_association() {
    return query_association_ ? *query_association_ : store_association_.value();
  }
  // kPermissionDenied if the PACS has refused, and kDataLoss if it has ended the association, which may mean the same.
  Status attempt_retrieval(DcmDataset& identifier, std::chrono::seconds timeout,
                           const std::function<void(std::string)>& handle_file);

  const AssociationOpener opener_;
  bool stores_in_source_pacs_ = false;
  bool was_store_prompt_ = false;  // The last one on the present association.
  std::optional<PacsAssociation> store_association_;
  std::optional<PacsAssociation> query_association_;
  PacsAssociation retrieval_association_;
};

// The SOP classes that can hold the outputs of a DICOM destination.
std::vector<const char*> list_output_classes(const Destination& destination);

}  // namespace twinfer::gateway
