#include "client/model_resolver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace twinfer::client {
namespace {

constexpr Duration kRoundInterval = std::chrono::milliseconds(100);
constexpr Duration kIdleEntryTimeout = std::chrono::hours(1);

VersionResult parse_description(Bytes description, const std::string& name, ModelVersionId version_id) {
  TWINFER_ASSIGN_OR_RETURN(auto version,
                           model::parse_version_for_client(std::string(model::view_as_text(description)), version_id));
  if (version->manifest.name != name) {
    return make_error(ErrorCode::kNotFound, "version {} belongs to model {}, expected {}", version_id.to_hex(),
                      version->manifest.name, name);
  }
  return version;
}

bool reports_unavailability(const wire::ModelAnswer& answer) {
  return answer.has_error() && decode_error(answer.error()).code == ErrorCode::kUnavailable;
}

}  // namespace

void ModelResolver::resolve_model(const std::string& name, std::optional<ModelVersionId> version_id,
                                  ExpiringVersionCallback on_done) {
  Status status = model::validate_model_name(name);
  if (const auto pin = pinned_versions_.find(name); pin != pinned_versions_.end()) {
    if (version_id && version_id != pin->second) {
      status = make_error(ErrorCode::kFailedPrecondition, "model {} is pinned to version {}, not to {}", name,
                          pin->second.to_hex(), version_id->to_hex());
    }
    version_id = pin->second;
  }
  if (!status.is_ok()) {
    post_result(std::move(on_done), status.get_error());
    return;
  }
  const Query query(name, version_id);
  Entry& entry = use_entry(query);
  const bool is_expired = !entry.has_timed_out && loop_.get_time() - entry.validation_time >= kCacheTimeout;
  if (!entry.resolution && entry.is_resolved && !is_expired && is_current(query, entry)) {
    post_result(std::move(on_done), entry.version, entry.has_timed_out && !version_id);
    return;
  }
  if (!entry.resolution) {
    start_resolution(query, entry);
  }
  entry.callbacks.push_back(std::move(on_done));
}

void ModelResolver::start_resolution(const Query& query, Entry& entry) {
  const std::string& name = query.first;
  entry.resolution = Resolution{.deadline = loop_.get_time() + kResolveTimeout,
                                .is_owner_unknown = !records_.find_owner(name) && !verifier_.find_assigned_owner(name)};
  if (entry.is_resolved && is_current(query, entry)) {  // A server must allow this hospital the version again.
    entry.resolution->expired_version = std::exchange(entry.version, nullptr);
    outage_deadline_ = outage_deadline_.value_or(entry.resolution->deadline);
    entry.resolution->deadline = *outage_deadline_;
  }
}

void ModelResolver::validate_entry(const Query& query, Entry& entry, const wire::ModelQuery& answered_query) {
  outage_deadline_.reset();
  const uint64_t current_time_ms = (loop_.get_time() - start_time_) / std::chrono::milliseconds(1);
  const TimePoint send_time =
      start_time_ + std::chrono::milliseconds(std::min(answered_query.send_time_ms(), current_time_ms));
  if (entry.resolution ? !answered_query.is_poll() : send_time - entry.validation_time < kCacheTimeout) {
    entry.validation_time = std::max(entry.validation_time, send_time);
  }
  // This server may have missed a change during the same interruption.
  if (!entry.resolution && entry.is_resolved && is_current(query, entry) &&
      (entry.has_timed_out || send_time - entry.validation_time >= kCacheTimeout)) {
    start_resolution(query, entry);
  }
}

ModelResolver::Entry& ModelResolver::use_entry(const Query& query) {
  Entry& entry = entries_[query];
  entry.last_use_time = loop_.get_time();
  return entry;
}

void ModelResolver::follow_version(const std::shared_ptr<const model::ModelVersion>& version) {
  use_entry({version->manifest.name, version->id}).version = version;
}

void ModelResolver::clear_records() {
  records_ = {};
  rejected_activations_.clear();
  unconfirmed_records_.clear();
  refuted_keys_.clear();
  for (auto& [query, entry] : entries_) {
    entry.is_resolved = false;
    if (entry.resolution) {
      entry.resolution->expired_version = nullptr;
    }
  }
}

void ModelResolver::verify_records() {
  records_ = records_.verify_records(verifier_);
  records_.remove_revoked_records();
  for (const auto& [key, unconfirmed] : std::exchange(unconfirmed_records_, {})) {
    add_unconfirmed_record(unconfirmed.signed_record);
  }
}

void ModelResolver::add_unconfirmed_record(const wire::SignedRecord& signed_record) {
  const Result<model::VerifiedRecord> record = model::verify_lifecycle_record(signed_record, verifier_);
  if (record.is_ok() && record->has_version() && records_.check_record(*record, verifier_).is_ok()) {
    unconfirmed_records_[model::get_record_key(*record)] = {signed_record, *record};
    use_entry({record->model_name, std::nullopt});
  }
}

bool ModelResolver::changes_result(const model::LifecycleRecord& record, const Query& query) const {
  const auto& [name, queried_id] = query;
  if (record.model_name != name) {
    return false;
  }
  const model::VerifiedRecord* activation = records_.find_activation(name);
  if (record.kind == model::RecordKind::kActivation) {
    return !queried_id && (activation == nullptr ||
                           (record.sequence >= activation->sequence && record.version_id != activation->version_id));
  }
  const bool is_selected = queried_id ? record.version_id == queried_id
                                      : activation != nullptr && record.version_id == activation->version_id;
  return is_selected && records_.find_retirement(name, record.version_id) == nullptr;
}

const model::LifecycleRecord* ModelResolver::find_blocking_record(const Query& query) const {
  for (const auto& [key, unconfirmed] : unconfirmed_records_) {
    if (changes_result(unconfirmed.record, query)) {
      return &unconfirmed.record;
    }
  }
  return nullptr;
}

void ModelResolver::refute_records(const Server& server, const Query& query, const wire::ModelAnswer& answer) {
  if (reports_unavailability(answer)) {
    return;  // The server may still be loading or copying its records.
  }
  for (auto next = unconfirmed_records_.begin(); next != unconfirmed_records_.end();) {
    const auto position = next++;
    auto& [key, unconfirmed] = *position;
    if (!changes_result(unconfirmed.record, query)) {
      continue;
    }
    unconfirmed.refuting_servers.emplace(server.first->get_pair().id, server.second);
    // The fleet has two servers per pair.
    if (unconfirmed.refuting_servers.size() > pool_.count_listed_pairs()) {
      spdlog::warn("dropping {}, which a majority of the servers lack", model::describe_record(unconfirmed.record));
      refuted_keys_.insert(key);
      unconfirmed_records_.erase(position);
    }
  }
}

void ModelResolver::restore_records(const std::vector<wire::SignedRecord>& records) {
  follows_all_names_ = true;
  wire::ModelAnswer stored;
  // The first record decides a name's owner, and a former owner's retirements stay in the storage.
  const auto is_activation = [](const wire::SignedRecord& signed_record) {
    const Result<model::LifecycleRecord> record = model::parse_lifecycle_record(signed_record);
    return record.is_ok() && record->kind == model::RecordKind::kActivation;
  };
  std::vector<wire::SignedRecord> ordered_records = records;
  std::stable_partition(ordered_records.begin(), ordered_records.end(), is_activation);
  stored.mutable_records()->Add(ordered_records.begin(), ordered_records.end());
  std::ignore = add_records(stored);  // A stored record may have been revoked since.
}

std::map<std::string, wire::SignedRecord> ModelResolver::list_records() const {
  std::map<std::string, wire::SignedRecord> records;
  for (const auto& [key, record] : records_.get_records()) {
    const auto entry = entries_.find({record.model_name, std::nullopt});
    const bool is_owner_unknown =
        entry != entries_.end() && entry->second.resolution && entry->second.resolution->is_owner_unknown;
    const auto unconfirmed = unconfirmed_records_.find(key);
    const bool may_be_stale = unconfirmed != unconfirmed_records_.end() &&
                              changes_result(unconfirmed->second.record, {record.model_name, std::nullopt});
    if (!record.signer.is_revoked && !is_owner_unknown && !may_be_stale) {
      records.emplace(key, record.signed_record);
    }
  }
  return records;
}

void ModelResolver::advance_queries() {
  if (follows_all_names_) {
    for (const auto& [name, owner] : records_.get_owners()) {
      use_entry({name, std::nullopt});
    }
  }
  for (auto position = entries_.begin(); position != entries_.end();) {
    auto& [query, entry] = *position;
    const bool is_kept = advance_entry(query, entry) && loop_.get_time() - entry.last_use_time < kIdleEntryTimeout;
    position = is_kept ? std::next(position) : entries_.erase(position);
  }
}

bool ModelResolver::needs_more_pairs() const {
  return std::ranges::any_of(entries_, [&](const auto& item) {
    const auto& [query, entry] = item;
    if (entry.resolution && entry.resolution->first_answer_time && find_blocking_record(query) != nullptr) {
      return true;
    }
    if (entry.resolution && entry.resolution->answered_pair_count > 0 && !can_prove_absence(query, *entry.resolution) &&
        !query.second && records_.find_activation(query.first) == nullptr) {
      return true;
    }
    return entry.resolution && (entry.resolution->unavailability || entry.resolution->is_share_missing) &&
           select_version(query).is_ok() && !is_current(query, entry) &&
           loop_.get_time() >= entry.resolution->deadline - kResolveTimeout + kSearchDelay;
  });
}

void ModelResolver::handle_answer(const Server& server, const wire::ModelAnswer& answer, Bytes description) {
  const Result<ModelVersionId> queried_id = ModelVersionId::parse_bytes(answer.query().version_id());
  const Query query(answer.query().model_name(), queried_id.is_ok() ? std::optional(*queried_id) : std::nullopt);
  const Status rejection = add_records(answer);
  const auto position = entries_.find(query);
  send_missing_records(server, query, answer);
  if (position == entries_.end()) {
    return;
  }
  Entry& entry = position->second;
  track_rejected_activation(server, answer);
  refute_records(server, query, answer);
  std::optional<Error> denial;
  if (const Result<ModelVersionId> version_id = select_version(query); answer.has_error()) {
    const Error error = decode_error(answer.error());
    const bool is_restricted = error.code == ErrorCode::kPermissionDenied;
    denial = query.second || is_restricted ? std::optional(error) : std::nullopt;
    if (is_restricted && !entry.resolution) {  // The next request asks every server.
      entry.version = nullptr;
    }
  } else if (version_id.is_ok() && answer.version_id() == version_id->to_bytes() && !is_current(query, entry)) {
    if (const VersionResult version = parse_description(description, query.first, *version_id); version.is_ok()) {
      entry.version = *version;
    } else {
      denial = version.get_error();
    }
  }
  const bool is_part_of_resolution = entry.resolution && !answer.query().is_poll();
  if (!reports_unavailability(answer)) {
    validate_entry(query, entry, answer.query());
  }
  if (!is_part_of_resolution) {
    return;
  }
  Resolution& resolution = *entry.resolution;
  if (denial && denial->code != ErrorCode::kUnavailable) {
    resolution.denial = denial;
    resolution.is_share_missing = answer.has_error() && denial->code == ErrorCode::kNotFound;
    if (!resolution.is_share_missing) {
      resolution.expired_version = nullptr;
    }
  }
  if (!rejection.is_ok()) {
    const bool is_conflict =
        resolution.is_owner_unknown && rejection.get_error().code == ErrorCode::kFailedPrecondition;
    (is_conflict ? resolution.owner_conflict : resolution.rejection) = rejection.get_error();
  }
  record_answer(resolution, server, answer, loop_.get_time());
  if (!advance_entry(query, entry)) {
    entries_.erase(position);
  }
}

Status ModelResolver::add_records(const wire::ModelAnswer& answer) {
  Status status;
  for (const wire::SignedRecord& signed_record : answer.records()) {
    if (records_.contains_record(signed_record)) {
      continue;
    }
    Result<model::VerifiedRecord> record = model::verify_lifecycle_record(signed_record, verifier_);
    if (!record.is_ok()) {
      status = Error{ErrorCode::kPermissionDenied, record.get_error().message};
    } else if (const Result<bool> is_newer = records_.check_record(*record, verifier_); !is_newer.is_ok()) {
      status = is_newer.get_error();
    } else if (*is_newer) {
      records_.put_record(*std::move(record));
    }
  }
  return status;
}

void ModelResolver::track_rejected_activation(const Server& server, const wire::ModelAnswer& answer) {
  const std::string& name = answer.query().model_name();
  const model::VerifiedRecord* activation = records_.find_activation(name);
  if (activation == nullptr || answer.records().empty()) {
    return;
  }
  const wire::SignedRecord& signed_record = answer.records(0);
  const Result<model::LifecycleRecord> record = model::parse_lifecycle_record(signed_record);
  if (!record.is_ok() || model::get_record_key(*record) != model::get_record_key(*activation)) {
    return;
  }
  const bool was_available = check_rejected_activations(*activation).is_ok();
  const PairId pair_id = server.first->get_pair().id;
  RejectedActivation& rejected = rejected_activations_[name][get_party_index(server.second)];
  if (rejected.pair_id == pair_id) {
    rejected = {};
  }
  if (record->sequence <= activation->sequence || record->sequence < rejected.record.sequence) {
    return;
  }
  const Result<model::VerifiedRecord> verified = model::verify_lifecycle_record(signed_record, verifier_);
  if (!verified.is_ok()) {
    rejected = {*record, pair_id, verified.get_error().message};
  } else if (verified->signer.is_revoked) {
    return;  // The server has not loaded the revocation yet.
  } else {
    rejected = {*record, pair_id, "it is signed by " + verified->signer.to_string()};
  }
  if (const Status status = check_rejected_activations(*activation); was_available && !status.is_ok()) {
    spdlog::error("{}", status.get_error().message);
  }
}

Status ModelResolver::check_rejected_activations(const model::VerifiedRecord& activation) const {
  const auto entry = rejected_activations_.find(activation.model_name);
  const auto replaces_version = [&](const RejectedActivation& rejected) {
    return rejected.record.sequence > activation.sequence && rejected.record.version_id != activation.version_id;
  };
  if (entry == rejected_activations_.end() || !std::ranges::all_of(entry->second, replaces_version)) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "the servers have a later activation of model {}, which this cluster file rejects: {}; get the "
                    "current cluster file",
                    activation.model_name, entry->second[0].cause);
}

void ModelResolver::send_missing_records(const Server& server, const Query& query,
                                         const wire::ModelAnswer& answer) const {
  std::vector<const model::VerifiedRecord*> records = records_.list_current_records(query.first, query.second);
  // The activation must not put a restricted model in service.
  std::stable_partition(records.begin(), records.end(), std::mem_fn(&model::VerifiedRecord::announces_restriction));
  for (const model::VerifiedRecord* record : records) {
    if (std::ranges::count(answer.records(), record->signed_record.record(), &wire::SignedRecord::record) == 0) {
      server.first->send_record(server.second, record->signed_record);
    }
  }
}

void ModelResolver::exchange_records(const Server& server, const model::ModelVersion& version) const {
  send_query({version.manifest.name, version.id}, server, &version, /*is_poll=*/true);
}

Result<ModelVersionId> ModelResolver::select_version(const Query& query) const {
  const auto& [name, queried_id] = query;
  if (const model::LifecycleRecord* record = find_blocking_record(query)) {
    return make_error(ErrorCode::kUnavailable,
                      "too few servers are reachable to show whether {}, which this gateway has stored, applies to "
                      "this cluster",
                      model::describe_record(*record));
  }
  const model::VerifiedRecord* activation = records_.find_activation(name);
  if (!queried_id && activation == nullptr) {
    return make_error(ErrorCode::kNotFound,
                      "model '{}' has no active version; its vendor must publish and activate one", name);
  }
  if (!queried_id) {
    TWINFER_RETURN_IF_ERROR(check_rejected_activations(*activation));
  }
  const ModelVersionId version_id = queried_id ? *queried_id : activation->version_id;
  if (records_.find_stored_retirement(name, version_id) != nullptr) {
    return make_error(ErrorCode::kNotFound, "model '{}' has no {}version {}: its vendor retired it", name,
                      queried_id ? "" : "active ", version_id.to_hex());
  }
  return version_id;
}

bool ModelResolver::is_current(const Query& query, const Entry& entry) const {
  const Result<ModelVersionId> version_id = select_version(query);
  return entry.version && version_id.is_ok() && entry.version->id == *version_id;
}

bool ModelResolver::can_prove_absence(const Query& query, const Resolution& resolution) const {
  const auto& [leader_ids, follower_ids] = resolution.answered_pair_ids;
  // A confirmed publication is on two servers of each party, and a confirmed activation also on a majority.
  return std::max(leader_ids.size(), follower_ids.size()) + 1 >= pool_.count_listed_pairs() ||
         (!query.second && leader_ids.size() + follower_ids.size() > pool_.count_listed_pairs());
}

void ModelResolver::record_answer(Resolution& resolution, const Server& server, const wire::ModelAnswer& answer,
                                  TimePoint now) {
  Round& round = resolution.round;
  if (reports_unavailability(answer)) {
    resolution.unavailability = decode_error(answer.error());
    round.has_unavailable_server = true;
  } else {
    resolution.first_answer_time = resolution.first_answer_time.value_or(now);
    resolution.answered_pair_ids[get_party_index(server.second)].insert(server.first->get_pair().id);
  }
  // The count is already 0 if the answer belongs to an earlier resolution.
  if (resolution.pending_query_count == 0 || --resolution.pending_query_count > 0) {
    return;
  }
  resolution.answered_pair_count = round.pair_count;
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
  if (resolution.owner_conflict && !query.second) {
    return add_context(*resolution.owner_conflict, "the servers disagree; set model_names in the cluster file");
  }
  // A version id authenticates its description, and a retirement is final, so neither needs more answers.
  if (is_current(query, entry) && (has_enough_answers || query.second)) {
    return entry.version;
  }
  if (now < resolution.deadline && find_blocking_record(query) != nullptr) {
    return std::nullopt;
  }
  const bool is_absent = query.second ? resolution.is_share_missing : records_.find_activation(query.first) == nullptr;
  const bool is_denied =
      has_enough_answers && !resolution.unavailability && (!is_absent || can_prove_absence(query, resolution));
  if (const Result<ModelVersionId> version_id = select_version(query);
      !version_id.is_ok() && (is_denied || (query.second && version_id.get_error().code != ErrorCode::kUnavailable))) {
    const Error& error = version_id.get_error();
    return resolution.rejection
               ? make_error(error.code, "{} (a record is rejected: {})", error.message, resolution.rejection->message)
               : error;
  }
  // Pairs outside the pool may hold a version that is not active.
  const bool is_searching = resolution.is_share_missing && now < resolution.deadline &&
                            resolution.answered_pair_count < pool_.get_fleet_size();
  if (is_denied && resolution.denial && !is_searching) {
    return *resolution.denial;
  }
  if (now < resolution.deadline) {
    return std::nullopt;
  }
  return resolution.unavailability.value_or(
      resolution.first_answer_time
          ? make_error(ErrorCode::kUnavailable,
                       "too few servers answered with the current version of model {} within {} s", query.first,
                       to_seconds(kResolveTimeout))
          : pool_.describe_unavailability());
}

bool ModelResolver::advance_entry(const Query& query, Entry& entry) {
  if (entry.resolution) {
    std::optional<VersionResult> result = select_result(query, entry, *entry.resolution);
    if (!result) {
      start_round_if_due(query, *entry.resolution);
      return true;
    }
    entry.has_timed_out = false;
    // A server that lacks the share of a known version may have lost its disk. is_current() excludes a retirement.
    if (!result->is_ok() && entry.resolution->expired_version &&
        (result->get_error().code == ErrorCode::kUnavailable || entry.resolution->is_share_missing)) {
      entry.version = entry.resolution->expired_version;
      entry.has_timed_out = is_current(query, entry);
      result = entry.has_timed_out ? VersionResult(entry.version) : *result;
    }
    if (entry.resolution->owner_conflict) {
      records_.remove_name(query.first);
    }
    entry.resolution.reset();
    entry.is_resolved = result->is_ok();
    entry.next_poll_time = loop_.get_time() + kPollInterval;
    for (ExpiringVersionCallback& callback : std::exchange(entry.callbacks, {})) {
      post_result(std::move(callback), *result, entry.has_timed_out && !query.second);
    }
    return result->is_ok();
  }
  if (loop_.get_time() >= entry.next_poll_time) {
    if (const std::vector<Server> servers = pool_.list_reachable_servers(); !servers.empty()) {
      send_query(query, servers[random_.generate_uint64() % servers.size()], entry.version.get(), /*is_poll=*/true);
      entry.next_poll_time = loop_.get_time() + kPollInterval;
    }
  }
  return true;
}

void ModelResolver::start_round_if_due(const Query& query, Resolution& resolution) {
  const std::vector<Server> servers = pool_.list_reachable_servers();
  const Duration interval = resolution.pending_query_count == 0 ? kRoundInterval : kPollInterval;
  if (servers.size() <= resolution.round.server_count && loop_.get_time() - resolution.round.start_time < interval) {
    return;
  }
  const std::vector<PairChannel*> channels = pool_.get_channels();
  const size_t ready_pair_count = std::ranges::count_if(channels, &PairChannel::is_ready);
  const auto is_settled = [](const PairChannel* channel) {
    return channel->has_failed() || channel->is_reachable(Party::kLeader) || channel->is_reachable(Party::kFollower);
  };
  resolution.round = {.start_time = loop_.get_time(),
                      .server_count = servers.size(),
                      .pair_count = static_cast<size_t>(std::ranges::count_if(channels, is_settled)),
                      .includes_all_servers = servers.size() == 2 * channels.size(),
                      .includes_quorum = ready_pair_count >= kQuorumPairCount};
  resolution.pending_query_count += servers.size();
  for (const Server& server : servers) {
    send_query(query, server, /*cached_version=*/nullptr, /*is_poll=*/false);
  }
}

void ModelResolver::send_query(const Query& query, const Server& server, const model::ModelVersion* cached_version,
                               bool is_poll) const {
  wire::ClientRequest request;
  wire::ModelQuery& message = *request.mutable_model_query();
  message.set_model_name(query.first);
  message.set_version_id(query.second ? query.second->to_bytes() : "");
  message.set_cached_version_id(cached_version == nullptr ? "" : cached_version->id.to_bytes());
  message.set_is_poll(is_poll);
  message.set_send_time_ms((loop_.get_time() - start_time_) / std::chrono::milliseconds(1));
  server.first->send_request(server.second, request);
}

void ModelResolver::post_result(ExpiringVersionCallback callback, const VersionResult& result, bool is_expired) {
  loop_.post(lifetime_.bind_callback(
      [callback = std::move(callback), result, is_expired]() mutable { callback(result, is_expired); }));
}

}  // namespace twinfer::client
