// The vendor's side of the model lifecycle (proto/publish.proto). Each operation goes to all servers in parallel.
#pragma once

#include <array>
#include <deque>

#include "client/register_proposer.h"
#include "model/sharing.h"

namespace twinfer::client {

// Used on `loop`, one operation at a time. An upload is confirmed once QuorumCall::check_copies() passes. Every other
// change goes through its name's register, and so changes nothing without a majority of all servers. An unconfirmed
// operation can be repeated.
class Publisher {
 public:
  using ReportCallback = Callback<void(Result<ServerReport>)>;

  // `signer` belongs to `organisation`. The references must outlive the publisher.
  Publisher(EventLoop& loop, transport::Network& network, const std::vector<config::PairEntry>& pairs,
            std::string organisation, const identity::Signer& signer, const identity::SignatureVerifier& verifier,
            wire::ClusterScope scope = {});

  // Claims the model's name, and sends each server what it lacks of its own party's share. Only as many uploads run at
  // once as the vendor's link can carry. The waiting servers may meanwhile copy the share from their operator's others.
  void publish_version(const std::array<model::ModelShare, 2>& shares, ReportCallback on_done);
  // The mean over the servers of the share's received fraction.
  double get_upload_progress() const;

  // Fails only if no server answers. `start_time` is that of the command, by default the current time.
  void list_models(Callback<void(Result<ModelListing>)> on_done, std::optional<TimePoint> start_time = std::nullopt);

  // Fails if `listing` shows another owner. Call it before publish_version(), which a server with an empty disk
  // accepts.
  Status check_owner(const ModelListing& listing, const std::string& model_name) const {
    return listing.records.check_owner(model_name, vendor_.organisation, vendor_.verifier);
  }

  // Signs `change` and adds it to its name's records. An activation or a retirement gets the name of its version.
  // `change.sequence` is a minimum. It should be the wall-clock time, which orders the record after those that the
  // servers have lost or rejected. An activation that replaces another version first waits, for at most 30 s or
  // longer for a slow model, until the pairs have bundles of the new one. With `requires_bundles`, it fails if none has
  // any. A retirement of the active version fails unless it is forced, and `listing` shows that version as activated.
  // Any change fails if it would undo one that is later than `listing.baseline`.
  void change_version(const ModelListing& listing, model::LifecycleRecord change, ReportCallback on_done,
                      bool requires_bundles = true);
  // For the names in `listing`, signs again each of the organisation's records, so that it outlives the previous
  // certificate. Fails if there is none. Without `includes_revoked`, it skips those of a revoked certificate, and then
  // fails and names them.
  void renew_records(const ModelListing& listing, bool includes_revoked, ReportCallback on_done);

 private:
  using Server = QuorumCall::Server;

  struct UploadState {
    size_t sent_byte_count = 0;
    size_t received_byte_count = 0;
    bool is_waiting = false;  // The server has answered begin_upload(), and gets no chunk yet.
    TimePoint progress_time;  // Of that answer, or of the last bytes that have arrived.
  };

  void begin_upload(Server& server);
  void run_upload_checks();
  void start_waiting_uploads();
  void continue_upload(Server& server);
  void request_inventory(Server& server, int request_count);
  Baseline collect_baseline() const;
  Result<model::LifecycleRecord> complete_change(const ModelListing& listing, model::LifecycleRecord change) const;
  // Passes on whether no leader has reported a bundle of the version.
  void prepare_activation(const VersionStatus& status, ModelVersionId version_id, Callback<void(bool)> on_done);
  void schedule_preparation_timeout(Duration delay);
  void poll_preparation(Server& server, ModelVersionId version_id);
  // `was_activated`: the listing showed the record's version as activated.
  void propose_change(const Baseline& baseline, const model::LifecycleRecord& record, bool was_activated,
                      ReportCallback on_done);
  // Renews the names one after the other. `max_sequences` has the listing's entry of each remaining name.
  void renew_next_name(const Baseline& baseline, std::map<std::string, uint64_t> max_sequences, bool includes_revoked,
                       ReportCallback on_done);
  void post_error(const Error& error, ReportCallback on_done);

  EventLoop& loop_;
  const VendorContext vendor_;
  QuorumCall call_;
  RegisterProposer proposer_;

  // Of the running listing.
  TimePoint command_start_time_;
  Baseline listing_baseline_;

  std::shared_ptr<const model::ModelVersion> upload_version_;
  wire::SignedRecord upload_claim_;
  std::array<std::shared_ptr<const Buffer>, 2> share_files_;
  std::vector<UploadState> uploads_;                           // By server index.
  std::deque<std::pair<TimePoint, size_t>> confirmed_chunks_;  // The times and sizes of the recent ones.
  // By server index: the last answer of a leader whose pair serves any version.
  std::vector<std::optional<bool>> lacks_bundles_;
  TimePoint preparation_start_time_;
  Duration preparation_extension_{};                      // The highest that a leader has asked for.
  std::set<size_t> unplaced_indexes_;                     // Of the leaders that need not prepare the activation.
  std::set<std::string> skipped_records_;                 // Of the renewal: the descriptions of revoked records.
  std::map<std::string, uint64_t> listed_key_sequences_;  // ModelListing::max_key_sequences of the running renewal.
  Lifetime call_timer_;
  Lifetime lifetime_;
};

}  // namespace twinfer::client
