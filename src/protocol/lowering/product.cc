#include "protocol/lowering/lowering.h"
#include "protocol/steps/product_step.h"

namespace twinfer::protocol {
namespace {

class ProductLowering final : public OperationLowering<model::Product> {
 public:
  TensorWidths get_required_widths(const model::Product& /*product*/, const WidthContext& context) const override {
    return {.ring_bits = context.output.ring_bits, .is_read_unopened = true};
  }

  NominalFlights count_nominal_flights(const model::Product& /*product*/) const override { return {.in_openings = 1}; }

  NodeSize bound_size(const model::Product& /*product*/, const SizeContext& context) const override {
    const model::ProductShape shape = model::get_product_shape(context.program, context.node_index);
    const size_t offset_count =
        size_t{shape.left.height} + shape.left.width + shape.left.channel_count + shape.right.channel_count;
    // The slots and stages count as gates. The OTs take up to a chunk per block, or one per 32 scalars.
    return {.value = {2, 0},
            .gate_count = 2,
            .chunk_count = count_blocks(shape.left.get_element_count()) + shape.right.get_element_count() / 32 +
                           bound_chunk_count(context) + shape.left.height + 8,
            .other_bytes = 12 * offset_count * sizeof(int32_t)};
  }

  Expression lower_node(const model::Product& /*product*/, LoweringContext& context) const override {
    std::vector<Expression> factors;
    for (size_t index = 0; index < context.get_node().inputs.size(); ++index) {
      context.store_input(index);
      factors.push_back(context.get_input(index));
    }
    return apply_product(context.builder, model::get_product_shape(context.builder.get_program(), context.node_index),
                         factors, context.get_ring_bits());
  }
};

}  // namespace

const OperationLowering<model::Product>& get_lowering(const model::Product& /*operation*/) {
  static const ProductLowering kLowering;
  return kLowering;
}

}  // namespace twinfer::protocol
