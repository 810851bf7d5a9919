
#include "ring/convolution.h"
#include "protocol/lowering/lowering.h"

namespace twinfer::protocol {
namespace {

class ConvolutionLowering final : public OperationLowering<model::Convolution> {
 public:
  TensorWidths get_required_widths(const model::Convolution& /*convolution*/,
                                   const WidthContext& context) const override {
    return {.ring_bits = context.output.ring_bits, .opened_bits = context.output.ring_bits};
  }

  NominalFlights count_nominal_flights(const model::Convolution& /*convolution*/) const override {
    return {.in_openings = 1};
  }

  NodeSize bound_size(const model::Convolution& /*convolution*/, const SizeContext& context) const override {
    // The input's opening, the product and its guard bits.
    const ring::ConvolutionShape shape = model::get_convolution_shape(context.program, context.node_index);
    return {.chunk_count = bound_chunk_count(shape.input.get_element_count()) + 3 * bound_chunk_count(context),
            .other_bytes = 2 * ring::split_output(shape).size() * sizeof(ring::OutputRegion)};
  }

  Expression lower_node(const model::Convolution& /*convolution*/, LoweringContext& context) const override {
    const std::optional<model::TensorIndex> gate =
        context.builder.get_mode() == Mode::kPair ? context.analysis.consuming_gates[context.node_index] : std::nullopt;
    if (gate) {
      context.deferred_products[*gate].push_back(context.node_index);
    }
    return create_expression(apply_convolution(context.builder, context.node_index,
                                               context.open_tensor(context.get_node().inputs[0]),
                                               context.get_ring_bits(), gate.has_value()));
  }
};

}  // namespace

const OperationLowering<model::Convolution>& get_lowering(const model::Convolution& /*operation*/) {
  static const ConvolutionLowering kLowering;
  return kLowering;
}

}  // namespace twinfer::protocol
