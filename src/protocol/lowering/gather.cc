#include "protocol/lowering/lowering.h"

namespace twinfer::protocol {
namespace {

class GatherLowering final : public OperationLowering<model::Gather> {
 public:
  TensorWidths get_required_widths(const model::Gather& /*gather*/, const WidthContext& context) const override {
    return {.ring_bits = context.output.ring_bits, .is_read_unopened = true};
  }

  NominalFlights count_nominal_flights(const model::Gather& /*gather*/) const override { return {}; }

  NodeSize bound_size(const model::Gather& /*gather*/, const SizeContext& /*context*/) const override { return {}; }

  Expression lower_node(const model::Gather& /*gather*/, LoweringContext& /*context*/) const override {
    abort_on_failed_check("create_plan() refuses a Gather", __FILE__, __LINE__);
  }
};

}  // namespace

const OperationLowering<model::Gather>& get_lowering(const model::Gather& /*operation*/) {
  static const GatherLowering kLowering;
  return kLowering;
}

}  // namespace twinfer::protocol
