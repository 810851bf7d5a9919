// All tensors are transposed, with the queries as their channels, so that pools reduce the keys.
#include "compiler/attention_lowering.h"

#include <bit>
#include <cmath>

#include "compiler/spline_fitting.h"
#include "compiler/weightless_lowering.h"
#include "model/spline.h"
#include "protocol/triples/matrix_layout.h"

namespace twinfer::compiler {
namespace {

using model::TensorIndex;

// The row maximum is rounded to a step from half of this up to it, so the largest weight is at least 0.47 of the limit.
constexpr double kMaxCoarseStep = 0.75;
constexpr int kWindowStepBits = 5;  // The exponential covers 12 to 24 below the maximum.
constexpr double kMaxLogit = 1024;
constexpr int kMaxAttentionBits = 14;  // What tables of 256 segments give.
constexpr int kMaxBiasBits = 33;       // Half the bound of the product of the queries and the keys.
constexpr int kMinWeightBits = 8;
constexpr int kReciprocalOctaveCount = 2;

int count_value_bits(int64_t value) { return static_cast<int>(std::bit_width(static_cast<uint64_t>(value))); }

std::vector<int32_t> list_strided_offsets(uint32_t count, uint32_t stride) {
  std::vector<int32_t> offsets(count);
  for (uint32_t index = 0; index < count; ++index) {
    offsets[index] = static_cast<int32_t>(index * stride);
  }
  return offsets;
}

// The overflow proof needs weights of at least 0.
void raise_negative_segments(model::Spline& spline) {
  for (int64_t index = 0; index < int64_t{1} << spline.get_table_bits(); ++index) {
    spline.intercepts[index >> spline.fraction_bits] -=
        static_cast<int32_t>(std::min<int64_t>(model::evaluate_spline_table(spline, index), 0));
  }
}

class AttentionLowering {
 public:
  AttentionLowering(ProgramBuilder& builder, const GraphNode& node, uint32_t head_count, int precision_bits)
      : builder_(builder),
        node_(node),
        head_count_(head_count),
        precision_bits_(std::min(precision_bits, kMaxAttentionBits)) {}

  Result<AttentionResult> lower_nodes(TensorIndex query, TensorIndex key, TensorIndex value, double logit_scale) {
    window_grid_ = {get_shape(key).height / node_.key_window.height, get_shape(key).width / node_.key_window.width};
    block_count_ = window_grid_.get_element_count() * head_count_;
    const TensorIndex keys = split_heads(key, /*is_transposed=*/false);
    TensorIndex logits = multiply_matrices(keys, split_heads(query, /*is_transposed=*/true));
    if (node_.bias.size() > 0) {
      TWINFER_ASSIGN_OR_RETURN(logits, add_bias(logits, logit_scale));
    }
    const uint32_t key_count = get_shape(logits).width;
    TWINFER_ASSIGN_OR_RETURN(const model::Interval values, bound_tensor(value));
    const int64_t value_bound = std::max(-values.minimum, values.maximum) + 1;
    const int weight_bits = std::min(precision_bits_ + 3,
                                     int{protocol::kMaxMatrixRingBits} - 2 - count_value_bits(key_count * value_bound));
    if (weight_bits < kMinWeightBits) {
      return make_error(ErrorCode::kFailedPrecondition, "node '{}' has too many tokens for values of {} bits",
                        node_.name, count_value_bits(value_bound) + 1);
    }
    TWINFER_ASSIGN_OR_RETURN(const TensorIndex weights, exponentiate_logits(logits, logit_scale, weight_bits));

    // The division follows the product, since that has fewer elements than the weights.
    const int shift = std::max(weight_bits + count_value_bits(value_bound) - precision_bits_ - 3, 1);
    TWINFER_ASSIGN_OR_RETURN(
        const TensorIndex sums,
        lower_truncation(builder_, node_, multiply_matrices(split_heads(value, /*is_transposed=*/true), weights), shift,
                         std::nullopt));
    const int total_bits = weight_bits + count_value_bits(key_count);
    const int scale_bits = std::min(total_bits + precision_bits_, weight_bits + 25);
    const TensorIndex totals = pool_keys(model::SumPool{{.columns = {.size = key_count}}}, weights);
    const TensorIndex reciprocals = invert_totals(totals, weight_bits, total_bits, scale_bits);
    return AttentionResult{join_heads(add_node(model::Product{}, {sums, reciprocals}, get_shape(sums))),
                           scale_bits - shift};
  }

 private:
  ring::Shape get_shape(TensorIndex tensor) { return builder_.get_program().nodes[tensor].shape; }

  TensorIndex add_node(model::Operation operation, std::vector<TensorIndex> inputs, ring::Shape shape) {
    return builder_.add_node(node_, std::move(operation), std::move(inputs), {}, shape);
  }

  Result<model::Interval> bound_tensor(TensorIndex tensor) {
    TWINFER_RETURN_IF_ERROR(builder_.update_bounds());
    return model::get_hull(builder_.get_bounds(tensor));
  }

  // Omits the axes of size 1, such as the windows of a global attention.
  TensorIndex add_gather(model::Gather gather, TensorIndex input, ring::Shape shape) {
    std::erase(gather.axes, std::vector<int32_t>{0});
    gather.axes.resize(std::max<size_t>(gather.axes.size(), 1), {0});
    return add_node(std::move(gather), {input}, shape);
  }

  // The offsets of the rows and columns of the windows, and then of those within one.
  std::vector<std::vector<int32_t>> list_position_offsets(const ring::Shape& shape, uint32_t position_stride) const {
    const uint32_t height = shape.height / window_grid_.height;
    const uint32_t width = shape.width / window_grid_.width;
    return {list_strided_offsets(window_grid_.height, height * shape.width * position_stride),
            list_strided_offsets(window_grid_.width, width * position_stride),
            list_strided_offsets(height, shape.width * position_stride), list_strided_offsets(width, position_stride)};
  }

  // Windows and heads x tokens x channels, or with the last two exchanged.
  TensorIndex split_heads(TensorIndex input, bool is_transposed) {
    const ring::Shape source = get_shape(input);
    ring::Shape shape{block_count_, source.height * source.width * head_count_ / block_count_,
                      source.channel_count / head_count_};
    model::Gather gather{list_position_offsets(source, source.channel_count)};
    gather.axes.insert(is_transposed ? gather.axes.begin() + 2 : gather.axes.end(),
                       list_strided_offsets(shape.channel_count, 1));
    gather.axes.insert(gather.axes.begin() + 2, list_strided_offsets(head_count_, shape.channel_count));
    if (is_transposed) {
      std::swap(shape.width, shape.channel_count);
    }
    return add_gather(std::move(gather), input, shape);
  }

  TensorIndex join_heads(TensorIndex input) {
    const uint32_t query_count = get_shape(input).channel_count;
    const uint32_t window_size = query_count * node_.shape.channel_count;
    const uint32_t width = node_.shape.width / window_grid_.width;
    return add_gather(
        model::Gather{{list_strided_offsets(window_grid_.height, window_grid_.width * window_size),
                       list_strided_offsets(query_count / width, width),
                       list_strided_offsets(window_grid_.width, window_size), list_strided_offsets(width, 1),
                       list_strided_offsets(node_.shape.channel_count, query_count)}},
        input, node_.shape);
  }

  // The bias is a secret parameter. Coarsens the logits, and so changes `scale`, if it would exceed their ring.
  Result<TensorIndex> add_bias(TensorIndex logits, double& scale) {
    const double magnitude = std::max(node_.bias.cwiseAbs().maxCoeff() / scale, 1.0);
    if (const int shift = std::ilogb(magnitude) + 1 - kMaxBiasBits; shift > 0) {
      TWINFER_ASSIGN_OR_RETURN(logits, lower_truncation(builder_, node_, logits, shift, std::nullopt));
      scale = std::ldexp(scale, shift);
    }
    const ring::Shape shape = get_shape(logits);
    const std::vector<std::vector<int32_t>> offsets = list_position_offsets(node_.shape, 1);
    std::vector<double> bias;
    for (uint32_t block = 0; block < block_count_; ++block) {
      const uint32_t window = block / head_count_;
      const int32_t origin = offsets[0][window / window_grid_.width] + offsets[1][window % window_grid_.width];
      for (uint32_t key = 0; key < shape.width; ++key) {
        for (const int32_t row_offset : offsets[2]) {
          for (const int32_t column_offset : offsets[3]) {
            const float value =
                node_.bias(origin + row_offset + column_offset, key * head_count_ + block % head_count_);
            bias.push_back(std::rint(value / scale));
          }
        }
      }
    }
    const TensorIndex constants = builder_.add_node(node_, model::Constant{.is_per_element = true}, {},
                                                    builder_.encode_parameters({}, bias), shape);
    return add_node(model::WeightedSum{{1, 1}}, {logits, constants}, shape);
  }

  TensorIndex multiply_matrices(TensorIndex left, TensorIndex right) {
    return add_node(model::Product{model::Product::Kind::kMatrix}, {left, right},
                    {block_count_, get_shape(left).width, get_shape(right).channel_count});
  }

  TensorIndex pool_keys(model::Operation pool, TensorIndex input) {
    return add_node(std::move(pool), {input}, {block_count_, 1, get_shape(input).channel_count});
  }

  // 2^weight_bits * exp(logit - an upper bound of its row that is within one coarse step of the maximum).
  Result<TensorIndex> exponentiate_logits(TensorIndex logits, double scale, int weight_bits) {
    const ring::Shape shape = get_shape(logits);
    int step_bits = std::ilogb(kMaxCoarseStep / scale);
    if (step_bits < 1) {
      TWINFER_ASSIGN_OR_RETURN(logits, lower_truncation(builder_, node_, logits, step_bits - 1, std::nullopt));
      scale = std::ldexp(scale, step_bits - 1);
      step_bits = 1;
    }
    TWINFER_ASSIGN_OR_RETURN(const model::Interval hull, bound_tensor(logits));
    // Logits that are all small need neither such a step nor the whole window.
    const int hull_bits = std::max(count_value_bits(hull.maximum - hull.minimum), kWindowStepBits);
    const int shift = std::min({step_bits, hull_bits - 1, 30});
    const int window_bits = std::min(step_bits + kWindowStepBits, hull_bits + 1);
    const int coarse_bits = std::min(std::ilogb(2 * kMaxLogit / std::ldexp(scale, shift)) + 1, 24);
    TWINFER_ASSIGN_OR_RETURN(const TensorIndex coarse, lower_truncation(builder_, node_, logits, shift, coarse_bits));
    const TensorIndex maxima = pool_keys(model::MaxPool{{.columns = {.size = shape.width}}}, coarse);
    const TensorIndex repeated =
        add_node(model::Gather{{list_strided_offsets(block_count_, shape.channel_count),
                                list_strided_offsets(shape.width, 0), list_strided_offsets(shape.channel_count, 1)}},
                 {maxima}, shape);
    TWINFER_ASSIGN_OR_RETURN(
        const TensorIndex positions,
        builder_.add_constant(node_, add_node(model::WeightedSum{{1, -(1 << shift)}}, {logits, repeated}, shape),
                              (int64_t{1} << window_bits) - (int64_t{1} << (shift - 1))));

    const int useful_bits = std::min(precision_bits_, weight_bits - 1);
    const int table_bits = std::min(window_bits, useful_bits + 3);
    const double entry_size = std::exp2(window_bits - table_bits);
    model::Spline spline = fit_spline_table(
        table_bits, std::min({(useful_bits + 5) / 2, table_bits, int{model::kMaxSplineIndexBits}}), [&](double entry) {
          return std::ldexp(std::exp((entry * entry_size + (entry_size - 1) / 2 - std::exp2(window_bits)) * scale),
                            weight_bits);
        });
    raise_negative_segments(spline);
    spline.shift = window_bits - table_bits;
    spline.limit = 1 << weight_bits;  // Only after a clamp, which has put the scan out of range.
    return add_node(std::move(spline), {positions}, shape);
  }

  // 2^scale_bits / total for totals from 2^(weight_bits - 2) on, as a sum of splines that are 0 outside their octaves.
  TensorIndex invert_totals(TensorIndex totals, int weight_bits, int total_bits, int scale_bits) {
    std::vector<TensorIndex> parts;
    for (int first_bits = weight_bits - 2; first_bits <= total_bits; first_bits += kReciprocalOctaveCount) {
      const int window_bits = first_bits + kReciprocalOctaveCount;
      const int table_bits = std::min(window_bits, precision_bits_ + 3);
      const double entry_size = std::exp2(window_bits - table_bits);
      model::Spline spline = fit_spline_table(
          table_bits, std::min(precision_bits_ / 2 + 1, int{model::kMaxSplineIndexBits}), [&](double entry) {
            return entry * entry_size < std::exp2(first_bits)
                       ? 0
                       : std::exp2(scale_bits) / (entry * entry_size + (entry_size - 1) / 2);
          });
      spline.shift = window_bits - table_bits;
      parts.push_back(add_node(std::move(spline), {totals}, get_shape(totals)));
    }
    model::WeightedSum sum{std::vector(parts.size(), 1)};
    return add_node(std::move(sum), std::move(parts), get_shape(totals));
  }

  ProgramBuilder& builder_;
  const GraphNode& node_;
  uint32_t head_count_;
  int precision_bits_;
  ring::Shape window_grid_;   // The number of windows along each axis.
  uint32_t block_count_ = 0;  // One per window and head.
};

}  // namespace

Result<AttentionResult> lower_attention(ProgramBuilder& builder, const GraphNode& node, TensorIndex query,
                                        TensorIndex key, TensorIndex value, uint32_t head_count, double logit_scale,
                                        int precision_bits) {
  return AttentionLowering(builder, node, head_count, precision_bits).lower_nodes(query, key, value, logit_scale);
}

}  // namespace twinfer::compiler
