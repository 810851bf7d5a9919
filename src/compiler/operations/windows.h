// The taps of a convolution or a pool.
#pragma once

#include "compiler/operations/definition.h"

namespace twinfer::compiler {

// Calls `visit(output_position, tap, input_position)` for each window element that is inside the input, at the
// output positions from `first_position` up to `end_position`.
template <typename Function>
void visit_taps(const GraphNode& node, const ring::Shape& input_shape, Eigen::Index first_position,
                Eigen::Index end_position, Function visit) {
  const auto& [rows, columns] = node.window;
  for (Eigen::Index position = first_position; position < end_position; ++position) {
    const Eigen::Index first_row = position / node.shape.width * rows.stride - rows.pad_begin;
    const Eigen::Index first_column = position % node.shape.width * columns.stride - columns.pad_begin;
    for (Eigen::Index window_row = 0; window_row < rows.size; ++window_row) {
      for (Eigen::Index window_column = 0; window_column < columns.size; ++window_column) {
        const Eigen::Index row = first_row + window_row * rows.dilation;
        const Eigen::Index column = first_column + window_column * columns.dilation;
        if (row >= 0 && row < input_shape.height && column >= 0 && column < input_shape.width) {
          visit(position, window_row * columns.size + window_column, row * input_shape.width + column);
        }
      }
    }
  }
}

template <typename Function>
void visit_taps(const GraphNode& node, const ring::Shape& input_shape, Function visit) {
  visit_taps(node, input_shape, 0, node.get_position_count(), visit);
}

}  // namespace twinfer::compiler
