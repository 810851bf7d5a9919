// An interactive element-wise function on additive shares: its dealer side, party side and declared cost. No I/O.
// A gate works on whole blocks of ring::kBlockElementCount elements. All its randomness is addressed by (gate_index,
// stream, block), so the split of a tensor into tiles changes no value. A gate owns every stream of its gate_index.
#pragma once

#include <cstdint>
#include <memory>
#include <numeric>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "protocol/cost_weights.h"
#include "ring/prg.h"
#include "ring/range.h"

namespace twinfer::protocol {

// Per element.
struct GateCost {
  std::vector<unsigned> online_bits_per_flight;  // Each way.
  unsigned dealer_bits = 0;

  GateUsage get_usage() const {
    return {.online_bits = uint64_t{2} * std::reduce(online_bits_per_flight.begin(), online_bits_per_flight.end()),
            .dealer_bits = dealer_bits,
            .flight_count = online_bits_per_flight.size()};
  }
};

// The spans of a tile cover exactly its blocks, block after block, and are 64-byte aligned.
struct DealerTile {
  uint32_t gate_index = 0;
  ring::Range blocks;
  const ring::Prg* seeded_prg = nullptr;     // Of the party that receives only a seed.
  const ring::Prg* corrected_prg = nullptr;  // Of the party that also receives the corrections.
  // The gate's input is share 0 + share 1 + input_offset, and only the dealer knows the offset. Empty means zero.
  std::span<const uint32_t> input_offset;
  MutableBytes corrections;
  std::span<uint32_t> output_offset;  // Empty unless Gate::has_output_offset().
};

struct PartyTile {
  uint32_t gate_index = 0;
  ring::Range blocks;
  const ring::Prg* prg = nullptr;
  bool holds_corrections = false;  // True for exactly one party, which also adds the public constants.
  Bytes corrections;
  MutableBytes state;               // Kept between the rounds.
  std::span<const uint32_t> input;  // Round 0 only. The bits above the input ring are arbitrary.
  Bytes received;                   // The partner's message of the previous round.
  MutableBytes message;             // Every round but the last.
  std::span<uint32_t> output;       // The last round only. The bits above the output ring are arbitrary.
  MutableBytes range_bits;          // The last round only, if Gate::has_range_bit(). One plane per block.
};

// Immutable and thread-safe.
class Gate {
 public:
  virtual ~Gate() = default;

  virtual const GateCost& get_cost() const = 0;
  // Whether the output is share 0 + share 1 + DealerTile::output_offset.
  virtual bool has_output_offset() const { return false; }
  // Whether the gate also gives XOR shares of an out-of-range bit.
  virtual bool has_range_bit() const { return false; }
  // What the gate holds outside its object.
  virtual size_t get_memory_bytes() const { return 0; }
  virtual uint64_t compute_checksum() const = 0;
  // A multiple of 64.
  virtual size_t get_state_bytes_per_block() const = 0;
  virtual void deal_tile(const DealerTile& tile) const = 0;
  // A gate with n flights has the rounds 0 to n. Round r < n writes the message of flight r.
  virtual void evaluate_round(size_t round_index, const PartyTile& tile) const = 0;
};

// The condition of a requantize gate's out-of-range bit.
enum class RangeCheck {
  kNone,   // The gate has no such bit.
  kLower,  // floor(x / 2^shift) < 0
  kUpper,  // floor(x / 2^shift) >= 2^activation_bits
  kBoth,
};

// clamp(floor(x / 2^shift), 0, 2^activation_bits) modulo 2^output_bits, for x in the range that model::Requantize
// states. `shift` may be 0, and `output_bits` is any width from 1 on. The gates of this file take rings of up to 32
// bits, and those of ot_gates/catalog.h also wider ones.
struct RequantizeWidths {
  unsigned input_bits = 0;
  unsigned shift = 0;
  unsigned activation_bits = 0;
  unsigned output_bits = 0;
  RangeCheck range_check = RangeCheck::kNone;
};
std::unique_ptr<Gate> create_requantize_gate(const RequantizeWidths& widths, const CostWeights& weights = {});

// Whether DealerTile::input_offset may be non-empty. kAllowed costs about input_bits more dealer bits than the others.
enum class InputOffset {
  kAllowed,
  kAbsent,
  kPropagated,  // Allowed, and the gate's output may have an offset too.
};

// max(x, 0) modulo 2^output_bits for |x| < 2^(input_bits - 1), with input_bits >= 2. If output_bits > input_bits,
// requires |x| <= 2^(input_bits - 2).
std::unique_ptr<Gate> create_rectify_gate(unsigned input_bits, unsigned output_bits,
                                          InputOffset input_offset = InputOffset::kAllowed,
                                          const CostWeights& weights = {});

// max(x_0, x_1, 0) modulo 2^ring_bits, if the magnitudes of x_0, x_1 and x_0 - x_1 are below 2^(ring_bits - 1). The
// input holds a block of x_0 and a block of x_1 for each block of the tile. Propagates offsets.
std::unique_ptr<Gate> create_three_way_gate(unsigned ring_bits, const CostWeights& weights = {});

// floor(x / 2^shift) modulo 2^output_bits, for x modulo 2^(shift + quotient_bits). If output_bits > quotient_bits,
// requires a result in [0, 2^(quotient_bits - 1) - 2]. Propagates offsets.
struct TruncateWidths {
  unsigned shift = 0;
  unsigned quotient_bits = 0;
  unsigned output_bits = quotient_bits;

  bool is_valid(unsigned max_ring_bits = 32) const {
    return shift >= 1 && shift <= max_ring_bits - 2 && quotient_bits >= 1 && shift + quotient_bits <= max_ring_bits &&
           quotient_bits <= output_bits && output_bits <= max_ring_bits;
  }
};
std::unique_ptr<Gate> create_truncate_gate(const TruncateWidths& widths, const CostWeights& weights = {});

// The residue of any x modulo 2^input_bits, in [0, 2^input_bits), in a ring of output_bits > input_bits. The input has
// no offset.
std::unique_ptr<Gate> create_reduce_gate(unsigned input_bits, unsigned output_bits, const CostWeights& weights = {});

// x modulo 2^output_bits for 0 <= x < 2^(input_bits - 1), with output_bits > input_bits. One flight.
std::unique_ptr<Gate> create_extend_gate(unsigned input_bits, unsigned output_bits,
                                         InputOffset input_offset = InputOffset::kAllowed);

}  // namespace twinfer::protocol
