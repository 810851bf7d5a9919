#include "gateway/delivery/report_sender.h"

#include <spdlog/spdlog.h>

#include "gateway/delivery/hl7_client.h"
#include "gateway/delivery/image_verifier.h"
#include "gateway/intake/telemetry.h"
#include "gateway/rendering/instance_header.h"

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;

// An association is released after this time without a report.
constexpr Duration kIdleTimeout = 250ms;
// A further association is opened once all have been busy for this time, which is a few times a prompt C-STORE.
constexpr Duration kGrowthDelay = 40ms;
constexpr Duration kGrowthRetryDelay = 2s;
// See Destination::adds_connections_only_on_stall.
constexpr Duration kStallDelay = 1s;
constexpr Duration kQueryRetryDelay = 2s;
constexpr Duration kMinOutageDelay = 500ms;
constexpr Duration kMaxOutageDelay = 15s;
// First attempts may occupy most associations, and retries only a few.
constexpr std::chrono::seconds kFirstResponseTimeout = 10s;
constexpr std::chrono::seconds kRetryResponseTimeout = 30s;

TimePoint get_time() { return std::chrono::steady_clock::now(); }

std::chrono::seconds get_response_timeout(const LeasedReport& report) {
  return report.is_retry ? kRetryResponseTimeout : kFirstResponseTimeout;
}

std::unique_ptr<DestinationClient> create_destination_client(DeliveryContext& context, const Destination& destination) {
  return destination.kind == DestinationKind::kHl7Messages ? create_hl7_client(context, destination)
                                                           : create_instance_client(context, destination);
}

}  // namespace

ReportSender::ReportSender(DeliveryContext& context, const Destination& destination, prometheus::Registry& metrics)
    : destination_(destination),
      max_association_count_(destination.max_connection_count),
      unverified_alert_delay_(context.config.source_pacs.value().unverified_alert_delay),
      verifier_(context.verifier),
      queue_(context.queue),
      statistics_(context.statistics),
      report_seconds_(prometheus::BuildHistogram()
                          .Name("twinfer_gateway_report_seconds")
                          .Help("From acceptance to the report's delivery")
                          .Register(metrics)),
      attempts_(prometheus::BuildCounter()
                    .Name("twinfer_gateway_destination_attempts_total")
                    .Help("Attempts to deliver a report to one destination")
                    .Register(metrics)),
      pacs_attempts_(metrics, "twinfer_gateway_dicom_report_attempts_total", "Attempts to store a report in the PACS") {
  while (workers_.size() < max_association_count_) {
    workers_.emplace_back().client = create_destination_client(context, destination);
  }
  for (Worker& worker : workers_) {
    worker.thread = std::jthread([this, &worker] { run_worker(worker); });
  }
}

ReportSender::~ReportSender() {
  stop_source_.request_stop();
  for (Worker& worker : workers_) {
    worker.client->cancel_transfers();
  }
  for (Worker& worker : workers_) {
    worker.thread.join();
  }
}

void ReportSender::run_worker(Worker& worker) {
  DestinationClient& client = *worker.client;
  while (!stop_source_.stop_requested()) {
    std::optional<LeasedReport> report = open_association_on_demand(worker);
    const bool was_opened = client.is_open();
    while (client.is_open()) {
      if (report || (report = claim_next_report(worker))) {
        const bool can_start = report->skips_query || client.get_pacs_client().can_query();
        check_queue_status(can_start ? deliver_report(client, *report) : open_query_association(worker, *report));
        report.reset();
        if (can_start && client.has_connection_expired()) {
          client.close_connection();
        }
      } else {
        try_release_association(worker);
      }
    }
    client.close_connection();  // A failure of the destination's connection leaves the association for queries.
    const std::scoped_lock lock(mutex_);
    worker.occupancy = {};
    open_association_count_ -= was_opened ? 1 : 0;
    association_closed_.notify_all();
  }
}

// A PACS may answer a release late. The other associations then stay open, so that reports can still leave.
bool ReportSender::may_release_association() const {
  return releasing_association_count_ < std::max<size_t>(max_association_count_ / 4, 1) ||
         stop_source_.stop_requested();
}

void ReportSender::try_release_association(Worker& worker) {
  std::unique_lock lock(mutex_);
  if (may_release_association()) {
    ++releasing_association_count_;
    worker.occupancy = {true, {Priority::kLive, false}};  // So that the urgent reports' share stays free.
    lock.unlock();
    worker.client->close_connection();
    lock.lock();
    --releasing_association_count_;
  }
}

std::optional<LeasedReport> ReportSender::open_association_on_demand(Worker& worker) {
  const std::scoped_lock opening_lock(opening_mutex_);
  const std::stop_token stop_token = stop_source_.get_token();
  const auto is_needed = [this] {
    return open_association_count_ == 0 || (idle_association_count_ == 0 && get_time() >= growth_time_);
  };
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested() && !is_needed()) {
    const TimePoint check_time = idle_association_count_ > 0 ? get_time() + kGrowthDelay : growth_time_;
    association_closed_.wait_until(lock, stop_token, check_time, is_needed);
  }
  const bool is_first = open_association_count_ == 0;
  lock.unlock();

  // A further association's worker does not wait in the queue, where it would take reports from an idle association.
  std::optional<LeasedReport> report = claim_report(worker, is_first ? kIdleTimeout : 0s);
  const bool has_demand = report.has_value();
  if (has_demand && !is_first) {
    check_queue_status(queue_.release_report(*std::exchange(report, std::nullopt)));
  }
  const Status status = has_demand ? worker.client->open_connection() : Status();
  lock.lock();
  growth_time_ = std::max(growth_time_, get_time() + (status.is_ok() ? kGrowthDelay : kGrowthRetryDelay));
  if (worker.client->is_open()) {
    ++open_association_count_;
    outage_delay_ = {};
  }
  lock.unlock();
  if (!report) {
    return std::nullopt;
  }
  if (status.is_ok()) {
    return report;
  }
  check_queue_status(queue_.release_report(*report, {}, status.get_error().message));
  count_attempt("no_association");
  outage_delay_ = std::clamp(2 * outage_delay_, kMinOutageDelay, kMaxOutageDelay);
  spdlog::warn("cannot deliver reports, retrying in {} s: {}", to_seconds(outage_delay_), status.get_error().message);
  sleep_until_stopped(outage_delay_);
  return std::nullopt;
}

std::optional<LeasedReport> ReportSender::claim_next_report(Worker& worker) {
  if (std::optional<LeasedReport> report = claim_report(worker, 0s)) {
    return report;
  }
  std::unique_lock lock(mutex_);
  // An overlay takes about kGrowthDelay, so with one idle association each burst would wait for further ones.
  if (idle_association_count_ >= std::max<size_t>(max_association_count_ / 4, 1) && may_release_association()) {
    return std::nullopt;
  }
  ++idle_association_count_;
  lock.unlock();
  std::optional<LeasedReport> report = claim_report(worker, kIdleTimeout);
  lock.lock();
  --idle_association_count_;
  growth_time_ = std::max(growth_time_, get_time() + kGrowthDelay);
  return report;
}

std::optional<std::string> ReportSender::find_stalled_patient(size_t min_count) const {
  std::multiset<std::string> ids;
  for (const Worker& worker : workers_) {
    if (worker.occupancy.claim_time <= get_time() - kStallDelay) {
      ids.insert(worker.occupancy.patient_id);
    }
  }
  if (ids.empty() || ids.size() < min_count) {
    return std::nullopt;
  }
  return std::ranges::max(ids, {}, [&](const std::string& id) { return ids.count(id); });
}

// Backfill and retries may each occupy a quarter of the associations. An eighth is kept for urgent reports. While all
// others are unanswered, half of that eighth also serves the live reports of other patients.
std::optional<LeasedReport> ReportSender::claim_report(Worker& worker, Duration timeout) {
  if (stop_source_.stop_requested()) {
    return std::nullopt;
  }
  std::unique_lock lock(mutex_);
  const auto is_below = [&](size_t limit, const auto& is_counted) {
    return std::ranges::count_if(workers_, [&](const Worker& other) {
             return &other != &worker && other.occupancy.is_busy && is_counted(other.occupancy.filter);
           }) < std::max<ptrdiff_t>(ptrdiff_t(limit), 1);
  };
  const auto has_priority = [](Priority priority) {
    return [priority](const ReportFilter& filter) { return filter.lowest_priority >= priority; };
  };
  const size_t quarter = max_association_count_ / 4;
  ReportFilter filter = {Priority::kUrgent, is_below(quarter, std::mem_fn(&ReportFilter::includes_retries)),
                         destination_.name};
  const size_t live_limit = max_association_count_ - max_association_count_ / 8;
  if (is_below(live_limit, has_priority(Priority::kLive))) {
    filter.lowest_priority =
        is_below(quarter, has_priority(Priority::kBackfill)) ? Priority::kBackfill : Priority::kLive;
  } else if (const std::optional<std::string> patient_id = find_stalled_patient(live_limit);
             patient_id && is_below(live_limit + max_association_count_ / 16, has_priority(Priority::kLive))) {
    filter = {Priority::kLive, /*includes_retries=*/false, destination_.name, *patient_id};
  }
  worker.occupancy = {true, filter};
  lock.unlock();

  Result<std::optional<LeasedReport>> report = queue_.claim_report(filter, timeout, stop_source_.get_token());
  if (!report.is_ok()) {  // The gateway reports the spool's failure.
    sleep_until_stopped(kMinOutageDelay);
    report = std::optional<LeasedReport>();
  }
  lock.lock();
  worker.occupancy =
      *report ? Occupancy{true, {(*report)->record.priority, (*report)->is_retry}, (*report)->patient_id, get_time()}
              : Occupancy();
  if (*report && destination_.adds_connections_only_on_stall) {
    growth_time_ = std::max(growth_time_, get_time() + kStallDelay);
  }
  return *std::move(report);
}

// Another gateway may reach the PACS, so the report neither stays leased during the connection nor gets a delay.
Status ReportSender::open_query_association(Worker& worker, const LeasedReport& report) {
  worker.client->suspend_connection();
  if (get_time() >= worker.query_retry_time) {
    TWINFER_RETURN_IF_ERROR(queue_.release_report(report));
    if (const Status status = worker.client->get_pacs_client().open_query_association(); !status.is_ok()) {
      worker.query_error = status.get_error().message;
      worker.query_retry_time = get_time() + kQueryRetryDelay;
      spdlog::warn("the reports for {} wait: {}", destination_.name, worker.query_error);
    }
    return {};
  }
  count_attempt(get_name(ImageState::kFailed));
  Status status = queue_.defer_report(report, worker.query_error, unverified_alert_delay_, /*has_delay=*/false);
  if (report.is_retry) {
    sleep_until_stopped(kMinOutageDelay);
  }
  return status;
}

Status ReportSender::deliver_report(DestinationClient& client, const LeasedReport& report) {
  const Result<ReportSubject> subject = parse_subject(report.record, report.delivery_context);
  std::unique_ptr<DcmDataset> study;
  if (subject.is_ok() && !report.skips_query) {
    ImageVerdict verdict = verifier_.verify_report(client.get_pacs_client(), report.record.id, subject->source,
                                                   get_response_timeout(report));
    if (verdict.state != ImageState::kPresent) {
      return defer_report(report, verdict);
    }
    study = std::move(verdict.study);
  }
  const Result<bool> is_delivered =
      subject.is_ok() ? client.send_result({report, subject->source, study.get(), get_response_timeout(report)})
                      : subject.get_error();
  if (is_delivered.is_ok() && !*is_delivered) {
    return {};
  }
  if (!is_delivered.is_ok() && stop_source_.stop_requested()) {
    return queue_.release_report(report);
  }
  count_attempt(is_delivered.is_ok() ? "delivered" : "failed");
  const RequestRecord& record = report.record;
  if (is_delivered.is_ok()) {
    const prometheus::Labels labels = {{"priority", get_name(record.priority)},
                                       {"model", record.version->manifest.name},
                                       {"destination", destination_.name}};
    report_seconds_.Add(labels, get_bucket_boundaries_s())
        .Observe(to_seconds(get_wall_time() - record.acceptance_time));
    if (destination_.name == kPacsDestination) {
      statistics_.count_delivery(record, get_wall_time());
    }
    return queue_.mark_delivered(report);
  }
  spdlog::warn("attempt {} to deliver the report of request {} failed: {} ({})", report.refusal_count + 1,
               record.id.to_hex(), is_delivered.get_error().message, destination_.to_string());
  return queue_.mark_refused(report, is_delivered.get_error().message);
}

Status ReportSender::defer_report(const LeasedReport& report, const ImageVerdict& verdict) {
  if (stop_source_.stop_requested()) {
    return queue_.release_report(report);
  }
  count_attempt(get_name(verdict.state));
  // An image that a modality also sends to the PACS is often absent at first.
  spdlog::log(verdict.state == ImageState::kAbsent ? spdlog::level::info : spdlog::level::warn,
              "the report of request {} waits: {} (for {})", report.record.id.to_hex(), verdict.cause,
              destination_.name);
  return queue_.defer_report(report, verdict.cause, unverified_alert_delay_, /*has_delay=*/true,
                             verdict.max_delay.value_or(ReportQueue::kMaxRetryDelay));
}

void ReportSender::count_attempt(const char* outcome) {
  attempts_.Add({{"destination", destination_.name}, {"outcome", outcome}}).Increment();
  if (destination_.name == kPacsDestination) {
    pacs_attempts_.count_outcome(outcome);
  }
}

void ReportSender::sleep_until_stopped(Duration timeout) {
  std::unique_lock lock(mutex_);
  association_closed_.wait_for(lock, stop_source_.get_token(), timeout, [] { return false; });
}

}  // namespace twinfer::gateway
