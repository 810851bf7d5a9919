#include "dealer/dealer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "model/version.h"
#include "ring/elementwise.h"

namespace twinfer::dealer {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxOrdersPerPair = 512;
constexpr ptrdiff_t kMaxLinksPerServer = 4;
// A server that reads nothing for this long loses its connection and its orders.
constexpr Duration kStallTimeout = 5s;
constexpr Duration kUnusedMaskTimeout = 5min;
constexpr Duration kProgressReportInterval = 1s;
// The longest time for which one request can delay a job.
constexpr Duration kMaxPacingDuration = 10s;
// Beyond one chunk per worker.
constexpr size_t kExtraQueuedChunkCount = 2;

void send_heartbeat_response(transport::Connection& connection, const config::DealerConfig& config) {
  wire::DealerResponse response;
  if (config.supply_limit_bundles_per_s > 0) {
    const double interval_s = static_cast<double>(config.node.cluster.pairs.size()) / config.supply_limit_bundles_per_s;
    response.set_supply_interval_ms(static_cast<uint32_t>(std::min<double>(1e3 * interval_s, UINT32_MAX)));
  }
  response.set_memory_limit_bytes(config.node.memory_limit_bytes);
  *response.mutable_heartbeat() = get_own_evaluation();
  connection.send_message(response);
}

}  // namespace

Dealer::Dealer(config::DealerConfig config, EventLoop& loop, Executor& workers, Executor& planner,
               transport::Network& network, RandomSource& random)
    : config_(std::move(config)),
      loop_(loop),
      workers_(workers),
      planner_(planner),
      network_(network),
      random_(random),
      cache_(std::make_shared<MaterialCache>(config_.node.memory_limit_bytes)) {}

Status Dealer::start_listening() {
  spdlog::info("the known answer is {}", get_own_evaluation().known_answer());
  TWINFER_ASSIGN_OR_RETURN(listener_, network_.listen_at(config_.node.listen_address, [this](auto connection) {
    accept_connection(std::move(connection));
  }));
  check_timeouts();
  return {};
}

DealerCounters Dealer::get_counters() const {
  DealerCounters counters = counters_;
  counters.pending_bundle_count = jobs_.size();
  counters.connected_server_count = links_.size();
  counters.cached_byte_count = cache_->get_byte_count();
  return counters;
}

void Dealer::set_cluster(config::ClusterConfig cluster) {
  config_.node.cluster = std::move(cluster);
  for (auto next = links_.begin(); next != links_.end();) {
    const auto link = next++;
    if (find_server_key(link->connection->get_peer()) != link->key) {
      drop_link(link, make_error(ErrorCode::kUnavailable, "its entry in the cluster file changed"));
    }
  }
}

std::optional<Dealer::ServerKey> Dealer::find_server_key(const identity::Identity& peer) const {
  const config::ClusterConfig& cluster = config_.node.cluster;
  const std::optional<config::ServerLocation> location = cluster.find_server(peer.name);
  if (!location || cluster.pairs[location->pair_index].servers[get_party_index(location->party)].identity != peer) {
    return std::nullopt;
  }
  return ServerKey{cluster.pairs[location->pair_index].id, location->party};
}

void Dealer::accept_connection(std::unique_ptr<transport::Connection> connection) {
  const std::optional<ServerKey> listed_key = find_server_key(connection->get_peer());
  if (!listed_key) {
    spdlog::warn("refused {}: only servers of the cluster may order bundles", connection->get_peer().to_string());
    return;
  }
  const ServerKey key = *listed_key;
  if (std::ranges::count(links_, key, &Link::key) >= kMaxLinksPerServer) {
    spdlog::warn("refused {}: it has {} connections", connection->get_peer().to_string(), kMaxLinksPerServer);
    return;
  }
  const auto link = links_.insert(links_.end(), {key, std::move(connection)});
  link->connection->start_receiving({.max_header_bytes = 1024, .max_payload_bytes = model::kMaxDescriptionBytes},
                                    {.on_message =
                                         [this, link](const transport::Message& message) {
                                           if (const Status status = handle_message(link, message); !status.is_ok()) {
                                             drop_link(link, status.get_error());
                                           }
                                         },
                                     .on_closed = [this, link](const Error& error) { drop_link(link, error); },
                                     .on_sent =
                                         [this, link] {
                                           if (Server* server = find_server(link)) {
                                             server->last_progress_time = loop_.get_time();
                                             schedule_jobs();
                                           }
                                         }});
  send_heartbeat_response(*link->connection, config_);
}

Dealer::Server* Dealer::find_server(LinkIterator link) {
  const auto server = servers_.find(link->key);
  return server != servers_.end() && server->second.link == link ? &server->second : nullptr;
}

void Dealer::drop_link(LinkIterator link, const Error& cause) {
  const ServerKey key = link->key;
  const bool has_ordered = find_server(link) != nullptr;
  const Error error = make_error(ErrorCode::kUnavailable, "the dealer lost {}: {}",
                                 link->connection->get_peer().to_string(), cause.message);
  spdlog::info("{}", error.message);
  links_.erase(link);
  if (!has_ordered) {
    return;
  }
  servers_.erase(key);
  for (auto job = jobs_.begin(); job != jobs_.end();) {
    const bool is_affected = job->pair_id == key.pair_id && job->orders[get_party_index(key.party)];
    job = is_affected ? abandon_job(job, error) : std::next(job);
  }
  schedule_jobs();
}

Status Dealer::handle_message(LinkIterator link, const transport::Message& message) {
  TWINFER_ASSIGN_OR_RETURN(const auto request, message.parse_header<wire::DealerRequest>());
  TWINFER_RETURN_IF_ERROR(link->heartbeat.handle_message(request.has_heartbeat() ? &request.heartbeat() : nullptr));
  if (request.has_heartbeat()) {
    return {};
  }
  const ServerKey key = link->key;
  if (request.has_order()) {
    TWINFER_ASSIGN_OR_RETURN(const Order order, parse_order(request.order()));
    if (const auto server = servers_.find(key); server != servers_.end() && server->second.link != link) {
      drop_link(server->second.link, make_error(ErrorCode::kUnavailable, "it ordered over a new connection"));
    }
    servers_.try_emplace(key, Server{link, loop_.get_time()});
    TWINFER_RETURN_IF_ERROR(add_order(key, order, message.payload));
  } else if (request.has_due_time()) {
    TWINFER_RETURN_IF_ERROR(set_due_time(key.pair_id, request.due_time()));
  } else {
    TWINFER_ASSIGN_OR_RETURN(const BundleId bundle_id, BundleId::parse_bytes(request.cancelled_bundle_id()));
    if (const auto job = find_job(key.pair_id, bundle_id); job != jobs_.end()) {
      abandon_job(job, make_error(ErrorCode::kUnavailable, "a server cancelled the bundle"));
    }
  }
  schedule_jobs();
  return {};
}

Status Dealer::add_order(ServerKey key, const Order& order, Bytes version_description) {
  auto job = find_job(key.pair_id, order.bundle_id);
  if (job == jobs_.end()) {
    if (static_cast<size_t>(std::ranges::count(jobs_, key.pair_id, &Job::pair_id)) >= kMaxOrdersPerPair) {
      return make_error(ErrorCode::kResourceExhausted, "its pair has {} open orders", kMaxOrdersPerPair);
    }
    job = jobs_.insert(jobs_.end(), {next_sequence_number_++, key.pair_id, order.bundle_id});
    job->version_description.assign(version_description.begin(), version_description.end());
  }
  std::optional<Order>& slot = job->orders[get_party_index(key.party)];
  if (slot) {
    return make_error(ErrorCode::kProtocolViolation, "it ordered bundle {} twice", order.bundle_id.to_hex());
  }
  slot = order;
  job->due_time = std::max(job->due_time, loop_.get_time() + std::min(order.pacing_duration, kMaxPacingDuration));
  if (job->orders[0] && job->orders[1]) {
    if (const Status status = compare_orders(*job->orders[0], *job->orders[1]); !status.is_ok()) {
      abandon_job(job, status.get_error());
    }
  }
  return {};
}

Status Dealer::set_due_time(uint32_t pair_id, const wire::BundleDueTime& message) {
  TWINFER_ASSIGN_OR_RETURN(const BundleId bundle_id, BundleId::parse_bytes(message.bundle_id()));
  if (const auto job = find_job(pair_id, bundle_id); job != jobs_.end()) {
    job->due_time = loop_.get_time() + std::min<Duration>(message.remaining_ms() * 1ms, kMaxPacingDuration);
  }
  return {};
}

Dealer::JobIterator Dealer::find_job(uint32_t pair_id, BundleId bundle_id) {
  return std::ranges::find_if(jobs_,
                              [&](const Job& job) { return job.pair_id == pair_id && job.bundle_id == bundle_id; });
}

Dealer::JobIterator Dealer::abandon_job(JobIterator job, const Error& cause) {
  wire::DealerResponse response;
  response.mutable_error()->set_code(static_cast<uint32_t>(cause.code));
  response.mutable_error()->set_message(cause.message);
  for (const Party party : {Party::kLeader, Party::kFollower}) {
    if (job->orders[get_party_index(party)]) {
      send_response(*job, party, response);
    }
  }
  ++counters_.abandoned_bundle_count;
  return jobs_.erase(job);
}

void Dealer::send_response(const Job& job, Party party, wire::DealerResponse response, transport::Payload payload) {
  const auto position = servers_.find({job.pair_id, party});
  if (position == servers_.end()) {
    return;
  }
  Server& server = position->second;
  if (server.link->connection->get_queued_byte_count() == 0) {
    server.last_progress_time = loop_.get_time();
  }
  response.set_bundle_id(job.bundle_id.to_bytes());
  server.link->connection->send_message(response, std::move(payload));
}

// The oldest job whose receiver has room goes first, so a slow receiver delays only its own bundles, and those finish
// one after the other.
void Dealer::schedule_jobs() {
  const size_t thread_count = workers_.get_thread_count();
  struct PairLoad {
    size_t started_count = 0;
    size_t running_count = 0;
  };
  std::map<uint32_t, PairLoad> loads;
  for (const Job& job : jobs_) {
    if (job.generation) {
      ++loads[job.pair_id].started_count;
      loads[job.pair_id].running_count += job.is_running ? 1 : 0;
    }
  }
  // One task more than there are workers hides the round trip through the event loop.
  for (auto job = jobs_.begin(); job != jobs_.end() && running_task_count_ <= thread_count; ++job) {
    if (job->is_running || !job->orders[0] || !job->orders[1]) {
      continue;
    }
    PairLoad& load = loads[job->pair_id];
    // A started job holds memory, so a pair's paced jobs run one at a time.
    if (!job->generation && load.started_count > 0 && job->due_time > loop_.get_time()) {
      continue;
    }
    const size_t queued_byte_count =
        servers_.at({job->pair_id, config_.region}).link->connection->get_queued_byte_count();
    if (queued_byte_count / protocol::kMaxChunkBytes + load.running_count >= thread_count + kExtraQueuedChunkCount ||
        !is_next_chunk_due(job->pair_id)) {
      continue;
    }
    if (!job->generation) {
      const bool is_backlogged = load.started_count > 0 && queued_byte_count > protocol::kMaxChunkBytes;
      auto plan = is_backlogged || load.started_count > thread_count ? nullptr : request_plan(*job);
      if (plan == nullptr || !take_supply_token()) {
        continue;
      }
      start_job(*job, std::move(plan));
      ++load.started_count;
    }
    run_job(*job);
    ++load.running_count;
  }
}

bool Dealer::is_next_chunk_due(uint32_t pair_id) {
  const Server& server = servers_.at({pair_id, config_.region});
  std::vector<DeadlinePacer::Transfer> transfers;
  for (const Job& job : jobs_) {
    if (job.pair_id == pair_id && job.orders[0] && job.orders[1] && !job.is_awaiting_plan) {
      const size_t remaining_bytes = std::reduce(job.remaining_chunk_bytes.begin(), job.remaining_chunk_bytes.end());
      transfers.push_back({job.chunk_count == 0 ? server.last_bundle_bytes : remaining_bytes, job.due_time});
    }
  }
  return schedule_timer_.check_or_schedule(server.pacer.get_next_time(transfers));
}

bool Dealer::take_supply_token() {
  if (config_.supply_limit_bundles_per_s <= 0) {
    return true;
  }
  if (!schedule_timer_.check_or_schedule(next_start_time_)) {
    return false;
  }
  const Duration interval = from_seconds(1 / config_.supply_limit_bundles_per_s);
  next_start_time_ = std::max(next_start_time_, loop_.get_time() - interval / 2) + interval;
  return true;
}

std::shared_ptr<const protocol::Plan> Dealer::request_plan(Job& job) {
  const Order& order = *job.orders[0];
  auto plan = cache_->find_plan(order.version_id, order.link);
  job.is_awaiting_plan = plan == nullptr;
  if (plan != nullptr || std::exchange(is_planning_, true)) {
    return plan;
  }
  auto build_plan = [cache = cache_, version_id = order.version_id, link = order.link,
                     description = job.version_description] {
    return cache->build_plan(version_id, link, description);
  };
  // A failure costs only this job, since another one of the version may have a valid description.
  auto handle_outcome = [this, sequence_number = job.sequence_number](const Status& outcome) {
    is_planning_ = false;
    for (Job& job : jobs_) {
      job.is_awaiting_plan = false;
    }
    if (!outcome.is_ok()) {
      send_chunk(sequence_number, outcome.get_error());
    }
    schedule_jobs();
  };
  run_in_background(planner_, 0, loop_, std::move(build_plan), lifetime_.bind_callback(handle_outcome));
  return nullptr;
}

void Dealer::start_job(Job& job, std::shared_ptr<const protocol::Plan> plan) {
  const Order& leader_order = *job.orders[0];
  const Order& follower_order = *job.orders[1];
  job.generation = std::make_shared<Generation>();
  job.generation->key = {
      leader_order.version_id,
      {leader_order.weight_mask_seed, follower_order.weight_mask_seed},
      leader_order.is_weight_mask_shared ? protocol::WeightUse::kRepeated : protocol::WeightUse::kOnce,
      leader_order.plan_digest};
  job.generation->plan = std::move(plan);
  std::ranges::copy(derive_bundle_seeds(leader_order, follower_order, random_), job.generation->seeds.begin());
  for (const Party party : {Party::kLeader, Party::kFollower}) {
    const Seed& seed = job.generation->seeds[get_party_index(party)];
    wire::DealerResponse response;
    response.mutable_seed()->set_seed(seed.bytes.data(), seed.bytes.size());
    response.mutable_seed()->set_has_corrections(party == config_.region);
    send_response(job, party, std::move(response));
  }
}

void Dealer::run_job(Job& job) {
  job.is_running = true;
  ++running_task_count_;
  if (!job.remaining_chunk_bytes.empty()) {
    servers_.at({job.pair_id, config_.region})
        .pacer.record_transmission(loop_.get_time(), job.remaining_chunk_bytes.front());
    job.remaining_chunk_bytes = job.remaining_chunk_bytes.subspan(1);
  }
  auto generate_chunk = [generation = job.generation, cache = cache_, region = config_.region,
                         time = loop_.get_time()]() -> Result<Buffer> {
    if (!generation->generator) {
      TWINFER_ASSIGN_OR_RETURN(const auto weight_mask, cache->load_mask(generation->key, *generation->plan, time));
      generation->generator.emplace(generation->plan, weight_mask,
                                    generation->seeds[get_party_index(get_partner(region))],
                                    generation->seeds[get_party_index(region)], region);
    }
    protocol::BundleGenerator& generator = *generation->generator;
    Buffer chunk = generator.generate_next_chunk();
    generation->chunk_checksum = ring::compute_array_checksum(chunk);
    if (!generator.has_intact_tensors()) {
      return make_error(ErrorCode::kUnavailable, "a tensor has changed in memory, which may be faulty");
    }
    if (!generator.has_next_chunk() && !generator.get_weight_mask().has_intact_layers()) {
      cache->erase_mask(generation->key);
      return make_error(ErrorCode::kUnavailable, "a weight mask has changed in memory, which may be faulty");
    }
    return chunk;
  };
  run_in_background(workers_, job.sequence_number, loop_, std::move(generate_chunk),
                    lifetime_.bind_callback([this, sequence_number = job.sequence_number](Result<Buffer> chunk) {
                      --running_task_count_;
                      send_chunk(sequence_number, std::move(chunk));
                      schedule_jobs();
                    }));
}

void Dealer::send_chunk(uint64_t sequence_number, Result<Buffer> chunk) {
  const auto job = std::ranges::find(jobs_, sequence_number, &Job::sequence_number);
  if (job == jobs_.end()) {
    return;
  }
  if (!chunk.is_ok()) {
    spdlog::warn("cannot generate bundle {}: {}", job->bundle_id.to_hex(), chunk.get_error().message);
    abandon_job(job, chunk.get_error());
    return;
  }
  job->is_running = false;
  if (job->chunk_count == 0) {
    const protocol::Plan& plan = *job->generation->plan;
    job->remaining_chunk_bytes = std::span(plan.chunk_byte_counts[protocol::kRole1]).subspan(1);
    servers_.at({job->pair_id, config_.region}).last_bundle_bytes = plan.cost.dealer_bytes;
  }
  counters_.correction_byte_count += chunk->size();
  wire::DealerResponse response;
  response.set_chunk_index(job->chunk_count++);
  response.set_chunk_checksum(job->generation->chunk_checksum);
  send_response(*job, config_.region, std::move(response), *std::move(chunk));
  report_progress(*job);
  if (!job->generation->generator->has_next_chunk()) {
    ++counters_.completed_bundle_count;
    jobs_.erase(job);
  }
}

void Dealer::report_progress(const Job& job) {
  Server& leader = servers_.at({job.pair_id, Party::kLeader});
  if (loop_.get_time() >= leader.next_report_time) {
    leader.next_report_time = loop_.get_time() + kProgressReportInterval;
    wire::DealerResponse response;
    response.set_is_progress_report(true);
    send_response(job, Party::kLeader, std::move(response));
  }
}

Status Dealer::check_link(LinkIterator link) {
  TWINFER_RETURN_IF_ERROR(link->heartbeat.check_silence());
  Server* server = find_server(link);
  if (link->connection->get_queued_byte_count() == 0) {
    send_heartbeat_response(*link->connection, config_);
    if (server != nullptr) {
      server->last_progress_time = loop_.get_time();
    }
  } else if (server != nullptr && loop_.get_time() - server->last_progress_time > kStallTimeout) {
    return make_error(ErrorCode::kDeadlineExceeded, "it read nothing for {} s", to_seconds(kStallTimeout));
  }
  return {};
}

void Dealer::check_timeouts() {
  for (auto next = links_.begin(); next != links_.end();) {
    const auto link = next++;
    if (const Status status = check_link(link); !status.is_ok()) {
      drop_link(link, status.get_error());
    }
  }
  for (const Job& job : jobs_) {
    if (job.is_awaiting_plan) {
      report_progress(job);
    }
  }
  const BackgroundWiper::Scope wiper_scope(wiper_);
  cache_->erase_unused_masks(loop_.get_time() - kUnusedMaskTimeout);
  loop_.post_after(Heartbeat::kInterval, lifetime_.bind_callback([this] { check_timeouts(); }));
}

}  // namespace twinfer::dealer
