// The state of one direction of a session.
//
// In a correlated OT (COT), the sender has q with bit 0 clear, and the receiver has t = q ^ b * delta. Bit 0 of delta
// is set, so the choice bit b is bit 0 of t.
#pragma once

#include "ot/parameters.h"

namespace twinfer::ot {

// The COTs that seed the next iteration. Move-only and wiped at destruction. Each iteration replaces them, because a
// second one on the same COTs would reveal choice bits. Never store it: nothing resumes after a restart.
struct Base {
  const Parameters* parameters = nullptr;
  Context context;
  Block matrix_key{};
  BlockArray cots;       // Empty after a move.
  BlockArray next_cots;  // The memory for the next base. It holds nothing between two extensions.
  // Extensions reserve consecutive iterations when they are created, and run and verify them in that order.
  uint64_t reserved_iteration_count = 0;
  uint64_t iteration_number = 0;          // Of the iteration that consumes `cots`.
  uint64_t verified_iteration_count = 0;  // Only at the receiver.
};

struct SenderBase : Base {
  BlockArray delta;  // One block.
};

struct ReceiverBase : Base {};

}  // namespace twinfer::ot
