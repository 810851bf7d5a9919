// Finds the ONNX nodes that together apply one function to each element of one tensor, however an exporter spells it
// (journal/smooth-activations.md).
#pragma once

#include <map>

#include "compiler/onnx_node.h"

namespace twinfer::compiler {

// The operators that only a table can apply to shares, such as Erf.
std::vector<std::string> list_table_operators();

// The function of `node`, a table operator or an activation with attributes.
std::optional<ScalarFunction> find_unary_function(const OnnxNode& node);

class FunctionTracker {
 public:
  // An ONNX tensor that is a function of the tensor `argument`.
  struct Expression {
    std::string argument;  // Never deferred.
    ScalarFunction function;
    size_t step_count = 1;
    // Whether it needs a table. Its node is then imported only once another kind of node reads it.
    bool is_deferred = false;
    // Functions of `argument` whose zeros are the kinks and transitions of the steps.
    std::vector<ScalarFunction> switches;
    // Of the Transposes among the steps, which tf2onnx leaves there. Empty if they cancel.
    Dimensions permutation;
  };

  // Records the result of `node` if it is an expression, and returns whether it is deferred. Each of the node's
  // `inputs` is a constant, or null for a tensor on shares. A Transpose must have a valid `perm`.
  bool add_node(const OnnxNode& node);

  // Whether an expression may have the element-wise operator `type` of get_scalar_operations().
  static bool can_defer(const std::string& type);

  const Expression* find_deferred(const std::string& name) const;

 private:
  // `name` and the tensors of which it is a function, the nearest first. None is deferred.
  std::vector<std::string> list_arguments(std::string name) const;
  // Requires one of list_arguments(name).
  Expression compose_steps(std::string name, const std::string& argument) const;

  std::map<std::string, Expression> expressions_;
};

}  // namespace twinfer::compiler
