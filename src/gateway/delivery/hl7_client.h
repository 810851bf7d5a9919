// Sends each result as one ORU^R01. See journal/destinations.md and journal/study-priority.md.
#pragma once

#include "gateway/delivery/destination_client.h"
#include "gateway/delivery/mllp_client.h"

namespace twinfer::gateway {

// Construct it before the transaction that takes the study's lease. The message is then acknowledged or aborted before
// that lease ends, also if this process is paused in between.
struct MessageTiming {
  static constexpr Duration kMaxWriteDelay = std::chrono::seconds(5);
  static constexpr Duration kClockMargin = std::chrono::seconds(1);

  explicit MessageTiming(Duration response_timeout)
      : lease_duration(kMaxWriteDelay + response_timeout + kClockMargin) {}

  TimePoint write_deadline = std::chrono::steady_clock::now() + kMaxWriteDelay;
  Duration lease_duration;
};

// Logs, counts and stores those of MllpClient::take_late_refusals().
void record_late_refusals(DeliveryContext& context, MllpClient& receiver);

std::unique_ptr<DestinationClient> create_hl7_client(DeliveryContext& context, const Destination& destination);

}  // namespace twinfer::gateway
