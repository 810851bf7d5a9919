#include "gateway/delivery/destination_client.h"

#include <spdlog/spdlog.h>

#include "gateway/delivery/patient_query.h"
#include "gateway/rendering/instance_header.h"

namespace twinfer::gateway {

DestinationClient::DestinationClient(DeliveryContext& context, const Destination& destination)
    : context_(context),
      destination_(destination),
      pacs_client_(context.config, &destination, context.tls_layers, context.open_pacs_association) {}

void DestinationClient::record_access(std::string_view action, std::vector<RequestId> request_ids) const {
  const bool is_hl7 = destination_.kind == DestinationKind::kHl7Messages;
  context_.access_log.record_event(
      {is_hl7 ? "hl7" : "dicom", is_hl7 ? destination_.name : destination_.ae_title, destination_.address.host},
      {action, std::move(request_ids)});
}

Status adapt_instance(const ConfirmedReport& confirmed, DcmDataset& instance) {
  TWINFER_RETURN_IF_ERROR(confirmed.study != nullptr ? copy_patient_attributes(*confirmed.study, instance) : Status());
  return write_order_attributes(confirmed.image, instance);
}

bool check_queue_status(const Status& status) {
  if (!status.is_ok()) {
    spdlog::warn("cannot update a report in the spool: {}", status.get_error().message);
  }
  return status.is_ok();
}

}  // namespace twinfer::gateway
