#include "compiler/weightless_lowering.h"

#include <numeric>

#include "compiler/spline_fitting.h"

namespace twinfer::compiler {
namespace {

using model::TensorIndex;

// The relative precision of the public factor 1 / channel count.
constexpr int kReciprocalBits = 16;
// With these, an inverse square root has a relative error of at most 1e-4.
constexpr int kOctavesPerSpline = 3;
constexpr int kInverseRootTableBits = 16;
constexpr int kInverseRootIndexBits = 8;

// Multiplies each row or column of a sum pool by (common divisor / its own divisor). The multipliers are a weighted
// sum of prefixes, and a prefix is a crop followed by zero padding.
TensorIndex equalize_divisors(ProgramBuilder& builder, const GraphNode& node, TensorIndex sums,
                              uint32_t ring::Shape::*length, const std::vector<uint32_t>& divisors) {
  if (std::ranges::adjacent_find(divisors, std::not_equal_to()) == divisors.end()) {
    return sums;
  }
  const uint64_t common_divisor = get_common_divisor(divisors, {});
  const auto get_multiplier = [&](size_t position) {
    return static_cast<int32_t>(common_divisor / divisors[position]);
  };
  model::WeightedSum result{{get_multiplier(divisors.size() - 1)}};
  std::vector<TensorIndex> terms = {sums};
  for (uint32_t end = 1; end < divisors.size(); ++end) {
    if (divisors[end] != divisors[end - 1]) {
      const TensorIndex prefix = builder.add_node(node, model::SumPool{}, {sums});
      builder.get_program().nodes[prefix].shape.*length = end;
      terms.push_back(builder.add_node(node, model::SumPool{}, {prefix}));
      result.multipliers.push_back(get_multiplier(end - 1) - get_multiplier(end));
    }
  }
  return builder.add_node(node, std::move(result), std::move(terms));
}

std::vector<int32_t> scale_indices(std::vector<int32_t> indices, uint32_t stride) {
  for (int32_t& index : indices) {
    index = index == AxisMap::kZeroIndex ? model::Gather::kZeroOffset : index * static_cast<int32_t>(stride);
  }
  return indices;
}

// The offsets of one axis of a Gather.
std::vector<int32_t> create_offsets(uint32_t count, uint32_t stride) {
  std::vector<int32_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  return scale_indices(std::move(indices), stride);
}

// Applies both maps, of which at most one interpolates.
TensorIndex add_gathers(ProgramBuilder& builder, const GraphNode& node, TensorIndex input, const AxisMap& row_map,
                        const AxisMap& column_map) {
  const ring::Shape input_shape = builder.get_program().nodes[input].shape;
  const uint32_t channel_count = input_shape.channel_count;
  const ring::Shape shape{row_map.get_output_size(input_shape.height), column_map.get_output_size(input_shape.width),
                          channel_count};
  model::WeightedSum sum;
  std::vector<TensorIndex> terms;
  for (const SelectionTerm& rows : list_selection_terms(row_map, input_shape.height)) {
    for (const SelectionTerm& columns : list_selection_terms(column_map, input_shape.width)) {
      const model::Gather gather{{scale_indices(rows.indices, input_shape.width * channel_count),
                                  scale_indices(columns.indices, channel_count), create_offsets(channel_count, 1)}};
      terms.push_back(builder.add_node(node, gather, {input}, {}, shape));
      sum.multipliers.push_back(rows.multiplier * columns.multiplier);
    }
  }
  return sum.multipliers == std::vector{1} ? terms[0]
                                           : builder.add_node(node, std::move(sum), std::move(terms), {}, shape);
}

}  // namespace

TensorIndex lower_average_pool(ProgramBuilder& builder, const GraphNode& node, TensorIndex input) {
  const TensorIndex sums = builder.add_node(node, model::SumPool{node.window}, {input});
  return equalize_divisors(builder, node,
                           equalize_divisors(builder, node, sums, &ring::Shape::height, node.row_divisors),
                           &ring::Shape::width, node.column_divisors);
}

TensorIndex lower_resampling(ProgramBuilder& builder, const GraphNode& node, TensorIndex input) {
  if (node.row_map.divisor == 1 || node.column_map.divisor == 1) {
    return add_gathers(builder, node, input, node.row_map, node.column_map);
  }
  return add_gathers(builder, node, add_gathers(builder, node, input, {}, node.column_map), node.row_map, {});
}

TensorIndex lower_flattening(ProgramBuilder& builder, const GraphNode& node, TensorIndex input) {
  const auto [height, width, channel_count] = builder.get_program().nodes[input].shape;
  model::Gather gather{{create_offsets(height, width * channel_count), create_offsets(width, channel_count),
                        create_offsets(channel_count, 1)}};
  if (node.is_column_major) {
    std::swap(gather.axes[0], gather.axes[1]);
  }
  return builder.add_node(node, std::move(gather), {input});
}

TensorIndex lower_grouping(ProgramBuilder& builder, const GraphNode& node, TensorIndex input) {
  const auto [height, width, channel_count] = node.image_shape;
  const ring::Shape grouped_shape = node.is_reversed ? builder.get_program().nodes[input].shape : node.shape;
  const uint32_t group_count = grouped_shape.height * grouped_shape.width;
  const uint32_t group_size = channel_count / group_count;
  const model::Gather gather =
      node.is_reversed
          ? model::Gather{{create_offsets(height, width * group_size), create_offsets(width, group_size),
                           create_offsets(group_count, grouped_shape.channel_count), create_offsets(group_size, 1)}}
          : model::Gather{{create_offsets(group_count, group_size), create_offsets(height, width * channel_count),
                           create_offsets(width, channel_count), create_offsets(group_size, 1)}};
  return builder.add_node(node, gather, {input});
}

Result<TensorIndex> lower_truncation(ProgramBuilder& builder, const GraphNode& node, TensorIndex input, int shift,
                                     std::optional<int> activation_bits) {
  const ring::Shape shape = builder.get_program().nodes[input].shape;
  if (shift <= 0) {
    if (shift < -30) {
      return make_error(ErrorCode::kFailedPrecondition, "node '{}' has values far below its inputs' steps", node.name);
    }
    return builder.add_node(node, model::WeightedSum{{1 << -shift}}, {input}, {}, shape);
  }
  TWINFER_ASSIGN_OR_RETURN(const TensorIndex rounded,
                           builder.add_constant(node, input, int64_t{1} << std::min(shift - 1, 62)));
  TWINFER_RETURN_IF_ERROR(builder.update_bounds());
  const model::Interval hull = model::get_hull(builder.get_bounds(rounded));
  const int64_t exact_minimum = std::min<int64_t>(hull.minimum >> shift, 0);
  // The manifest is public, and `exact_minimum` is a function of the weights, so it shows only a bit count.
  const int64_t minimum = exact_minimum == 0 ? 0 : -static_cast<int64_t>(std::bit_ceil<uint64_t>(-exact_minimum));
  const auto value_count = static_cast<uint64_t>((hull.maximum >> shift) - minimum + 1);
  model::Requantize requantize{.shift = static_cast<uint32_t>(shift),
                               .activation_bits = static_cast<uint32_t>(std::bit_width(value_count)),
                               .minimum = static_cast<int32_t>(minimum),
                               .is_unclamped = true};
  const int64_t exact_value_count = (hull.maximum >> shift) - exact_minimum + 1;
  if (activation_bits && exact_value_count > int64_t{kMaxUnclampedRangeCount} << *activation_bits) {
    requantize = {.shift = requantize.shift,
                  .activation_bits = static_cast<uint32_t>(*activation_bits),
                  .minimum = -(1 << (*activation_bits - 1))};
  }
  return builder.add_node(node, requantize, {rounded}, {}, shape);
}

Result<TensorIndex> lower_centering(ProgramBuilder& builder, const GraphNode& node, TensorIndex input) {
  const auto [height, width, channel_count] = node.shape;
  // With each position's channels as a block of rows and columns, a pool sums them.
  uint32_t row_count = 1;
  while (channel_count % row_count != 0 || channel_count / row_count > model::kMaxSideLength) {
    ++row_count;
  }
  const uint32_t column_count = channel_count / row_count;
  const model::Gather transposition{{create_offsets(height, width * channel_count),
                                     create_offsets(row_count, column_count), create_offsets(column_count, 1),
                                     create_offsets(width, channel_count)}};
  const TensorIndex transposed =
      builder.add_node(node, transposition, {input}, {}, ring::Shape{height * row_count, column_count, width});
  const ring::Shape mean_shape{height, 1, width};
  const TensorIndex sums =
      builder.add_node(node, model::SumPool{{{row_count, row_count}, {column_count}}}, {transposed}, {}, mean_shape);
  const bool is_power_of_two = std::has_single_bit(channel_count);
  const int shift = std::ilogb(channel_count) + (is_power_of_two ? 0 : kReciprocalBits);
  const auto reciprocal = static_cast<int32_t>(std::lround(std::exp2(shift) / channel_count));
  TWINFER_ASSIGN_OR_RETURN(
      const TensorIndex means,
      lower_truncation(builder, node, builder.add_node(node, model::WeightedSum{{reciprocal}}, {sums}, {}, mean_shape),
                       shift, std::nullopt));
  const model::Gather repetition{{create_offsets(height, width), create_offsets(width, 1), create_offsets(row_count, 0),
                                  create_offsets(column_count, 0)}};
  const TensorIndex repeated = builder.add_node(node, repetition, {means});
  return builder.add_node(node, model::WeightedSum{{1, -1}}, {input, repeated});
}

// The sum of one spline per kOctavesPerSpline octaves of the sum of squares. Each is 0 outside its octaves.
Result<TensorIndex> lower_inverse_deviation(ProgramBuilder& builder, const GraphNode& node, TensorIndex input,
                                            double input_scale, double range, int activation_bits) {
  // The mean square per unit of the integer sum.
  const double unit = input_scale * input_scale / builder.get_program().nodes[input].shape.channel_count;
  const double min_sum = std::ceil(std::max(1 / (range * range) - node.epsilon, 0.0) / unit);
  const double origin = min_sum + node.epsilon / unit;
  const TensorIndex sums = builder.add_node(node, model::Product{model::Product::Kind::kSumOfSquares}, {input});
  TWINFER_ASSIGN_OR_RETURN(const TensorIndex excess,
                           builder.add_constant(node, sums, -std::llround(std::min(min_sum, 0x1p60))));
  TWINFER_RETURN_IF_ERROR(builder.update_bounds());
  const int64_t max_excess = builder.get_bounds(excess)[0].maximum;
  const int max_window_bits =
      std::max<int>(std::bit_width<uint64_t>(std::max<int64_t>(max_excess, 0)), kInverseRootIndexBits);
  std::vector<TensorIndex> parts;
  for (int window_bits = 0; window_bits < max_window_bits;) {
    const double first_excess = parts.empty() ? 0 : std::exp2(window_bits);
    window_bits = std::clamp((parts.empty() ? std::ilogb(origin) : window_bits) + kOctavesPerSpline,
                             kInverseRootIndexBits, max_window_bits);
    const int table_bits = std::min(window_bits, kInverseRootTableBits);
    const double entry_size = std::exp2(window_bits - table_bits);
    model::Spline spline = fit_spline_table(table_bits, kInverseRootIndexBits, [&](double entry) {
      const double mean_square = (origin + entry * entry_size + (entry_size - 1) / 2) * unit;
      return entry * entry_size < first_excess ? 0 : std::exp2(activation_bits) / range / std::sqrt(mean_square);
    });
    spline.shift = window_bits - table_bits;
    spline.checks_lower = parts.empty() && min_sum > 0;
    parts.push_back(builder.add_node(node, std::move(spline), {excess}));
  }
  model::WeightedSum sum{std::vector(parts.size(), 1)};
  return builder.add_node(node, std::move(sum), std::move(parts));
}

}  // namespace twinfer::compiler
