// The erasures, cancellations, drops, outdated reports and rejection notes, as a set that only grows. See
// journal/tombstones.md.
//
// The spool has it in the table `documents`, and each gateway in its file. Every transaction first applies and stores
// the tombstones that the spool lacks, so no operation sees a row that they cover, and nothing recognises a restore.
#pragma once

#include "gateway/spool/spool_database.h"
#include "gateway/spool/tombstone_file.h"

namespace twinfer::gateway {

using TombstoneBatch = std::vector<wire::Tombstone>;

// Thread-safe. A method that takes no transaction blocks on the database or on the file.
class TombstoneStore {
 public:
  using BatchObserver = std::function<void(Transaction&, size_t batch_index)>;
  using BatchCheck = std::function<Status(Transaction&, size_t batch_index)>;

  explicit TombstoneStore(SpoolDatabase& database) : database_(database) {}

  // Applies every tombstone of the file and of the spool, and merges the two. If the file is missing, it is created
  // with `list_initial_tombstones()`. Precedes concurrent calls. Without this call, only the spool has tombstones.
  // See TombstoneFile for `copy_path`. Without `updates_copy`, it is only read.
  Status open_file(const std::filesystem::path& path,
                   const std::function<Result<TombstoneBatch>()>& list_initial_tombstones,
                   const std::filesystem::path& copy_path = {}, bool updates_copy = true);
  // For a command. Changes nothing if the file cannot be written. Applies and stores each batch in one transaction,
  // which first calls `check_batch`, whose error ends the command, and `observe_batch`. Then waits for the file.
  // After an error, any of the batches may have taken effect.
  Status add_tombstones(std::span<const TombstoneBatch> batches, const BatchObserver& observe_batch = nullptr,
                        const BatchCheck& check_batch = nullptr);
  // For tombstones whose effects the caller applies in the same transaction. They are stored only if that commits.
  // A concurrent transaction cannot number a batch, so it leaves a document for collect_new_tombstones().
  void store_tombstones(Transaction& transaction, std::span<const wire::Tombstone> tombstones);
  // Requires an exclusive transaction.
  void collect_new_tombstones(Transaction& transaction);
  // Those that the spool will have after `transaction`, and that this store may lack.
  TombstoneBatch list_new_tombstones(Transaction& transaction) const;
  // Precedes the confirmation of a correction, of a note, or of their repetition. `new_tombstones` are those of its
  // committed transaction. kUnavailable unless the file has every tombstone of a correction or note.
  Status sync_corrections(std::span<const wire::Tombstone> new_tombstones);
  // Precedes a move of `source`'s rows into this spool. Afterwards each spool has applied the tombstones of both.
  Status merge_with_source(TombstoneStore& source);

  // `kind` is ERASED_IMAGE, LIFTED_IMAGE or CANCELLED_IMAGE. The tombstone overrides the known ones of that image.
  wire::Tombstone create_image_tombstone(wire::Tombstone::Kind kind, const std::string& patient_id,
                                         const std::string& sop_instance_uid) const;
  // Appends that tombstone to `batch`, unless `sop_instance_uid` is empty.
  void append_image_tombstone(wire::Tombstone::Kind kind, const std::string& patient_id,
                              const std::string& sop_instance_uid, TombstoneBatch& batch) const;
  // Whether a report of the image was ever cancelled or dropped. Call it within a transaction. Does not block.
  bool is_image_cancelled(const wire::ImageIdentifiers& image) const;
  // An ineligibility error if the image or its study's wildcard is erased, and not lifted since. Call it within a
  // transaction. Does not block.
  Status check_image(const wire::ImageIdentifiers& image) const;
  // The same for a request's image, or for its input if it has no SOP instance UID.
  Status check_request(const wire::SpooledRequest& request) const;
  // The same for one UID or wildcard.
  Status check_image(const std::string& patient_id, const std::string& sop_instance_uid) const;
  // Accepts an erased image again. kNotFound if it is not refused. Otherwise `log_command` precedes the change.
  Status lift_image(const std::string& patient_id, const std::string& sop_instance_uid,
                    const std::optional<Receipt>& receipt = {}, const std::function<void()>& log_command = nullptr);

  // The next five do not block. Call the first three within a transaction.
  bool is_request_erased(const std::string& id) const {
    return !find_tombstones(wire::Tombstone::ERASED_REQUEST, id).empty();
  }
  bool contains_kind(wire::Tombstone::Kind kind) const;
  TombstoneBatch find_tombstones(wire::Tombstone::Kind kind, const std::string& id_prefix) const;
  const std::string& get_digest_key() const { return digest_key_; }
  // Also those of the other spools of a move.
  std::set<std::string> list_digest_keys() const;

  // See load_file_id() in gateway_registry.h. The setter precedes concurrent calls.
  void set_file_id(std::string file_id) { file_id_ = std::move(file_id); }
  const std::string& get_file_id() const { return file_id_; }

  // Grows with each erasure that this gateway learns of. Does not block.
  uint64_t get_erasure_count() const { return erasure_count_; }

  // For SpoolDatabase. The first step of each exclusive transaction.
  void synchronize_spool(Transaction& transaction);
  // Whether a read must follow that step. Does not block.
  bool has_unstored_tombstones() const;
  // Whether that step would do nothing in a spool with `state`. Does not block.
  bool is_synchronized(const wire::SpoolState& state) const;

 private:
  // The last batch that has been read from the spool.
  struct Cursor {
    uint64_t number = 0;
    uint64_t mark = 0;
    std::optional<uint64_t> state_mark;  // SpoolState::tombstone_mark at that time. Absent before the first read.
  };

  Status read_spool();
  void read_new_batches(Transaction& transaction);
  Status apply_all_tombstones(std::span<const wire::Tombstone> tombstones);
  // See apply_tombstones(). Also adds the images' tombstones that follow from imported ones.
  size_t apply_batch(Transaction& transaction, std::span<const wire::Tombstone> tombstones, bool is_command = false);
  void store_batch(Transaction& transaction, std::span<const wire::Tombstone> tombstones);
  // Makes the next transaction apply and store those that are new, and starts to write them to the file.
  void merge_tombstones(std::span<const wire::Tombstone> tombstones);
  // Waits until the file has `revision`, which is a member.
  Status wait_for_file(const uint64_t& revision);
  // Adds a DIGEST_KEY for each key of `other`.
  void merge_digest_keys(const TombstoneStore& other);
  // Requires `mutex_`. Returns those that are new, and passes them to the file.
  TombstoneBatch insert_tombstones(std::span<const wire::Tombstone> tombstones);
  TombstoneBatch list_tombstones() const;
  // The highest one of that kind, or 0.
  uint64_t find_image_counter(wire::Tombstone::Kind kind, const std::string& patient_id,
                              const std::string& sop_instance_uid) const;

  SpoolDatabase& database_;
  const std::string digest_key_ = database_.get_key().compute_keyed_digest("tombstone digests");
  std::unique_ptr<TombstoneFile> file_;
  std::string file_id_;
  Cursor cursor_;  // Written only in exclusive transactions, under `mutex_`.
  std::atomic<uint64_t> erasure_count_ = 0;

  mutable std::mutex mutex_;
  TombstoneMap tombstones_;
  TombstoneMap unstored_;     // Not yet read from the spool.
  TombstoneMap uncommitted_;  // Of the last exclusive transaction, which may still run or may have failed.
  // The file's revisions that have all of `tombstones_`, and those of corrections and notes.
  uint64_t file_revision_ = 0;
  uint64_t correction_revision_ = 0;
  std::set<std::string> digest_keys_ = {digest_key_};  // Also those that a DIGEST_KEY has for this spool.
};

}  // namespace twinfer::gateway
