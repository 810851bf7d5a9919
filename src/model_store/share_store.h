// One server's model shares: uploads, copies and deletion. The catalog shows only complete and durable shares.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "model_store/disk_queue.h"
#include "model_store/limits.h"
#include "model_store/store_files.h"
#include "publish.pb.h"

namespace twinfer::model_store {

// An upload may come from any source, since the version id authenticates its contents.
class ShareStore {
 public:
  using ProgressCallback = Callback<void(Result<wire::UploadProgress>)>;

  ShareStore(EventLoop& loop, DiskQueue& queue, Party party, ModelCatalog& catalog, const ModelStoreLimits& limits)
      : loop_(loop), queue_(queue), party_(party), catalog_(catalog), limits_(limits) {}

  void add_loaded_share(const LoadedShare& share);
  // Repeats the version's memory check once all plans are built. Requires that plan_next_version() has yet to finish.
  void request_recheck(ModelVersionId version_id) { provisional_ids_.push_front(version_id); }
  // Call it once, after the start's shares are added. Builds their missing plans one at a time, and then verifies them.
  void plan_next_version();
  // Makes the version's missing plan the next one.
  void prioritize_plan(ModelVersionId version_id) { pending_loads_.try_emplace(version_id); }

  // Reports how much of the share file, which has `byte_count` bytes, is already here. Verifies a stored file.
  void begin_upload(const std::string& model_name, ModelVersionId version_id, size_t byte_count, bool is_copy,
                    ProgressCallback on_done);
  void write_chunk(ModelVersionId version_id, size_t offset, Buffer chunk, ProgressCallback on_done);
  // Verifies the share, makes it durable and adds it to the catalog. Discards a share that fails verification, is
  // retired, or has a name that `vendor_organisation` does not own. That is empty for a copy from this operator, which
  // may be of a retained version.
  void finish_upload(ModelVersionId version_id, std::optional<std::string> vendor_organisation,
                     ProgressCallback on_done);

  // Reads and verifies the share file, unless a holder of an earlier result still has the weights. A version whose
  // file is corrupt is not served until it is copied or published again. Waits for a missing plan.
  void load_weights(ModelVersionId version_id, Callback<void(Result<std::shared_ptr<const ServedModel>>)> on_done);
  // Null unless the weights are in memory.
  std::shared_ptr<const ServedModel> find_loaded_model(ModelVersionId version_id) const;
  std::vector<std::shared_ptr<const ServedModel>> list_loaded_models() const;
  // For weights that have changed in memory: the next load reads the file.
  void discard_weights(ModelVersionId version_id) { loaded_models_.erase(version_id); }

  // Up to model::kUploadChunkBytes of a stored share file.
  void read_chunk(ModelVersionId version_id, size_t offset, Callback<void(Result<Buffer>)> on_done);
  // Whether the version has no intact share file, and is either retained or not retired.
  bool lacks_version(const std::string& model_name, ModelVersionId version_id) const;
  // Whether the version is retired without force. Its share then stays, since no server can know that it has no
  // accepted request: a gateway can be down or disconnected for any time.
  bool is_retained(const std::string& model_name, ModelVersionId version_id) const;
  // False for a version that is not stored.
  bool is_owner(const std::string& organisation, ModelVersionId version_id) const;
  // Adds the stored versions.
  void list_versions(wire::ModelInventory& inventory, const std::optional<std::string>& vendor_organisation) const;

  // Deletes each stored version whose retirement is forced.
  void update_retention();
  void delete_version(ModelVersionId version_id);
  // The deleted versions whose files the caller must remove.
  std::set<ModelVersionId> take_deleted_version_ids() { return std::exchange(deleted_version_ids_, {}); }

 private:
  // Delays `on_done` until `byte_count` more bytes of the version are within the transfer rate. An activated version
  // has a rate of its own, since a server that lacks it keeps its pair out of service.
  template <typename T>
  Callback<void(Result<T>)> pace_completion(ModelVersionId version_id, size_t byte_count,
                                            Callback<void(Result<T>)> on_done);
  // Verifies one stored share per second, in the order of the ids above `previous_id`.
  void schedule_scrub(std::optional<ModelVersionId> previous_id = std::nullopt);
  void finish_planning(ModelVersionId version_id, Result<std::shared_ptr<const StoredModel>> model);
  // Deletes a version of `provisional_ids_` if it does not fit beside the others, and then its marker.
  void recheck_version(ModelVersionId version_id);
  StoredModels list_other_versions(ModelVersionId version_id) const;
  bool has_activation(ModelVersionId version_id) const;
  void evict_lru_uploads();
  // The catalog keeps a version whose file fails, since a session may have its weights.
  void verify_stored_share(ModelVersionId version_id);
  // Lets an upload or a copy replace the file.
  void record_file_loss(ModelVersionId version_id, const Error& error);
  // Offers the file again once a read verifies it. Stops if it is corrupt, replaced or deleted.
  void schedule_reread(ModelVersionId version_id, size_t byte_count, Duration delay);
  void commit_share(LoadedShare share, ProgressCallback on_done);
  // With `is_copy`, a retained version passes.
  Status check_not_retired(const std::string& model_name, ModelVersionId version_id, bool is_copy) const;
  Status check_share(const model::ModelVersion& version, const std::optional<std::string>& vendor_organisation) const;
  Status check_capacity(size_t byte_count) const;
  Status check_upload_begun(ModelVersionId version_id) const;
  bool report_if_stored(ModelVersionId version_id, ProgressCallback& on_done) const;

  EventLoop& loop_;
  DiskQueue& queue_;
  Party party_;
  ModelCatalog& catalog_;
  const ModelStoreLimits& limits_;

  std::map<ModelVersionId, size_t> share_byte_counts_;
  std::map<ModelVersionId, std::weak_ptr<const ServedModel>> loaded_models_;
  std::map<ModelVersionId, std::vector<Task>> pending_loads_;  // They wait for a plan.
  std::vector<Task> pending_uploads_;                    // They wait for all plans, whose sizes the memory check needs.
  std::deque<ModelVersionId> provisional_ids_;           // Active versions do not wait. The last stored one is first.
  std::map<ModelVersionId, size_t> upload_byte_counts_;  // Announced by begin_upload().
  std::map<ModelVersionId, TimePoint> upload_activity_times_;
  std::set<ModelVersionId> deleted_version_ids_;  // Their files are still on the disk.
  TimePoint transfer_end_time_;
  TimePoint activated_transfer_end_time_;
  Lifetime lifetime_;
};

}  // namespace twinfer::model_store
