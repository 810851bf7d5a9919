#include "gateway/delivery/report_rechecker.h"

#include <spdlog/spdlog.h>

#include <future>

#include "gateway/delivery/report_recheck.h"
#include "gateway/rendering/report.h"
#include "gateway/spool/retraction_queue.h"

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSchedulePollInterval = 1s;
constexpr Duration kJobTimeout = 10s;
// After consecutive failures, so that a PACS that fails every query gets few.
constexpr Duration kMinFailureDelay = 50ms;
constexpr Duration kMaxFailureDelay = 15s;
// A PACS that serves one association at a time does not answer a second request.
constexpr Duration kMaxReportNegotiationDelay = 250ms;
// Bounds the wait for a cancelled association, whose thread may be resolving a name or waiting for the spool.
constexpr Duration kCancellationTimeout = 1s;

constexpr Duration kMaxAbsenceTolerance = 5min;

std::map<std::string, PacsAssociation> create_copy_associations(const DicomConfig& config,
                                                                const TlsLayers& tls_layers) {
  ProposedClasses classes = {{}, {kReportClasses.begin(), kReportClasses.end()}};
  classes.optional_uids.push_back(UID_KeyObjectSelectionDocumentStorage);
  std::map<std::string, PacsAssociation> associations;
  for (const Destination& destination : config.destinations) {
    if (destination.kind == DestinationKind::kImageInstances && destination.name != kPacsDestination) {
      associations.try_emplace(destination.name, config.ae_title, destination, classes,
                               tls_layers.at(destination.table_name));
    }
  }
  return associations;
}

// A cancellation or a drop has ended a report for good. A resubmission is a resend for the image's other models, so in
// a PACS that returns no report, their successors would replace each other without end.
bool needs_resubmission(const wire::SpooledRequest& stored) {
  const wire::RecheckState& state = stored.recheck();
  const bool lacks_report =
      state.alert() == wire::RecheckState::ALERT_REPORT_REJECTED ||
      (state.alert() == wire::RecheckState::ALERT_REPORT_MISSING && stored.superseded_ids().empty());
  return lacks_report && !state.is_orphaned() && state.error_message().empty() &&
         stored.report_outcome() == wire::REPORT_OUTCOME_DELIVERED;
}

const char* get_recheck_outcome_name(const wire::RecheckState& state) {
  return !state.error_message().empty()                    ? "failed"
         : state.alert() != wire::RecheckState::ALERT_NONE ? "misfiled"
         : state.is_orphaned()                             ? "orphaned"
                                                           : "confirmed";
}

}  // namespace

ReportRechecker::ReportRechecker(const DicomConfig& config, TlsLayers tls_layers, Spool& spool, ImageVerifier& verifier,
                                 const AccessLog& access_log, prometheus::Registry& metrics,
                                 prometheus::Gauge& lag_seconds)
    : config_(config),
      tls_layers_(std::move(tls_layers)),
      database_(spool.get_database()),
      verifier_(verifier),
      copy_associations_(create_copy_associations(config, tls_layers_)),
      schedule_(database_, spool.get_options().gateway_name, config.source_pacs.value().recheck_interval),
      access_log_(access_log),
      lag_seconds_(lag_seconds),
      outcomes_(metrics, "twinfer_gateway_dicom_rechecks_total", "Rechecks of an image and its report in the PACS"),
      thread_([this] { run_rechecks(); }) {}

ReportRechecker::~ReportRechecker() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = is_client_cancelled_ = true;
  if (client_) {
    client_->cancel_transfers();
  }
  for (auto& [destination, association] : copy_associations_) {
    association.cancel_transfers();
  }
  changed_.notify_all();
}

std::vector<RecheckedRequest> ReportRechecker::recheck_requests(std::vector<RecheckedRequest> requests,
                                                                std::string patient_id, bool is_final) {
  const size_t request_count = requests.size();
  const auto job = std::make_shared<Job>(Job{std::move(requests), std::move(patient_id), is_final ? request_count : 0});
  std::unique_lock lock(mutex_);
  jobs_.push_back(job);
  changed_.notify_all();
  changed_.wait_for(lock, kJobTimeout, [&] { return !job->is_runnable(); });
  std::erase(jobs_, job);
  requests.assign(job->requests.begin(), job->requests.begin() + ptrdiff_t(request_count));
  for (RecheckedRequest& request : std::span(requests).subspan(std::min(job->done_count, request_count))) {
    request.stored.mutable_recheck()->set_error_message(
        job->error_message.value_or(fmt::format("the rechecks have not ended within {} s", to_seconds(kJobTimeout))));
  }
  return requests;
}

Status ReportRechecker::open_report_association(PacsAssociation& association) {
  std::unique_lock lock(mutex_);
  ++opening_report_count_;
  const bool has_rival = client_.has_value();
  lock.unlock();
  // With both policies, std::async defers the call only if a task limit refuses its thread.
  std::future<Status> first_attempt =
      std::async(has_rival ? std::launch::async | std::launch::deferred : std::launch::deferred,
                 [&] { return association.open_association(); });
  const bool is_delayed = first_attempt.wait_for(kMaxReportNegotiationDelay) == std::future_status::timeout;
  Status status = is_delayed ? Status() : first_attempt.get();
  if (has_rival && (is_delayed || !status.is_ok())) {
    lock.lock();
    if (client_) {
      is_client_cancelled_ = true;
      client_->cancel_transfers();
    }
    changed_.wait_for(lock, kCancellationTimeout, [&] { return !client_; });
    lock.unlock();
    status = is_delayed ? first_attempt.get() : status;
    if (!status.is_ok()) {  // The PACS needs a moment to notice the abort.
      std::this_thread::sleep_for(kMinFailureDelay);
      status = association.open_association();
    }
  }
  lock.lock();
  --opening_report_count_;
  changed_.notify_all();
  return status;
}

void ReportRechecker::run_rechecks() {
  Duration failure_delay{};
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    const auto is_runnable = [](const auto& job) { return job->is_runnable(); };
    const auto position = std::ranges::find_if(jobs_, is_runnable);
    const std::shared_ptr<Job> job = position == jobs_.end() ? nullptr : *position;
    lock.unlock();
    if (job != nullptr) {
      run_job_step(*job);
      lock.lock();
      continue;
    }
    const Result<bool> has_worked = run_batch();
    failure_delay = has_worked.is_ok() ? Duration() : std::clamp(2 * failure_delay, kMinFailureDelay, kMaxFailureDelay);
    if (failure_delay == kMaxFailureDelay) {
      spdlog::warn("cannot recheck reports in the PACS: {}", has_worked.get_error().message);
    }
    if (has_worked.is_ok() && *has_worked) {
      lock.lock();
      continue;
    }
    close_client();
    lock.lock();
    changed_.wait_for(lock, has_worked.is_ok() ? kSchedulePollInterval : failure_delay,
                      [&] { return is_stopping_ || std::ranges::any_of(jobs_, is_runnable); });
  }
  lock.unlock();
  close_client();
}

void ReportRechecker::run_job_step(Job& job) {
  std::unique_lock lock(mutex_);
  Status status;
  if (job.done_count < job.requests.size()) {
    RecheckedRequest request = job.requests[job.done_count];
    const bool is_erased = job.done_count < job.erased_count;
    lock.unlock();
    std::vector<std::string> related_ids;
    status = recheck_request(request, is_erased, related_ids);
    lock.lock();
    if (status.is_ok()) {
      job.requests[job.done_count++] = std::move(request);
    }
  } else {
    lock.unlock();
    const Result<std::vector<RecheckedRequest>> requests = find_patient_requests(job.patient_id);
    lock.lock();
    if (requests.is_ok()) {
      job.requests.insert(job.requests.end(), requests->begin(), requests->end());
      job.patient_id.clear();
    } else {
      status = requests.get_error();
    }
  }
  if (!status.is_ok() && !is_client_cancelled_) {
    job.error_message = status.get_error().message;
  }
  changed_.notify_all();
}

Result<std::vector<RecheckedRequest>> ReportRechecker::find_patient_requests(const std::string& patient_id) {
  TWINFER_RETURN_IF_ERROR(open_client());
  TWINFER_ASSIGN_OR_RETURN(const std::vector<std::string> study_uids, query_patient_studies(*client_, patient_id));
  std::vector<RecheckedRequest> requests;
  for (const std::string& study_uid : study_uids) {
    TWINFER_ASSIGN_OR_RETURN(std::vector<RecheckedRequest> study_requests, load_study_requests(database_, study_uid));
    std::ranges::move(study_requests, std::back_inserter(requests));
  }
  return requests;
}

Result<bool> ReportRechecker::run_batch() {
  TWINFER_ASSIGN_OR_RETURN(RecheckBatch batch, schedule_.claim_batch());
  lag_seconds_.Set(to_seconds(batch.lag));
  if (batch.entries.empty()) {
    return false;
  }
  const TimePoint deadline = std::chrono::steady_clock::now() + RecheckSchedule::kLeaseTimeout / 2;
  const auto has_job = [this] {
    const std::scoped_lock lock(mutex_);
    return !jobs_.empty();
  };
  Status status;
  size_t done_count = 0;
  while (status.is_ok() && done_count < batch.entries.size() && std::chrono::steady_clock::now() < deadline &&
         (done_count == 0 || !has_job())) {
    std::optional<RecheckedRequest>& request = batch.entries[done_count].request;
    status = request ? recheck_with_related_requests(*request) : Status();
    done_count += size_t(status.is_ok());
    // The request is now marked as unchecked, so the cursor passes it.
    if (status.is_ok() && request && !request->stored.recheck().error_message().empty()) {
      status = Error{ErrorCode::kUnavailable, request->stored.recheck().error_message()};
    }
  }
  TWINFER_RETURN_IF_ERROR(schedule_.finish_batch(batch, done_count));
  TWINFER_RETURN_IF_ERROR(status);
  return true;
}

Status ReportRechecker::recheck_with_related_requests(RecheckedRequest& request) {
  std::vector<std::string> ids;
  TWINFER_RETURN_IF_ERROR(recheck_request(request, /*is_erased=*/false, ids));
  if (needs_resubmission(request.stored)) {  // The alert stays until a later recheck finds the new request.
    if (const Status status = verifier_.resubmit_image(*client_, request, kRecheckResponseTimeout); !status.is_ok()) {
      spdlog::warn("cannot submit the image of request {} again: {}", request.id.to_hex(), status.get_error().message);
    }
  }
  ids.insert(ids.end(), request.stored.sent_predecessor_ids().begin(), request.stored.sent_predecessor_ids().end());
  if (ids.empty()) {
    return {};
  }
  TWINFER_ASSIGN_OR_RETURN(std::vector<RecheckedRequest> related_requests, read_rechecked_requests(database_, ids));
  for (RecheckedRequest& related : related_requests) {
    TWINFER_RETURN_IF_ERROR(needs_recheck(related.stored) ? recheck_request(related, /*is_erased=*/false, ids)
                                                          : Status());
  }
  return {};
}

Status ReportRechecker::recheck_request(RecheckedRequest& request, bool is_erased,
                                        std::vector<std::string>& related_ids) {
  TWINFER_RETURN_IF_ERROR(open_client());
  const wire::RecheckState::Alert previous_alert = request.stored.recheck().alert();
  // The alert precedes the note, so that a crash loses neither.
  const auto prepare_note = [&](const wire::RecheckState& state, const std::string& name) -> Status {
    TWINFER_RETURN_IF_ERROR(store_recheck_state(database_, request, state, /*withdraws_report=*/true));
    const Peer& destination = name == kPacsDestination
                                  ? config_.source_pacs.value().report_peer
                                  : *std::ranges::find(config_.destinations, name, &Destination::name);
    access_log_.record_event({"dicom", destination.ae_title, destination.address.host},
                             {"retract_report", {request.id}});
    return {};
  };
  const Duration tolerance = std::min(kMaxAbsenceTolerance, config_.source_pacs.value().recheck_interval);
  RecheckContext context = {
      *client_,    verifier_, database_, copy_associations_, database_.get_time(), is_erased ? Duration() : tolerance,
      prepare_note};
  const Result<wire::RecheckState> result = recheck_report(context, request);
  related_ids = std::move(context.copy_ids);
  if (context.former_order_mask != 0) {
    TWINFER_RETURN_IF_ERROR(queue_order_retractions(database_, request.id, context.former_order_mask));
  }
  wire::RecheckState state = result.is_ok() ? *result : request.stored.recheck();
  if (!result.is_ok()) {
    const std::scoped_lock lock(mutex_);
    if (is_client_cancelled_) {
      return Error{ErrorCode::kUnavailable, "a report needed the association"};
    }
    state.set_error_message(result.get_error().message);
  }
  outcomes_.count_outcome(get_recheck_outcome_name(state));
  if (state.alert() != wire::RecheckState::ALERT_NONE && state.alert() != previous_alert) {
    spdlog::error("the report of request {} needs an administrator: {}", request.id.to_hex(), state.alert_detail());
  }
  const bool withdraws_report = !request.stored.is_withdrawn() &&
                                (state.is_retracted() || state.alert() == wire::RecheckState::ALERT_REPORT_MISSING);
  return store_recheck_state(database_, request, std::move(state), withdraws_report);
}

Status ReportRechecker::open_client() {
  // With [dicom.query], only a rejection note needs the association for storage.
  const bool has_query_peer = config_.source_pacs.value().query_peer.has_value();
  std::unique_lock lock(mutex_);
  if (client_ && !is_client_cancelled_ && (has_query_peer || client_->is_open())) {
    return {};
  }
  lock.unlock();
  close_client();
  lock.lock();
  changed_.wait_for(lock, kCancellationTimeout, [this] { return is_stopping_ || opening_report_count_ == 0; });
  if (is_stopping_ || opening_report_count_ > 0) {
    return Error{ErrorCode::kUnavailable, "a report is waiting for an association with the PACS"};
  }
  client_.emplace(config_, nullptr, tls_layers_);
  lock.unlock();
  return has_query_peer ? Status() : client_->open_association();
}

void ReportRechecker::close_client() {
  std::unique_lock lock(mutex_);
  if (client_ && !is_client_cancelled_) {
    lock.unlock();
    client_->release_association();
    lock.lock();
  }
  client_.reset();
  is_client_cancelled_ = false;
  changed_.notify_all();
}

}  // namespace twinfer::gateway
