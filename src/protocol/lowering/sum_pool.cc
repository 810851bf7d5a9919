
#include "protocol/lowering/lowering.h"
#include "protocol/steps/pooling_steps.h"

namespace twinfer::protocol {
namespace {

class SumPoolLowering final : public OperationLowering<model::SumPool> {
 public:
  TensorWidths get_required_widths(const model::SumPool& /*pool*/, const WidthContext& context) const override {
    return {.ring_bits = context.output.ring_bits, .is_read_unopened = true};
  }

  NominalFlights count_nominal_flights(const model::SumPool& /*pool*/) const override { return {}; }

  NodeSize bound_size(const model::SumPool& pool, const SizeContext& context) const override {
    return measure_pool(pool.window, context, /*is_maximum=*/false);
  }

  Expression lower_node(const model::SumPool& pool, LoweringContext& context) const override {
    return apply_sum_pool(context.builder, pool, context.get_input(), context.get_node().shape);
  }
};

}  // namespace

const OperationLowering<model::SumPool>& get_lowering(const model::SumPool& /*operation*/) {
  static const SumPoolLowering kLowering;
  return kLowering;
}

}  // namespace twinfer::protocol
