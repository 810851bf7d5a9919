#include "pipeline/testing/memory_link.h"

#include <gtest/gtest.h>

namespace twinfer::pipeline::testing {

void MemoryLink::connect_engines(Engine& sender, Engine& receiver) {
  sender_ = &sender;
  receiver_ = &receiver;
}

void MemoryLink::send_frame(TrafficClass traffic_class, Frame frame) {
  TWINFER_CHECK(can_send_frame(traffic_class) && frame.payload.size() <= kMaxFramePayloadBytes);
  ++in_flight_frame_count_;
  sent_bytes_ += frame.header.size() + frame.payload.size();
  if (observer_) {
    observer_(frame);
  }
  const Duration delay = options_.delay + Duration(generator_() % (options_.jitter.count() + 1));
  loop_.post_after(
      delay, lifetime_.bind_callback([this, frame = std::move(frame)]() mutable { deliver_frame(std::move(frame)); }));
}

void MemoryLink::deliver_frame(Frame frame) {
  const Status status = receiver_->receive_frame(frame.header, std::move(frame.payload));
  EXPECT_TRUE(status.is_ok() || options_.allows_refused_frames) << status.get_error().message;
  if (in_flight_frame_count_-- == options_.max_in_flight_frame_count) {
    sender_->resume_sending();
  }
}

}  // namespace twinfer::pipeline::testing
