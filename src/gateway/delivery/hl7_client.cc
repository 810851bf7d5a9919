// Sends each result as one ORU^R01. See journal/destinations.md and journal/study-priority.md.
#include <spdlog/spdlog.h>

#include "gateway/delivery/destination_client.h"
#include "gateway/delivery/mllp_client.h"
#include "gateway/delivery/pacs_query.h"
#include "gateway/rendering/report.h"
#include "imaging/dicom/attribute_fields.h"

namespace twinfer::gateway {
namespace {

// With the PACS's updates of the patient and the accession number.
Result<imaging::DicomAttributes> update_attributes(const imaging::DicomAttributes& image, DcmDataset* study) {
  DcmDataset header;
  TWINFER_RETURN_IF_ERROR(write_study_header(image, {}, header));
  TWINFER_RETURN_IF_ERROR(study != nullptr ? copy_patient_attributes(*study, header) : Status());
  const imaging::DicomAttributes updates = imaging::read_attribute_fields(header);
  const bool is_same_order = has_same_order(image, header);
  imaging::DicomAttributes attributes = image;
  for (const imaging::AttributeField& field : imaging::get_attribute_fields()) {
    if (field.is_shared_by_study) {
      attributes.*field.member = updates.*field.member;
    } else if (field.belongs_to_order && !is_same_order) {
      (attributes.*field.member).clear();
    }
  }
  return attributes;
}

SiteFindings select_findings(SiteFindings findings, const Destination& destination) {
  std::erase_if(findings, [&](const auto& entry) {
    return destination.model_names && !destination.model_names->contains(entry.first);
  });
  return findings;
}

class Hl7Client final : public DestinationClient {
 public:
  using DestinationClient::DestinationClient;

  bool is_open() const override { return receiver_.is_open(); }
  Status open_connection() override { return receiver_.open_connection(); }
  void close_connection() override {
    receiver_.close_connection();
    DestinationClient::close_connection();
  }
  void cancel_transfers() override {
    receiver_.cancel_transfers();
    DestinationClient::cancel_transfers();
  }

  Result<bool> send_result(const ConfirmedReport& confirmed) override {
    const RequestRecord& record = confirmed.report.record;
    TWINFER_ASSIGN_OR_RETURN(const imaging::DicomAttributes image, update_attributes(confirmed.image, confirmed.study));
    const std::string reference = get_report_reference(record, confirmed.report.delivery_context);
    // No other message of the study starts from here on, so the PACS's images are later than every sent result.
    const Result<std::optional<StudyState>> start =
        context_.queue.start_study_delivery(confirmed.report, reference, compute_worklist_priority(findings_, record));
    if (!check_queue_status(start.is_ok() ? Status() : start.get_error()) || !*start) {
      return false;
    }
    const std::vector<wire::ImageIdentifiers> sent_images = list_unconfirmed_images(**start);
    const bool needs_listing = may_lack_results(**start, image.study_date);
    PacsStudy pacs;
    if (!confirmed.report.skips_query && (needs_listing || !sent_images.empty())) {
      TWINFER_ASSIGN_OR_RETURN(pacs.sent_images, find_images(pacs_client_, sent_images, confirmed.response_timeout));
      pacs.all_images = needs_listing ? try_list_images(confirmed) : std::nullopt;
      const Result<bool> is_current = context_.queue.start_delivery(confirmed.report, reference);
      if (!check_queue_status(is_current.is_ok() ? Status() : is_current.get_error()) || !*is_current) {
        return false;
      }
    }
    const StudyPriority priority = compute_study_priority(findings_, **start, image.study_date, pacs);
    const std::string message =
        build_result_message(destination_.hl7_parties, get_model_findings(findings_, record.version->manifest.name),
                             record, image, priority);
    record_access("send_report", {record.id});
    TWINFER_RETURN_IF_ERROR(receiver_.send_message(message, get_control_id(record.id), confirmed.response_timeout));
    record_access("deliver_report", {record.id});
    return true;
  }

 private:
  // A PACS may refuse to list a large series at every attempt, which must not withhold the result.
  std::optional<PacsImages> try_list_images(const ConfirmedReport& confirmed) {
    Result<PacsImages> images = list_study_images(pacs_client_, confirmed.report.study_uid, confirmed.response_timeout);
    if (!images.is_ok()) {
      spdlog::warn("cannot list the study of request {}, so its message may have no priority: {}",
                   confirmed.report.record.id.to_hex(), images.get_error().message);
      return std::nullopt;
    }
    return *std::move(images);
  }

  const SiteFindings findings_ = select_findings(context_.config.findings, destination_);
  MllpClient receiver_{destination_, context_.tls_layers.at(destination_.table_name)};
};

}  // namespace

std::unique_ptr<DestinationClient> create_hl7_client(DeliveryContext& context, const Destination& destination) {
  return std::make_unique<Hl7Client>(context, destination);
}

}  // namespace twinfer::gateway
