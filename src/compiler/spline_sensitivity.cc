#include "compiler/spline_sensitivity.h"

#include <atomic>
#include <numbers>

#include "compiler/matrix_product.h"
#include "model/spline.h"

namespace twinfer::compiler {
namespace {

using Eigen::Index;

// Of the inputs that the largest table covers. A further bin on each side has the other inputs.
constexpr int kInnerBinCount = 8192;
constexpr int kBinCount = kInnerBinCount + 2;
constexpr int kTableCount = SplineErrors::kWindowCount * SplineErrors::kIndexBitsCount;
// In a typical table. The elements of a segment share the rounding error of its intercept.
constexpr int kTypicalSegmentCount = 128;
// model::multiply_slope() rounds a term for each set low bit of the slope.
constexpr double kRoundedTermCount = 3;
constexpr Index kChannelBatchSize = 256;
constexpr double kMaxPointsPerBin = 128;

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

bool is_read_only_by_convolutions(const Graph& graph, NodeIndex index) {
  return std::ranges::all_of(graph.nodes, [&](const GraphNode& node) {
    return node.kind == NodeKind::kConvolution || std::ranges::count(node.inputs, index) == 0;
  });
}

}  // namespace

SplineSensitivity::SplineSensitivity(const Graph& graph, NodeIndex index, size_t scan_count)
    : function_(*graph.nodes[index].function),
      bin_errors_(Matrix::Zero(kBinCount, kTableCount + 1)),
      error_terms_(DoubleMatrix::Zero(static_cast<Index>(scan_count), kTableCount + 1 + kTypicalSegmentCount + 1)),
      squared_gradients_(Eigen::VectorXd::Zero(static_cast<Index>(scan_count))) {
  const double end = function_.get_table_end();
  for (int bin = 1; bin <= kInnerBinCount; ++bin) {
    const double input = get_first_input() + (bin - 0.5) * get_bin_width();
    for (int table = 0; table < kTableCount; ++table) {
      bin_errors_(bin, table) = static_cast<float>(
          compute_segment_error(function_, std::abs(input), std::ldexp(end, -(table / SplineErrors::kIndexBitsCount)),
                                SplineErrors::kMinIndexBits + table % SplineErrors::kIndexBitsCount));
    }
    // A rectifier's entry serves two inputs, and is half a step off for both.
    const double rise = function_.evaluate_residual(std::abs(input + get_bin_width() / 2)) -
                        function_.evaluate_residual(std::abs(input - get_bin_width() / 2));
    bin_errors_(bin, kTableCount) = function_.is_rectifier() ? static_cast<float>(rise / get_bin_width() / 2) : 0;
  }
  if (const GraphNode& node = graph.nodes[index];
      node.get_position_count() > 1 && is_read_only_by_convolutions(graph, index)) {
    input_counts_.setZero(node.shape.channel_count, kBinCount);
    channel_gradients_.setZero(error_terms_.rows(), node.shape.channel_count);
  }
}

double SplineSensitivity::get_bin_width() const {
  return (function_.get_table_end() - get_first_input()) / kInnerBinCount;
}

void SplineSensitivity::add_scan(size_t scan, const Matrix& input, const Matrix& gradient) {
  const auto find_bin = [factor = static_cast<float>(1 / get_bin_width()),
                         first = static_cast<float>(get_first_input())](float value) {
    return static_cast<int>(std::min<float>(kBinCount - 1, std::max(0.0F, (value - first) * factor + 1)));
  };
  const auto row = static_cast<Index>(scan);
  Matrix sums = Matrix::Zero(1, kBinCount);
  for (Index element = 0; element < input.size(); ++element) {
    sums.data()[find_bin(input.data()[element])] += gradient.data()[element];
  }
  error_terms_.row(row) = sum_error_terms(sums);
  squared_gradients_[row] = gradient.cast<double>().squaredNorm();
  if (input_counts_.size() == 0) {
    return;
  }
  channel_gradients_.row(row) = gradient.colwise().sum();
  // No count can overflow.
  const Index stride = 1 + input.rows() / (UINT16_MAX / error_terms_.rows());
  for (Index position = row % stride; position < input.rows(); position += stride) {
    for (Index channel = 0; channel < input.cols(); ++channel) {
      std::atomic_ref(input_counts_(channel, find_bin(input(position, channel))))
          .fetch_add(1, std::memory_order_relaxed);
    }
  }
}

DoubleMatrix SplineSensitivity::sum_error_terms(const Matrix& bin_values) const {
  Matrix products = Matrix::Zero(bin_values.rows(), bin_errors_.cols());
  add_product(bin_values, bin_errors_, products);
  DoubleMatrix segments = DoubleMatrix::Zero(bin_values.rows(), kTypicalSegmentCount + 1);
  for (Index row = 0; row < bin_values.rows(); ++row) {
    for (int bin = 0; bin < kInnerBinCount; ++bin) {
      const int distance = function_.is_rectifier() ? std::abs(2 * bin + 1 - kInnerBinCount) : bin;
      segments(row, distance * kTypicalSegmentCount / kInnerBinCount) += bin_values(row, bin + 1);
    }
    // The limit of a saturating function is rounded too.
    segments(row, kTypicalSegmentCount) = function_.is_rectifier() ? 0 : bin_values(row, kBinCount - 1);
  }
  return (DoubleMatrix(bin_values.rows(), error_terms_.cols()) << products.cast<double>(), segments).finished();
}

Matrix SplineSensitivity::get_input_distributions(Index first_channel) const {
  const Matrix counts =
      input_counts_.middleRows(first_channel, std::min(kChannelBatchSize, input_counts_.rows() - first_channel))
          .cast<float>();
  return counts / std::max(counts.row(0).sum(), 1.0F);
}

void SplineSensitivity::finish_scans(const Eigen::RowVectorXd& scan_weights) {
  for (Index channel = 0; channel < input_counts_.rows(); channel += kChannelBatchSize) {
    const DoubleMatrix means = sum_error_terms(get_input_distributions(channel));
    error_terms_ -= channel_gradients_.middleCols(channel, means.rows()).cast<double>() * means;
  }
  const Eigen::RowVectorXd variances = scan_weights * error_terms_.cwiseAbs2();
  errors_ = {variances.head(kTableCount), kRoundedTermCount * scan_weights.dot(squared_gradients_) +
                                              12 * variances[kTableCount] +
                                              variances.tail(kTypicalSegmentCount + 1).sum()};
  error_terms_ = {};
  channel_gradients_ = {};
  bin_errors_ = {};
}

ChannelVector SplineSensitivity::compute_mean_errors(const model::Spline& spline, double step) const {
  if (input_counts_.size() == 0) {
    return {};
  }
  const auto point_count = static_cast<int>(std::clamp(get_bin_width() / step, 1.0, kMaxPointsPerBin));
  Eigen::VectorXf errors = Eigen::VectorXf::Zero(kBinCount);
  for (int point = 0; point < kInnerBinCount * point_count; ++point) {
    const double quotient = std::floor((get_first_input() + (point + 0.5) * get_bin_width() / point_count) / step);
    const double input = quotient * step;
    const double expected = function_.is_rectifier()
                                ? std::max(input, 0.0) + function_.evaluate_residual(std::abs(input))
                                : function_.evaluate_residual(input);
    errors[1 + point / point_count] += static_cast<float>(
        (static_cast<double>(model::evaluate_spline(spline, static_cast<int64_t>(quotient))) * step - expected) /
        point_count);
  }
  if (!function_.is_rectifier()) {
    errors[kBinCount - 1] =
        static_cast<float>(spline.limit * step - function_.evaluate_residual(function_.get_table_end()));
  }
  ChannelVector means(input_counts_.rows());
  for (Index channel = 0; channel < means.size(); channel += kChannelBatchSize) {
    const Eigen::VectorXf batch = get_input_distributions(channel) * errors;
    means.segment(channel, batch.size()) = batch.cast<double>();
  }
  return means;
}

}  // namespace twinfer::compiler
