// The memory of what a node derives from a program: its plan, its tile graphs and the schedules of its generation.
// A description of a kilobyte can ask for gigabytes, so each is bounded before it is built.
#pragma once

#include "base/result.h"
#include "model/program.h"

namespace twinfer::protocol {

// What one version may take of a node's memory limit.
constexpr size_t get_max_plan_bytes(size_t memory_limit_bytes) {
  return std::max(memory_limit_bytes / 8, size_t{16} << 20);
}

// The least memory limit that allows `plan_bytes`.
constexpr size_t get_memory_limit_for_plan(size_t plan_bytes) {
  return plan_bytes <= get_max_plan_bytes(0) ? 0 : 8 * plan_bytes;
}

// A stage with its action and its buffers, without its name.
inline constexpr size_t kStageBytes = 1024;
// The sizes of a chunk of a bundle, and a dealer's action without its list of buffers.
inline constexpr size_t kChunkSizeBytes = 64;
inline constexpr size_t kDealerActionBytes = 320;

// Upper bounds on the plan of a valid program in either mode, also while it is built.
struct PlanMemoryBound {
  size_t total_bytes = 0;
  size_t expression_bytes = 0;     // All but the gates, stages and chunks, whose sizes the built plan knows.
  std::vector<size_t> node_bytes;  // The gates, stages and chunks of each node.
};

PlanMemoryBound bound_plan_memory(const model::Program& program);

// Bounds a plan while it is built. A node counts with its bound only until the plan has its real size, since the sum of
// the bounds is gigabytes above the size of a transformer's plan.
class PlanMemoryAccount {
 public:
  explicit PlanMemoryAccount(const model::Program& program);

  // Precedes the construction of anything for the node. A repeated call has no effect.
  void reserve_node(model::TensorIndex index);
  // Follows the lowering of a reserved node.
  void release_node(model::TensorIndex index);
  // Adds the reservations to `built_bytes` of gates, stages and chunks, and returns the largest such sum so far.
  size_t update_peak(size_t built_bytes);
  size_t get_expression_bytes() const { return bound_.expression_bytes; }

 private:
  PlanMemoryBound bound_;
  std::vector<bool> is_reserved_;
  size_t reserved_bytes_;
  size_t peak_bytes_ = 0;
};

Status check_plan_memory(size_t byte_count, size_t max_byte_count);

}  // namespace twinfer::protocol
