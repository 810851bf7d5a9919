#include "compiler/onnx_functions.h"

#include <numbers>
#include <set>

#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

using model::ScalarOperation;

// Bounds the time of one evaluation, and the depth of its calls.
constexpr size_t kMaxExpressionStepCount = 64;

double compute_sigmoid(double value) { return 1 / (1 + std::exp(-value)); }

double compute_tanh_gelu(double value) {
  return value * (1 + std::tanh(std::sqrt(2 / std::numbers::pi) * (value + 0.044715 * value * value * value))) / 2;
}

double compute_gelu(double value) { return value * std::erfc(-value / std::numbers::sqrt2) / 2; }

ScalarFunction create_elu(double alpha, double gamma, double width) {
  return [=](double value) { return gamma * (value > 0 ? value : alpha * std::expm1(value / width)); };
}

using FunctionReader = ScalarFunction (*)(const OnnxNode&);

const std::map<std::string, FunctionReader>& get_table_functions() {
  using Node = const OnnxNode&;
  static const std::map<std::string, FunctionReader> kReaders = {
      {"Celu", [](Node node) { return create_elu(node.get_float("alpha", 1), 1, node.get_float("alpha", 1)); }},
      {"Elu", [](Node node) { return create_elu(node.get_float("alpha", 1), 1, 1); }},
      {"Erf", [](Node) -> ScalarFunction { return [](double value) { return std::erf(value); }; }},
      {"Erfc", [](Node) -> ScalarFunction { return [](double value) { return std::erfc(value); }; }},  // From tf2onnx.
      {"Gelu",
       [](Node node) -> ScalarFunction {
         return node.get_string("approximate", "none") == "tanh" ? compute_tanh_gelu : compute_gelu;
       }},
      {"HardSwish",
       [](Node) -> ScalarFunction {
         return [](double value) { return value * std::clamp(value / 6 + 0.5, 0.0, 1.0); };
       }},
      {"Mish",
       [](Node) -> ScalarFunction { return [](double value) { return value * std::tanh(compute_softplus(value)); }; }},
      {"Selu",
       [](Node node) {
         return create_elu(node.get_float("alpha", 1.67326319), node.get_float("gamma", 1.05070102), 1);
       }},
      {"Sigmoid", [](Node) -> ScalarFunction { return compute_sigmoid; }},
      {"Softplus", [](Node) -> ScalarFunction { return compute_softplus; }},
      {"Swish",
       [](Node node) -> ScalarFunction {
         return [alpha = node.get_float("alpha", 1)](double value) { return value * compute_sigmoid(alpha * value); };
       }},
      {"Tanh", [](Node) -> ScalarFunction { return [](double value) { return std::tanh(value); }; }},
  };
  return kReaders;
}

// The activations that their own importers build from ReLUs, and the operators that change no value.
std::optional<ScalarFunction> find_piecewise_linear_function(const OnnxNode& node) {
  const std::string& type = node.proto.op_type();
  const auto create_clip = [](double factor, double offset, double minimum, double maximum) {
    return [=](double value) { return std::min(std::max(factor * value + offset, minimum), maximum); };
  };
  if (type == "Relu" || type == "Clip") {
    const Result<double> minimum = node.get_scalar(1, type == "Relu" ? 0 : node.get_float("min", -INFINITY));
    const Result<double> maximum = node.get_scalar(2, node.get_float("max", INFINITY));
    return minimum.is_ok() && maximum.is_ok() ? std::optional<ScalarFunction>(create_clip(1, 0, *minimum, *maximum))
                                              : std::nullopt;
  }
  if (type == "HardSigmoid") {
    return create_clip(node.get_float("alpha", 0.2), node.get_float("beta", 0.5), 0, 1);
  }
  if (type == "LeakyRelu") {
    return [slope = node.get_float("alpha", 0.01)](double value) { return value > 0 ? value : slope * value; };
  }
  if (type == "Identity" || type == "Transpose" ||
      (type == "Cast" && node.get_integer("to", 0) == onnx::TensorProto::FLOAT)) {
    return std::identity();
  }
  return std::nullopt;
}

// The inputs at which the function of find_unary_function() has its kinks or its transition.
std::vector<double> list_switch_levels(const OnnxNode& node) {
  const std::string& type = node.proto.op_type();
  if (type == "Clip") {
    return {*node.get_scalar(1, node.get_float("min", -INFINITY)),
            *node.get_scalar(2, node.get_float("max", INFINITY))};
  }
  if (type == "HardSigmoid") {
    const double slope = node.get_float("alpha", 0.2);
    const double offset = node.get_float("beta", 0.5);
    return {-offset / slope, (1 - offset) / slope};
  }
  return {0};
}

bool is_comparison(ScalarOperation operation) {
  return operation >= ScalarOperation::kLess && operation <= ScalarOperation::kGreaterOrEqual;
}

// The switches of `operation` itself, which has these `operands`.
std::vector<ScalarFunction> list_operation_switches(ScalarOperation operation,
                                                    const std::vector<ScalarFunction>& operands) {
  using enum ScalarOperation;
  if (operation == kMaximum || operation == kMinimum || is_comparison(operation)) {
    return {[operands](double value) { return operands[0](value) - operands[1](value); }};
  }
  return operation == kAdd || operation == kSubtract || operation == kNegate || operation == kSelect
             ? std::vector<ScalarFunction>()
             : operands;
}

ScalarFunction compose_functions(ScalarFunction outer, ScalarFunction inner) {
  return [outer = std::move(outer), inner = std::move(inner)](double value) { return outer(inner(value)); };
}

// An empty permutation is the identity.
Dimensions compose_permutations(const Dimensions& outer, const Dimensions& inner) {
  const Dimensions result = inner.empty() ? outer : outer.empty() ? inner : permute_items(inner, outer);
  return std::ranges::is_sorted(result) ? Dimensions() : result;
}

// Whether affine maps and ReLUs compute the operation. Nothing if it is not continuous.
std::optional<bool> is_piecewise_linear(ScalarOperation operation, bool is_left_constant, bool is_right_constant) {
  using enum ScalarOperation;
  if (operation == kAdd || operation == kSubtract || operation == kNegate) {
    return true;
  }
  if (operation == kMultiply || operation == kMaximum || operation == kMinimum) {
    return is_left_constant || is_right_constant;
  }
  if (operation == kDivide) {
    return is_right_constant;
  }
  constexpr std::array kCurves = {kAbsolute, kExponential, kLogarithm, kPower, kReciprocal, kSquareRoot};
  return std::ranges::count(kCurves, operation) > 0 ? std::optional(false) : std::nullopt;
}

}  // namespace

std::vector<std::string> list_table_operators() {
  std::vector<std::string> names;
  for (const auto& [name, reader] : get_table_functions()) {
    names.push_back(name);
  }
  return names;
}

std::optional<ScalarFunction> find_unary_function(const OnnxNode& node) {
  const auto reader = get_table_functions().find(node.proto.op_type());
  return reader == get_table_functions().end() ? find_piecewise_linear_function(node) : reader->second(node);
}

bool FunctionTracker::add_node(const OnnxNode& node) {
  const auto& names = node.proto.input();
  const std::optional<ScalarFunction> unary_function = find_unary_function(node);
  const auto operation = get_scalar_operations().find(node.proto.op_type());
  std::optional<bool> is_linear;
  int operand_count = 1;
  if (unary_function) {
    bool has_shared_limit = false;
    for (int index = 1; index < names.size(); ++index) {
      has_shared_limit = has_shared_limit || (!names[index].empty() && !node.is_constant(index));
    }
    is_linear = has_shared_limit ? std::nullopt : std::optional(!get_table_functions().contains(node.proto.op_type()));
  } else if (operation != get_scalar_operations().end()) {
    operand_count = static_cast<int>(model::get_operand_count(operation->second));
    // The pieces of a Where may meet, as in PyTorch's Softplus. add_scalar_function() refuses a jump.
    const bool is_piecewise = is_comparison(operation->second) || operation->second == ScalarOperation::kSelect;
    is_linear = names.size() != operand_count ? std::nullopt
                : is_piecewise                ? std::optional(false)
                               : is_piecewise_linear(operation->second, node.is_constant(0), node.is_constant(1));
  }
  if (!is_linear || names.size() < operand_count) {
    return false;
  }
  std::vector<std::string> arguments;
  for (int index = 0, shared_count = 0; index < operand_count; ++index) {
    if (!node.is_constant(index)) {
      const std::vector<std::string> others = list_arguments(names[index]);
      if (shared_count++ == 0) {
        arguments = others;
      }
      std::erase_if(arguments, [&](const std::string& name) { return std::ranges::count(others, name) == 0; });
    }
  }
  if (arguments.empty()) {
    return false;
  }
  Expression result{.argument = arguments[0], .is_deferred = !*is_linear};
  std::vector<ScalarFunction> operands;
  std::set<Dimensions> permutations;
  for (int index = 0; index < operand_count; ++index) {
    if (node.is_constant(index)) {
      operands.emplace_back([constant = *node.get_scalar(index, 0)](double /*value*/) { return constant; });
      continue;
    }
    Expression operand = compose_steps(names[index], result.argument);
    permutations.insert(operand.permutation);
    result.step_count += operand.step_count;
    result.is_deferred = result.is_deferred || find_deferred(names[index]) != nullptr;
    operands.push_back(std::move(operand.function));
    std::ranges::move(operand.switches, std::back_inserter(result.switches));
  }
  if (result.step_count > kMaxExpressionStepCount || permutations.size() > 1) {
    return false;
  }
  result.permutation = compose_permutations(
      node.proto.op_type() == "Transpose" ? node.get_integers("perm", {}) : Dimensions(), *permutations.begin());
  if (unary_function) {
    result.function = compose_functions(*unary_function, operands[0]);
    for (const double level : list_switch_levels(node)) {
      result.switches.push_back(compose_functions([level](double value) { return value - level; }, operands[0]));
    }
  } else {
    std::ranges::copy(list_operation_switches(operation->second, operands), std::back_inserter(result.switches));
    result.function = [outer = operation->second, operands](double value) {
      const auto get_operand = [&](size_t index) { return index < operands.size() ? operands[index](value) : 0; };
      return model::apply_operation(outer, get_operand(0), get_operand(1), get_operand(2));
    };
  }
  return expressions_.emplace(node.proto.output(0), std::move(result)).first->second.is_deferred;
}

bool FunctionTracker::can_defer(const std::string& type) {
  const auto operation = get_scalar_operations().find(type);
  return operation != get_scalar_operations().end() && is_piecewise_linear(operation->second, false, false).has_value();
}

const FunctionTracker::Expression* FunctionTracker::find_deferred(const std::string& name) const {
  const auto found = expressions_.find(name);
  return found != expressions_.end() && found->second.is_deferred ? &found->second : nullptr;
}

std::vector<std::string> FunctionTracker::list_arguments(std::string name) const {
  std::vector<std::string> arguments;
  while (arguments.size() < kMaxExpressionStepCount) {
    if (find_deferred(name) == nullptr) {
      arguments.push_back(name);
    }
    const auto found = expressions_.find(name);
    if (found == expressions_.end()) {
      break;
    }
    name = found->second.argument;
  }
  return arguments;
}

FunctionTracker::Expression FunctionTracker::compose_steps(std::string name, const std::string& argument) const {
  Expression result{argument, std::identity(), 0};
  while (name != argument && result.step_count <= kMaxExpressionStepCount) {
    const Expression& step = expressions_.at(name);
    result.function = compose_functions(std::move(result.function), step.function);
    for (ScalarFunction& function : result.switches) {
      function = compose_functions(std::move(function), step.function);
    }
    std::ranges::copy(step.switches, std::back_inserter(result.switches));
    result.permutation = compose_permutations(result.permutation, step.permutation);
    result.step_count += step.step_count;
    name = step.argument;
  }
  return result;
}

}  // namespace twinfer::compiler
