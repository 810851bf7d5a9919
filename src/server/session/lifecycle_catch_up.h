// The start of a session and each resumption: each server applies the partner's activations and retirements, so that an
// old disk cannot bring a model version back.
#pragma once

#include "model_store/store.h"
#include "server/session/peer_link.h"

namespace twinfer::server {

class LifecycleCatchUp {
 public:
  LifecycleCatchUp(model_store::ModelStore& store, PeerLink& link, Callback<void(const Error&)> on_failure);

  // The constructor calls it. Call it again after each resumption.
  void send_records();
  void handle_message(const wire::PeerMessage& message);
  // True once the store is loaded and holds the partner's records.
  bool is_complete() const {
    return sent_number_ == link_.get_resumption_number() && received_number_ == sent_number_ &&
           pending_record_count_ == 0;
  }

 private:
  model_store::ModelStore& store_;
  PeerLink& link_;
  Callback<void(const Error&)> on_failure_;
  // The resumption numbers of the last complete lists of records.
  std::optional<uint64_t> sent_number_;
  std::optional<uint64_t> received_number_;
  size_t pending_record_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinfer::server
