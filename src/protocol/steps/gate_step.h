// Applies an element-wise gate to a tensor: one stage per round.
#pragma once

#include <memory>
#include <string_view>

#include "protocol/gates/gate.h"
#include "protocol/steps/plan_builder.h"

namespace twinfer::protocol {

Tensor apply_gate(PlanBuilder& builder, std::string_view name, std::shared_ptr<const Gate> gate,
                  const Expression& input);
// For a gate with several inputs, which have the same shape.
Tensor apply_gate(PlanBuilder& builder, std::string_view name, std::shared_ptr<const Gate> gate,
                  const std::vector<Expression>& inputs);

}  // namespace twinfer::protocol
