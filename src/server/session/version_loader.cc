#include "server/session/version_loader.h"

#include "server/wire_format.h"
#include "supply/two_party_source/pad_job.h"

namespace twinfer::server {
namespace {

// With this many loaded versions, an inactive one is loaded only for its activation or its scans.
constexpr size_t kMaxPrefilledVersionCount = 4;
constexpr Duration kLoadRetryDelay = std::chrono::milliseconds(200);
constexpr Duration kPrefillDelayAfterEviction = std::chrono::minutes(1);

PartyBytes get_source_bytes(const SessionContext& session) {
  const size_t task_bytes =
      session.server.has_dealers() ? 0 : supply::get_pad_task_bytes(*session.generation_parameters.ot);
  const auto get_bytes = [&](size_t worker_count) {
    return session.source.get_memory_bytes() + (worker_count - session.get_common_worker_count()) * task_bytes;
  };
  return {get_bytes(session.server.workers.get_thread_count()), get_bytes(session.partner_worker_count)};
}

// The store has measured the version for all of the leader's workers, of which get_source_bytes() counts those that the
// follower lacks.
size_t get_first_scan_bytes(const SessionContext& session, const model_store::StoredModel& model) {
  const size_t counted_bytes = get_source_bytes(session)[0] - session.source.get_memory_bytes();
  return model.get_first_scan_bytes() - (model.supply_memory.is_ok() ? counted_bytes : 0);
}

}  // namespace

VersionLoader::VersionLoader(const SessionContext& session, MemoryBudget& memory, SessionVersions& versions,
                             Callback<void(ModelVersionId)> on_unloaded)
    : session_(session),
      memory_(memory),
      versions_(versions),
      on_unloaded_(std::move(on_unloaded)),
      source_reservation_(memory.reserve_bytes(get_source_bytes(session))),
      selector_(session.server.loop, session.server.config.bundle_timeout) {}

void VersionLoader::update_stored_versions() {
  for (const auto& [version_id, served] : session_.server.catalog.get_versions()) {
    const auto [entry, is_new] = versions_.try_emplace(version_id);
    if (entry->second.model_reservation.get_total_bytes() != served->byte_count) {
      entry->second.model_reservation = memory_.reserve_bytes({served->byte_count, 0});
    }
    if (is_new && has_read_catalog_ && session_.server.placement.is_placed(served->version->manifest.name)) {
      record_publication(*served);
    }
  }
  has_read_catalog_ = true;
  update_fixed_bytes();
}

void VersionLoader::record_publication(const model_store::StoredModel& model) {
  for (auto& [version_id, version] : versions_) {
    const auto other = session_.server.catalog.find_version(version_id);
    if (other != nullptr && other->version->manifest.name == model.version->manifest.name) {
      version.demand.cancel_prefill();
    }
  }
  versions_.at(model.version->id).demand.record_publication(session_.server.loop.get_time());
}

void VersionLoader::handle_heartbeat(const wire::PeerHeartbeat& heartbeat) {
  if (heartbeat.has_model_memory()) {
    follower_models_ = heartbeat.model_memory();
  }
}

// The servers may store different versions, for example after a publication that only one of them has refused.
void VersionLoader::update_fixed_bytes() {
  size_t stored_bytes = 0;
  size_t deleted_bytes = 0;
  for (const auto& [version_id, version] : versions_) {
    (session_.server.catalog.get_versions().contains(version_id) ? stored_bytes : deleted_bytes) +=
        version.model_reservation.get_total_bytes();
  }
  const size_t follower_stored_bytes = follower_models_ ? follower_models_->stored_bytes() : stored_bytes;
  const size_t follower_deleted_bytes = follower_models_ ? follower_models_->deleted_bytes() : deleted_bytes;
  follower_model_reservation_ = {};
  follower_model_reservation_ = memory_.reserve_bytes({0, follower_stored_bytes + follower_deleted_bytes});
  const PartyBytes source_bytes = get_source_bytes(session_);
  fixed_bytes_ = {source_bytes[0] + stored_bytes, source_bytes[1] + follower_stored_bytes};
}

Party VersionLoader::get_fullest_party() const {
  return std::ranges::min(std::array{Party::kLeader, Party::kFollower}, {}, [this](Party party) {
    return static_cast<double>(memory_.get_limit_bytes(party)) -
           static_cast<double>(fixed_bytes_[get_party_index(party)]);
  });
}

size_t VersionLoader::get_working_bytes() const {
  const Party party = get_fullest_party();
  const size_t limit_bytes = memory_.get_limit_bytes(party);
  size_t used_bytes = fixed_bytes_[get_party_index(party)];
  for (const auto& [version_id, version] : versions_) {
    used_bytes += version.weight_reservation.get_total_bytes() / 2;
  }
  return limit_bytes - std::min(limit_bytes, used_bytes);
}

// Whether each loaded active version and `model` can hold a weight mask and a bundle, and a scan of `model` can run.
bool VersionLoader::fits_beside_active_versions(const model_store::StoredModel& model) const {
  size_t needed_bytes = 0;
  for (const auto& [version_id, version] : versions_) {
    const auto other = session_.server.catalog.find_version(version_id);
    if (version.holds_weights() && version.demand.is_active() && other != nullptr && other->supply_memory.is_ok()) {
      needed_bytes += other->loaded_bytes + other->supply_memory->mask_bytes + other->supply_memory->bundle_bytes;
    }
  }
  const Party party = get_fullest_party();
  return needed_bytes == 0 ||
         fixed_bytes_[get_party_index(party)] + needed_bytes + get_first_scan_bytes(session_, model) <=
             memory_.get_limit_bytes(party);
}

bool VersionLoader::may_prefill(const SessionVersion& version, const model_store::StoredModel& model,
                                size_t available_bytes) const {
  if (!version.demand.is_in_use() || session_.server.loop.get_time() < version.next_prefill_time) {
    return false;
  }
  // The arbiter evicts idle versions for a loaded one that is being activated, or is active and has not been evicted.
  const bool may_evict =
      version.demand.is_activating() || (version.demand.is_active() && version.next_prefill_time == TimePoint());
  if (available_bytes < model.loaded_bytes && (!may_evict || memory_.is_exceeded())) {
    return false;
  }
  if (version.demand.is_active()) {
    return fits_beside_active_versions(model);
  }
  const auto holds_weights = [](const auto& entry) { return entry.second.holds_weights(); };
  return version.demand.is_activating() ||
         static_cast<size_t>(std::ranges::count_if(versions_, holds_weights)) < kMaxPrefilledVersionCount;
}

void VersionLoader::update_loaded_versions(const std::function<size_t(ModelVersionId)>& get_available_bytes) {
  for (auto& [version_id, version] : versions_) {
    if (version.pool != nullptr) {
      if (!version.demand.is_in_use() && version.pool->is_idle()) {
        unload_version(version_id, version);
      }
      continue;
    }
    const auto stored = session_.server.catalog.find_version(version_id);
    if (stored == nullptr || version.is_loading || session_.server.loop.get_time() < version.next_load_time) {
      continue;
    }
    if (!stored->is_planned) {
      if (version.demand.is_in_use()) {
        session_.server.model_store.get_shares().prioritize_plan(version_id);
      }
      continue;
    }
    const size_t available_bytes = get_available_bytes(version_id);
    if ((version.demand.is_unmet() && available_bytes >= get_first_scan_bytes(session_, *stored)) ||
        may_prefill(version, *stored, available_bytes)) {
      load_version(*stored, version);
    }
  }
  std::erase_if(versions_, [](const auto& entry) {
    return entry.second.demand.get_state() == admission::VersionState::kRetired && entry.second.pool == nullptr &&
           !entry.second.is_loading;
  });
}

void VersionLoader::load_version(const model_store::StoredModel& stored, SessionVersion& version) {
  const ModelVersionId version_id = stored.version->id;
  version.is_loading = true;
  version.weight_reservation = memory_.reserve_on_both(stored.loaded_bytes);
  load_session_model(session_, version_id,
                     lifetime_.bind_callback([this, version_id, &version](Result<SessionModel> model) {
                       version.own_load = std::move(model);
                       finish_load(version_id, version);
                       session_.request_update();
                     }));
  wire::PeerMessage message;
  message.set_version_id_to_load(version_id.to_bytes());
  session_.link.send_control_message(message);
}

Status VersionLoader::handle_version_outcome(const wire::PeerOutcome& outcome) {
  TWINFER_ASSIGN_OR_RETURN(const ModelVersionId version_id, ModelVersionId::parse_bytes(outcome.id()));
  const auto entry = versions_.find(version_id);
  if (entry == versions_.end() || !entry->second.is_loading || entry->second.follower_load) {
    return make_error(ErrorCode::kProtocolViolation, "unexpected load of model version {}", version_id.to_hex());
  }
  entry->second.follower_load = outcome.has_error() ? Status(decode_error(outcome.error())) : Status();
  finish_load(version_id, entry->second);
  return {};
}

void VersionLoader::finish_load(ModelVersionId version_id, SessionVersion& version) {
  if (!version.own_load || !version.follower_load) {
    return;
  }
  Result<SessionModel> model = *std::exchange(version.own_load, std::nullopt);
  const Status follower_status = *std::exchange(version.follower_load, std::nullopt);
  version.is_loading = false;
  version.load_error.reset();
  if (model.is_ok() && follower_status.is_ok()) {
    version.pool = std::make_unique<VersionPool>(session_, *std::move(model), memory_, selector_);
    return;
  }
  if (follower_status.is_ok()) {
    send_unload(version_id);
  }
  version.weight_reservation = {};
  version.load_error = model.is_ok() ? follower_status.get_error() : model.get_error();
  version.next_load_time = session_.server.loop.get_time() + kLoadRetryDelay;
}

void VersionLoader::send_unload(ModelVersionId version_id) {
  wire::PeerMessage message;
  message.set_version_id_to_unload(version_id.to_bytes());
  session_.link.send_control_message(message);
}

void VersionLoader::unload_version(ModelVersionId version_id, SessionVersion& version) {
  version.pool->close_pool();
  version.pool.reset();
  version.weight_reservation = {};
  on_unloaded_(version_id);
  send_unload(version_id);
}

void VersionLoader::evict_version(ModelVersionId version_id) {
  SessionVersion& version = versions_.at(version_id);
  unload_version(version_id, version);
  version.next_prefill_time = session_.server.loop.get_time() + kPrefillDelayAfterEviction;
}

VersionPool* VersionLoader::find_pool(ModelVersionId version_id) const {
  const auto version = versions_.find(version_id);
  return version == versions_.end() ? nullptr : version->second.pool.get();
}

Status VersionLoader::check_version(ModelVersionId version_id) const {
  const VersionPool* pool = find_pool(version_id);
  const auto stored = session_.server.catalog.find_version(version_id);
  if (pool == nullptr && stored == nullptr) {
    return make_error(ErrorCode::kNotFound, "model version {} is retired", version_id.to_hex());
  }
  const Party party = get_fullest_party();
  const size_t needed_bytes =
      fixed_bytes_[get_party_index(party)] +
      (pool == nullptr ? get_first_scan_bytes(session_, *stored)
                       : pool->get_model().served->loaded_bytes + pool->get_model().get_minimum_memory_bytes());
  if (needed_bytes > memory_.get_limit_bytes(party)) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the models and one scan need {:.1f} MiB; the memory limit leaves {:.1f} MiB",
                      needed_bytes / 0x1p20, memory_.get_limit_bytes(party) / 0x1p20);
  }
  return {};
}

size_t VersionLoader::get_required_bytes(ModelVersionId version_id) const {
  const SessionVersion& version = versions_.at(version_id);
  if (version.pool != nullptr) {
    return version.pool->get_required_bytes();
  }
  const auto stored = session_.server.catalog.find_version(version_id);
  return stored == nullptr ? 0
                           : get_first_scan_bytes(session_, *stored) - (version.is_loading ? stored->loaded_bytes : 0);
}

// A load is retried only while the version is needed, so an older error may be outdated.
bool VersionLoader::is_load_failing(ModelVersionId version_id) const {
  const auto entry = versions_.find(version_id);
  return entry != versions_.end() && entry->second.load_error &&
         (entry->second.is_loading || session_.server.loop.get_time() < entry->second.next_load_time + kLoadRetryDelay);
}

}  // namespace twinfer::server
