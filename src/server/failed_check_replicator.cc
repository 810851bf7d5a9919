#include "server/failed_check_replicator.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

namespace twinfer::server {
namespace {

constexpr size_t kMaxHolderCount = 8;
// A pair must serve even if no other pair is reachable.
constexpr Duration kHolderConnectTimeout = std::chrono::seconds(1);
constexpr Duration kHolderResponseTimeout = std::chrono::seconds(3);
constexpr Duration kDirectoryPollInterval = std::chrono::seconds(1);
// The repeated rounds reach a holder that was down or has lost its disk.
constexpr int kPollsPerRound = 5;

// The copy directory has an empty file STATE.SESSION.PARTNER for each state that a check has had.
constexpr std::string_view kCopiedState = "copied";
constexpr std::string_view kOwnState = "own";  // The check's file in `failed_checks` was durable.
constexpr std::string_view kClearedState = "cleared";

Result<FailedCheckStates> merge_with_directories(FailedCheckStates states, const std::string& partner_name,
                                                 model_store::ModelDisk& own_directory,
                                                 model_store::ModelDisk& copy_directory) {
  TWINFER_ASSIGN_OR_RETURN(const auto copy_files, copy_directory.list_files());
  TWINFER_ASSIGN_OR_RETURN(const auto own_files, own_directory.list_files());
  std::set<SessionId> known_ids;
  for (const auto& [name, size] : copy_files) {
    const std::vector<std::string> parts = absl::StrSplit(name, absl::MaxSplits('.', 2));
    if (const auto session_id = SessionId::parse_hex(parts.size() == 3 ? parts[1] : ""); session_id.is_ok()) {
      known_ids.insert(*session_id);
      states[{*session_id, parts[2]}] |=
          parts[0] == kClearedState || (parts[0] == kOwnState && !own_files.contains(parts[1]));
    }
  }
  for (const auto& [name, size] : own_files) {
    if (const auto session_id = SessionId::parse_hex(name); session_id.is_ok() && !known_ids.contains(*session_id)) {
      states.try_emplace({*session_id, partner_name}, false);
    }
  }
  for (const auto& [key, is_cleared] : states) {
    const std::string own_name = key.first.to_hex();
    const bool is_own = !is_cleared && key.second == partner_name;
    if (is_own && !own_files.contains(own_name)) {
      TWINFER_RETURN_IF_ERROR(create_empty_file(own_directory, own_name, own_name + ".partial"));
    }
    const std::string name =
        fmt::format("{}.{}.{}", is_cleared ? kClearedState : (is_own ? kOwnState : kCopiedState), own_name, key.second);
    if (!copy_files.contains(name)) {
      TWINFER_RETURN_IF_ERROR(create_empty_file(copy_directory, name, "partial"));
    }
    if (is_cleared && own_files.contains(own_name)) {  // From an old disk.
      TWINFER_RETURN_IF_ERROR(own_directory.remove_file(own_name));
    }
  }
  return states;
}

}  // namespace

FailedCheckReplicator::FailedCheckReplicator(EventLoop& loop, Executor& executor, transport::Network& network,
                                             const config::ServerConfig& config, FailedCheckLog& log,
                                             std::shared_ptr<model_store::ModelDisk> copy_directory)
    : loop_(loop),
      executor_(executor),
      network_(network),
      config_(config),
      log_(log),
      copy_directory_(std::move(copy_directory)) {
  if (!config_.node.cluster.dealers.empty()) {
    return;
  }
  const auto copy_checks = [this] {
    if (!list_holders().empty()) {
      log_.set_replicating(true);
      start_round();
    }
  };
  log_.set_failure_listener([this, copy_checks](SessionId session_id) {
    states_.try_emplace({session_id, get_partner_name()}, false);
    copy_checks();
  });
  copy_checks();
}

const std::string& FailedCheckReplicator::get_partner_name() const {
  return config_.node.cluster.pairs[config_.location.pair_index]
      .servers[get_party_index(get_partner(config_.location.party))]
      .identity.name;
}

// The next servers in the cluster file, so that a restarted server asks those to which it has sent its checks.
std::vector<const config::Endpoint*> FailedCheckReplicator::list_holders() const {
  std::vector<const config::Endpoint*> holders;
  const std::vector<config::PairEntry>& pairs = config_.node.cluster.pairs;
  for (size_t offset = 1; offset < pairs.size(); ++offset) {
    for (const config::Endpoint& server : pairs[(config_.location.pair_index + offset) % pairs.size()].servers) {
      if (server.identity.organisation == config_.node.identity.organisation && holders.size() < kMaxHolderCount) {
        holders.push_back(&server);
      }
    }
  }
  return holders;
}

bool FailedCheckReplicator::has_own_check(bool is_cleared) const {
  return std::ranges::any_of(states_, [&](const auto& entry) {
    return entry.first.second == get_partner_name() && entry.second == is_cleared;
  });
}

void FailedCheckReplicator::merge_checks(const wire::FailedChecks& checks) {
  for (const wire::FailedChecks::Check& check : checks.checks()) {
    const auto session_id = SessionId::parse_bytes(check.session_id());
    if (session_id.is_ok() && identity::validate_name(check.partner_name()).is_ok()) {
      states_[{*session_id, check.partner_name()}] |= check.is_cleared();
    }
  }
}

wire::FailedChecks FailedCheckReplicator::encode_checks() const {
  wire::FailedChecks checks;
  for (const auto& [key, is_cleared] : states_) {
    wire::FailedChecks::Check& check = *checks.add_checks();
    check.set_session_id(key.first.to_bytes());
    check.set_partner_name(key.second);
    check.set_is_cleared(is_cleared);
  }
  return checks;
}

void FailedCheckReplicator::exchange_checks(const wire::FailedChecks& checks,
                                            Callback<void(wire::FailedChecks)> on_done) {
  merge_checks(checks);
  // After a failed write, the copy in memory still outlasts the sender's crash.
  synchronize_directories(
      [this, on_done = std::move(on_done)](const Status& /*status*/) mutable { on_done(encode_checks()); });
}

void FailedCheckReplicator::synchronize_directories(Callback<void(const Status&)> on_done) {
  run_in_background(
      executor_, 0, loop_,
      [states = states_, partner_name = get_partner_name(), own_directory = log_.get_directory(),
       copy_directory = copy_directory_] {
        return merge_with_directories(states, partner_name, *own_directory, *copy_directory);
      },
      lifetime_.bind_callback([this, on_done = std::move(on_done)](const Result<FailedCheckStates>& states) mutable {
        if (!states.is_ok()) {
          spdlog::warn("cannot update failed_check_copies: {}", states.get_error().message);
          on_done(states.get_error());
          return;
        }
        for (const auto& [key, is_cleared] : *states) {
          states_[key] |= is_cleared;
        }
        log_.count_restored_failures(std::ranges::count_if(
            states_, [this](const auto& entry) { return entry.first.second == get_partner_name() && !entry.second; }));
        on_done({});
      }));
}

void FailedCheckReplicator::start_round() {
  round_lifetime_.cancel_callbacks();
  exchanges_.clear();
  synchronize_directories(round_lifetime_.bind_callback([this](const Status& /*status*/) {
    for (const config::Endpoint* holder : list_holders()) {
      start_exchange(*holder);
    }
    if (exchanges_.empty()) {
      poll_directories(kPollsPerRound);
    }
  }));
}

void FailedCheckReplicator::start_exchange(const config::Endpoint& holder) {
  const auto exchange = exchanges_.emplace(exchanges_.end());
  const auto end_exchange = [this, exchange] {
    exchanges_.erase(exchange);
    if (exchanges_.empty()) {
      poll_directories(kPollsPerRound);
    }
  };
  const auto send_checks = [this, exchange, end_exchange] {
    wire::VendorRequest request;
    *request.mutable_failed_checks() = encode_checks();
    (*exchange)->send_request(request, {}, [this, end_exchange](const wire::VendorResponse& response, Buffer) {
      merge_checks(response.failed_checks());
      end_exchange();
    });
  };
  *exchange = std::make_unique<transport::ModelStoreLink>(loop_, network_, holder, kHolderResponseTimeout, send_checks,
                                                          [end_exchange](const Error& /*error*/) { end_exchange(); });
  (*exchange)->set_connect_timeout(kHolderConnectTimeout);
}

void FailedCheckReplicator::poll_directories(int remaining_poll_count) {
  synchronize_directories(
      round_lifetime_.bind_callback([this, remaining_poll_count, previous_states = states_](const Status& status) {
        const bool has_open_check = has_own_check(/*is_cleared=*/false);
        log_.set_replicating(!status.is_ok() && has_open_check);
        if (!has_open_check && !has_own_check(/*is_cleared=*/true)) {
          return;
        }
        const bool is_round_due = remaining_poll_count == 0 || states_ != previous_states;
        loop_.post_after(is_round_due ? Duration::zero() : kDirectoryPollInterval,
                         round_lifetime_.bind_callback([this, is_round_due, remaining_poll_count] {
                           is_round_due ? start_round() : poll_directories(remaining_poll_count - 1);
                         }));
      }));
}

}  // namespace twinfer::server
