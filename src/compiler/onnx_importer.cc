#include "compiler/onnx_importer.h"

#include <fmt/format.h>

#include <limits>

#include "base/file.h"
#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

constexpr int64_t kMinOpset = 11;

bool is_default_domain(const std::string& domain) { return domain.empty() || domain == "ai.onnx"; }

std::vector<std::string> list_operators() {
  std::vector<std::string> names;
  for (const auto& [name, importer] : get_operator_importers()) {
    names.push_back(name);
  }
  return names;
}

class Importer {
 public:
  Result<Graph> import_graph(const onnx::GraphProto& proto) {
    for (const auto& tensor : proto.initializer()) {
      TWINFER_ASSIGN_OR_RETURN(values_[tensor.name()], decode_tensor(tensor));
    }
    for (const auto& input : proto.input()) {
      if (!values_.contains(input.name())) {
        TWINFER_RETURN_IF_ERROR(import_input(input));
      }
    }
    std::vector<std::string> problems;
    for (int index = 0; index < proto.node_size(); ++index) {
      const auto& node = proto.node(index);
      const std::string name = node.name().empty() ? fmt::format("node_{}", index) : node.name();
      if (const Status status = import_node(node, name); !status.is_ok()) {
        problems.push_back(fmt::format("  {} ({}): {}", name, node.op_type(), status.get_error().message));
      }
    }
    if (!problems.empty()) {
      return make_model_error("{} node(s) cannot be compiled:\n{}\nSupported operators: {}", problems.size(),
                              fmt::join(problems, "\n"), fmt::join(list_operators(), ", "));
    }
    for (const auto& output : proto.output()) {
      TWINFER_RETURN_IF_ERROR(import_output(output.name()));
    }
    if (graph_.outputs.empty()) {
      return make_model_error("the graph has no output");
    }
    return std::move(graph_);
  }

 private:
  Status import_input(const onnx::ValueInfoProto& input) {
    if (!graph_.nodes.empty()) {
      return make_model_error("the graph has a second input '{}', but must have only the image", input.name());
    }
    Dimensions dimensions;
    for (const auto& dimension : input.type().tensor_type().shape().dim()) {
      dimensions.push_back(dimension.dim_value());
    }
    const auto is_valid_side = [](int64_t size) { return size >= 1 && size <= imaging::kMaxTensorSideLength; };
    if (input.type().tensor_type().elem_type() != onnx::TensorProto::FLOAT || dimensions.size() != 4 ||
        (dimensions[1] != 1 && dimensions[1] != 3) || !is_valid_side(dimensions[2]) || !is_valid_side(dimensions[3])) {
      return make_model_error(
          "input '{}' is [{}] (0: dynamic), but must be float32 [batch, 1 or 3, height, width] with a fixed height and "
          "width of at most {}",
          input.name(), fmt::join(dimensions, ", "), imaging::kMaxTensorSideLength);
    }
    const ring::Shape shape{static_cast<uint32_t>(dimensions[2]), static_cast<uint32_t>(dimensions[3]),
                            static_cast<uint32_t>(dimensions[1])};
    values_[input.name()] = TensorValue{graph_.add_node({.name = input.name(), .shape = shape})};
    return {};
  }

  Status import_node(const onnx::NodeProto& proto, const std::string& name) {
    for (const auto& output_name : proto.output()) {
      if (!output_name.empty() && !values_.try_emplace(output_name).second) {
        return make_model_error("output '{}' is already defined", output_name);
      }
    }
    const auto importer = get_operator_importers().find(proto.op_type());
    if (!is_default_domain(proto.domain()) || importer == get_operator_importers().end()) {
      return make_model_error("the operator is not supported; remove it or replace it with supported operators");
    }
    if (proto.output().empty()) {
      return make_model_error("the node has no output");
    }
    OnnxNode node{proto, name};
    for (const auto& input_name : proto.input()) {
      if (input_name.empty()) {
        node.inputs.push_back(nullptr);
        continue;
      }
      const auto found = values_.find(input_name);
      if (found == values_.end()) {
        return make_model_error("input '{}' is not defined by an earlier node", input_name);
      }
      const std::optional<Value>& value = found->second;
      if (!value) {
        return {};  // Its producer is reported, or else the graph output that needs it.
      }
      node.inputs.push_back(&*value);
    }
    TWINFER_ASSIGN_OR_RETURN(values_[proto.output(0)], importer->second(node, graph_));
    return {};
  }

  Status import_output(const std::string& name) {
    const std::optional<Value>& value = values_[name];
    const auto* tensor = value ? std::get_if<TensorValue>(&*value) : nullptr;
    if (tensor == nullptr) {
      return make_model_error("output '{}' must be computed from the image, by the first output of each node", name);
    }
    const ring::Shape shape = graph_.nodes[tensor->node].shape;
    if (shape.get_element_count() != shape.channel_count) {
      return make_model_error("output '{}' is a {}x{} image, but must have one value per class", name, shape.height,
                              shape.width);
    }
    graph_.outputs.push_back({name, tensor->node});
    return {};
  }

  Graph graph_;
  // Empty for a tensor that is defined but could not be imported.
  std::map<std::string, std::optional<Value>> values_;
};

}  // namespace

Result<Graph> import_onnx_file(const std::filesystem::path& path) {
  onnx::ModelProto proto;
  TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_file(path, std::numeric_limits<int32_t>::max()));
  if (!proto.ParseFromString(contents) || !proto.has_graph()) {
    return make_model_error("{} is not an ONNX model, or is truncated", path.string());
  }
  for (const auto& opset : proto.opset_import()) {
    if (is_default_domain(opset.domain()) && opset.version() < kMinOpset) {
      return make_model_error("the model uses opset {}; export it with opset {} or later", opset.version(), kMinOpset);
    }
  }
  return Importer().import_graph(proto.graph());
}

}  // namespace twinfer::compiler
