#include "model_store/replicator.h"

#include <spdlog/spdlog.h>

namespace twinfer::model_store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRoundInterval = 3s;
constexpr Duration kRetryInterval = 500ms;
// Between the copies of a share that does not fit, each of which builds its plan.
constexpr Duration kRefusedCopyInterval = 5min;
constexpr Duration kResponseTimeout = 3s;
constexpr size_t kMaxPendingChunkCount = 4;
constexpr size_t kCatchUpSourceCount = 8;
// Longer than a handshake. A pair must serve even if no other pair is reachable.
constexpr Duration kCatchUpConnectTimeout = 1s;
// The delay before the next catch-up grows by this step, up to kRoundInterval.
constexpr Duration kCatchUpBackoffStep = 10ms;

// The records in force, the revoked ones that supersede earlier records, and the rejected activations and retirements
// of stored versions. Adds them to `known_records`.
std::deque<std::pair<wire::SignedRecord, RecordSource>> list_new_records(const wire::ModelInventory& inventory,
                                                                         std::set<std::string>& known_records) {
  std::deque<std::pair<wire::SignedRecord, RecordSource>> records;
  for (const wire::SignedRecord& record : inventory.records()) {
    if (known_records.insert(record.record()).second) {
      records.emplace_back(record, RecordSource::kOwnOperator);
    }
  }
  for (const wire::SignedRecord& record : inventory.revoked_records()) {
    const Result<model::LifecycleRecord> parsed = model::parse_lifecycle_record(record);
    if (parsed.is_ok() && parsed->is_replaceable() && known_records.insert(record.record()).second) {
      records.emplace_back(record, RecordSource::kRevokedAtOwnOperator);
    }
    const auto is_retired_version = [&](const wire::StoredVersion& version) {
      return version.is_retired() && version.version_id() == parsed->version_id.to_bytes();
    };
    // Its entry includes the signature, so that a corrupt one does not hide the valid record.
    if (parsed.is_ok() &&
        (parsed->kind == model::RecordKind::kActivation ||
         (parsed->kind == model::RecordKind::kRetirement &&
          std::ranges::any_of(inventory.versions(), is_retired_version))) &&
        known_records.insert(record.SerializeAsString()).second) {
      records.emplace_back(record, RecordSource::kRejectedAtOwnOperator);
    }
  }
  return records;
}

// The names that have different owners in `own` and `offered`. This server rejects the other owner's restriction and
// retirements, so it must not store that owner's shares.
std::set<std::string> list_disputed_names(const wire::ModelInventory& own, const wire::ModelInventory& offered) {
  std::map<std::string, std::string> owners;
  for (const wire::NameState& state : own.names()) {
    owners.emplace(state.model_name(), state.owner());
  }
  std::set<std::string> names;
  for (const wire::NameState& state : offered.names()) {
    const std::string& owner = owners[state.model_name()];
    if (!owner.empty() && !state.owner().empty() && owner != state.owner()) {
      names.insert(state.model_name());
    }
  }
  return names;
}

}  // namespace

ModelReplicator::ModelReplicator(EventLoop& loop, transport::Network& network, RandomSource& random,
                                 const config::NodeConfig& config, ModelStore& store)
    : loop_(loop), network_(network), random_(random), config_(config), store_(store) {
  store_.get_registers().set_cluster(config.cluster);
  if (list_sources().empty()) {
    schedule_round(0s);
    return;
  }
  store_.set_catching_up(true);
  store_.get_registers().set_catching_up(true);
  start_catch_up();
}

std::vector<const config::Endpoint*> ModelReplicator::list_sources() const {
  std::vector<const config::Endpoint*> sources;
  for (const config::PairEntry& pair : config_.cluster.pairs) {
    for (const config::Endpoint& server : pair.servers) {
      if (server.identity.organisation == config_.identity.organisation && server.identity != config_.identity) {
        sources.push_back(&server);
      }
    }
  }
  return sources;
}

std::vector<const config::Endpoint*> ModelReplicator::list_uncopied_sources() const {
  std::vector<const config::Endpoint*> sources = list_sources();
  std::erase_if(sources, [this](const auto* source) { return copied_source_names_.contains(source->identity.name); });
  return sources;
}

void ModelReplicator::start_catch_up() {
  std::vector<const config::Endpoint*> sources = list_uncopied_sources();
  if (sources.empty()) {
    store_.get_registers().set_catching_up(false);
  }
  if (!store_.get_registers().is_catching_up()) {
    return;
  }
  while (sources.size() > kCatchUpSourceCount) {
    sources.erase(sources.begin() + static_cast<ptrdiff_t>(random_.generate_uint64() % sources.size()));
  }
  catch_up_ = std::make_unique<CatchUp>();
  for (size_t index = 0; index < sources.size(); ++index) {
    request_records(index, *sources[index]);
  }
}

void ModelReplicator::request_records(size_t link_index, const config::Endpoint& source) {
  const auto close_link = [this, link_index] {
    catch_up_->links.erase(link_index);
    if (catch_up_->links.empty()) {
      finish_catch_up();
    }
  };
  const auto handle_inventory = [this, close_link, source_name = source.identity.name](
                                    const wire::VendorResponse& response, Buffer) {
    store_.get_records().copy_assignments(response.inventory(), [](const Status& /*status*/) {});
    for (const auto& [record, record_source] : list_new_records(response.inventory(), catch_up_->seen_records)) {
      // The rounds repeat a failed record, and log it.
      store_.get_records().apply_record(
          record, [](const Status& /*status*/) {}, record_source);
    }
    catch_up_->offered.mutable_names()->MergeFrom(response.inventory().names());
    catch_up_->offered.mutable_registers()->MergeFrom(response.inventory().registers());
    if (response.inventory().has_caught_up()) {
      catch_up_->offered.set_has_caught_up(true);
    }
    catch_up_->source_names.insert(source_name);
    close_link();
  };
  const auto request_inventory = [this, link_index, handle_inventory] {
    wire::VendorRequest request;
    request.set_get_inventory(true);
    catch_up_->links.at(link_index)->send_request(request, {}, handle_inventory);
  };
  catch_up_->links[link_index] =
      std::make_unique<transport::ModelStoreLink>(loop_, network_, source, kResponseTimeout, request_inventory,
                                                  [close_link](const Error& /*error*/) { close_link(); });
  catch_up_->links[link_index]->set_connect_timeout(kCatchUpConnectTimeout);
}

void ModelReplicator::finish_catch_up() {
  // The store runs this after the records.
  store_.get_records().copy_names(catch_up_->offered, lifetime_.bind_callback([this](const Status& /*status*/) {
    if (catch_up_count_++ == 0) {
      store_.set_catching_up(false);
      schedule_round(0s);
    }
    loop_.post_after(std::min<Duration>(kCatchUpBackoffStep * catch_up_count_, kRoundInterval),
                     lifetime_.bind_callback([this] { start_catch_up(); }));
  }));
  copy_registers(catch_up_->offered, std::move(catch_up_->source_names));
  catch_up_.reset();
}

void ModelReplicator::copy_registers(const wire::ModelInventory& offered, std::set<std::string> source_names) {
  auto on_copied = [this, source_has_caught_up = offered.has_caught_up(),
                    source_names = std::move(source_names)](const Status& status) {
    if (status.is_ok()) {
      copied_source_names_.insert(source_names.begin(), source_names.end());
      if (source_has_caught_up || list_uncopied_sources().empty()) {
        store_.get_registers().set_catching_up(false);
      }
    } else {
      spdlog::warn("cannot copy the ballots of another server: {}", status.get_error().message);
    }
  };
  store_.get_registers().copy_states(offered, lifetime_.bind_callback(std::move(on_copied)));
}

void ModelReplicator::schedule_round(Duration mean_delay) {
  round_.reset();
  loop_.post_after(from_seconds(to_seconds(mean_delay) * (0.5 + random_.generate_fraction())),
                   lifetime_.bind_callback([this] { start_round(); }));
}

void ModelReplicator::start_round() {
  const std::vector<const config::Endpoint*> sources = list_sources();
  if (sources.empty()) {
    schedule_round(kRoundInterval);
    return;
  }
  const config::Endpoint& source = *sources[random_.generate_uint64() % sources.size()];
  const auto handle_inventory = [this](const wire::VendorResponse& response, Buffer) {
    on_inventory_(response.inventory());
    store_.get_records().copy_assignments(response.inventory(), [](const Status& /*status*/) {});
    store_.request_inventory(
        round_->lifetime.bind_callback([this, offered = response.inventory()](Result<wire::ModelInventory> own) {
          own.is_ok() ? compare_inventories(*own, offered) : fail_round(own.get_error());
        }));
  };
  const auto request_inventory = [this, handle_inventory] {
    wire::VendorRequest request;
    request.set_get_inventory(true);
    round_->link->send_request(request, {}, handle_inventory);
  };
  round_ = std::make_unique<Round>();
  round_->source_name = source.identity.name;
  round_->link = std::make_unique<transport::ModelStoreLink>(
      loop_, network_, source, kResponseTimeout, request_inventory, [this](const Error& error) { fail_round(error); });
}

void ModelReplicator::fail_round(const Error& error) {
  const bool is_copying = round_->byte_count > 0;
  if (is_copying) {
    ++failure_counts_[round_->version_id];
  }
  spdlog::log(is_copying ? spdlog::level::warn : spdlog::level::debug, "cannot copy models from {}: {}",
              round_->source_name, error.message);
  // This server's own disk or limits do not change quickly.
  const bool is_local =
      error.code == ErrorCode::kIoFailure || (is_copying && error.code == ErrorCode::kResourceExhausted);
  schedule_round(is_local ? kRoundInterval : kRetryInterval);
}

void ModelReplicator::compare_inventories(const wire::ModelInventory& own, const wire::ModelInventory& offered) {
  std::set<std::string> known_records;
  list_new_records(own, known_records);
  round_->missing_records = list_new_records(offered, known_records);
  round_->offered = offered;
  copy_next_item();
}

// Records and names go first, so that no share is served without its retirement or its restriction.
void ModelReplicator::copy_next_item() {
  if (!round_->missing_records.empty()) {
    store_.get_records().apply_record(
        std::move(round_->missing_records.front().first), round_->lifetime.bind_callback([this](const Status& status) {
          if (!status.is_ok()) {
            spdlog::warn("ignoring a lifecycle record of {}: {}", round_->source_name, status.get_error().message);
          }
          copy_next_item();
        }),
        round_->missing_records.front().second);
    round_->missing_records.pop_front();
    return;
  }
  store_.get_records().copy_names(round_->offered, round_->lifetime.bind_callback([this](const Status& status) {
    status.is_ok() ? copy_next_share() : fail_round(status.get_error());
  }));
  copy_registers(round_->offered, {round_->source_name});
}

std::set<std::string> ModelReplicator::list_stored_version_ids() const {
  wire::ModelInventory own;
  store_.get_shares().list_versions(own, /*vendor_organisation=*/std::nullopt);
  std::set<std::string> version_ids;
  for (const wire::StoredVersion& version : own.versions()) {
    version_ids.insert(version.version_id());
  }
  return version_ids;
}

void ModelReplicator::expire_refusals() {
  std::erase_if(refusals_, [this](const auto& entry) {
    return loop_.get_time() - entry.second.time >= kRefusedCopyInterval ||
           !std::ranges::includes(list_stored_version_ids(), entry.second.stored_version_ids);
  });
}

// A failure ends the round, so a share that fails repeatedly goes last. Otherwise an active version goes first,
// and a retired one last.
void ModelReplicator::copy_next_share() {
  expire_refusals();
  std::map<std::tuple<size_t, bool, bool, ModelVersionId>, const wire::StoredVersion*> candidates;
  wire::ModelInventory own;
  store_.get_records().list_records(own, /*vendor_organisation=*/std::nullopt);
  const std::set<std::string> disputed_names = list_disputed_names(own, round_->offered);
  for (const wire::StoredVersion& version : round_->offered.versions()) {
    const auto version_id = ModelVersionId::parse_bytes(version.version_id());
    if (version_id.is_ok() && !refusals_.contains(*version_id) && !disputed_names.contains(version.model_name()) &&
        store_.get_shares().lacks_version(version.model_name(), *version_id) && version.share_byte_count() > 0 &&
        (!version.is_retired() || store_.get_shares().is_retained(version.model_name(), *version_id))) {
      const bool is_active = store_.get_records().is_activated(version.model_name(), *version_id);
      candidates[{failure_counts_[*version_id], !is_active, version.is_retired(), *version_id}] = &version;
    }
  }
  if (candidates.empty()) {
    schedule_round(kRoundInterval);
    return;
  }
  const auto& [order, version] = *candidates.begin();
  copy_share(version->model_name(), std::get<ModelVersionId>(order), version->share_byte_count());
}

void ModelReplicator::copy_share(const std::string& model_name, ModelVersionId version_id, size_t byte_count) {
  round_->version_id = version_id;
  round_->byte_count = byte_count;
  store_.get_shares().begin_upload(model_name, version_id, byte_count, /*is_copy=*/true,
                                   round_->lifetime.bind_callback([this](const Result<wire::UploadProgress>& progress) {
                                     if (!progress.is_ok()) {
                                       fail_round(progress.get_error());
                                       return;
                                     }
                                     round_->requested_byte_count = progress->received_byte_count();
                                     request_chunks();
                                   }));
}

void ModelReplicator::request_chunks() {
  while (round_->requested_byte_count < round_->byte_count && round_->pending_chunk_count < kMaxPendingChunkCount) {
    const size_t offset = round_->requested_byte_count;
    wire::VendorRequest request;
    request.mutable_read_chunk()->set_version_id(round_->version_id.to_bytes());
    request.mutable_read_chunk()->set_byte_count(offset);
    round_->requested_byte_count += model::kUploadChunkBytes;
    ++round_->pending_chunk_count;
    round_->link->send_request(request, {}, [this, offset](const wire::VendorResponse&, Buffer chunk) {
      store_chunk(offset, std::move(chunk));
    });
  }
  if (round_->pending_chunk_count == 0) {
    finish_share();
  }
}

void ModelReplicator::store_chunk(size_t offset, Buffer chunk) {
  store_.get_shares().write_chunk(round_->version_id, offset, std::move(chunk),
                                  round_->lifetime.bind_callback([this](const Result<wire::UploadProgress>& progress) {
                                    --round_->pending_chunk_count;
                                    progress.is_ok() ? request_chunks() : fail_round(progress.get_error());
                                  }));
}

void ModelReplicator::finish_share() {
  store_.get_shares().finish_upload(
      round_->version_id, /*vendor_organisation=*/std::nullopt,
      round_->lifetime.bind_callback([this](const Result<wire::UploadProgress>& progress) {
        if (!progress.is_ok()) {
          if (progress.get_error().code == ErrorCode::kResourceExhausted) {
            refusals_[round_->version_id] = {loop_.get_time(), list_stored_version_ids()};
          }
          fail_round(progress.get_error());
          return;
        }
        failure_counts_.erase(round_->version_id);
        copy_next_share();
      }));
}

}  // namespace twinfer::model_store
