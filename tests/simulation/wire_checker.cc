#include "simulation/wire_checker.h"

#include "dealer.pb.h"
#include "model/digest.h"
#include "model/input_share.h"
#include "pipeline/frame.h"
#include "server/wire_format.h"

namespace twinfer::simulation {
namespace {

using identity::Role;
using model::view_as_text;

// Shorter random strings can be equal by chance.
constexpr size_t kMinRandomBytes = 16;

size_t hash_text(std::string_view text) { return std::hash<std::string_view>()(text); }
uint64_t combine_hashes(uint64_t first, uint64_t second) {
  return (first ^ second) * 0x9e3779b97f4a7c15 + (first >> 29);
}

template <typename Message>
Message parse_message(const std::string& header) {
  Message message;
  TWINFER_CHECK(message.ParseFromString(header));
  return message;
}

}  // namespace

void WireChecker::add_plaintext(Bytes bytes) { plaintext_hashes_.insert(hash_text(view_as_text(bytes))); }

WireChecker::ConnectionHandle WireChecker::open_connection(const identity::Identity& owner,
                                                           const identity::Identity& peer) {
  return connections_.insert(connections_.end(), {.owner = owner, .peer = peer});
}

void WireChecker::report_violation(std::string_view promise, const std::string& message) {
  if (!violation_) {
    violation_ =
        fmt::format("violated '{}' at {:.6f} s: {}", promise, to_seconds(loop_.get_time().time_since_epoch()), message);
  }
}

size_t WireChecker::count_open_attempts() const {
  size_t attempt_count = 0;
  for (const ConnectionState& connection : connections_) {
    attempt_count += connection.open_attempts.size();
  }
  return attempt_count;
}

size_t WireChecker::count_accepted_attempts(const std::string& server_name) const {
  size_t attempt_count = 0;
  for (const ConnectionState& connection : connections_) {
    attempt_count += connection.owner.name == server_name ? connection.acceptance_times.size() : 0;
  }
  return attempt_count;
}

void WireChecker::observe_synced_record(const std::string& server_name, const ledger::LedgerRecord& record) {
  ServerState& server = servers_.at(server_name);
  if (server.synced_records.try_emplace({record.session_id, record.sequence_number}, record).first->second != record) {
    report_violation(promise::kSingleUse, server_name + " synced two different records at one position");
  }
  for (const ledger::ConsumedBundle& bundle : record.bundles) {
    server.synced_attempts.insert(bundle.attempt_id.to_bytes());
  }
}

void WireChecker::observe_sent_message(ConnectionState& connection, const std::string& header, Bytes payload) {
  const size_t payload_hash = hash_text(view_as_text(payload));
  for (const uint64_t value : {static_cast<size_t>(loop_.get_time().time_since_epoch().count()), payload_hash,
                               hash_text(header), hash_text(connection.owner.name), hash_text(connection.peer.name)}) {
    transcript_hash_ = combine_hashes(transcript_hash_, value);
  }
  if (faulty_clients_.contains(connection.owner.name) || faulty_clients_.contains(connection.peer.name)) {
    return;
  }
  if (payload.size() >= 8 && plaintext_hashes_.contains(payload_hash)) {
    report_violation(promise::kPrivate, connection.owner.name + " sent a scan or a result in the clear");
  }
  const std::pair roles(connection.owner.role, connection.peer.role);
  if (roles == std::pair(Role::kServer, Role::kServer)) {
    if (servers_.at(connection.owner.name).partner_name == connection.peer.name) {
      check_peer_message(connection, header, payload);
    }
  } else if (roles.second == Role::kDealer) {
    check_dealer_request(connection, header, payload);
  } else if (roles.first == Role::kDealer) {
    check_dealer_response(header, payload);
  } else if (roles.first == Role::kHospital) {
    check_client_request(connection, header, payload);
  } else if (roles.second == Role::kHospital) {
    if (const auto response = parse_message<wire::ClientResponse>(header); response.has_update()) {
      check_attempt_update(connection, response.update(), payload);
    }
  }
}

void WireChecker::observe_received_message(ConnectionState& connection, const std::string& header) {
  if (!servers_.contains(connection.owner.name) || faulty_clients_.contains(connection.peer.name)) {
    return;
  }
  if (connection.is_data_connection && !header.empty()) {
    ++counters_.received_frame_count;
    const pipeline::FrameHeader frame = *pipeline::parse_frame_header(model::view_as_bytes(header));
    if (std::holds_alternative<pipeline::JobId>(frame.flow)) {
      report_reuse(generation_.check_received_frame(connection.owner.name, frame));
    }
  }
  if (connection.peer.role == Role::kHospital) {
    if (const auto request = parse_message<wire::ClientRequest>(header); request.has_attempt()) {
      connection.open_attempts[request.attempt().attempt_id()] = request.attempt().version_id();
    }
  } else if (!connection.is_data_connection &&
             servers_.at(connection.owner.name).partner_name == connection.peer.name) {
    const auto message = parse_message<wire::PeerMessage>(header);
    connection.is_data_connection = message.has_join();
    connection.resumption_number =
        server::testing::find_resumption_number(message).value_or(connection.resumption_number);
    for (const wire::PeerWatermark& watermark : message.catch_up().watermarks()) {
      servers_.at(connection.owner.name)
          .partner_watermarks.push_back({*SessionId::parse_bytes(watermark.session_id()), watermark.record_count()});
    }
  }
}

void WireChecker::report_reuse(const std::optional<std::string>& message) {
  if (message) {
    report_violation(promise::kSingleUse, *message);
  }
}

void WireChecker::check_fresh_randomness(std::string_view bytes, std::string_view kind) {
  if (bytes.size() >= kMinRandomBytes && !random_hashes_.insert(hash_text(bytes)).second) {
    report_violation(promise::kSingleUse, fmt::format("{} of {} bytes was on the wire before", kind, bytes.size()));
  }
}

bool WireChecker::check_retransmission(const ConnectionState& connection, const std::string& header, Bytes payload) {
  const bool is_retransmission = retransmissions_.check_retransmission(
      connection.owner.name, connection.resumption_number, header, view_as_text(payload));
  counters_.retransmitted_count += is_retransmission ? 1 : 0;
  return is_retransmission;
}

void WireChecker::check_peer_message(ConnectionState& connection, const std::string& header, Bytes payload) {
  if (connection.is_data_connection) {
    if (!header.empty() && !check_retransmission(connection, header, payload)) {
      check_frame(connection, header, payload);
    }
    return;
  }
  if (!payload.empty()) {
    report_violation(promise::kPrivate, "a control message has a payload");
  }
  const auto message = parse_message<wire::PeerMessage>(header);
  connection.is_data_connection = message.has_join();
  // A follower sends a resumption only to accept one.
  counters_.resumption_count += message.has_resumption() && connection.resumption_number > 0 ? 1 : 0;
  connection.resumption_number =
      server::testing::find_resumption_number(message).value_or(connection.resumption_number);
  if (!message.hello().nonce().empty()) {
    check_fresh_randomness(message.hello().nonce(), "a session nonce");
    servers_.at(connection.owner.name).partner_watermarks.clear();
  } else if (message.has_proposal() && !check_retransmission(connection, header, payload)) {
    check_proposal(message.proposal());
  } else if (message.has_bundle_order()) {
    const std::string& mask_id = message.bundle_order().weight_mask_id();
    bundles_.try_emplace(message.bundle_order().bundle_id(),
                         Bundle{weight_masks_[mask_id].record.version_id.to_bytes(), mask_id});
  }
  if (message.has_proposal() || message.has_accepted_sequence_number() || message.has_announcement()) {
    check_catch_up(connection.owner.name);
  }
}

void WireChecker::check_catch_up(const std::string& server_name) {
  ServerState& server = servers_.at(server_name);
  for (const ledger::Watermark& watermark : std::exchange(server.partner_watermarks, {})) {
    const auto is_last_record = [&](const ledger::LedgerRecord& record) {
      return record.session_id == watermark.session_id && record.sequence_number + 1 == watermark.record_count;
    };
    if (std::ranges::none_of(server.ledger->get_log(), is_last_record)) {
      report_violation(promise::kCaughtUp, server_name + " serves without its partner's ledger records");
    }
  }
}

void WireChecker::check_proposal(const wire::PeerProposal& proposal) {
  const ledger::LedgerRecord record = *server::decode_record(proposal.record());
  const auto [mask, is_new_mask] = weight_masks_.try_emplace(record.weight_mask_id.to_bytes(), WeightMask{record});
  if (record.kind == ledger::RecordKind::kWeightMask) {
    ++counters_.weight_mask_count;
    if (!is_new_mask) {
      report_violation(promise::kSingleUse, "a weight mask is opened twice");
    }
    return;
  }
  mask->second.consumed_count += record.bundles.size();
  if (mask->second.consumed_count > scans_per_weight_mask_ || mask->second.record.session_id != record.session_id ||
      !batches_.try_emplace({record.session_id, BatchId{proposal.batch_id()}}, record).second) {
    report_violation(promise::kSingleUse,
                     "a batch id is repeated, or its weight mask is exhausted or of another session");
  }
  for (const ledger::ConsumedBundle& consumed : record.bundles) {
    ++counters_.consumed_bundle_count;
    Bundle& bundle = bundles_[consumed.bundle_id.to_bytes()];
    attempts_[consumed.attempt_id.to_bytes()] = {consumed.bundle_id.to_bytes(), record.version_id.to_bytes()};
    if (std::exchange(bundle.is_consumed, true)) {
      report_violation(promise::kSingleUse, "a bundle is consumed twice");
    } else if (bundle.delivered_seed_count != 2 && !generation_.is_generated(record.session_id, consumed.bundle_id)) {
      report_violation(promise::kFailClosed, "a scan is admitted with an incomplete bundle");
    } else if (bundle.version_id != record.version_id.to_bytes() || bundle.weight_mask_id != mask->first ||
               mask->second.record.version_id != record.version_id) {
      report_violation(promise::kOneVersion, "a batch, its bundle and its weight mask differ in version or mask");
    }
  }
}

void WireChecker::check_recorded(const std::string& server_name, const ledger::LedgerRecord& record,
                                 std::string_view use) {
  for (const std::string& name : {server_name, servers_.at(server_name).partner_name}) {
    const auto& synced_records = servers_.at(name).synced_records;
    const auto synced = synced_records.find({record.session_id, record.sequence_number});
    if (synced == synced_records.end() || synced->second != record) {
      report_violation(promise::kRecordedFirst, fmt::format("{} sent {} before {} had synced record {}", server_name,
                                                            use, name, record.sequence_number));
    }
  }
}

void WireChecker::check_frame(const ConnectionState& connection, const std::string& header, Bytes payload) {
  ++counters_.frame_count;
  const pipeline::FrameHeader frame = *pipeline::parse_frame_header(model::view_as_bytes(header));
  // Generation needs no record.
  if (std::holds_alternative<pipeline::JobId>(frame.flow)) {
    ++counters_.job_frame_count;
    report_reuse(generation_.check_sent_frame(connection.owner.name, frame, payload));
    return;
  }
  const ledger::LedgerRecord* record = nullptr;
  if (const auto* scan = std::get_if<pipeline::ScanId>(&frame.flow)) {
    const auto batch = batches_.find({frame.session, scan->batch});
    record = batch == batches_.end() ? nullptr : &batch->second;
  } else {
    const auto mask = weight_masks_.find(std::get<WeightMaskId>(frame.flow).to_bytes());
    record = mask == weight_masks_.end() ? nullptr : &mask->second.record;
  }
  if (record == nullptr || record->session_id != frame.session) {
    report_violation(promise::kRecordedFirst, "a frame belongs to no proposed record");
    return;
  }
  check_recorded(connection.owner.name, *record, "a frame");
  for (const ledger::ConsumedBundle& bundle : record->bundles) {
    if (servers_.at(connection.owner.name).refused_attempts.contains(bundle.attempt_id)) {
      report_violation(promise::kAnswered, connection.owner.name + " computes on an attempt that it has refused");
    }
  }
  if (!frame_hashes_.insert(combine_hashes(hash_text(header), hash_text(connection.owner.name))).second) {
    report_violation(promise::kSingleUse, "a tile is sent twice");
  }
  check_fresh_randomness(view_as_text(payload), "a masked tile");
}

void WireChecker::check_dealer_request(const ConnectionState& connection, const std::string& header, Bytes payload) {
  if (!payload.empty() && !descriptions_.contains(view_as_text(payload))) {
    report_violation(promise::kPrivate, "a dealer is sent more than a public description");
  }
  const auto request = parse_message<wire::DealerRequest>(header);
  if (!request.has_order()) {
    return;
  }
  const wire::BundleOrder& order = request.order();
  const Bundle& bundle = bundles_[order.bundle_id()];
  if (bundle.version_id != order.version_id() || bundle.weight_mask_id != order.weight_mask_id()) {
    report_violation(promise::kOneVersion, "a dealer's order differs from the leader's in version or mask");
  }
  if (weight_masks_[order.weight_mask_id()].seeds.try_emplace(connection.owner.name, order.weight_mask_seed()).second) {
    check_fresh_randomness(order.weight_mask_seed(), "a weight mask seed");
  }
}

void WireChecker::check_dealer_response(const std::string& header, Bytes payload) {
  const auto response = parse_message<wire::DealerResponse>(header);
  if (response.has_seed()) {
    ++bundles_[response.bundle_id()].delivered_seed_count;
    check_fresh_randomness(response.seed().seed(), "a bundle seed");
  }
  check_fresh_randomness(view_as_text(payload), "a chunk of corrections");
}

void WireChecker::check_client_request(const ConnectionState& connection, const std::string& header, Bytes payload) {
  const auto request = parse_message<wire::ClientRequest>(header);
  check_fresh_randomness(view_as_text(payload), "an input share");
  if (request.attempt().is_seed()) {
    Seed seed;
    TWINFER_CHECK(payload.size() == seed.bytes.size());
    std::ranges::copy(payload, seed.bytes.begin());
    const RingArray words = model::expand_input_share(seed, kMinRandomBytes / sizeof(uint32_t));
    check_fresh_randomness({reinterpret_cast<const char*>(words.data()), kMinRandomBytes}, "a seed's input share");
  }
  if (request.has_attempt() &&
      !share_holders_.emplace(request.attempt().attempt_id(), connection.peer.organisation).second) {
    report_violation(promise::kPrivate, connection.peer.organisation + " is sent two shares of one attempt");
  }
}

void WireChecker::check_attempt_update(ConnectionState& connection, const wire::AttemptUpdate& update, Bytes payload) {
  const std::string& name = connection.owner.name;
  const std::string& attempt_id = update.attempt_id();
  const auto open_attempt = connection.open_attempts.find(attempt_id);
  if (open_attempt == connection.open_attempts.end()) {
    report_violation(promise::kAnswered, name + " answers an attempt that is not open on the connection");
    return;
  }
  ServerState& server = servers_.at(name);
  if (update.has_accepted()) {
    connection.acceptance_times[attempt_id] = loop_.get_time();
    if (!server.synced_attempts.contains(attempt_id) ||
        !servers_.at(server.partner_name).synced_attempts.contains(attempt_id)) {
      report_violation(promise::kRecordedFirst, name + " accepts an attempt before both ledgers hold it");
    }
    return;
  }
  // After this refusal, a resumed session may run the attempt's scan without its share.
  const bool is_aborted = update.refused().error().message().starts_with("the session is suspended");
  if (is_aborted && !server.may_fail_attempts) {
    report_violation(promise::kIsolation, name + " suspends its session, although no fault may outlast its timeout");
  }
  if (update.has_refused() && !is_aborted) {
    server.refused_attempts.insert(*AttemptId::parse_bytes(attempt_id));
  }
  counters_.failed_attempt_count += update.has_failed() ? 1 : 0;
  const auto acceptance = connection.acceptance_times.extract(attempt_id);
  if (acceptance && update.has_output()) {
    server.last_finished_acceptance_time = std::max(server.last_finished_acceptance_time, acceptance.mapped());
  }
  if (update.has_refused() != acceptance.empty()) {
    report_violation(promise::kAnswered, name + " refuses an accepted attempt, or ends one that it has not accepted");
  } else if (update.has_failed() && !server.may_fail_attempts) {
    report_violation(promise::kIsolation, name + " fails an accepted attempt, although no fault may end its session");
  } else if (update.has_output() &&
             (payload.empty() || update.output().version_id() != open_attempt->second ||
              attempts_[attempt_id] != std::pair(update.output().bundle_id(), open_attempt->second))) {
    report_violation(promise::kOneVersion, name + " sends an output of another version or bundle than the attempt's");
  }
  connection.open_attempts.erase(open_attempt);
}

}  // namespace twinfer::simulation
