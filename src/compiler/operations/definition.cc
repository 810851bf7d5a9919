#include "compiler/operations/definition.h"

namespace twinfer::compiler {

const FloatOperation& get_float_operation(NodeKind kind) {
  TWINFER_CHECK(kind != NodeKind::kInput);
  switch (kind) {
    case NodeKind::kConvolution:
      return get_convolution_operation();
    case NodeKind::kAdd:
      return get_sum_operation();
    case NodeKind::kConcatenation:
      return get_concatenation_operation();
    case NodeKind::kMaxPool:
      return get_max_pool_operation();
    case NodeKind::kAveragePool:
      return get_average_pool_operation();
    case NodeKind::kRelu:
      return get_relu_operation();
    case NodeKind::kRescale:
      return get_rescale_operation();
    case NodeKind::kFunction:
      return get_function_operation();
    case NodeKind::kResampling:
      return get_resampling_operation();
    case NodeKind::kProduct:
      return get_product_operation();
    case NodeKind::kTruncation:
      return get_truncation_operation();
    case NodeKind::kCentering:
      return get_centering_operation();
    case NodeKind::kGrouping:
      return get_grouping_operation();
    case NodeKind::kFlattening:
      return get_flattening_operation();
    case NodeKind::kAttention:
      return get_attention_operation();
    case NodeKind::kInverseDeviation:
      return get_inverse_deviation_operation();
    case NodeKind::kThreshold:
      return get_threshold_operation();
    case NodeKind::kInput:
      break;
  }
  std::abort();
}

}  // namespace twinfer::compiler
