#include "compiler/spline_fitting.h"

#include "model/spline.h"

namespace twinfer::compiler {
namespace {

constexpr int kMinTableBits = 8;

// A vector, as in squeeze-and-excitation, can need more precision than one table has, and several tables cost little.
constexpr int kMaxPieceBits = 3;

// log2 of the ratio of `range` to the table's end, which is a power of two.
int count_bits_above_table(const ActivationFunction& function, double range) {
  return static_cast<int>(std::lround(std::log2(range / function.get_table_end())));
}

struct TableShape {
  int halving_count = 0;
  int index_bits = SplineErrors::kMinIndexBits;
};

TableShape select_table_shape(bool is_rectifier, const SplineErrors& errors, double max_variance) {
  for (TableShape shape;; shape = {0, shape.index_bits + 1}) {
    const auto get_variance = [&](int halving_count) {
      return errors.get_table_variance(halving_count, shape.index_bits);
    };
    for (int count = 1; is_rectifier && count < SplineErrors::kWindowCount; ++count) {
      shape.halving_count = get_variance(count) < get_variance(shape.halving_count) ? count : shape.halving_count;
    }
    if (get_variance(shape.halving_count) <= max_variance || shape.index_bits == model::kMaxSplineIndexBits) {
      return shape;
    }
  }
}

}  // namespace

BitRange get_spline_bit_range(const GraphNode& node, double range) {
  const int upper_bits = count_bits_above_table(*node.function, range);
  return {upper_bits + kMinTableBits, upper_bits + static_cast<int>(model::kMaxSplineTableBits) +
                                          (node.get_position_count() == 1 ? kMaxPieceBits : 0)};
}

std::vector<SplinePiece> fit_activation_splines(const ActivationFunction& function, double range, int activation_bits,
                                                int guard_bits, const SplineErrors& errors, double max_variance) {
  const bool is_rectifier = function.is_rectifier();
  const int entry_bits = activation_bits - count_bits_above_table(function, range);
  const int piece_bits = std::max(entry_bits - static_cast<int>(model::kMaxSplineTableBits), 0);
  const TableShape shape = piece_bits > 0 ? TableShape{piece_bits, model::kMaxSplineIndexBits}
                                          : select_table_shape(is_rectifier, errors, max_variance);
  const int table_bits = std::max(entry_bits - shape.halving_count, 1);
  const int64_t table_size = int64_t{1} << table_bits;
  const double step = std::ldexp(range, -activation_bits);
  const auto compute_entry = [&](double input) { return function.evaluate_residual(std::abs(input) * step) / step; };
  const auto fit_table = [&](double first_input, double origin) {
    return fit_spline_table(table_bits, std::min(shape.index_bits, table_bits),
                            [&](double entry) { return compute_entry(first_input + entry) - origin; });
  };
  std::vector<SplinePiece> pieces;
  for (int64_t first_input = 0; first_input < table_size << piece_bits; first_input += table_size) {
    const auto first = static_cast<double>(first_input);
    if (!is_rectifier) {
      // Each piece keeps its last value above its window.
      const double origin = std::rint(compute_entry(first));
      pieces.push_back({fit_table(first, origin), first_input});
      pieces.back().spline.limit =
          static_cast<int32_t>(std::rint(compute_entry(first + static_cast<double>(table_size))) - origin);
    } else if (first_input > 0) {
      pieces.push_back({fit_table(first, 0), first_input});
      pieces.push_back({fit_table(-first - static_cast<double>(table_size), 0), -first_input - table_size});
    } else {
      // Entry u serves the inputs u and -1 - u.
      model::Spline& spline = pieces.emplace_back(SplinePiece{fit_table(0.5, 0)}).spline;
      spline.is_rectifier = spline.checks_upper = true;
      spline.range_bits = activation_bits + guard_bits;
      spline.limit = static_cast<int32_t>(spline.get_first_input() + (int64_t{1} << spline.range_bits));
    }
  }
  return pieces;
}

model::Spline fit_spline_table(int table_bits, int index_bits, const ScalarFunction& compute_value) {
  model::Spline spline{.fraction_bits = static_cast<uint32_t>(table_bits - index_bits),
                       .range_bits = static_cast<uint32_t>(table_bits)};
  const int size = 1 << spline.fraction_bits;
  const Eigen::ArrayXd fractions = Eigen::ArrayXd::LinSpaced(size, 0, size - 1);
  const Eigen::ArrayXd distances = fractions - fractions.mean();
  for (int segment = 0; segment < 1 << index_bits; ++segment) {
    const Eigen::ArrayXd values = (fractions + segment * size).unaryExpr(std::cref(compute_value));
    const auto rise =
        static_cast<int32_t>(size == 1 ? 0 : std::lround(size * (distances * values).sum() / distances.square().sum()));
    std::tuple<double, int32_t, int32_t> best(INFINITY, 0, 0);
    for (const int32_t slope : {rise, rise - 1, rise + 1}) {
      const Eigen::ArrayXd remainders = values - fractions.unaryExpr([&](double fraction) {
        return static_cast<double>(model::multiply_slope(slope, static_cast<int64_t>(fraction), spline.fraction_bits));
      });
      const double intercept = std::rint(remainders.mean());
      if (const double error = (remainders - intercept).square().sum(); error < std::get<0>(best)) {
        best = {error, static_cast<int32_t>(intercept), slope};
      }
    }
    spline.intercepts.push_back(std::get<1>(best));
    spline.slopes.push_back(std::get<2>(best));
  }
  return spline;
}

}  // namespace twinfer::compiler
