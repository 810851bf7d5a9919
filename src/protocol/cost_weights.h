// What the choice of a gate minimizes. cost_model.h derives the weights from the link and the program.
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/material.h"
#include "ring/bit_packing.h"

namespace twinfer::protocol {

// The cost of one bit that one server sends to the other during a scan.
inline constexpr uint64_t kOnlineBitCost = 120;

// Per element. With more, one piece of a gate's material would exceed a chunk.
inline constexpr unsigned kMaxStoredBits = kMaxChunkBytes / kMaxPieceBlockCount / ring::kBlockBytesPerBit;

// The most flights that a gate takes beyond its nominal ones.
inline constexpr uint64_t kLongGateFlightCount = 3;
inline constexpr uint64_t kProhibitiveCost = uint64_t{1} << 50;

// What a gate of either mode uses, per element.
struct GateUsage {
  uint64_t online_bits = 0;  // The sum of both directions.
  uint64_t ot_count = 0;
  uint64_t dealer_bits = 0;
  uint64_t flight_count = 0;
};

// The defaults are for a scan whose bytes matter most. The compiler prices its widths with them.
struct CostWeights {
  uint64_t ot = kOnlineBitCost;
  uint64_t dealer_bit = kOnlineBitCost / 3;
  uint64_t flight = 0;  // One element's part.
  // The price of each flight beyond an operation's nominal ones, and how many of them a gate may take.
  uint64_t long_flight = 0;
  uint64_t max_long_flight_count = 0;

  uint64_t weigh_usage(const GateUsage& usage) const {
    return kOnlineBitCost * usage.online_bits + ot * usage.ot_count + dealer_bit * usage.dealer_bits +
           flight * usage.flight_count;
  }
  uint64_t weigh_usage(GateUsage usage, uint64_t nominal_flight_count) const {
    const uint64_t long_flight_count = usage.flight_count - std::min(usage.flight_count, nominal_flight_count);
    usage.flight_count -= long_flight_count;
    return weigh_usage(usage) +
           (long_flight_count > max_long_flight_count ? kProhibitiveCost : long_flight) * long_flight_count;
  }
  // For a part of a gate that cannot save a flight by itself.
  CostWeights ignore_flights() const { return {ot, dealer_bit}; }
};

}  // namespace twinfer::protocol
