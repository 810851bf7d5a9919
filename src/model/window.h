// The input positions that a sliding window reads.
#pragma once

#include <cstdint>

#include "ring/shape.h"

namespace twinfer::model {

// Negative, or past the input's end, in the padding.
inline int64_t get_input_position(const ring::WindowAxis& axis, uint32_t output_position, uint32_t tap) {
  return int64_t{output_position} * axis.stride + int64_t{tap} * axis.dilation - axis.pad_begin;
}

inline bool is_inside(int64_t position, uint32_t size) { return position >= 0 && position < size; }

}  // namespace twinfer::model
