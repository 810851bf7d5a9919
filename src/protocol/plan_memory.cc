#include "protocol/plan_memory.h"

#include <numeric>

#include "protocol/lowering/lowering.h"

namespace twinfer::protocol {
namespace {

// server/model_admission_test.cc compares the bounds with the allocator's count.
constexpr size_t kNodeBytes = 1024;                   // The program's copy and the costs.
constexpr size_t kMaxLocalStageCount = 8;             // For each of a node's inputs.
constexpr size_t kGateBytesPerBit = size_t{8} << 10;  // The circuits and the stages, per bit of the input's ring.
constexpr size_t kMinGateBits = 12;
constexpr size_t kMaxGateStageCount = 16;
constexpr size_t kBuilderBytes = size_t{2} << 20;  // The gate that is being compiled.

}  // namespace

PlanMemoryBound bound_plan_memory(const model::Program& program) {
  const size_t gate_bytes_per_bit =
      kGateBytesPerBit * (program.conversion == model::Conversion::kAdder || program.word_bits > 32 ? 2 : 1);
  std::vector<ExpressionSize> values;
  size_t expression_bytes = 0;
  std::vector<size_t> node_bytes;
  for (model::TensorIndex index = 0; index < program.nodes.size(); ++index) {
    const model::Node& node = program.nodes[index];
    NodeSize size = visit_lowering(node, [&](const auto& lowering, const auto& operation) {
      return lowering.bound_size(operation, {program, index, values});
    });
    size.chunk_count *= program.word_bits > 32 ? kMaxPieceBlockCount : 1;  // A chunk may hold a single block.
    const size_t name_bytes = 2 * node.name.size();
    node_bytes.push_back(size.table_bytes +
                         kMaxLocalStageCount * (1 + node.inputs.size()) * (kStageBytes + name_bytes) +
                         size.gate_count * (std::max(kMinGateBits, size.gate_bits) * gate_bytes_per_bit +
                                            kMaxGateStageCount * name_bytes));
    node_bytes.back() += size.chunk_count * (kChunkSizeBytes + kDealerActionBytes);
    expression_bytes += kNodeBytes + name_bytes + size.other_bytes + size.value.get_byte_count();
    for (const model::TensorIndex input : node.inputs) {
      // The dealer's action for each chunk lists the input's buffers.
      node_bytes.back() += size.chunk_count * values[input].term_count * sizeof(BufferIndex);
      expression_bytes += kTermCopyCount * values[input].get_byte_count();
      if (size.stores_long_inputs) {
        values[input] = bound_inlined_size(values[input], node.shape);
      }
    }
    values.push_back(size.value);
  }
  for (const model::Output& output : program.outputs) {
    expression_bytes += kTermCopyCount * values[output.tensor].get_byte_count();
  }
  const size_t total_bytes = std::reduce(node_bytes.begin(), node_bytes.end(), kBuilderBytes + expression_bytes);
  return {total_bytes, expression_bytes, std::move(node_bytes)};
}

PlanMemoryAccount::PlanMemoryAccount(const model::Program& program)
    : bound_(bound_plan_memory(program)),
      is_reserved_(program.nodes.size()),
      reserved_bytes_(kBuilderBytes + bound_.expression_bytes) {}

void PlanMemoryAccount::reserve_node(model::TensorIndex index) {
  reserved_bytes_ += is_reserved_[index] ? 0 : bound_.node_bytes[index];
  is_reserved_[index] = true;
}

void PlanMemoryAccount::release_node(model::TensorIndex index) { reserved_bytes_ -= bound_.node_bytes[index]; }

size_t PlanMemoryAccount::update_peak(size_t built_bytes) {
  peak_bytes_ = std::max(peak_bytes_, built_bytes + reserved_bytes_);
  return peak_bytes_;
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
