// Runs a gateway's canaries, and keeps their verdicts in the spool and the metrics. The spool also has the digests of
// their results, so that a pair that changes during a restart of the gateway is found. Files outside the spool have
// copies of the verdicts, so that no restore of the spool ends one.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>

#include "client/canary_monitor.h"
#include "gateway/spool/spool.h"

namespace twinfer::gateway {

// "mismatch" or "dropped".
const char* get_name(client::CanaryVerdict verdict);

// Whether the document `value` is a verdict and `other_value` a readmission. If two spools are merged, nothing shows
// which came first, so the verdict must stay.
bool overrides_readmission(const std::string& value, const std::string& other_value);

// These two block on the spool. Every gateway of the spool applies a readmission within a few seconds.
Result<std::map<client::PairId, client::PairVerdict>> list_verdicts(Spool& spool);
// Ends the pair's verdict, or else waives the check that a restore requires of each of `listed_pair_ids`. kNotFound if
// it has neither.
Status readmit_pair(Spool& spool, client::PairId pair_id, const std::set<client::PairId>& listed_pair_ids);

// The copies beside `tombstone_file` and, unless it is empty, in `cache_directory`.
std::vector<std::filesystem::path> list_verdict_copy_files(const std::filesystem::path& tombstone_file,
                                                           const std::filesystem::path& cache_directory);

// Used on the event loop's thread. The references outlive it.
class CanaryService {
 public:
  CanaryService(EventLoop& loop, Executor& disk_executor, client::Client& client, std::shared_ptr<Spool> spool,
                prometheus::Registry& metrics, double canary_fraction,
                const std::vector<std::filesystem::path>& copy_files);

  // Blocks until the stored verdicts are in force, and then follows the spool.
  Status start_synchronization();
  Status check_comparison(client::PairId pair_id) const { return monitor_.check_comparison(pair_id); }

 private:
  using Documents = std::map<std::string, std::string>;

  struct VerdictCopy {
    std::filesystem::path file;
    std::string saved_contents;
    bool is_saving = false;
    bool has_failed = false;  // As last logged.
  };

  void adopt_verdict_copy(VerdictCopy& copy, const Documents& documents);
  void save_verdict_copies();
  void save_verdict_copy(VerdictCopy& copy, const std::string& contents);
  void adopt_documents(const Documents& documents);
  void synchronize_verdicts();
  void save_baselines();
  // A restored spool lacks the verdicts since its backup, so each pair must pass a canary once after each restore.
  void adopt_restore_mark(const RestoreMark& restore_mark, const Documents& documents);
  void update_metrics();

  EventLoop& loop_;
  Executor& disk_executor_;
  const std::shared_ptr<Spool> spool_;
  client::CanaryMonitor monitor_;
  std::set<client::PairId> unsaved_pair_ids_;
  Documents saved_baselines_;
  // As last read. A verdict ends only by a readmission that raises its pair's count.
  std::map<client::PairId, uint64_t> readmission_counts_;
  std::vector<VerdictCopy> copies_;
  RestoreMark restore_mark_;
  std::set<client::PairId> saved_checked_pair_ids_;
  prometheus::Counter& sent_canaries_;
  prometheus::Family<prometheus::Gauge>& verdict_family_;
  std::set<prometheus::Gauge*> verdict_gauges_;
  Lifetime lifetime_;
};

}  // namespace twinfer::gateway
