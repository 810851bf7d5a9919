// The dealer: matches the orders of a pair's two servers and streams each bundle once. See proto/dealer.proto.
// It has no durable state, and never receives a share, a masked value or patient data.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>

#include "base/background_wiper.h"
#include "base/deadline_pacer.h"
#include "base/wakeup_timer.h"
#include "config/node_config.h"
#include "dealer/heartbeat.h"
#include "dealer/material_cache.h"
#include "dealer/order.h"
#include "transport/network.h"

namespace twinfer::dealer {

struct DealerCounters {
  uint64_t completed_bundle_count = 0;
  uint64_t abandoned_bundle_count = 0;
  uint64_t correction_byte_count = 0;
  size_t pending_bundle_count = 0;
  size_t connected_server_count = 0;
  size_t cached_byte_count = 0;
};

class Dealer {
 public:
  // `planner` builds the plans, so that no other version's bundles wait for one.
  Dealer(config::DealerConfig config, EventLoop& loop, Executor& workers, Executor& planner,
         transport::Network& network, RandomSource& random);

  Status start_listening();
  // Applies a reloaded cluster file. A server whose pair id or party has changed loses its connection.
  void set_cluster(config::ClusterConfig cluster);
  DealerCounters get_counters() const;
  MaterialCache& get_material_cache() { return *cache_; }
  std::map<ModelVersionId, model::Digest> get_plan_digests() const { return cache_->get_plan_digests(); }

 private:
  struct ServerKey {
    uint32_t pair_id = 0;
    Party party = Party::kLeader;
    auto operator<=>(const ServerKey&) const = default;
  };
  struct Link {
    ServerKey key;
    std::unique_ptr<transport::Connection> connection;
    Heartbeat heartbeat;
  };
  using LinkIterator = std::list<Link>::iterator;
  // A server that has ordered. A second copy of it has no session and never orders, so its link only idles.
  struct Server {
    LinkIterator link;  // Of the last order.
    TimePoint last_progress_time;
    TimePoint next_report_time;
    DeadlinePacer pacer;
    size_t last_bundle_bytes = 0;  // The estimated size of a job whose plan is not loaded.
  };
  // The part of a job that worker tasks own, one task at a time.
  struct Generation {
    MaterialKey key;
    std::array<StoredSeed, 2> seeds;
    std::shared_ptr<const protocol::Plan> plan;
    std::optional<protocol::BundleGenerator> generator;
    uint64_t chunk_checksum = 0;  // Of the latest chunk.
  };
  struct Job {
    uint64_t sequence_number = 0;
    uint32_t pair_id = 0;
    BundleId bundle_id;
    std::array<std::optional<Order>, 2> orders;
    std::string version_description;
    std::shared_ptr<Generation> generation;  // Null until the job starts.
    uint32_t chunk_count = 0;
    // The sizes of the chunks that no task has started. Empty until the first chunk is sent.
    std::span<const size_t> remaining_chunk_bytes;
    bool is_running = false;
    bool is_awaiting_plan = false;
    TimePoint due_time;
  };
  using JobIterator = std::list<Job>::iterator;

  std::optional<ServerKey> find_server_key(const identity::Identity& peer) const;
  void accept_connection(std::unique_ptr<transport::Connection> connection);
  // Null unless its server's last order came over `link`.
  Server* find_server(LinkIterator link);
  void drop_link(LinkIterator link, const Error& cause);
  Status handle_message(LinkIterator link, const transport::Message& message);
  Status add_order(ServerKey key, const Order& order, Bytes version_description);
  Status set_due_time(uint32_t pair_id, const wire::BundleDueTime& message);
  JobIterator find_job(uint32_t pair_id, BundleId bundle_id);
  JobIterator abandon_job(JobIterator job, const Error& cause);
  void send_response(const Job& job, Party party, wire::DealerResponse response, transport::Payload payload = {});

  void schedule_jobs();
  bool is_next_chunk_due(uint32_t pair_id);
  bool take_supply_token();
  // Null until the plan is cached. Starts to build it, unless another one is being built.
  std::shared_ptr<const protocol::Plan> request_plan(Job& job);
  void start_job(Job& job, std::shared_ptr<const protocol::Plan> plan);
  void run_job(Job& job);
  void send_chunk(uint64_t sequence_number, Result<Buffer> chunk);
  void report_progress(const Job& job);
  Status check_link(LinkIterator link);
  void check_timeouts();

  config::DealerConfig config_;
  EventLoop& loop_;
  Executor& workers_;
  Executor& planner_;
  transport::Network& network_;
  RandomSource& random_;
  std::shared_ptr<MaterialCache> cache_;
  std::unique_ptr<transport::Listener> listener_;
  std::list<Link> links_;  // Oldest first.
  std::map<ServerKey, Server> servers_;
  std::list<Job> jobs_;  // In the order of arrival.
  uint64_t next_sequence_number_ = 0;
  size_t running_task_count_ = 0;
  bool is_planning_ = false;
  TimePoint next_start_time_;
  BackgroundWiper wiper_{loop_, workers_};
  WakeupTimer schedule_timer_{loop_, [this] { schedule_jobs(); }};
  DealerCounters counters_;
  Lifetime lifetime_;
};

}  // namespace twinfer::dealer
