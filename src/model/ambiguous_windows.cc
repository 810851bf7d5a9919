#include "model/ambiguous_windows.h"

#include "model/window.h"

namespace twinfer::model {
namespace {

// With `auto_pad=SAME_*`, ONNX Runtime centres windows that leave several positions unread, and pads a dilated pool as
// if it had no dilation.
bool is_ambiguous_axis(const ring::WindowAxis& axis, uint32_t input_size, uint32_t output_size, bool is_pool) {
  const int64_t unread_count = int64_t{input_size} - 1 - get_input_position(axis, output_size - 1, axis.size - 1);
  return int64_t{output_size} * axis.stride >= input_size &&
         (unread_count > (is_pool ? 1 : 2) || (is_pool && axis.size > 1 && axis.dilation > 1));
}

bool has_ambiguous_window(const Program& program, const Node& node) {
  return std::visit(
      [&](const auto& operation) {
        if constexpr (requires { operation.window; }) {
          const ring::Shape& input = program.nodes[node.inputs[0]].shape;
          const bool is_pool = !std::holds_alternative<Convolution>(node.operation);
          return is_ambiguous_axis(operation.window.rows, input.height, node.shape.height, is_pool) ||
                 is_ambiguous_axis(operation.window.columns, input.width, node.shape.width, is_pool);
        }
        return false;
      },
      node.operation);
}

}  // namespace

Status check_ambiguous_windows(const Manifest& manifest) {
  const Program& program = manifest.program;
  for (TensorIndex index = 0; manifest.input.encoding == InputEncoding::kOnnxValues && index < program.nodes.size();
       ++index) {
    if (has_ambiguous_window(program, program.nodes[index])) {
      return make_error(ErrorCode::kUnavailable,
                        "the vendor must compile model {} again: release 0.1.0 may have misread the padding of {}",
                        manifest.name, describe_node(program, index));
    }
  }
  return {};
}

}  // namespace twinfer::model
