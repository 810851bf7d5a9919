#include "gateway/dispatcher.h"

#include <spdlog/spdlog.h>

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCheckInterval = 250ms;
// The deadline of one submission to the client, within which the client retries on other pairs by itself.
constexpr Duration kMaxSubmissionDeadline = 30s;
constexpr Duration kMeanRetryDelay = 500ms;
// A server that is still copying a version also reports it as unknown, so such an error is retried for some seconds.
constexpr uint32_t kMaxPermanentErrorCount = 10;

bool is_transient_error(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kResourceExhausted ||
         code == ErrorCode::kDeadlineExceeded || code == ErrorCode::kIoFailure;
}

Error make_timeout_error(const RequestRecord& record, std::string_view cause) {
  return make_error(ErrorCode::kDeadlineExceeded, "no result within {:g} s: {}", to_seconds(record.timeout), cause);
}

}  // namespace

Dispatcher::Dispatcher(EventLoop& loop, Executor& disk_executor, RandomSource& random, client::Client& client,
                       std::shared_ptr<Spool> spool, Callbacks callbacks)
    : loop_(loop),
      disk_executor_(disk_executor),
      random_(random),
      client_(client),
      spool_(std::move(spool)),
      callbacks_(std::move(callbacks)) {
  run_periodic_checks();
}

void Dispatcher::add_request(RequestRecord record) {
  const uint64_t index = next_job_index_++;
  const Priority priority = record.priority;
  const TimePoint expiry_time = loop_.get_time() + record.timeout;
  queue_expiries_.emplace(expiry_time, priority, index);
  queues_[size_t(priority)].emplace(index, Job{std::move(record), expiry_time});
  start_queued_jobs();
}

bool Dispatcher::is_drained() const {
  return queues_[size_t(Priority::kLive)].empty() && running_counts_ == std::array<size_t, 2>{} &&
         unsaved_outcomes_.empty() && !is_saving_;
}

void Dispatcher::run_periodic_checks() {
  while (!queue_expiries_.empty() && std::get<TimePoint>(*queue_expiries_.begin()) <= loop_.get_time()) {
    const auto [expiry_time, priority, index] = queue_expiries_.extract(queue_expiries_.begin()).value();
    const Job job = std::move(queues_[size_t(priority)].extract(index).mapped());
    add_outcome(job.record, make_timeout_error(job.record, "earlier requests were still waiting for the pairs"));
  }
  start_queued_jobs();
  save_outcomes();
  loop_.post_after(kCheckInterval, lifetime_.bind_callback([this] { run_periodic_checks(); }));
}

void Dispatcher::start_queued_jobs() {
  const size_t pair_count = std::clamp<size_t>(client_.get_pair_pool().get_fleet_size(), 1, kMaxPairCount);
  for (const Priority priority : {Priority::kLive, Priority::kBackfill}) {
    auto& queue = queues_[size_t(priority)];
    size_t& running_count = running_counts_[size_t(priority)];
    while (!queue.empty() && running_count < kRunningCountPerPair[size_t(priority)] * pair_count) {
      auto entry = queue.extract(queue.begin());
      queue_expiries_.erase({entry.mapped().expiry_time, priority, entry.key()});
      ++running_count;
      load_input(std::move(entry.mapped()));
    }
    if (!queue.empty() || is_draining_) {
      return;
    }
  }
}

void Dispatcher::load_input(Job job) {
  run_in_background(
      disk_executor_, uint64_t(job.record.priority), loop_,
      [spool = spool_, record = job.record] { return spool->read_input(record); },
      lifetime_.bind_callback([this, job](Result<RingArray> input) {
        if (input.is_ok()) {
          submit_job(job, *std::move(input));
        } else {
          retry_or_fail_job(job, input.get_error());
        }
      }));
}

void Dispatcher::submit_job(Job job, RingArray input) {
  const bool is_live = job.record.priority == Priority::kLive;
  client::Request request = {
      .version = job.record.version,
      .input = std::move(input),
      .deadline = std::clamp<Duration>(job.expiry_time - loop_.get_time(), 100ms, kMaxSubmissionDeadline),
      .priority_class = is_live ? wire::PRIORITY_CLASS_ROUTINE : wire::PRIORITY_CLASS_BACKGROUND,
      .id = job.record.id};
  client_.submit_request(std::move(request),
                         lifetime_.bind_callback([this, job = std::move(job)](const client::Response& response) {
                           if (response.result.is_ok()) {
                             finish_job(job, response.result->logits_fixed_point);
                           } else {
                             retry_or_fail_job(job, response.result.get_error());
                           }
                         }));
}

void Dispatcher::retry_or_fail_job(Job job, const Error& error) {
  const Duration delay = from_seconds(to_seconds(kMeanRetryDelay) * (0.5 + random_.generate_fraction()));
  if (!is_transient_error(error.code) && ++job.permanent_error_count >= kMaxPermanentErrorCount) {
    finish_job(std::move(job), error);
  } else if (loop_.get_time() + delay >= job.expiry_time) {
    const Error timeout_error = make_timeout_error(job.record, error.message);
    finish_job(std::move(job), timeout_error);
  } else {
    loop_.post_after(delay, lifetime_.bind_callback([this, job = std::move(job)] { load_input(job); }));
  }
}

void Dispatcher::finish_job(Job job, Result<std::vector<int64_t>> outcome) {
  --running_counts_[size_t(job.record.priority)];
  add_outcome(std::move(job.record), std::move(outcome));
  if (spool_status_.is_ok()) {  // Otherwise the periodic check retries.
    save_outcomes();
  }
  start_queued_jobs();
}

void Dispatcher::add_outcome(RequestRecord record, Result<std::vector<int64_t>> outcome) {
  record.end_time = callbacks_.get_wall_time();
  record.state = outcome.is_ok() ? RequestState::kSucceeded : RequestState::kFailed;
  if (outcome.is_ok()) {
    record.logits_fixed_point = *std::move(outcome);
  } else {
    record.error = outcome.get_error();
    spdlog::warn("request {} failed: {}", record.id.to_hex(), record.error.message);
  }
  unsaved_outcomes_.push_back(std::move(record));
}

void Dispatcher::save_outcomes() {
  if (is_saving_ || unsaved_outcomes_.empty()) {
    return;
  }
  is_saving_ = true;
  const auto records = std::make_shared<const std::vector<RequestRecord>>(std::exchange(unsaved_outcomes_, {}));
  run_in_background(
      disk_executor_, 0, loop_, [spool = spool_, records] { return spool->end_requests(*records); },
      lifetime_.bind_callback([this, records](const Status& status) {
        is_saving_ = false;
        if (!status.is_ok() && spool_status_.is_ok()) {
          spdlog::error("cannot store results in the spool, retrying: {}", status.get_error().message);
        }
        spool_status_ = status;
        if (status.is_ok()) {
          callbacks_.on_ended(*records);
          save_outcomes();
        } else {
          unsaved_outcomes_.insert(unsaved_outcomes_.begin(), records->begin(), records->end());
        }
      }));
}

}  // namespace twinfer::gateway
