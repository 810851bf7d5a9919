#include "compiler/onnx_masks.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

using Names = std::vector<std::string>;

// Rebuilds a graph node by node. A selection is a vector with one element for each true element of a mask.
class MaskRewriter {
 public:
  void add_node(const onnx::NodeProto& node) {
    if (node.input().empty() || node.output_size() != 1 || !is_default_domain(node.domain())) {
      nodes_.push_back(node);
      return;
    }
    producers_[node.output(0)] = &node;
    if (node.op_type() == "IsNaN") {
      add_operator(node, "Not", {add_operator(node, "Equal", {node.input(0), node.input(0)})}, node.output(0));
    } else if (is_guard_of_softmax(node)) {
      add_operator(node, "Identity", {node.input(2)}, node.output(0));
      has_replacement_ = true;
    } else if (node.op_type() != "ScatterND" || !replace_assignment(node)) {
      nodes_.push_back(node);
      add_selection(node);
    }
  }

  // After a replacement, leaves out the nodes on which no output depends.
  void store_nodes(onnx::GraphProto& graph) && {
    std::set<std::string> used_names;
    for (const auto& output : graph.output()) {
      used_names.insert(output.name());
    }
    graph.clear_node();
    for (auto node = nodes_.rbegin(); node != nodes_.rend(); ++node) {
      const auto is_used = [&](const std::string& name) { return used_names.contains(name); };
      if (!has_replacement_ || std::ranges::any_of(node->output(), is_used)) {
        used_names.insert(node->input().begin(), node->input().end());
        *graph.add_node() = std::move(*node);
      }
    }
    std::reverse(graph.mutable_node()->pointer_begin(), graph.mutable_node()->pointer_end());
  }

 private:
  struct Selection {
    std::string mask;
    std::string tensor;  // Has the mask's shape, and the selection's elements where the mask is true.
  };

  const onnx::NodeProto* find_producer(const std::string& name, std::string_view type) const {
    const auto producer = producers_.find(name);
    return producer != producers_.end() && producer->second->op_type() == type ? producer->second : nullptr;
  }

  // Input 0 of the node that computes `name`, if that node has `type`. Otherwise `name`.
  const std::string& skip_producer(const std::string& name, std::string_view type) const {
    const onnx::NodeProto* producer = find_producer(name, type);
    return producer != nullptr ? producer->input(0) : name;
  }

  // Matches Where(IsNaN(p), constant, p), with which PyTorch follows an attention's Softmax p. That has no NaN, since
  // its logits are finite.
  bool is_guard_of_softmax(const onnx::NodeProto& node) const {
    return node.op_type() == "Where" && node.input_size() == 3 && find_producer(node.input(2), "Softmax") != nullptr &&
           find_producer(node.input(0), "IsNaN") != nullptr && skip_producer(node.input(0), "IsNaN") == node.input(2);
  }

  // Matches Transpose(NonZero(mask)). An Expand that enlarges the mask makes reshape_to_mask() fail.
  std::optional<std::string> find_mask(const std::string& indices) const {
    const onnx::NodeProto* transpose = find_producer(indices, "Transpose");
    const auto swaps_axes = [](const auto& attribute) { return attribute.ints_size() == 2 && attribute.ints(0) == 1; };
    if (transpose == nullptr || !std::ranges::all_of(transpose->attribute(), swaps_axes)) {
      return std::nullopt;
    }
    const onnx::NodeProto* non_zero = find_producer(transpose->input(0), "NonZero");
    return non_zero != nullptr ? std::optional(skip_producer(non_zero->input(0), "Expand")) : std::nullopt;
  }

  // Returns the name of the output, which is a new one if `output` is empty.
  std::string add_operator(const onnx::NodeProto& source, const std::string& type, const Names& inputs,
                           const std::string& output = {}) {
    onnx::NodeProto& node = nodes_.emplace_back();
    node.set_name(source.name());
    node.set_op_type(type);
    node.mutable_input()->Add(inputs.begin(), inputs.end());
    node.add_output(output.empty() ? fmt::format("{}/unmasked_{}", source.output(0), nodes_.size()) : output);
    return node.output(0);
  }

  // The importer refuses the result unless the tensor has as many elements as the mask.
  std::string reshape_to_mask(const onnx::NodeProto& source, const std::string& tensor, const std::string& mask) {
    return add_operator(source, "Reshape", {tensor, add_operator(source, "Shape", {mask})});
  }

  // The importer refuses the result unless the tensor has one element.
  std::string reshape_to_scalar(const onnx::NodeProto& source, const std::string& tensor) {
    const std::string dimensions = add_operator(source, "Constant", {});
    nodes_.back().add_attribute()->set_name("value_ints");
    return add_operator(source, "Reshape", {tensor, dimensions});
  }

  void add_selection(const onnx::NodeProto& node) {
    const auto has_batch_dimensions = [](const auto& attribute) { return attribute.i() != 0; };
    if (node.op_type() == "GatherND" && node.input_size() == 2 &&
        std::ranges::none_of(node.attribute(), has_batch_dimensions)) {
      if (const auto mask = find_mask(node.input(1))) {
        selections_[node.output(0)] = {*mask, reshape_to_mask(node, node.input(0), *mask)};
      }
    }
    if (!get_scalar_operations().contains(node.op_type())) {
      return;
    }
    std::set<std::string> masks;
    for (const std::string& name : node.input()) {
      if (selections_.contains(name)) {
        masks.insert(selections_[name].mask);
      }
    }
    if (masks.size() == 1) {
      Names inputs;
      for (const std::string& name : node.input()) {
        inputs.push_back(selections_.contains(name) ? selections_[name].tensor : reshape_to_scalar(node, name));
      }
      selections_[node.output(0)] = {*masks.begin(), add_operator(node, node.op_type(), inputs)};
    }
  }

  // PyTorch's exporters bring the updates to the length of the indices by Slice(Reshape()) or by Reshape(Expand()).
  // A selection has that length already, so in a valid graph neither changes it.
  const std::string& skip_length_adjustment(const std::string& updates) const {
    if (const auto* slice = find_producer(updates, "Slice"); slice != nullptr && slice->input_size() < 5) {
      return skip_producer(slice->input(0), "Reshape");
    }
    return skip_producer(skip_producer(updates, "Reshape"), "Expand");
  }

  bool replace_assignment(const onnx::NodeProto& node) {
    const auto has_reduction = [](const auto& attribute) { return attribute.s() != "none"; };
    if (node.input_size() != 3 || std::ranges::any_of(node.attribute(), has_reduction)) {
      return false;
    }
    const auto updates = selections_.find(skip_length_adjustment(node.input(2)));
    if (updates == selections_.end() || find_mask(node.input(1)) != updates->second.mask) {
      return false;
    }
    const auto& [mask, tensor] = updates->second;
    const std::string result = add_operator(node, "Where", {mask, tensor, reshape_to_mask(node, node.input(0), mask)});
    add_operator(node, "Reshape", {result, add_operator(node, "Shape", {node.input(0)})}, node.output(0));
    has_replacement_ = true;
    return true;
  }

  std::map<std::string, const onnx::NodeProto*> producers_;
  std::map<std::string, Selection> selections_;
  std::vector<onnx::NodeProto> nodes_;
  bool has_replacement_ = false;
};

}  // namespace

void replace_masked_assignments(onnx::GraphProto& graph) {
  const auto needs_rewrite = [](const auto& node) { return node.op_type() == "NonZero" || node.op_type() == "IsNaN"; };
  if (std::ranges::none_of(graph.node(), needs_rewrite)) {
    return;
  }
  MaskRewriter rewriter;
  for (const onnx::NodeProto& node : graph.node()) {
    rewriter.add_node(node);
  }
  std::move(rewriter).store_nodes(graph);
}

}  // namespace twinfer::compiler
