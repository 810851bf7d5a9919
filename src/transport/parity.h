// Forward error correction across connections. A parity message is the XOR of a group of messages, so the receiver
// restores any one of them without waiting for TCP to retransmit it.
//
// All headers have one size. A ParityTag follows the header of each member of a group and of its parity message.
#pragma once

#include <map>

#include "transport/network.h"

namespace twinfer::transport {

inline constexpr size_t kMaxParityPayloadBytes = 32 << 10;
inline constexpr size_t kMaxParityMemberCount = 31;

struct ParityTag {
  uint32_t group_id = 0;
  uint16_t payload_bytes = 0;  // In a parity message, the XOR of the members' sizes.
  uint8_t index = 0;           // In a parity message, the number of members.
  uint8_t is_parity = 0;
};

// The XOR of messages, with the shorter payloads padded by zeros.
struct MessageSum {
  std::string header;
  Buffer payload;  // Empty, or kMaxParityPayloadBytes long.
  size_t max_payload_bytes = 0;
  uint16_t payload_bytes = 0;

  void add_message(std::string_view message_header, Bytes message_payload, const ParityTag& tag);
};

class ParityEncoder {
 public:
  // Adds the message to the open group, and appends its tag to `header`.
  void add_member(std::string& header, Bytes payload);
  size_t get_member_count() const { return member_count_; }
  // Closes the open group.
  Message take_parity_message();

 private:
  uint32_t group_id_ = 0;
  uint8_t member_count_ = 0;
  MessageSum sum_;
};

class ParityDecoder {
 public:
  static constexpr size_t kMaxOpenGroupCount = 4096;

  explicit ParityDecoder(size_t header_bytes) : header_bytes_(header_bytes) {}

  // `message` is untrusted. Returns the messages to deliver: `message` itself unless it is a parity message or was
  // restored earlier, and one that it restores. A message without a tag passes unchanged.
  Result<std::vector<Message>> decode_message(Message message);

 private:
  struct Group {
    MessageSum sum;
    uint32_t received_mask = 0;  // By index.
    uint32_t complete_mask = 0;  // 0 until the parity message arrives.
    bool has_restored_member = false;
  };

  size_t header_bytes_;
  std::map<uint32_t, Group> groups_;
};

}  // namespace twinfer::transport
