#include "compiler/onnx_normalization_patterns.h"

#include <map>
#include <optional>
#include <set>

#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

using Producers = std::map<std::string, const onnx::NodeProto*>;

// Follows the first inputs back from the divisor of a Div.
class NormMatcher {
 public:
  NormMatcher(const Producers& producers, const onnx::NodeProto& division)
      : producers_(producers), result_(division), name_(division.input(1)) {
    result_.set_op_type(kDivisionByNormType);
    result_.set_input(1, "");
    while (result_.input_size() <= kNormShapeInput) {
      result_.add_input();
    }
  }

  // Returns the replacement of the Div.
  std::optional<onnx::NodeProto> match_norm() {
    match_node("Expand", kNormShapeInput);
    if (!match_node("Clip", kNormLimitInput)) {
      match_node("Max", kNormLimitInput);
    }
    const bool is_norm = match_node("ReduceL2", 1) || (match_node("Sqrt") && match_sum_of_squares());
    return is_norm && name_ == result_.input(0) ? std::optional(result_) : std::nullopt;
  }

  const std::vector<const onnx::NodeProto*>& get_matched_nodes() const { return nodes_; }

 private:
  bool match_sum_of_squares() {
    match_node("Add", kNormEpsilonInput);
    if (match_node("ReduceMean", 1)) {
      onnx::AttributeProto& attribute = *result_.add_attribute();
      attribute.set_name(kNormIsMeanAttribute);
      attribute.set_i(1);
    } else if (!match_node("ReduceSum", 1)) {
      return false;
    }
    return match_node("Pow", kNormExponentInput) ||
           (match_node("Mul") && nodes_.back()->input_size() == 2 && nodes_.back()->input(1) == name_);
  }

  // Steps over a producer of `type`. Its second input becomes the result's input `input_index`, unless that is 0.
  bool match_node(const std::string& type, int input_index = 0) {
    const auto found = producers_.find(name_);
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
  onnx::NodeProto result_;
  std::string name_;
  std::vector<const onnx::NodeProto*> nodes_;
};

}  // namespace

void replace_normalization_patterns(onnx::GraphProto& graph) {
  Producers producers;
  std::set<const onnx::NodeProto*> matched_nodes;
  for (onnx::NodeProto& node : *graph.mutable_node()) {
    if (node.op_type() == "Div" && node.input_size() == 2) {
      NormMatcher matcher(producers, node);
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
