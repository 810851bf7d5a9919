#include "compiler/onnx_dataflow.h"

#include <algorithm>

#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

// Each pass finds the activations that are combined with those of the previous one. Later ones fail to import.
constexpr int kMaxClassificationPassCount = 8;
// More logits than this make the servers compute their activations.
constexpr size_t kMaxJoinedLogitCount = 256;

bool is_client_operator(const onnx::NodeProto& proto) {
  static const std::set<std::string> kTypes = {"Cast",    "CastLike", "Clip",     "Concat",   "Dropout",   "Expand",
                                               "Flatten", "Gather",   "GatherND", "Identity", "Relu",      "Reshape",
                                               "Slice",   "Split",    "Squeeze",  "Tile",     "Transpose", "Unsqueeze"};
  if (proto.op_type() == "Resize" || proto.op_type() == "Upsample") {
    const auto mode = std::ranges::find(proto.attribute(), "mode", &onnx::AttributeProto::name);
    return mode == proto.attribute().end() || mode->s() == "nearest";
  }
  return kTypes.contains(proto.op_type()) || get_scalar_operations().contains(proto.op_type());
}

}  // namespace

TensorClassifier::TensorClassifier(const onnx::GraphProto& graph) {
  for (int pass = 0; pass < kMaxClassificationPassCount; ++pass) {
    const size_t inner_count = inner_logit_names_.size();
    tensors_.clear();
    for (const auto& input : graph.input()) {
      tensors_[input.name()] = {};
    }
    for (const auto& tensor : graph.initializer()) {
      tensors_.erase(tensor.name());
    }
    for (const auto& node : graph.node()) {
      add_node(node);
    }
    if (inner_logit_names_.size() == inner_count) {
      break;
    }
  }
}

void TensorClassifier::add_node(const onnx::NodeProto& proto) {
  const std::string& type = proto.op_type();
  Tensor result{.is_probability = type != "Conv" && type != "ConvTranspose" && type != "Gemm" && type != "MatMul"};
  const Tensor* first_input = nullptr;
  bool is_on_shares = !is_client_operator(proto);
  // These use only the shape or the element type of an input.
  const int used_count = type == "Shape" || type == "Size" ? 0 : type == "CastLike" ? 1 : proto.input_size();
  for (int index = 0; index < std::min(used_count, proto.input_size()); ++index) {
    if (const auto input = tensors_.find(proto.input(index)); input != tensors_.end()) {
      const std::set<std::string>& logit_names = input->second.logit_names;
      first_input = first_input == nullptr ? &input->second : first_input;
      is_on_shares = is_on_shares || (type != "Concat" && logit_names != first_input->logit_names);
      result.is_probability = result.is_probability && input->second.is_probability;
      result.logit_names.insert(logit_names.begin(), logit_names.end());
    }
  }
  if (first_input == nullptr) {
    return;
  }
  if (is_on_shares || result.logit_names.size() > kMaxJoinedLogitCount) {
    inner_logit_names_.merge(std::exchange(result.logit_names, {}));
  }
  if (type == "Sigmoid" || type.ends_with("Softmax")) {
    result.is_probability = type != "LogSoftmax";  // That gives logits.
    if (!inner_logit_names_.contains(proto.input(0))) {
      result.logit_names = {proto.input(0)};
    }
  }
  for (const std::string& name : proto.output()) {
    if (!name.empty()) {
      tensors_[name] = result;
    }
  }
}

bool TensorClassifier::has_shared_input(const onnx::NodeProto& proto) const {
  return std::ranges::any_of(proto.input(), [&](const auto& name) { return is_shared(name); });
}

void ConstantTracer::add_result(const OnnxNode& node, const std::string& name, const Value& value) {
  const auto* tensor = std::get_if<TensorValue>(&value);
  const std::string& type = node.proto.op_type();
  // These use only the shape or the element type of an input.
  const int used_count = type == "Shape" || type == "Size" ? 0 : type == "CastLike" ? 1 : node.proto.input_size();
  for (int index = 0; index < used_count; ++index) {
    if (!node.is_constant(index)) {
      continue;
    }
    if (tensor == nullptr) {
      sources_.emplace(name, node.proto.input(index));
    } else {
      (tensor->activation ? public_names_ : secret_names_).insert(node.proto.input(index));
    }
  }
}

std::set<std::string> ConstantTracer::add_sources(std::set<std::string> names) const {
  std::vector<std::string> pending_names(names.begin(), names.end());
  while (!pending_names.empty()) {
    const auto [begin, end] = sources_.equal_range(pending_names.back());
    pending_names.pop_back();
    for (auto entry = begin; entry != end; ++entry) {
      if (names.insert(entry->second).second) {
        pending_names.push_back(entry->second);
      }
    }
  }
  return names;
}

// Exporters merge equal constants, so both sides may share a literal such as 0.5 or 255, which is no trained value.
Status ConstantTracer::check_public_constants(const std::map<std::string, Value>& values) const {
  const std::set<std::string> secret_names = add_sources(secret_names_);
  const auto is_literal = [](double element) { return std::rint(element * 256) == element * 256; };
  for (const std::string& name : add_sources(public_names_)) {
    if (secret_names.contains(name) &&
        !std::ranges::all_of(std::get<ConstantValue>(values.at(name)).elements, is_literal)) {
      return make_model_error(
          "'{}' is a parameter of the network, and is also used after the final Softmax or Sigmoid. The client "
          "computes that arithmetic, and would learn the parameter; use it only before the activation",
          name);
    }
  }
  return {};
}

}  // namespace twinfer::compiler
