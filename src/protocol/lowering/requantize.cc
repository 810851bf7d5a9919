
#include "model/evaluator.h"
#include "protocol/backends/gate_backend.h"
#include "protocol/lowering/lowering.h"
#include "protocol/steps/pooling_steps.h"

namespace twinfer::protocol {
namespace {

RangeCheck get_range_check(const model::Requantize& requantize) {
  const model::RangeChecks checks = model::get_range_checks(requantize);
  if (checks.checks_lower) {
    return checks.checks_upper ? RangeCheck::kBoth : RangeCheck::kLower;
  }
  return checks.checks_upper ? RangeCheck::kUpper : RangeCheck::kNone;
}

class RequantizeLowering final : public OperationLowering<model::Requantize> {
 public:
  TensorWidths get_required_widths(const model::Requantize& requantize, const WidthContext& context) const override {
    return {.ring_bits =
                context.is_clamp_deferred ? requantize.shift + get_difference_bits(requantize) : requantize.input_bits,
            .is_read_unopened = true};
  }

  NominalFlights count_nominal_flights(const model::Requantize& /*requantize*/) const override {
    return {.in_gates = 3, .has_long_form = true};
  }

  NodeSize bound_size(const model::Requantize& requantize, const SizeContext& context) const override {
    return {.gate_count = 1, .chunk_count = bound_chunk_count(context), .gate_bits = requantize.input_bits};
  }

  Expression lower_node(const model::Requantize& requantize, LoweringContext& context) const override {
    PlanBuilder& builder = context.builder;
    Accumulator input = context.take_accumulator();
    if (!context.analysis.is_clamp_deferred[context.node_index]) {
      return lower_requantize(requantize, std::move(input), context);
    }
    return builder.get_backend().apply_truncate(builder, {requantize.shift, get_difference_bits(requantize)}, input);
  }
};

}  // namespace

const OperationLowering<model::Requantize>& get_lowering(const model::Requantize& /*operation*/) {
  static const RequantizeLowering kLowering;
  return kLowering;
}

Expression lower_requantize(const model::Requantize& requantize, Accumulator input, LoweringContext& context) {
  const GateBackend& backend = context.builder.get_backend();
  const int64_t minimum = requantize.minimum;
  input.value.constant -= static_cast<uint64_t>(minimum) << requantize.shift;
  if (requantize.is_unclamped) {
    const unsigned quotient_bits = std::min(requantize.activation_bits + 1, context.get_ring_bits());
    return add_constant(
        backend.apply_truncate(context.builder, {requantize.shift, quotient_bits, context.get_ring_bits()}, input),
        minimum);
  }
  const RequantizeWidths widths{requantize.input_bits, requantize.shift, requantize.activation_bits,
                                context.get_ring_bits(), get_range_check(requantize)};
  return add_constant(backend.apply_requantize(context.builder, widths, input), minimum);
}

}  // namespace twinfer::protocol
