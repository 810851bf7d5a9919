// The lifecycle records that the vendor's commands on this machine have had confirmed, in the directory
// CLUSTER_FILE.records. They outlast a restore of all servers. Each has its own file, so commands need no lock.
#pragma once

#include <filesystem>
#include <map>

#include "identity/signature.h"
#include "model/record_set.h"

namespace twinfer::cli {

class ConfirmedRecords {
 public:
  // Reads the records of `organisation` for the cluster `scope`. Call it before the servers are asked, so that their
  // answers are later than each record's confirmation.
  ConfirmedRecords(const std::filesystem::path& cluster_path, const std::string& organisation,
                   const wire::ClusterScope& scope);

  Status save_record(const wire::SignedRecord& signed_record) const;
  // By model name: the valid records that `records_in_force` lacks, unless their name has another owner. Deletes the
  // superseded records. A second call returns none.
  std::map<std::string, std::vector<model::LifecycleRecord>> find_lost_records(
      const model::RecordSet& records_in_force, const identity::SignatureVerifier& verifier);

 private:
  struct Entry {
    std::filesystem::path path;
    wire::SignedRecord signed_record;
    model::LifecycleRecord record;
  };

  const std::string organisation_;
  const std::filesystem::path directory_;
  std::vector<Entry> entries_;
};

}  // namespace twinfer::cli
