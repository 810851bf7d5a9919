// What the parts of a server share. Everything here outlives them.
#pragma once

#include "base/background_wiper.h"
#include "base/event_loop.h"
#include "base/random.h"
#include "config/node_config.h"
#include "dealer/dealer_client.h"
#include "ledger/ledger_writer.h"
#include "model_store/store.h"
#include "pipeline/options.h"
#include "pipeline/trace.h"
#include "server/failed_check_log.h"
#include "server/metrics.h"
#include "server/model_placement.h"
#include "status.pb.h"
#include "supply/generation_plan.h"
#include "transport/network.h"

namespace twinfer::server {

using ledger::ConsumedBundle;
using ledger::LedgerRecord;
using ledger::RecordKind;

// The cluster file decides the mode. Nothing falls back to the other one, because they trust different parties.
inline protocol::Mode get_mode(const config::ClusterConfig& cluster) {
  return cluster.dealers.empty() ? protocol::Mode::kPair : protocol::Mode::kDealer;
}

// The memory limit has this many parts: three for input shares, and the session's.
inline constexpr size_t kMemoryPartCount = 32;

// The least memory_limit_bytes with `session_bytes` for the session, and one input share in each of the other parts.
constexpr size_t get_needed_memory_limit(size_t session_bytes, size_t input_bytes) {
  return std::max(session_bytes / (kMemoryPartCount - 3) + 1, input_bytes) * kMemoryPartCount;
}

struct ServerContext {
  const config::ServerConfig& config;
  pipeline::Options pipeline_options;
  EventLoop& loop;
  Executor& workers;
  RandomSource& random;
  transport::Network& network;
  const model_store::ModelCatalog& catalog;
  model_store::ModelStore& model_store;
  const ModelPlacement& placement;
  dealer::DealerClient& dealer_client;
  supply::GenerationParameters generation_parameters;
  wire::Evaluation evaluation;
  FailedCheckLog& failed_checks;
  ledger::LedgerWriter& ledger_writer;
  Metrics& metrics;
  std::weak_ptr<pipeline::Trace> trace;  // Gets the engine's events until it expires.
  BackgroundWiper wiper{loop, workers};

  bool is_leader() const { return config.location.party == Party::kLeader; }
  bool has_dealers() const { return get_mode(config.node.cluster) == protocol::Mode::kDealer; }
  const config::Endpoint& get_partner_endpoint() const {
    return config.node.cluster.pairs[config.location.pair_index]
        .servers[get_party_index(get_partner(config.location.party))];
  }
  protocol::WeightUse get_weight_use() const {
    return config.scans_per_weight_mask == 1 ? protocol::WeightUse::kOnce : protocol::WeightUse::kRepeated;
  }
  // The largest input share that the memory limit allows.
  size_t get_receive_memory_bytes() const { return config.node.memory_limit_bytes / kMemoryPartCount; }
  // The part of the memory limit for the input shares that are being received or queued.
  size_t get_input_memory_bytes() const { return 3 * get_receive_memory_bytes(); }
  // The rest, for models, weight masks, bundles and scans.
  size_t get_session_memory_bytes() const { return config.node.memory_limit_bytes - get_input_memory_bytes(); }
};

}  // namespace twinfer::server
