#include "client/model_resolver.h"

namespace twinfer::client {
namespace {

// One server may lack a version that others have, so several must deny it. kUnavailable is no denial.
constexpr uint32_t kMaxErrorCount = 6;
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
  Entry& entry = entries_.try_emplace(query, Entry{.creation_time = loop_.get_time()}).first->second;
  entry.last_use_time = loop_.get_time();
  entry.callbacks.push_back(std::move(on_done));
  if (entry.version) {
    post_result(entry, entry.version);
  }
}

void ModelResolver::advance_queries() {
  const TimePoint now = loop_.get_time();
  for (auto position = entries_.begin(); position != entries_.end();) {
    auto& [query, entry] = *position;
    const bool has_failed =
        !entry.version && (entry.error_count >= kMaxErrorCount || now - entry.creation_time >= kResolveTimeout);
    if (has_failed || now - entry.last_use_time >= kIdleEntryTimeout) {
      post_result(entry, entry.last_error.value_or(pool_.describe_unavailability()));
      position = entries_.erase(position);
      continue;
    }
    if (now >= entry.next_query_time && (!entry.version || query.second.empty())) {
      send_query(query, entry);
    }
    ++position;
  }
}

void ModelResolver::handle_answer(const wire::ModelAnswer& answer, Bytes description) {
  const auto position = entries_.find({answer.query().model_name(), answer.query().version_id()});
  if (position == entries_.end()) {
    return;
  }
  Entry& entry = position->second;
  if (entry.version && std::pair(answer.activation_sequence(), answer.version_id()) <=
                           std::pair(entry.activation_sequence, entry.version->id.to_bytes())) {
    return;
  }
  const VersionResult version = parse_answer(answer, description);
  if (version.is_ok()) {
    entry.version = *version;
    entry.activation_sequence = answer.activation_sequence();
    post_result(entry, version);
  } else if (!entry.version) {
    entry.last_error = version.get_error();
    entry.error_count += version.get_error().code == ErrorCode::kUnavailable ? 0 : 1;
    entry.next_query_time = loop_.get_time();
  }
}

void ModelResolver::send_query(const Query& query, Entry& entry) {
  std::vector<std::pair<PairChannel*, Party>> servers;
  for (PairChannel* channel : pool_.get_channels()) {
    for (const Party party : {Party::kLeader, Party::kFollower}) {
      if (channel->is_reachable(party)) {
        servers.emplace_back(channel, party);
      }
    }
  }
  if (servers.empty()) {
    return;
  }
  wire::ClientRequest request;
  request.mutable_model_query()->set_model_name(query.first);
  request.mutable_model_query()->set_version_id(query.second);
  const auto [channel, party] = servers[random_.generate_uint64() % servers.size()];
  channel->send_request(party, request);
  entry.next_query_time = loop_.get_time() + kPollInterval;
}

void ModelResolver::post_result(Entry& entry, const VersionResult& result) {
  for (VersionCallback& callback : std::exchange(entry.callbacks, {})) {
    loop_.post(lifetime_.bind_callback([callback = std::move(callback), result]() mutable { callback(result); }));
  }
}

}  // namespace twinfer::client
