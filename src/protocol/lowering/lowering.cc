#include "protocol/lowering/lowering.h"

#include "protocol/steps/local_steps.h"

namespace twinfer::protocol {

void LoweringContext::store_input(size_t input_index) {
  get_input(input_index) = create_expression(store_expression(builder, get_input(input_index)));
}

Accumulator LoweringContext::take_accumulator() {
  const auto products = deferred_products.extract(node_index);
  return {get_input(), products ? std::optional(builder.add_product_sum(products.mapped())) : std::nullopt};
}

const OpenedInput& LoweringContext::open_tensor(model::TensorIndex tensor) {
  if (!opened_inputs.contains(tensor)) {
    opened_inputs.emplace(tensor, open_input(builder, values[tensor], analysis.widths[tensor].opened_bits));
  }
  return opened_inputs.at(tensor);
}

}  // namespace twinfer::protocol
