#include "pipeline/frame.h"

#include <bit>

namespace twinfer::pipeline {
namespace {

constexpr uint8_t kMagic = 0xf7;
constexpr uint8_t kVersion = 1;

struct WireHeader {
  uint8_t magic = kMagic;
  uint8_t version = kVersion;
  uint8_t is_weight_mask = 0;
  uint8_t is_credit = 0;
  uint32_t gate_index = 0;
  uint32_t flight_index = 0;
  uint32_t tile_index = 0;
  std::array<uint8_t, 16> session{};
  std::array<uint64_t, 2> flow{};  // The batch and the scan index, or the weight mask id.
};
static_assert(sizeof(WireHeader) == kFrameHeaderBytes && std::endian::native == std::endian::little);

}  // namespace

std::array<uint8_t, kFrameHeaderBytes> encode_frame_header(const FrameHeader& header) {
  WireHeader wire{.is_credit = header.is_credit,
                  .gate_index = header.gate_index,
                  .flight_index = header.flight_index,
                  .tile_index = header.tile_index,
                  .session = header.session.bytes};
  if (const auto* scan = std::get_if<ScanId>(&header.flow)) {
    wire.flow = {static_cast<uint64_t>(scan->batch), scan->scan_index};
  } else {
    wire.is_weight_mask = 1;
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
  if (wire.is_weight_mask > 1 || wire.is_credit > 1 || (wire.is_weight_mask == 0 && wire.flow[1] > UINT32_MAX)) {
    return make_error(ErrorCode::kProtocolViolation, "frame header has a flag or scan index out of range");
  }
  return FrameHeader{.session = {wire.session},
                     .flow = wire.is_weight_mask != 0
                                 ? FlowId(std::bit_cast<WeightMaskId>(wire.flow))
                                 : FlowId(ScanId{BatchId{wire.flow[0]}, static_cast<uint32_t>(wire.flow[1])}),
                     .is_credit = wire.is_credit != 0,
                     .gate_index = wire.gate_index,
                     .flight_index = wire.flight_index,
                     .tile_index = wire.tile_index};
}

std::string format_flow_id(const FlowId& flow) {
  if (const auto* scan = std::get_if<ScanId>(&flow)) {
    return fmt::format("batch {} scan {}", static_cast<uint64_t>(scan->batch), scan->scan_index);
  }
  return "weight mask " + std::get<WeightMaskId>(flow).to_hex();
}

}  // namespace twinfer::pipeline
