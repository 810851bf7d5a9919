#include "compiler/onnx_inlining.h"

#include <map>

namespace twinfer::compiler {
namespace {

constexpr int kMaxCallDepth = 32;
// The copies of the functions' nodes may take this many bytes more than the functions.
constexpr int64_t kFreeCopyByteCount = 1 << 26;
// FunctionProto.attribute_proto, which the message classes of ONNX 1.12 lack.
constexpr int kDefaultAttributesFieldNumber = 11;

using NodeList = google::protobuf::RepeatedPtrField<onnx::NodeProto>;

// The attributes of `call`, and the function's defaults for the others.
std::map<std::string, onnx::AttributeProto> collect_attributes(const onnx::NodeProto& call,
                                                               const onnx::FunctionProto& function) {
  std::map<std::string, onnx::AttributeProto> attributes;
  for (int index = 0; index < function.unknown_fields().field_count(); ++index) {
    const google::protobuf::UnknownField& field = function.unknown_fields().field(index);
    if (onnx::AttributeProto attribute; field.number() == kDefaultAttributesFieldNumber &&
                                        field.type() == google::protobuf::UnknownField::TYPE_LENGTH_DELIMITED &&
                                        attribute.ParseFromString(field.length_delimited())) {
      attributes[attribute.name()] = attribute;
    }
  }
  for (const onnx::AttributeProto& attribute : call.attribute()) {
    attributes[attribute.name()] = attribute;
  }
  return attributes;
}

class Inliner {
 public:
  Status add_function(const onnx::FunctionProto& function) {
    byte_budget_ += static_cast<int64_t>(function.ByteSizeLong());
    return functions_.try_emplace({function.domain(), function.name()}, &function).second
               ? Status()
               : make_model_error("the local function '{}' has several overloads; inline it before the export",
                                  function.name());
  }

  Status append_node(onnx::NodeProto node, int depth) {
    const auto function = functions_.find({node.domain(), node.op_type()});
    if (function == functions_.end()) {
      nodes_.Add(std::move(node));
      return {};
    }
    if (depth == kMaxCallDepth) {
      return make_model_error("the local function '{}' is recursive, or more than {} calls deep", node.op_type(),
                              kMaxCallDepth);
    }
    return append_body(node, *function->second, depth);
  }

  NodeList& get_nodes() { return nodes_; }

 private:
  Status append_body(const onnx::NodeProto& call, const onnx::FunctionProto& function, int depth) {
    const std::string prefix = fmt::format("{}:{}/", call.name().empty() ? call.op_type() : call.name(), call_count_++);
    std::map<std::string, std::string> names = {{"", ""}};
    for (int index = 0; index < function.input_size(); ++index) {
      names[function.input(index)] = index < call.input_size() ? call.input(index) : "";
    }
    for (int index = 0; index < std::min(function.output_size(), call.output_size()); ++index) {
      if (!call.output(index).empty()) {
        names[function.output(index)] = call.output(index);
      }
    }
    const auto arguments = collect_attributes(call, function);
    byte_budget_ -= static_cast<int64_t>(function.ByteSizeLong());
    for (onnx::NodeProto node : function.node()) {
      node.set_name(prefix + (node.name().empty() ? node.op_type() : node.name()));
      for (auto* list : {node.mutable_input(), node.mutable_output()}) {
        for (std::string& name : *list) {
          name = names.try_emplace(name, fmt::format("{}{}", prefix, name)).first->second;
          byte_budget_ -= std::ssize(name);
          TWINFER_RETURN_IF_ERROR(check_size());
        }
      }
      for (const onnx::AttributeProto& attribute : std::exchange(*node.mutable_attribute(), {})) {
        if (attribute.ref_attr_name().empty()) {
          *node.add_attribute() = attribute;
        } else if (const auto argument = arguments.find(attribute.ref_attr_name()); argument != arguments.end()) {
          (*node.add_attribute() = argument->second).set_name(attribute.name());
          byte_budget_ -= static_cast<int64_t>(argument->second.ByteSizeLong());
        }
        TWINFER_RETURN_IF_ERROR(check_size());
      }
      byte_budget_ -= std::ssize(node.name());
      TWINFER_RETURN_IF_ERROR(check_size());
      TWINFER_RETURN_IF_ERROR(append_node(std::move(node), depth + 1));
    }
    return {};
  }

  Status check_size() const {
    return byte_budget_ >= 0 && nodes_.size() <= kMaxOnnxNodeCount && call_count_ <= kMaxOnnxNodeCount
               ? Status()
               : make_model_error(
                     "the local functions expand to more than {} nodes or calls, or to far more bytes than they have",
                     kMaxOnnxNodeCount);
  }

  std::map<std::pair<std::string, std::string>, const onnx::FunctionProto*> functions_;  // By domain and name.
  NodeList nodes_;
  int call_count_ = 0;
  int64_t byte_budget_ = kFreeCopyByteCount;
};

}  // namespace

Status inline_local_functions(onnx::ModelProto& model) {
  Inliner inliner;
  for (const onnx::FunctionProto& function : model.functions()) {
    TWINFER_RETURN_IF_ERROR(inliner.add_function(function));
  }
  for (onnx::NodeProto& node : *model.mutable_graph()->mutable_node()) {
    TWINFER_RETURN_IF_ERROR(inliner.append_node(std::move(node), 0));
  }
  model.mutable_graph()->mutable_node()->Swap(&inliner.get_nodes());
  return {};
}

}  // namespace twinfer::compiler
