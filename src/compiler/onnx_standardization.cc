#include "compiler/onnx_standardization.h"

#include "compiler/onnx_dataflow.h"
#include "compiler/onnx_normalization_patterns.h"
#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

using TensorName = std::optional<std::string>;  // Absent after a failed match.
using OperandPair = std::pair<TensorName, TensorName>;

struct GraphIndex {
  std::map<std::string, const onnx::NodeProto*> producers;
  std::map<std::string, const onnx::TensorProto*> constants;
};

// Each match_ function takes a node's result, and returns its operand if the node has that form.
class StandardizationMatcher {
 public:
  explicit StandardizationMatcher(const GraphIndex& index) : index_(index) {}

  // (x - mean) * factor, or x * factor + (bias - mean * factor).
  std::optional<onnx::NodeProto> match_normalization(const onnx::NodeProto& last_node) {
    for (const auto& [centered, factor] : list_operand_orders(last_node.output(0), "Mul")) {
      if (match_factor(factor) && is_source(match_centering(centered))) {
        return create_replacement(last_node, "");
      }
    }
    for (const auto& [product, offset] : list_operand_orders(last_node.output(0), "Add")) {
      for (const auto& [input, factor] : list_operand_orders(product, "Mul")) {
        if (const TensorName bias =
                match_factor(factor) && is_source(input) ? match_offset(offset, factor) : TensorName()) {
          return create_replacement(last_node, *bias);
        }
      }
    }
    return std::nullopt;
  }

  const std::set<const onnx::NodeProto*>& get_visited_nodes() const { return visited_nodes_; }

 private:
  onnx::NodeProto create_replacement(const onnx::NodeProto& last_node, const std::string& bias) const {
    onnx::NodeProto node;
    node.set_name(last_node.name());
    node.set_op_type(kStandardizationType);
    node.add_output(last_node.output(0));
    for (const std::string& input : {source_.value(), scale_, bias}) {
      node.add_input(input);
    }
    onnx::AttributeProto& epsilon = *node.add_attribute();
    epsilon.set_name("epsilon");
    epsilon.set_f(static_cast<float>(epsilon_));
    if (const Dimensions& axes = axes_.value(); !axes.empty()) {
      onnx::AttributeProto& attribute = *node.add_attribute();
      attribute.set_name("axes");
      attribute.mutable_ints()->Add(axes.begin(), axes.end());
    }
    return node;
  }

  const onnx::NodeProto* find_producer(const TensorName& name, const std::string& type) {
    const auto found = name ? index_.producers.find(*name) : index_.producers.end();
    if (found == index_.producers.end() || found->second->op_type() != type) {
      return nullptr;
    }
    visited_nodes_.insert(found->second);
    return found->second;
  }

  TensorName skip_casts(TensorName name) {
    for (const onnx::NodeProto* cast = nullptr;
         (cast = find_producer(name, "Cast")) != nullptr && get_integer(*cast, "to", 0) == onnx::TensorProto::FLOAT;) {
      name = cast->input(0);
    }
    return name;
  }

  static int64_t get_integer(const onnx::NodeProto& node, std::string_view name, int64_t default_value) {
    const auto attribute = std::ranges::find(node.attribute(), name, &onnx::AttributeProto::name);
    return attribute == node.attribute().end() ? default_value : attribute->i();
  }

  TensorName match_unary(const TensorName& name, const std::string& type) {
    const onnx::NodeProto* node = find_producer(skip_casts(name), type);
    return node != nullptr && node->input_size() == 1 ? TensorName(node->input(0)) : std::nullopt;
  }

  OperandPair match_binary(const TensorName& name, const std::string& type) {
    const onnx::NodeProto* node = find_producer(skip_casts(name), type);
    return node != nullptr && node->input_size() == 2 ? OperandPair(node->input(0), node->input(1)) : OperandPair();
  }

  std::array<OperandPair, 2> list_operand_orders(const TensorName& name, const std::string& type) {
    const auto [left, right] = match_binary(name, type);
    return {{{left, right}, {right, left}}};
  }

  bool are_equal(const TensorName& left, const TensorName& right) {
    return left && skip_casts(left) == skip_casts(right);
  }

  bool is_source(const TensorName& name) { return are_equal(name, source_); }

  // Empty unless the file itself stores a few values under `name`.
  std::vector<double> read_constant(const TensorName& name) {
    const auto found = name ? index_.constants.find(*skip_casts(name)) : index_.constants.end();
    if (found == index_.constants.end() || found->second->data_location() == onnx::TensorProto::EXTERNAL) {
      return {};
    }
    const Result<int64_t> count = count_elements({found->second->dims().begin(), found->second->dims().end()});
    const Result<ConstantValue> constant =
        count.is_ok() && std::cmp_less_equal(*count, kMaxRank) ? decode_tensor(*found->second, {}) : ConstantValue();
    return constant.is_ok() ? constant->elements : std::vector<double>();
  }

  bool is_scalar(const TensorName& name, double value) { return read_constant(name) == std::vector{value}; }

  // All means of one normalization have the same axes.
  TensorName match_mean(const TensorName& name) {
    TensorName operand = match_unary(name, "GlobalAveragePool");
    Dimensions axes;
    if (const onnx::NodeProto* mean = find_producer(skip_casts(name), "ReduceMean")) {
      const auto attribute = std::ranges::find(mean->attribute(), "axes", &onnx::AttributeProto::name);
      if (attribute != mean->attribute().end()) {
        axes.assign(attribute->ints().begin(), attribute->ints().end());
      } else if (mean->input_size() == 2) {
        std::ranges::transform(read_constant(mean->input(1)), std::back_inserter(axes), convert_to_index);
      }
      operand = axes.empty() || get_integer(*mean, "keepdims", 1) == 0 ? TensorName() : mean->input(0);
    }
    if (operand && !axes_) {
      axes_ = axes;
    }
    return axes_ == axes ? operand : std::nullopt;
  }

  TensorName match_square(const TensorName& name) {
    if (const auto [left, right] = match_binary(name, "Mul"); are_equal(left, right)) {
      return left;
    }
    const auto [base, exponent] = match_binary(name, "Pow");
    return is_scalar(exponent, 2) ? base : std::nullopt;
  }

  // x - mean(x).
  TensorName match_centering(const TensorName& name) {
    const auto [input, mean] = match_binary(name, "Sub");
    return are_equal(input, match_mean(mean)) ? input : std::nullopt;
  }

  // mean(y^2) - mean(y)^2 for y = x or x - mean(x), or for the latter only the first term. A variance is not negative.
  TensorName match_variance(TensorName name) {
    if (const auto [variance, limit] = match_binary(name, "Max"); is_scalar(limit, 0)) {
      name = variance;
    }
    const auto [mean_square, squared_mean] = match_binary(name, "Sub");
    if (!mean_square) {
      return match_centering(match_square(match_mean(name)));
    }
    const TensorName input = match_square(match_mean(mean_square));
    if (!are_equal(input, match_mean(match_square(squared_mean)))) {
      return std::nullopt;
    }
    const TensorName uncentered = match_centering(input);
    return uncentered ? uncentered : input;
  }

  // 1 / sqrt(variance + epsilon). Sets `source_`, `axes_` and `epsilon_`.
  bool match_inverse_deviation(const TensorName& name) {
    const auto [numerator, divisor] = match_binary(name, "Div");
    const TensorName root = is_scalar(numerator, 1) ? divisor : match_unary(name, "Reciprocal");
    for (const auto& [variance, epsilon] : list_operand_orders(match_unary(root, "Sqrt"), "Add")) {
      if (const std::vector<double> values = read_constant(epsilon); values.size() == 1 && values[0] > 0) {
        axes_.reset();
        epsilon_ = values[0];
        source_ = match_variance(variance);
        return source_.has_value();
      }
    }
    return false;
  }

  // The inverse deviation, or its product with `scale_`.
  bool match_factor(const TensorName& name) {
    for (const auto& [inverse_deviation, scale] : list_operand_orders(name, "Mul")) {
      if (match_inverse_deviation(inverse_deviation)) {
        scale_ = scale.value();
        return true;
      }
    }
    scale_.clear();
    return match_inverse_deviation(name);
  }

  bool is_scaled_mean(const TensorName& name, const TensorName& factor, bool is_negated) {
    return std::ranges::any_of(list_operand_orders(name, "Mul"), [&](const OperandPair& operands) {
      return are_equal(operands.second, factor) &&
             is_source(match_mean(is_negated ? match_unary(operands.first, "Neg") : operands.first));
    });
  }

  // bias - mean * factor. Returns the bias, which is empty if there is none.
  TensorName match_offset(const TensorName& name, const TensorName& factor) {
    if (const auto [bias, product] = match_binary(name, "Sub"); is_scaled_mean(product, factor, false)) {
      return bias;
    }
    for (const auto& [bias, product] : list_operand_orders(name, "Add")) {
      if (is_scaled_mean(product, factor, true)) {
        return bias;
      }
    }
    return is_scaled_mean(name, factor, true) ? TensorName("") : std::nullopt;
  }

  const GraphIndex& index_;
  std::set<const onnx::NodeProto*> visited_nodes_;
  TensorName source_;
  std::optional<Dimensions> axes_;
  double epsilon_ = 0;
  std::string scale_;
};

}  // namespace

void replace_standardizations(onnx::GraphProto& graph) {
  const TensorClassifier classifier(graph);
  GraphIndex index;
  for (const onnx::TensorProto& tensor : graph.initializer()) {
    index.constants[tensor.name()] = &tensor;
  }
  std::set<std::string> used_names;
  std::set<const onnx::NodeProto*> matched_nodes;
  for (onnx::NodeProto& node : *graph.mutable_node()) {
    used_names.insert(node.input().begin(), node.input().end());
    // In a valid graph, no name is read before it is defined. That excludes a cycle.
    if (node.output_size() != 1 || !is_default_domain(node.domain()) || used_names.contains(node.output(0))) {
      continue;
    }
    if (node.op_type() == "Constant" && node.attribute_size() == 1 && node.attribute(0).has_t()) {
      index.constants[node.output(0)] = &node.attribute(0).t();
    }
    if (node.input().empty() || !index.producers.emplace(node.output(0), &node).second || node.op_type() == "Cast") {
      continue;
    }
    StandardizationMatcher matcher(index);
    if (std::optional<onnx::NodeProto> replacement = matcher.match_normalization(node);
        replacement && classifier.is_computed(replacement->input(0))) {
      node = *std::move(replacement);
      matched_nodes.insert(matcher.get_visited_nodes().begin(), matcher.get_visited_nodes().end());
    }
  }
  remove_unused_nodes(matched_nodes, graph);
}

}  // namespace twinfer::compiler
