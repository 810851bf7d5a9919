#include "client/pair_channel.h"

#include <algorithm>

#include "model/lifecycle.h"
#include "model/program.h"
#include "wire/load_codec.h"

namespace twinfer::client {
namespace {

using namespace std::chrono_literals;

constexpr std::array kParties = {Party::kLeader, Party::kFollower};
constexpr size_t kMaxHeaderBytes = size_t{512} << 10;  // Holds the signed records of a model answer.
constexpr size_t kMaxPayloadBytes = size_t{64} << 20;
constexpr size_t kMaxQueuedBytes = 3 * model::kMaxInputShareBytes;
// Well below the time for which a leader awaits an attempt's second share without such a report.
constexpr Duration kUploadReportInterval = 1s;
constexpr Duration kMinReconnectDelay = 100ms;
constexpr uint32_t kMaxReconnectDoublingCount = 3;

}  // namespace

PairChannel::PairChannel(EventLoop& loop, transport::Network& network, RandomSource& random, config::PairEntry pair,
                         Observer& observer)
    : loop_(loop),
      network_(network),
      random_(random),
      pair_(std::move(pair)),
      observer_(observer),
      last_ready_time_(loop.get_time()) {
  for (const Party party : kParties) {
    connect_link(party);
  }
}

bool PairChannel::update_upload(Party party) {
  Link& link = get_link(party);
  if (link.undelivered_shares.empty()) {
    return false;
  }
  const uint64_t previous_count = link.delivered_byte_count;
  link.delivered_byte_count = std::max(previous_count, link.connection->read_delivered_byte_count());
  while (!link.undelivered_shares.empty() && link.undelivered_shares.front().end_offset <= link.delivered_byte_count) {
    link.undelivered_shares.pop_front();
  }
  const bool has_progress = link.delivered_byte_count > previous_count;
  for (UndeliveredShare& share : link.undelivered_shares) {
    if (has_progress && loop_.get_time() - share.report_time >= kUploadReportInterval &&
        get_protocol_version(get_partner(party)) >= wire::kFirstClientVersionWithUploadProgress) {
      share.report_time = loop_.get_time();
      wire::ClientRequest request;
      request.set_uploading_attempt_id(share.attempt_id);
      send_request(get_partner(party), request);
    }
  }
  upload_window_.add_delivered_bytes(link.delivered_byte_count - previous_count);
  return has_progress;
}

void PairChannel::update_transfers() {
  const TimePoint now = loop_.get_time();
  bool has_progress = false;
  bool has_incomplete_share = false;
  size_t undelivered_bytes = 0;
  for (const Party party : kParties) {
    Link& link = get_link(party);
    if (!link.connection) {
      continue;
    }
    const transport::ReceiveProgress progress = link.connection->get_receive_progress();
    if (progress.is_inside_payload && progress.payload_byte_count > link.receive_progress.payload_byte_count) {
      link.last_message_time = now;
      has_progress = true;
    }
    link.receive_progress = progress;
    has_progress |= update_upload(party);
    if (!link.undelivered_shares.empty()) {
      undelivered_bytes += link.undelivered_shares.back().end_offset - link.delivered_byte_count;
    }
    has_incomplete_share |= progress.is_inside_payload || !link.undelivered_shares.empty();
  }
  upload_window_.set_undelivered_bytes(undelivered_bytes);
  if (has_progress && transfer_time_) {
    transfer_duration_ += now - *transfer_time_;
  }
  if (!has_incomplete_share) {
    transfer_time_.reset();
  } else if (has_progress || !transfer_time_) {
    transfer_time_ = now;
  }
}

void PairChannel::maintain_connections() {
  update_transfers();
  const TimePoint now = loop_.get_time();
  for (const Party party : kParties) {
    const Link& link = get_link(party);
    if (link.connection && now - link.last_message_time >= kDisconnectTimeout) {
      fail_link(party, make_error(ErrorCode::kUnavailable, "no message for {} s", to_seconds(kDisconnectTimeout)));
    } else if (!link.connection && !link.is_connecting && now >= link.reconnect_time) {
      connect_link(party);
    }
  }
  upload_window_.expire_acceptances(now);
  if (is_ready()) {
    last_ready_time_ = now;
  }
}

bool PairChannel::is_ready() const {
  return std::ranges::none_of(links_, [&](const Link& link) { return find_unready_reason(link).has_value(); });
}

bool PairChannel::is_reachable(Party party) const { return get_link(party).load && !is_silent(get_link(party)); }

bool PairChannel::is_downloading() const {
  return (links_[0].receive_progress.is_inside_payload || links_[1].receive_progress.is_inside_payload) &&
         is_reachable(Party::kLeader) && is_reachable(Party::kFollower);
}

bool PairChannel::has_slow_download() const {
  return std::ranges::any_of(links_, [&](const Link& link) {
    return link.receive_progress.is_inside_payload &&
           loop_.get_time() - link.last_complete_message_time > UploadWindow::kSlowUploadDuration;
  });
}

bool PairChannel::is_stalled() const {
  if (is_downloading()) {
    return false;
  }
  return std::ranges::any_of(
             links_,
             [&](const Link& link) { return !link.load || link.load->is_partner_silent() || is_silent(link); }) ||
         loop_.get_time() - get_link(Party::kLeader).last_message_time > admission::kLagLimit;
}

bool PairChannel::has_unready_report() const {
  return std::ranges::any_of(links_, [](const Link& link) { return link.load && !link.load->is_ready(); });
}

bool PairChannel::has_failed() const { return links_[0].last_error || links_[1].last_error; }

bool PairChannel::is_handshaking() const {
  return !has_failed() && (links_[0].is_connecting || links_[1].is_connecting);
}

Error PairChannel::describe_unavailability() const {
  const bool is_leader_unavailable = links_[0].last_error || (!links_[1].last_error && find_unready_reason(links_[0]));
  const size_t party_index = is_leader_unavailable ? 0 : 1;
  const Link& link = links_[party_index];
  return link.last_error.value_or(make_error(ErrorCode::kUnavailable, "{} is not ready: {}",
                                             pair_.servers[party_index].identity.name,
                                             find_unready_reason(link).value_or("")));
}

admission::PairState PairChannel::get_state(ModelVersionId version_id) const {
  const Link& leader = get_link(Party::kLeader);
  return {pair_.id, leader.load_time, leader.load ? decode_load(*leader.load, version_id) : std::nullopt};
}

bool PairChannel::is_lagging(AttemptId attempt_id) const {
  const std::optional<wire::LoadReport>& load = get_link(Party::kLeader).load;
  return load && !is_downloading() && std::ranges::count(load->lagging_attempt_ids(), attempt_id.to_bytes()) > 0;
}

size_t PairChannel::get_running_scan_count() const {
  const std::optional<wire::LoadReport>& load = get_link(Party::kLeader).load;
  return load ? load->running_scan_count() : 0;
}

bool PairChannel::has_loaded_version(ModelVersionId version_id) const {
  const std::optional<wire::LoadReport>& load = get_link(Party::kLeader).load;
  return load && std::ranges::count(load->versions(), version_id.to_bytes(), &wire::VersionLoad::version_id) > 0;
}

std::vector<ModelVersionId> PairChannel::list_servable_versions() const {
  std::vector<ModelVersionId> version_ids;
  if (!is_ready()) {
    return version_ids;
  }
  for (const std::string& id_bytes : get_link(Party::kLeader).servable_versions.version_ids()) {
    const Result<ModelVersionId> version_id = ModelVersionId::parse_bytes(id_bytes);
    if (version_id.is_ok() &&
        std::ranges::count(get_link(Party::kFollower).servable_versions.version_ids(), id_bytes) > 0) {
      version_ids.push_back(*version_id);
    }
  }
  return version_ids;
}

void PairChannel::send_record(Party party, const wire::SignedRecord& record) {
  wire::ClientRequest request;
  *request.mutable_lifecycle_record() = record;
  if (request.ByteSizeLong() <= model::kMaxHospitalHeaderBytes) {
    send_request(party, request);
  }
}

void PairChannel::send_demands(const admission::Demands& demands) {
  const bool is_due = demand_time_ ? demands.empty() || loop_.get_time() - *demand_time_ >= admission::kReportInterval
                                   : !demands.empty();
  if (is_due && get_link(Party::kLeader).connection) {
    wire::ClientRequest request;
    *request.mutable_demands() = encode_demands(demands);
    send_request(Party::kLeader, request);
    demand_time_ = demands.empty() ? std::nullopt : std::optional(loop_.get_time());
  }
}

Party PairChannel::select_seed_party() const {
  // The follower wins a tie, because it must also announce its share to the leader.
  return links_[0].handshake_duration > links_[1].handshake_duration ? Party::kLeader : Party::kFollower;
}

void PairChannel::open_attempt(const wire::Attempt& attempt, std::array<SharePayload, 2> shares, Party seed_party) {
  ++attempt_count_;
  wire::ClientRequest request;
  *request.mutable_attempt() = attempt;
  for (const Party party : kParties) {
    request.mutable_attempt()->set_is_seed(party == seed_party);
    request.mutable_attempt()->set_share_checksum(shares[get_party_index(party)].checksum);
    Link& link = get_link(party);
    const uint64_t begin_offset = link.connection ? link.connection->get_sent_byte_count() : 0;
    send_request(party, request, std::move(shares[get_party_index(party)].payload));
    if (link.connection && party != seed_party) {
      if (link.undelivered_shares.empty()) {
        link.delivered_byte_count = begin_offset;
      }
      link.undelivered_shares.push_back(
          {attempt.attempt_id(), link.connection->get_sent_byte_count(), loop_.get_time()});
    }
  }
}

void PairChannel::cancel_attempt(AttemptId attempt_id) {
  wire::ClientRequest request;
  request.set_cancelled_attempt_id(attempt_id.to_bytes());
  for (const Party party : kParties) {
    send_request(party, request);
  }
}

void PairChannel::send_request(Party party, const wire::ClientRequest& request, transport::Payload payload) {
  if (const auto& connection = get_link(party).connection) {
    connection->send_message(request, std::move(payload));
  }
}

std::optional<std::string_view> PairChannel::find_unready_reason(const Link& link) const {
  if (!link.load || is_silent(link)) {
    return "no response";
  }
  if (!link.load->is_ready()) {
    return link.load->unready_reason();
  }
  if (link.connection->get_queued_byte_count() > kMaxQueuedBytes) {
    return "the send queue is full";
  }
  return std::nullopt;
}

void PairChannel::connect_link(Party party) {
  get_link(party).is_connecting = true;
  get_link(party).connect_time = loop_.get_time();
  network_.connect_to(pair_.servers[get_party_index(party)],
                      lifetime_.bind_callback([this, party](Result<std::unique_ptr<transport::Connection>> connection) {
                        handle_connection(party, std::move(connection));
                      }));
}

void PairChannel::handle_connection(Party party, Result<std::unique_ptr<transport::Connection>> connection) {
  Link& link = get_link(party);
  link.is_connecting = false;
  if (!connection.is_ok()) {
    fail_link(party, connection.get_error());
    return;
  }
  link.connection = *std::move(connection);
  link.last_message_time = link.last_complete_message_time = loop_.get_time();
  link.handshake_duration = link.last_message_time - link.connect_time;
  link.connection->start_receiving(
      {.max_header_bytes = kMaxHeaderBytes, .max_payload_bytes = kMaxPayloadBytes, .needs_exact_progress = true},
      {.on_message = [this, party](transport::Message message) { handle_message(party, std::move(message)); },
       .on_closed = [this, party](const Error& error) { fail_link(party, error); }});
  observer_.handle_connection(*this, party);
}

void PairChannel::handle_message(Party party, transport::Message message) {
  const Result<wire::ClientResponse> response = message.parse_header<wire::ClientResponse>();
  if (!response.is_ok() || response->has_connection_error()) {
    fail_link(party, response.is_ok() ? decode_error(response->connection_error()) : response.get_error());
    return;
  }
  Link& link = get_link(party);
  link.last_message_time = link.last_complete_message_time = loop_.get_time();
  if (response->has_update()) {
    update_transfers();  // An acceptance opens the upload window at once.
  } else if (response->has_load()) {
    link.load = response->load();
    link.load_time = link.last_message_time;
    link.failure_count = 0;
    link.last_error.reset();
  } else if (response->has_servable_versions()) {
    link.servable_versions = response->servable_versions();
  }
  observer_.handle_response(*this, party, *response, std::move(message.payload));
}

void PairChannel::fail_link(Party party, const Error& error) {
  const Error cause = add_context(error, pair_.servers[get_party_index(party)].identity.name);
  Link& link = get_link(party);
  const Duration backoff = kMinReconnectDelay * (1U << std::min(link.failure_count, kMaxReconnectDoublingCount));
  link = {.reconnect_time = loop_.get_time() + from_seconds(to_seconds(backoff) * (0.5 + random_.generate_fraction())),
          .failure_count = link.failure_count + 1,
          .last_error = cause};
  observer_.handle_disconnection(*this, party, cause);
}

}  // namespace twinfer::client
