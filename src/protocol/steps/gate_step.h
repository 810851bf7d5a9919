// Applies an element-wise gate to one or two tensors of the same shape: one stage per round.
#pragma once

#include <memory>
#include <string_view>

#include "protocol/gates/gate.h"
#include "protocol/ot_gates/ot_gate.h"
#include "protocol/steps/plan_builder.h"

namespace twinfer::protocol {

// Requires Mode::kDealer and 32-bit words.
Expression apply_gate(PlanBuilder& builder, std::string_view name, std::shared_ptr<const Gate> gate,
                      const std::vector<Expression>& inputs);

// In either mode. The role that has the inputs first takes the gate's side 0. With `products`, the gate's first input
// is the sum of its C_i and the only element of `inputs`, and the second is its guard bits.
Expression apply_gate(PlanBuilder& builder, std::string_view name, std::shared_ptr<const OtGate> gate,
                      const std::vector<Expression>& inputs, const std::optional<ProductRecord>& products = {});

}  // namespace twinfer::protocol
