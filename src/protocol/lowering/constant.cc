
#include "protocol/lowering/lowering.h"
#include "protocol/steps/local_steps.h"

namespace twinfer::protocol {
namespace {

class ConstantLowering final : public OperationLowering<model::Constant> {
 public:
  TensorWidths get_required_widths(const model::Constant& /*constant*/,
                                   const WidthContext& /*context*/) const override {
    return {};
  }

  NominalFlights count_nominal_flights(const model::Constant& /*constant*/) const override { return {}; }

  NodeSize bound_size(const model::Constant& /*constant*/, const SizeContext& /*context*/) const override { return {}; }

  Expression lower_node(const model::Constant& /*constant*/, LoweringContext& context) const override {
    return create_expression(load_constant(context.builder, context.node_index, context.get_node().shape));
  }
};

}  // namespace

const OperationLowering<model::Constant>& get_lowering(const model::Constant& /*operation*/) {
  static const ConstantLowering kLowering;
  return kLowering;
}

}  // namespace twinfer::protocol
