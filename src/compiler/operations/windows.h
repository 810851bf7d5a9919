// The taps of a convolution or a pool.
#pragma once

#include "compiler/operations/definition.h"

namespace twinfer::compiler {

// Calls `visit(output_position, tap, input_position)` for each window element that is inside the input.
template <typename Function>
void visit_taps(const GraphNode& node, const ring::Shape& input_shape, Function visit) {
  const auto& [rows, columns] = node.window;
  for (Eigen::Index position = 0; position < Eigen::Index{node.shape.height} * node.shape.width; ++position) {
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

}  // namespace twinfer::compiler
