// A Gather is local: each party applies the map to its share, and a dealer to its offset.
#pragma once

#include "protocol/steps/plan_builder.h"

namespace twinfer::protocol {

Tensor apply_gather(PlanBuilder& builder, const model::Gather& gather, const Tensor& input, const ring::Shape& shape);

}  // namespace twinfer::protocol
