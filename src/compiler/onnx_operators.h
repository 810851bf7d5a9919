// One importer per supported ONNX operator.
#pragma once

#include <map>

#include "compiler/onnx_node.h"

namespace twinfer::compiler {

// Returns the node's output: a constant, a view of an input, or a node that it has added to the graph.
using OperatorImporter = Result<Value> (*)(const OnnxNode&, Graph&);

// By operator type, for the default ONNX domain.
using OperatorImporters = std::map<std::string, OperatorImporter>;

inline bool is_default_domain(const std::string& domain) { return domain.empty() || domain == "ai.onnx"; }

OperatorImporters list_constant_importers();
OperatorImporters list_elementwise_importers();
OperatorImporters list_normalization_importers();
OperatorImporters list_quantization_importers();
OperatorImporters list_resampling_importers();
OperatorImporters list_selection_importers();
OperatorImporters list_shape_importers();
OperatorImporters list_window_importers();

// A sum, product, mean, maximum or Euclidean norm of a constant.
bool is_constant_reduction(const std::string& type);
Result<Value> import_constant_reduction(const OnnxNode& node, Graph& graph);
// LayerNormalization or BatchNormalization of a constant. That is how PyTorch standardizes weights.
Result<Value> standardize_constant(const OnnxNode& node);
// Evaluates `importer` for a node whose input 0 is a constant image.
Result<Value> evaluate_on_constant_image(const OnnxNode& node, OperatorImporter importer);
Error make_masked_assignment_error();

// If `input` is an average pool of a zero-padded image, and `divisors` has each window's fraction of taps inside that
// image, adds their quotient: the pool that counts no padding. Keras spells its `same` padding like this.
std::optional<NodeIndex> add_unpadded_mean(Graph& graph, NodeIndex input, const Matrix& divisors);

// Output i along `axis`, which holds the rows or the columns, is the input at `offset + i * stride`. A fractional
// offset interpolates linearly.
Result<TensorValue> sample_axis(const OnnxNode& node, Graph& graph, const TensorValue& tensor, size_t axis,
                                double offset, int64_t stride, int64_t count);
// Applies each of `maps` along its axis, which holds the rows or the columns.
Result<TensorValue> resample_axes(const OnnxNode& node, Graph& graph, const TensorValue& tensor,
                                  const std::map<size_t, AxisMap>& maps);

// If a dimension of `tensor` holds the channels of a patch of positions, makes them the channels of one position.
Result<Value> merge_patches(const OnnxNode& node, Graph& graph, const TensorValue& tensor);
// The result of a Concat of the two parts of one tensor in reverse order, as in torch.roll. Otherwise nothing.
std::optional<TensorValue> roll_positions(const OnnxNode& node, Graph& graph, size_t axis);

// Repeats the channels, rows and columns of which `input` has one and `shape` several.
Result<NodeIndex> broadcast_node(const OnnxNode& node, Graph& graph, NodeIndex input, const ring::Shape& shape);

// Whether the node is a MatMul with a computed second input, or reads the result of one that is not yet an attention.
bool is_attention_step(const OnnxNode& node);
Result<Value> import_attention_step(const OnnxNode& node, Graph& graph);
// The operator Attention of opset 23.
Result<Value> import_attention(const OnnxNode& node, Graph& graph);
// A Concat of computed tensors and constants, such as class tokens, along `axis`, which holds the positions. The result
// has `total_count` tokens.
Result<Value> add_constant_tokens(const OnnxNode& node, Graph& graph, size_t axis, int64_t total_count);

// The softmax of the channels, or its logarithm, on shares.
Result<NodeIndex> add_softmax(const OnnxNode& node, Graph& graph, NodeIndex input, bool is_logarithm);

// Broadcasts `value` with `other_dimensions`.
Result<Value> expand_value(const OnnxNode& node, Graph& graph, Value value, const Dimensions& other_dimensions);

// The operators that import_scalar_operator() handles, unless needs_shares().
const std::map<std::string, model::ScalarOperation>& get_scalar_operations();
// Whether an input is neither a constant nor the result of a Softmax or Sigmoid.
bool needs_shares(const OnnxNode& node);
Result<Value> import_scalar_operator(const OnnxNode& node, Graph& graph);
// Each of the operation's `operands` is a constant, or the result of a Softmax or Sigmoid.
Result<Value> apply_scalar_operation(const OnnxNode& node, const Graph& graph, model::ScalarOperation operation,
                                     std::span<const Value* const> operands);

}  // namespace twinfer::compiler
