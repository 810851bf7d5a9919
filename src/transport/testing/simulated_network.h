// In-memory networks on a virtual clock. Links are between hosts, and a host is the `host` of an Address.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "transport/network.h"

namespace twinfer::transport::testing {

// One direction between two hosts. All connections between them share the bandwidth.
struct LinkConditions {
  Duration delay = std::chrono::microseconds(100);
  // A seeded random extra delay of up to this much per message. Reorders messages between connections, not within one.
  Duration jitter{};
  double bandwidth_mbit_s = 0;  // 0 means no limit.
};

// Sees each message just before its delivery, and may change it.
using MessageObserver =
    std::function<void(const identity::Identity& sender, const identity::Identity& receiver, Message& message)>;

class SimulatedInternet {
 public:
  // `loop` carries the traffic. The internet and the networks may be destroyed in any order.
  explicit SimulatedInternet(EventLoop& loop, uint64_t seed = 0);

  // Callbacks run on `node_loop`, which may be a pausable view of the internet's loop and must outlive the network.
  // Destroying the network resets its connections and drops their queued messages, as the death of a process does.
  std::unique_ptr<Network> create_network(const std::string& host, const identity::Identity& identity,
                                          EventLoop& node_loop);
  std::unique_ptr<Network> create_network(const std::string& host, const identity::Identity& identity);

  void set_default_conditions(const LinkConditions& conditions);
  // Both directions.
  void set_link_conditions(const std::string& host, const std::string& other_host, const LinkConditions& conditions);
  // All connections of `host` share these rates in equal parts, as behind one router.
  void set_access_link(const std::string& host, double uplink_mbit_s, double downlink_mbit_s);
  // One direction. As in TCP, held messages and closes arrive in order after the partition; handshakes time out.
  void set_partitioned(const std::string& source_host, const std::string& destination_host, bool is_partitioned);
  // Both directions between `host` and all other hosts.
  void set_isolated(const std::string& host, bool is_isolated);
  // Fails both ends of every connection between the hosts, and drops the messages in transit.
  void reset_connections(const std::string& host, const std::string& other_host);
  // The present connections between the hosts deliver nothing more, as in TCP's backoff after a cut. New ones work.
  void stall_connections(const std::string& host, const std::string& other_host);

  void set_message_observer(MessageObserver observer);
  // Header and payload bytes that have left `source_host` for `destination_host`.
  uint64_t get_sent_byte_count(const std::string& source_host, const std::string& destination_host) const;

  struct State;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace twinfer::transport::testing
