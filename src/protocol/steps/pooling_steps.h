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

}  // namespace twinfer::protocol
