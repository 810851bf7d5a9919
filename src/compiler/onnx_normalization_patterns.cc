#include "compiler/onnx_normalization_patterns.h"

#include <map>
#include <optional>
#include <set>

#include "compiler/onnx_dataflow.h"
#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

using Producers = std::map<std::string, const onnx::NodeProto*>;

// Follows the first inputs back from the divisor of a Div, or from a factor of a Mul.
class NormMatcher {
 public:
  NormMatcher(const Producers& producers, const onnx::NodeProto& last_node, int source_index)
      : producers_(producers),
        is_product_(last_node.op_type() == "Mul"),
        result_(last_node),
        name_(last_node.input(1 - source_index)) {
    result_.set_op_type(kDivisionByNormType);
    result_.set_input(0, last_node.input(source_index));
    result_.set_input(1, "");
    while (result_.input_size() <= kNormNumeratorInput) {
      result_.add_input();
    }
  }

  // Returns the replacement of the last node.
  std::optional<onnx::NodeProto> match_norm() {
    match_node("Expand", kNormShapeInput);
    if (is_product_ && !match_inverse()) {
      return std::nullopt;
    }
    if (!match_node("Clip", kNormLimitInput)) {
      match_node("Max", kNormLimitInput);
    }
    const bool is_norm = match_node("ReduceL2", 1) || (match_node("Sqrt") && match_sum_of_squares());
    return is_norm && are_equal(name_, result_.input(0)) ? std::optional(result_) : std::nullopt;
  }

  const std::vector<const onnx::NodeProto*>& get_matched_nodes() const { return nodes_; }

 private:
  // Keras casts each float32 operand to float32.
  std::string skip_casts(std::string name) {
    constexpr int kMaxCastCount = 8;  // An invalid graph may have a cycle.
    const auto is_float_type = [](const auto& attribute) {
      return attribute.name() == "to" && attribute.i() == onnx::TensorProto::FLOAT;
    };
    for (int count = 0; count < kMaxCastCount && producers_.contains(name); ++count) {
      const onnx::NodeProto& node = *producers_.at(name);
      if (node.op_type() != "Cast" || node.input_size() != 1 || std::ranges::none_of(node.attribute(), is_float_type)) {
        break;
      }
      nodes_.push_back(&node);
      name = node.input(0);
    }
    return name;
  }

  bool are_equal(const std::string& left, const std::string& right) { return skip_casts(left) == skip_casts(right); }

  bool match_inverse() {
    match_node("Min", kNormInverseLimitInput);
    if (!match_node("Div", kNormNumeratorInput)) {
      return match_node("Reciprocal");
    }
    std::swap(name_, *result_.mutable_input(kNormNumeratorInput));
    return true;
  }

  bool match_sum_of_squares() {
    if (!match_node("Clip", kNormSquareLimitInput)) {
      match_node("Max", kNormSquareLimitInput);
    }
    match_node("Add", kNormEpsilonInput);
    // A product with an inverse deviation has further forms: see replace_standardizations() and
    // add_inverse_deviation().
    if (!is_product_ && match_node("ReduceMean", 1)) {
      onnx::AttributeProto& attribute = *result_.add_attribute();
      attribute.set_name(kNormIsMeanAttribute);
      attribute.set_i(1);
    } else if (!match_node("ReduceSum", 1)) {
      return false;
    }
    return match_node("Pow", kNormExponentInput) ||
           (match_node("Mul") && nodes_.back()->input_size() == 2 && are_equal(nodes_.back()->input(1), name_));
  }

  // Steps over a producer of `type`. Its second input becomes the result's input `input_index`, unless that is 0.
  bool match_node(const std::string& type, int input_index = 0) {
    const auto found = producers_.find(skip_casts(name_));
    if (found == producers_.end()) {
      return false;
    }
    const onnx::NodeProto& node = *found->second;
    const bool is_reduction = type.starts_with("Reduce");
    if (node.op_type() != type || !is_default_domain(node.domain()) || node.input().empty() ||
        (node.input_size() > 2 && (node.input_size() > 3 || !node.input(2).empty())) ||
        (!is_reduction && !node.attribute().empty())) {
      return false;
    }
    if (input_index > 0 && node.input_size() > 1) {
      result_.set_input(input_index, node.input(1));
    }
    result_.mutable_attribute()->MergeFrom(node.attribute());
    nodes_.push_back(&node);
    name_ = node.input(0);
    return true;
  }

  const Producers& producers_;
  bool is_product_;
  onnx::NodeProto result_;
  std::string name_;
  std::vector<const onnx::NodeProto*> nodes_;
};

}  // namespace

void replace_normalization_patterns(onnx::GraphProto& graph) {
  const TensorClassifier classifier(graph);
  Producers producers;
  std::set<const onnx::NodeProto*> matched_nodes;
  for (onnx::NodeProto& node : *graph.mutable_node()) {
    for (const int source_index : {0, 1}) {
      if (node.input_size() != 2 || !classifier.is_computed(node.input(source_index)) ||
          (node.op_type() != "Mul" && (node.op_type() != "Div" || source_index > 0))) {
        continue;
      }
      NormMatcher matcher(producers, node, source_index);
      if (std::optional<onnx::NodeProto> replacement = matcher.match_norm()) {
        node = std::move(*replacement);
        matched_nodes.insert(matcher.get_matched_nodes().begin(), matcher.get_matched_nodes().end());
      }
    }
    if (node.output_size() == 1) {
      producers[node.output(0)] = &node;
    }
  }
  remove_unused_nodes(matched_nodes, graph);
}

void remove_unused_nodes(const std::set<const onnx::NodeProto*>& matched_nodes, onnx::GraphProto& graph) {
  std::set<std::string> used_names;
  for (const auto& output : graph.output()) {
    used_names.insert(output.name());
  }
  for (int index = graph.node_size(); index-- > 0;) {
    const onnx::NodeProto& node = graph.node(index);
    if (matched_nodes.contains(&node) && !used_names.contains(node.output(0))) {
      graph.mutable_node()->DeleteSubrange(index, 1);
    } else {
      used_names.insert(node.input().begin(), node.input().end());
    }
  }
}

}  // namespace twinfer::compiler
