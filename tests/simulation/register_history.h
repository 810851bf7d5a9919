// The commands of a simulation and the values that they commit, checked against the register's invariants.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "identity/testing/fake_signature.h"
#include "model/record_set.h"

namespace twinfer::simulation {

// For one model name, without forced retirements. Each command signs with a certificate of its own name.
class RegisterHistory {
 public:
  explicit RegisterHistory(const identity::testing::FakeSignatureVerifier& verifier) : verifier_(verifier) {}

  void record_start(const std::string& command_name) { predecessor_names_[command_name] = listed_names_; }
  // A majority of the servers have answered the command's listing.
  void record_listing(const std::string& command_name) { listed_names_.insert(command_name); }
  void record_request(const std::string& command_name, const wire::VendorRequest& request);
  void record_confirmation(const std::string& command_name) { confirmed_names_.insert(command_name); }
  size_t get_confirmed_count() const { return confirmed_names_.size(); }

  // Each of these returns the first violation, or an empty string.
  std::string find_order_violation() const;
  // Call it after the servers have had time to copy the records.
  std::string find_undone_change(const model::RecordSet& server_records) const;

 private:
  struct Commit {
    std::string command_name;
    std::map<std::string, model::VerifiedRecord> records;  // By key.
    std::set<std::string> revoked_names;                   // At its first delivery.
  };

  std::string find_lost_record() const;
  std::string find_overtaken_change() const;
  std::string find_retired_activation() const;
  std::vector<const model::VerifiedRecord*> list_confirmed_records() const;
  // By key.
  std::map<std::string, model::VerifiedRecord> list_latest_records() const;

  const identity::testing::FakeSignatureVerifier& verifier_;
  std::set<std::string> listed_names_;
  std::set<std::string> confirmed_names_;
  std::map<std::string, std::set<std::string>> predecessor_names_;  // `listed_names_` at a command's start.
  std::map<std::pair<uint64_t, std::string>, Commit> commits_;      // By ballot number and command.
};

}  // namespace twinfer::simulation
