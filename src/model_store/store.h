// One server's durable model shares and lifecycle records. The catalog shows only what is verified and, except
// for a retirement or a restriction, durable: those take effect even on a full disk.
#pragma once

#include <cmath>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "config/cluster_config.h"
#include "identity/signature.h"
#include "model/lifecycle.h"
#include "model_store/catalog.h"
#include "model_store/store_files.h"
#include "publish.pb.h"

namespace twinfer::model_store {

enum class RecordSource { kVendorOrPartner, kOwnOperator, kRevokedAtOwnOperator, kRejectedAtOwnOperator, kHospital };

struct ModelStoreLimits {
  size_t max_version_count = 32;
  // Of all share files. A prepared version takes a small multiple of its file's size in memory.
  size_t max_share_bytes = size_t{2} << 30;
  size_t max_partial_upload_count = 4;
  // Of retirements, and separately of other records. It does not apply to the records of a stored version.
  size_t max_record_count = 4096;
  size_t max_queued_operation_count = 8192;
  size_t max_forwarded_record_count = 32;  // Queued, of all hospitals.
  protocol::Mode mode = protocol::Mode::kDealer;
  PlanLimits plan;
  ModelCheck check_model = [](const ServedModels& /*models*/) { return Status(); };
  // The present limit for all chunks that are written or read. Called on the event loop.
  std::function<double()> get_transfer_bytes_per_s = [] { return HUGE_VAL; };
};

// Used on the server's event loop. Operations run one at a time, in the order of the calls. Each calls `on_done` once,
// never inside the call, unless the store is destroyed first. An upload may come from any source, since the version id
// authenticates its contents.
class ModelStore {
 public:
  using ProgressCallback = Callback<void(Result<wire::UploadProgress>)>;

  // Starts to load `disk` into `catalog`. Tasks on `executor` block on the disk, so it should not be the pool that
  // evaluates scans. The references must outlive the store.
  ModelStore(EventLoop& loop, Executor& executor, std::shared_ptr<ModelDisk> disk,
             const identity::SignatureVerifier& verifier, Party party, ModelCatalog& catalog,
             ModelStoreLimits limits = {});

  // Reports how much of the share file, which has `byte_count` bytes, is already here. Verifies a stored file.
  void begin_upload(const std::string& model_name, ModelVersionId version_id, size_t byte_count, bool is_copy,
                    ProgressCallback on_done);
  void write_chunk(ModelVersionId version_id, size_t offset, Buffer chunk, ProgressCallback on_done);
  // Verifies the share, makes it durable and adds it to the catalog. Discards a share that fails verification, is
  // retired, or has a name that `vendor_organisation` does not own. That is empty for a copy from this operator, which
  // may be of a retained version.
  void finish_upload(ModelVersionId version_id, std::optional<std::string> vendor_organisation,
                     ProgressCallback on_done);

  // Replaces a version whose memory may be corrupt by the contents of its file. If that fails too, the version is not
  // served until it is copied or published again.
  void reload_version(ModelVersionId version_id);

  // Up to model::kUploadChunkBytes of a stored share file.
  void read_chunk(ModelVersionId version_id, size_t offset, Callback<void(Result<Buffer>)> on_done);
  // Whether the version has no intact share file, and is either retained or not retired.
  bool lacks_version(const std::string& model_name, ModelVersionId version_id) const;
  // Whether the version is retired without force. Its share then stays, since no server can know that it has no
  // accepted request: a gateway can be down or disconnected for any time.
  bool is_retained(const std::string& model_name, ModelVersionId version_id) const;
  // False for a version that is not stored.
  bool is_owner(const std::string& organisation, ModelVersionId version_id) const;
  bool is_activated(const std::string& model_name, ModelVersionId version_id) const;

  // Verifies the vendor's signature and ownership, makes the record durable and applies it. A superseded record
  // succeeds without effect. Passing a partner's records here keeps a server with an old disk from serving an old
  // version.
  void apply_record(wire::SignedRecord record, Callback<void(Status)> on_done,
                    RecordSource source = RecordSource::kVendorOrPartner);
  // The same for a record from a hospital, which is dropped if the vendor did not sign it for `cluster`, or if too many
  // are queued.
  void apply_forwarded_record(wire::SignedRecord record, const config::ClusterConfig& cluster);
  // Adopts the owners and the suspensions in the inventory of a server of the same operator.
  void copy_names(const wire::ModelInventory& inventory, Callback<void(Status)> on_done);
  void set_catching_up(bool is_catching_up) { catalog_.set_catching_up(is_catching_up); }
  // Applies the verifier's new revocations and owners to the stored records.
  void verify_records();

  // The current state, and the state after all earlier operations.
  // For a vendor, they omit the restrictions of other organisations.
  wire::ModelInventory get_inventory(const std::optional<std::string>& vendor_organisation = {}) const;
  void request_inventory(Callback<void(Result<wire::ModelInventory>)> on_done,
                         const std::optional<std::string>& vendor_organisation = {});

 private:
  // `start(on_done)` either returns an error, or calls `on_done` itself or through run_on_disk().
  template <typename Completion, typename Start>
  void enqueue_operation(Completion on_done, Start start);
  template <typename Work, typename Completion>
  void run_on_disk(Work work, Completion on_done);
  // Delays `on_done` until `byte_count` more bytes are within the transfer rate.
  template <typename T>
  Callback<void(Result<T>)> pace_completion(size_t byte_count, Callback<void(Result<T>)> on_done);
  void start_next_operation();

  void load_contents();
  void adopt_contents(StoreContents contents);
  void adopt_records(model::RecordSet records);
  void adopt_record(model::VerifiedRecord record);
  // Stores a rejected retirement or activation, which must precede the copy of its share. It affects no version that
  // this server has or that is activated, since another vendor may have won the name on the source.
  Status copy_rejected_record(const wire::SignedRecord& signed_record);
  // Removes the rejected record with `key` from `records`, and its file at the next flush_changes().
  void discard_rejected_record(model::RecordSet& records, const std::string& key);
  // Adds each changed owner to `unsaved_files_`.
  void save_owners();
  Status check_record_limit(const model::VerifiedRecord& record) const;
  // Deletes each stored version whose retirement is forced.
  void update_retention();
  void evict_idlest_upload();
  void delete_version(ModelVersionId version_id);
  // If the version's share file is lost or corrupt, lets an upload or a copy replace it. The catalog keeps the version.
  void verify_stored_share(ModelVersionId version_id);
  // Removes the files of deleted versions and discarded records, and then writes `unsaved_files_`. Runs inside an
  // operation.
  void flush_changes(Callback<void(Status)> on_done);
  void schedule_maintenance();
  void commit_share(LoadedShare share, ProgressCallback on_done);
  // With `is_copy`, a retained version passes.
  Status check_not_retired(const std::string& model_name, ModelVersionId version_id, bool is_copy) const;
  Status check_share(const model::ModelVersion& version, const std::optional<std::string>& vendor_organisation) const;
  Status check_capacity(size_t byte_count) const;
  Status check_upload_begun(ModelVersionId version_id) const;
  bool report_if_stored(ModelVersionId version_id, ProgressCallback& on_done) const;

  EventLoop& loop_;
  Executor& executor_;
  std::shared_ptr<ModelDisk> disk_;
  const identity::SignatureVerifier& verifier_;
  Party party_;
  ModelCatalog& catalog_;
  ModelStoreLimits limits_;

  bool is_loaded_ = false;
  bool is_disk_busy_ = false;
  std::deque<Task> operations_;
  std::map<ModelVersionId, size_t> share_byte_counts_;
  std::map<ModelVersionId, size_t> upload_byte_counts_;  // Announced by begin_upload().
  size_t forwarded_record_count_ = 0;
  std::map<ModelVersionId, TimePoint> upload_activity_times_;
  std::map<std::string, std::string> saved_owners_;   // By model name.
  std::set<ModelVersionId> deleted_version_ids_;      // Their files are still on the disk.
  std::map<std::string, std::string> unsaved_files_;  // By file name.
  std::set<std::string> discarded_record_keys_;       // Their files are still on the disk.
  bool is_maintenance_scheduled_ = false;
  TimePoint transfer_end_time_;
  Lifetime lifetime_;
};

}  // namespace twinfer::model_store
