#include "server/session/lifecycle_catch_up.h"

#include <spdlog/spdlog.h>

namespace twinfer::server {

LifecycleCatchUp::LifecycleCatchUp(model_store::ModelStore& store, PeerLink& link,
                                   Callback<void(const Error&)> on_failure)
    : store_(store), link_(link), on_failure_(std::move(on_failure)) {
  send_records();
}

void LifecycleCatchUp::send_records() {
  const uint64_t number = link_.get_resumption_number();
  store_.request_inventory(lifetime_.bind_callback([this, number](Result<wire::ModelInventory> inventory) {
    if (!inventory.is_ok()) {
      on_failure_(add_context(inventory.get_error(), "cannot read the model store"));
      return;
    }
    inventory->add_records();
    for (const wire::SignedRecord& record : inventory->records()) {
      wire::PeerMessage message;
      *message.mutable_lifecycle_record() = record;
      message.set_resumption_number(number);
      link_.send_control_message(message);
    }
    sent_number_ = number;
  }));
}

void LifecycleCatchUp::handle_message(const wire::PeerMessage& message) {
  const wire::SignedRecord& record = message.lifecycle_record();
  if (record.record().empty()) {
    received_number_ = message.resumption_number();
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
