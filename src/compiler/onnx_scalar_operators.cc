// Element-wise operators that need no shares: on constants, which the compiler evaluates, and on the scores after the
// final activation, which the client evaluates.
#include <fmt/format.h>

#include <algorithm>

#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

using model::ScalarOperation;
using model::ScoreFunction;
using model::ScoreStep;

constexpr int64_t kMaxClassCount = model::kMaxOutputElementCount;

bool is_predicate(ScalarOperation operation) {
  return operation == ScalarOperation::kNot ||
         (operation >= ScalarOperation::kLess && operation <= ScalarOperation::kOr);
}

Result<ConstantValue> combine_constants(const OnnxNode& node, ScalarOperation operation,
                                        std::span<const Value* const> operands) {
  ConstantValue result;
  for (const Value* operand : operands) {
    const auto& constant = std::get<ConstantValue>(*operand);
    TWINFER_ASSIGN_OR_RETURN(result.dimensions, broadcast_dimensions(result.dimensions, constant.dimensions));
  }
  TWINFER_RETURN_IF_ERROR(node.check_result_size(result.dimensions));
  const Value& typed_operand = *operands[operation == ScalarOperation::kSelect ? 1 : 0];
  result.element_type =
      is_predicate(operation) ? ElementType::kBoolean : std::get<ConstantValue>(typed_operand).element_type;
  std::vector<std::vector<double>> values;
  for (const Value* operand : operands) {
    values.push_back(broadcast_constant(std::get<ConstantValue>(*operand), result.dimensions).elements);
  }
  result.elements.resize(values[0].size());
  for (size_t index = 0; index < result.elements.size(); ++index) {
    const auto get_operand = [&](size_t operand) { return operand < values.size() ? values[operand][index] : 0; };
    result.elements[index] = convert_element(
        model::apply_operation(operation, get_operand(0), get_operand(1), get_operand(2)), result.element_type);
  }
  return result;
}

// Returns the index of `step` in `function`, to which it is appended unless it is there.
uint32_t insert_step(ScoreFunction& function, ScoreStep step) {
  const auto index = static_cast<uint32_t>(std::ranges::find(function, step) - function.begin());
  if (index == function.size()) {
    function.push_back(std::move(step));
  }
  return index;
}

// Inserts all steps of `operand`, and returns the index of its result.
uint32_t insert_function(ScoreFunction& function, const ScoreFunction& operand) {
  std::vector<uint32_t> indices;
  for (ScoreStep step : operand) {
    std::ranges::transform(step.operands, step.operands.begin(), [&](uint32_t index) { return indices[index]; });
    indices.push_back(insert_step(function, std::move(step)));
  }
  return indices.back();
}

// The function that applies `operation` to `operands`, without the operands that a constant condition makes unused.
ScoreFunction compose_functions(ScalarOperation operation, const std::vector<ScoreFunction>& operands) {
  const auto is_constant = [](const ScoreFunction& operand) {
    return operand.back().operation == ScalarOperation::kConstant;
  };
  const auto is_false = [&](const ScoreFunction& operand) {
    return is_constant(operand) && operand.back().constant == 0;
  };
  if (operation == ScalarOperation::kAnd && std::ranges::any_of(operands, is_false)) {
    return {{ScalarOperation::kConstant, {}, 0}};
  }
  if (operation == ScalarOperation::kSelect && is_constant(operands[0])) {
    return operands[is_false(operands[0]) ? 2 : 1];
  }
  ScoreFunction result;
  ScoreStep last_step{operation};
  for (const ScoreFunction& operand : operands) {
    last_step.operands.push_back(insert_function(result, operand));
  }
  result.push_back(std::move(last_step));
  return result;
}

// `operand` as one function for each class of `scores`.
Result<std::vector<ScoreFunction>> read_functions(const Value& operand, const TensorValue& scores, const Graph& graph) {
  const ring::Shape& shape = graph.nodes[scores.node].shape;
  if (const auto* constant = std::get_if<ConstantValue>(&operand)) {
    TWINFER_ASSIGN_OR_RETURN(const Matrix values, broadcast_to_tensor(*constant, scores, shape));
    std::vector<ScoreFunction> functions;
    for (const float value : values.row(0)) {
      functions.push_back({{ScalarOperation::kConstant, {}, value}});
    }
    return functions;
  }
  const auto& tensor = std::get<TensorValue>(operand);
  if (tensor.node != scores.node || tensor.activation != scores.activation || tensor.dimensions != scores.dimensions ||
      tensor.order != scores.order) {
    return make_model_error("it combines the scores of one activation in different orders or selections");
  }
  return tensor.list_score_functions(shape.channel_count);
}

Result<TensorValue> combine_scores(const OnnxNode& node, const Graph& graph, ScalarOperation operation,
                                   std::span<const Value* const> operands, TensorValue scores) {
  const ring::Shape& shape = graph.nodes[scores.node].shape;
  if (!scores.activation || shape.get_element_count() != shape.channel_count || shape.channel_count > kMaxClassCount) {
    return make_inner_activation_error();
  }
  std::vector<ScoreFunction> results(shape.channel_count);
  std::vector<std::vector<ScoreFunction>> operands_by_class(shape.channel_count);
  for (const Value* operand : operands) {
    TWINFER_ASSIGN_OR_RETURN(const auto functions, read_functions(*operand, scores, graph));
    for (size_t index = 0; index < results.size(); ++index) {
      operands_by_class[index].push_back(functions[index]);
    }
  }
  for (size_t index = 0; index < results.size(); ++index) {
    results[index] = compose_functions(operation, operands_by_class[index]);
    if (results[index].size() > model::kMaxScoreStepCount) {
      return make_model_error("the arithmetic after the activation has more than {} steps at node '{}'",
                              model::kMaxScoreStepCount, node.name);
    }
  }
  scores.score_functions = std::move(results);
  return scores;
}

}  // namespace

const std::map<std::string, ScalarOperation>& get_scalar_operations() {
  using enum ScalarOperation;
  static const std::map<std::string, ScalarOperation> kOperations = {
      {"Abs", kAbsolute},
      {"Add", kAdd},
      {"And", kAnd},
      {"Ceil", kCeiling},
      {"Div", kDivide},
      {"Equal", kEqual},
      {"Exp", kExponential},
      {"Floor", kFloor},
      {"Greater", kGreater},
      {"GreaterOrEqual", kGreaterOrEqual},
      {"Less", kLess},
      {"LessOrEqual", kLessOrEqual},
      {"Log", kLogarithm},
      {"Max", kMaximum},
      {"Min", kMinimum},
      {"Mul", kMultiply},
      {"Neg", kNegate},
      {"Not", kNot},
      {"Or", kOr},
      {"Pow", kPower},
      {"Reciprocal", kReciprocal},
      {"Sqrt", kSquareRoot},
      {"Sub", kSubtract},
      {"Sum", kAdd},
      {"Where", kSelect},
  };
  return kOperations;
}

bool needs_shares(const OnnxNode& node) {
  return std::ranges::any_of(node.inputs, [](const Value* input) {
    const auto* tensor = std::get_if<TensorValue>(input);
    return tensor != nullptr && !tensor->activation;
  });
}

Result<Value> apply_scalar_operation(const OnnxNode& node, const Graph& graph, ScalarOperation operation,
                                     std::span<const Value* const> operands) {
  for (const Value* operand : operands) {
    if (const auto* scores = std::get_if<TensorValue>(operand); scores != nullptr) {
      TWINFER_ASSIGN_OR_RETURN(TensorValue result, combine_scores(node, graph, operation, operands, *scores));
      return Value(std::move(result));
    }
  }
  TWINFER_ASSIGN_OR_RETURN(ConstantValue result, combine_constants(node, operation, operands));
  return Value(std::move(result));
}

Result<Value> import_scalar_operator(const OnnxNode& node, Graph& graph) {
  const std::string& type = node.proto.op_type();
  const ScalarOperation operation = get_scalar_operations().at(type);
  const bool is_variadic = type == "Sum" || type == "Min" || type == "Max";
  const size_t operand_count = model::get_operand_count(operation);
  if (node.inputs.empty() || std::ranges::count(node.inputs, nullptr) > 0 ||
      (!is_variadic && node.inputs.size() != operand_count)) {
    return make_model_error("the node needs {} inputs", operand_count);
  }
  if (!is_variadic) {
    return apply_scalar_operation(node, graph, operation, node.inputs);
  }
  Value result = *node.inputs[0];
  for (const Value* operand : std::span(node.inputs).subspan(1)) {
    TWINFER_ASSIGN_OR_RETURN(
        result, apply_scalar_operation(node, graph, operation, std::array<const Value*, 2>{&result, operand}));
  }
  return result;
}

}  // namespace twinfer::compiler
