// What the operations with a sliding window share.
#pragma once

#include "model/operations/common.h"
#include "model/window.h"

namespace twinfer::wire {
class Window;
}

namespace twinfer::model {

Status validate_window(const ring::Window& window);
// One input with the output's channels.
Status validate_pool(const ring::Window& window, const NodeView& view);

void encode_window(const ring::Window& window, wire::Window& message);
ring::Window decode_window(const wire::Window& message);

inline size_t count_taps(const ring::Window& window) { return size_t{window.rows.size} * window.columns.size; }

inline bool can_read_padding(const ring::WindowAxis& axis, uint32_t tap, uint32_t input_size, uint32_t output_size) {
  return !is_inside(get_input_position(axis, 0, tap), input_size) ||
         !is_inside(get_input_position(axis, output_size - 1, tap), input_size);
}

// Calls `function(tap, channel, values)` for each tap and input channel, in the order of the weights.
template <typename Function>
void visit_window_inputs(const ring::Window& window, const BoundsContext& context, Function function) {
  const ring::Shape& input_shape = context.get_input().shape;
  const ring::Shape& shape = context.node.shape;
  const ChannelBounds& input_bounds = context.get_input_bounds();
  for (uint32_t row = 0; row < window.rows.size; ++row) {
    for (uint32_t column = 0; column < window.columns.size; ++column) {
      const bool is_padded = can_read_padding(window.rows, row, input_shape.height, shape.height) ||
                             can_read_padding(window.columns, column, input_shape.width, shape.width);
      for (uint32_t channel = 0; channel < input_shape.channel_count; ++channel) {
        function(size_t{row} * window.columns.size + column, channel,
                 is_padded ? join_intervals(input_bounds[channel], {0, 0}) : input_bounds[channel]);
      }
    }
  }
}

// Skips the taps in the padding.
template <ring::RingWord Word, typename Function>
void pool_input(const ring::Window& window, int32_t initial_value, const EvaluationContext<Word>& context,
                Function combine_values) {
  const ring::Shape& input_shape = context.get_input().shape;
  const ring::Shape& shape = context.node.shape;
  const size_t channel_count = shape.channel_count;
  std::ranges::fill(context.output, static_cast<Word>(initial_value));
  for (size_t pixel = 0; pixel < context.output.size() / channel_count; ++pixel) {
    Word* results = &context.output[pixel * channel_count];
    for (uint32_t tap = 0; tap < count_taps(window); ++tap) {
      const int64_t row = get_input_position(window.rows, pixel / shape.width, tap / window.columns.size);
      const int64_t column = get_input_position(window.columns, pixel % shape.width, tap % window.columns.size);
      if (is_inside(row, input_shape.height) && is_inside(column, input_shape.width)) {
        const Word* values = &context.get_input_values()[(row * input_shape.width + column) * channel_count];
        std::transform(results, results + channel_count, values, results, combine_values);
      }
    }
  }
}

}  // namespace twinfer::model
