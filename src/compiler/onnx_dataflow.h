// What the names of an ONNX graph depend on, which is known also after a node has failed to import.
#pragma once

#include <map>
#include <set>

#include "compiler/onnx_node.h"

namespace twinfer::compiler {

// Classifies the computed tensors by the operator types alone. The client computes a Softmax or Sigmoid only if it can
// also compute everything after it. Otherwise the servers do.
class TensorClassifier {
 public:
  explicit TensorClassifier(const onnx::GraphProto& graph);

  // Whether `name` depends on the image's values.
  bool is_computed(const std::string& name) const { return tensors_.contains(name); }
  // Whether `name` is computed from the results of activations, without a layer and without other computed tensors.
  bool is_probability(const std::string& name) const { return is_computed(name) && tensors_.at(name).is_probability; }
  // Whether the servers compute `name`.
  bool is_shared(const std::string& name) const { return is_computed(name) && tensors_.at(name).logit_names.empty(); }
  bool has_shared_input(const onnx::NodeProto& proto) const;

 private:
  struct Tensor {
    bool is_probability = false;
    std::set<std::string> logit_names;  // The inputs of the client's activations that it depends on.
  };

  void add_node(const onnx::NodeProto& proto);

  std::map<std::string, Tensor> tensors_;
  std::set<std::string> inner_logit_names_;  // The inputs of the servers' activations.
};

// Traces which constants the secret layers use, and which the client's arithmetic uses.
class ConstantTracer {
 public:
  // `value` is the output `name` of `node`.
  void add_result(const OnnxNode& node, const std::string& name, const Value& value);

  // Fails if both use a trained value. `values` has every traced name.
  Status check_public_constants(const std::map<std::string, Value>& values) const;

 private:
  // `names`, and all constants from which they are computed.
  std::set<std::string> add_sources(std::set<std::string> names) const;

  std::multimap<std::string, std::string> sources_;  // The inputs of each computed constant.
  std::set<std::string> secret_names_;
  std::set<std::string> public_names_;
};

}  // namespace twinfer::compiler
