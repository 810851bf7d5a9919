// What intervals cannot prove about a normalisation or a softmax: x * r is small although x and r can each be large.
#pragma once

#include <optional>

#include "model/bounds.h"

namespace twinfer::model {

// The smallest integer whose square is at least `value`, which is in [0, 2^124].
int64_t get_ceiling_root(__int128_t value);

// A bound on the Euclidean norm of the tensor's channels at any one position. Nothing unless the tensor is
//   - a Product x * r(v), where v is the sum of the squares of x, and r consists of Splines and WeightedSums of v. The
//     norm is then sqrt(v) * |r(v)|, whose maximum follows from the public tables; or
//   - such a tensor after a few WeightedSums with constants and Requantizes.
// `bounds` has those of all nodes before `tensor`.
std::optional<int64_t> bound_normalized_norm(const Program& program, std::span<const ChannelBounds> bounds,
                                             const Node& tensor);

// A bound on the magnitude of a Product t * r(s), in which s is a SumPool of all rows of a matrix P without negative
// elements, r is a function as above, and t is V P after an optional rounding. Each element of V P is at most s *
// max|V|.
std::optional<int64_t> bound_weighted_mean(const Program& program, std::span<const ChannelBounds> bounds,
                                           const Node& product);

}  // namespace twinfer::model
