#include "gateway/evaluation/usage_reporter.h"

#include "gateway/spool/usage_counts.h"

namespace twinfer::gateway {

UsageReporter::UsageReporter(EventLoop& loop, Executor& disk_executor, client::Client& client,
                             std::shared_ptr<Spool> spool, const std::string& hospital_name)
    : loop_(loop), disk_executor_(disk_executor), client_(client), spool_(std::move(spool)) {
  client_.get_fleet_reporter().set_hospital_name(hospital_name);
  schedule_report();
}

bool UsageReporter::finish_reporting() {
  if (state_ == State::kReporting) {
    // The counters stay in the spool, and the next gateway to reach a server reports them.
    state_ = client_.get_pair_pool().list_reachable_servers().empty() ? State::kFinished : State::kDraining;
  }
  return state_ == State::kFinished;
}

void UsageReporter::schedule_report() {
  loop_.post_after(kReportInterval - loop_.get_time().time_since_epoch() % kReportInterval,
                   lifetime_.bind_callback([this] { report_counters(); }));
}

void UsageReporter::report_counters() {
  run_in_background(
      disk_executor_, 0, loop_,
      [spool = spool_] { return read_usage_counters(spool->get_database(), usage::get_current_day()); },
      lifetime_.bind_callback(
          [this, is_last = state_ != State::kReporting](const Result<std::vector<wire::StoredUsageCounter>>& counters) {
            if (counters.is_ok()) {  // A failure shows in the spool's health.
              client_.get_fleet_reporter().report_stored_counters(*counters);
            }
            if (is_last) {
              client_.get_fleet_reporter().flush_usage(
                  lifetime_.bind_callback([this](const Status& /*status*/) { state_ = State::kFinished; }));
            } else {
              schedule_report();
            }
          }));
}

}  // namespace twinfer::gateway
