// Runs a gateway's canaries, and keeps their verdicts in the spool and the metrics. The spool also has the digests of
// their results, so that a pair that changes during a restart of the gateway is found.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>

#include "client/canary_monitor.h"
#include "gateway/spool/spool.h"

namespace twinfer::gateway {

// "mismatch" or "dropped".
const char* get_name(client::CanaryVerdict verdict);

// These two block on the spool. Every gateway of the spool applies a readmission within a few seconds.
Result<std::map<client::PairId, client::PairVerdict>> list_verdicts(Spool& spool);
// Ends the pair's verdict, or else waives the check that a restore requires. kNotFound if it has neither.
Status readmit_pair(Spool& spool, client::PairId pair_id);

// Used on the event loop's thread. The references outlive it.
class CanaryService {
 public:
  CanaryService(EventLoop& loop, Executor& disk_executor, client::Client& client, std::shared_ptr<Spool> spool,
                prometheus::Registry& metrics, double canary_fraction);

  // Blocks until the stored verdicts are in force, and then follows the spool.
  Status start_synchronization();

 private:
  using Documents = std::map<std::string, std::string>;

  void adopt_documents(const Documents& documents);
  void synchronize_verdicts();
  void save_baselines();
  // A restored spool lacks the verdicts since its backup, so each pair must pass a canary once after each restore.
  void adopt_restore_mark(const std::string& restore_mark, const Documents& documents);
  void update_metrics();

  EventLoop& loop_;
  Executor& disk_executor_;
  const std::shared_ptr<Spool> spool_;
  client::CanaryMonitor monitor_;
  std::set<client::PairId> unsaved_pair_ids_;
  Documents saved_baselines_;
  std::string restore_mark_;
  std::set<client::PairId> saved_checked_pair_ids_;
  prometheus::Counter& sent_canaries_;
  prometheus::Family<prometheus::Gauge>& verdict_family_;
  std::set<prometheus::Gauge*> verdict_gauges_;
  Lifetime lifetime_;
};

}  // namespace twinfer::gateway
