#include "model_store/store.h"

#include <spdlog/spdlog.h>

#include "config/cluster_scope.h"
#include "model/model_file.h"
#include "model/result_policy.h"

namespace twinfer::model_store {
namespace {

constexpr Duration kLoadRetryDelay = std::chrono::seconds(1);
constexpr Duration kMaintenanceInterval = std::chrono::milliseconds(500);
// Well below the timeout of a server that copies a share.
constexpr Duration kMaxChunkDelay = std::chrono::milliseconds(500);

wire::UploadProgress make_progress(size_t received_byte_count, bool is_stored) {
  wire::UploadProgress progress;
  progress.set_received_byte_count(received_byte_count);
  progress.set_is_stored(is_stored);
  return progress;
}

// Tells the vendor how to free the resources whose lack `error` reports.
Error mention_retained_versions(Error error, const ModelCatalog& catalog) {
  const auto retained_count = std::ranges::count_if(catalog.get_versions(), [&](const auto& entry) {
    return catalog.find_retirement(*entry.second->version) != nullptr;
  });
  if (error.code == ErrorCode::kResourceExhausted && retained_count > 0) {
    error.message += fmt::format("; {} retired versions count until `twinfer model retire --force`", retained_count);
  }
  return error;
}

void log_suspension(const std::string& model_name) {
  spdlog::error("serving model {} to no hospital until its vendor runs `twinfer model restrict` again", model_name);
}

}  // namespace

template <typename Completion, typename Start>
void ModelStore::enqueue_operation(Completion on_done, Start start) {
  if (operations_.size() >= limits_.max_queued_operation_count) {
    loop_.post(lifetime_.bind_callback([on_done = std::move(on_done)]() mutable {
      on_done(make_error(ErrorCode::kResourceExhausted, "the model store's queue is full"));
    }));
    return;
  }
  operations_.emplace_back([on_done = std::move(on_done), start = std::move(start)]() mutable {
    if (const Status status = start(on_done); !status.is_ok()) {
      on_done(status.get_error());
    }
  });
  loop_.post(lifetime_.bind_callback([this] { start_next_operation(); }));
}

template <typename Work, typename Completion>
void ModelStore::run_on_disk(Work work, Completion on_done) {
  is_disk_busy_ = true;
  run_in_background(
      executor_, 0, loop_, [disk = disk_, work = std::move(work)] { return work(*disk); },
      lifetime_.bind_callback([this, on_done = std::move(on_done)](auto result) mutable {
        is_disk_busy_ = false;
        on_done(std::move(result));
        start_next_operation();
      }));
}

template <typename T>
Callback<void(Result<T>)> ModelStore::pace_completion(size_t byte_count, Callback<void(Result<T>)> on_done) {
  return [this, byte_count, on_done = std::move(on_done)](Result<T> result) mutable {
    const TimePoint now = loop_.get_time();
    const Duration duration = from_seconds(static_cast<double>(byte_count) / limits_.get_transfer_bytes_per_s());
    transfer_end_time_ = std::min(std::max(transfer_end_time_, now) + duration, now + kMaxChunkDelay);
    loop_.post_after(transfer_end_time_ - now,
                     lifetime_.bind_callback([on_done = std::move(on_done), result = std::move(result)]() mutable {
                       on_done(std::move(result));
                     }));
  };
}

void ModelStore::start_next_operation() {
  while (is_loaded_ && !is_disk_busy_ && !operations_.empty()) {
    Task operation = std::move(operations_.front());
    operations_.pop_front();
    operation();
  }
}

ModelStore::ModelStore(EventLoop& loop, Executor& executor, std::shared_ptr<ModelDisk> disk,
                       const identity::SignatureVerifier& verifier, Party party, ModelCatalog& catalog,
                       ModelStoreLimits limits)
    : loop_(loop),
      executor_(executor),
      disk_(std::move(disk)),
      verifier_(verifier),
      party_(party),
      catalog_(catalog),
      limits_(std::move(limits)) {
  load_contents();
}

void ModelStore::load_contents() {
  run_on_disk([party = party_, limits = limits_](
                  ModelDisk& disk) { return read_store_contents(disk, party, limits.mode, limits.plan); },
              [this](Result<StoreContents> contents) {
                if (contents.is_ok()) {
                  adopt_contents(*std::move(contents));
                  return;
                }
                spdlog::error("cannot load the model store: {}", contents.get_error().message);
                loop_.post_after(kLoadRetryDelay, lifetime_.bind_callback([this] { load_contents(); }));
              });
}

void ModelStore::adopt_contents(StoreContents contents) {
  for (const LoadedShare& share : contents.shares) {
    share_byte_counts_[share.model->version->id] = share.byte_count;
    catalog_.add_version(share.model);
  }
  saved_owners_ = contents.names.owners;
  adopt_records(model::RecordSet::restore_records(contents.records, verifier_, std::move(contents.names)));
  update_retention();
  is_loaded_ = true;
  catalog_.mark_loaded();
  flush_changes([](const Status& /*status*/) {});
}

void ModelStore::adopt_records(model::RecordSet records) {
  for (const auto& [key, record] : records.get_records()) {
    if (record.signer.is_revoked) {
      spdlog::warn("ignoring {}: {} is revoked", model::describe_record(record), record.signer.to_string());
    }
  }
  for (const auto& [signed_record, cause] : records.get_rejected_records()) {
    const Result<model::LifecycleRecord> record = model::parse_lifecycle_record(signed_record);
    if (!record.is_ok()) {
      spdlog::error("ignoring a corrupt lifecycle record: {}", record.get_error().message);
    } else if (!records.get_records().contains(model::get_record_key(*record))) {
      spdlog::error("ignoring {}: {}", model::describe_record(*record), cause.message);
    }
  }
  for (const std::string& name : records.get_names().restricted_names) {
    if (records.is_suspended(name)) {
      log_suspension(name);
    }
  }
  catalog_.set_records(std::move(records));
  save_owners();
}

void ModelStore::adopt_record(model::VerifiedRecord record) {
  const char* action = record.signer.is_revoked ? "stored without effect" : "applied";
  spdlog::info("{} {}, sequence {}, signed by {}", action, model::describe_record(record), record.sequence,
               record.signer.to_string());
  if (record.kind == model::RecordKind::kActivation && !record.signer.is_revoked &&
      catalog_.get_records().find_stored_retirement(record.model_name, record.version_id) != nullptr) {
    model::RecordSet records = catalog_.get_records();
    discard_rejected_record(records, model::get_record_key({.kind = model::RecordKind::kRetirement,
                                                            .model_name = record.model_name,
                                                            .version_id = record.version_id}));
    catalog_.set_records(std::move(records));
  }
  catalog_.put_record(std::move(record));
  save_owners();
}

void ModelStore::discard_rejected_record(model::RecordSet& records, const std::string& key) {
  if (records.remove_rejected_record(key)) {
    unsaved_files_.erase(key);
    discarded_record_keys_.insert(key);
  }
}

Status ModelStore::copy_rejected_record(const wire::SignedRecord& signed_record) {
  TWINFER_ASSIGN_OR_RETURN(const model::LifecycleRecord record, model::parse_lifecycle_record(signed_record));
  const std::string key = model::get_record_key(record);
  const bool is_stored =
      record.kind == model::RecordKind::kActivation
          ? !catalog_.get_records().check_activation_signer(record.model_name).is_ok()
          : catalog_.get_records().find_stored_retirement(record.model_name, record.version_id) != nullptr;
  if (is_stored || catalog_.find_version(record.version_id) != nullptr ||
      is_activated(record.model_name, record.version_id) || catalog_.get_records().get_records().contains(key)) {
    return {};
  }
  if (model::RecordSet records = catalog_.get_records(); records.add_rejected_record(signed_record, verifier_)) {
    unsaved_files_[key] = signed_record.SerializeAsString();
    catalog_.set_records(std::move(records));
  }
  return {};
}

void ModelStore::save_owners() {
  for (const auto& [name, owner] : catalog_.get_records().get_owners()) {
    if (std::exchange(saved_owners_[name], owner) != owner) {
      unsaved_files_[get_owner_file_name(name)] = encode_owner_file(owner);
    }
  }
}

void ModelStore::copy_names(const wire::ModelInventory& inventory, Callback<void(Status)> on_done) {
  enqueue_operation(std::move(on_done), [this, states = inventory.names()](Callback<void(Status)>& on_done) -> Status {
    model::NameStates missing;
    for (const wire::NameState& state : states) {
      const std::string& name = state.model_name();
      const std::optional<std::string> owner = catalog_.get_records().find_owner(name);
      const bool has_owner = identity::validate_name(state.owner()).is_ok();
      const bool has_other_owner = has_owner && owner && *owner != state.owner();
      // Otherwise a vendor that wins a name on one empty server could suspend the owner's model on all others.
      if (!model::validate_model_name(name).is_ok() || (has_other_owner && !verifier_.find_assigned_owner(name))) {
        continue;
      }
      if (has_owner && !owner) {
        missing.owners.emplace(name, state.owner());
      }
      if (state.has_restriction() && !catalog_.get_records().get_names().restricted_names.contains(name)) {
        log_suspension(name);
        missing.restricted_names.insert(name);
        unsaved_files_[model::get_record_key({model::RecordKind::kRestriction, name})] = "";
      }
    }
    if (missing.owners.empty() && missing.restricted_names.empty()) {
      on_done({});
      return {};
    }
    model::RecordSet records = catalog_.get_records();
    records.add_names(std::move(missing));
    catalog_.set_records(std::move(records));
    save_owners();
    flush_changes(std::move(on_done));
    return {};
  });
}

void ModelStore::verify_records() {
  enqueue_operation([](const Status& /*status*/) {},
                    [this](auto& on_done) {
                      adopt_records(catalog_.get_records().verify_records(verifier_));
                      update_retention();
                      flush_changes(std::move(on_done));
                      return Status();
                    });
}

void ModelStore::update_retention() {
  for (const auto versions = catalog_.get_versions(); const auto& [version_id, model] : versions) {
    const model::VerifiedRecord* retirement = catalog_.find_retirement(*model->version);
    if (retirement != nullptr && retirement->is_forced) {
      delete_version(version_id);
    }
  }
}

bool ModelStore::is_retained(const std::string& model_name, ModelVersionId version_id) const {
  const model::LifecycleRecord* retirement = catalog_.get_records().find_stored_retirement(model_name, version_id);
  return retirement != nullptr && !retirement->is_forced;
}

void ModelStore::delete_version(ModelVersionId version_id) {
  if (share_byte_counts_.erase(version_id) > 0) {
    spdlog::info("deleting the share of retired version {}", version_id.to_hex());
  }
  upload_byte_counts_.erase(version_id);
  deleted_version_ids_.insert(version_id);
  catalog_.remove_version(version_id);
}

void ModelStore::flush_changes(Callback<void(Status)> on_done) {
  run_on_disk(
      [version_ids = std::exchange(deleted_version_ids_, {}), keys = std::exchange(discarded_record_keys_, {}),
       files = unsaved_files_](ModelDisk& disk) -> Status {
        for (const ModelVersionId version_id : version_ids) {
          remove_version_files(disk, version_id);
        }
        for (const std::string& key : keys) {
          TWINFER_RETURN_IF_ERROR(disk.remove_file(key));
        }
        for (const auto& [name, contents] : files) {
          TWINFER_RETURN_IF_ERROR(replace_file(disk, name, contents));
        }
        return {};
      },
      [this, on_done = std::move(on_done)](Status status) mutable {
        if (status.is_ok()) {
          unsaved_files_.clear();
        }
        schedule_maintenance();
        on_done(std::move(status));
      });
}

void ModelStore::schedule_maintenance() {
  if (unsaved_files_.empty() || std::exchange(is_maintenance_scheduled_, true)) {
    return;
  }
  loop_.post_after(kMaintenanceInterval, lifetime_.bind_callback([this] {
    is_maintenance_scheduled_ = false;
    enqueue_operation([this](const Status& /*status*/) { schedule_maintenance(); },
                      [this](auto& on_done) {
                        flush_changes(std::move(on_done));
                        return Status();
                      });
  }));
}

void ModelStore::verify_stored_share(ModelVersionId version_id) {
  enqueue_operation(
      [](const Status& /*status*/) {},
      [this, version_id](auto& /*on_done*/) {
        if (share_byte_counts_.contains(version_id)) {
          run_on_disk(
              [version_id, party = party_](ModelDisk& disk) { return verify_share_file(disk, version_id, party); },
              [this, version_id](const Status& status) {
                if (!status.is_ok()) {
                  spdlog::error("version {} is only in memory until it is copied or published again: {}",
                                version_id.to_hex(), status.get_error().message);
                  share_byte_counts_.erase(version_id);
                }
              });
        }
        return Status();
      });
}

void ModelStore::reload_version(ModelVersionId version_id) {
  enqueue_operation([](const Status& /*status*/) {},
                    [this, version_id, corrupt = catalog_.find_version(version_id)](auto& /*on_done*/) {
                      if (corrupt == nullptr || corrupt != catalog_.find_version(version_id)) {
                        return Status();
                      }
                      run_on_disk(
                          [version_id, party = party_, limits = limits_](ModelDisk& disk) {
                            return load_share(disk, get_share_name(version_id), party, limits.mode, limits.plan);
                          },
                          [this, version_id](const Result<LoadedShare>& share) {
                            if (share.is_ok()) {
                              catalog_.replace_version(share->model);
                              return;
                            }
                            spdlog::error("not serving version {} until it is copied or published again: {}",
                                          version_id.to_hex(), share.get_error().message);
                            share_byte_counts_.erase(version_id);
                            catalog_.remove_version(version_id);
                          });
                      return Status();
                    });
}

Status ModelStore::check_not_retired(const std::string& model_name, ModelVersionId version_id, bool is_copy) const {
  if (catalog_.get_records().find_retirement(model_name, version_id) != nullptr &&
      !(is_copy && is_retained(model_name, version_id))) {
    return make_error(ErrorCode::kInvalidArgument, "version {} is retired; publish with --new-version",
                      version_id.to_hex());
  }
  return {};
}

Status ModelStore::check_share(const model::ModelVersion& version,
                               const std::optional<std::string>& vendor_organisation) const {
  const std::string& name = version.manifest.name;
  if (vendor_organisation && catalog_.get_records().find_owner(name) != vendor_organisation) {
    return make_error(ErrorCode::kPermissionDenied, "organisation {} has no claim of model name {}",
                      *vendor_organisation, name);
  }
  return check_not_retired(name, version.id, /*is_copy=*/!vendor_organisation);
}

Status ModelStore::check_capacity(size_t byte_count) const {
  if (byte_count > model::kMaxModelFileBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the share has {} bytes, above the limit of {}", byte_count,
                      model::kMaxModelFileBytes);
  }
  size_t total_byte_count = byte_count;
  for (const auto& [stored_id, stored_byte_count] : share_byte_counts_) {
    total_byte_count += stored_byte_count;
  }
  if (share_byte_counts_.size() >= limits_.max_version_count || total_byte_count > limits_.max_share_bytes) {
    return mention_retained_versions(
        make_error(ErrorCode::kResourceExhausted, "the server holds at most {} versions and {} bytes; retire a version",
                   limits_.max_version_count, limits_.max_share_bytes),
        catalog_);
  }
  return {};
}

Status ModelStore::check_upload_begun(ModelVersionId version_id) const {
  if (!upload_byte_counts_.contains(version_id)) {
    return make_error(ErrorCode::kFailedPrecondition, "no upload of version {} is in progress", version_id.to_hex());
  }
  return {};
}

bool ModelStore::report_if_stored(ModelVersionId version_id, ProgressCallback& on_done) const {
  const auto entry = share_byte_counts_.find(version_id);
  if (entry != share_byte_counts_.end()) {
    on_done(make_progress(entry->second, true));
  }
  return entry != share_byte_counts_.end();
}

void ModelStore::evict_idlest_upload() {
  upload_byte_counts_.erase(std::ranges::min_element(
      upload_byte_counts_, {}, [this](const auto& entry) { return upload_activity_times_.at(entry.first); }));
}

void ModelStore::begin_upload(const std::string& model_name, ModelVersionId version_id, size_t byte_count, bool is_copy,
                              ProgressCallback on_done) {
  verify_stored_share(version_id);
  enqueue_operation(std::move(on_done), [=, this](ProgressCallback& on_done) -> Status {
    TWINFER_RETURN_IF_ERROR(check_not_retired(model_name, version_id, is_copy));
    if (report_if_stored(version_id, on_done)) {
      return {};
    }
    TWINFER_RETURN_IF_ERROR(check_capacity(byte_count));
    if (!upload_byte_counts_.contains(version_id) && upload_byte_counts_.size() >= limits_.max_partial_upload_count) {
      evict_idlest_upload();
    }
    std::erase_if(upload_activity_times_,
                  [this](const auto& entry) { return !upload_byte_counts_.contains(entry.first); });
    upload_activity_times_[version_id] = loop_.get_time();
    upload_byte_counts_[version_id] = byte_count;
    run_on_disk(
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

void ModelStore::write_chunk(ModelVersionId version_id, size_t offset, Buffer chunk, ProgressCallback on_done) {
  enqueue_operation(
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
        ProgressCallback on_written = pace_completion(chunk.size(), std::move(on_done));
        run_on_disk(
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

void ModelStore::finish_upload(ModelVersionId version_id, std::optional<std::string> vendor_organisation,
                               ProgressCallback on_done) {
  enqueue_operation(std::move(on_done), [=, this](ProgressCallback& on_done) -> Status {
    if (report_if_stored(version_id, on_done)) {
      return {};
    }
    TWINFER_RETURN_IF_ERROR(check_upload_begun(version_id));
    TWINFER_RETURN_IF_ERROR(check_capacity(upload_byte_counts_[version_id]));
    upload_byte_counts_.erase(version_id);
    const std::string name = get_partial_name(version_id);
    ServedModels models;
    for (const auto& [stored_id, model] : catalog_.get_versions()) {
      if (stored_id != version_id) {
        models.push_back(model);
      }
    }
    auto load_and_check = [name, party = party_, limits = limits_, models](ModelDisk& disk) -> Result<LoadedShare> {
      TWINFER_ASSIGN_OR_RETURN(LoadedShare share, load_share(disk, name, party, limits.mode, limits.plan));
      ServedModels with_share = models;
      with_share.push_back(share.model);
      TWINFER_RETURN_IF_ERROR(limits.check_model(with_share));
      return share;
    };
    run_on_disk(std::move(load_and_check),
                [this, name, vendor_organisation, on_done = std::move(on_done)](Result<LoadedShare> share) mutable {
                  const Status status = share.is_ok() ? check_share(*share->model->version, vendor_organisation)
                                                      : mention_retained_versions(share.get_error(), catalog_);
                  if (status.is_ok()) {
                    commit_share(*std::move(share), std::move(on_done));
                    return;
                  }
                  run_on_disk([name](ModelDisk& disk) { return disk.remove_file(name); },
                              [status, on_done = std::move(on_done)](const Status& /*removal*/) mutable {
                                on_done(status.get_error());
                              });
                });
    return {};
  });
}

void ModelStore::commit_share(LoadedShare share, ProgressCallback on_done) {
  const ModelVersionId version_id = share.model->version->id;
  deleted_version_ids_.erase(version_id);
  run_on_disk(
      [version_id](ModelDisk& disk) {
        return disk.commit_file(get_partial_name(version_id), get_share_name(version_id));
      },
      [this, version_id, share = std::move(share), on_done = std::move(on_done)](const Status& status) mutable {
        if (!status.is_ok()) {
          on_done(status.get_error());
          return;
        }
        spdlog::info("stored version {} of {}", version_id.to_hex(), share.model->version->manifest.name);
        share_byte_counts_[version_id] = share.byte_count;
        catalog_.add_version(share.model);
        on_done(make_progress(share.byte_count, true));
      });
}

void ModelStore::read_chunk(ModelVersionId version_id, size_t offset, Callback<void(Result<Buffer>)> on_done) {
  enqueue_operation(std::move(on_done), [=, this](Callback<void(Result<Buffer>)>& on_done) -> Status {
    const auto entry = share_byte_counts_.find(version_id);
    if (entry == share_byte_counts_.end() || offset >= entry->second) {
      return make_error(ErrorCode::kNotFound, "no share of version {} has the offset {}", version_id.to_hex(), offset);
    }
    const size_t byte_count = std::min(entry->second - offset, model::kUploadChunkBytes);
    run_on_disk(
        [version_id, offset, byte_count](ModelDisk& disk) -> Result<Buffer> {
          Buffer chunk(byte_count);
          TWINFER_RETURN_IF_ERROR(disk.read_at(get_share_name(version_id), offset, chunk));
          return chunk;
        },
        [this, version_id, is_last = offset + byte_count == entry->second,
         on_done = pace_completion(byte_count, std::move(on_done))](Result<Buffer> chunk) mutable {
          // The reader discards a corrupt copy, and does not report it.
          if (is_last || !chunk.is_ok()) {
            verify_stored_share(version_id);
          }
          on_done(std::move(chunk));
        });
    return {};
  });
}

bool ModelStore::lacks_version(const std::string& model_name, ModelVersionId version_id) const {
  const model::LifecycleRecord* retirement = catalog_.get_records().find_stored_retirement(model_name, version_id);
  return !share_byte_counts_.contains(version_id) && (retirement == nullptr || !retirement->is_forced);
}

bool ModelStore::is_owner(const std::string& organisation, ModelVersionId version_id) const {
  const auto model = catalog_.find_version(version_id);
  return model != nullptr && catalog_.get_records().find_owner(model->version->manifest.name) == organisation;
}

bool ModelStore::is_activated(const std::string& model_name, ModelVersionId version_id) const {
  const model::VerifiedRecord* activation = catalog_.get_records().find_activation(model_name);
  return activation != nullptr && activation->version_id == version_id;
}

Status ModelStore::check_record_limit(const model::VerifiedRecord& record) const {
  const auto& records = catalog_.get_records().get_records();
  const bool is_retirement = record.kind == model::RecordKind::kRetirement;
  const auto is_affected = [&](const auto& entry) {
    return entry.second->version->manifest.name == record.model_name &&
           (!is_retirement || entry.first == record.version_id);
  };
  const auto is_counted = [&](const auto& entry) {
    return !entry.second.signer.is_revoked && (entry.second.kind == model::RecordKind::kRetirement) == is_retirement;
  };
  if (records.contains(model::get_record_key(record)) || std::ranges::any_of(catalog_.get_versions(), is_affected) ||
      static_cast<size_t>(std::ranges::count_if(records, is_counted)) < limits_.max_record_count) {
    return {};
  }
  return make_error(ErrorCode::kResourceExhausted, "the server holds at most {} lifecycle records",
                    limits_.max_record_count);
}

void ModelStore::apply_record(wire::SignedRecord signed_record, Callback<void(Status)> on_done, RecordSource source) {
  enqueue_operation(std::move(on_done), [=, this](Callback<void(Status)>& on_done) -> Status {
    if (source == RecordSource::kOwnOperator && catalog_.get_records().contains_record(signed_record)) {
      on_done({});
      return {};
    }
    if (source == RecordSource::kRejectedAtOwnOperator) {
      TWINFER_RETURN_IF_ERROR(copy_rejected_record(signed_record));
      flush_changes(std::move(on_done));
      return {};
    }
    TWINFER_ASSIGN_OR_RETURN(const auto record, model::verify_lifecycle_record(signed_record, verifier_));
    if (source == RecordSource::kHospital) {
      TWINFER_RETURN_IF_ERROR(model::verify_record_scope(record, verifier_));
    }
    const bool is_revoked_at_source = source == RecordSource::kRevokedAtOwnOperator;
    if (is_revoked_at_source && !record.signer.is_revoked) {
      on_done({});  // This server has not loaded the revocation yet, so the record would take effect.
      return {};
    }
    const model::RecordSet& records = catalog_.get_records();
    TWINFER_ASSIGN_OR_RETURN(const bool is_newer, records.check_record(record, verifier_, is_revoked_at_source));
    const std::string key = model::get_record_key(record);
    if (!is_newer) {
      unsaved_files_.contains(key) ? flush_changes(std::move(on_done)) : on_done({});
      return {};
    }
    if (source != RecordSource::kOwnOperator) {
      TWINFER_RETURN_IF_ERROR(check_record_limit(record));
    }
    if (record.is_forced && catalog_.find_version(record.version_id) == nullptr) {
      delete_version(record.version_id);  // A partial or corrupt share.
    }
    if (record.kind == model::RecordKind::kRetirement || record.kind == model::RecordKind::kRestriction) {
      adopt_record(record);
      unsaved_files_[key] = signed_record.SerializeAsString();
      update_retention();
      flush_changes(std::move(on_done));
      return {};
    }
    run_on_disk([key, contents = signed_record.SerializeAsString()](
                    ModelDisk& disk) { return replace_file(disk, key, contents); },
                [this, record, on_done = std::move(on_done)](Status status) mutable {
                  if (status.is_ok()) {
                    adopt_record(record);
                  }
                  const bool has_new_owner =
                      status.is_ok() && unsaved_files_.contains(get_owner_file_name(record.model_name));
                  has_new_owner || !discarded_record_keys_.empty() ? flush_changes(std::move(on_done))
                                                                   : on_done(std::move(status));
                });
    return {};
  });
}

void ModelStore::apply_forwarded_record(wire::SignedRecord record, const config::ClusterConfig& cluster) {
  wire::ClusterScope scope;
  if (forwarded_record_count_ >= limits_.max_forwarded_record_count || !scope.ParseFromString(record.scope()) ||
      !config::is_same_cluster(scope, config::create_cluster_scope(cluster))) {
    return;
  }
  ++forwarded_record_count_;
  apply_record(
      std::move(record),
      [this](const Status& status) {
        --forwarded_record_count_;
        if (!status.is_ok()) {
          spdlog::debug("ignoring a hospital's lifecycle record: {}", status.get_error().message);
        }
      },
      RecordSource::kHospital);
}

wire::ModelInventory ModelStore::get_inventory(const std::optional<std::string>& vendor_organisation) const {
  wire::ModelInventory inventory;
  for (const auto& [version_id, model] : catalog_.get_versions()) {
    wire::StoredVersion& version = *inventory.add_versions();
    version.set_version_id(version_id.to_bytes());
    version.set_model_name(model->version->manifest.name);
    version.set_needs_compilation(!model::describe_compilation_advice(model->version->manifest).empty());
    // The vendor may still activate a version whose retirement is unverifiable.
    version.set_is_retired(vendor_organisation ? catalog_.find_retirement(*model->version) != nullptr
                                               : catalog_.get_records().find_stored_retirement(version.model_name(),
                                                                                               version_id) != nullptr);
    if (const auto entry = share_byte_counts_.find(version_id); entry != share_byte_counts_.end()) {
      version.set_share_byte_count(entry->second);
    }
  }
  for (const auto& [key, record] : catalog_.get_records().get_records()) {
    const std::string& owner = record.signer.identity.organisation;
    if (record.kind == model::RecordKind::kRestriction && vendor_organisation.value_or(owner) != owner) {
      continue;
    }
    *(record.signer.is_revoked ? inventory.add_revoked_records() : inventory.add_records()) = record.signed_record;
  }
  if (!vendor_organisation) {
    for (const auto& [signed_record, cause] : catalog_.get_records().get_rejected_records()) {
      const Result<model::LifecycleRecord> record = model::parse_lifecycle_record(signed_record);
      if (!record.is_ok()) {
        continue;
      }
      const bool retires_share = record->kind == model::RecordKind::kRetirement && !record->is_forced &&
                                 catalog_.find_version(record->version_id) != nullptr;
      const bool stops_model = record->kind == model::RecordKind::kActivation &&
                               !catalog_.get_records().check_activation_signer(record->model_name).is_ok();
      if (retires_share || stops_model) {
        *inventory.add_revoked_records() = signed_record;
      }
    }
    model::NameStates names = catalog_.get_records().get_names();
    for (const std::string& name : names.restricted_names) {
      names.owners.try_emplace(name);
    }
    for (const auto& [name, owner] : names.owners) {
      wire::NameState& state = *inventory.add_names();
      state.set_model_name(name);
      state.set_owner(owner);
      state.set_has_restriction(catalog_.get_records().excludes_hospitals(name));
    }
  }
  return inventory;
}

void ModelStore::request_inventory(Callback<void(Result<wire::ModelInventory>)> on_done,
                                   const std::optional<std::string>& vendor_organisation) {
  enqueue_operation(std::move(on_done), [this, vendor_organisation](auto& on_done) {
    on_done(get_inventory(vendor_organisation));
    return Status();
  });
}

}  // namespace twinfer::model_store
