#include "protocol/plan_memory.h"

#include <bit>

#include "model/bounds.h"
#include "protocol/steps/expression.h"
#include "ring/convolution.h"

namespace twinfer::protocol {
namespace {

// server/model_admission_test.cc compares the bounds with the allocator's count.
constexpr size_t kNodeBytes = 1024;                   // The program's copy and the costs.
constexpr size_t kMaxLocalStageCount = 8;             // For each of a node's inputs.
constexpr size_t kGateBytesPerBit = size_t{8} << 10;  // The circuits and the stages, per bit of the input's ring.
constexpr size_t kMinGateBits = 12;
constexpr size_t kMaxGateStageCount = 16;
constexpr size_t kBuilderBytes = size_t{2} << 20;  // The gate that is being compiled.
constexpr size_t kTermBytes = 512;                 // Without its source indices.
constexpr size_t kTermCopyCount = 4;               // In a step, its dependencies and the dealer's actions.
constexpr size_t kChunkBytes = 384;                // Its sizes, and the dealer's action.

// An upper bound on the size of an Expression.
struct ExpressionSize {
  size_t term_count = 1;
  size_t index_count = 0;  // Of all source rows and columns.

  size_t get_byte_count() const { return term_count * kTermBytes + index_count * sizeof(int32_t); }
};

// What the lowering of one node creates.
struct NodeSize {
  ExpressionSize value;
  size_t gate_count = 0;
  size_t chunk_count = 0;
  size_t other_bytes = 0;
};

// A sum replaces each long input by a stored tensor, for later consumers too.
ExpressionSize bound_inlined_size(const ExpressionSize& value, const ring::Shape& shape) {
  const size_t term_count = std::min(value.term_count, kMaxInlinedTermCount);
  return {term_count, std::min<size_t>(value.index_count, 2 * term_count * std::max(shape.height, shape.width))};
}

// No chunk has fewer blocks than a piece.
size_t bound_chunk_count(size_t element_count) {
  return ring::divide_rounding_up(count_blocks(element_count), kMaxPieceBlockCount);
}

// A pool runs along the columns and then along the rows, with one term per tap. A maximum takes a gate per tap, whose
// inputs have a term for each level of the tournament.
NodeSize measure_pool(const ring::Window& window, const ring::Shape& input, const ring::Shape& output,
                      const ExpressionSize& input_value, bool is_maximum) {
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
    } else {
      size.value = taps;
    }
  }
  return size;
}

NodeSize measure_node(const model::Program& program, model::TensorIndex index,
                      const std::vector<ExpressionSize>& values) {
  const model::Node& node = program.nodes[index];
  const size_t chunk_count = bound_chunk_count(node.shape.get_element_count());
  if (const auto* pool = std::get_if<model::SumPool>(&node.operation)) {
    return measure_pool(pool->window, program.nodes[node.inputs[0]].shape, node.shape, values[node.inputs[0]], false);
  }
  if (const auto* pool = std::get_if<model::MaxPool>(&node.operation)) {
    return measure_pool(pool->window, program.nodes[node.inputs[0]].shape, node.shape, values[node.inputs[0]], true);
  }
  if (std::holds_alternative<model::Convolution>(node.operation)) {
    // The input's opening, the product and its guard bits.
    const ring::ConvolutionShape shape = model::get_convolution_shape(program, index);
    return {.chunk_count = bound_chunk_count(shape.input.get_element_count()) + 3 * chunk_count,
            .other_bytes = 2 * ring::split_output(shape).size() * sizeof(ring::OutputRegion)};
  }
  if (std::holds_alternative<model::WeightedSum>(node.operation)) {
    NodeSize size{.value = {0, 0}};
    for (const model::TensorIndex input : node.inputs) {
      const ExpressionSize inlined = bound_inlined_size(values[input], node.shape);
      size.value.term_count += inlined.term_count;
      size.value.index_count += inlined.index_count;
    }
    return size;
  }
  if (std::holds_alternative<model::Concatenation>(node.operation)) {
    // Each part may be stored and opened, and the opened parts are joined twice.
    return {.value = {node.inputs.size(), 0},
            .chunk_count = chunk_count + node.inputs.size(),
            .other_bytes = node.inputs.size() * 2 * kTermCopyCount * kTermBytes};
  }
  if (const auto* input = std::get_if<model::Input>(&node.operation); input != nullptr && input->is_clamped) {
    return {.value = {2, 0}, .gate_count = 3, .chunk_count = 3 * chunk_count};
  }
  return std::holds_alternative<model::Constant>(node.operation)
             ? NodeSize{}
             : NodeSize{.gate_count = 1, .chunk_count = chunk_count};
}

size_t get_gate_bits(const model::Operation& operation) {
  if (const auto* pool = std::get_if<model::MaxPool>(&operation)) {
    // A pool that precedes its input's clamp compares up to 6 more bits.
    return pool->value_bits + 8;
  }
  if (const auto* input = std::get_if<model::Input>(&operation)) {
    return model::count_level_bits(*input);
  }
  const auto* requantize = std::get_if<model::Requantize>(&operation);
  return requantize == nullptr ? 0 : requantize->input_bits;
}

}  // namespace

PlanMemoryBound bound_plan_memory(const model::Program& program) {
  const size_t gate_bytes_per_bit = kGateBytesPerBit * (program.conversion == model::Conversion::kAdder ? 2 : 1);
  std::vector<ExpressionSize> values;
  size_t expression_bytes = 0;
  size_t stage_bytes = 0;
  for (model::TensorIndex index = 0; index < program.nodes.size(); ++index) {
    const model::Node& node = program.nodes[index];
    const NodeSize size = measure_node(program, index, values);
    const size_t name_bytes = 2 * node.name.size();
    stage_bytes += kMaxLocalStageCount * (1 + node.inputs.size()) * (kStageBytes + name_bytes) +
                   size.gate_count * (std::max(kMinGateBits, get_gate_bits(node.operation)) * gate_bytes_per_bit +
                                      kMaxGateStageCount * name_bytes);
    expression_bytes +=
        kNodeBytes + name_bytes + size.chunk_count * kChunkBytes + size.other_bytes + size.value.get_byte_count();
    for (const model::TensorIndex input : node.inputs) {
      // The dealer's action for each chunk lists the input's buffers.
      expression_bytes += kTermCopyCount * values[input].get_byte_count() +
                          size.chunk_count * values[input].term_count * sizeof(BufferIndex);
      if (std::holds_alternative<model::WeightedSum>(node.operation)) {
        values[input] = bound_inlined_size(values[input], node.shape);
      }
    }
    values.push_back(size.value);
  }
  for (const model::Output& output : program.outputs) {
    expression_bytes += kTermCopyCount * values[output.tensor].get_byte_count();
  }
  return {kBuilderBytes + stage_bytes + expression_bytes, expression_bytes};
}

Status check_plan_memory(size_t byte_count, size_t max_byte_count) {
  if (byte_count > max_byte_count) {
    return make_error(
        ErrorCode::kResourceExhausted,
        "the model's plan may take {} MiB or more, above the {} MiB that are an eighth of memory_limit_mib",
        ring::divide_rounding_up(byte_count, size_t{1} << 20), max_byte_count >> 20);
  }
  return {};
}

}  // namespace twinfer::protocol
