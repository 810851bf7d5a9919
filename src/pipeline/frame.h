// The wire format between the two engines of a session.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <variant>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/result.h"

namespace twinfer::pipeline {

inline constexpr size_t kFrameHeaderBytes = 56;
inline constexpr size_t kMaxFramePayloadBytes = size_t{1} << 20;
// A message may be sent as several frames, which start at multiples of this size.
inline constexpr size_t kFragmentBytes = 1024;

struct Frame {
  std::array<uint8_t, kFrameHeaderBytes> header{};
  Buffer payload;  // Empty unless the kind is kMessage.
};

struct ScanId {
  BatchId batch{};
  uint32_t scan_index = 0;

  auto operator<=>(const ScanId&) const = default;
};

enum class JobKind : uint8_t { kOtBootstrap, kDigests, kPads, kTriples, kGuardBits };

struct JobId {
  JobKind kind{};
  std::array<uint8_t, 16> subject{};  // The id of the session, weight mask or bundle that the job serves.

  auto operator<=>(const JobId&) const = default;
};

// A flow is one scan, the opening of one weight mask, or one job. Each flow has its own tile graph state and credits.
using FlowId = std::variant<ScanId, WeightMaskId, JobId>;

// A job's first frame is kReady. It permits the partner to send the others. kDueTime tells the partner the job's
// due time at the sender.
enum class FrameKind : uint8_t { kMessage, kCredit, kReady, kDueTime };

struct FrameHeader {
  SessionId session;
  FlowId flow;
  FrameKind kind = FrameKind::kMessage;
  uint32_t gate_index = 0;  // The layer index in a weight mask's flow, and the stage index in a job's.
  uint32_t flight_index = 0;
  uint32_t tile_index = 0;  // The index of the grant in a kCredit frame, and milliseconds from now in a kDueTime frame.
  uint32_t fragment_index = 0;  // The payload's offset in its message, in units of kFragmentBytes.
  // The values of a message's frames add up to the ring::compute_array_checksum() that it had after its task.
  uint64_t checksum = 0;
};

std::array<uint8_t, kFrameHeaderBytes> encode_frame_header(const FrameHeader& header);
Result<FrameHeader> parse_frame_header(Bytes bytes);

std::string format_flow_id(const FlowId& flow);

// Background frames are the messages of jobs, and of a weight mask that no scan waits for.
enum class TrafficClass { kForeground, kBackground };

// The path to the partner's engine. It may reorder frames, but neither loses nor repeats one. Its methods are called
// on the loop's thread and must not call the engine.
class FrameLink {
 public:
  virtual ~FrameLink() = default;

  // After returning false, the link calls Engine::resume_sending() once it can take a frame again.
  virtual bool can_send_frame(TrafficClass traffic_class) const = 0;
  // The largest payload of the next frame: a multiple of kFragmentBytes. Needs a true result of can_send_frame().
  virtual size_t get_max_payload_bytes() const = 0;
  virtual void send_frame(TrafficClass traffic_class, Frame frame) = 0;
};

}  // namespace twinfer::pipeline
