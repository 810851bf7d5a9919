#include "node/pair_update_exchanger.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "config/pair_update.h"

namespace twinfer::node {
namespace {

constexpr Duration kUpdateExchangeInterval = std::chrono::seconds(2);
constexpr Duration kUpdateExchangeTimeout = std::chrono::seconds(5);
constexpr size_t kMaxUpdateExchangeCount = 16;

}  // namespace

PairUpdateExchanger::PairUpdateExchanger(EventLoop& loop, Executor& disk_executor, transport::Network& network,
                                         const config::NodeConfig& config, std::filesystem::path path,
                                         Callback<void()> on_update)
    : loop_(loop),
      disk_executor_(disk_executor),
      network_(network),
      config_(config),
      path_(std::move(path)),
      on_update_(std::move(on_update)),
      next_server_index_(config.cluster.find_server(config.identity.name)->pair_index) {
  if (Result<std::string> update = read_file(path_, config::kMaxPairUpdateBytes); update.is_ok()) {
    received_update_ = *std::move(update);
  }
  loop_.post(lifetime_.bind_callback([this] { contact_next_server(); }));
}

config::ClusterConfig PairUpdateExchanger::get_newest_cluster() const {
  Result<config::ClusterConfig> updated = config::apply_pair_update(config_.cluster, received_update_);
  return updated.is_ok() ? *std::move(updated) : config_.cluster;
}

Status PairUpdateExchanger::check_membership() const {
  if (const config::ClusterConfig newest = get_newest_cluster(); !newest.find_server(config_.identity.name)) {
    return make_error(ErrorCode::kUnavailable,
                      "pair update {} omits this server; stop it, or sign a file that lists it with "
                      "--new-serial-number, and apply that",
                      newest.pair_update.serial_number);
  }
  return {};
}

config::ClusterConfig PairUpdateExchanger::get_served_cluster() const {
  config::ClusterConfig cluster = config_.cluster;
  if (const Status membership = check_membership(); !membership.is_ok()) {
    spdlog::error("refusing all scans: {}", membership.get_error().message);
    cluster.pairs[cluster.find_server(config_.identity.name)->pair_index].is_draining = true;
  }
  cluster.pair_update = get_newest_cluster().pair_update;
  return cluster;
}

void PairUpdateExchanger::contact_next_server() {
  loop_.post_after(kUpdateExchangeInterval, lifetime_.bind_callback([this] { contact_next_server(); }));
  if (config_.cluster.pair_update.cluster_id.empty()) {
    return;
  }
  std::vector<config::Endpoint> servers;
  for (const config::PairEntry& pair : get_newest_cluster().pairs) {
    std::ranges::copy_if(pair.servers, std::back_inserter(servers), [this](const config::Endpoint& server) {
      return server.identity.organisation == config_.identity.organisation && server.identity != config_.identity;
    });
  }
  if (servers.empty()) {
    return;
  }
  config::Endpoint server = servers[next_server_index_++ % servers.size()];
  server.identity.role = identity::Role::kPairUpdatePeer;
  network_.connect_to(server, lifetime_.bind_callback([this](Result<std::unique_ptr<transport::Connection>> outcome) {
    if (outcome.is_ok()) {
      accept_connection(*std::move(outcome));
    }
  }));
}

void PairUpdateExchanger::accept_connection(std::unique_ptr<transport::Connection> connection) {
  if (exchanges_.size() == kMaxUpdateExchangeCount) {
    exchanges_.pop_front();
  }
  const auto exchange = exchanges_.emplace(exchanges_.end());
  exchange->connection = std::move(connection);
  const auto end_exchange = [this, exchange] { exchanges_.erase(exchange); };
  exchange->connection->send_serialized(get_newest_cluster().pair_update.signed_update, {});
  exchange->connection->start_receiving({.max_header_bytes = config::kMaxPairUpdateBytes},
                                        {.on_message =
                                             [this, end_exchange](const transport::Message& message) {
                                               offer_update(message.header);
                                               end_exchange();
                                             },
                                         .on_closed = [end_exchange](const Error& /*error*/) { end_exchange(); }});
  loop_.post_after(kUpdateExchangeTimeout, exchange->lifetime.bind_callback(end_exchange));
}

void PairUpdateExchanger::offer_update(const std::string& signed_update) {
  if (config::apply_pair_update(get_newest_cluster(), signed_update).is_ok()) {
    spdlog::info("forwarding a pair update that is newer than cluster file {}", config_.cluster.digest);
    received_update_ = signed_update;
    store_update();
    on_update_();
  }
}

void PairUpdateExchanger::store_update() {
  run_in_background(
      disk_executor_, 0, loop_, [path = path_, update = received_update_] { return write_file_durably(path, update); },
      lifetime_.bind_callback([this](const Status& status) {
        if (!status.is_ok()) {
          spdlog::warn("cannot store the pair update, retrying: {}", status.get_error().message);
          loop_.post_after(kUpdateExchangeTimeout, lifetime_.bind_callback([this] { store_update(); }));
        }
      }));
}

}  // namespace twinfer::node
