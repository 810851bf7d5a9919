// The gates of one kind of plan. Each method selects the gate that costs least, and adds its step.
#pragma once

#include "protocol/steps/nonlinear_steps.h"

namespace twinfer::protocol {

class GateBackend {
 public:
  virtual ~GateBackend() = default;

  virtual Expression apply_requantize(PlanBuilder& builder, const RequantizeWidths& widths,
                                      const Accumulator& input) const = 0;
  virtual Expression apply_truncate(PlanBuilder& builder, const TruncateWidths& widths,
                                    const Accumulator& input) const = 0;
  // max(input, 0), from shares modulo 2^input_bits.
  virtual Expression apply_rectify(PlanBuilder& builder, unsigned input_bits, unsigned output_bits,
                                   const Expression& input, const CostWeights& weights) const = 0;
  // As widen_ring() and reduce_to_range(), for a minimum of 0 and a wider output.
  virtual Expression apply_extend(PlanBuilder& builder, unsigned input_bits, unsigned output_bits,
                                  const Expression& input) const = 0;
  virtual Expression apply_reduce(PlanBuilder& builder, unsigned value_bits, unsigned output_bits,
                                  const Expression& input) const = 0;
  // max(difference, 0) + addend in a wider ring. Nothing if the backend has no single gate for that.
  virtual std::optional<Expression> apply_widening_rectify(PlanBuilder& builder, const NarrowRing& ring,
                                                           unsigned output_bits, const Expression& difference,
                                                           const Expression& addend,
                                                           const CostWeights& weights) const = 0;
  // See nonlinear_steps.h.
  virtual bool is_three_way_cheaper(unsigned ring_bits, const CostWeights& weights) const = 0;
  virtual Expression select_largest_of_three(PlanBuilder& builder, unsigned ring_bits, std::vector<Expression> values,
                                             unsigned output_bits) const = 0;
};

// Gates on a dealer's tables or adders, which take only 32-bit words. The other plans ignore the conversion.
const GateBackend& get_dealer_backend(model::Conversion conversion);
const GateBackend& get_ot_backend();

}  // namespace twinfer::protocol
