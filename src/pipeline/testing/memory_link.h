// One direction of a link between two engines on the same event loop.
#pragma once

#include <random>

#include "base/event_loop.h"
#include "pipeline/engine.h"

namespace twinfer::pipeline::testing {

struct LinkOptions {
  Duration delay{};
  Duration jitter{};  // Each frame gets a uniform extra delay of up to this, which reorders frames.
  size_t max_in_flight_frame_count = SIZE_MAX;
  size_t max_payload_bytes = kMaxFramePayloadBytes;
  bool allows_refused_frames = false;  // For an engine that is expected to stop.
};

class MemoryLink final : public FrameLink {
 public:
  MemoryLink(EventLoop& loop, const LinkOptions& options, uint64_t seed)
      : loop_(loop), options_(options), generator_(seed) {}

  void connect_engines(Engine& sender, Engine& receiver);
  // Discards the frames in flight. Call it before either engine is destroyed.
  void disconnect_engines() { lifetime_.cancel_callbacks(); }
  // `observer` sees each frame when it is sent.
  void set_frame_observer(Callback<void(const Frame&)> observer) { observer_ = std::move(observer); }

  bool can_send_frame(TrafficClass /*traffic_class*/) const override {
    return in_flight_frame_count_ < options_.max_in_flight_frame_count;
  }
  size_t get_max_payload_bytes() const override { return options_.max_payload_bytes; }
  void send_frame(TrafficClass traffic_class, Frame frame) override;

  uint64_t get_sent_bytes() const { return sent_bytes_; }

 private:
  // Fails the test if the receiver refuses `frame`, unless the options allow that.
  void deliver_frame(Frame frame);

  EventLoop& loop_;
  LinkOptions options_;
  std::mt19937_64 generator_;
  Engine* sender_ = nullptr;
  Engine* receiver_ = nullptr;
  Callback<void(const Frame&)> observer_;
  size_t in_flight_frame_count_ = 0;
  uint64_t sent_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinfer::pipeline::testing
