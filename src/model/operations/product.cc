#include "model/product.h"

#include <numeric>

#include "model.pb.h"
#include "model/norm_bounds.h"
#include "model/operations/common.h"
#include "ring/elementwise.h"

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

// The first element of the right factor that a pixel of the output reads.
size_t get_first_right_element(const ProductShape& shape, size_t pixel) {
  const ring::Shape& right = shape.right;
  const size_t row = pixel / shape.output.width;
  switch (shape.kind) {
    case Product::Kind::kBroadcast:
      return (row % right.height * right.width + pixel % right.width) * right.channel_count;
    case Product::Kind::kMatrix:
      return row * right.width * right.channel_count;
    default:
      return pixel * right.channel_count;
  }
}

// `left` and `right` start at the first elements that the pixel reads, and `sums` at `channels.begin`.
template <ring::RingWord Word>
void accumulate_pixel(const ProductShape& shape, const Word* left, const Word* right, ring::Range channels,
                      std::span<Word> sums) {
  const size_t term_count = shape.left.channel_count;
  if (shape.kind == Product::Kind::kSumOfSquares) {
    sums[0] = std::inner_product(left, left + term_count, right, sums[0]);
  } else if (shape.kind == Product::Kind::kMatrix) {
    for (size_t term = 0; term < term_count; ++term) {
      ring::multiply_add(std::span(right + term * shape.right.channel_count + channels.begin, sums.size()), left[term],
                         sums);
    }
  } else if (shape.right.channel_count == 1) {
    ring::multiply_add(std::span(left + channels.begin, sums.size()), right[0], sums);
  } else {
    for (size_t channel = channels.begin; channel < channels.end; ++channel) {
      sums[channel - channels.begin] += left[channel] * right[channel];
    }
  }
}

template <ring::RingWord Word>
Status evaluate_product(const Product& product, const EvaluationContext<Word>& context) {
  const size_t right_index = context.node.inputs.size() - 1;
  std::ranges::fill(context.output, 0);
  accumulate_product<Word>(
      {product.kind, context.get_input().shape, context.get_input(right_index).shape, context.node.shape},
      context.get_input_values(), context.get_input_values(right_index), {0, context.output.size()}, context.output);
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
    for (const auto bound_magnitude : {bound_normalized_norm, bound_weighted_mean}) {
      if (const std::optional<int64_t> magnitude =
              bound_magnitude(context.program, context.earlier_bounds, context.node)) {
        std::ranges::for_each(sums, [&](WideInterval& sum) { sum.intersect_with(0, *magnitude); });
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

ProductShape get_product_shape(const Program& program, TensorIndex node_index) {
  const Node& node = program.nodes[node_index];
  return {std::get<Product>(node.operation).kind, program.nodes[node.inputs.front()].shape,
          program.nodes[node.inputs.back()].shape, node.shape};
}

ring::Range bound_left_elements(const ProductShape& shape, ring::Range elements) {
  if (shape.kind == Product::Kind::kBroadcast) {
    return elements;
  }
  return {elements.begin / shape.output.channel_count * shape.left.channel_count,
          ring::divide_rounding_up(elements.end, shape.output.channel_count) * shape.left.channel_count};
}

ring::Range bound_right_elements(const ProductShape& shape, ring::Range elements) {
  if (shape.kind == Product::Kind::kSumOfSquares ||
      (shape.kind == Product::Kind::kBroadcast && shape.right == shape.left)) {
    return bound_left_elements(shape, elements);
  }
  const size_t output_row_size = size_t{shape.output.width} * shape.output.channel_count;
  const size_t row_size = size_t{shape.right.width} * shape.right.channel_count;
  if (shape.right.height == 1) {
    return {0, row_size};
  }
  return {elements.begin / output_row_size * row_size,
          ring::divide_rounding_up(elements.end, output_row_size) * row_size};
}

template <ring::RingWord Word>
void accumulate_product(const ProductShape& shape, std::span<const Word> left, std::span<const Word> right,
                        ring::Range elements, std::span<Word> sums) {
  const size_t channel_count = shape.output.channel_count;
  for (size_t pixel = elements.begin / channel_count; pixel * channel_count < elements.end; ++pixel) {
    const size_t first_element = pixel * channel_count;
    const ring::Range channels{std::max(elements.begin, first_element) - first_element,
                               std::min(elements.end - first_element, channel_count)};
    accumulate_pixel(shape, &left[pixel * shape.left.channel_count], &right[get_first_right_element(shape, pixel)],
                     channels, sums.subspan(first_element + channels.begin - elements.begin, channels.get_size()));
  }
}

template void accumulate_product(const ProductShape&, std::span<const uint32_t>, std::span<const uint32_t>, ring::Range,
                                 std::span<uint32_t>);
template void accumulate_product(const ProductShape&, std::span<const uint64_t>, std::span<const uint64_t>, ring::Range,
                                 std::span<uint64_t>);

}  // namespace twinfer::model
