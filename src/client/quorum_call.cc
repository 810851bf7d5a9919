#include "client/quorum_call.h"

#include <algorithm>

namespace twinfer::client {
namespace {

constexpr Duration kResponseTimeout = std::chrono::seconds(60);
constexpr int kMaxAttemptCount = 3;

bool is_transient(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kDataLoss || code == ErrorCode::kFailedPrecondition;
}

}  // namespace

Error describe_failures(std::string summary, const ServerReport& report) {
  constexpr size_t kMaxListedFailureCount = 8;
  for (size_t index = 0; index < std::min(report.failures.size(), kMaxListedFailureCount); ++index) {
    summary += "\n  " + report.failures[index].message;
  }
  return {ErrorCode::kUnavailable, std::move(summary)};
}

bool is_majority(size_t count, size_t server_count) { return 2 * count > server_count; }

QuorumCall::QuorumCall(EventLoop& loop, transport::Network& network, const std::vector<config::PairEntry>& pairs)
    : loop_(loop), network_(network) {
  for (const config::PairEntry& pair : pairs) {
    for (const size_t party_index : {0, 1}) {
      servers_.push_back({{pair.id, party_index}, servers_.size(), pair.servers[party_index]});
    }
  }
}

void QuorumCall::call_servers(std::function<void(Server&)> start, Callback<void(ServerReport)> on_done,
                              const std::function<bool(const Server&)>& is_skipped) {
  TWINFER_CHECK(!on_servers_done_);
  start_server_ = std::move(start);
  on_servers_done_ = std::move(on_done);
  report_ = {};
  for (Server& server : servers_) {
    server = {{server.pair_id, server.party_index}, server.index, server.endpoint};
    (is_skipped != nullptr && is_skipped(server)) ? finish_server(server, {}) : connect_server(server);
  }
}

void QuorumCall::connect_server(Server& server) {
  ++server.attempt_count;
  server.was_connected = false;
  server.link = std::make_unique<transport::ModelStoreLink>(
      loop_, network_, server.endpoint, kResponseTimeout,
      [this, &server] {
        server.was_connected = true;
        start_server_(server);
      },
      [this, &server](const Error& error) { finish_server(server, error); });
}

void QuorumCall::finish_server(Server& server, const Status& status) {
  server.link.reset();
  server.timer.reset();
  if (status.is_ok()) {
    ++report_.server_counts[server.party_index];
    server.has_succeeded = true;
  } else if (server.was_connected && is_transient(status.get_error().code) && server.attempt_count < kMaxAttemptCount) {
    connect_server(server);
  } else {
    report_.failures.push_back(add_context(status.get_error(), server.endpoint.identity.name));
  }
  if (report_.server_counts[0] + report_.server_counts[1] + report_.failures.size() == servers_.size()) {
    loop_.post(lifetime_.bind_callback([this] { std::exchange(on_servers_done_, nullptr)(std::move(report_)); }));
  }
}

void QuorumCall::finish_open_servers(const Status& status) {
  for (Server& server : servers_) {
    if (server.link != nullptr) {
      finish_server(server, status);
    }
  }
}

std::set<std::string> QuorumCall::list_successful_names() const {
  std::set<std::string> names;
  for (const Server& server : servers_) {
    if (server.has_succeeded) {
      names.insert(server.endpoint.identity.name);
    }
  }
  return names;
}

bool QuorumCall::has_majority() const { return is_majority(list_successful_names().size(), servers_.size()); }

Status QuorumCall::check_copies(const ServerReport& report) const {
  // Servers copy only from their own operator.
  std::map<std::string, std::pair<size_t, size_t>> counts;
  for (const Server& server : servers_) {
    auto& [success_count, server_count] = counts[server.endpoint.identity.organisation];
    success_count += server.has_succeeded ? 1 : 0;
    ++server_count;
  }
  // A server serves only with its partner, which enforces the records and passes them on.
  for (size_t index = 0; index < servers_.size(); ++index) {
    auto& count = counts.at(servers_[index].endpoint.identity.organisation);
    const size_t partner_count = counts.at(servers_[index ^ 1].endpoint.identity.organisation).first;
    if (count.second == 1 && partner_count >= kMinCopiesPerOperator &&
        report.server_counts[servers_[index].party_index] >= kMinCopiesPerOperator) {
      count.second = 0;
    }
  }
  for (const auto& [organisation, count] : counts) {
    if (count.first < std::min(kMinCopiesPerOperator, count.second)) {
      return make_error(ErrorCode::kUnavailable, "only {} of the {} servers of {} stored it", count.first, count.second,
                        organisation);
    }
  }
  return {};
}

}  // namespace twinfer::client
