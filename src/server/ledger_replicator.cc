#include "server/ledger_replicator.h"

#include <spdlog/spdlog.h>

namespace twinfer::server {
namespace {

constexpr Duration kLedgerCopyInterval = std::chrono::seconds(5);
// Longer than a restart of the next server, since a further holder stores the whole ledger.
constexpr Duration kFurtherHolderDelay = std::chrono::seconds(30);
constexpr Duration kLedgerCopyPollInterval = std::chrono::milliseconds(20);
constexpr Duration kLedgerCopyConnectTimeout = std::chrono::seconds(2);
constexpr Duration kLedgerCopyResponseTimeout = std::chrono::seconds(30);

}  // namespace

LedgerReplicator::Exchange::Exchange(ledger::LedgerWriter& ledger_writer)
    : catch_up_(
          ledger_writer,
          [this](const wire::PeerMessage& message) { outgoing_.add_messages(message.catch_up().SerializeAsString()); },
          [this](const Error& error) { status_ = error; }) {}

Result<wire::LedgerExchange> LedgerReplicator::Exchange::exchange_messages(const wire::LedgerExchange& received) {
  TWINFER_RETURN_IF_ERROR(status_);
  for (const std::string& bytes : received.messages()) {
    wire::PeerCatchUp message;
    if (!message.ParseFromString(bytes)) {
      return make_error(ErrorCode::kProtocolViolation, "a message of the ledger's copy is no PeerCatchUp");
    }
    TWINFER_RETURN_IF_ERROR(catch_up_.handle_message(message));
  }
  outgoing_.set_is_complete(catch_up_.is_complete());
  return std::exchange(outgoing_, {});
}

LedgerReplicator::LedgerReplicator(EventLoop& loop, transport::Network& network, const config::ServerConfig& config,
                                   ledger::LedgerWriter& ledger_writer, LedgerCopyStorage storage, Callbacks callbacks)
    : loop_(loop),
      network_(network),
      config_(config),
      ledger_writer_(ledger_writer),
      storage_(std::move(storage)),
      callbacks_(std::move(callbacks)),
      next_server_contact_time_(loop.get_time()) {
  if (storage_.executor != nullptr) {
    holder_round_time_ = loop.get_time() + kLedgerCopyInterval;
    loop_.post_after(kLedgerCopyInterval, lifetime_.bind_callback([this] { start_due_round(); }));
  }
}

std::vector<const config::Endpoint*> LedgerReplicator::list_other_servers() const {
  std::vector<const config::Endpoint*> servers;
  const std::vector<config::PairEntry>& pairs = config_.node.cluster.pairs;
  for (size_t offset = 1; offset < pairs.size(); ++offset) {
    const config::Endpoint& server =
        pairs[(config_.location.pair_index + offset) % pairs.size()].servers[get_party_index(config_.location.party)];
    if (server.identity.organisation == config_.node.identity.organisation) {
      servers.push_back(&server);
    }
  }
  return servers;
}

void LedgerReplicator::start_due_round() {
  has_partners_records_ = has_partners_records_ || callbacks_.has_partners_records();
  std::vector<const config::Endpoint*> servers = list_other_servers();
  const bool is_holder_due = loop_.get_time() >= holder_round_time_;
  if (is_holder_due) {
    holder_round_time_ = loop_.get_time() + kLedgerCopyInterval;
  } else if (!servers.empty()) {
    servers.erase(servers.begin());
    std::erase_if(servers, [this](const auto* server) { return visited_names_.contains(server->identity.name); });
  }
  if (servers.empty() || !has_partners_records_) {
    loop_.post_after(holder_round_time_ - loop_.get_time(), lifetime_.bind_callback([this] { start_due_round(); }));
  } else {
    start_round(*servers[(is_holder_due ? holder_index_ : visit_count_++) % servers.size()], is_holder_due);
  }
}

void LedgerReplicator::start_round(const config::Endpoint& server, bool is_holder) {
  const auto send_first_request = [this] {
    round_->exchange.emplace(ledger_writer_);
    wire::LedgerExchange request;
    request.set_is_first(true);
    request.set_needs_stored_copy(!round_->is_with_holder);
    send_request(request);
  };
  round_ = std::make_unique<Round>();
  round_->server_name = server.identity.name;
  round_->is_with_holder = is_holder;
  round_->link = std::make_unique<transport::ModelStoreLink>(loop_, network_, server, kLedgerCopyResponseTimeout,
                                                             send_first_request,
                                                             [this](const Error& error) { finish_round(error); });
  round_->link->set_connect_timeout(kLedgerCopyConnectTimeout);
}

void LedgerReplicator::send_request(const wire::LedgerExchange& request) {
  wire::VendorRequest message;
  *message.mutable_ledger_exchange() = request;
  message.mutable_ledger_exchange()->set_server_name(config_.node.identity.name);
  round_->link->send_request(message, {}, [this](const wire::VendorResponse& response, Buffer) {
    handle_response(response.ledger_exchange());
  });
}

void LedgerReplicator::handle_response(const wire::LedgerExchange& response) {
  Result<wire::LedgerExchange> request = round_->exchange->exchange_messages(response);
  if (!request.is_ok()) {
    finish_round(request.get_error());
  } else if (request->is_complete() && response.is_complete()) {
    finish_round({});
  } else {
    const Duration delay = request->messages().empty() ? kLedgerCopyPollInterval : Duration::zero();
    loop_.post_after(delay,
                     round_->lifetime.bind_callback([this, request = *std::move(request)] { send_request(request); }));
  }
}

void LedgerReplicator::schedule_holder_round(bool was_connected) {
  const TimePoint now = loop_.get_time();
  if (was_connected && holder_index_ == 0) {
    next_server_contact_time_ = now;
  }
  const bool tries_further_server = !was_connected && now - next_server_contact_time_ >= kFurtherHolderDelay &&
                                    holder_index_ + 1 < list_other_servers().size();
  holder_index_ = tries_further_server ? holder_index_ + 1 : 0;
  holder_round_time_ = tries_further_server ? now : now + kLedgerCopyInterval;
}

void LedgerReplicator::finish_round(const Status& status) {
  if (!status.is_ok()) {
    const ErrorCode code = status.get_error().code;
    const bool is_disk_error = code == ErrorCode::kDataLoss || code == ErrorCode::kFailedPrecondition;
    spdlog::log(is_disk_error ? spdlog::level::warn : spdlog::level::debug, "cannot copy the ledger: {}",
                status.get_error().message);
  }
  if (round_->exchange && round_->exchange->has_received_records()) {
    spdlog::warn("restored ledger records from the copy on another server; draining the session for a new catch-up");
    loop_.post(lifetime_.bind_callback([this] { callbacks_.on_restored(); }));
  }
  const bool is_visited = status.is_ok() || status.get_error().code == ErrorCode::kNotFound;
  if (is_visited) {
    visited_names_.insert(round_->server_name);
  }
  if (round_->is_with_holder) {
    schedule_holder_round(/*was_connected=*/round_->exchange.has_value());
  }
  const Duration delay = is_visited || round_->is_with_holder
                             ? Duration::zero()
                             : std::max(holder_round_time_ - loop_.get_time(), Duration::zero());
  round_.reset();
  loop_.post_after(delay, lifetime_.bind_callback([this] { start_due_round(); }));
}

Result<wire::LedgerExchange> LedgerReplicator::answer_exchange(const wire::LedgerExchange& request) {
  if (storage_.executor == nullptr || !config_.node.cluster.find_server(request.server_name())) {
    return make_error(ErrorCode::kPermissionDenied, "this server holds no copy of that ledger");
  }
  if (request.needs_stored_copy() && !copies_.contains(request.server_name()) &&
      !storage_.stored_names.contains(request.server_name())) {
    return make_error(ErrorCode::kNotFound, "this server has no copy of that ledger");
  }
  const auto [entry, is_new] = copies_.try_emplace(request.server_name());
  if (is_new) {
    open_copy(request.server_name());
  }
  Copy& copy = entry->second;
  if (copy.writer && request.is_first() && copy.writer->get_busy_duration() == Duration::zero()) {
    copy.exchange.emplace(*copy.writer);
  } else if (!copy.exchange || request.is_first()) {
    return make_error(ErrorCode::kUnavailable, "the copy of the ledger is being opened or written");
  }
  return copy.exchange->exchange_messages(request);
}

void LedgerReplicator::open_copy(const std::string& server_name) {
  run_in_background(
      *storage_.executor, 0, loop_, [open_copy = storage_.open_copy, server_name] { return open_copy(server_name); },
      lifetime_.bind_callback([this, server_name](Result<std::unique_ptr<ledger::Ledger>> ledger) {
        if (ledger.is_ok()) {
          copies_.at(server_name).writer.emplace(loop_, *storage_.executor, *std::move(ledger));
        } else {
          spdlog::warn("cannot open the copy of a ledger: {}", ledger.get_error().message);
          copies_.erase(server_name);
        }
      }));
}

}  // namespace twinfer::server
