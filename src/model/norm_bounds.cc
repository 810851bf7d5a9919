#include "model/norm_bounds.h"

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

// r(v) for tensors with one channel. Any node that is no function of v counts with its own bounds.
class ScaleFunction {
 public:
  ScaleFunction(const Program& program, std::span<const ChannelBounds> bounds, TensorIndex vectors, TensorIndex scale)
      : program_(program), bounds_(bounds), vectors_(vectors) {
    add_node(scale);
  }

  // One of the sums of squares that r reads. They are all equal.
  std::optional<TensorIndex> get_source() const { return source_; }

  int64_t bound_magnitude(const Interval& source) {
    for (auto& [index, entry] : entries_) {
      const Node& node = program_.nodes[index];
      if (is_source(node)) {
        entry.values = source;
      } else if (entry.spline) {
        entry.values = entry.spline->bound_values(entries_.at(node.inputs[0]).values);
      } else if (entry.sum != nullptr) {
        WideInterval sum{entry.sum->constant, entry.sum->constant};
        for (size_t term = 0; term < node.inputs.size(); ++term) {
          sum.add_product(entry.sum->multipliers[term], entries_.at(node.inputs[term]).values);
        }
        entry.values = {static_cast<int64_t>(std::max<__int128_t>(sum.minimum, bounds_[index][0].minimum)),
                        static_cast<int64_t>(std::min<__int128_t>(sum.maximum, bounds_[index][0].maximum))};
      }
    }
    return get_largest_magnitude(entries_.rbegin()->second.values);
  }

 private:
  struct Entry {
    Interval values;
    const WeightedSum* sum = nullptr;
    std::optional<SplineHull> spline;
  };

  bool is_source(const Node& node) const {
    return is_product_of_kind(node, Product::Kind::kSumOfSquares) && node.inputs[0] == vectors_;
  }

  void add_node(TensorIndex index) {
    const auto [position, is_new] = entries_.try_emplace(index, Entry{bounds_[index][0]});
    const Node& node = program_.nodes[index];
    if (is_source(node)) {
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
  TensorIndex vectors_;
  std::map<TensorIndex, Entry> entries_;
  std::optional<TensorIndex> source_;
};

// Branch and bound: the largest bound of any partition of v's range is valid, so the worst part is split repeatedly.
std::optional<__int128_t> bound_product_norm(const Program& program, std::span<const ChannelBounds> bounds,
                                             const Node& node) {
  if (bounds[node.inputs[1]].size() != 1) {
    return std::nullopt;
  }
  ScaleFunction function(program, bounds, node.inputs[0], node.inputs[1]);
  const std::optional<TensorIndex> source = function.get_source();
  if (!source) {
    return std::nullopt;
  }
  std::priority_queue<std::tuple<__int128_t, int64_t, int64_t>> parts;
  const auto add_part = [&](int64_t first, int64_t last) {
    constexpr int kFractionBits = 16;
    const __int128_t root = get_ceiling_root(__int128_t{last} << 2 * kFractionBits);
    parts.emplace((root * function.bound_magnitude({first, last}) >> kFractionBits) + 1, first, last);
  };
  add_part(bounds[*source][0].minimum, bounds[*source][0].maximum);
  for (size_t count = 0; count < kMaxSplitCount && std::get<1>(parts.top()) < std::get<2>(parts.top()); ++count) {
    const auto [norm, first, last] = parts.top();
    parts.pop();
    const int64_t middle = std::midpoint(first, last);
    add_part(first, middle);
    add_part(middle + 1, last);
  }
  return std::get<0>(parts.top());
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
  return norm && *norm <= kMaxMagnitude ? std::optional(static_cast<int64_t>(*norm)) : std::nullopt;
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

}  // namespace twinfer::model
