#include "protocol/lowering/lowering.h"

namespace twinfer::protocol {
namespace {

class ProductLowering final : public OperationLowering<model::Product> {
 public:
  TensorWidths get_required_widths(const model::Product& /*product*/, const WidthContext& context) const override {
    return {.ring_bits = context.output.ring_bits, .is_read_unopened = true};
  }

  NominalFlights count_nominal_flights(const model::Product& /*product*/) const override { return {.in_openings = 1}; }

  NodeSize bound_size(const model::Product& /*product*/, const SizeContext& /*context*/) const override { return {}; }

  Expression lower_node(const model::Product& /*product*/, LoweringContext& /*context*/) const override {
    abort_on_failed_check("create_plan() refuses a Product", __FILE__, __LINE__);
  }
};

}  // namespace

const OperationLowering<model::Product>& get_lowering(const model::Product& /*operation*/) {
  static const ProductLowering kLowering;
  return kLowering;
}

}  // namespace twinfer::protocol
