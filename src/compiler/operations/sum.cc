#include "compiler/operations/definition.h"

namespace twinfer::compiler {
namespace {

class SumOperation final : public ElementwiseOperation {
 public:
  Matrix evaluate_node(const NodeContext& context) const override {
    return context.get_input(0) + context.get_input(1);
  }

  ChannelIntervals compute_intervals(const IntervalContext& context) const override {
    return {context.get_input(0).minima + context.get_input(1).minima,
            context.get_input(0).maxima + context.get_input(1).maxima};
  }
};

}  // namespace

const FloatOperation& get_sum_operation() {
  static const SumOperation kOperation;
  return kOperation;
}

}  // namespace twinfer::compiler
