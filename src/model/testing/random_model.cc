#include <algorithm>

#include "model/testing/test_models.h"

namespace twinfer::model::testing {
namespace {

// Grows a chain of steps, each of which may also read any earlier tensor of the chain. Draws are never
// unsequenced, since a seed must give the same model with every compiler and flag.
class RandomGraph {
 public:
  RandomGraph(uint64_t seed, ExtraOperations extra_operations) : generator_(~seed), builder_(create_builder(seed)) {
    for (const auto& [is_included, step] : {std::pair(extra_operations.has_splines, &RandomGraph::add_spline),
                                            std::pair(extra_operations.has_gathers, &RandomGraph::add_gather),
                                            std::pair(extra_operations.has_products, &RandomGraph::add_product),
                                            std::pair(extra_operations.has_thresholds, &RandomGraph::add_threshold)}) {
      if (is_included) {
        extra_steps_.push_back(step);
      }
    }
  }

  CompiledModel build_model() && {
    for (uint32_t step_count = draw_number(4, 12); step_count > 0; --step_count) {
      chain_.push_back(add_step(chain_.back()));
    }
    std::vector<TensorIndex> outputs = {chain_.back()};
    if (draw_number(0, 2) > 0) {
      const uint32_t output_count = draw_number(1, 5);
      outputs[0] = builder_.add_fully_connected(limit_magnitude(outputs[0], kMaxLinearInput / 16), output_count);
    }
    if (const TensorIndex earlier = chain_[draw_number(1, chain_.size() - 2)]; draw_number(0, 1) == 0) {
      outputs.push_back(earlier);
    }
    return std::move(builder_).build_model("random", outputs);
  }

 private:
  // With these inputs no step exceeds 2^30, but consecutive convolutions and 32-bit rings still occur.
  static constexpr int64_t kMaxLinearInput = 1 << 16;
  static constexpr int64_t kMaxSumInput = 1 << 25;
  static constexpr int64_t kMaxFactor = 1 << 11;
  static constexpr uint32_t kMaxChannelCount = 48;

  uint32_t draw_number(uint32_t minimum, uint32_t maximum) { return minimum + generator_() % (maximum - minimum + 1); }
  int32_t draw_signed(int32_t magnitude) { return static_cast<int32_t>(draw_number(0, 2 * magnitude)) - magnitude; }

  ModelBuilder create_builder(uint64_t seed) {
    const ring::Shape shape{draw_number(4, 14), draw_number(4, 14), draw_number(0, 1) == 0 ? 1U : 3U};
    int32_t minimum = 64 * static_cast<int32_t>(draw_number(0, 1));
    minimum -= 128 * static_cast<int32_t>(draw_number(0, 2));
    return ModelBuilder(seed, shape, {minimum, minimum + 255});
  }

  ring::WindowAxis draw_axis(uint32_t input_size, bool must_read_input) {
    while (true) {
      const ring::WindowAxis axis{draw_number(1, 3), draw_number(2, 4) / 2, draw_number(2, 4) / 2, draw_number(0, 2)};
      const uint32_t extent = (axis.size - 1) * axis.dilation + 1;
      const bool reads_input = 2 * axis.pad_begin < extent && axis.dilation <= input_size;
      const uint32_t padded_size = input_size + 2 * axis.pad_begin;
      if (extent <= padded_size && padded_size - extent < 16 && (reads_input || !must_read_input)) {
        return axis;
      }
    }
  }
  ring::Window draw_window(TensorIndex input, bool must_read_input = false) {
    const ring::Shape shape = builder_.get_shape(input);
    return {draw_axis(shape.height, must_read_input), draw_axis(shape.width, must_read_input)};
  }

  TensorIndex add_requantize(TensorIndex input) {
    const uint32_t activation_bits = draw_number(4, 11);
    const std::array<int32_t, 4> minimums = {0, 0, -(1 << (activation_bits - 1)), draw_signed(5)};
    return builder_.add_requantize(input, activation_bits, minimums[draw_number(0, 3)]);
  }
  TensorIndex limit_magnitude(TensorIndex tensor, int64_t limit) {
    return builder_.get_magnitude(tensor) > limit ? add_requantize(tensor) : tensor;
  }

  TensorIndex add_convolution(TensorIndex input) {
    const uint32_t input_channel_count = builder_.get_shape(input).channel_count;
    uint32_t group_count = draw_number(0, 1) == 0 ? 1 : draw_number(1, input_channel_count);
    while (input_channel_count % group_count != 0) {
      ++group_count;
    }
    const uint32_t channel_count = group_count * draw_number(1, std::max(1U, 20 / group_count));
    const ring::Window window = draw_window(input);
    return builder_.add_convolution(limit_magnitude(input, kMaxLinearInput), channel_count, window, group_count);
  }

  // A tensor of the chain, a new branch or a constant, with the height and width of `input`.
  TensorIndex draw_operand(TensorIndex input, bool needs_equal_channels) {
    const ring::Shape shape = builder_.get_shape(input);
    if (draw_number(0, 3) == 0) {
      return builder_.add_constant(shape, draw_number(0, 1) == 0);
    }
    TensorIndex operand = chain_[draw_number(0, chain_.size() - 1)];
    if (builder_.get_shape(operand).height != shape.height || builder_.get_shape(operand).width != shape.width) {
      operand = input;
    }
    if ((needs_equal_channels && builder_.get_shape(operand) != shape) || draw_number(0, 2) == 0) {
      operand = builder_.add_convolution(limit_magnitude(operand, kMaxLinearInput), shape.channel_count,
                                         make_window(3, 1, 1));
    }
    return limit_magnitude(operand, kMaxSumInput);
  }

  TensorIndex add_spline(TensorIndex input) {
    const bool is_rectifier = draw_number(0, 1) == 0;
    return builder_.add_spline(limit_magnitude(input, kMaxSumInput), is_rectifier);
  }

  TensorIndex add_threshold(TensorIndex input) { return builder_.add_threshold(limit_magnitude(input, kMaxSumInput)); }

  // The identity, or any indexes with repetitions and zeros.
  std::vector<int32_t> draw_indexes(uint32_t input_size) {
    if (draw_number(0, 1) == 0) {
      return list_indexes(input_size);
    }
    std::vector<int32_t> indexes(draw_number(3, 14));
    std::ranges::generate(indexes, [&] { return static_cast<int32_t>(draw_number(0, input_size)) - 1; });
    return indexes;
  }

  TensorIndex add_gather(TensorIndex input) {
    const ring::Shape shape = builder_.get_shape(input);
    std::vector<int32_t> rows = draw_indexes(shape.height);
    std::vector<int32_t> columns = draw_indexes(shape.width);
    Gather gather = make_gather(shape, std::move(rows), std::move(columns), draw_indexes(shape.channel_count));
    if (const uint32_t axis = draw_number(0, 3); axis < 2 && gather.axes[2].size() <= 16) {
      std::swap(gather.axes[axis], gather.axes[2]);
    }
    const auto get_size = [&](size_t axis) { return static_cast<uint32_t>(gather.axes[axis].size()); };
    return builder_.add_gather(input, gather, {get_size(0), get_size(1), get_size(2)});
  }

  TensorIndex add_product(TensorIndex input) {
    const TensorIndex left = limit_magnitude(input, kMaxFactor);
    const ring::Shape shape = builder_.get_shape(left);
    const auto kind = static_cast<Product::Kind>(draw_number(0, 2));
    if (kind == Product::Kind::kSumOfSquares) {
      return builder_.add_product(kind, {left});
    }
    const TensorIndex operand = limit_magnitude(draw_operand(left, true), kMaxFactor);
    const auto draw_size = [&](uint32_t size) {
      return kind == Product::Kind::kMatrix || draw_number(0, 1) ? size : 1;
    };
    ring::Shape right_shape{draw_size(shape.height), draw_size(shape.width), draw_size(shape.channel_count)};
    Gather gather = make_gather(shape, list_indexes(right_shape.height), list_indexes(right_shape.width),
                                list_indexes(right_shape.channel_count));
    if (kind == Product::Kind::kMatrix) {
      std::swap(gather.axes[1], gather.axes[2]);
      std::swap(right_shape.width, right_shape.channel_count);
    }
    return builder_.add_product(kind, {left, builder_.add_gather(operand, gather, right_shape)});
  }

  TensorIndex add_step(TensorIndex input) {
    if (!extra_steps_.empty() && draw_number(0, 2) == 0) {
      return (this->*extra_steps_[draw_number(0, extra_steps_.size() - 1)])(input);
    }
    switch (draw_number(0, 8)) {
      case 0:
      case 1:
        return add_requantize(input);
      case 2: {
        const int32_t offset = draw_signed(100);
        const int32_t input_coefficient = 1 + 2 * draw_signed(2);
        const int32_t operand_coefficient = draw_signed(8);
        return builder_.add_weighted_sum({limit_magnitude(input, kMaxSumInput), draw_operand(input, true)},
                                         {input_coefficient, operand_coefficient}, offset);
      }
      case 3:
        return 2 * builder_.get_shape(input).channel_count > kMaxChannelCount
                   ? add_convolution(input)
                   : builder_.add_concatenation({draw_operand(input, false), input});
      case 4: {
        const ring::Window window = draw_window(input);
        return builder_.add_sum_pool(limit_magnitude(input, kMaxSumInput), window);
      }
      case 5: {
        const ring::Window window = draw_window(input, /*must_read_input=*/true);
        return builder_.add_max_pool(limit_magnitude(input, kMaxSumInput), window);
      }
      default:
        return add_convolution(input);
    }
  }

  std::mt19937_64 generator_;
  ModelBuilder builder_;
  std::vector<TensorIndex> chain_ = {0};
  std::vector<TensorIndex (RandomGraph::*)(TensorIndex)> extra_steps_;
};

}  // namespace

CompiledModel build_random_model(uint64_t seed, ExtraOperations extra_operations) {
  return RandomGraph(seed, extra_operations).build_model();
}

}  // namespace twinfer::model::testing
