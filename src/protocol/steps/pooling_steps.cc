#include "protocol/steps/pooling_steps.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "model/evaluator.h"
#include "model/window.h"
#include "protocol/steps/group_maximum.h"
#include "protocol/steps/local_steps.h"
#include "protocol/steps/nonlinear_steps.h"

namespace twinfer::protocol {
namespace {

// One of the two axes of a tensor.
struct Axis {
  ring::WindowAxis ring::Window::*window;
  uint32_t ring::Shape::*length;
  std::vector<int32_t> Term::*sources;
};

constexpr Axis kColumns{&ring::Window::columns, &ring::Shape::width, &Term::source_columns};
constexpr Axis kRows{&ring::Window::rows, &ring::Shape::height, &Term::source_rows};

enum class Padding {
  kZero,
  kRepeated,  // Another element of the same window, which changes no maximum.
};

// Along one axis: for each output, the input index of each tap.
using WindowSources = std::vector<std::vector<int32_t>>;

WindowSources list_window_sources(const ring::Shape& input_shape, const Axis& axis, const ring::Window& window,
                                  const ring::Shape& output_shape, Padding padding) {
  const ring::WindowAxis& taps = window.*axis.window;
  WindowSources windows(output_shape.*axis.length, std::vector<int32_t>(taps.size));
  for (uint32_t output_index = 0; std::vector<int32_t> & sources : windows) {
    for (uint32_t tap = 0; tap < taps.size; ++tap) {
      const int64_t source = model::get_input_position(taps, output_index, tap);
      sources[tap] = model::is_inside(source, input_shape.*axis.length) ? static_cast<int32_t>(source) : kOutsideInput;
    }
    if (padding == Padding::kRepeated) {
      std::ranges::replace(sources, kOutsideInput, std::ranges::max(sources));
    }
    ++output_index;
  }
  return windows;
}

// Returns one expression per tap: the element at that tap, for each output.
std::vector<Expression> gather_taps(const Tensor& input, const Axis& axis, const WindowSources& windows) {
  Expression element = create_expression(input);
  element.shape.*axis.length = static_cast<uint32_t>(windows.size());
  std::vector<Expression> elements(windows[0].size(), element);
  for (const std::vector<int32_t>& sources : windows) {
    for (size_t tap = 0; tap < sources.size(); ++tap) {
      (elements[tap].terms[0].*axis.sources).push_back(sources[tap]);
    }
  }
  return elements;
}

std::vector<Expression> list_window_elements(PlanBuilder& builder, const Expression& input, const Axis& axis,
                                             const ring::Window& window, const ring::Shape& output_shape,
                                             Padding padding) {
  if (window.*axis.window == ring::WindowAxis{} && input.shape.*axis.length == output_shape.*axis.length) {
    return {input};
  }
  return gather_taps(store_expression(builder, input), axis,
                     list_window_sources(input.shape, axis, window, output_shape, padding));
}

// Input indexes along one axis, such that each window contains one.
struct HittingSet {
  std::vector<int32_t> sources;
  std::vector<int32_t> positions;  // For each input index, its index in `sources` or kOutsideInput.
};

// Greedy. Moves each window's member of the set to its last tap. Requires Padding::kRepeated.
HittingSet select_hitting_set(WindowSources& windows, uint32_t input_length) {
  HittingSet set{.positions = std::vector(input_length, kOutsideInput)};
  for (std::vector<int32_t>& sources : windows) {
    auto member = std::ranges::find_if(sources, [&](int32_t source) { return set.positions[source] != kOutsideInput; });
    if (member == sources.end()) {
      member = std::ranges::max_element(sources);
      set.positions[*member] = static_cast<int32_t>(set.sources.size());
      set.sources.push_back(*member);
    }
    std::swap(*member, sources.back());
  }
  return set;
}

// `parallel_gate_count` other gates of the tournament are at the level of this call's last one.
Expression select_largest(PlanBuilder& builder, const model::MaxPool& pool, std::span<const Expression> candidates,
                          unsigned ring_bits, size_t parallel_gate_count = 0) {
  const NarrowRing ring{pool.minimum, get_difference_bits(pool)};
  if (candidates.size() == 1) {
    return widen_ring(builder, ring, candidates[0], ring_bits);
  }
  const size_t left_count = (candidates.size() + 1) / 2;
  const size_t lower_gate_count = 2 * parallel_gate_count + (candidates.size() > 3 ? 1 : 0);
  const Expression left = select_largest(builder, pool, candidates.first(left_count), 0, lower_gate_count);
  const Expression right = select_largest(builder, pool, candidates.subspan(left_count), 0, lower_gate_count);
  return select_larger(builder, ring, left, right, ring_bits, parallel_gate_count * left.shape.get_element_count());
}

// If one long window is the axis's only one, replaces it by the maxima of ever larger groups, until at most two remain.
void shorten_long_window(PlanBuilder& builder, const Axis& axis, const ring::Shape& output_shape, model::MaxPool& pool,
                         Expression& input) {
  if ((pool.window.*axis.window).size < kMinGroupedAxisLength || output_shape.*axis.length != 1) {
    return;
  }
  std::vector<int32_t> sources =
      list_window_sources(input.shape, axis, pool.window, output_shape, Padding::kRepeated)[0];
  const size_t row_count = input.shape.get_element_count() / input.shape.*axis.length;
  while (sources.size() > 2) {
    const size_t group_size = choose_group_size(builder, get_difference_bits(pool), sources.size(), row_count);
    WindowSources groups(ring::divide_rounding_up(sources.size(), group_size), std::vector(group_size, sources.back()));
    for (size_t index = 0; index < sources.size(); ++index) {
      groups[index / group_size][index % group_size] = sources[index];
    }
    input = select_group_maximum(builder, get_difference_bits(pool),
                                 gather_taps(store_expression(builder, input), axis, groups));
    sources.resize(groups.size());
    std::iota(sources.begin(), sources.end(), 0);
  }
  pool.window.*axis.window = {.size = static_cast<uint32_t>(sources.size())};
}

// Reduces one axis.
Expression select_along_axis(PlanBuilder& builder, model::MaxPool pool, Expression input, const Axis& axis,
                             const ring::Shape& output_shape, unsigned ring_bits) {
  shorten_long_window(builder, axis, output_shape, pool, input);
  return select_largest(builder, pool,
                        list_window_elements(builder, input, axis, pool.window, output_shape, Padding::kRepeated),
                        ring_bits);
}

}  // namespace

Expression apply_sum_pool(PlanBuilder& builder, const model::SumPool& pool, const Expression& input,
                          const ring::Shape& output_shape) {
  Expression result = input;
  for (const Axis& axis : {kColumns, kRows}) {
    const std::vector<Expression> elements =
        list_window_elements(builder, result, axis, pool.window, output_shape, Padding::kZero);
    result = {elements[0].shape};
    for (const Expression& element : elements) {
      add_expression(result, element, 1);
    }
  }
  return result;
}

Expression apply_max_pool(PlanBuilder& builder, const model::MaxPool& pool, const Expression& input,
                          const ring::Shape& output_shape, unsigned ring_bits) {
  // The last gate widens the ring, so it must not belong to an axis that keeps its elements.
  const bool keeps_rows = pool.window.rows.size == 1 && pool.window.columns.size >= kMinGroupedAxisLength;
  const Expression row_maxima =
      select_along_axis(builder, pool, input, kColumns, output_shape, keeps_rows ? ring_bits : 0);
  return select_along_axis(builder, pool, row_maxima, kRows, output_shape, keeps_rows ? 0 : ring_bits);
}

bool is_narrow_pool(const model::Node& requantize_node, const model::Node& pool_node) {
  const auto* requantize = std::get_if<model::Requantize>(&requantize_node.operation);
  const auto* pool = std::get_if<model::MaxPool>(&pool_node.operation);
  return requantize != nullptr && pool != nullptr && requantize->has_narrow_input && requantize->shift > 0 &&
         pool->window.rows.size == 3 && pool->window.columns.size == 3;
}

bool should_clamp_after_pool(const model::Node& requantize_node, const model::Node& pool_node) {
  // With more bits of headroom, the wider comparisons cost about as much as the clamps that are saved.
  constexpr unsigned kMaxHeadroomBits = 6;
  constexpr size_t kMinReduction = 3;
  const auto* requantize = std::get_if<model::Requantize>(&requantize_node.operation);
  const auto* pool = std::get_if<model::MaxPool>(&pool_node.operation);
  return requantize != nullptr && pool != nullptr && !requantize->has_narrow_input && !requantize->is_unclamped &&
         pool->window.rows.size == 3 && requantize->shift > 0 && requantize->input_bits < 32 &&
         requantize->input_bits - requantize->shift - requantize->activation_bits <= kMaxHeadroomBits &&
         requantize_node.shape.get_element_count() >= kMinReduction * pool_node.shape.get_element_count();
}

bool keeps_range_bit(const model::Node& requantize_node, const model::Node& pool_node) {
  const model::RangeChecks checks = model::get_range_checks(std::get<model::Requantize>(requantize_node.operation));
  const ring::Window& window = std::get<model::MaxPool>(pool_node.operation).window;
  const auto covers_axis = [&](const Axis& axis) {
    std::set<int32_t> covered;
    for (const std::vector<int32_t>& sources :
         list_window_sources(requantize_node.shape, axis, window, pool_node.shape, Padding::kRepeated)) {
      covered.insert(sources.begin(), sources.end());
    }
    return covered.size() == requantize_node.shape.*axis.length;
  };
  return !checks.checks_lower && (!checks.checks_upper || (covers_axis(kColumns) && covers_axis(kRows)));
}

Expression apply_three_row_max_pool(PlanBuilder& builder, const ring::Window& window, const Expression& input,
                                    const ring::Shape& output_shape, unsigned difference_bits) {
  const model::MaxPool pool{.window = window, .value_bits = difference_bits - 2};
  const std::vector<Expression> columns =
      list_window_elements(builder, input, kColumns, window, output_shape, Padding::kRepeated);
  const Expression row_maxima =
      columns.size() == 3 && is_three_way_cheaper(builder, difference_bits, columns[0].shape.get_element_count())
          ? select_largest_of_three(builder, difference_bits, columns, 0)
          : select_largest(builder, pool, columns, 0);
  return select_largest_of_three(
      builder, difference_bits,
      list_window_elements(builder, row_maxima, kRows, window, output_shape, Padding::kRepeated), 0);
}

Expression apply_narrow_max_pool(PlanBuilder& builder, const ring::Window& window, const Expression& input,
                                 const ring::Shape& output_shape, unsigned difference_bits, unsigned output_bits) {
  const NarrowRing ring{.bit_count = difference_bits};
  const Tensor values = store_expression(builder, input);
  WindowSources row_windows = list_window_sources(input.shape, kRows, window, output_shape, Padding::kRepeated);
  WindowSources column_windows = list_window_sources(input.shape, kColumns, window, output_shape, Padding::kRepeated);
  const HittingSet rows = select_hitting_set(row_windows, input.shape.height);
  const HittingSet columns = select_hitting_set(column_windows, input.shape.width);

  // max(x, 0) = x + max(-x, 0), for the elements in both sets.
  const ring::Shape grid{static_cast<uint32_t>(rows.sources.size()), static_cast<uint32_t>(columns.sources.size()),
                         input.shape.channel_count};
  const Expression negated{grid, {{values, UINT64_MAX, rows.sources, columns.sources}}};
  const size_t window_count = size_t{input.shape.height} * output_shape.width * output_shape.channel_count;
  Term correction{.tensor = store_expression(builder, select_larger(builder, ring, negated, {grid}, 0, window_count)),
                  .source_rows = rows.positions};
  for (const std::vector<int32_t>& sources : column_windows) {
    correction.source_columns.push_back(columns.positions[sources.back()]);
  }
  std::vector<Expression> taps = gather_taps(values, kColumns, column_windows);
  taps.back().terms.push_back(std::move(correction));

  const Expression row_maxima = select_larger(
      builder, ring, select_larger(builder, ring, taps[0], taps[1], 0, grid.get_element_count()), taps[2], 0);
  return select_largest_of_three(builder, difference_bits,
                                 gather_taps(store_expression(builder, row_maxima), kRows, row_windows), output_bits);
}

}  // namespace twinfer::protocol
