// Stores one structured report for a study and a model, once no image has arrived for the quiet period.
#include "gateway/delivery/destination_client.h"
#include "gateway/delivery/pacs_query.h"
#include "gateway/rendering/report.h"
#include "gateway/spool/summary_queue.h"

namespace twinfer::gateway {
namespace {

// A pending request has a report of its own, whose summary will cover the others.
constexpr Duration kPendingStudyDelay = std::chrono::seconds(10);
constexpr Duration kChangedStudyDelay = std::chrono::milliseconds(100);

class SummaryClient final : public DestinationClient {
 public:
  using DestinationClient::DestinationClient;

  Result<bool> send_result(const ConfirmedReport& confirmed) override {
    const LeasedReport& report = confirmed.report;
    const Result<StudyState> state = read_study_state(context_.database, report);
    if (!state.is_ok()) {
      return check_queue_status(state.get_error());
    }
    if (state->has_pending_request || state->quiet_time < destination_.study_quiet_period) {
      const Duration delay = destination_.study_quiet_period - state->quiet_time;
      return postpone_report(report, state->has_pending_request ? std::max(delay, kPendingStudyDelay) : delay);
    }
    const Result<StudySummary> summary = remove_unconfirmed_images(confirmed, state->summary);
    if (!summary.is_ok()) {
      check_queue_status(context_.queue.defer_report(report, summary.get_error().message,
                                                     context_.config.source_pacs.value().unverified_alert_delay));
      return false;
    }
    if (summary->requests.empty()) {  // The report was withdrawn or held.
      return postpone_report(report, kChangedStudyDelay);
    }
    TWINFER_ASSIGN_OR_RETURN(const auto dataset,
                             build_study_summary(*summary, confirmed.image, pacs_client_.find_report_class()));
    TWINFER_RETURN_IF_ERROR(adapt_instance(confirmed, *dataset));
    const Result<bool> is_current =
        start_summary(context_.database, report, *state, *summary, get_summary_reference(*summary));
    if (!is_current.is_ok() || !*is_current) {
      return is_current.is_ok() ? postpone_report(report, kChangedStudyDelay)
                                : check_queue_status(is_current.get_error());
    }
    std::vector<RequestId> ids;
    std::ranges::transform(summary->requests, std::back_inserter(ids),
                           [](const auto& entry) { return entry.record.id; });
    record_access("send_report", ids);
    TWINFER_RETURN_IF_ERROR(pacs_client_.store_instance(*dataset, confirmed.response_timeout));
    record_access("deliver_report", ids);
    check_queue_status(end_covered_reports(context_.database, report, *summary));
    return true;
  }

 private:
  // Returns false.
  bool postpone_report(const LeasedReport& report, Duration delay) {
    check_queue_status(context_.queue.release_report(report, delay));
    return false;
  }

  // A request without a delivery context has had its view confirmed.
  ImageVerdict verify_request(const SummarizedRequest& request, std::chrono::seconds timeout) {
    const Result<imaging::DicomAttributes> image = decode_delivery_context(request.delivery_context);
    return image.is_ok()
               ? verify_image(pacs_client_, *image, request.record.version->manifest.eligibility.views, timeout)
               : verify_image(pacs_client_, request.image, timeout);
  }

  // Fails if a query does.
  Result<StudySummary> remove_unconfirmed_images(const ConfirmedReport& confirmed, const StudySummary& study) {
    StudySummary summary = {.omitted_count = study.omitted_count,
                            .predecessor_references = study.predecessor_references};
    for (const SummarizedRequest& request : study.requests) {
      const ImageVerdict verdict = request.record.id == confirmed.report.record.id
                                       ? ImageVerdict{ImageState::kPresent}
                                       : verify_request(request, confirmed.response_timeout);
      if (verdict.state == ImageState::kFailed) {
        return Error{ErrorCode::kUnavailable, verdict.cause};
      }
      summary.requests.insert(summary.requests.end(), verdict.state == ImageState::kPresent ? 1 : 0, request);
      summary.omitted_count += verdict.state == ImageState::kPresent ? 0 : 1;
    }
    for (const ExcludedImage& image : study.excluded_images) {
      TWINFER_ASSIGN_OR_RETURN(
          const bool is_present,
          has_instance(pacs_client_, {confirmed.image.study_instance_uid, "", image.sop_instance_uid},
                       confirmed.response_timeout));
      summary.excluded_images.insert(summary.excluded_images.end(), is_present ? 1 : 0, image);
      summary.omitted_count += is_present ? 0 : 1;
    }
    return summary;
  }
};

}  // namespace

std::unique_ptr<DestinationClient> create_summary_client(DeliveryContext& context, const Destination& destination) {
  return std::make_unique<SummaryClient>(context, destination);
}

}  // namespace twinfer::gateway
