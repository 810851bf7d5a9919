#include "protocol/lowering/node_size.h"

#include <bit>

#include "protocol/steps/group_maximum.h"

namespace twinfer::protocol {

// A pool runs along the columns and then along the rows, with one term per tap. A maximum takes a gate per tap, whose
// inputs have a term for each level of the tournament.
NodeSize measure_pool(const ring::Window& window, const SizeContext& context, bool is_maximum) {
  const model::Node& node = context.get_node();
  const ring::Shape& input = context.program.nodes[node.inputs[0]].shape;
  const ring::Shape& output = node.shape;
  const ExpressionSize& input_value = context.values[node.inputs[0]];
  NodeSize size{.value = input_value};
  for (const auto& [axis, input_length, length, height] :
       {std::tuple(window.columns, input.width, output.width, input.height),
        std::tuple(window.rows, input.height, output.height, output.height)}) {
    if (axis == ring::WindowAxis{} && input_length == length && !is_maximum) {
      continue;
    }
    // A vector that grows by one element has up to twice its size.
    const ExpressionSize taps{axis.size, size_t{2} * axis.size * length};
    size.other_bytes += (kTermCopyCount + 1) * taps.get_byte_count();
    if (is_maximum) {
      const size_t level_count = std::bit_width(axis.size) + 1;
      size.value = {input_value.term_count + level_count, input_value.index_count + length};
      size.gate_count += axis.size;
      size.chunk_count += axis.size * bound_chunk_count(size_t{height} * output.width * output.channel_count);
      if (axis.size >= kMinGroupedAxisLength && length == 1) {
        // The groups of a level take a gate for each pair and each member, and the levels shrink geometrically.
        const size_t gate_count = std::bit_width(axis.size) * kMaxGroupSize * kMaxGroupSize / 4;
        size.gate_count += gate_count;
        size.chunk_count +=
            gate_count +
            2 * kMaxGroupSize * bound_chunk_count(size_t{height} * output.width * output.channel_count * axis.size);
        size.other_bytes += kTermCopyCount * 2 * kMaxGroupSize * taps.get_byte_count();
      }
    } else {
      size.value = taps;
    }
  }
  return size;
}

}  // namespace twinfer::protocol
