#include "pipeline/frame.h"

#include <bit>

namespace twinfer::pipeline {
namespace {

constexpr uint8_t kMagic = 0xf7;
constexpr uint8_t kVersion = 4;
constexpr std::array kJobKindNames{"OT bootstrap of session", "digests of weight mask", "pads of bundle",
                                   "triples of bundle", "guard bits of bundle"};

// A job's flow kind is kFirstJobFlow plus its JobKind.
enum FlowKind : uint8_t { kScanFlow, kWeightMaskFlow, kFirstJobFlow };

struct WireHeader {
  uint8_t magic = kMagic;
  uint8_t version = kVersion;
  uint8_t flow_kind = kScanFlow;
  FrameKind frame_kind = FrameKind::kMessage;
  uint32_t gate_index = 0;
  uint16_t flight_index = 0;
  uint16_t fragment_index = 0;
  uint32_t tile_index = 0;
  std::array<uint8_t, 16> session{};
  std::array<uint64_t, 2> flow{};  // The batch and the scan index, the weight mask id, or the job's subject.
  uint64_t checksum = 0;
};
static_assert(sizeof(WireHeader) == kFrameHeaderBytes && std::endian::native == std::endian::little);

FlowId decode_flow_id(const WireHeader& wire) {
  switch (wire.flow_kind) {
    case kScanFlow:
      return ScanId{BatchId{wire.flow[0]}, static_cast<uint32_t>(wire.flow[1])};
    case kWeightMaskFlow:
      return std::bit_cast<WeightMaskId>(wire.flow);
    default:
      return JobId{static_cast<JobKind>(wire.flow_kind - kFirstJobFlow),
                   std::bit_cast<decltype(JobId::subject)>(wire.flow)};
  }
}

}  // namespace

std::array<uint8_t, kFrameHeaderBytes> encode_frame_header(const FrameHeader& header) {
  WireHeader wire{.frame_kind = header.kind,
                  .gate_index = header.gate_index,
                  .flight_index = static_cast<uint16_t>(header.flight_index),
                  .fragment_index = static_cast<uint16_t>(header.fragment_index),
                  .tile_index = header.tile_index,
                  .session = header.session.bytes,
                  .checksum = header.checksum};
  if (const auto* scan = std::get_if<ScanId>(&header.flow)) {
    wire.flow = {static_cast<uint64_t>(scan->batch), scan->scan_index};
  } else if (const auto* job = std::get_if<JobId>(&header.flow)) {
    wire.flow_kind = kFirstJobFlow + static_cast<uint8_t>(job->kind);
    wire.flow = std::bit_cast<decltype(wire.flow)>(job->subject);
  } else {
    wire.flow_kind = kWeightMaskFlow;
    wire.flow = std::bit_cast<decltype(wire.flow)>(std::get<WeightMaskId>(header.flow));
  }
  return std::bit_cast<std::array<uint8_t, kFrameHeaderBytes>>(wire);
}

Result<FrameHeader> parse_frame_header(Bytes bytes) {
  if (bytes.size() != kFrameHeaderBytes) {
    return make_error(ErrorCode::kProtocolViolation, "frame header has {} bytes, expected {}", bytes.size(),
                      kFrameHeaderBytes);
  }
  WireHeader wire;
  std::memcpy(&wire, bytes.data(), sizeof(wire));
  if (wire.magic != kMagic || wire.version != kVersion) {
    return make_error(ErrorCode::kProtocolViolation, "frame has magic {:#x} and version {}, expected {:#x} and {}",
                      wire.magic, wire.version, kMagic, kVersion);
  }
  if (wire.flow_kind >= kFirstJobFlow + kJobKindNames.size() || wire.frame_kind > FrameKind::kDueTime ||
      (wire.flow_kind == kScanFlow && wire.flow[1] > UINT32_MAX)) {
    return make_error(ErrorCode::kProtocolViolation, "frame header has a flag or scan index out of range");
  }
  return FrameHeader{.session = {wire.session},
                     .flow = decode_flow_id(wire),
                     .kind = wire.frame_kind,
                     .gate_index = wire.gate_index,
                     .flight_index = wire.flight_index,
                     .tile_index = wire.tile_index,
                     .fragment_index = wire.fragment_index,
                     .checksum = wire.checksum};
}

std::string format_flow_id(const FlowId& flow) {
  if (const auto* scan = std::get_if<ScanId>(&flow)) {
    return fmt::format("batch {} scan {}", static_cast<uint64_t>(scan->batch), scan->scan_index);
  }
  if (const auto* job = std::get_if<JobId>(&flow)) {
    return fmt::format("{} {:02x}", kJobKindNames[static_cast<size_t>(job->kind)], fmt::join(job->subject, ""));
  }
  return "weight mask " + std::get<WeightMaskId>(flow).to_hex();
}

}  // namespace twinfer::pipeline
