#include "gateway/delivery/report_sender.h"

#include <dcmtk/dcmdata/dcuid.h>
#include <spdlog/spdlog.h>

#include "gateway/intake/telemetry.h"
#include "gateway/rendering/report.h"
#include "gateway/rendering/secondary_capture.h"

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;

// An association is released after this time without a report.
constexpr Duration kIdleTimeout = 250ms;
// A further association is opened once all have been busy for this time, which is a few times a prompt C-STORE.
constexpr Duration kGrowthDelay = 40ms;
constexpr Duration kGrowthRetryDelay = 2s;
constexpr Duration kMinOutageDelay = 500ms;
constexpr Duration kMaxOutageDelay = 15s;
constexpr Duration kOverduePollInterval = 2s;
// First attempts may occupy most associations, and retries only a few.
constexpr std::chrono::seconds kFirstResponseTimeout = 10s;
constexpr std::chrono::seconds kRetryResponseTimeout = 30s;

TimePoint get_time() { return std::chrono::steady_clock::now(); }

std::string get_reference(const LeasedReport& report) {
  return get_report_reference(report.record, report.delivery_context);
}

std::chrono::seconds get_response_timeout(const LeasedReport& report) {
  return report.is_retry ? kRetryResponseTimeout : kFirstResponseTimeout;
}

// `study` is null if the report skips the query.
Result<std::unique_ptr<DcmDataset>> adapt_instance(Result<std::unique_ptr<DcmDataset>> instance, DcmDataset* study) {
  if (instance.is_ok() && study != nullptr) {
    TWINFER_RETURN_IF_ERROR(copy_patient_attributes(*study, **instance));
  }
  return instance;
}

// The report's lease then expires, and the report is claimed again.
void log_queue_error(const Status& status) {
  if (!status.is_ok()) {
    spdlog::warn("cannot update a report in the spool: {}", status.get_error().message);
  }
}

}  // namespace

ReportSender::ReportSender(const DicomConfig& config, const PacsTlsLayers& tls_layers, const AssociationOpener& opener,
                           ReportQueue& queue, const AccessLog& access_log, prometheus::Registry& metrics)
    : max_association_count_(config.report_destination->max_association_count),
      sends_overlays_(config.report_destination->overlay_policy != OverlayPolicy::kNever),
      unverified_alert_delay_(config.report_destination->unverified_alert_delay),
      queue_(queue),
      access_log_(access_log),
      pacs_{"dicom", config.report_destination->ae_title, config.report_destination->address.host},
      report_seconds_(prometheus::BuildHistogram()
                          .Name("twinfer_gateway_report_seconds")
                          .Help("From acceptance to the report's delivery")
                          .Register(metrics)),
      attempts_(metrics, "twinfer_gateway_dicom_report_attempts_total", "Attempts to store a report in the PACS"),
      overlays_(metrics, "twinfer_gateway_dicom_overlay_attempts_total", "Attempts to store an overlay in the PACS"),
      overdue_report_count_(prometheus::BuildGauge()
                                .Name("twinfer_gateway_overdue_report_count")
                                .Help("Reports whose image the PACS has not confirmed for unverified_alert_delay_s")
                                .Register(metrics)
                                .Add({})) {
  while (workers_.size() < max_association_count_) {
    workers_.emplace_back(config, tls_layers, opener);
  }
  for (Worker& worker : workers_) {
    worker.thread = std::jthread([this, &worker] { run_worker(worker); });
  }
  monitor_thread_ = std::jthread([this] { monitor_overdue_reports(); });
}

ReportSender::~ReportSender() {
  stop_source_.request_stop();
  for (Worker& worker : workers_) {
    worker.association.cancel_transfers();
  }
  for (Worker& worker : workers_) {
    worker.thread.join();
  }
}

void ReportSender::run_worker(Worker& worker) {
  PacsClient& association = worker.association;
  while (!stop_source_.stop_requested()) {
    std::optional<LeasedReport> report = open_association_on_demand(worker);
    const bool was_opened = association.is_open();
    while (association.is_open()) {
      if (report || (report = claim_next_report(worker))) {
        log_queue_error(deliver_report(association, *std::exchange(report, std::nullopt)));
      } else {
        try_release_association(worker);
      }
    }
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
    worker.association.release_association();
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
    log_queue_error(queue_.release_report(*std::exchange(report, std::nullopt)));
  }
  const Status status = has_demand ? worker.association.open_association() : Status();
  lock.lock();
  growth_time_ = get_time() + (status.is_ok() ? kGrowthDelay : kGrowthRetryDelay);
  if (worker.association.is_open()) {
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
  log_queue_error(queue_.release_report(*report, {}, status.get_error().message));
  attempts_.count_outcome("no_association");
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

// Backfill and retries may each occupy a quarter of the associations. An eighth is kept for urgent reports.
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
  ReportFilter filter = {Priority::kUrgent, is_below(quarter, std::mem_fn(&ReportFilter::includes_retries))};
  if (is_below(max_association_count_ - max_association_count_ / 8, has_priority(Priority::kLive))) {
    filter.lowest_priority =
        is_below(quarter, has_priority(Priority::kBackfill)) ? Priority::kBackfill : Priority::kLive;
  }
  worker.occupancy = {true, filter};
  lock.unlock();

  Result<std::optional<LeasedReport>> report = queue_.claim_report(filter, timeout, stop_source_.get_token());
  if (!report.is_ok()) {  // The gateway reports the spool's failure.
    sleep_until_stopped(kMinOutageDelay);
    report = std::optional<LeasedReport>();
  }
  lock.lock();
  worker.occupancy = *report ? Occupancy{true, {(*report)->record.priority, (*report)->is_retry}} : Occupancy();
  return *std::move(report);
}

Status ReportSender::deliver_report(PacsClient& association, const LeasedReport& report) {
  const Result<ReportSubject> subject = parse_subject(report.record, report.delivery_context);
  Status status = subject.is_ok() ? Status() : subject.get_error();
  std::unique_ptr<DcmDataset> study;
  if (status.is_ok() && !report.skips_query) {
    ImageVerdict verdict = verify_image(association, subject->source, report.record.version->manifest.eligibility.views,
                                        get_response_timeout(report));
    if (verdict.state != ImageState::kPresent) {
      return defer_report(report, verdict);
    }
    study = std::move(verdict.studies.front());
  }
  if (status.is_ok() && !report.is_report_stored) {
    const auto dataset = adapt_instance(
        build_report(report.record, report.delivery_context, report.predecessor_references), study.get());
    if (dataset.is_ok()) {
      TWINFER_ASSIGN_OR_RETURN(const bool is_current, queue_.start_delivery(report, get_reference(report)));
      if (!is_current) {
        return {};
      }
      // The PACS may store a report whose response a timeout or a crash loses.
      access_log_.record_event(pacs_, {"send_report", {report.record.id}});
    }
    status =
        dataset.is_ok() ? association.store_instance(**dataset, get_response_timeout(report)) : dataset.get_error();
  }
  if (status.is_ok() && !report.is_report_stored) {
    access_log_.record_event(pacs_, {"deliver_report", {report.record.id}});
  }
  // Second, so that its failure withholds no scores.
  if (status.is_ok() && sends_overlays_ && !report.preview.empty()) {
    status = deliver_overlay(association, report, study.get());
  }
  if (!status.is_ok() && stop_source_.stop_requested()) {
    return queue_.release_report(report);
  }
  attempts_.count_outcome(status.is_ok() ? "delivered" : "failed");
  if (status.is_ok()) {
    report_seconds_.Add({{"priority", get_name(report.record.priority)}}, get_bucket_boundaries_s())
        .Observe(to_seconds(get_wall_time() - report.record.acceptance_time));
    return queue_.mark_delivered(report);
  }
  spdlog::warn("attempt {} to deliver the report of request {} failed: {}", report.refusal_count + 1,
               report.record.id.to_hex(), status.get_error().message);
  return queue_.mark_refused(report, status.get_error().message);
}

Status ReportSender::defer_report(const LeasedReport& report, const ImageVerdict& verdict) {
  if (stop_source_.stop_requested()) {
    return queue_.release_report(report);
  }
  attempts_.count_outcome(get_name(verdict.state));
  // An image that a modality also sends to the PACS is often absent at first.
  spdlog::log(verdict.state == ImageState::kAbsent ? spdlog::level::info : spdlog::level::warn,
              "the report of request {} waits: {}", report.record.id.to_hex(), verdict.cause);
  return queue_.defer_report(report, verdict.cause, unverified_alert_delay_);
}

Status ReportSender::deliver_overlay(PacsClient& association, LeasedReport report, DcmDataset* study) {
  if (!association.accepts_class(UID_SecondaryCaptureImageStorage)) {
    overlays_.count_outcome("unsupported");
    spdlog::warn("request {} gets no overlay: the PACS does not accept Secondary Capture; see dicom.reports.overlays",
                 report.record.id.to_hex());
    return {};
  }
  const std::shared_future<Result<imaging::Preview>> decoding = previews_.decode_preview(report.preview);
  const Result<imaging::Preview>& preview = decoding.get();
  const auto dataset = adapt_instance(
      preview.is_ok() ? build_secondary_capture(report.record, report.delivery_context, *preview) : preview.get_error(),
      study);
  report.is_report_stored = true;
  TWINFER_ASSIGN_OR_RETURN(const bool is_current, queue_.start_delivery(report, get_reference(report)));
  if (!is_current) {
    return Error{ErrorCode::kUnavailable, "the report was withdrawn, held or taken over before its overlay"};
  }
  const Status status =
      dataset.is_ok() ? association.store_instance(**dataset, get_response_timeout(report)) : dataset.get_error();
  overlays_.count_outcome(status.is_ok() ? "delivered" : "failed");
  return status.is_ok() ? status : add_context(status.get_error(), "the overlay");
}

void ReportSender::monitor_overdue_reports() {
  while (!stop_source_.stop_requested()) {
    if (const Result<size_t> count = queue_.count_overdue_reports(); count.is_ok()) {
      overdue_report_count_.Set(double(*count));
    }
    previews_.clear_entries();
    sleep_until_stopped(kOverduePollInterval);
  }
}

void ReportSender::sleep_until_stopped(Duration timeout) {
  std::unique_lock lock(mutex_);
  association_closed_.wait_for(lock, stop_source_.get_token(), timeout, [] { return false; });
}

}  // namespace twinfer::gateway
