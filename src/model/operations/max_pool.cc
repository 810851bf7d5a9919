#include "model.pb.h"
#include "model/operations/windows.h"

namespace twinfer::model {
namespace {

bool does_every_window_read_input(const ring::WindowAxis& axis, uint32_t input_size, uint32_t output_size) {
  for (uint32_t position = 0; position < output_size; ++position) {
    const int64_t padding = std::max<int64_t>(0, -get_input_position(axis, position, 0));
    const auto first_tap = static_cast<uint32_t>((padding + axis.dilation - 1) / axis.dilation);
    if (first_tap >= axis.size || !is_inside(get_input_position(axis, position, first_tap), input_size)) {
      return false;
    }
  }
  return true;
}

template <ring::RingWord Word>
Status evaluate_max_pool(const MaxPool& pool, const EvaluationContext<Word>& context) {
  using Value = std::make_signed_t<Word>;
  pool_input(pool.window, pool.minimum, context, [](Word left, Word right) {
    return static_cast<Word>(std::max(static_cast<Value>(left), static_cast<Value>(right)));
  });
  return {};
}

class MaxPoolDefinition final : public Definition<MaxPool> {
 public:
  const char* get_name() const override { return "max_pool"; }

  Status validate_node(const MaxPool& pool, const NodeView& view) const override {
    TWINFER_RETURN_IF_ERROR(validate_pool(pool.window, view));
    TWINFER_RETURN_IF_ERROR(
        require_that(is_within(pool.value_bits, 1, 29) && pool.minimum + (int64_t{1} << pool.value_bits) <= kMaxInt32,
                     "value_bits {} is outside [1, 29], or minimum {} is too large", pool.value_bits, pool.minimum));
    const ring::Shape& input_shape = view.get_input().shape;
    return require_that(does_every_window_read_input(pool.window.rows, input_shape.height, view.node.shape.height) &&
                            does_every_window_read_input(pool.window.columns, input_shape.width, view.node.shape.width),
                        "a window covers only padding");
  }

  NodeSizes count_sizes(const MaxPool& pool, const NodeView& /*view*/) const override {
    return {.operations_per_element = count_taps(pool.window)};
  }

  void encode_operation(const MaxPool& pool, wire::ProgramNode& message) const override {
    encode_window(pool.window, *message.mutable_max_pool()->mutable_window());
    message.mutable_max_pool()->set_minimum(pool.minimum);
    message.mutable_max_pool()->set_value_bits(pool.value_bits);
  }

  std::optional<MaxPool> decode_operation(const wire::ProgramNode& message) const override {
    const auto& fields = message.max_pool();
    return message.has_max_pool()
               ? std::optional(MaxPool{decode_window(fields.window()), fields.minimum(), fields.value_bits()})
               : std::nullopt;
  }

  Result<ChannelBounds> compute_bounds(const MaxPool& /*pool*/, const BoundsContext& context) const override {
    return context.get_input_bounds();
  }

  // The range is public, so it depends on the weights only through a bit count.
  uint32_t assign_widths(MaxPool& pool, const BoundsContext& context) const override {
    const Operation& producer = context.get_input().operation;
    const Interval input = get_hull(context.get_input_bounds());
    if (const auto* requantize = std::get_if<Requantize>(&producer)) {
      pool.minimum = requantize->minimum;
      pool.value_bits = std::max(1U, requantize->activation_bits);
    } else if (const auto* earlier_pool = std::get_if<MaxPool>(&producer)) {
      pool.minimum = earlier_pool->minimum;
      pool.value_bits = earlier_pool->value_bits;
    } else if (input.minimum >= 0) {
      pool.minimum = 0;
      pool.value_bits = std::max(1U, get_ceiling_log2(input.maximum));
    } else {
      pool.value_bits = get_ceiling_log2(std::max(-input.minimum, input.maximum)) + 1;
      pool.minimum = static_cast<int32_t>(-(int64_t{1} << (std::min(pool.value_bits, 32U) - 1)));
    }
    return pool.value_bits + 3;
  }

  std::optional<Interval> get_declared_range(const MaxPool& pool) const override { return get_allowed_range(pool); }

  Status verify_declarations(const MaxPool& /*pool*/, const BoundsContext& /*context*/) const override { return {}; }

  Status evaluate_node(const MaxPool& pool, const AnyEvaluationContext& context) const override {
    return std::visit([&](const auto& typed_context) { return evaluate_max_pool(pool, typed_context); }, context);
  }
};

}  // namespace

const Definition<MaxPool>& get_definition(const MaxPool& /*operation*/) {
  static const MaxPoolDefinition kDefinition;
  return kDefinition;
}

Interval get_allowed_range(const MaxPool& pool) {
  return {pool.minimum, pool.minimum + (int64_t{1} << pool.value_bits)};
}

}  // namespace twinfer::model
