#include "protocol/lowering/lowering.h"
#include "protocol/ot_gates/catalog.h"
#include "protocol/steps/gate_step.h"
#include "protocol/steps/local_steps.h"

namespace twinfer::protocol {
namespace {

class ThresholdLowering final : public OperationLowering<model::Threshold> {
 public:
  TensorWidths get_required_widths(const model::Threshold& threshold, const WidthContext& /*context*/) const override {
    return {.ring_bits = threshold.value_bits + 1, .is_read_unopened = true};
  }

  NominalFlights count_nominal_flights(const model::Threshold& /*threshold*/) const override {
    return {.in_gates = 3, .has_long_form = true};
  }

  NodeSize bound_size(const model::Threshold& threshold, const SizeContext& context) const override {
    const size_t index_count = size_t{context.get_node().shape.height} + context.get_node().shape.width;
    // With a dealer, the input's offset is shared too.
    return {.value = {3, 2 * index_count},
            .gate_count = 1,
            .chunk_count = 2 * bound_chunk_count(context),
            .other_bytes = kTermCopyCount * ExpressionSize{2, 2 * index_count}.get_byte_count(),
            .gate_bits = threshold.value_bits + 1};
  }

  Expression lower_node(const model::Threshold& threshold, LoweringContext& context) const override {
    PlanBuilder& builder = context.builder;
    const ring::Shape shape = context.get_node().shape;
    const Tensor parameters =
        load_constant(builder, context.node_index, {1, model::Threshold::kRowCount, shape.channel_count});
    const auto broadcast_row = [&](model::Threshold::Row row) {
      return Expression{shape,
                        {{.tensor = parameters,
                          .source_rows = std::vector<int32_t>(shape.height),
                          .source_columns = std::vector<int32_t>(shape.width, row)}}};
    };
    Expression difference = context.get_input();
    add_expression(difference, broadcast_row(model::Threshold::kThresholds), -1);
    const Expression flip_bits = broadcast_row(model::Threshold::kFlipBits);
    Expression result =
        apply_gate(builder, "threshold",
                   create_ot_threshold_gate(threshold.value_bits + 1, context.get_ring_bits(),
                                            adapt_to_ot_gates(builder.get_weights(difference), builder.get_mode())),
                   {difference, flip_bits});
    add_expression(result, flip_bits, -(int64_t{1} << threshold.value_bits));
    add_expression(result, broadcast_row(model::Threshold::kOffsets), 1);
    return result;
  }
};

}  // namespace

const OperationLowering<model::Threshold>& get_lowering(const model::Threshold& /*operation*/) {
  static const ThresholdLowering kLowering;
  return kLowering;
}

}  // namespace twinfer::protocol
