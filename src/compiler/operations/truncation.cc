#include "compiler/operations/definition.h"

namespace twinfer::compiler {
namespace {

class TruncationOperation final : public ElementwiseOperation {
 public:
  Matrix evaluate_node(const NodeContext& context) const override { return context.get_input(); }

  ChannelIntervals compute_intervals(const IntervalContext& context) const override {
    const ChannelIntervals& input = context.get_input();
    const double range_count = (input.maxima / context.range).maxCoeff() - (input.minima / context.range).minCoeff();
    return range_count <= kMaxUnclampedRangeCount ? input : get_rescale_operation().compute_intervals(context);
  }
};

}  // namespace

const FloatOperation& get_truncation_operation() {
  static const TruncationOperation kOperation;
  return kOperation;
}

}  // namespace twinfer::compiler
