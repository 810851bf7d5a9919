// Sends the spool's usage counters to the servers. The timer is fixed, since the duration of a commit may depend on its
// result.
#pragma once

#include "client/client.h"
#include "gateway/spool/spool.h"

namespace twinfer::gateway {

// Used on the event loop's thread. The references outlive it.
class UsageReporter {
 public:
  static constexpr Duration kReportInterval = std::chrono::milliseconds(500);

  UsageReporter(EventLoop& loop, Executor& disk_executor, client::Client& client, std::shared_ptr<Spool> spool,
                const std::string& hospital_name);

  // For a drained gateway. Returns true once the next report is stored on the servers, or has failed.
  bool finish_reporting();

 private:
  enum class State { kReporting, kDraining, kFinished };

  void schedule_report();
  void report_counters();

  EventLoop& loop_;
  Executor& disk_executor_;
  client::Client& client_;
  const std::shared_ptr<Spool> spool_;
  State state_ = State::kReporting;
  Lifetime lifetime_;
};

}  // namespace twinfer::gateway
