#include "protocol/lowering/lowering.h"
#include "protocol/steps/gather_step.h"

namespace twinfer::protocol {
namespace {

class GatherLowering final : public OperationLowering<model::Gather> {
 public:
  TensorWidths get_required_widths(const model::Gather& /*gather*/, const WidthContext& context) const override {
    return {.ring_bits = context.output.ring_bits, .is_read_unopened = true};
  }

  NominalFlights count_nominal_flights(const model::Gather& /*gather*/) const override { return {}; }

  NodeSize bound_size(const model::Gather& gather, const SizeContext& /*context*/) const override {
    // The program's copy, and the map, whose last axis takes three words per offset.
    size_t byte_count = kTermBytes;
    for (const std::vector<int32_t>& offsets : gather.axes) {
      byte_count += kTermBytes + 4 * offsets.size() * sizeof(int32_t);
    }
    return {.chunk_count = 2, .other_bytes = byte_count};
  }

  Expression lower_node(const model::Gather& gather, LoweringContext& context) const override {
    context.store_input(0);
    return create_expression(
        apply_gather(context.builder, gather, context.get_input().terms[0].tensor, context.get_node().shape));
  }
};

}  // namespace

const OperationLowering<model::Gather>& get_lowering(const model::Gather& /*operation*/) {
  static const GatherLowering kLowering;
  return kLowering;
}

}  // namespace twinfer::protocol
