// The lifecycle records in force. Servers, clients and the vendor's commands all derive a model's state from this
// class.
//
// - A name belongs to the organisation to which the cluster file assigns it, or else to that of its last recorded
//   assignment, or else to the signer of its first record.
// - Of the records with one key, the highest sequence wins, in any order of arrival. A forced retirement wins over an
//   unforced one.
// - A record whose certificate is revoked has no effect. It loses against any other, except that a revoked
//   activation or restriction still supersedes earlier ones, which the vendor may have replaced.
// - A name keeps its owner when its records lose their validity. If it had a restriction, it then admits no hospital,
//   unless its former owner had ended that restriction.
// - A name also admits no hospital while its claim announces a later restriction than the set has.
// - A retirement outlasts the transfer of its name. One that no CA verifies any more yields only to an activation.
// - The removal of a CA gives no effect to a record that had none.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "model/lifecycle.h"

namespace twinfer::model {

// A revoked record above this sequence supersedes nothing, since a stolen key could otherwise use up a name's numbers.
inline constexpr uint64_t kMaxRevokedSequence = uint64_t{1} << 62;

// A server records it at a change by an owner that its cluster file assigns. Of those of one operator's servers, the
// highest number applies. The number is at least that change's sequence, up to kMaxRevokedSequence.
struct NameAssignment {
  std::string owner;
  uint64_t number = 0;
};

// What outlasts the validity of the records.
struct NameStates {
  std::map<std::string, std::string> owners;  // By model name.
  std::set<std::string> restricted_names;
  std::map<std::string, NameAssignment> assignments;  // By model name.
  // By model name, from compute_record_digest(): the owner's revoked retirements, and a former owner's restriction to
  // all hospitals. Without their CA, only this distinguishes them from records that had an effect.
  std::map<std::string, std::set<std::string>> ineffective_record_digests;
};

class RecordSet {
 public:
  // Verifies the records of a node's own storage, and passes them to add_stored_records() after `verified_records`.
  // An owner in `names` applies if no record of the name is accepted.
  static RecordSet restore_records(const std::vector<wire::SignedRecord>& records,
                                   const identity::SignatureVerifier& verifier, NameStates names = {},
                                   std::vector<VerifiedRecord> verified_records = {});
  // Replaces no owner.
  void add_names(NameStates names);
  const NameStates& get_names() const { return names_; }
  NameAssignment get_assignment(const std::string& model_name) const;
  // The next verify_records() applies it.
  void set_assignment(const std::string& model_name, NameAssignment assignment) {
    names_.assignments[model_name] = std::move(assignment);
  }
  // Unlike check_record(), it accepts revoked signers. If several organisations signed records of one name, the signer
  // of its first activation owns it.
  void add_stored_records(std::vector<VerifiedRecord> records, const identity::SignatureVerifier& verifier);
  // Adds a record that fails verification or has the wrong owner. Returns false for any other.
  bool add_rejected_record(const wire::SignedRecord& signed_record, const identity::SignatureVerifier& verifier);
  // The set under a changed cluster file, which may also accept a record that the previous one rejected.
  RecordSet verify_records(const identity::SignatureVerifier& verifier) const;

  // kFailedPrecondition if `model_name` belongs to another organisation than `organisation`.
  Status check_owner(const std::string& model_name, const std::string& organisation,
                     const identity::SignatureVerifier& verifier) const;
  // Returns whether `record` is newer than the set's. Fails if its signer does not own the name or, without
  // `accepts_revoked`, is revoked.
  Result<bool> check_record(const VerifiedRecord& record, const identity::SignatureVerifier& verifier,
                            bool accepts_revoked = false) const;
  // Requires that check_record() returned true.
  void put_record(VerifiedRecord record);
  void remove_name(const std::string& model_name);
  void remove_revoked_records();
  // Returns whether it removed any. It removes none if the key has an accepted record or a former owner's retirement.
  bool remove_rejected_record(const std::string& key);

  // The signer of the name's records.
  std::optional<std::string> find_owner(const std::string& model_name) const;
  const std::map<std::string, std::string>& get_owners() const { return names_.owners; }
  // Null unless such a record is in force.
  const VerifiedRecord* find_activation(const std::string& model_name) const;
  const VerifiedRecord* find_restriction(const std::string& model_name) const;
  const VerifiedRecord* find_retirement(const std::string& model_name, ModelVersionId version_id) const;
  // As find_retirement(), or else a retirement that can no longer be verified, unless its version is activated. That
  // one admits no new request, and deletes nothing.
  const LifecycleRecord* find_stored_retirement(const std::string& model_name, ModelVersionId version_id) const;
  // kUnavailable while the name's activation is revoked or unverifiable, since a stolen key may have published its
  // versions.
  Status check_activation_signer(const std::string& model_name) const;
  // kPermissionDenied if the name has a restriction that omits the organisation `hospital_name`, and
  // kUnavailable if is_suspended().
  Status check_access(const std::string& model_name, const std::string& hospital_name) const;
  // Whether the name's restriction is revoked, rejected or lost.
  bool is_suspended(const std::string& model_name) const;
  // Whether the name's claim announces a restriction that the set lacks.
  bool lacks_announced_restriction(const std::string& model_name) const;
  // Whether the name's stored restriction, or its invalidity, excludes any hospital.
  bool excludes_hospitals(const std::string& model_name) const;
  // Whether `record` is in force, byte for byte. Verifies nothing.
  bool contains_record(const wire::SignedRecord& record) const;

  // What a client and a server exchange about a name: its activation, the retirements of the activated version and of
  // `version_id`, the latest few retirements, and the claim of a name that has had a restriction.
  std::vector<const VerifiedRecord*> list_current_records(const std::string& model_name,
                                                          std::optional<ModelVersionId> version_id) const;
  // The stored activations that are revoked or rejected, of names that have none in force.
  std::vector<LifecycleRecord> list_invalid_activations() const;
  // By get_record_key(). Includes records with a revoked signer.
  const std::map<std::string, VerifiedRecord>& get_records() const { return records_; }
  // The stored records that failed verification or have the wrong owner, each with the cause.
  const std::vector<std::pair<wire::SignedRecord, Error>>& get_rejected_records() const { return rejected_records_; }

 private:
  const VerifiedRecord* find_record(const LifecycleRecord& key) const;
  void add_unverifiable_record(const wire::SignedRecord& signed_record, const Error& cause);
  // Adds `signed_record` as a rejected record, if `names` lists it as ineffective. Returns whether it did.
  bool add_ineffective_record(const wire::SignedRecord& signed_record, const Error& cause, const NameStates& names);
  void mark_ineffective(const std::string& model_name, const wire::SignedRecord& signed_record) {
    names_.ineffective_record_digests[model_name].insert(compute_record_digest(signed_record));
  }
  bool is_newer(const VerifiedRecord& record) const;

  std::map<std::string, VerifiedRecord> records_;
  NameStates names_;
  std::vector<std::pair<wire::SignedRecord, Error>> rejected_records_;
  std::map<std::string, VerifiedRecord> previous_owner_retirements_;  // By key. Also in `rejected_records_`.
  // By key: the rejected records that fail verification, or whose signer is revoked.
  std::map<std::string, LifecycleRecord> unverifiable_records_;
  std::set<std::string> previous_owner_unrestricted_names_;
};

}  // namespace twinfer::model
