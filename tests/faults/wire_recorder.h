// Writes what the tap sees, for checker.py. The log has two files:
//
//   PREFIX.jsonl         One event per line: a message that carries identifiers, or the first frame of a flow or job.
//   PREFIX.fingerprints  One FingerprintRecord per seed, chunk of corrections, share, masked payload and job message.
#pragma once

#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>

#include "pipeline/frame.h"
#include "server/testing/retransmission_filter.h"
#include "transport/network.h"

namespace twinfer::faults {

// One direction of one connection.
struct Direction {
  uint64_t connection_index = 0;
  identity::Identity sender;
  identity::Identity receiver;
};

class WireRecorder {
 public:
  explicit WireRecorder(const std::string& path_prefix);

  void record_message(const Direction& direction, const transport::Message& message);
  void record_close(const Direction& direction);
  void flush_files();

 private:
  struct FingerprintRecord {
    uint64_t content = 0;  // A hash of bytes that are uniformly random in a correct run. 0 if there are too few.
    uint64_t address = 0;  // A hash of the sender and of the identifiers under which the bytes were sent.
    uint64_t event_index = 0;
  };

  void record_peer_message(const Direction& direction, const transport::Message& message);
  bool check_retransmission(const Direction& direction, const transport::Message& message);
  void record_dealer_response(const Direction& direction, const transport::Message& message);
  void record_client_request(const Direction& direction, const transport::Message& message);
  void record_client_response(const Direction& direction, const transport::Message& message);
  // Returns the event's line index.
  uint64_t write_event(const Direction& direction, const char* kind, nlohmann::json fields);
  void write_fingerprint(uint64_t event_index, const std::string& address, Bytes content);

  std::ofstream events_;
  std::ofstream fingerprints_;
  uint64_t event_count_ = 0;
  std::set<uint64_t> data_connection_indices_;
  std::map<uint64_t, uint64_t> resumption_numbers_;  // By connection index.
  server::testing::RetransmissionFilter retransmissions_;
  std::map<std::string, uint64_t> first_event_indices_;  // Of each flow and each half of a bundle.
};

// Ignores the tag of a parity group's member. Fails for a parity message and for a control message.
Result<pipeline::FrameHeader> parse_frame(const transport::Message& message);

}  // namespace twinfer::faults
