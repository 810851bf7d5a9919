// The vendor's side of the model lifecycle (proto/publish.proto). Each operation goes to all servers in parallel.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/model_listing.h"
#include "config/cluster_config.h"
#include "model/sharing.h"
#include "transport/model_store_link.h"

namespace twinfer::client {

// Used on `loop`, one operation at a time. A change is confirmed once it is durable on two servers of each operator, or
// on its only one unless two servers of its partner's operator and two of its party have it. A record also needs a
// majority of all servers, so that any two confirmed records meet on a server, whatever the vendor's clocks say. An
// unconfirmed change may have reached some servers, and can be repeated. A server counts for a record only if its
// inventory then shows that record in force.
class Publisher {
 public:
  using ReportCallback = Callback<void(Result<ServerReport>)>;

  // `signer` belongs to `organisation`. The references must outlive the publisher.
  Publisher(EventLoop& loop, transport::Network& network, const std::vector<config::PairEntry>& pairs,
            std::string organisation, const identity::Signer& signer, const identity::SignatureVerifier& verifier,
            wire::ClusterScope scope = {});

  // Claims the model's name, and sends each server what it lacks of its own party's share.
  void publish_version(const std::array<model::ModelShare, 2>& shares, ReportCallback on_done);
  // The mean over the servers of the share's received fraction.
  double get_upload_progress() const;

  // Fails only if no server answers.
  void list_models(Callback<void(Result<ModelListing>)> on_done);

  // Fails if `listing` shows another owner. Call it before publish_version(), which a server with an empty disk
  // accepts.
  Status check_owner(const ModelListing& listing, const std::string& model_name) const {
    return listing.records.check_owner(model_name, organisation_, verifier_);
  }

  // Signs and sends `change`, after the records that `listing` has for its name. An activation or a retirement gets
  // the name of its version. `change.sequence` is a minimum if a majority of the servers answer. It should be the
  // wall-clock time, which orders the record after those that the servers have lost or rejected. An activation that
  // replaces another version first waits, for at most 30 s, until the pairs have bundles of the new one. With
  // `requires_bundles`, it fails if none has any.
  void change_version(const ModelListing& listing, model::LifecycleRecord change, ReportCallback on_done,
                      bool requires_bundles = true);
  // Signs again each of the organisation's records in `listing`, so that it outlives the previous certificate. Fails if
  // there is none. Without `includes_revoked`, it skips those of a revoked certificate, and then fails and names them.
  void renew_records(const ModelListing& listing, bool includes_revoked, ReportCallback on_done);

 private:
  struct Server : ServerInventory {
    config::Endpoint endpoint;
    std::unique_ptr<transport::ModelStoreLink> link;
    std::unique_ptr<Lifetime> poll_timer;
    int attempt_count = 0;
    bool was_connected = false;
    size_t sent_count = 0;  // Bytes of the share, or records.
    size_t received_byte_count = 0;
    bool has_superseding_record = false;
    bool has_conflicting_change = false;
    bool has_succeeded = false;
    std::optional<Error> failure;
    std::optional<bool> lacks_bundles;  // The last answer of a leader whose pair serves any version.
  };

  // A server for which `is_skipped` returns true counts as a success.
  void run_on_servers(std::function<void(Server&)> start, Callback<void(ServerReport)> on_done,
                      const std::function<bool(const Server&)>& is_skipped = nullptr);
  // Passes on whether no leader has reported a bundle of the version.
  void prepare_activation(const VersionStatus& status, ModelVersionId version_id, Callback<void(bool)> on_done);
  void poll_preparation(Server& server, ModelVersionId version_id);
  void finish_open_servers(const Status& status = {});
  // Requires that `server.inventory` is set.
  void finish_listing(Server& server);
  // Excludes a simultaneous activation and retirement of one version: of two commands that announce their changes to
  // one server, the later sees the other's announcement or its record. Then calls send_change().
  void announce_change(const model::LifecycleRecord& record, ReportCallback on_done);
  Status check_announced_change(const model::LifecycleRecord& record, ServerReport report) const;
  // Stores the sequence of `record` in a claim, so that every later confirmed change exceeds it even if `record`
  // reaches only one server. Passes on whether a majority has it.
  void reserve_sequence(const model::LifecycleRecord& record, Callback<void(bool)> on_done);
  // With `keeps_active_version`, it fails if the record's version is afterwards both activated and retired.
  void send_change(const model::LifecycleRecord& change, bool keeps_active_version, ReportCallback on_done);
  void distribute_change(const model::LifecycleRecord& record, bool keeps_active_version, ReportCallback on_done);
  void connect_server(Server& server);
  void resume_announcing_link(Server& server);
  void finish_server(Server& server, const Status& status);
  void begin_upload(Server& server);
  void continue_upload(Server& server);
  void request_inventory(Server& server, Task on_received);
  Result<model::LifecycleRecord> complete_change(const ModelListing& listing, model::LifecycleRecord change) const;
  void post_error(const Error& error, ReportCallback on_done);
  void distribute_records(ReportCallback on_done);
  void send_records(Server& server);
  Result<ServerReport> confirm_report(ServerReport report, bool needs_majority) const;
  Status check_records_in_force(Server& server) const;
  static Status check_activation(const ModelListing& listing, ModelVersionId version_id);
  bool has_majority() const;
  Status check_quorum(const ServerReport& report, bool needs_majority) const;

  EventLoop& loop_;
  transport::Network& network_;
  const std::string organisation_;
  const identity::Signer& signer_;
  const identity::SignatureVerifier& verifier_;
  const wire::ClusterScope scope_;
  std::vector<Server> servers_;  // Index 2 * pair + party.

  std::function<void(Server&)> start_server_;
  Callback<void(ServerReport)> on_servers_done_;
  ServerReport report_;
  std::shared_ptr<const model::ModelVersion> upload_version_;
  std::array<std::shared_ptr<const Buffer>, 2> share_files_;
  std::vector<wire::SignedRecord> outgoing_records_;
  bool can_reserve_sequence_ = false;
  uint64_t unreserved_sequence_ = 0;  // Directly follows that of the record which the change replaces.
  // An announcement ends with its connection, so the announced record takes no other.
  std::map<const Server*, Result<std::unique_ptr<transport::ModelStoreLink>>> announcing_links_;
  bool uses_announcing_links_ = false;
  Lifetime preparation_timer_;
  Lifetime listing_timer_;
  Lifetime lifetime_;
};

}  // namespace twinfer::client
