#include "model.pb.h"
#include "model/operations/windows.h"

namespace twinfer::model {
namespace {

template <ring::RingWord Word>
Status evaluate_sum_pool(const SumPool& pool, const EvaluationContext<Word>& context) {
  pool_input(pool.window, 0, context, std::plus<>());
  return {};
}

class SumPoolDefinition final : public LinearDefinition<SumPool> {
 public:
  const char* get_name() const override { return "sum_pool"; }

  Status validate_node(const SumPool& pool, const NodeView& view) const override {
    return validate_pool(pool.window, view);
  }

  NodeSizes count_sizes(const SumPool& pool, const NodeView& /*view*/) const override {
    return {.operations_per_element = count_taps(pool.window)};
  }

  void encode_operation(const SumPool& pool, wire::ProgramNode& message) const override {
    encode_window(pool.window, *message.mutable_sum_pool()->mutable_window());
  }

  std::optional<SumPool> decode_operation(const wire::ProgramNode& message) const override {
    return message.has_sum_pool() ? std::optional(SumPool{decode_window(message.sum_pool().window())}) : std::nullopt;
  }

  Result<ChannelBounds> compute_bounds(const SumPool& pool, const BoundsContext& context) const override {
    std::vector<WideInterval> sums(context.node.shape.channel_count);
    visit_window_inputs(pool.window, context,
                        [&](size_t /*tap*/, size_t channel, Interval values) { sums[channel].add_product(1, values); });
    return narrow_bounds(sums);
  }

  Status evaluate_node(const SumPool& pool, const AnyEvaluationContext& context) const override {
    return std::visit([&](const auto& typed_context) { return evaluate_sum_pool(pool, typed_context); }, context);
  }
};

}  // namespace

const Definition<SumPool>& get_definition(const SumPool& /*operation*/) {
  static const SumPoolDefinition kDefinition;
  return kDefinition;
}

}  // namespace twinfer::model
