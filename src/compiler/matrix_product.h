// Float32 matrix products on the CPU's best instruction set. Eigen's own are limited to that of the build.
#pragma once

#include "compiler/graph.h"

namespace twinfer::compiler {

// A product reads `right` once for this many rows of `left`.
inline constexpr size_t kStripRowCount = 480;

// result += left * right, on the calling thread.
void add_product(const Eigen::Ref<const Matrix>& left, const Eigen::Ref<const Matrix>& right,
                 Eigen::Ref<Matrix> result);

// result += left * right^T.
void add_product_with_transpose(const Eigen::Ref<const Matrix>& left, const Eigen::Ref<const Matrix>& right,
                                Eigen::Ref<Matrix> result);

}  // namespace twinfer::compiler
