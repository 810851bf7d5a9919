#include "model/operations/windows.h"

#include "model.pb.h"

namespace twinfer::model {
namespace {

void encode_axis(const ring::WindowAxis& axis, wire::WindowAxis& message) {
  message.set_size(axis.size);
  message.set_stride(axis.stride);
  message.set_dilation(axis.dilation);
  message.set_pad_begin(axis.pad_begin);
}

}  // namespace

Status validate_window(const ring::Window& window) {
  for (const ring::WindowAxis& axis : {window.rows, window.columns}) {
    TWINFER_RETURN_IF_ERROR(
        require_that(is_within(axis.size, 1, kMaxSideLength) && is_within(axis.stride, 1, kMaxSideLength) &&
                         is_within(axis.dilation, 1, kMaxSideLength) && axis.pad_begin <= kMaxSideLength,
                     "window size {}, stride {} and dilation {} must be positive and, like padding {}, at most {}",
                     axis.size, axis.stride, axis.dilation, axis.pad_begin, kMaxSideLength));
  }
  return {};
}

Status validate_pool(const ring::Window& window, const NodeView& view) {
  TWINFER_RETURN_IF_ERROR(check_input_count(view, 1));
  TWINFER_RETURN_IF_ERROR(validate_window(window));
  const uint32_t input_channel_count = view.get_input().shape.channel_count;
  return require_that(input_channel_count == view.node.shape.channel_count,
                      "has {} input channels but {} output channels", input_channel_count,
                      view.node.shape.channel_count);
}

void encode_window(const ring::Window& window, wire::Window& message) {
  encode_axis(window.rows, *message.mutable_rows());
  encode_axis(window.columns, *message.mutable_columns());
}

ring::Window decode_window(const wire::Window& message) {
  const auto decode_axis = [](const wire::WindowAxis& axis) {
    return ring::WindowAxis{axis.size(), axis.stride(), axis.dilation(), axis.pad_begin()};
  };
  return {decode_axis(message.rows()), decode_axis(message.columns())};
}

}  // namespace twinfer::model
