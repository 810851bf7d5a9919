// Sends the retractions of gateway/spool/retraction_queue.h to the HL7 receiver, on a thread and a connection of its
// own.
#pragma once

#include <thread>

#include "gateway/delivery/hl7_client.h"
#include "gateway/spool/retraction_queue.h"

namespace twinfer::gateway {

class RetractionSender {
 public:
  // Starts the thread. The references outlive this object.
  RetractionSender(DeliveryContext& context, const Destination& destination);

 private:
  struct Backoff {
    Duration delay{};
    TimePoint retry_time;
  };

  void run_rounds(const std::stop_token& stop_token);
  // Fails if the spool or the receiver is unavailable.
  Status send_due_retractions(const std::stop_token& stop_token);
  // Extends `backoff` with each transmission, since the receiver may still refuse an acknowledged one.
  void send_retraction(const DueRetraction& retraction, Backoff& backoff);

  DeliveryContext& context_;
  Hl7Connection receiver_;
  std::map<RequestId, Backoff> backoffs_;  // Of the recent attempts.
  std::jthread thread_;
};

}  // namespace twinfer::gateway
