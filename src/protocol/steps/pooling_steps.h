// Pooling, along the columns and then along the rows.
#pragma once

#include "protocol/steps/plan_builder.h"

namespace twinfer::protocol {

Expression apply_sum_pool(PlanBuilder& builder, const model::SumPool& pool, const Expression& input,
                          const ring::Shape& output_shape);

// The ring that holds the difference of two inputs.
inline unsigned get_difference_bits(const model::MaxPool& pool) { return pool.value_bits + 2; }

// A tournament of max(u, v) = v + max(u - v, 0) in the ring of the differences. The last level widens the result to
// `ring_bits`.
Expression apply_max_pool(PlanBuilder& builder, const model::MaxPool& pool, const Expression& input,
                          const ring::Shape& output_shape, unsigned ring_bits);

// A Requantize whose only consumer is a MaxPool can truncate before the pool and clamp after it, because both are
// monotonic. Only the pool's fewer outputs then need the clamp. Returns whether that sends fewer bytes in the same
// number of flights. See journal/max-pooling.md.
bool should_clamp_after_pool(const model::Node& requantize_node, const model::Node& pool_node);

// Whether such a pair of nodes needs no clamp at all. See apply_narrow_max_pool().
bool is_narrow_pool(const model::Node& requantize_node, const model::Node& pool_node);

// Whether the pool's unclamped outputs give the same out-of-range bit as its inputs. A maximum hides a value below a
// lower limit, and one that is in no window. Requires a Requantize and a MaxPool.
bool keeps_range_bit(const model::Node& requantize_node, const model::Node& pool_node);

// The ring that holds the difference of two truncated values of one channel.
inline unsigned get_difference_bits(const model::Requantize& requantize) {
  return (requantize.has_narrow_input ? requantize.activation_bits : requantize.input_bits - requantize.shift) + 1;
}

// The maximum over a window of three rows, in a ring that holds the difference of two inputs.
Expression apply_three_row_max_pool(PlanBuilder& builder, const ring::Window& window, const Expression& input,
                                    const ring::Shape& output_shape, unsigned difference_bits);

// The maximum of 0 and a window of 3x3, modulo 2^output_bits. In each channel, 0 and all inputs differ by less than
// 2^(difference_bits - 1). Only one element of each window is rectified, during the tournament's first level.
Expression apply_narrow_max_pool(PlanBuilder& builder, const ring::Window& window, const Expression& input,
                                 const ring::Shape& output_shape, unsigned difference_bits, unsigned output_bits);

}  // namespace twinfer::protocol
