// The progress of one tile graph at one party: ready nodes, buffered messages and credits. No I/O and no arithmetic.
#pragma once

#include <bitset>
#include <optional>
#include <queue>
#include <vector>

#include "base/buffer.h"
#include "base/event_loop.h"
#include "pipeline/frame.h"
#include "pipeline/tile_graph.h"

namespace twinfer::pipeline {

using FragmentMask = std::bitset<kMaxFramePayloadBytes / kFragmentBytes>;

class Flow {
 public:
  struct OutgoingMessage {
    Buffer payload;
    TimePoint ready_time;
    size_t offset = 0;  // Of the first unsent byte, or of a fragment's payload.
    uint64_t checksum = 0;
  };

  // `graph` outlives the flow.
  explicit Flow(const TileGraph& graph);

  bool is_complete() const { return incomplete_node_count_ == 0; }
  size_t get_buffered_bytes() const;
  size_t get_unsent_bytes() const;
  // Sent and received.
  size_t get_exchanged_bytes() const { return sent_bytes_ + received_bytes_; }
  size_t get_exchanged_frame_count() const { return exchanged_frame_count_; }
  bool is_partner_ahead() const { return received_bytes_ > sent_bytes_; }
  // The latest stage of which a task has consumed the partner's message. Both parties have started it.
  uint32_t get_exchanged_stage_index() const { return exchanged_stage_index_; }

  // Reports the external event of the start node or of a weight layer node.
  void signal_event(NodeIndex node_index);

  // The most urgent ready task for whose message, if any, there is credit; the most urgent ready send node. Or null.
  const TileNode* peek_task() const;
  const TileNode* peek_writing_task() const;  // Among the tasks with a message.
  const TileNode* peek_send() const;
  // The sender's checksum of the message that `task` consumes, or 0.
  uint64_t get_incoming_checksum(const TileNode& task) const {
    return task.incoming_message == kNoMessage ? 0 : incoming_checksums_[task.incoming_message];
  }
  // Removes the task that peek_task() returns. Returns the message that it consumes, or an empty buffer.
  Buffer take_task(const TileNode& task);
  void complete_task(const TileNode& task, OutgoingMessage message);
  // The next fragment of the message of peek_send(), of at most `max_byte_count`. The last one completes that node.
  OutgoingMessage take_send(size_t max_byte_count = kMaxFramePayloadBytes);

  // `header` and `payload` are untrusted. Returns null while the message lacks a fragment.
  Result<const TileMessage*> receive_message(const FrameHeader& header, Buffer payload);
  Status receive_grant(const FrameHeader& header, size_t payload_bytes);
  // The index of the next grant to send, if enough has been consumed.
  std::optional<uint32_t> take_grant();

 private:
  // Each entry is a sort key above a node index.
  using ReadyQueue = std::priority_queue<uint64_t, std::vector<uint64_t>, std::greater<>>;

  struct PartialMessage {
    Buffer payload;
    FragmentMask received_fragments;
  };

  void complete_node(const TileNode& node);
  const TileNode* peek_node(const ReadyQueue& queue) const;

  const TileGraph& graph_;
  std::vector<uint32_t> predecessor_counts_;
  size_t incomplete_node_count_;
  ReadyQueue local_tasks_;    // By due depth.
  ReadyQueue writing_tasks_;  // By message offset, so the first needs the least credit.
  ReadyQueue sends_;          // By due depth.

  std::vector<OutgoingMessage> outgoing_;
  std::vector<Buffer> incoming_;
  std::vector<uint64_t> incoming_checksums_;
  std::map<MessageIndex, PartialMessage> partial_messages_;
  std::vector<bool> is_message_received_;
  std::vector<bool> is_grant_received_;
  uint32_t received_grant_count_ = 0;
  uint32_t sent_grant_count_ = 0;
  size_t sent_bytes_ = 0;
  size_t received_bytes_ = 0;
  size_t consumed_bytes_ = 0;
  size_t exchanged_frame_count_ = 0;
  uint32_t exchanged_stage_index_ = 0;
};

}  // namespace twinfer::pipeline
