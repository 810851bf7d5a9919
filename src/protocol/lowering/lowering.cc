#include "protocol/lowering/lowering.h"

#include "protocol/steps/local_steps.h"

namespace twinfer::protocol {

void LoweringContext::store_input(size_t input_index) {
  get_input(input_index) = create_expression(store_expression(builder, get_input(input_index)));
}

const OpenedInput& LoweringContext::open_tensor(model::TensorIndex tensor) {
  if (!opened_inputs.contains(tensor)) {
    opened_inputs.emplace(tensor, open_input(builder, values[tensor], analysis.widths[tensor].opened_bits));
  }
  return opened_inputs.at(tensor);
}

}  // namespace twinfer::protocol
