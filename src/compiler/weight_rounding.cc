#include "compiler/weight_rounding.h"

#include <Eigen/Cholesky>
#include <numeric>
#include <random>

#include "base/worker_pool.h"
#include "compiler/matrix_product.h"
#include "compiler/operations/convolution.h"

namespace twinfer::compiler {
namespace {

using Eigen::Index;

// Pseudorandom combinations of a group's output channels per scan.
constexpr Index kMaxProjectionCount = 32;
// Relative to the mean of the diagonal. A Hessian from few samples for its size gets more, against overfitting.
constexpr double kMinDamping = 0.005;
constexpr double kMaxDamping = 0.1;
constexpr double kDampingPerSquaredRatio = 0.03;
constexpr double kMinBiasMomentRatio = 1e-3;
constexpr Index kTileSize = 480;
constexpr Index kRoundingRowCount = 48;
constexpr Index kRoundingColumnCount = 64;

}  // namespace

WeightHessian::WeightHessian(const GraphNode& node, const ring::Shape& input_shape, const ChannelVector& input_range,
                             const ChannelVector& input_mean, Index max_block_size, size_t slot_count)
    : node_(node),
      input_shape_(input_shape),
      input_range_(input_range),
      input_mean_(input_mean),
      projection_count_(
          node.get_position_count() == 1 ? 1 : std::min(kMaxProjectionCount, node.weights.cols() / node.group_count)),
      is_slot_used_(slot_count) {
  const Index row_count = node.weights.rows();
  const Index block_count = (row_count + max_block_size - 1) / max_block_size;
  for (Index group = 0; group < node.group_count; ++group) {
    for (Index block = 0; block < block_count; ++block) {
      const Index first_row = row_count * block / block_count;
      const Index size = row_count * (block + 1) / block_count - first_row;
      blocks_.push_back({group, first_row, size, Matrix::Zero(size + 1, size + 1)});
    }
  }
  samples_.resize(node.group_count * static_cast<Index>(slot_count) * projection_count_, row_count + 1);
}

Index WeightHessian::get_channel(Index group, Index row) const {
  const Index group_size = input_shape_.channel_count / node_.group_count;
  return group * group_size + row % group_size;
}

// Has `projection_count_` columns per group, and the same expected second moments as `gradient`.
Matrix WeightHessian::project_gradient(const Matrix& gradient, uint32_t seed) const {
  const Index output_count = gradient.cols() / node_.group_count;
  if (projection_count_ == output_count) {
    return gradient;
  }
  Matrix projected = Matrix::Zero(gradient.rows(), node_.group_count * projection_count_);
  std::mt19937 generator(seed);
  const auto magnitude = static_cast<float>(1 / std::sqrt(projection_count_));
  Matrix signs(output_count, projection_count_);
  std::generate_n(signs.data(), signs.size(), [&] { return generator() % 2 == 0 ? magnitude : -magnitude; });
  for (Index group = 0; group < node_.group_count; ++group) {
    const auto columns = gradient.middleCols(group * output_count, output_count);
    if (gradient.rows() == 1) {
      projected(0, group) = columns.norm();
    } else {
      add_product(columns, signs, projected.middleCols(group * projection_count_, projection_count_));
    }
  }
  return projected;
}

void WeightHessian::store_scan(size_t slot, const Matrix& input, const Matrix& gradient, uint32_t seed) {
  // Dividing by the norm gives every scan the same weight.
  const double norm = gradient.cast<double>().norm();
  const bool is_used = norm > 1e-30;
  is_slot_used_[slot] = is_used ? 1 : 0;
  const Matrix projected = project_gradient(gradient, seed) * static_cast<float>(is_used ? 1 / norm : 0);
  const Matrix weight_gradients = compute_weight_gradients(node_, input_shape_, input, projected);
  const Eigen::RowVectorXf bias_gradients = Eigen::RowVectorXf::Ones(projected.rows()) * projected;
  const Index group_size = input_shape_.channel_count / node_.group_count;
  for (Index group = 0; group < node_.group_count; ++group) {
    // Centring keeps the float32 moments accurate.
    const Eigen::Array<float, 1, Eigen::Dynamic> means =
        input_mean_.segment(group * group_size, group_size).cast<float>().replicate(1, node_.get_tap_count());
    const Eigen::Array<float, 1, Eigen::Dynamic> ranges =
        input_range_.segment(group * group_size, group_size).cast<float>().replicate(1, node_.get_tap_count());
    for (Index projection = 0; projection < projection_count_; ++projection) {
      const Index source = group * projection_count_ + projection;
      const auto target = static_cast<Index>((group * is_slot_used_.size() + slot) * projection_count_ + projection);
      samples_.row(target) << (weight_gradients.row(source).array() - bias_gradients[source] * means) / ranges,
          bias_gradients[source];
    }
  }
}

void WeightHessian::append_accumulation_tasks(size_t slot_count, Tasks& tasks) {
  scan_count_ += std::count(is_slot_used_.begin(), is_slot_used_.begin() + static_cast<Index>(slot_count), 1);
  for (Block& block : blocks_) {
    for (Index first = 0; first < block.size; first += kTileSize) {
      tasks.emplace_back([this, &block, first, slot_count] {
        const auto samples = samples_.middleRows(block.group * samples_.rows() / node_.group_count,
                                                 static_cast<Index>(slot_count) * projection_count_);
        const auto weights = samples.middleCols(block.first_row, block.size);
        const Index size = std::min(kTileSize, block.size - first);
        add_product(weights.middleCols(first, size).transpose(), weights.leftCols(first + size),
                    block.moments.block(first, 0, size, first + size));
        const Matrix bias = samples.rightCols(1).transpose();
        add_product(bias, weights.middleCols(first, size), block.moments.block(block.size, first, 1, size));
        if (first == 0) {
          block.moments(block.size, block.size) += bias.squaredNorm();
        }
      });
    }
  }
}

void WeightHessian::append_factorization_tasks(Tasks& tasks) {
  samples_ = {};
  for (Block& block : blocks_) {
    tasks.emplace_back([this, &block] { factorize_block(block); });
  }
}

void WeightHessian::factorize_block(Block& block) const {
  const Index size = block.size;
  const double scan_count = std::max<double>(scan_count_, 1);
  const Matrix moments = std::move(block.moments);
  // The bias is not damped, and is rounded last: eliminating it centres the inputs.
  // A softmax or a normalization may cancel the bias, whose moments are then float32 noise.
  const bool is_bias_cancelled = moments(size, size) < kMinBiasMomentRatio * moments.diagonal().head(size).mean();
  const double bias_moment = is_bias_cancelled ? 0 : moments(size, size);
  const Eigen::ArrayXd means =
      moments.row(size).head(size).cast<double>() / (is_bias_cancelled ? INFINITY : std::max(bias_moment, 1e-30));
  const Eigen::ArrayXd diagonal = (moments.diagonal().head(size).array().cast<double>() - bias_moment * means.square());
  std::vector<Index> order(size);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](Index index) { return diagonal[index]; });

  const double unit = std::max(diagonal.mean(), 1e-20);
  const double ratio = size / (scan_count * std::min(projection_count_, node_.get_position_count()));
  Matrix& factor = block.moments;
  factor.resize(size, size);
  // Float32 sums can leave the matrix indefinite.
  for (double damping = std::clamp(kDampingPerSquaredRatio * ratio * ratio, kMinDamping, kMaxDamping);; damping *= 10) {
    for (Index row = 0; row < size; ++row) {
      for (Index column = row; column < size; ++column) {
        const auto [low, high] = std::minmax(order[row], order[column]);
        const double moment = moments(high, low) - bias_moment * means[low] * means[high];
        factor(row, column) = static_cast<float>(moment / unit + (row == column ? damping : 0));
      }
    }
    if (Eigen::LLT<Eigen::Ref<Matrix>, Eigen::Upper>(factor).info() == Eigen::Success) {
      break;
    }
  }
  block.bias_moment = bias_moment / scan_count;
  block.pivots.resize(size);
  block.means.resize(size);
  for (Index index = 0; index < size; ++index) {
    const Index channel = get_channel(block.group, block.rows.emplace_back(block.first_row + order[index]));
    const float root = factor(index, index);
    block.pivots[index] = std::pow(root * input_range_[channel], 2) * unit / scan_count;
    block.means[index] = input_mean_[channel] + means[order[index]] * input_range_[channel];
    factor.row(index).tail(size - index) /= root;
  }
}

ChannelVector WeightHessian::compute_noise_gains() const {
  ChannelVector gains = ChannelVector::Zero(input_range_.size());
  for (const Block& block : blocks_) {
    for (Index index = 0; index < block.size; ++index) {
      gains[get_channel(block.group, block.rows[index])] += block.pivots[index];
    }
  }
  return gains;
}

double WeightHessian::get_bias_gain() const {
  double gain = 0;
  for (const Block& block : blocks_) {
    gain += block.first_row == 0 ? block.bias_moment : 0;
  }
  return gain;
}

RoundedWeights WeightHessian::round_weights(const ChannelVector& input_scales,
                                            const ChannelVector& output_scales) const {
  RoundedWeights result{DoubleMatrix(node_.weights.rows(), node_.weights.cols()),
                        ChannelVector::Zero(node_.weights.cols())};
  const Index output_count = node_.weights.cols() / node_.group_count;
  const Index part_count = (output_count + kRoundingColumnCount - 1) / kRoundingColumnCount;
  const size_t block_count = blocks_.size() / node_.group_count;
  run_in_parallel(node_.group_count * part_count, [&](size_t task) {
    const auto group = static_cast<Index>(task / part_count);
    const Index offset = static_cast<Index>(task % part_count) * kRoundingColumnCount;
    for (const Block& block : std::span(blocks_).subspan(group * block_count, block_count)) {
      round_columns(block, group * output_count + offset, std::min(kRoundingColumnCount, output_count - offset),
                    input_scales, output_scales, result);
    }
  });
  return result;
}

void WeightHessian::round_columns(const Block& block, Index first_column, Index column_count,
                                  const ChannelVector& input_scales, const ChannelVector& output_scales,
                                  RoundedWeights& result) const {
  const Matrix& factor = block.moments;
  // Each weight's error times the range of its input, at the output's scale.
  Matrix errors(block.size, column_count);
  for (Index end = block.size; end > 0; end -= kRoundingRowCount) {
    const Index begin = std::max<Index>(end - kRoundingRowCount, 0);
    Matrix feedback = Matrix::Zero(end - begin, column_count);
    add_product(factor.block(begin, end, end - begin, block.size - end), errors.bottomRows(block.size - end), feedback);
    for (Index index = end - 1; index >= begin; --index) {
      const Index row = block.rows[index];
      const Index channel = get_channel(block.group, row);
      const double step = input_range_[channel] / input_scales[channel];
      const ChannelVector exact = node_.weights.row(row).segment(first_column, column_count).array().cast<double>() *
                                  input_scales[channel] / output_scales.segment(first_column, column_count);
      const ChannelVector rounded = (exact + feedback.row(index - begin).array().cast<double>() / step).rint();
      result.weights.row(row).segment(first_column, column_count) = rounded;
      result.bias_correction.segment(first_column, column_count) +=
          (exact - rounded) * (block.means[index] / input_scales[channel]);
      errors.row(index) = ((exact - rounded) * step).cast<float>();
      for (Index earlier = begin; earlier < index; ++earlier) {
        feedback.row(earlier - begin) += factor(earlier, index) * errors.row(index);
      }
    }
  }
}

}  // namespace twinfer::compiler
