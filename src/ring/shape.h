// Tensors hold one scan and are stored channels-last: index = (row * width + column) * channel_count + channel.
#pragma once

#include <cstddef>
#include <cstdint>

namespace twinfer::ring {

struct Shape {
  uint32_t height = 1;
  uint32_t width = 1;
  uint32_t channel_count = 1;

  size_t get_element_count() const { return size_t{height} * width * channel_count; }
  bool operator==(const Shape&) const = default;
};

// A sliding window along one axis. Output index i reads the inputs i * stride - pad_begin + k * dilation for
// k < size. The output's shape determines the padding at the end.
struct WindowAxis {
  uint32_t size = 1;
  uint32_t stride = 1;
  uint32_t dilation = 1;
  uint32_t pad_begin = 0;

  bool operator==(const WindowAxis&) const = default;
};

struct Window {
  WindowAxis rows;
  WindowAxis columns;

  bool operator==(const Window&) const = default;
};

// Weights are stored as [window row][window column][input channel within the group][output channel].
struct ConvolutionShape {
  Shape input;
  Shape output;
  Window window;
  uint32_t group_count = 1;

  size_t get_weight_count() const {
    return size_t{window.rows.size} * window.columns.size * (input.channel_count / group_count) * output.channel_count;
  }
};

}  // namespace twinfer::ring
