#include "model/norm_bounds.h"

#include <functional>
#include <map>
#include <numeric>
#include <queue>

#include "model/operations/common.h"
#include "model/spline.h"

namespace twinfer::model {
namespace {

// Each limit costs only precision.
constexpr size_t kMaxFunctionNodeCount = 64;
constexpr size_t kMaxSplitCount = 2048;
constexpr int kFactorFractionBits = 5;
constexpr size_t kMaxDistance = 4;  // From the Product to the tensor.

int64_t get_largest_magnitude(const Interval& values) { return std::max(-values.minimum, values.maximum); }

bool is_product_of_kind(const Node& node, Product::Kind kind) {
  const auto* product = std::get_if<Product>(&node.operation);
  return product != nullptr && product->kind == kind;
}

// The values of a Spline that is no rectifier on an interval, to the precision of a segment.
class SplineHull {
 public:
  explicit SplineHull(const Spline& spline) : spline_(spline), segments_(spline.slopes.size(), {INT64_MAX, INT64_MIN}) {
    for (int64_t index = 0; index < int64_t{1} << spline.get_table_bits(); ++index) {
      const int64_t value = evaluate_spline_table(spline, index);
      Interval& segment = segments_[index >> spline.fraction_bits];
      segment = join_intervals(segment, {value, value});
    }
  }

  Interval bound_values(const Interval& input) const {
    const int64_t first = input.minimum >> spline_.shift;
    const int64_t last = input.maximum >> spline_.shift;
    const int64_t table_size = int64_t{1} << spline_.get_table_bits();
    Interval hull{INT64_MAX, INT64_MIN};
    // One input of each constant part that the interval meets.
    for (const int64_t quotient : {first, std::clamp(table_size, first, last), last}) {
      const int64_t value = evaluate_spline(spline_, quotient);
      hull = join_intervals(hull, {value, value});
    }
    for (int64_t segment = std::max<int64_t>(first, 0) >> spline_.fraction_bits;
         segment <= std::min(last, table_size - 1) >> spline_.fraction_bits; ++segment) {
      hull = join_intervals(hull, segments_[segment]);
    }
    return hull;
  }

 private:
  const Spline& spline_;
  std::vector<Interval> segments_;
};

using NodePredicate = std::function<bool(const Node&)>;

// r(v), element by element. Any node that is no function of v counts with its own bounds.
class ScaleFunction {
 public:
  ScaleFunction(const Program& program, std::span<const ChannelBounds> bounds, NodePredicate is_source,
                TensorIndex scale)
      : program_(program), bounds_(bounds), is_source_(std::move(is_source)) {
    add_node(scale);
  }

  // One of the sources that r reads. They are all equal.
  std::optional<TensorIndex> get_source() const { return source_; }

  int64_t bound_magnitude(const Interval& source) {
    for (auto& [index, entry] : entries_) {
      const Node& node = program_.nodes[index];
      if (is_source_(node)) {
        entry.values = source;
      } else if (entry.spline) {
        entry.values = entry.spline->bound_values(entries_.at(node.inputs[0]).values);
      } else if (entry.sum != nullptr) {
        WideInterval sum{entry.sum->constant, entry.sum->constant};
        for (size_t term = 0; term < node.inputs.size(); ++term) {
          sum.add_product(entry.sum->multipliers[term], entries_.at(node.inputs[term]).values);
        }
        entry.values = {static_cast<int64_t>(std::max<__int128_t>(sum.minimum, entry.hull.minimum)),
                        static_cast<int64_t>(std::min<__int128_t>(sum.maximum, entry.hull.maximum))};
      }
    }
    return get_largest_magnitude(entries_.rbegin()->second.values);
  }

 private:
  struct Entry {
    Interval hull;
    Interval values = hull;
    const WeightedSum* sum = nullptr;
    std::optional<SplineHull> spline;
  };

  void add_node(TensorIndex index) {
    const auto [position, is_new] = entries_.try_emplace(index, Entry{get_hull(bounds_[index])});
    const Node& node = program_.nodes[index];
    if (is_source_(node)) {
      source_ = index;
    }
    if (!is_new || entries_.size() > kMaxFunctionNodeCount) {
      return;
    }
    Entry& entry = position->second;
    entry.sum = std::get_if<WeightedSum>(&node.operation);
    if (const auto* spline = std::get_if<Spline>(&node.operation); spline != nullptr && !spline->is_rectifier) {
      entry.spline.emplace(*spline);
    }
    for (size_t input = 0; (entry.sum != nullptr || entry.spline) && input < node.inputs.size(); ++input) {
      add_node(node.inputs[input]);
    }
  }

  const Program& program_;
  std::span<const ChannelBounds> bounds_;
  NodePredicate is_source_;
  std::map<TensorIndex, Entry> entries_;
  std::optional<TensorIndex> source_;
};

// A bound on g(v) * |r(v)| / 2^kFactorFractionBits, for a nondecreasing g below 2^66. By branch and bound: the largest
// bound of any partition of v's range is valid, so the worst part is split repeatedly.
std::optional<__int128_t> maximize_product(const Program& program, std::span<const ChannelBounds> bounds,
                                           TensorIndex scale, NodePredicate is_source,
                                           const std::function<__int128_t(int64_t)>& bound_factor) {
  ScaleFunction function(program, bounds, std::move(is_source), scale);
  const std::optional<TensorIndex> source = function.get_source();
  if (!source) {
    return std::nullopt;
  }
  std::priority_queue<std::tuple<__int128_t, int64_t, int64_t>> parts;
  const auto add_part = [&](int64_t first, int64_t last) {
    parts.emplace((bound_factor(last) * function.bound_magnitude({first, last}) >> kFactorFractionBits) + 1, first,
                  last);
  };
  const Interval range = get_hull(bounds[*source]);
  add_part(range.minimum, range.maximum);
  for (size_t count = 0; count < kMaxSplitCount && std::get<1>(parts.top()) < std::get<2>(parts.top()); ++count) {
    const auto [bound, first, last] = parts.top();
    parts.pop();
    const int64_t middle = std::midpoint(first, last);
    add_part(first, middle);
    add_part(middle + 1, last);
  }
  return std::get<0>(parts.top());
}

std::optional<__int128_t> bound_product_norm(const Program& program, std::span<const ChannelBounds> bounds,
                                             const Node& product) {
  const auto is_source = [&](const Node& node) {
    return is_product_of_kind(node, Product::Kind::kSumOfSquares) && node.inputs[0] == product.inputs[0];
  };
  return maximize_product(program, bounds, product.inputs[1], is_source,
                          [](int64_t sum) { return get_ceiling_root(__int128_t{sum} << 2 * kFactorFractionBits); });
}

std::optional<int64_t> narrow_magnitude(std::optional<__int128_t> magnitude) {
  return magnitude && *magnitude <= kMaxMagnitude ? std::optional(static_cast<int64_t>(*magnitude)) : std::nullopt;
}

std::optional<int64_t> bound_norm_within(const Program& program, std::span<const ChannelBounds> bounds,
                                         const Node& node, size_t max_distance) {
  const auto bound_first_input = [&] {
    return max_distance == 0 ? std::nullopt
                             : bound_norm_within(program, bounds, program.nodes[node.inputs[0]], max_distance - 1);
  };
  const int64_t unit_norm = get_ceiling_root(node.shape.channel_count);  // Of a vector of ones.
  const auto* sum = std::get_if<WeightedSum>(&node.operation);
  const auto* requantize = std::get_if<Requantize>(&node.operation);
  std::optional<__int128_t> norm;
  if (is_product_of_kind(node, Product::Kind::kBroadcast)) {
    norm = bound_product_norm(program, bounds, node);
  } else if (const std::optional<int64_t> input =
                 sum != nullptr || requantize != nullptr ? bound_first_input() : std::nullopt) {
    if (requantize != nullptr) {
      // The floor moves each value by less than 1. A clamp moves it toward 0, or else to the limit that is nearest to
      // 0.
      const int64_t nearest = std::clamp<int64_t>(0, requantize->minimum,
                                                  requantize->minimum + (int64_t{1} << requantize->activation_bits));
      norm = (*input >> requantize->shift) + 1 + __int128_t{unit_norm} * (1 + std::abs(nearest));
    } else {
      __int128_t rest = std::abs(int64_t{sum->constant});
      for (size_t term = 1; term < node.inputs.size(); ++term) {
        rest += __int128_t{std::abs(int64_t{sum->multipliers[term]})} *
                get_largest_magnitude(get_hull(bounds[node.inputs[term]]));
      }
      norm = __int128_t{std::abs(int64_t{sum->multipliers[0]})} * *input + rest * unit_norm;
    }
  }
  return narrow_magnitude(norm);
}

}  // namespace

int64_t get_ceiling_root(__int128_t value) {
  int64_t root = 0;  // The largest one whose square is below `value`.
  for (int bit = 61; bit >= 0; --bit) {
    const int64_t candidate = root | int64_t{1} << bit;
    root = __int128_t{candidate} * candidate < value ? candidate : root;
  }
  return value > 0 ? root + 1 : 0;
}

std::optional<int64_t> bound_normalized_norm(const Program& program, std::span<const ChannelBounds> bounds,
                                             const Node& tensor) {
  return bound_norm_within(program, bounds, tensor, kMaxDistance);
}

std::optional<int64_t> bound_weighted_mean(const Program& program, std::span<const ChannelBounds> bounds,
                                           const Node& product) {
  if (!is_product_of_kind(product, Product::Kind::kBroadcast)) {
    return std::nullopt;
  }
  const Node* sums = &program.nodes[product.inputs[0]];
  const int64_t max_factor = get_largest_magnitude(get_hull(bounds[product.inputs[0]]));
  uint32_t shift = 0;
  int64_t offset = 0;
  // A clamp to a range that contains 0 raises no magnitude.
  if (const auto* requantize = std::get_if<Requantize>(&sums->operation);
      requantize != nullptr && requantize->minimum <= 0 &&
      -int64_t{requantize->minimum} <= int64_t{1} << requantize->activation_bits) {
    shift = requantize->shift;
    sums = &program.nodes[sums->inputs[0]];
  }
  if (const auto* sum = std::get_if<WeightedSum>(&sums->operation);
      sum != nullptr && sum->multipliers == std::vector{1}) {
    offset = std::abs(int64_t{sum->constant});
    sums = &program.nodes[sums->inputs[0]];
  }
  if (!is_product_of_kind(*sums, Product::Kind::kMatrix) || get_hull(bounds[sums->inputs[1]]).minimum < 0) {
    return std::nullopt;
  }
  const ring::Shape& weights = program.nodes[sums->inputs[1]].shape;
  const auto is_source = [&](const Node& node) {
    const auto* pool = std::get_if<SumPool>(&node.operation);
    return pool != nullptr && node.inputs[0] == sums->inputs[1] &&
           pool->window == ring::Window{.columns = {.size = weights.width}} &&
           node.shape == ring::Shape{weights.height, 1, weights.channel_count};
  };
  const int64_t max_value = get_largest_magnitude(get_hull(bounds[sums->inputs[0]]));
  return narrow_magnitude(maximize_product(program, bounds, product.inputs[1], is_source, [&](int64_t total) {
    return std::min<__int128_t>(((__int128_t{total} * max_value + offset) >> shift) + 1, max_factor)
           << kFactorFractionBits;
  }));
}

}  // namespace twinfer::model
