// What the choice of a gate minimizes. cost_model.h derives the weights from the link and the program.
#pragma once

#include <cstdint>

#include "protocol/material.h"
#include "ring/bit_packing.h"

namespace twinfer::protocol {

// The cost of one bit that one server sends to the other during a scan.
inline constexpr uint64_t kOnlineBitCost = 120;

// Per element. With more, one piece of a gate's material would exceed a chunk.
inline constexpr unsigned kMaxStoredBits = kMaxChunkBytes / kMaxPieceBlockCount / ring::kBlockBytesPerBit;

inline constexpr uint64_t kLongGateFlightCount = 2;

// What a gate of either mode uses, per element.
struct GateUsage {
  uint64_t online_bits = 0;  // The sum of both directions.
  uint64_t ot_count = 0;
  uint64_t dealer_bits = 0;
  uint64_t flight_count = 0;
};

// The defaults are those of the default link, for a scan whose latency does not matter.
struct CostWeights {
  uint64_t ot = kOnlineBitCost;
  uint64_t dealer_bit = kOnlineBitCost / 3;
  uint64_t flight = 0;  // One element's part.
  // Whether a gate may take up to kLongGateFlightCount more flights than its operation's nominal ones.
  bool allows_long_gates = false;

  uint64_t weigh_usage(const GateUsage& usage) const {
    return kOnlineBitCost * usage.online_bits + ot * usage.ot_count + dealer_bit * usage.dealer_bits +
           flight * usage.flight_count;
  }
  // For a part of a gate that cannot save a flight by itself.
  CostWeights ignore_flights() const { return {ot, dealer_bit}; }
};

}  // namespace twinfer::protocol
