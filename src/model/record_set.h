// The lifecycle records in force. Servers, clients and the vendor's commands all derive a model's state from this
// class.
//
// - A name belongs to the organisation to which the cluster file assigns it, or else to the signer of its first record.
// - Of the records with one key, the highest sequence wins, in any order of arrival. A forced retirement wins over an
//   unforced one.
// - A record whose certificate is revoked has no effect and loses against any other, but keeps the name for its owner.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "model/lifecycle.h"

namespace twinfer::model {

class RecordSet {
 public:
  // Verifies the records of a node's own storage, and passes them to add_stored_records().
  static RecordSet restore_records(const std::vector<wire::SignedRecord>& records,
                                   const identity::SignatureVerifier& verifier);
  // Unlike check_record(), it accepts revoked signers. If several organisations signed records of one name, the signer
  // of its first activation owns it.
  void add_stored_records(std::vector<VerifiedRecord> records, const identity::SignatureVerifier& verifier);
  // The set under a changed cluster file, which may also accept a record that the previous one rejected.
  RecordSet verify_records(const identity::SignatureVerifier& verifier) const;

  // kFailedPrecondition if `model_name` belongs to another organisation than `organisation`.
  Status check_owner(const std::string& model_name, const std::string& organisation,
                     const identity::SignatureVerifier& verifier) const;
  // Returns whether `record` is newer than the set's. Fails if its signer is revoked or does not own the name.
  Result<bool> check_record(const VerifiedRecord& record, const identity::SignatureVerifier& verifier) const;
  // Requires that check_record() returned true.
  void put_record(VerifiedRecord record);
  void remove_name(const std::string& model_name);

  // The signer of the name's records.
  std::optional<std::string> find_owner(const std::string& model_name) const;
  const std::map<std::string, std::string>& get_owners() const { return owners_; }
  // Null unless such a record is in force.
  const VerifiedRecord* find_activation(const std::string& model_name) const;
  const VerifiedRecord* find_restriction(const std::string& model_name) const;
  const VerifiedRecord* find_retirement(const std::string& model_name, ModelVersionId version_id) const;
  // kPermissionDenied if the name has a restriction that omits the organisation `hospital_name`. A restriction whose
  // signature is revoked or no longer verifies admits no hospital.
  Status check_access(const std::string& model_name, const std::string& hospital_name) const;
  // Whether `record` is in force, byte for byte. Verifies nothing.
  bool contains_record(const wire::SignedRecord& record) const;

  // What a client and a server exchange about a name: its activation, the retirements of the activated version and of
  // `version_id`, and the latest few retirements.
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
  bool is_newer(const VerifiedRecord& record) const;

  std::map<std::string, VerifiedRecord> records_;
  std::map<std::string, std::string> owners_;  // By model name.
  std::vector<std::pair<wire::SignedRecord, Error>> rejected_records_;
  std::set<std::string> unverified_restriction_names_;
};

}  // namespace twinfer::model
