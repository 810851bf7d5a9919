#include "model/bounds.h"

#include "model/operations/common.h"

namespace twinfer::model {
namespace {

Status check_bit_count(const Program& program, TensorIndex node_index, uint32_t bit_count, uint32_t max_bit_count) {
  return require_that(bit_count <= max_bit_count, "{} needs a ring of {} bits, above the limit of {}",
                      describe_node(program, node_index), bit_count, max_bit_count);
}

// Checks each tensor that a non-linear node or an output reads against `widen_range(declared range)`.
template <typename Function>
Status verify_ranges(const Program& program, const std::vector<ChannelBounds>& bounds, Function widen_range) {
  const auto check_tensor = [&](TensorIndex consumer, TensorIndex tensor, Interval declared) -> Status {
    if (!widen_range(declared).contains_interval(get_hull(bounds[tensor]))) {
      return make_error(ErrorCode::kInvalidArgument, "{} can overflow its declared range [{}, {}]",
                        describe_node(program, consumer), declared.minimum, declared.maximum);
    }
    return {};
  };
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    const Node& node = program.nodes[index];
    if (const std::optional<Interval> declared = get_declared_range(node.operation)) {
      TWINFER_RETURN_IF_ERROR(check_tensor(index, node.inputs[0], *declared));
    }
  }
  for (const Output& output : program.outputs) {
    TWINFER_RETURN_IF_ERROR(check_tensor(output.tensor, output.tensor, get_allowed_range(output)));
  }
  return {};
}

}  // namespace

Interval get_hull(const ChannelBounds& bounds) {
  Interval hull = bounds.front();
  for (const Interval& interval : bounds) {
    hull = join_intervals(hull, interval);
  }
  return hull;
}

std::optional<Interval> get_declared_range(const Operation& operation) {
  return visit_definition(operation, [](const auto& definition, const auto& typed_operation) {
    return definition.get_declared_range(typed_operation);
  });
}

Result<ChannelBounds> compute_node_bounds(const Program& program, TensorIndex node_index,
                                          const NodeParameters& parameters,
                                          std::span<const ChannelBounds> earlier_bounds, InputRange input_range) {
  const Node& node = program.nodes[node_index];
  auto bounds = visit_definition(node.operation, [&](const auto& definition, const auto& operation) {
    return definition.compute_bounds(operation, {{program, node}, parameters, earlier_bounds, input_range});
  });
  if (!bounds.is_ok()) {
    return add_context(bounds.get_error(), describe_node(program, node_index));
  }
  return bounds;
}

Result<std::vector<ChannelBounds>> compute_bounds(const Program& program, const Parameters& parameters,
                                                  InputRange input_range) {
  TWINFER_RETURN_IF_ERROR(validate_parameters(program, parameters));
  std::vector<ChannelBounds> bounds;
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    TWINFER_ASSIGN_OR_RETURN(auto node_bounds,
                             compute_node_bounds(program, index, parameters[index], bounds, input_range));
    bounds.push_back(std::move(node_bounds));
  }
  return bounds;
}

Interval get_allowed_range(const Output& output) {
  const int64_t half_ring = int64_t{1} << (output.ring_bits - 1);
  return {-half_ring, half_ring - 1};
}

uint32_t get_required_output_bits(Interval output) {
  return get_ceiling_log2(std::max(-output.minimum, output.maximum + 1)) + 1;
}

Status assign_bit_widths(Program& program, const Parameters& parameters, InputRange input_range) {
  TWINFER_ASSIGN_OR_RETURN(const auto bounds, compute_bounds(program, parameters, input_range));
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    Node& node = program.nodes[index];
    const uint32_t ring_bits = visit_definition(node.operation, [&](const auto& definition, auto& operation) {
      return definition.assign_widths(operation, {{program, node}, parameters[index], bounds, input_range});
    });
    TWINFER_RETURN_IF_ERROR(check_bit_count(program, index, ring_bits, get_max_ring_bits(program)));
  }
  for (Output& output : program.outputs) {
    output.ring_bits = get_required_output_bits(get_hull(bounds[output.tensor]));
    TWINFER_RETURN_IF_ERROR(check_bit_count(program, output.tensor, output.ring_bits, 32));
  }
  return validate_program(program);
}

Status verify_bit_widths(const Program& program, const Parameters& parameters, InputRange input_range) {
  TWINFER_ASSIGN_OR_RETURN(const auto bounds, compute_bounds(program, parameters, input_range));
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    const Node& node = program.nodes[index];
    const Status status = visit_definition(node.operation, [&](const auto& definition, const auto& operation) {
      return definition.verify_declarations(operation, {{program, node}, parameters[index], bounds, input_range});
    });
    if (!status.is_ok()) {
      return make_error(status.get_error().code, "{} {}", describe_node(program, index), status.get_error().message);
    }
  }
  return verify_ranges(program, bounds, [](Interval declared) { return declared; });
}

Status verify_no_wraparound(const Program& program, const Parameters& parameters) {
  TWINFER_ASSIGN_OR_RETURN(const auto bounds, compute_bounds(program, parameters));
  if (program.word_bits == 64) {  // Every bound is at most kMaxMagnitude.
    return {};
  }
  // No value of the widened range outside the declared one is congruent modulo 2^32 to a value inside it.
  return verify_ranges(program, bounds, [](Interval declared) {
    constexpr int64_t kRingSize = int64_t{1} << 32;
    return Interval{declared.maximum - kRingSize + 1, declared.minimum + kRingSize - 1};
  });
}

}  // namespace twinfer::model
