// The stages that give a party the triple of one Product. See product_step.h.
#pragma once

#include "model/product.h"
#include "protocol/steps/plan_builder.h"

namespace twinfer::protocol {

struct ProductTriple {
  std::vector<Tensor> masks;                 // Of each factor.
  std::optional<Tensor> share;               // Of C, in Mode::kPair.
  std::optional<BufferIndex> offset_buffer;  // C, in Mode::kDealer.
  // The lattice exchange shares C - A_0 * B_0 - A_1 * B_1, so each party adds its own term.
  bool lacks_own_products = false;
};

ProductTriple add_product_triple(PlanBuilder& builder, const model::ProductShape& shape, unsigned ring_bits);

}  // namespace twinfer::protocol
