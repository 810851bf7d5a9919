// The state of one direction of a session between two extensions.
//
// In a correlated OT (COT), the sender has q with bit 0 clear, and the receiver has t = q ^ b * delta. Bit 0 of delta
// is set, so the choice bit b is bit 0 of t.
#pragma once

#include "ot/parameters.h"

namespace twinfer::ot {

// Checked COTs that seed the next iteration. Move-only and wiped at destruction. An extension consumes it, because a
// second iteration on one base would reveal choice bits. Never store it: nothing resumes after a restart.
struct Base {
  const Parameters* parameters = nullptr;
  Context context;
  Block matrix_key{};
  uint64_t iteration_number = 0;  // Of the iteration that will consume the base.
  BlockArray cots;                // Empty after a move.
  BlockArray next_cots;           // The memory for the next base. It holds nothing between two extensions.
};

struct SenderBase : Base {
  BlockArray delta;  // One block.
};

struct ReceiverBase : Base {};

}  // namespace twinfer::ot
