#include "model_store/share_store.h"

#include <spdlog/spdlog.h>

#include "model/model_file.h"
#include "model/result_policy.h"

namespace twinfer::model_store {
namespace {

// Well below the timeout of a server that copies a share.
constexpr Duration kMaxChunkDelay = std::chrono::milliseconds(500);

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

template <typename T>
Callback<void(Result<T>)> ShareStore::pace_completion(size_t byte_count, Callback<void(Result<T>)> on_done) {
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
  deleted_version_ids_.insert(version_id);
  catalog_.remove_version(version_id);
}

void ShareStore::verify_stored_share(ModelVersionId version_id) {
  queue_.enqueue_operation(
      [](const Status& /*status*/) {},
      [this, version_id](auto& /*on_done*/) {
        if (share_byte_counts_.contains(version_id)) {
          queue_.run_on_disk(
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

void ShareStore::reload_version(ModelVersionId version_id) {
  queue_.enqueue_operation([](const Status& /*status*/) {},
                           [this, version_id, corrupt = catalog_.find_version(version_id)](auto& /*on_done*/) {
                             if (corrupt == nullptr || corrupt != catalog_.find_version(version_id)) {
                               return Status();
                             }
                             queue_.run_on_disk(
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
  size_t total_byte_count = byte_count;
  for (const auto& [stored_id, stored_byte_count] : share_byte_counts_) {
    total_byte_count += stored_byte_count;
  }
  if (share_byte_counts_.size() >= limits_.max_version_count || total_byte_count > limits_.max_share_bytes) {
    return append_retention_hint(
        make_error(ErrorCode::kResourceExhausted, "the server holds at most {} versions and {} bytes; retire a version",
                   limits_.max_version_count, limits_.max_share_bytes),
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

void ShareStore::evict_lru_upload() {
  upload_byte_counts_.erase(std::ranges::min_element(
      upload_byte_counts_, {}, [this](const auto& entry) { return upload_activity_times_.at(entry.first); }));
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
    if (!upload_byte_counts_.contains(version_id) && upload_byte_counts_.size() >= limits_.max_partial_upload_count) {
      evict_lru_upload();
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
        ProgressCallback on_written = pace_completion(chunk.size(), std::move(on_done));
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
  deleted_version_ids_.erase(version_id);
  queue_.run_on_disk(
      [version_id](ModelDisk& disk) {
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

bool ShareStore::lacks_version(const std::string& model_name, ModelVersionId version_id) const {
  const model::LifecycleRecord* retirement = catalog_.get_records().find_stored_retirement(model_name, version_id);
  return !share_byte_counts_.contains(version_id) && (retirement == nullptr || !retirement->is_forced);
}

bool ShareStore::is_owner(const std::string& organisation, ModelVersionId version_id) const {
  const auto model = catalog_.find_version(version_id);
  return model != nullptr && catalog_.get_records().find_owner(model->version->manifest.name) == organisation;
}

void ShareStore::list_versions(wire::ModelInventory& inventory, bool is_for_vendor) const {
  for (const auto& [version_id, model] : catalog_.get_versions()) {
    wire::StoredVersion& version = *inventory.add_versions();
    version.set_version_id(version_id.to_bytes());
    version.set_model_name(model->version->manifest.name);
    version.set_needs_compilation(!model::describe_compilation_advice(model->version->manifest).empty());
    // The vendor may still activate a version whose retirement is unverifiable.
    version.set_is_retired(
        is_for_vendor ? catalog_.find_retirement(*model->version) != nullptr
                      : catalog_.get_records().find_stored_retirement(version.model_name(), version_id) != nullptr);
    if (const auto entry = share_byte_counts_.find(version_id); entry != share_byte_counts_.end()) {
      version.set_share_byte_count(entry->second);
    }
  }
}

}  // namespace twinfer::model_store
