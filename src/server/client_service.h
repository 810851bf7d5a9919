// The server's side of proto/client.proto: checks hospitals' messages, bounds their queues, and reports the load.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>

#include "admission/offers.h"
#include "server/attempt.h"
#include "server/receive_budget.h"
#include "server/supply_monitor.h"
#include "server/usage_recorder.h"

namespace twinfer::server {

// Sends `error` as a connection_error. The caller then closes the connection.
void send_connection_error(transport::Connection& connection, const Error& error);

// Outlives the attempts that it creates.
class ClientService {
 public:
  static constexpr size_t kMaxInputBytes = model::kMaxInputShareBytes;
  static constexpr size_t kMaxConnectionsPerHospital = 64;
  // Without the output shares, which are reserved at their attempts' arrival.
  static constexpr size_t kMaxUnreadBytesPerHospital = size_t{4} << 20;

  struct Callbacks {
    Callback<void(std::unique_ptr<Attempt>)> on_attempt;
    Callback<wire::LoadReport()> report_load;
    Callback<void(const std::string& hospital_name, wire::LoadReport&)> report_tokens;
    Callback<void(const admission::Demands&)> on_demands;
    std::function<SupplyState(ModelVersionId)> get_supply_state;
  };

  ClientService(ServerContext& server, UsageRecorder& usage, Callbacks callbacks);

  // `connection` is from a hospital.
  void accept_connection(std::unique_ptr<transport::Connection> connection);
  // Limits each share to the largest input of the catalog's models.
  void handle_catalog_change();
  // Sends the cluster file's pair update to the clients that have an older one.
  void handle_cluster_change();
  wire::ConnectedGateways list_gateways() const;
  // By the name of each model with an active version: whether this server can serve that version.
  std::map<std::string, bool> get_model_states() const;
  // True while an answer has not left the process.
  bool has_unsent_messages() const;

 private:
  class Responder;
  struct OpenAttempt {
    bool is_cancelled = false;
    bool has_upload_progress = false;
  };
  struct QueuedOutput {
    uint64_t end_offset = 0;  // See Connection::get_sent_byte_count().
    size_t byte_count = 0;
    std::shared_ptr<void> reservation;
  };
  struct TransferProgress {
    // Returns the time since the first call with this `current_byte_count`.
    Duration measure_stall(uint64_t current_byte_count, TimePoint now);

    std::optional<uint64_t> byte_count;
    TimePoint time;
  };
  struct Client {
    std::unique_ptr<transport::Connection> connection;
    std::map<AttemptId, OpenAttempt> open_attempts;
    std::deque<QueuedOutput> queued_outputs;
    // No later than one poll before the start of the incomplete input share, and of the first queued output share.
    TimePoint upload_start_time;
    TimePoint download_start_time;
    TransferProgress upload_progress;
    TransferProgress download_progress;
    std::optional<wire::ClientDescription> description;
    bool has_pending_versions = false;  // Only a gateway reports them.
    // Of the last usage flush, until it is answered: its id, and the result of UsageRecorder::request_write().
    std::optional<std::pair<uint64_t, uint64_t>> usage_flush;
  };
  struct Hospital {
    size_t connection_count = 0;
    size_t queued_count = 0;
  };

  Status handle_message(uint64_t client_id, const transport::Message& message);
  Status handle_demands(uint64_t client_id, const wire::Demands& message);
  Status handle_attempt(uint64_t client_id, const wire::Attempt& message, const transport::Message& share);
  Status handle_description(Client& client, const wire::ClientDescription& description);
  void send_pair_update(const Client& client) const;
  void send_servable_versions(const Client& client) const;
  void answer_query(const Client& client, const wire::ModelQuery& query) const;
  Status check_attempt(const model_store::StoredModel& model, bool is_seed, size_t payload_bytes) const;
  Status reserve_attempt(Responder& responder, const model_store::StoredModel& model, const transport::Message& share);
  void close_client(uint64_t client_id, const Error& error);
  // Releases the output shares that the kernel has taken, and returns the queued bytes of all other responses.
  size_t count_unreserved_bytes(Client& client) const;
  void close_slow_readers();
  void close_slow_transfers();
  void close_stalled_transfers();
  void answer_usage_flushes();
  void send_load(uint64_t client_id, const wire::LoadReport& report);
  void broadcast_load();

  ServerContext& server_;
  UsageRecorder& usage_;
  SupplyMonitor supply_monitor_;
  Callbacks callbacks_;
  std::shared_ptr<ReceiveBudget> receive_budget_;  // From a share's first byte to its attempt's acceptance.
  std::shared_ptr<ReceiveBudget> output_budget_;   // From an attempt's arrival until the kernel has its output share.
  std::map<uint64_t, Client> clients_;
  std::map<std::string, Hospital> hospitals_;  // By organisation.
  uint64_t next_client_id_ = 0;
  wire::LoadReport sent_report_;
  TimePoint report_time_;
  size_t broadcast_count_ = 0;
  admission::OfferAllocator offer_allocator_;
  std::map<std::string, admission::Offers> offers_;  // Of the last broadcast, by version id.
  Lifetime lifetime_;
};

}  // namespace twinfer::server
