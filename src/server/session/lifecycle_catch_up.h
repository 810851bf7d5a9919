// The start of a session: each server applies the partner's activations and retirements, so that an old disk cannot
// bring a model version back.
#pragma once

#include "model_store/store.h"
#include "server/session/peer_link.h"

namespace twinfer::server {

class LifecycleCatchUp {
 public:
  LifecycleCatchUp(model_store::ModelStore& store, PeerLink& link, Callback<void(const Error&)> on_failure);

  void handle_record(const wire::SignedRecord& record);
  // True once the store is loaded and holds the partner's records.
  bool is_complete() const { return has_sent_records_ && has_last_record_ && pending_record_count_ == 0; }

 private:
  model_store::ModelStore& store_;
  Callback<void(const Error&)> on_failure_;
  bool has_sent_records_ = false;
  bool has_last_record_ = false;
  size_t pending_record_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinfer::server
