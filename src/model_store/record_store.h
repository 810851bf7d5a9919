// One server's lifecycle records in force, and the owners of names. The catalog shows only what is verified and, except
// for a retirement or a restriction, durable: those take effect even on a full disk.
#pragma once

#include "config/cluster_config.h"
#include "model_store/share_store.h"

namespace twinfer::model_store {

enum class RecordSource { kVendorOrPartner, kOwnOperator, kRevokedAtOwnOperator, kRejectedAtOwnOperator, kHospital };

class RecordStore {
 public:
  RecordStore(EventLoop& loop, DiskQueue& queue, const identity::SignatureVerifier& verifier, ModelCatalog& catalog,
              ShareStore& shares, const ModelStoreLimits& limits)
      : loop_(loop), queue_(queue), verifier_(verifier), catalog_(catalog), shares_(shares), limits_(limits) {}

  // Requires that the loaded shares are in the catalog.
  void add_loaded_records(const std::vector<wire::SignedRecord>& records, model::NameStates names);

  // Verifies the vendor's signature and ownership, makes the record durable and applies it. A superseded record
  // succeeds without effect. Passing a partner's records here keeps a server with an old disk from serving an old
  // version.
  void apply_record(wire::SignedRecord record, Callback<void(Status)> on_done,
                    RecordSource source = RecordSource::kVendorOrPartner);
  // Applies the records of `proposal`, with no other operation in between. Skips a record whose signer this server does
  // not accept, since the command may have adopted it with an older cluster file.
  void commit_records(const wire::Proposal& proposal, Callback<void(Status)> on_done);
  // As apply_record(), for a record from a hospital, which is dropped if the vendor did not sign it for `cluster`, or
  // if too many are queued.
  void apply_forwarded_record(wire::SignedRecord record, const config::ClusterConfig& cluster);
  // Adopts the later assignments in the inventory of a server of the same operator. It must precede the inventory's
  // records.
  void copy_assignments(const wire::ModelInventory& inventory, Callback<void(Status)> on_done);
  // Adopts the owners and the suspensions in the inventory of a server of the same operator.
  void copy_names(const wire::ModelInventory& inventory, Callback<void(Status)> on_done);
  // Applies the verifier's new revocations and owners to the stored records.
  void verify_records();

  bool is_activated(const std::string& model_name, ModelVersionId version_id) const;
  Status check_record_limit(const model::LifecycleRecord& record) const;
  // Adds the records and the names. For a vendor, it omits the restrictions of other organisations.
  void list_records(wire::ModelInventory& inventory, const std::optional<std::string>& vendor_organisation) const;

 private:
  void adopt_records(model::RecordSet records);
  void adopt_record(const model::VerifiedRecord& record);
  // Stores a rejected retirement or activation, which must precede the copy of its share. It affects no version that
  // this server has or that is activated, since another vendor may have won the name on the source.
  Status copy_rejected_record(const wire::SignedRecord& signed_record);
  // Removes the rejected record with `key` from `records`, and its file at the next flush_changes().
  void discard_rejected_record(model::RecordSet& records, const std::string& key);
  // Records the signer of `record` as the name's owner, if the cluster file assigns it. Unless `is_commit`, the record
  // may be a former owner's that an outdated cluster file accepts, so it must be later than a recorded assignment.
  // Returns whether the assignment is new.
  bool record_assignment(const model::VerifiedRecord& record, bool is_commit);
  // Adds each changed owner file to `unsaved_files_`.
  void save_owners();
  // Removes the files of deleted versions and discarded records, and then writes `unsaved_files_`. Runs inside an
  // operation.
  void flush_changes(Callback<void(Status)> on_done);
  void schedule_maintenance();

  EventLoop& loop_;
  DiskQueue& queue_;
  const identity::SignatureVerifier& verifier_;
  ModelCatalog& catalog_;
  ShareStore& shares_;
  const ModelStoreLimits& limits_;

  size_t forwarded_record_count_ = 0;
  std::map<std::string, std::string> saved_owners_;   // By model name. Serialized wire::NameState.
  std::map<std::string, std::string> unsaved_files_;  // By file name.
  std::set<std::string> discarded_record_keys_;       // Their files are still on the disk.
  bool is_maintenance_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace twinfer::model_store
