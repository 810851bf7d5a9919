// The stages that give a party the triple of one Product. See product_step.h.
#pragma once

#include "model/product.h"
#include "protocol/steps/plan_builder.h"

namespace twinfer::protocol {

struct ProductTriple {
  std::vector<Tensor> masks;                 // Of each factor.
  std::optional<Tensor> share;               // Of C, in Mode::kPair.
  std::optional<BufferIndex> offset_buffer;  // C, in Mode::kDealer.
};

ProductTriple add_product_triple(PlanBuilder& builder, const model::ProductShape& shape, unsigned ring_bits);

}  // namespace twinfer::protocol
