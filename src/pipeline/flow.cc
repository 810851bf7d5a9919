#include "pipeline/flow.h"

namespace twinfer::pipeline {
namespace {

bool is_within_credit(const Direction& direction, MessageIndex index, uint32_t grant_count) {
  return direction.messages[index].end_offset <=
         direction.credit.window_bytes + grant_count * direction.credit.grant_bytes;
}

// The fragments that hold the first `byte_count` bytes of a message.
FragmentMask get_fragment_mask(size_t byte_count) {
  return ~(~FragmentMask() << ring::divide_rounding_up(byte_count, kFragmentBytes));
}

}  // namespace

Flow::Flow(const TileGraph& graph)
    : graph_(graph),
      predecessor_counts_(graph.predecessor_counts),
      incomplete_node_count_(graph.nodes.size()),
      outgoing_(graph.outgoing.messages.size()),
      incoming_(graph.incoming.messages.size()),
      incoming_checksums_(graph.incoming.messages.size()),
      is_message_received_(graph.incoming.messages.size()),
      is_grant_received_(graph.outgoing.credit.grant_count) {}

size_t Flow::get_buffered_bytes() const {
  size_t byte_count = 0;
  for (const OutgoingMessage& message : outgoing_) {
    byte_count += message.payload.size() - message.offset;
  }
  for (const Buffer& payload : incoming_) {
    byte_count += payload.size();
  }
  return byte_count;
}

size_t Flow::get_unsent_bytes() const { return graph_.outgoing.get_total_bytes() - sent_bytes_; }

void Flow::signal_event(NodeIndex node_index) {
  TWINFER_CHECK(predecessor_counts_[node_index] > 0);
  if (--predecessor_counts_[node_index] > 0) {
    return;
  }
  const TileNode& node = graph_.nodes[node_index];
  const uint64_t due_key = uint64_t{node.due_depth} << 32 | node_index;
  if (node.kind == NodeKind::kEvent) {
    complete_node(node);
  } else if (node.kind == NodeKind::kSend) {
    sends_.push(due_key);
  } else if (node.outgoing_message != kNoMessage) {
    writing_tasks_.push(node_index);
  } else {
    local_tasks_.push(due_key);
  }
}

void Flow::complete_node(const TileNode& node) {
  --incomplete_node_count_;
  for (const NodeIndex successor : node.successors) {
    signal_event(successor);
  }
}

const TileNode* Flow::peek_node(const ReadyQueue& queue) const {
  return queue.empty() ? nullptr : &graph_.nodes[static_cast<NodeIndex>(queue.top())];
}

const TileNode* Flow::peek_writing_task() const {
  const TileNode* task = peek_node(writing_tasks_);
  return task != nullptr && is_within_credit(graph_.outgoing, task->outgoing_message, received_grant_count_) ? task
                                                                                                             : nullptr;
}

const TileNode* Flow::peek_task() const {
  const TileNode* local = peek_node(local_tasks_);
  const TileNode* writing = peek_writing_task();
  if (writing == nullptr) {
    return local;
  }
  return local != nullptr && local->due_depth < writing->due_depth ? local : writing;
}

const TileNode* Flow::peek_send() const { return peek_node(sends_); }

Buffer Flow::take_task(const TileNode& task) {
  ReadyQueue& queue = task.outgoing_message == kNoMessage ? local_tasks_ : writing_tasks_;
  TWINFER_CHECK(peek_node(queue) == &task);
  queue.pop();
  return task.incoming_message == kNoMessage ? Buffer() : std::move(incoming_[task.incoming_message]);
}

void Flow::complete_task(const TileNode& task, OutgoingMessage message) {
  if (task.outgoing_message != kNoMessage) {
    outgoing_[task.outgoing_message] = std::move(message);
  }
  if (task.incoming_message != kNoMessage) {
    const TileMessage& consumed = graph_.incoming.messages[task.incoming_message];
    consumed_bytes_ += consumed.byte_count;
    exchanged_stage_index_ = std::max(exchanged_stage_index_, consumed.stage_index);
  }
  complete_node(task);
}

Flow::OutgoingMessage Flow::take_send(size_t max_byte_count) {
  const TileNode& send = *peek_send();
  OutgoingMessage& message = outgoing_[send.outgoing_message];
  const size_t message_bytes = graph_.outgoing.messages[send.outgoing_message].byte_count;
  const size_t byte_count = std::min(max_byte_count, message_bytes - message.offset);
  OutgoingMessage fragment{byte_count == message_bytes
                               ? std::move(message.payload)
                               : Buffer::copy_from(Bytes(message.payload).subspan(message.offset, byte_count)),
                           message.ready_time, message.offset, std::exchange(message.checksum, 0)};
  message.offset += byte_count;
  sent_bytes_ += byte_count;
  if (message.offset < message_bytes) {
    return fragment;
  }
  message = {};
  sends_.pop();
  ++exchanged_frame_count_;
  complete_node(send);
  return fragment;
}

Result<const TileMessage*> Flow::receive_message(const FrameHeader& header, Buffer payload) {
  const Direction& direction = graph_.incoming;
  const auto tiles = direction.tiles_by_gate_and_flight.find({header.gate_index, header.flight_index});
  if (tiles == direction.tiles_by_gate_and_flight.end() || header.tile_index >= tiles->second.size()) {
    return make_error(ErrorCode::kProtocolViolation, "unknown gate, flight or tile");
  }
  const MessageIndex index = tiles->second[header.tile_index];
  const TileMessage& message = direction.messages[index];
  const size_t offset = header.fragment_index * kFragmentBytes;
  const size_t end_offset = offset + payload.size();
  if (payload.empty() || end_offset > message.byte_count ||
      (end_offset < message.byte_count && end_offset % kFragmentBytes != 0)) {
    return make_error(ErrorCode::kProtocolViolation, "payload has {} bytes at offset {} of a message of {}",
                      payload.size(), offset, message.byte_count);
  }
  const FragmentMask fragments = get_fragment_mask(end_offset) & ~get_fragment_mask(offset);
  const auto partial = partial_messages_.find(index);
  const bool is_first_frame = partial == partial_messages_.end();
  if (is_message_received_[index] || (!is_first_frame && (partial->second.received_fragments & fragments).any())) {
    return make_error(ErrorCode::kProtocolViolation, "repeated frame");
  }
  if (!is_within_credit(direction, index, sent_grant_count_)) {
    return make_error(ErrorCode::kProtocolViolation, "frame exceeds the granted credit");
  }
  received_bytes_ += payload.size();
  incoming_checksums_[index] += header.checksum;
  if (payload.size() < message.byte_count) {
    PartialMessage& assembled = partial_messages_[index];
    if (is_first_frame) {
      assembled.payload = Buffer(message.byte_count);
    }
    std::ranges::copy(payload, assembled.payload.begin() + offset);
    assembled.received_fragments |= fragments;
    if (assembled.received_fragments != get_fragment_mask(message.byte_count)) {
      return static_cast<const TileMessage*>(nullptr);
    }
    payload = std::move(partial_messages_.extract(index).mapped().payload);
  }
  is_message_received_[index] = true;
  ++exchanged_frame_count_;
  incoming_[index] = std::move(payload);
  signal_event(message.receive_node);
  return &message;
}

Status Flow::receive_grant(const FrameHeader& header, size_t payload_bytes) {
  if (payload_bytes != 0) {
    return make_error(ErrorCode::kProtocolViolation, "payload has {} bytes, expected 0", payload_bytes);
  }
  if (header.gate_index != 0 || header.flight_index != 0 || header.tile_index >= graph_.outgoing.credit.grant_count) {
    return make_error(ErrorCode::kProtocolViolation, "unknown credit grant");
  }
  if (is_grant_received_[header.tile_index]) {
    return make_error(ErrorCode::kProtocolViolation, "repeated credit grant");
  }
  is_grant_received_[header.tile_index] = true;
  ++received_grant_count_;
  return {};
}

std::optional<uint32_t> Flow::take_grant() {
  if (sent_grant_count_ == graph_.incoming.credit.grant_count ||
      consumed_bytes_ < (sent_grant_count_ + 1) * graph_.incoming.credit.grant_bytes) {
    return std::nullopt;
  }
  return sent_grant_count_++;
}

}  // namespace twinfer::pipeline
