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
  // Retrieves `image`'s series, to which no limit for queries applies, and discards it. Fails unless that gives exactly
  // the `listed_uids`. A PACS that queues its transfers sends them later: see finish_series_checks().
  Status check_series(const PacsImage& image, std::set<std::string> listed_uids);
  // Awaits the queued transfers of check_series(). By Series Instance UID.
  std::map<std::string, Status> finish_series_checks();

 private:
  struct SeriesCheck {
    std::set<std::string> listed_uids;
    // These two count no instance that retrieve_image() has taken.
    std::set<std::string> missing_uids = listed_uids;
    size_t instance_count = 0;
    bool has_unlisted_instance = false;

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
  std::map<std::string, SeriesCheck> series_checks_;           // The unfinished ones, by Series Instance UID.

  gateway::AccessLog access_log_{{}};
  prometheus::Registry metrics_;
  gateway::DicomConfig listener_config_;
  std::optional<gateway::DicomListener> listener_;
};

}  // namespace twinfer::cli
