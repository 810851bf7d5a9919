// Stores each result as a structured report and an overlay, as far as the destination accepts their SOP classes.
#include <dcmtk/dcmdata/dcuid.h>
#include <spdlog/spdlog.h>

#include "gateway/delivery/destination_client.h"
#include "gateway/delivery/image_verifier.h"
#include "gateway/rendering/report.h"
#include "gateway/rendering/secondary_capture.h"

namespace twinfer::gateway {
namespace {

// A PACS that fails for longer leaves the overlay reduced, as one without C-GET does.
constexpr uint32_t kMaxPreviewRetryCount = 8;

class InstanceClient final : public DestinationClient {
 public:
  using DestinationClient::DestinationClient;

  Result<bool> send_result(const ConfirmedReport& confirmed) override {
    const LeasedReport& report = confirmed.report;
    const bool has_overlay = destination_.overlay_policy != OverlayPolicy::kNever && !report.preview.empty();
    const bool sends_overlay = has_overlay && pacs_client_.accepts_class(UID_SecondaryCaptureImageStorage);
    const char* report_class = destination_.takes_reports ? pacs_client_.find_report_class() : nullptr;
    if (report_class == nullptr && !sends_overlay && !report.is_report_stored) {
      return Error{ErrorCode::kUnavailable,
                   "the peer takes no structured report, and the request has no overlay for it"};
    }
    if (report_class != nullptr && !report.is_report_stored) {
      TWINFER_ASSIGN_OR_RETURN(const auto dataset, build_report(report.record, report.delivery_context,
                                                                report.predecessor_references, report_class));
      if (Result<bool> is_stored = store_instance(confirmed, report, *dataset); !is_stored.is_ok() || !*is_stored) {
        return is_stored;
      }
    } else if (destination_.takes_reports && report_class == nullptr) {
      warn_of_omission(report, "structured report");
    }
    if (has_overlay && !sends_overlay) {
      context_.overlay_attempts.count_outcome("unsupported");
      warn_of_omission(report, "overlay, which is a Secondary Capture");
    }
    // Second, so that its failure withholds no scores.
    return sends_overlay ? store_overlay(confirmed, /*is_report_stored=*/report_class != nullptr) : true;
  }

 private:
  void warn_of_omission(const LeasedReport& report, const char* output) const {
    spdlog::warn("request {} gets no {}: {} does not accept its SOP class; see {}.outputs", report.record.id.to_hex(),
                 output, destination_.to_string(), destination_.table_name);
  }

  // The access log has the first instance of each attempt.
  Result<bool> store_instance(const ConfirmedReport& confirmed, const LeasedReport& report, DcmDataset& instance) {
    TWINFER_RETURN_IF_ERROR(adapt_instance(confirmed, instance));
    if (confirmed.study != nullptr && destination_.name == kPacsDestination) {
      TWINFER_RETURN_IF_ERROR(copy_supplemented_issuer(*confirmed.study, instance));
    }
    const Result<bool> is_current =
        context_.queue.start_delivery(report, get_report_reference(report.record, report.delivery_context));
    if (!check_queue_status(is_current.is_ok() ? Status() : is_current.get_error()) || !*is_current) {
      return false;
    }
    if (report.is_report_stored == confirmed.report.is_report_stored) {
      record_access("send_report", {report.record.id});
    }
    TWINFER_RETURN_IF_ERROR(pacs_client_.store_instance(instance, confirmed.response_timeout));
    if (!report.is_report_stored) {
      record_access("deliver_report", {report.record.id});
    }
    return true;
  }

  Result<bool> store_overlay(const ConfirmedReport& confirmed, bool is_report_stored) {
    LeasedReport report = confirmed.report;
    report.is_report_stored |= is_report_stored;
    const std::shared_future<Result<imaging::Preview>> decoding = context_.previews.decode_preview(report.preview);
    const Result<imaging::Preview>& preview = decoding.get();
    std::shared_ptr<const imaging::Preview> full_preview;
    Status retrieval_status;
    if (report.is_preview_reduced && !report.skips_query) {
      const auto retrieved =
          context_.verifier.retrieve_preview(pacs_client_, report.record, confirmed.image, confirmed.response_timeout);
      full_preview = retrieved.is_ok() ? *retrieved : nullptr;
      if (!retrieved.is_ok() && report.refusal_count < kMaxPreviewRetryCount) {
        retrieval_status = retrieved.get_error();
      }
    }
    const Result<std::unique_ptr<DcmDataset>> dataset =
        !retrieval_status.is_ok() ? retrieval_status.get_error()
        : preview.is_ok()
            ? build_secondary_capture(report.record, report.delivery_context, full_preview ? *full_preview : *preview)
            : preview.get_error();
    if (!dataset.is_ok()) {  // So that a retry omits the report.
      std::ignore = context_.queue.start_delivery(report, get_report_reference(report.record, report.delivery_context));
    }
    const Result<bool> is_stored = dataset.is_ok() ? store_instance(confirmed, report, **dataset) : dataset.get_error();
    if (!is_stored.is_ok() || *is_stored) {
      context_.overlay_attempts.count_outcome(is_stored.is_ok() ? "delivered" : "failed");
    }
    return is_stored.is_ok() ? is_stored : add_context(is_stored.get_error(), "the overlay");
  }
};

}  // namespace

std::unique_ptr<DestinationClient> create_instance_client(DeliveryContext& context, const Destination& destination) {
  return std::make_unique<InstanceClient>(context, destination);
}

}  // namespace twinfer::gateway
