#include <bit>

#include "protocol/lowering/lowering.h"

namespace twinfer::protocol {
namespace {

class WeightedSumLowering final : public OperationLowering<model::WeightedSum> {
 public:
  TensorWidths get_required_widths(const model::WeightedSum& sum, const WidthContext& context) const override {
    const unsigned shift = std::countr_zero(static_cast<uint32_t>(sum.multipliers[context.input_index]));
    const unsigned output_bits = context.output.ring_bits;
    return {.ring_bits = output_bits - std::min(shift, output_bits - 1), .is_read_unopened = true};
  }

  NominalFlights count_nominal_flights(const model::WeightedSum& /*sum*/) const override { return {}; }

  NodeSize bound_size(const model::WeightedSum& /*sum*/, const SizeContext& context) const override {
    NodeSize size{.value = {0, 0}, .stores_long_inputs = true};
    for (const model::TensorIndex input : context.get_node().inputs) {
      const ExpressionSize inlined = bound_inlined_size(context.values[input], context.get_node().shape);
      size.value.term_count += inlined.term_count;
      size.value.index_count += inlined.index_count;
    }
    return size;
  }

  Expression lower_node(const model::WeightedSum& sum, LoweringContext& context) const override {
    Expression result{.shape = context.get_node().shape, .constant = static_cast<uint64_t>(sum.constant)};
    for (size_t index = 0; index < sum.multipliers.size(); ++index) {
      if (context.get_input(index).terms.size() > kMaxInlinedTermCount) {
        context.store_input(index);
      }
      add_expression(result, context.get_input(index), sum.multipliers[index]);
    }
    return result;
  }
};

}  // namespace

const OperationLowering<model::WeightedSum>& get_lowering(const model::WeightedSum& /*operation*/) {
  static const WeightedSumLowering kLowering;
  return kLowering;
}

}  // namespace twinfer::protocol
