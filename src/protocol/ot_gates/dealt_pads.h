// The OTs of an OtGate from a dealer. Each party expands all its choice bits and pads from its seed, and one party then
// applies a correction for each pad bit:
//
//   as the receiver:  chosen pad = correction             correction = the sender's pad for its choice
//   as the sender:    pad_0 = correction                  correction = the receiver's pad ^ (choice & difference)
//                     pad_1 = correction ^ difference
//
// `difference` is the sender's own pseudorandom pad_1. Each correction contains a pseudorandom pad bit of the other
// party, so it is uniform. The OTs have the distribution of generated ones.
#pragma once

#include "protocol/ot_gates/ot_gate.h"
#include "ring/prg.h"

namespace twinfer::protocol {

// The spans cover exactly `blocks`, and are 64-byte aligned. The gate owns every stream of `gate_index`.
struct DealtPads {
  const OtGate& gate;
  uint32_t gate_index = 0;
  Side corrected_side = 0;

  // Per element.
  unsigned count_correction_bits() const;
  void deal_corrections(const ring::Prg& seeded_prg, const ring::Prg& corrected_prg, ring::Range blocks,
                        MutableBytes corrections) const;
  // Writes OtGateTile::pads. Only the corrected side has `corrections`.
  void expand_pads(Side side, const ring::Prg& prg, ring::Range blocks, Bytes corrections, MutableBytes pads) const;
};

}  // namespace twinfer::protocol
