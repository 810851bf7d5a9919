#include "compiler/program_builder.h"

namespace twinfer::compiler {

model::TensorIndex ProgramBuilder::add_node(const GraphNode& origin, model::Operation operation,
                                            std::vector<model::TensorIndex> inputs, model::NodeParameters parameters,
                                            std::optional<ring::Shape> shape) {
  program_.nodes.push_back(
      {shorten_name(origin.name), std::move(operation), std::move(inputs), shape.value_or(origin.shape)});
  parameters_.push_back(std::move(parameters));
  return parameters_.size() - 1;
}

Result<model::TensorIndex> ProgramBuilder::add_constant(const GraphNode& origin, model::TensorIndex input,
                                                        int64_t constant) {
  const ring::Shape shape = program_.nodes[input].shape;
  if (std::in_range<int32_t>(constant)) {
    return add_node(origin, model::WeightedSum{{1}, static_cast<int32_t>(constant)}, {input}, {}, shape);
  }
  if (program_.word_bits == 32) {
    return make_error(ErrorCode::kFailedPrecondition, "node '{}' needs more than 32 bits", origin.name);
  }
  const std::vector<double> bias(shape.channel_count, static_cast<double>(constant));
  const model::TensorIndex constants = add_node(origin, model::Constant{}, {}, encode_parameters({}, bias), shape);
  return add_node(origin, model::WeightedSum{{1, 1}}, {input, constants}, {}, shape);
}

model::NodeParameters ProgramBuilder::encode_parameters(std::span<const double> weights,
                                                        std::span<const double> bias) const {
  const auto extract_words = [&](std::span<const double> values, uint32_t first_bit) {
    RingArray words(first_bit < program_.word_bits ? values.size() : 0);
    std::transform(values.data(), values.data() + words.size(), words.begin(),
                   [&](double value) { return static_cast<uint32_t>(static_cast<int64_t>(value) >> first_bit); });
    return words;
  };
  return {extract_words(weights, 0), extract_words(bias, 0), extract_words(weights, 32), extract_words(bias, 32)};
}

Status ProgramBuilder::update_bounds() {
  for (model::TensorIndex tensor = bounds_.size(); tensor < parameters_.size(); ++tensor) {
    TWINFER_ASSIGN_OR_RETURN(auto bounds, model::compute_node_bounds(program_, tensor, parameters_[tensor], bounds_,
                                                                     model::InputRange::kEnforced));
    bounds_.push_back(std::move(bounds));
  }
  return {};
}

}  // namespace twinfer::compiler
