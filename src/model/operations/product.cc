#include "model.pb.h"
#include "model/operations/common.h"

namespace twinfer::model {
namespace {

bool can_broadcast(const ring::Shape& source, const ring::Shape& target) {
  return (source.height == 1 || source.height == target.height) &&
         (source.width == 1 || source.width == target.width) &&
         (source.channel_count == 1 || source.channel_count == target.channel_count);
}

std::string describe_dimensions(const ring::Shape& shape) {
  return fmt::format("{}x{}x{}", shape.height, shape.width, shape.channel_count);
}

// The number of products in the sum for one output element.
size_t count_product_terms(const Product& product, const NodeView& view) {
  return product.kind == Product::Kind::kBroadcast ? 1 : view.get_input().shape.channel_count;
}

// The bounds are at most kMaxMagnitude, so the products fit.
WideInterval multiply_intervals(const Interval& left, const Interval& right) {
  const auto [minimum, maximum] =
      std::minmax({__int128_t{left.minimum} * right.minimum, __int128_t{left.minimum} * right.maximum,
                   __int128_t{left.maximum} * right.minimum, __int128_t{left.maximum} * right.maximum});
  return {minimum, maximum};
}

template <ring::RingWord Word>
void multiply_broadcast(const EvaluationContext<Word>& context) {
  const ring::Shape& shape = context.node.shape;
  const ring::Shape& scalar_shape = context.get_input(1).shape;
  const size_t channel_step = scalar_shape.channel_count == 1 ? 0 : 1;
  for (size_t pixel = 0; pixel < size_t{shape.height} * shape.width; ++pixel) {
    const size_t scalar_pixel =
        pixel / shape.width % scalar_shape.height * scalar_shape.width + pixel % scalar_shape.width;
    const Word* scalars = &context.get_input_values(1)[scalar_pixel * scalar_shape.channel_count];
    const Word* values = &context.get_input_values(0)[pixel * shape.channel_count];
    Word* results = &context.output[pixel * shape.channel_count];
    for (size_t channel = 0; channel < shape.channel_count; ++channel) {
      results[channel] = values[channel] * scalars[channel * channel_step];
    }
  }
}

template <ring::RingWord Word>
void sum_squares(const EvaluationContext<Word>& context) {
  const size_t channel_count = context.get_input().shape.channel_count;
  for (size_t pixel = 0; pixel < context.output.size(); ++pixel) {
    Word sum = 0;
    for (const Word value : context.get_input_values().subspan(pixel * channel_count, channel_count)) {
      sum += value * value;
    }
    context.output[pixel] = sum;
  }
}

template <ring::RingWord Word>
void multiply_matrices(const EvaluationContext<Word>& context) {
  const ring::Shape& left_shape = context.get_input().shape;
  const size_t term_count = left_shape.channel_count;
  const size_t column_count = context.node.shape.channel_count;
  std::ranges::fill(context.output, 0);
  for (size_t row = 0; row < size_t{left_shape.height} * left_shape.width; ++row) {
    Word* results = &context.output[row * column_count];
    for (size_t term = 0; term < term_count; ++term) {
      const Word factor = context.get_input_values(0)[row * term_count + term];
      const Word* values = &context.get_input_values(1)[(row / left_shape.width * term_count + term) * column_count];
      for (size_t column = 0; column < column_count; ++column) {
        results[column] += factor * values[column];
      }
    }
  }
}

template <ring::RingWord Word>
Status evaluate_product(const Product& product, const EvaluationContext<Word>& context) {
  switch (product.kind) {
    case Product::Kind::kBroadcast:
      multiply_broadcast(context);
      break;
    case Product::Kind::kSumOfSquares:
      sum_squares(context);
      break;
    case Product::Kind::kMatrix:
      multiply_matrices(context);
      break;
  }
  return {};
}

class ProductDefinition final : public LinearDefinition<Product> {
 public:
  const char* get_name() const override { return "product"; }

  Status validate_node(const Product& product, const NodeView& view) const override {
    const auto kind = static_cast<uint32_t>(product.kind);
    TWINFER_RETURN_IF_ERROR(require_that(kind <= static_cast<uint32_t>(Product::Kind::kMatrix),
                                         "kind {} is unknown to this version of twinfer", kind));
    TWINFER_RETURN_IF_ERROR(check_input_count(view, product.kind == Product::Kind::kSumOfSquares ? 1 : 2));
    const ring::Shape& left = view.get_input().shape;
    const ring::Shape& right = view.get_input(view.node.inputs.size() - 1).shape;
    ring::Shape expected_shape = left;
    if (product.kind == Product::Kind::kBroadcast) {
      TWINFER_RETURN_IF_ERROR(require_that(can_broadcast(right, left), "cannot broadcast {} to {}",
                                           describe_dimensions(right), describe_dimensions(left)));
    } else if (product.kind == Product::Kind::kMatrix) {
      TWINFER_RETURN_IF_ERROR(require_that(left.height == right.height && left.channel_count == right.width,
                                           "cannot multiply the matrices {} and {}", describe_dimensions(left),
                                           describe_dimensions(right)));
      expected_shape.channel_count = right.channel_count;
    } else {
      expected_shape.channel_count = 1;
    }
    return require_that(view.node.shape == expected_shape, "has the shape {}, expected {}",
                        describe_dimensions(view.node.shape), describe_dimensions(expected_shape));
  }

  NodeSizes count_sizes(const Product& product, const NodeView& view) const override {
    return {.operations_per_element = count_product_terms(product, view)};
  }

  void encode_operation(const Product& product, wire::ProgramNode& message) const override {
    message.mutable_product()->set_kind(static_cast<uint32_t>(product.kind));
  }

  std::optional<Product> decode_operation(const wire::ProgramNode& message) const override {
    return message.has_product() ? std::optional(Product{static_cast<Product::Kind>(message.product().kind())})
                                 : std::nullopt;
  }

  Result<ChannelBounds> compute_bounds(const Product& product, const BoundsContext& context) const override {
    const ChannelBounds& left = context.get_input_bounds();
    const ChannelBounds& right = context.get_input_bounds(context.node.inputs.size() - 1);
    std::vector<WideInterval> sums(context.node.shape.channel_count);
    for (size_t channel = 0; channel < sums.size(); ++channel) {
      WideInterval& sum = sums[channel];
      if (product.kind == Product::Kind::kBroadcast) {
        sum = multiply_intervals(left[channel], right[channel % right.size()]);
        continue;
      }
      // Stops once narrow_bounds() has to fail, so that no sum overflows.
      for (size_t term = 0; term < left.size() && std::max(-sum.minimum, sum.maximum) <= kMaxMagnitude; ++term) {
        const bool is_square = product.kind == Product::Kind::kSumOfSquares;
        const WideInterval value = multiply_intervals(left[term], right[is_square ? term : channel]);
        sum.minimum += is_square ? std::max<__int128_t>(value.minimum, 0) : value.minimum;
        sum.maximum += value.maximum;
      }
    }
    return narrow_bounds(sums);
  }

  Status evaluate_node(const Product& product, const AnyEvaluationContext& context) const override {
    return std::visit([&](const auto& typed_context) { return evaluate_product(product, typed_context); }, context);
  }
};

}  // namespace

const Definition<Product>& get_definition(const Product& /*operation*/) {
  static const ProductDefinition kDefinition;
  return kDefinition;
}

}  // namespace twinfer::model
