#include "protocol/lowering/lowering.h"

namespace twinfer::protocol {
namespace {

class SplineLowering final : public OperationLowering<model::Spline> {
 public:
  TensorWidths get_required_widths(const model::Spline& spline, const WidthContext& /*context*/) const override {
    return {.ring_bits = spline.input_bits, .is_read_unopened = true};
  }

  NominalFlights count_nominal_flights(const model::Spline& /*spline*/) const override { return {.in_gates = 5}; }

  NodeSize bound_size(const model::Spline& /*spline*/, const SizeContext& /*context*/) const override { return {}; }

  Expression lower_node(const model::Spline& /*spline*/, LoweringContext& /*context*/) const override {
    abort_on_failed_check("create_plan() refuses a Spline", __FILE__, __LINE__);
  }
};

}  // namespace

const OperationLowering<model::Spline>& get_lowering(const model::Spline& /*operation*/) {
  static const SplineLowering kLowering;
  return kLowering;
}

}  // namespace twinfer::protocol
