#include "gateway/delivery/hl7_client.h"

#include <spdlog/spdlog.h>

#include "gateway/delivery/patient_query.h"
#include "gateway/rendering/report.h"
#include "gateway/spool/study_state.h"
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

void record_late_refusals(DeliveryContext& context, MllpClient& receiver) {
  for (const Acknowledgement& refusal : receiver.take_late_refusals()) {
    const std::string cause = refusal.describe_refusal() + " after its commit";
    // Any other text of the receiver could name a patient.
    const std::optional<ControlIdSource> source = parse_control_id(refusal.control_id);
    spdlog::error("the HL7 message {} has failed: {}", source ? refusal.control_id : "of another sender", cause);
    context.late_refusals.Increment();
    check_queue_status(source ? context.queue.record_late_refusal(*source, cause) : Status());
  }
}

class Hl7Client final : public DestinationClient {
 public:
  using DestinationClient::DestinationClient;

  bool is_open() const override { return is_suspended_ || receiver_.is_open(); }
  Status open_connection() override { return receiver_.ensure_connection(); }
  void close_connection() override {
    DestinationClient::close_connection();
    receiver_.finish_connection();
    is_suspended_ = false;
  }
  void suspend_connection() override {
    receiver_.finish_connection();
    is_suspended_ = true;
  }
  void cancel_transfers() override {
    receiver_.cancel_transfers();
    DestinationClient::cancel_transfers();
  }

  bool has_connection_expired() const override { return !is_suspended_ && receiver_.has_expired(); }

  Result<bool> send_result(const ConfirmedReport& confirmed) override {
    const LeasedReport& report = confirmed.report;
    const RequestRecord& record = report.record;
    TWINFER_ASSIGN_OR_RETURN(const imaging::DicomAttributes image, update_attributes(confirmed.image, confirmed.study));
    const ModelFindings findings = merge_findings(
        report.site_findings, get_model_findings(context_.config.findings, record.version->manifest.name));
    const wire::Hl7Subject subject = create_hl7_subject(image);
    const auto retractions = queue_retractions_of_former_orders(context_.database, record, subject);
    if (!check_queue_status(retractions.is_ok() ? Status() : retractions.get_error())) {
      return false;
    }
    is_suspended_ = false;
    for (const DueRetraction& retraction : *retractions) {
      TWINFER_RETURN_IF_ERROR(receiver_.ensure_connection());
      if (!receiver_.attempt_retraction(retraction, confirmed.response_timeout)) {
        // A claim awaits only the lease of the message's own study.
        const bool is_own_study = retraction.image.study_instance_uid() == report.study_uid;
        check_queue_status(context_.queue.release_report(report, is_own_study ? Duration() : kStudyTurnInterval));
        return false;
      }
    }
    TWINFER_RETURN_IF_ERROR(receiver_.ensure_connection());  // Before `timing`, since a TLS handshake may block.
    const MessageTiming timing(confirmed.response_timeout);
    const Result<std::optional<WorklistPriority>> priority = context_.queue.start_message(
        report, {get_report_reference(record, report.delivery_context), subject,
                 compute_worklist_priority(findings, record), timing.lease_duration, findings});
    if (!check_queue_status(priority.is_ok() ? Status() : priority.get_error()) || !*priority) {
      return false;
    }
    const std::string message = build_result_message(destination_.hl7_parties, findings, record, image, **priority);
    record_access("send_report", {record.id});
    TWINFER_RETURN_IF_ERROR(
        receiver_.send_message(message, get_control_id(record.id), timing.write_deadline, confirmed.response_timeout));
    record_access("deliver_report", {record.id});
    return true;
  }

 private:
  Hl7Connection receiver_{context_, destination_};
  bool is_suspended_ = false;
};

}  // namespace

Hl7Connection::Hl7Connection(DeliveryContext& context, const Destination& destination)
    : context_(context), destination_(destination), client_(create_client()) {}

std::shared_ptr<MllpClient> Hl7Connection::create_client() const {
  return std::make_shared<MllpClient>(destination_, context_.tls_layers.at(destination_.table_name),
                                      context_.receiver_answers_each_commit);
}

Status Hl7Connection::ensure_connection() {
  if (has_expired()) {
    finish_connection();
  }
  return is_open() ? Status() : client_->open_connection();
}

Status Hl7Connection::send_message(std::string_view message, const std::string& control_id, TimePoint write_deadline,
                                   Duration timeout) {
  TWINFER_RETURN_IF_ERROR(ensure_connection());
  Status status = client_->send_message(message, control_id, write_deadline, timeout);
  record_late_refusals(context_, *client_);
  return status;
}

Result<bool> Hl7Connection::send_retraction(const DueRetraction& retraction, Duration timeout) {
  const MessageTiming timing(timeout);
  TWINFER_ASSIGN_OR_RETURN(const std::optional<LeasedRetraction> leased,
                           start_retraction(context_.database, retraction, timing.lease_duration));
  if (!leased) {
    return false;
  }
  const ModelFindings& own_findings =
      get_model_findings(context_.config.findings, leased->record.version->manifest.name);
  const ModelFindings findings =
      merge_findings(leased->site_findings, leased->has_sent_codes ? ModelFindings() : own_findings);
  const std::string control_id = get_retraction_control_id(retraction.request_id, leased->subject_index);
  const std::string message = build_retraction_message(destination_.hl7_parties, findings, leased->record,
                                                       retraction.image, leased->subject, control_id, leased->priority);
  context_.access_log.record_event({"hl7", destination_.name, destination_.address.host},
                                   {"retract_report", {retraction.request_id}});
  const Status status = send_message(message, control_id, timing.write_deadline, timeout);
  if (status.is_ok() || !is_cancelled_) {  // The receiver may still process a cancelled message.
    TWINFER_RETURN_IF_ERROR(end_retraction(context_.database, retraction, *leased, status.is_ok()));
  }
  TWINFER_RETURN_IF_ERROR(status);
  return true;
}

bool Hl7Connection::attempt_retraction(const DueRetraction& retraction, Duration timeout) {
  const Result<bool> has_started = send_retraction(retraction, timeout);
  if (!has_started.is_ok()) {
    spdlog::warn("the retraction of request {} has failed: {} ({})", retraction.request_id.to_hex(),
                 has_started.get_error().message, destination_.to_string());
  }
  return !has_started.is_ok() || *has_started;
}

void Hl7Connection::finish_connection() {
  std::unique_lock lock(mutex_);
  std::erase_if(closing_connections_, [](const ClosingConnection& connection) {
    return connection.completion.wait_for(Duration()) == std::future_status::ready;
  });
  if (!client_->expects_acknowledgement()) {  // Also after cancel_transfers().
    lock.unlock();
    client_->close_connection();
    record_late_refusals(context_, *client_);
    return;
  }
  const std::shared_ptr<MllpClient> client = std::exchange(client_, create_client());
  const auto await_acknowledgements = [&context = context_, client] {
    record_late_refusals(context, *client);
    client->finish_connection();
    record_late_refusals(context, *client);
  };
  // With both policies, std::async defers the call only if a task limit refuses its thread.
  const std::shared_future<void> completion =
      std::async(std::launch::async | std::launch::deferred, await_acknowledgements);
  closing_connections_.push_back({client, completion});
  lock.unlock();
  if (completion.wait_for(Duration()) == std::future_status::deferred) {
    completion.wait();
  }
}

void Hl7Connection::cancel_transfers() {
  is_cancelled_ = true;
  const std::scoped_lock lock(mutex_);
  client_->cancel_transfers();
  for (const ClosingConnection& connection : closing_connections_) {
    connection.client->cancel_transfers();
  }
}

std::unique_ptr<DestinationClient> create_hl7_client(DeliveryContext& context, const Destination& destination) {
  return std::make_unique<Hl7Client>(context, destination);
}

}  // namespace twinfer::gateway
