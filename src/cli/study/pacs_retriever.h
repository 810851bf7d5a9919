// A study's one association with a PACS. Images stay in memory.
#pragma once

#include <condition_variable>

#include "cli/study/pacs_search.h"
#include "gateway/dicom/listener.h"

namespace twinfer::cli {

struct RetrievalOptions {
  gateway::Peer pacs;
  std::string ae_title = "TWINFER_STUDY";
  // Where the PACS reaches `ae_title`, for C-MOVE. Absent: C-GET.
  std::optional<config::Address> move_address;
  // How long an instance may follow the final response of its C-MOVE, as from a PACS that queues the transfer.
  Duration store_timeout = std::chrono::seconds(60);
};

// Not thread-safe. An error with kUnavailable means that the association has failed. The next call opens another.
class PacsRetriever final : gateway::InstanceReceiver {
 public:
  explicit PacsRetriever(RetrievalOptions options) : options_(std::move(options)) {}
  ~PacsRetriever() override { release_association(); }

  // Loads the TLS files, and starts the listener for C-MOVE.
  Status start_listening();
  // kFailedPrecondition if the PACS does not offer the service, since no repetition can help.
  Status open_association();
  void release_association();
  // These three follow open_association().
  Result<gateway::QueryAnswer> send_query(const char* level, const gateway::QueryKeys& keys);
  // The image's file.
  Result<std::string> retrieve_image(const PacsImage& image);
  // Retrieves the series or study, to which no limit for queries applies, and discards it. Fails unless that gives each
  // selected member and no unlisted one. A PACS that queues its transfers sends them later: see
  // finish_listing_checks().
  Status check_listing(const UnconfirmedListing& listing);
  // Awaits the queued transfers of check_listing(). By "series UID" or "study UID".
  std::map<std::string, Status> finish_listing_checks();

 private:
  struct ListingCheck {
    UnconfirmedListing listing;
    std::set<std::string> missing_uids = listing.selected_uids;  // Those that retrieve_image() takes do not count.
    std::set<std::string> unlisted_uids;

    bool is_study() const { return listing.series_uid.empty(); }
    // Returns whether the instance may belong to the series or study.
    bool add_instance(std::string_view contents);
    Status get_verdict() const;
  };

  gateway::StoreOutcome submit_instance(std::string_view file_contents, const gateway::Claimant&,
                                        const gateway::Caller&, const gateway::Receipt&, std::string_view) override;
  gateway::StoreOutcome refuse_unidentified_instance(const Error& error, const gateway::Caller&) override;
  const gateway::AccessLog& get_access_log() const override { return access_log_; }
  gateway::Receipt create_receipt() override { return {}; }
  Status propose_storage_class(const std::string& sop_class_uid);
  // Returns the final status.
  Result<Uint16> send_retrieval(const char* level, const gateway::QueryKeys& keys);
  // Returns whether the study has requested it.
  bool add_instance(Result<std::string> file);

  const RetrievalOptions options_;
  std::shared_ptr<DcmTLSTransportLayer> tls_layer_;
  std::vector<std::string> storage_classes_;  // Proposed for C-GET.
  std::optional<gateway::PacsAssociation> association_;

  std::mutex mutex_;
  std::condition_variable instance_arrival_;
  std::string requested_uid_;                                  // Of the last retrieval.
  std::optional<std::vector<Result<std::string>>> instances_;  // During a retrieval.
  std::map<std::string, ListingCheck> listing_checks_;         // The unfinished ones.

  gateway::AccessLog access_log_{{}};
  prometheus::Registry metrics_;
  gateway::DicomConfig listener_config_;
  std::optional<gateway::DicomListener> listener_;
};

}  // namespace twinfer::cli
