// The declared norms of the convolutions' weights. With them, a pair without dealers generates triples with short
// fractions (docs/internals/generation.md), for which the weights are shared modulo 2^64.
#pragma once

#include "model/program.h"

namespace twinfer::model {

// 2^28 weights of 32 bits stay below it.
inline constexpr uint32_t kMaxSquaredNormBits = 91;

// Sets Convolution::squared_norm_bits in a valid program with 32-bit words, unless its shares would become too large.
void declare_weight_norms(Program& program, const Parameters& parameters);
// Proves the declared norms. Requires validate_parameters().
Status verify_weight_norms(const Program& program, const Parameters& parameters);

// Whether a share has NodeParameters::high_weights.
bool has_wide_weight_shares(const Program& program);

}  // namespace twinfer::model
