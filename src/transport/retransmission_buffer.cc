#include "transport/retransmission_buffer.h"

namespace twinfer::transport {

void RetransmissionBuffer::add_message(size_t stream_index, const std::string& header, const Payload& payload) {
  Stream& stream = streams_[stream_index];
  ++stream.sent_count;
  byte_count_ += stream.entries.emplace_back(Entry{header, payload}).get_byte_count();
  if (byte_count_ > max_bytes_) {
    for (Stream& other : streams_) {
      other.entries.clear();
    }
    byte_count_ = 0;
  }
}

Status RetransmissionBuffer::release_messages(std::span<const uint64_t> received_counts) {
  if (received_counts.size() != streams_.size()) {
    return make_error(ErrorCode::kProtocolViolation, "the receiver counts the messages of {} streams, expected {}",
                      received_counts.size(), streams_.size());
  }
  for (size_t index = 0; index < streams_.size(); ++index) {
    Stream& stream = streams_[index];
    if (received_counts[index] > stream.sent_count) {
      return make_error(ErrorCode::kProtocolViolation, "the receiver counts {} messages in stream {}, but {} were sent",
                        received_counts[index], index, stream.sent_count);
    }
    stream.received_count = std::max(stream.received_count, received_counts[index]);
    for (; stream.get_first_index() < received_counts[index]; stream.entries.pop_front()) {
      byte_count_ -= stream.entries.front().get_byte_count();
    }
  }
  return {};
}

Status RetransmissionBuffer::prepare_retransmission(std::span<const uint64_t> received_counts) {
  TWINFER_RETURN_IF_ERROR(release_messages(received_counts));
  for (size_t index = 0; index < streams_.size(); ++index) {
    TWINFER_RETURN_IF_ERROR(check_stream(index, received_counts[index]));
  }
  return {};
}

bool RetransmissionBuffer::is_complete() const {
  return std::ranges::all_of(streams_,
                             [](const Stream& stream) { return stream.received_count == stream.get_first_index(); });
}

Status RetransmissionBuffer::check_stream(size_t stream_index, uint64_t received_count) const {
  if (received_count < streams_[stream_index].get_first_index()) {
    return make_error(ErrorCode::kUnavailable, "the receiver lacks message {} of stream {}, which was released",
                      received_count, stream_index);
  }
  return {};
}

Status RetransmissionBuffer::retransmit_messages(size_t stream_index, Connection& connection) const {
  TWINFER_RETURN_IF_ERROR(check_stream(stream_index, streams_[stream_index].received_count));
  for (const Entry& entry : streams_[stream_index].entries) {
    connection.send_serialized(entry.header, entry.payload);
  }
  return {};
}

}  // namespace twinfer::transport
