// Sends each result as one ORU^R01. See journal/destinations.md and journal/study-priority.md.
#pragma once

#include <future>
#include <list>

#include "gateway/delivery/destination_client.h"
#include "gateway/delivery/mllp_client.h"
#include "gateway/spool/retraction_queue.h"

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

// One sender's connection to the receiver. It starts no message on an expired MllpClient, and records late refusals.
// Used by one thread, except for cancel_transfers().
class Hl7Connection {
 public:
  // The references outlive it.
  Hl7Connection(DeliveryContext& context, const Destination& destination);

  bool is_open() const { return client_->is_open(); }
  bool has_expired() const { return client_->has_expired(); }
  // Replaces a closed or expired connection.
  Status ensure_connection();
  Status send_message(std::string_view message, const std::string& control_id, TimePoint write_deadline,
                      Duration timeout);
  // Logs a failure. False if no attempt was possible or needed: see start_retraction().
  bool attempt_retraction(const DueRetraction& retraction, Duration timeout);
  // Another thread waits for the outstanding acknowledgements.
  void finish_connection();
  void cancel_transfers();

 private:
  struct ClosingConnection {
    std::shared_ptr<MllpClient> client;
    std::shared_future<void> completion;  // Its destructor joins the thread.
  };

  std::shared_ptr<MllpClient> create_client() const;
  Result<bool> send_retraction(const DueRetraction& retraction, Duration timeout);

  DeliveryContext& context_;
  const Destination& destination_;
  std::atomic<bool> is_cancelled_ = false;
  std::mutex mutex_;  // Guards the replacement of `client_`, and `closing_connections_`.
  std::shared_ptr<MllpClient> client_;
  std::list<ClosingConnection> closing_connections_;
};

std::unique_ptr<DestinationClient> create_hl7_client(DeliveryContext& context, const Destination& destination);

}  // namespace twinfer::gateway
