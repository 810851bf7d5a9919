#include "client/model_resolver.h"

#include <algorithm>

namespace twinfer::client {
namespace {

constexpr Duration kRoundInterval = std::chrono::milliseconds(100);
constexpr Duration kIdleEntryTimeout = std::chrono::hours(1);

VersionResult parse_answer(const wire::ModelAnswer& answer, Bytes description) {
  if (answer.has_error()) {
    return decode_error(answer.error());
  }
  const wire::ModelQuery& query = answer.query();
  const std::string& encoded_id = query.version_id().empty() ? answer.version_id() : query.version_id();
  TWINFER_ASSIGN_OR_RETURN(const ModelVersionId version_id, ModelVersionId::parse_bytes(encoded_id));
  TWINFER_ASSIGN_OR_RETURN(auto version,
                           model::parse_version(std::string(model::view_as_text(description)), version_id));
  if (version->manifest.name != query.model_name()) {
    return make_error(ErrorCode::kNotFound, "version {} belongs to model {}, expected {}", version_id.to_hex(),
                      version->manifest.name, query.model_name());
  }
  return version;
}

}  // namespace

void ModelResolver::resolve_model(const std::string& name, std::optional<ModelVersionId> version_id,
                                  VersionCallback on_done) {
  if (const Status status = model::validate_model_name(name); !status.is_ok()) {
    Entry invalid_entry;
    invalid_entry.callbacks.push_back(std::move(on_done));
    post_result(invalid_entry, status.get_error());
    return;
  }
  const Query query(name, version_id ? version_id->to_bytes() : "");
  const auto [position, is_new] = entries_.try_emplace(query);
  Entry& entry = position->second;
  if (is_new) {
    entry.resolution = Resolution{.deadline = loop_.get_time() + kResolveTimeout};
  }
  entry.last_use_time = loop_.get_time();
  entry.callbacks.push_back(std::move(on_done));
  if (!entry.resolution) {
    post_result(entry, entry.version);
  }
}

void ModelResolver::advance_queries() {
  for (auto position = entries_.begin(); position != entries_.end();) {
    auto& [query, entry] = *position;
    const bool is_kept = advance_entry(query, entry) && loop_.get_time() - entry.last_use_time < kIdleEntryTimeout;
    position = is_kept ? std::next(position) : entries_.erase(position);
  }
}

void ModelResolver::handle_answer(const wire::ModelAnswer& answer, Bytes description) {
  const auto position = entries_.find({answer.query().model_name(), answer.query().version_id()});
  if (position == entries_.end()) {
    return;
  }
  auto& [query, entry] = *position;
  const bool is_newer = !entry.version || std::pair(answer.activation_sequence(), answer.version_id()) >
                                              std::pair(entry.activation_sequence, entry.version->id.to_bytes());
  if (!is_newer && !entry.resolution) {
    return;
  }
  const VersionResult version = is_newer || answer.has_error() ? parse_answer(answer, description) : entry.version;
  if (is_newer && version.is_ok()) {
    entry.version = *version;
    entry.activation_sequence = answer.activation_sequence();
  }
  if (entry.resolution) {
    record_answer(*entry.resolution, answer.activation_sequence(), version, loop_.get_time());
    if (!advance_entry(query, entry)) {
      entries_.erase(position);
    }
  }
}

void ModelResolver::record_answer(Resolution& resolution, uint64_t activation_sequence, const VersionResult& version,
                                  TimePoint now) {
  resolution.max_activation_sequence = std::max(resolution.max_activation_sequence, activation_sequence);
  Round& round = resolution.round;
  if (!version.is_ok() && version.get_error().code == ErrorCode::kUnavailable) {
    resolution.unavailability = version.get_error();
    round.has_unavailable_server = true;
  } else {
    resolution.first_answer_time = resolution.first_answer_time.value_or(now);
    if (!version.is_ok()) {
      resolution.denial = version.get_error();
    }
  }
  // The count is already 0 if the answer belongs to an earlier resolution.
  if (resolution.pending_query_count == 0 || --resolution.pending_query_count > 0) {
    return;
  }
  if (!round.has_unavailable_server) {
    resolution.unavailability.reset();
  }
  if (round.includes_all_servers && !round.has_unavailable_server) {
    resolution.answer_timeout = Duration::zero();
  } else if (round.includes_quorum) {
    resolution.answer_timeout = kQuorumTimeout;
  }
}

std::optional<VersionResult> ModelResolver::select_result(const Query& query, const Entry& entry,
                                                          const Resolution& resolution) const {
  const TimePoint now = loop_.get_time();
  const bool has_enough_answers =
      resolution.first_answer_time && now - *resolution.first_answer_time >= resolution.answer_timeout;
  const bool is_latest = has_enough_answers && entry.activation_sequence == resolution.max_activation_sequence;
  // A version id authenticates its description, so one answer is enough for it.
  if (entry.version && (is_latest || !query.second.empty())) {
    return entry.version;
  }
  if (has_enough_answers && resolution.denial && !resolution.unavailability) {
    return *resolution.denial;
  }
  if (now < resolution.deadline) {
    return std::nullopt;
  }
  return resolution.unavailability.value_or(
      resolution.first_answer_time
          ? make_error(ErrorCode::kUnavailable, "too few servers answered the query for model {} within {} s",
                       query.first, to_seconds(kResolveTimeout))
          : pool_.describe_unavailability());
}

bool ModelResolver::advance_entry(const Query& query, Entry& entry) {
  if (entry.resolution) {
    const std::optional<VersionResult> result = select_result(query, entry, *entry.resolution);
    if (!result) {
      start_round_if_due(query, *entry.resolution);
      return true;
    }
    entry.resolution.reset();
    entry.next_poll_time = loop_.get_time() + kPollInterval;
    post_result(entry, *result);
    return result->is_ok();
  }
  if (query.second.empty() && loop_.get_time() >= entry.next_poll_time) {
    if (const std::vector<Server> servers = list_reachable_servers(); !servers.empty()) {
      send_query(query, servers[random_.generate_uint64() % servers.size()]);
      entry.next_poll_time = loop_.get_time() + kPollInterval;
    }
  }
  return true;
}

void ModelResolver::start_round_if_due(const Query& query, Resolution& resolution) {
  const std::vector<Server> servers = list_reachable_servers();
  const Duration interval = resolution.pending_query_count == 0 ? kRoundInterval : kPollInterval;
  if (servers.size() <= resolution.round.server_count && loop_.get_time() - resolution.round.start_time < interval) {
    return;
  }
  const std::vector<PairChannel*> channels = pool_.get_channels();
  const size_t ready_pair_count = std::ranges::count_if(channels, &PairChannel::is_ready);
  resolution.round = {.start_time = loop_.get_time(),
                      .server_count = servers.size(),
                      .includes_all_servers = servers.size() == 2 * channels.size(),
                      .includes_quorum = ready_pair_count >= kQuorumPairCount};
  resolution.pending_query_count += servers.size();
  for (const Server& server : servers) {
    send_query(query, server);
  }
}

std::vector<ModelResolver::Server> ModelResolver::list_reachable_servers() const {
  std::vector<Server> servers;
  for (PairChannel* channel : pool_.get_channels()) {
    for (const Party party : {Party::kLeader, Party::kFollower}) {
      if (channel->is_reachable(party)) {
        servers.emplace_back(channel, party);
      }
    }
  }
  return servers;
}

void ModelResolver::send_query(const Query& query, const Server& server) {
  wire::ClientRequest request;
  request.mutable_model_query()->set_model_name(query.first);
  request.mutable_model_query()->set_version_id(query.second);
  server.first->send_request(server.second, request);
}

void ModelResolver::post_result(Entry& entry, const VersionResult& result) {
  for (VersionCallback& callback : std::exchange(entry.callbacks, {})) {
    loop_.post(lifetime_.bind_callback([callback = std::move(callback), result]() mutable { callback(result); }));
  }
}

}  // namespace twinfer::client
