
#include "protocol/lowering/lowering.h"

namespace twinfer::protocol {
namespace {

class ConcatenationLowering final : public OperationLowering<model::Concatenation> {
 public:
  TensorWidths get_required_widths(const model::Concatenation& /*concatenation*/,
                                   const WidthContext& context) const override {
    return context.output;
  }

  NominalFlights count_nominal_flights(const model::Concatenation& /*concatenation*/) const override { return {}; }

  NodeSize bound_size(const model::Concatenation& /*concatenation*/, const SizeContext& context) const override {
    // Each part may be stored and opened, and the opened parts are joined twice.
    const size_t part_count = context.get_node().inputs.size();
    return {.value = {part_count, 0},
            .chunk_count = bound_chunk_count(context) + part_count,
            .other_bytes = part_count * 2 * kTermCopyCount * kTermBytes};
  }

  Expression lower_node(const model::Concatenation& /*concatenation*/, LoweringContext& context) const override {
    if (context.analysis.widths[context.node_index].opened_bits > 0) {
      std::vector<OpenedInput> parts;
      for (const model::TensorIndex input : context.get_node().inputs) {
        parts.push_back(context.open_tensor(input));
      }
      context.opened_inputs.emplace(context.node_index, concatenate_openings(context.builder, parts));
    }
    if (!context.analysis.widths[context.node_index].is_read_unopened) {
      return {};
    }
    std::vector<Tensor> parts;
    for (size_t index = 0; index < context.get_node().inputs.size(); ++index) {
      context.store_input(index);
      parts.push_back(context.get_input(index).terms[0].tensor);
    }
    return concatenate_tensors(parts);
  }
};

}  // namespace

const OperationLowering<model::Concatenation>& get_lowering(const model::Concatenation& /*operation*/) {
  static const ConcatenationLowering kLowering;
  return kLowering;
}

}  // namespace twinfer::protocol
