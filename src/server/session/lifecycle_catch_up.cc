#include "server/session/lifecycle_catch_up.h"

#include <spdlog/spdlog.h>

namespace twinfer::server {

LifecycleCatchUp::LifecycleCatchUp(model_store::ModelStore& store, PeerLink& link,
                                   Callback<void(const Error&)> on_failure)
    : store_(store), on_failure_(std::move(on_failure)) {
  store_.request_inventory(lifetime_.bind_callback([this, &link](Result<wire::ModelInventory> inventory) {
    if (!inventory.is_ok()) {
      on_failure_(add_context(inventory.get_error(), "cannot read the model store"));
      return;
    }
    inventory->add_records();
    for (const wire::SignedRecord& record : inventory->records()) {
      wire::PeerMessage message;
      *message.mutable_lifecycle_record() = record;
      link.send_control_message(message);
    }
    has_sent_records_ = true;
  }));
}

void LifecycleCatchUp::handle_record(const wire::SignedRecord& record) {
  if (record.record().empty()) {
    has_last_record_ = true;
    return;
  }
  ++pending_record_count_;
  store_.get_records().apply_record(record, lifetime_.bind_callback([this](const Status& status) {
    --pending_record_count_;
    if (status.is_ok()) {
      return;
    }
    const Error error = add_context(status.get_error(), "cannot apply a lifecycle record of the partner");
    // A record that this server does not trust must not keep the pair out of service.
    if (error.code == ErrorCode::kIoFailure) {
      on_failure_(error);
    } else {
      spdlog::warn("{}", error.message);
    }
  }));
}

}  // namespace twinfer::server
