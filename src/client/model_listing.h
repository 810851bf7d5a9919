// The cluster's models as its servers' inventories show them to one vendor.
#pragma once

#include <array>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "model/record_set.h"

namespace twinfer::client {

// Which servers completed an operation.
struct ServerReport {
  std::array<size_t, 2> server_counts{};  // By party.
  std::vector<Error> failures;            // Each names its server.
  size_t retaining_server_count = 0;      // After a retirement: the servers that still hold the share.
  std::optional<wire::PlacementShortage> placement_shortage;  // After an activation.
};

struct VersionStatus {
  std::string model_name;
  bool is_active = false;
  bool is_retired = false;
  bool is_retired_on_any_server = false;  // Also by a former owner, whose records the listing lacks.
  bool needs_compilation = false;
  std::string label_digest;               // Empty if no server reports it.
  std::array<size_t, 2> server_counts{};  // The servers that hold a share, by party.
  std::vector<uint32_t> ready_pair_ids;   // The pairs that hold both shares, unless the version is retired.
};

// The order of a command and those in the servers' command logs.
struct CommandOrder {
  // Whether the command that signed `record` may have started later.
  bool may_be_later(const wire::SignedRecord& record) const;

  // By model::compute_record_digest(): whether the record's command started later.
  std::map<std::string, bool> is_later;
  // Half of the servers have logged since before this command's start, so each later confirmed command is listed.
  bool is_complete = true;
};

// The registers as of the first majority of answers to a command's first listing. The command replaces no later record.
struct Baseline {
  TimePoint start_time;           // Of the command.
  std::set<std::string> records;  // Encoded. In force or revoked.
  // By model name. Each command that starts after those answers has a higher ballot number.
  std::map<std::string, uint64_t> ballot_numbers;
  CommandOrder command_order;  // The answers may already show a later command's records.
};

struct ModelListing {
  Baseline baseline;  // A command that lists again must keep the first.
  ServerReport report;
  bool has_majority = false;  // Otherwise it may lack a confirmed record.
  std::map<ModelVersionId, VersionStatus> versions;
  model::RecordSet records;
  // By the CA key that has authenticated a server: the keys that the server lists for its operator.
  std::map<std::string, std::set<std::string>> endorsed_keys;
  // By model name: the sequence that a new record must exceed.
  std::map<std::string, uint64_t> max_sequences;
  // By record key: the sequence that a renewal must exceed.
  std::map<std::string, uint64_t> max_key_sequences;
};

struct ServerInventory {
  uint32_t pair_id = 0;
  size_t party_index = 0;
  wire::ModelInventory inventory;
  std::string authority_key;  // In a listing: of the CA that has authenticated the server.
  TimePoint inventory_time;   // In a listing: halfway between the request and the response.
};

// `inventories` are the answers of a listing of `server_count` servers, by a command that started at `start_time`.
CommandOrder order_commands(const std::vector<const ServerInventory*>& inventories, size_t server_count,
                            TimePoint start_time);

// `is_majority`: the inventories are those of more than half of the servers.
Baseline create_baseline(const std::vector<const ServerInventory*>& inventories, bool is_majority,
                         TimePoint start_time);

// `inventories` has both servers of each pair in turn. Where servers disagree about a name's owner, the listing shows
// the records of `organisation`.
ModelListing merge_inventories(const std::vector<ServerInventory>& inventories, const std::string& organisation,
                               const identity::SignatureVerifier& verifier);

}  // namespace twinfer::client
