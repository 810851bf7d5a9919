#include "compiler/operations/definition.h"

namespace twinfer::compiler {
namespace {

class RescaleOperation final : public ElementwiseOperation {
 public:
  Matrix evaluate_node(const NodeContext& context) const override { return context.get_input(); }

  ChannelIntervals compute_intervals(const IntervalContext& context) const override {
    const ChannelIntervals& input = context.get_input();
    return {input.minima.max(-context.range / 2).min(0), input.maxima.min(context.range / 2).max(0)};
  }
};

}  // namespace

const FloatOperation& get_rescale_operation() {
  static const RescaleOperation kOperation;
  return kOperation;
}

}  // namespace twinfer::compiler
