// Upper bounds on what the lowering of one node creates. See plan_memory.h.
#pragma once

#include <vector>

#include "model/program.h"
#include "protocol/steps/expression.h"

namespace twinfer::protocol {

inline constexpr size_t kTermBytes = 512;    // Without its source indices.
inline constexpr size_t kTermCopyCount = 4;  // In a step, its dependencies and the dealer's actions.

// An upper bound on the size of an Expression.
struct ExpressionSize {
  size_t term_count = 1;
  size_t index_count = 0;  // Of all source rows and columns.

  size_t get_byte_count() const { return term_count * kTermBytes + index_count * sizeof(int32_t); }
};

struct NodeSize {
  ExpressionSize value;
  size_t gate_count = 0;
  size_t chunk_count = 0;
  size_t other_bytes = 0;
  size_t gate_bits = 0;             // Of each gate's input ring.
  size_t table_bytes = 0;           // What a gate takes beyond one of that width.
  bool stores_long_inputs = false;  // See bound_inlined_size().
};

struct SizeContext {
  const model::Program& program;
  model::TensorIndex node_index;
  const std::vector<ExpressionSize>& values;  // Of the earlier nodes.

  const model::Node& get_node() const { return program.nodes[node_index]; }
};

// A sum replaces each long input by a stored tensor, for later consumers too.
inline ExpressionSize bound_inlined_size(const ExpressionSize& value, const ring::Shape& shape) {
  const size_t term_count = std::min(value.term_count, kMaxInlinedTermCount);
  return {term_count, std::min<size_t>(value.index_count, 2 * term_count * std::max(shape.height, shape.width))};
}

// No chunk has fewer blocks than a piece.
inline size_t bound_chunk_count(size_t element_count) {
  return ring::divide_rounding_up(count_blocks(element_count), kMaxPieceBlockCount);
}

inline size_t bound_chunk_count(const SizeContext& context) {
  return bound_chunk_count(context.get_node().shape.get_element_count());
}

NodeSize measure_pool(const ring::Window& window, const SizeContext& context, bool is_maximum);

}  // namespace twinfer::protocol
