#include <bit>

#include "protocol/lowering/lowering.h"
#include "protocol/steps/pooling_steps.h"

namespace twinfer::protocol {
namespace {

class MaxPoolLowering final : public OperationLowering<model::MaxPool> {
 public:
  TensorWidths get_required_widths(const model::MaxPool& pool, const WidthContext& /*context*/) const override {
    return {.ring_bits = get_difference_bits(pool), .is_read_unopened = true};
  }

  NominalFlights count_nominal_flights(const model::MaxPool& pool) const override {
    return {.in_gates = uint64_t{3} *
                        (std::bit_width(pool.window.rows.size - 1) + std::bit_width(pool.window.columns.size - 1))};
  }

  NodeSize bound_size(const model::MaxPool& pool, const SizeContext& context) const override {
    NodeSize size = measure_pool(pool.window, context, /*is_maximum=*/true);
    // A pool that precedes its input's clamp compares up to 6 more bits.
    size.gate_bits = pool.value_bits + 8;
    return size;
  }

  Expression lower_node(const model::MaxPool& pool, LoweringContext& context) const override {
    const model::TensorIndex input = context.get_node().inputs[0];
    if (!context.analysis.is_clamp_deferred[input]) {
      return apply_max_pool(context.builder, pool, context.get_input(), context.get_node().shape,
                            context.get_ring_bits());
    }
    const auto& requantize = std::get<model::Requantize>(context.builder.get_program().nodes[input].operation);
    if (requantize.has_narrow_input) {
      const int64_t minimum = requantize.minimum;
      return add_constant(
          apply_narrow_max_pool(context.builder, pool.window, add_constant(context.get_input(), -minimum),
                                context.get_node().shape, get_difference_bits(requantize), context.get_ring_bits()),
          minimum);
    }
    return lower_requantize({requantize.input_bits - requantize.shift, 0, requantize.activation_bits,
                             requantize.minimum, requantize.is_clip},
                            {apply_three_row_max_pool(context.builder, pool.window, context.get_input(),
                                                      context.get_node().shape, get_difference_bits(requantize))},
                            context);
  }
};

}  // namespace

const OperationLowering<model::MaxPool>& get_lowering(const model::MaxPool& /*operation*/) {
  static const MaxPoolLowering kLowering;
  return kLowering;
}

}  // namespace twinfer::protocol
