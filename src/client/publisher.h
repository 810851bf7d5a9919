// The vendor's side of the model lifecycle (proto/publish.proto). Each operation goes to all servers in parallel.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "model/lifecycle.h"
#include "model/sharing.h"
#include "transport/model_store_link.h"

namespace twinfer::client {

// Which servers completed an operation.
struct ServerReport {
  std::array<size_t, 2> server_counts{};  // By party.
  std::vector<Error> failures;            // Each names its server.
};

struct VersionStatus {
  std::string model_name;
  bool is_active = false;
  bool is_retired = false;
  std::array<size_t, 2> server_counts{};  // The servers that hold a share, by party.
  std::vector<uint32_t> ready_pair_ids;   // The pairs that hold both shares.
};

struct ModelListing {
  ServerReport report;
  std::map<ModelVersionId, VersionStatus> versions;
  // The latest valid record of each key.
  std::map<std::string, std::pair<model::LifecycleRecord, wire::SignedRecord>> records;
};

// Used on `loop`, one operation at a time. A change is confirmed once it is durable on two servers of each party, or on
// one if there is only one pair. An unconfirmed change may have reached some servers, and can be repeated.
class Publisher {
 public:
  using ReportCallback = Callback<void(Result<ServerReport>)>;

  // The references must outlive the publisher.
  Publisher(EventLoop& loop, transport::Network& network, const std::vector<config::PairEntry>& pairs,
            const identity::Signer& signer, const identity::SignatureVerifier& verifier);

  // Sends each server what it lacks of its own party's share.
  void publish_version(const std::array<model::ModelShare, 2>& shares, ReportCallback on_done);
  // The mean over the servers of the share's received fraction.
  double get_upload_progress() const;

  // Fails only if no server answers.
  void list_models(Callback<void(Result<ModelListing>)> on_done);

  // Signs a record that supersedes those of `listing`, and sends it with them, so that outdated servers catch up.
  // `minimum_sequence` should be the wall-clock time, which orders it after records that only unreachable servers hold.
  void change_version(const ModelListing& listing, model::RecordKind kind, ModelVersionId version_id,
                      uint64_t minimum_sequence, ReportCallback on_done);
  // Signs again each record of `listing` that `organisation` signed, so that it outlives the previous certificate.
  void renew_records(const ModelListing& listing, const std::string& organisation, ReportCallback on_done);

 private:
  struct Server {
    config::Endpoint endpoint;
    uint32_t pair_id = 0;
    size_t party_index = 0;
    std::unique_ptr<transport::ModelStoreLink> link;
    int attempt_count = 0;
    bool was_connected = false;
    size_t sent_count = 0;  // Bytes of the share, or records.
    size_t received_byte_count = 0;
    wire::ModelInventory inventory;
  };

  void run_on_servers(std::function<void(Server&)> start, Callback<void(ServerReport)> on_done);
  void connect_server(Server& server);
  void finish_server(Server& server, const Status& status);
  void begin_upload(Server& server);
  void continue_upload(Server& server);
  void distribute_records(ReportCallback on_done);
  void send_records(Server& server);
  Result<ServerReport> confirm_report(ServerReport report) const;
  Result<ModelListing> merge_inventories(ServerReport report) const;
  Status check_activation(const VersionStatus& status, ModelVersionId version_id) const;
  bool has_quorum(const std::array<size_t, 2>& server_counts) const;

  EventLoop& loop_;
  transport::Network& network_;
  const identity::Signer& signer_;
  const identity::SignatureVerifier& verifier_;
  std::vector<Server> servers_;  // Index 2 * pair + party.

  std::function<void(Server&)> start_server_;
  Callback<void(ServerReport)> on_servers_done_;
  ServerReport report_;
  ModelVersionId upload_version_id_;
  std::array<std::shared_ptr<const Buffer>, 2> share_files_;
  std::vector<wire::SignedRecord> outgoing_records_;
  Lifetime lifetime_;
};

}  // namespace twinfer::client
