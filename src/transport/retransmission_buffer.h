// Lets ordered streams of messages continue on new connections without a loss or a repetition. Both ends count the
// messages of each stream, and the sender keeps each one until the receiver's count has passed it.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "transport/network.h"

namespace twinfer::transport {

class RetransmissionBuffer {
 public:
  // A receiver that leaves more than `max_bytes` unacknowledged loses the retransmission of those messages.
  RetransmissionBuffer(size_t stream_count, size_t max_bytes) : streams_(stream_count), max_bytes_(max_bytes) {}

  void add_message(size_t stream_index, const std::string& header, const Payload& payload);
  // `received_counts` has the receiver's untrusted message count for each stream. The next two fail if it counts a
  // message that was not sent. A count may be outdated here.
  Status release_messages(std::span<const uint64_t> received_counts);
  // Releases the received messages. Also fails, with kUnavailable, unless the buffer holds all others.
  Status prepare_retransmission(std::span<const uint64_t> received_counts);
  // Sends the stream's messages, which stay in the buffer. Fails, and sends none, if the buffer has overflowed since
  // prepare_retransmission().
  Status retransmit_messages(size_t stream_index, Connection& connection) const;

  size_t get_byte_count() const { return byte_count_; }
  // Whether the buffer holds every message that the receiver has not counted.
  bool is_complete() const;

 private:
  struct Entry {
    std::string header;
    Payload payload;

    size_t get_byte_count() const { return sizeof(Entry) + header.size() + payload.get_bytes().size(); }
  };
  struct Stream {
    uint64_t sent_count = 0;
    uint64_t received_count = 0;
    std::deque<Entry> entries;  // The last of the sent messages.

    uint64_t get_first_index() const { return sent_count - entries.size(); }
  };

  Status check_stream(size_t stream_index, uint64_t received_count) const;

  std::vector<Stream> streams_;
  size_t max_bytes_;
  size_t byte_count_ = 0;
};

}  // namespace twinfer::transport
