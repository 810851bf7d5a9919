#include "model_store/share_store.h"

#include <spdlog/spdlog.h>

#include "model/label_digest.h"
#include "model/model_file.h"
#include "model/result_policy.h"

namespace twinfer::model_store {
namespace {

// Well below the timeout of a server that copies a share.
constexpr Duration kMaxChunkDelay = std::chrono::milliseconds(500);
// Of an activated version's transfer rate to that of the others.
constexpr double kActivatedTransferRateRatio = 4;
// Between the reads of a share file after an I/O failure. The delay doubles, since a failing read may stall the queue.
constexpr Duration kMinRereadDelay = std::chrono::seconds(1);
constexpr Duration kMaxRereadDelay = std::chrono::seconds(60);
// Between the end of one share's verification and the start of the next, which leaves the queue to other operations.
constexpr Duration kScrubInterval = std::chrono::seconds(1);

wire::UploadProgress make_progress(size_t received_byte_count, bool is_stored) {
  wire::UploadProgress progress;
  progress.set_received_byte_count(received_byte_count);
  progress.set_is_stored(is_stored);
  return progress;
}

// Tells the vendor how to free the resources whose lack `error` reports.
Error append_retention_hint(Error error, const ModelCatalog& catalog) {
  const auto retained_count = std::ranges::count_if(catalog.get_versions(), [&](const auto& entry) {
    return catalog.find_retirement(*entry.second->version) != nullptr;
  });
  if (error.code == ErrorCode::kResourceExhausted && retained_count > 0) {
    error.message += fmt::format("; {} retired versions count until `twinfer model retire --force`", retained_count);
  }
  return error;
}

}  // namespace

void ShareStore::add_loaded_share(const LoadedShare& share) {
  share_byte_counts_[share.model->version->id] = share.byte_count;
  catalog_.add_version(share.model);
}

void ShareStore::plan_next_version() {
  const auto get_rank = [this](const auto& entry) {
    const StoredModel& model = *entry.second;
    return std::tuple(model.is_planned, !catalog_.is_active(model), !pending_loads_.contains(entry.first),
                      catalog_.find_retirement(*model.version) != nullptr);
  };
  const auto next = std::ranges::min_element(catalog_.get_versions(), {}, get_rank);
  if (next == catalog_.get_versions().end() || next->second->is_planned) {
    std::ranges::for_each(std::exchange(provisional_ids_, {}), std::bind_front(&ShareStore::recheck_version, this));
    std::ranges::for_each(std::exchange(pending_uploads_, {}), [](Task& finish) { finish(); });
    schedule_scrub();
    return;
  }
  run_in_background(
      *limits_.planner, 0, loop_,
      [version = next->second->version, limits = limits_] { return plan_stored_model(version, limits); },
      lifetime_.bind_callback(std::bind_front(&ShareStore::finish_planning, this, next->first)));
}

void ShareStore::finish_planning(ModelVersionId version_id, Result<std::shared_ptr<const StoredModel>> model) {
  // The version may have been deleted meanwhile.
  if (const auto stored = catalog_.find_version(version_id); stored != nullptr && !stored->is_planned) {
    if (model.is_ok()) {
      catalog_.replace_version(*std::move(model));
    } else {
      log_unserved_share(get_share_name(version_id), model.get_error());
      share_byte_counts_.erase(version_id);
      catalog_.remove_version(version_id);
    }
  }
  for (auto& [pending_id, loads] : std::exchange(pending_loads_, {})) {
    if (const auto stored = catalog_.find_version(pending_id); stored != nullptr && !stored->is_planned) {
      pending_loads_[pending_id] = std::move(loads);
    } else {
      std::ranges::for_each(loads, [](Task& load) { load(); });
    }
  }
  plan_next_version();
}

void ShareStore::recheck_version(ModelVersionId version_id) {
  queue_.enqueue_operation(
      [](const Status& /*status*/) {},
      [this, version_id](auto& /*on_done*/) {
        StoredModels models = list_other_versions(version_id);
        models.push_back(catalog_.find_version(version_id));
        const Status status = models.back() == nullptr ? Status() : limits_.check_model(models);
        if (!status.is_ok()) {
          log_unserved_share(get_share_name(version_id), status.get_error());
          share_byte_counts_.erase(version_id);
          loaded_models_.erase(version_id);
          catalog_.remove_version(version_id);
        }
        queue_.run_on_disk(
            [version_id, fits = status.is_ok()](ModelDisk& disk) -> Status {
              TWINFER_RETURN_IF_ERROR(fits ? Status() : disk.remove_file(get_share_name(version_id)));
              return disk.remove_file(get_provisional_marker_name(version_id));
            },
            [](const Status& /*removal*/) {});
        return Status();
      });
}

StoredModels ShareStore::list_other_versions(ModelVersionId version_id) const {
  StoredModels models;
  for (const auto& [stored_id, model] : catalog_.get_versions()) {
    if (stored_id != version_id) {
      models.push_back(model);
    }
  }
  return models;
}

bool ShareStore::has_activation(ModelVersionId version_id) const {
  return std::ranges::any_of(catalog_.get_records().get_records(), [&](const auto& entry) {
    return entry.second.kind == model::RecordKind::kActivation && entry.second.version_id == version_id;
  });
}

template <typename T>
Callback<void(Result<T>)> ShareStore::pace_completion(ModelVersionId version_id, size_t byte_count,
                                                      Callback<void(Result<T>)> on_done) {
  const bool is_activated = has_activation(version_id);
  return [this, is_activated, byte_count, on_done = std::move(on_done)](Result<T> result) mutable {
    const TimePoint now = loop_.get_time();
    const double bytes_per_s = limits_.get_transfer_bytes_per_s() * (is_activated ? kActivatedTransferRateRatio : 1);
    TimePoint& end_time = is_activated ? activated_transfer_end_time_ : transfer_end_time_;
    end_time = std::min(std::max(end_time, now) + from_seconds(static_cast<double>(byte_count) / bytes_per_s),
                        now + kMaxChunkDelay);
    loop_.post_after(end_time - now,
                     lifetime_.bind_callback([on_done = std::move(on_done), result = std::move(result)]() mutable {
                       on_done(std::move(result));
                     }));
  };
}

void ShareStore::update_retention() {
  for (const auto versions = catalog_.get_versions(); const auto& [version_id, model] : versions) {
    const model::VerifiedRecord* retirement = catalog_.find_retirement(*model->version);
    if (retirement != nullptr && retirement->is_forced) {
      delete_version(version_id);
    }
  }
}

bool ShareStore::is_retained(const std::string& model_name, ModelVersionId version_id) const {
  const model::LifecycleRecord* retirement = catalog_.get_records().find_stored_retirement(model_name, version_id);
  return retirement != nullptr && !retirement->is_forced;
}

void ShareStore::delete_version(ModelVersionId version_id) {
  if (share_byte_counts_.erase(version_id) > 0) {
    spdlog::info("deleting the share of retired version {}", version_id.to_hex());
  }
  upload_byte_counts_.erase(version_id);
  loaded_models_.erase(version_id);
  deleted_version_ids_.insert(version_id);
  catalog_.remove_version(version_id);
}

void ShareStore::record_file_loss(ModelVersionId version_id, const Error& error) {
  if (const auto entry = share_byte_counts_.extract(version_id)) {
    spdlog::error("cannot load version {} until it is copied or published again: {}", version_id.to_hex(),
                  error.message);
    if (error.code == ErrorCode::kIoFailure) {
      schedule_reread(version_id, entry.mapped(), kMinRereadDelay);
    }
  }
}

void ShareStore::schedule_reread(ModelVersionId version_id, size_t byte_count, Duration delay) {
  const auto is_missing = [=, this] {
    return catalog_.find_version(version_id) != nullptr && !share_byte_counts_.contains(version_id);
  };
  const auto handle_read = [=, this](const Result<model::Parameters>& parameters) {
    if (parameters.is_ok() && is_missing()) {
      spdlog::info("the share of version {} is readable again", version_id.to_hex());
      share_byte_counts_[version_id] = byte_count;
    } else if (!parameters.is_ok() && parameters.get_error().code == ErrorCode::kIoFailure) {
      schedule_reread(version_id, byte_count, std::min(2 * delay, kMaxRereadDelay));
    }
  };
  const auto read_share = [=, this](auto& /*on_done*/) {
    if (is_missing()) {
      queue_.run_on_disk(
          [version_id, party = party_](ModelDisk& disk) { return read_share_parameters(disk, version_id, party); },
          handle_read);
    }
    return Status();
  };
  loop_.post_after(delay, lifetime_.bind_callback(
                              [=, this] { queue_.enqueue_operation([](const Status& /*status*/) {}, read_share); }));
}

void ShareStore::verify_stored_share(ModelVersionId version_id) {
  queue_.enqueue_operation(
      [](const Status& /*status*/) {},
      [this, version_id](auto& /*on_done*/) {
        if (share_byte_counts_.contains(version_id)) {
          queue_.run_on_disk(
              [version_id, party = party_](ModelDisk& disk) { return read_share_parameters(disk, version_id, party); },
              [this, version_id](const Result<model::Parameters>& parameters) {
                if (!parameters.is_ok()) {
                  record_file_loss(version_id, parameters.get_error());
                }
              });
        }
        return Status();
      });
}

void ShareStore::schedule_scrub(std::optional<ModelVersionId> previous_id) {
  const auto next = previous_id ? share_byte_counts_.upper_bound(*previous_id) : share_byte_counts_.begin();
  if (next == share_byte_counts_.end()) {
    return;
  }
  const auto verify_share = [this, version_id = next->first] {
    load_weights(version_id, [this, version_id](const auto& /*weights*/) { schedule_scrub(version_id); });
  };
  loop_.post_after(kScrubInterval, lifetime_.bind_callback(verify_share));
}

std::shared_ptr<const ServedModel> ShareStore::find_loaded_model(ModelVersionId version_id) const {
  const auto entry = loaded_models_.find(version_id);
  return entry == loaded_models_.end() ? nullptr : entry->second.lock();
}

std::vector<std::shared_ptr<const ServedModel>> ShareStore::list_loaded_models() const {
  std::vector<std::shared_ptr<const ServedModel>> models;
  for (const auto& [version_id, entry] : loaded_models_) {
    if (auto model = entry.lock()) {
      models.push_back(std::move(model));
    }
  }
  return models;
}

void ShareStore::load_weights(ModelVersionId version_id,
                              Callback<void(Result<std::shared_ptr<const ServedModel>>)> on_done) {
  using ServedResult = Result<std::shared_ptr<const ServedModel>>;
  if (auto served = find_loaded_model(version_id)) {  // It must not wait for a stalled disk.
    loop_.post(lifetime_.bind_callback([served, on_done = std::move(on_done)]() mutable { on_done(served); }));
    return;
  }
  queue_.enqueue_operation(std::move(on_done), [=, this](Callback<void(ServedResult)>& on_done) -> Status {
    if (auto served = find_loaded_model(version_id)) {  // By an earlier operation.
      on_done(std::move(served));
      return {};
    }
    const std::shared_ptr<const StoredModel> stored = catalog_.find_version(version_id);
    if (stored == nullptr) {
      return make_error(ErrorCode::kUnavailable, "the server has no share of model version {}", version_id.to_hex());
    }
    if (!stored->is_planned) {
      pending_loads_[version_id].emplace_back(
          [=, this, on_done = std::move(on_done)]() mutable { load_weights(version_id, std::move(on_done)); });
      return {};
    }
    auto read_weights = [stored, version_id, party = party_](ModelDisk& disk) -> ServedResult {
      TWINFER_ASSIGN_OR_RETURN(model::ModelShare share, read_model_share(disk, version_id, party));
      auto party_model = std::make_shared<const protocol::PartyModel>(stored->plan, std::move(share.parameters));
      return std::make_shared<const ServedModel>(ServedModel{*stored, std::move(party_model), share.get_canary_key()});
    };
    queue_.run_on_disk(std::move(read_weights), [=, this, on_done = std::move(on_done)](ServedResult served) mutable {
      if (served.is_ok()) {
        loaded_models_[version_id] = *served;
        on_done(std::move(served));
        return;
      }
      record_file_loss(version_id, served.get_error());
      // A failed read may succeed later, and the only pair has no server to copy from.
      if (served.get_error().code != ErrorCode::kIoFailure) {
        catalog_.remove_version(version_id);
      }
      on_done(Error{ErrorCode::kUnavailable, served.get_error().message});
    });
    return {};
  });
}

Status ShareStore::check_not_retired(const std::string& model_name, ModelVersionId version_id, bool is_copy) const {
  if (catalog_.get_records().find_retirement(model_name, version_id) != nullptr &&
      !(is_copy && is_retained(model_name, version_id))) {
    return make_error(ErrorCode::kInvalidArgument, "version {} is retired; publish with --new-version",
                      version_id.to_hex());
  }
  return {};
}

Status ShareStore::check_share(const model::ModelVersion& version,
                               const std::optional<std::string>& vendor_organisation) const {
  const std::string& name = version.manifest.name;
  if (vendor_organisation && catalog_.get_records().find_owner(name) != vendor_organisation) {
    return make_error(ErrorCode::kPermissionDenied, "organisation {} has no claim of model name {}",
                      *vendor_organisation, name);
  }
  return check_not_retired(name, version.id, /*is_copy=*/!vendor_organisation);
}

Status ShareStore::check_capacity(size_t byte_count) const {
  if (byte_count > model::kMaxModelFileBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the share has {} bytes, above the limit of {}", byte_count,
                      model::kMaxModelFileBytes);
  }
  if (byte_count > limits_.max_share_bytes) {
    return make_error(ErrorCode::kResourceExhausted, "the share has {} bytes; the server's memory_limit_mib allows {}",
                      byte_count, limits_.max_share_bytes);
  }
  if (share_byte_counts_.size() >= limits_.max_version_count) {
    return append_retention_hint(
        make_error(ErrorCode::kResourceExhausted, "the server holds at most {} versions; retire a version",
                   limits_.max_version_count),
        catalog_);
  }
  return {};
}

Status ShareStore::check_upload_begun(ModelVersionId version_id) const {
  if (!upload_byte_counts_.contains(version_id)) {
    return make_error(ErrorCode::kFailedPrecondition, "no upload of version {} is in progress", version_id.to_hex());
  }
  return {};
}

bool ShareStore::report_if_stored(ModelVersionId version_id, ProgressCallback& on_done) const {
  const auto entry = share_byte_counts_.find(version_id);
  if (entry != share_byte_counts_.end()) {
    on_done(make_progress(entry->second, true));
  }
  return entry != share_byte_counts_.end();
}

void ShareStore::evict_lru_uploads() {
  while (upload_byte_counts_.size() >= limits_.max_partial_upload_count) {
    const auto oldest = std::ranges::min_element(
        upload_byte_counts_, {}, [this](const auto& entry) { return upload_activity_times_.at(entry.first); });
    if (upload_byte_counts_.size() < limits_.max_active_upload_count &&
        loop_.get_time() - upload_activity_times_.at(oldest->first) < limits_.upload_idle_timeout) {
      return;
    }
    upload_byte_counts_.erase(oldest);
  }
}

void ShareStore::begin_upload(const std::string& model_name, ModelVersionId version_id, size_t byte_count, bool is_copy,
                              ProgressCallback on_done) {
  verify_stored_share(version_id);
  queue_.enqueue_operation(std::move(on_done), [=, this](ProgressCallback& on_done) -> Status {
    TWINFER_RETURN_IF_ERROR(check_not_retired(model_name, version_id, is_copy));
    if (report_if_stored(version_id, on_done)) {
      return {};
    }
    TWINFER_RETURN_IF_ERROR(check_capacity(byte_count));
    if (!upload_byte_counts_.contains(version_id)) {
      evict_lru_uploads();
    }
    std::erase_if(upload_activity_times_,
                  [this](const auto& entry) { return !upload_byte_counts_.contains(entry.first); });
    upload_activity_times_[version_id] = loop_.get_time();
    upload_byte_counts_[version_id] = byte_count;
    queue_.run_on_disk(
        [version_id, uploads = upload_byte_counts_,
         limit = limits_.max_partial_upload_count](ModelDisk& disk) -> Result<wire::UploadProgress> {
          TWINFER_ASSIGN_OR_RETURN(const size_t received_byte_count,
                                   prepare_partial_file(disk, version_id, uploads, limit));
          return make_progress(received_byte_count, false);
        },
        std::move(on_done));
    return {};
  });
}

void ShareStore::write_chunk(ModelVersionId version_id, size_t offset, Buffer chunk, ProgressCallback on_done) {
  queue_.enqueue_operation(
      std::move(on_done), [=, this, chunk = std::move(chunk)](ProgressCallback& on_done) mutable -> Status {
        if (report_if_stored(version_id, on_done)) {
          return {};
        }
        TWINFER_RETURN_IF_ERROR(check_upload_begun(version_id));
        if (const size_t size = upload_byte_counts_[version_id]; offset > size || chunk.size() > size - offset) {
          return make_error(ErrorCode::kInvalidArgument,
                            "a chunk of {} bytes at offset {} exceeds the announced {} bytes", chunk.size(), offset,
                            size);
        }
        upload_activity_times_[version_id] = loop_.get_time();
        ProgressCallback on_written = pace_completion(version_id, chunk.size(), std::move(on_done));
        queue_.run_on_disk(
            [version_id, offset, chunk = std::move(chunk)](ModelDisk& disk) -> Result<wire::UploadProgress> {
              const Status status = disk.write_at(get_partial_name(version_id), offset, chunk);
              if (!status.is_ok() && status.get_error().code == ErrorCode::kIoFailure) {
                std::ignore = disk.remove_file(get_partial_name(version_id));  // It may have filled the disk.
              }
              TWINFER_RETURN_IF_ERROR(status);
              return make_progress(offset + chunk.size(), false);
            },
            std::move(on_written));
        return {};
      });
}

void ShareStore::finish_upload(ModelVersionId version_id, std::optional<std::string> vendor_organisation,
                               ProgressCallback on_done) {
  queue_.enqueue_operation(std::move(on_done), [=, this](ProgressCallback& on_done) -> Status {
    if (report_if_stored(version_id, on_done)) {
      return {};
    }
    TWINFER_RETURN_IF_ERROR(check_upload_begun(version_id));
    TWINFER_RETURN_IF_ERROR(check_capacity(upload_byte_counts_[version_id]));
    const bool is_provisional =
        std::ranges::any_of(catalog_.get_versions(), [](const auto& entry) { return !entry.second->is_planned; });
    if (is_provisional) {
      if (!has_activation(version_id)) {
        pending_uploads_.emplace_back([=, this, on_done = std::move(on_done)]() mutable {
          finish_upload(version_id, vendor_organisation, std::move(on_done));
        });
        return {};
      }
      request_recheck(version_id);
    }
    upload_byte_counts_.erase(version_id);
    const std::string name = get_partial_name(version_id);
    const StoredModels models = list_other_versions(version_id);
    auto load_and_check = [name, party = party_, limits = limits_, models,
                           is_provisional](ModelDisk& disk) -> Result<LoadedShare> {
      TWINFER_ASSIGN_OR_RETURN(LoadedShare share, load_share(disk, name, party, limits));
      share.is_provisional = is_provisional;
      StoredModels with_share = models;
      with_share.push_back(share.model);
      TWINFER_RETURN_IF_ERROR(limits.check_model(with_share));
      return share;
    };
    queue_.run_on_disk(std::move(load_and_check), [this, name, vendor_organisation,
                                                   on_done = std::move(on_done)](Result<LoadedShare> share) mutable {
      const Status status = share.is_ok() ? check_share(*share->model->version, vendor_organisation)
                                          : append_retention_hint(share.get_error(), catalog_);
      if (status.is_ok()) {
        commit_share(*std::move(share), std::move(on_done));
        return;
      }
      queue_.run_on_disk(
          [name](ModelDisk& disk) { return disk.remove_file(name); },
          [status, on_done = std::move(on_done)](const Status& /*removal*/) mutable { on_done(status.get_error()); });
    });
    return {};
  });
}

void ShareStore::commit_share(LoadedShare share, ProgressCallback on_done) {
  const ModelVersionId version_id = share.model->version->id;
  const bool is_provisional = share.is_provisional;
  deleted_version_ids_.erase(version_id);
  queue_.run_on_disk(
      [version_id, is_provisional](ModelDisk& disk) -> Status {
        TWINFER_RETURN_IF_ERROR(is_provisional ? replace_file(disk, get_provisional_marker_name(version_id), "")
                                               : Status());
        return disk.commit_file(get_partial_name(version_id), get_share_name(version_id));
      },
      [this, version_id, share = std::move(share), on_done = std::move(on_done)](const Status& status) mutable {
        if (!status.is_ok()) {
          on_done(status.get_error());
          return;
        }
        spdlog::info("stored version {} of {}", version_id.to_hex(), share.model->version->manifest.name);
        add_loaded_share(share);
        on_done(make_progress(share.byte_count, true));
      });
}

void ShareStore::read_chunk(ModelVersionId version_id, size_t offset, Callback<void(Result<Buffer>)> on_done) {
  queue_.enqueue_operation(std::move(on_done), [=, this](Callback<void(Result<Buffer>)>& on_done) -> Status {
    const auto entry = share_byte_counts_.find(version_id);
    if (entry == share_byte_counts_.end() || offset >= entry->second) {
      return make_error(ErrorCode::kNotFound, "no share of version {} has the offset {}", version_id.to_hex(), offset);
    }
    const size_t byte_count = std::min(entry->second - offset, model::kUploadChunkBytes);
    queue_.run_on_disk(
        [version_id, offset, byte_count](ModelDisk& disk) -> Result<Buffer> {
          Buffer chunk(byte_count);
          TWINFER_RETURN_IF_ERROR(disk.read_at(get_share_name(version_id), offset, chunk));
          return chunk;
        },
        [this, version_id, is_last = offset + byte_count == entry->second,
         on_done = pace_completion(version_id, byte_count, std::move(on_done))](Result<Buffer> chunk) mutable {
          // The reader discards a corrupt copy, and does not report it.
          if (is_last || !chunk.is_ok()) {
            verify_stored_share(version_id);
          }
          on_done(std::move(chunk));
        });
    return {};
  });
}

bool ShareStore::lacks_version(const std::string& model_name, ModelVersionId version_id) const {
  const model::LifecycleRecord* retirement = catalog_.get_records().find_stored_retirement(model_name, version_id);
  return !share_byte_counts_.contains(version_id) && (retirement == nullptr || !retirement->is_forced);
}

bool ShareStore::is_owner(const std::string& organisation, ModelVersionId version_id) const {
  const auto model = catalog_.find_version(version_id);
  return model != nullptr && catalog_.get_records().find_owner(model->version->manifest.name) == organisation;
}

void ShareStore::list_versions(wire::ModelInventory& inventory,
                               const std::optional<std::string>& vendor_organisation) const {
  for (const auto& [version_id, model] : catalog_.get_versions()) {
    wire::StoredVersion& version = *inventory.add_versions();
    version.set_version_id(version_id.to_bytes());
    version.set_model_name(model->version->manifest.name);
    version.set_needs_compilation(!model::describe_compilation_advice(model->version->manifest).empty());
    // The digest would confirm another vendor's guess of the labels.
    if (vendor_organisation && is_owner(*vendor_organisation, version_id)) {
      version.set_label_digest(model::compute_label_digest(model->version->manifest));
    }
    // The vendor may still activate a version whose retirement is unverifiable.
    version.set_is_retired(vendor_organisation ? catalog_.find_retirement(*model->version) != nullptr
                                               : catalog_.get_records().find_stored_retirement(version.model_name(),
                                                                                               version_id) != nullptr);
    if (const auto entry = share_byte_counts_.find(version_id); entry != share_byte_counts_.end()) {
      version.set_share_byte_count(entry->second);
    }
  }
}

}  // namespace twinfer::model_store
