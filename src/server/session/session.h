// One session of a pair. Its weight masks, bundles and attempts live only here, and its destruction wipes them and
// answers every attempt. See docs/internals/sessions.md.
#pragma once

#include <memory>

#include "server/session/ledger_catch_up.h"
#include "server/session/lifecycle_catch_up.h"
#include "server/session/partner_usage_copier.h"
#include "server/session/ping_relay.h"
#include "server/session/seed_recorder.h"
#include "server/session/session_role.h"

namespace twinfer::server {

class Session {
 public:
  // `on_ended` is posted once, and should destroy the session.
  Session(ServerContext& server, UsageRecorder& usage, Handshake handshake, Callback<void(const Error&)> on_ended);

  void handle_join(const wire::PeerJoin& join, std::unique_ptr<PeerConnection> connection);
  // See PeerLink::handle_resumption().
  Status handle_resumption(const wire::PeerResumption& request, std::unique_ptr<PeerConnection>& connection) {
    return link_.handle_resumption(request, connection);
  }
  bool is_live() const { return !end_reason_ && !is_partner_silent(); }
  // Succeeds while both servers admit scans.
  Status check_readiness() const;
  // Requires readiness.
  void submit_attempt(std::unique_ptr<Attempt> attempt);
  wire::LoadReport report_load() const;
  bool prepare_activation(ModelVersionId version_id) { return role_->prepare_activation(version_id); }
  bool has_consumed_bundle(ModelVersionId version_id) const { return role_->has_consumed_bundle(version_id); }
  bool abandon_preparation(ModelVersionId version_id) { return role_->abandon_preparation(version_id); }
  void record_waiting_requests(const admission::Demands& demands) { role_->record_waiting_requests(demands); }
  SupplyState get_supply_state(ModelVersionId version_id) const { return role_->get_supply_state(version_id); }
  void report_tokens(const std::string& hospital_name, wire::LoadReport& report) const {
    role_->report_tokens(hospital_name, report);
  }
  size_t get_buffered_bytes() const { return engine_.get_counters().buffered_bytes; }

  // Stops admission on both servers, and ends the session once neither has a running scan. `reason` is the
  // message of the refusals and of the end.
  void start_draining(std::string reason);
  // Tells the partner and closes the connections.
  void end_session(const Error& reason);

 private:
  std::unique_ptr<supply::BundleSource> create_source();
  PeerLink::Callbacks create_link_callbacks();
  void handle_timeout(const Error& reason);
  void handle_resumed_link();
  Status handle_control_message(const wire::PeerMessage& message);
  Status check_partner_plan(const wire::PeerOutcome& outcome) const;
  // All of check_own_readiness() but the data connections and the source.
  Status check_own_health() const;
  Status check_own_readiness() const;
  // Whether this server, and whether both, let the pool fill during the several rounds of dials before readiness.
  bool can_refill_early() const;
  bool can_refill_pool() const;
  bool is_partner_silent() const { return link_.is_partner_silent(); }
  bool is_drained() const;
  void request_update();
  void run_periodic_update();
  void update_session();
  Status check_progress();
  void count_generation();
  void send_heartbeat();

  ServerContext& server_;
  Callback<void(const Error&)> on_ended_;
  SessionId id_;
  Seed output_mask_key_;
  std::array<std::string, 2> nonces_;
  size_t partner_memory_bytes_;
  size_t partner_worker_count_;
  supply::GenerationParameters generation_parameters_;
  SeedRecorder seed_recorder_{server_, id_};
  PeerLink link_;
  pipeline::Engine engine_;
  WeightVerifier weight_verifier_;
  std::unique_ptr<supply::BundleSource> source_;
  LedgerCatchUp catch_up_;
  LifecycleCatchUp lifecycle_catch_up_;
  PartnerUsageCopier usage_copier_;
  RecordLog record_log_;
  BatchRunner batch_runner_;
  std::unique_ptr<SessionRole> role_;
  PingRelay ping_relay_{server_, link_, [this] { role_->record_ping(); }};

  std::optional<wire::PeerHeartbeat> partner_heartbeat_;
  std::string sent_heartbeat_;
  TimePoint heartbeat_time_;
  pipeline::Counters exported_counters_;
  uint64_t progress_count_ = 0;
  TimePoint progress_time_ = server_.loop.get_time();
  bool has_timed_out_ = false;  // Since the last resumption.
  std::optional<Error> drain_reason_;
  bool is_update_requested_ = false;
  std::optional<Error> end_reason_;
  Lifetime lifetime_;
};

}  // namespace twinfer::server
