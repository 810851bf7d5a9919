// The part of a session that differs between the leader and the follower.
#pragma once

#include <memory>

#include "admission/offers.h"
#include "client.pb.h"
#include "pipeline/engine.h"
#include "server/attempt.h"
#include "server/session/batch_runner.h"
#include "server/session/record_log.h"
#include "server/supply_monitor.h"
#include "supply/bundle_source.h"

namespace twinfer::server {

// The parts of a session that its role uses. They outlive the role.
struct SessionContext {
  ServerContext& server;
  SessionId id;
  PeerLink& link;
  pipeline::Engine& engine;
  WeightVerifier& weight_verifier;
  supply::BundleSource& source;
  RecordLog& record_log;
  BatchRunner& batch_runner;
  // Asks for a call of SessionRole::update_state() as soon as the current task has finished.
  std::function<void()> request_update;
  supply::GenerationParameters generation_parameters;
  size_t partner_worker_count = 1;

  // A model's cost includes the memory of this many workers. Each server's further workers are charged only to it.
  size_t get_common_worker_count() const { return std::min(server.workers.get_thread_count(), partner_worker_count); }
};

class SessionRole {
 public:
  virtual ~SessionRole() = default;

  // Requires that the pair is ready, and that the attempt's share has the size of its version's input.
  virtual void submit_attempt(std::unique_ptr<Attempt> attempt) = 0;
  // Calls Attempt::abort_attempt() for the attempts that an unready pair does not refuse.
  virtual void abort_attempts(const Error& /*error*/) {}
  // An error from these two ends the session.
  virtual Status handle_message(const wire::PeerMessage& message) = 0;
  // Runs after every event, and periodically. `readiness` says whether the pair may admit scans. If it may not,
  // `can_refill_pool` says that it lacks only data connections or its first OTs.
  virtual Status update_state(const Status& readiness, bool can_refill_pool) = 0;

  // Fills in everything but the readiness, the running scans and the tokens. Lists the running attempts of all clients.
  virtual void report_load(wire::LoadReport& report) const = 0;
  // Adapts a recent result of report_load() to one hospital's tokens.
  virtual void report_tokens(const std::string& /*hospital_name*/, wire::LoadReport& /*report*/) const {}
  // See BundleInventory::prepare_activation().
  virtual bool prepare_activation(ModelVersionId /*version_id*/) { return true; }
  virtual bool has_consumed_bundle(ModelVersionId /*version_id*/) const { return false; }
  virtual bool abandon_preparation(ModelVersionId /*version_id*/) { return false; }
  virtual void record_waiting_requests(const admission::Demands& /*demands*/) {}
  virtual SupplyState get_supply_state(ModelVersionId /*version_id*/) const { return {}; }
  // This server sends the ping of PingRelay.
  virtual void record_ping() {}

  // The fields of a heartbeat that only one role sends.
  virtual void extend_heartbeat(wire::PeerHeartbeat& /*heartbeat*/) const {}
  virtual void handle_heartbeat(const wire::PeerHeartbeat& /*heartbeat*/) {}
};

}  // namespace twinfer::server
