// Tells a wire checker which messages between two servers are retransmissions. Those repeat an earlier message byte
// for byte, with its session id, so they reveal nothing further. Any other message is checked as a new one.
#pragma once

#include <optional>
#include <string_view>
#include <unordered_set>

#include "peer.pb.h"

namespace twinfer::server::testing {

// Of the connection that `message` opens. Absent if it opens none, or the first control connection of a session.
inline std::optional<uint64_t> find_resumption_number(const wire::PeerMessage& message) {
  if (message.has_join()) {
    return message.join().resumption_number();
  }
  return message.has_resumption() ? std::optional(message.resumption().resumption_number()) : std::nullopt;
}

class RetransmissionFilter {
 public:
  // True if `sender_name` has sent the same bytes before, but only on connections with another `resumption_number`.
  bool check_retransmission(std::string_view sender_name, uint64_t resumption_number, std::string_view header,
                            std::string_view payload) {
    uint64_t hash = 0;
    for (const std::string_view part : {sender_name, header, payload}) {
      hash = (hash ^ std::hash<std::string_view>()(part)) * 0x9e3779b97f4a7c15;
    }
    const bool is_repeated = !message_hashes_.insert(hash).second;
    return transmission_hashes_.insert(hash + resumption_number).second && is_repeated;
  }

 private:
  std::unordered_set<uint64_t> message_hashes_;
  std::unordered_set<uint64_t> transmission_hashes_;
};

}  // namespace twinfer::server::testing
