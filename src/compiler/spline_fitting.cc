#include "compiler/spline_fitting.h"

#include <numbers>

#include "model/spline.h"

namespace twinfer::compiler {
namespace {

constexpr int kBinCount = 4096;
// A typical table's segment, whose elements share the rounding error of its intercept.
constexpr int kBinsPerSegment = 32;
// model::multiply_slope() rounds a term for each set low bit of the slope.
constexpr double kRoundedTermCount = 3;
constexpr int kMinTableBits = 8;

// The error at `input` of the least-squares line of its segment, which passes through the two Gauss points.
double compute_segment_error(const ActivationFunction& function, double input, double window, int index_bits) {
  const double value = function.evaluate_residual(input);
  if (input >= window) {
    return -value;
  }
  const double size = std::ldexp(window, -index_bits);
  const double center = (std::floor(input / size) + 0.5) * size;
  const double distance = size * std::numbers::inv_sqrt3 / 2;
  return std::lerp(function.evaluate_residual(center - distance), function.evaluate_residual(center + distance),
                   (input - center + distance) / (2 * distance)) -
         value;
}

// log2 of the ratio of `range` to the table's end, which is a power of two.
int count_bits_above_table(const ActivationFunction& function, double range) {
  return static_cast<int>(std::lround(std::log2(range / function.get_table_end())));
}

}  // namespace

SplineErrorMeter::SplineErrorMeter(const ActivationFunction& function)
    : function_(function), bin_errors_(SplineErrors::kValueCount - 1, kBinCount) {
  const double end = function.get_table_end();
  for (int table = 0; table < bin_errors_.rows(); ++table) {
    for (int bin = 0; bin < kBinCount; ++bin) {
      bin_errors_(table, bin) = static_cast<float>(compute_segment_error(
          function, (bin + 0.5) * end / kBinCount, std::ldexp(end, -(table / SplineErrors::kIndexBitsCount)),
          SplineErrors::kMinIndexBits + table % SplineErrors::kIndexBitsCount));
    }
  }
}

SplineErrors SplineErrorMeter::measure_scan(const Matrix& input, const Matrix& gradient) const {
  // The sums of the gradients. The first and the last are those of the inputs outside the table.
  Eigen::VectorXf sums = Eigen::VectorXf::Zero(kBinCount + 2);
  const auto bins_per_unit = static_cast<float>(kBinCount / function_.get_table_end());
  const bool is_rectifier = function_.is_rectifier();
  for (Eigen::Index element = 0; element < input.size(); ++element) {
    const float value = is_rectifier ? std::abs(input.data()[element]) : input.data()[element];
    sums[static_cast<int>(std::min<float>(kBinCount + 1, std::max(0.0F, value * bins_per_unit + 1)))] +=
        gradient.data()[element];
  }
  const Eigen::VectorXf bins = sums.segment(1, kBinCount);
  double gain =
      kRoundedTermCount * gradient.cast<double>().squaredNorm() +
      bins.reshaped(kBinsPerSegment, kBinCount / kBinsPerSegment).colwise().sum().cast<double>().squaredNorm();
  if (is_rectifier) {
    // The mirrored table is half a step off on each side of 0.
    Matrix slopes(input.rows(), input.cols());
    function_.compute_slopes({input.data(), input.data() + input.size()},
                             {slopes.data(), slopes.data() + slopes.size()});
    gain += 12 * std::pow((gradient.array() * (slopes.array() - (input.array() >= 0).cast<float>())).sum() / 2, 2);
  } else {
    gain += std::pow(sums[kBinCount + 1], 2);
  }
  SplineErrors errors{ChannelVector(SplineErrors::kValueCount)};
  errors.values << (bin_errors_ * bins).transpose().array().cast<double>().square(), gain;
  return errors;
}

BitRange get_spline_bit_range(const ActivationFunction& function, double range) {
  const int upper_bits = count_bits_above_table(function, range);
  return {upper_bits + kMinTableBits, upper_bits + static_cast<int>(model::kMaxSplineTableBits)};
}

model::Spline fit_activation_spline(const ActivationFunction& function, double range, int activation_bits,
                                    int guard_bits, const SplineErrors& errors, double max_variance) {
  const bool is_rectifier = function.is_rectifier();
  int index_bits = SplineErrors::kMinIndexBits;
  int halving_count = 0;
  for (;; ++index_bits) {
    halving_count = 0;
    for (int count = 1; is_rectifier && count < SplineErrors::kWindowCount; ++count) {
      if (errors.get_table_variance(count, index_bits) < errors.get_table_variance(halving_count, index_bits)) {
        halving_count = count;
      }
    }
    if (errors.get_table_variance(halving_count, index_bits) <= max_variance ||
        index_bits == model::kMaxSplineIndexBits) {
      break;
    }
  }
  const int table_bits = std::max(activation_bits - count_bits_above_table(function, range) - halving_count, 1);
  const double step = std::ldexp(range, -activation_bits);
  // A rectifier's entry u serves the inputs u and -1 - u.
  const double offset = is_rectifier ? 0.5 : 0;
  model::Spline spline = fit_spline_table(table_bits, std::min(index_bits, table_bits), [&](double entry) {
    return function.evaluate_residual((entry + offset) * step) / step;
  });
  spline.is_rectifier = spline.checks_upper = is_rectifier;
  spline.range_bits = activation_bits + guard_bits;
  spline.limit = static_cast<int32_t>(is_rectifier ? spline.get_first_input() + (int64_t{1} << spline.range_bits)
                                                   : std::lround(function.evaluate_residual(range) / step));
  return spline;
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
