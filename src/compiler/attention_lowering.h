// Lowers softmax(scale * Q K^T) V to Products and Splines (journal/attention.md).
#pragma once

#include "compiler/program_builder.h"

namespace twinfer::compiler {

// Each channel of `tensor` has the scale of that channel of the values, divided by 2^fraction_bits.
struct AttentionResult {
  model::TensorIndex tensor = 0;
  int fraction_bits = 0;
};

// Each position of a tensor is a token, and each head has consecutive channels. A logit is `logit_scale` times the
// integer product of a query and a key in `node.key_window`, plus any `node.bias`, and one beyond about 1,024 in
// magnitude may put the scan out of range. The result has `node.shape`. Its error is about 2^-precision_bits of the
// values' bound, or what rings of 38 bits allow for the two matrix products. Requires 64-bit words.
Result<AttentionResult> lower_attention(ProgramBuilder& builder, const GraphNode& node, model::TensorIndex query,
                                        model::TensorIndex key, model::TensorIndex value, uint32_t head_count,
                                        double logit_scale, int precision_bits);

}  // namespace twinfer::compiler
