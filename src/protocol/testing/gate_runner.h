// Runs the dealer and both parties of one gate in memory.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "protocol/gates/gate.h"

namespace twinfer::protocol::testing {

inline constexpr CostWeights kFewestFlights{.flight = uint64_t{1} << 40};
inline constexpr CostWeights kFewestOnlineBits{.ot = 0, .dealer_bit = kOnlineBitCost / 12};
inline constexpr CostWeights kSmallBundles{.ot = 7 * kOnlineBitCost, .dealer_bit = 4 * kOnlineBitCost};
inline constexpr CostWeights kLongGates{.max_long_flight_count = kLongGateFlightCount};
inline constexpr std::array kWeightCases{CostWeights(), kFewestFlights, kFewestOnlineBits, kSmallBundles, kLongGates};

struct GateRunOptions {
  uint64_t seed = 1;
  uint32_t gate_index = 0;
  size_t corrected_party = 0;
  bool has_input_offset = false;
  // The blocks of input for each block of output.
  size_t input_count = 1;
  // The largest tile of the dealer, and of each party.
  size_t dealer_tile_block_count = SIZE_MAX;
  std::array<size_t, 2> party_tile_block_counts = {SIZE_MAX, SIZE_MAX};
  // Every buffer starts with this byte, which reveals bytes that a gate does not write.
  uint8_t initial_byte = 0;
};

class GateRunner {
 public:
  // Shares `inputs` modulo 2^input_bits, padded with zeros to whole blocks. The shares' other bits are random.
  GateRunner(const Gate& gate, const std::vector<int64_t>& inputs, unsigned input_bits, const GateRunOptions& options);

  void deal_corrections();
  void evaluate_round(size_t party_index, size_t round_index);
  // Runs the dealer and every round.
  void run_protocol();

  // The sum of the output shares and the offset modulo 2^output_bits, without the padding.
  std::vector<uint32_t> reconstruct_outputs(unsigned output_bits) const;
  // The XOR of the shares of each element's out-of-range bit. Requires Gate::has_range_bit().
  std::vector<uint32_t> reconstruct_range_bits() const;
  Bytes get_corrections() const { return corrections_; }
  Bytes get_message(size_t party_index, size_t flight_index) const {
    return parties_[party_index].messages[flight_index];
  }

 private:
  struct Party {
    std::unique_ptr<ring::Prg> prg;
    RingArray input;
    Buffer state;
    std::vector<Buffer> messages;
    RingArray output;
    Buffer range_bits;
  };

  const Gate& gate_;
  GateRunOptions options_;
  size_t element_count_;
  size_t block_count_;
  RingArray input_offset_;
  RingArray output_offset_;
  Buffer corrections_;
  std::array<Party, 2> parties_;
};

}  // namespace twinfer::protocol::testing
