#include "protocol/plan.h"

#include <algorithm>

#include "model/bounds.h"
#include "protocol/lowering/lowering.h"
#include "protocol/plan_memory.h"
#include "protocol/steps/local_steps.h"

namespace twinfer::protocol {
namespace {

unsigned select_word_bits(const ProgramAnalysis& analysis) {
  return std::ranges::max(analysis.widths, {}, &TensorWidths::ring_bits).ring_bits > 32 ? 64 : 32;
}

Result<std::shared_ptr<const Plan>> lower_program(model::Program source, const ProgramAnalysis& analysis, Mode mode,
                                                  const LinkProfile& link, size_t max_memory_bytes) {
  PlanMemoryAccount account(source);
  TWINFER_RETURN_IF_ERROR(check_plan_memory(account.update_peak(0), max_memory_bytes));
  LoweringContext context{analysis, PlanBuilder(std::move(source), mode, link, select_word_bits(analysis))};
  PlanBuilder& builder = context.builder;
  const model::Program& program = builder.get_program();
  context.values.resize(program.nodes.size());
  for (; context.node_index < program.nodes.size(); ++context.node_index) {
    if (context.node_index == 0 || context.get_ring_bits() > 0) {
      account.reserve_node(context.node_index);
      // A spline builds the gates of those that run in its flights.
      if (std::holds_alternative<model::Spline>(context.get_node().operation)) {
        for (const model::TensorIndex index : builder.get_cost_model().list_parallel_gates(context.node_index)) {
          account.reserve_node(index);
        }
      }
      TWINFER_RETURN_IF_ERROR(check_plan_memory(account.update_peak(builder.get_memory_bytes()), max_memory_bytes));
      builder.begin_node(context.node_index);
      context.values[context.node_index] = visit_lowering(
          context.get_node(),
          [&](const auto& lowering, const auto& operation) { return lowering.lower_node(operation, context); });
      account.release_node(context.node_index);
    }
  }
  for (const model::Output& output : program.outputs) {
    builder.begin_node(output.tensor);
    builder.add_output(store_output(builder, context.values[output.tensor], output.ring_bits));
  }
  const size_t peak_bytes = account.update_peak(builder.get_memory_bytes());
  TWINFER_RETURN_IF_ERROR(check_plan_memory(peak_bytes, max_memory_bytes));
  return std::move(builder).finish_plan(account.get_expression_bytes(), peak_bytes);
}

Status check_matrix_rings(const model::Program& program, const ProgramAnalysis& analysis) {
  for (model::TensorIndex index = 0; index < program.nodes.size(); ++index) {
    const auto* product = std::get_if<model::Product>(&program.nodes[index].operation);
    if (const unsigned ring_bits = analysis.widths[index].ring_bits;
        product != nullptr && product->kind == model::Product::Kind::kMatrix && ring_bits > kMaxMatrixRingBits) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} needs a ring of {} bits, above the limit of {} without a dealer",
                        model::describe_node(program, index), ring_bits, kMaxMatrixRingBits);
    }
  }
  return {};
}

}  // namespace

std::vector<unsigned> derive_ring_bits(const model::Program& program) {
  std::vector<unsigned> ring_bits;
  std::ranges::transform(analyze_program(program).widths, std::back_inserter(ring_bits), &TensorWidths::ring_bits);
  return ring_bits;
}

Result<std::shared_ptr<const Plan>> create_plan(model::Program program, Mode mode, size_t max_memory_bytes,
                                                const LinkProfile& link) {
  TWINFER_RETURN_IF_ERROR(model::validate_program(program));
  const ProgramAnalysis analysis = analyze_program(program);
  // A client's shares have 32 bits, and the extension to a wider ring needs a spare one.
  if (select_word_bits(analysis) > 32 &&
      model::count_level_bits(std::get<model::Input>(program.nodes[0].operation)) > 31) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the input has more than 2^31 values, which rings of more than 32 bits do not allow");
  }
  if (mode == Mode::kPair) {
    TWINFER_RETURN_IF_ERROR(check_matrix_rings(program, analysis));
  }
  return lower_program(std::move(program), analysis, mode, link, max_memory_bytes);
}

}  // namespace twinfer::protocol
