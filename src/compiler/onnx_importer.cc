#include "compiler/onnx_importer.h"

#include <fmt/format.h>

#include <limits>
#include <set>

#include "base/file.h"
#include "compiler/function_decomposition.h"
#include "compiler/inverse_deviation_pattern.h"
#include "compiler/onnx_dataflow.h"
#include "compiler/onnx_functions.h"
#include "compiler/onnx_inlining.h"
#include "compiler/onnx_input.h"
#include "compiler/onnx_masks.h"
#include "compiler/onnx_normalization_patterns.h"
#include "compiler/onnx_operators.h"
#include "compiler/onnx_standardization.h"
#include "compiler/output_kinds.h"
#include "compiler/score_analysis.h"
#include "compiler/transposition.h"

namespace twinfer::compiler {
namespace {

constexpr int64_t kMinOpset = 7;
// A later opset may change an operator. Compare their schemas before raising this.
constexpr int64_t kMaxOpset = 29;
// A flattened image becomes scores through a square matrix.
constexpr size_t kMaxZoneScoreCount = 1024;
constexpr size_t kMaxListedProblemCount = 200;
// Computed constants and weights may have this many elements per stored element, plus a fixed number. That keeps the
// memory proportional to the model's files.
constexpr int64_t kElementsPerStoredElement = 6;
constexpr int64_t kFreeElementCount = 1 << 24;

Status validate_sizes(const onnx::GraphProto& proto) {
  if (proto.node_size() > kMaxOnnxNodeCount) {
    return make_model_error("the graph has {} nodes, above the limit of {}", proto.node_size(), kMaxOnnxNodeCount);
  }
  int64_t total_count = 0;
  for (const auto& tensor : proto.initializer()) {
    const Result<int64_t> count = count_elements({tensor.dims().begin(), tensor.dims().end()});
    if (!count.is_ok()) {
      return add_context(count.get_error(), fmt::format("initializer '{}'", tensor.name()));
    }
    total_count += *count;
  }
  if (total_count > kMaxElementCount) {
    return make_model_error("the model has {} weights, above the limit of {}", total_count, kMaxElementCount);
  }
  return {};
}

Error make_unsupported_operator_error(const std::string& type) {
  if (type.starts_with("QLinear") || type.ends_with("Integer") || type == "DynamicQuantizeLinear" || type == "QGemm") {
    return make_model_error("integer operators are not supported; compile the model from before its quantization");
  }
  if (type == "NonZero") {
    return make_masked_assignment_error();
  }
  if (type == "ArgMax" || type == "TopK") {
    return make_model_error("the client would receive the logits that this operator withholds; output the scores");
  }
  return make_model_error("the operator is not supported; remove it or replace it with supported operators");
}

bool contains_nan(const Value& value) {
  const auto* constant = std::get_if<ConstantValue>(&value);
  return constant != nullptr && std::ranges::any_of(constant->elements, [](double item) { return std::isnan(item); });
}

// NaN marks a class without an operating point, so it may reach the arithmetic on scores, and no layer or index.
bool accepts_nan(const OnnxNode& node, int input_index) {
  const std::string& type = node.proto.op_type();
  if (get_scalar_operations().contains(type)) {
    return !needs_shares(node);
  }
  return input_index == 0 &&
         (type == "Expand" || type == "Identity" || type == "Reshape" || type == "Shape" || type == "Unsqueeze");
}

void exchange_axes(Axes& axes) {
  for (Axis& axis : axes) {
    const bool is_row = axis.get_whole_kind() == AxisKind::kRow;
    if (axis.is_position()) {
      axis.kind = axis.is_part() ? (is_row ? AxisKind::kColumnPart : AxisKind::kRowPart)
                                 : (is_row ? AxisKind::kColumn : AxisKind::kRow);
    }
  }
}

class Importer {
 public:
  Importer(const onnx::GraphProto& proto, int64_t opset, std::filesystem::path model_directory, InputSize input_size,
           ChannelAxis channels)
      : opset_(opset),
        model_directory_(std::move(model_directory)),
        input_size_(input_size),
        channels_(channels),
        classifier_(proto) {
    importers_.emplace("Attention", import_attention);
    importers_.merge(list_constant_importers());
    importers_.merge(list_normalization_importers());
    importers_.merge(list_resampling_importers());
    importers_.merge(list_quantization_importers());
    importers_.merge(list_selection_importers());
    importers_.merge(list_shape_importers());
    importers_.merge(list_window_importers());
  }

  Result<Graph> import_graph(const onnx::GraphProto& proto) {
    for (const auto& tensor : proto.initializer()) {
      initializers_[tensor.name()] = &tensor;
    }
    for (const auto& input : proto.input()) {
      if (!initializers_.contains(input.name())) {
        TWINFER_ASSIGN_OR_RETURN(values_[input.name()], import_input(input, input_size_, channels_, graph_));
      }
    }
    TWINFER_RETURN_IF_ERROR(import_nodes(proto));
    for (const auto& output : proto.output()) {
      TWINFER_RETURN_IF_ERROR(import_output(output.name()));
    }
    TWINFER_RETURN_IF_ERROR(tracer_.check_public_constants(values_));
    if (graph_.outputs.empty() || graph_.outputs.size() > model::kMaxOutputCount) {
      return make_model_error("the graph has {} outputs, expected 1 to {}", graph_.outputs.size(),
                              model::kMaxOutputCount);
    }
    if (is_transposed_) {
      transpose_graph(graph_);
    }
    classify_outputs(graph_);
    return std::move(graph_);
  }

  size_t get_value_count() const { return values_.size(); }

 private:
  Status import_nodes(const onnx::GraphProto& proto) {
    for (const auto& node : proto.node()) {
      if (node.op_type() != "ReduceMean" && node.op_type() != "ReduceSum") {
        unreduced_names_.insert(node.input().begin(), node.input().end());
      }
    }
    for (const auto& output : proto.output()) {
      unreduced_names_.insert(output.name());
    }
    std::vector<std::string> problems;
    for (int index = 0; index < proto.node_size(); ++index) {
      const auto& node = proto.node(index);
      const std::string name = node.name().empty() ? fmt::format("node_{}", index) : node.name();
      if (const Status status = import_node(node, name); !status.is_ok()) {
        problems.push_back(fmt::format("  {} ({}): {}", name, node.op_type(), status.get_error().message));
        failed_names_.insert(node.output().begin(), node.output().end());
      }
    }
    if (problems.empty()) {
      return {};
    }
    std::vector<std::string> operators;
    std::vector<std::string> scalar_operators;
    for (const auto& [name, importer] : importers_) {
      if (name != kDivisionByNormType && name != kStandardizationType) {
        operators.push_back(name);
      }
    }
    for (const auto& [name, operation] : get_scalar_operations()) {
      scalar_operators.push_back(name);
    }
    const auto listed = std::span(problems).first(std::min(problems.size(), kMaxListedProblemCount));
    return make_model_error(
        "{} node(s) cannot be compiled:\n{}{}\nSupported operators: {}\nOn constants and scores: {}", problems.size(),
        fmt::join(listed, "\n"), listed.size() < problems.size() ? "\n  ..." : "", fmt::join(operators, ", "),
        fmt::join(scalar_operators, ", "));
  }

  // Decodes an initializer, or imports a deferred node, at its first use.
  Result<const Value*> find_value(const std::string& name) {
    if (const auto value = values_.find(name); value != values_.end()) {
      return &value->second;
    }
    if (const auto deferred = deferred_nodes_.extract(name)) {
      const auto& [proto, node_name] = deferred.mapped();
      if (const Status status = import_deferred_node(*proto, node_name); !status.is_ok()) {
        failed_names_.insert(name);
        return add_context(status.get_error(), fmt::format("{} ({})", node_name, proto->op_type()));
      }
      return find_value(name);
    }
    const auto initializer = initializers_.find(name);
    if (initializer == initializers_.end()) {
      return make_model_error("'{}' is not the input, an initializer or a supported output of an earlier node", name);
    }
    Result<ConstantValue> constant = decode_tensor(*initializer->second, model_directory_);
    if (!constant.is_ok()) {
      failed_names_.insert(name);
      return add_context(constant.get_error(), fmt::format("tensor '{}'", name));
    }
    element_budget_ += kElementsPerStoredElement * std::ssize(constant->elements);
    return store_value(name, std::move(*constant));
  }

  const Value* store_value(const std::string& name, Value value) {
    if (contains_nan(value)) {
      nan_names_.insert(name);
    }
    return &(values_[name] = std::move(value));
  }

  Status import_node(const onnx::NodeProto& proto, const std::string& name) {
    const std::string& type = proto.op_type();
    const bool is_scalar = get_scalar_operations().contains(type);
    if (!is_default_domain(proto.domain()) || (!is_scalar && !importers_.contains(type))) {
      return make_unsupported_operator_error(type);
    }
    if (proto.output().empty()) {
      return make_model_error("the node has no output");
    }
    const auto has_failed = [&](const std::string& input) { return !input.empty() && failed_names_.contains(input); };
    if (element_budget_ < 0 || std::ranges::any_of(proto.input(), has_failed)) {
      // The cause is already reported, but an operator that shares never have is a problem of its own.
      failed_names_.insert(proto.output().begin(), proto.output().end());
      return FunctionTracker::can_defer(type) ? Status() : check_shared_inputs(proto);
    }
    if (track_function(proto, name)) {
      deferred_nodes_[proto.output(0)] = {&proto, name};
      return {};
    }
    return apply_importer(proto, name);
  }

  bool is_defined(const std::string& name) const { return values_.contains(name) || deferred_nodes_.contains(name); }

  // Returns whether the node is deferred. See FunctionTracker.
  bool track_function(const onnx::NodeProto& proto, const std::string& name) {
    if (!classifier_.is_shared(proto.output(0)) || is_defined(proto.output(0))) {
      return false;
    }
    OnnxNode node{proto, name, opset_, model_directory_};
    size_t constant_rank = 0;
    std::optional<size_t> tensor_rank;
    for (const std::string& input_name : proto.input()) {
      node.inputs.push_back(nullptr);
      if (classifier_.is_shared(input_name) && is_defined(input_name)) {
        const FunctionTracker::Expression* deferred = function_tracker_.find_deferred(input_name);
        const auto* tensor =
            std::get_if<TensorValue>(&values_.at(deferred != nullptr ? deferred->argument : input_name));
        if (tensor == nullptr || tensor->activation || tensor->is_integer || tensor->attention) {
          return false;
        }
        tensor_rank = tensor->dimensions.size();
      } else if (!input_name.empty()) {
        const Value* value = find_scalar(input_name);
        if (value == nullptr) {
          return false;
        }
        constant_rank = std::max(constant_rank, std::get<ConstantValue>(*value).dimensions.size());
        node.inputs.back() = value;
      }
    }
    if (tensor_rank && proto.op_type() == "Transpose" &&
        !std::ranges::is_permutation(node.get_integers("perm", {}), create_sequence(0, int64_t(*tensor_rank)))) {
      return false;
    }
    return tensor_rank && constant_rank <= *tensor_rank && function_tracker_.add_node(node);
  }

  // A constant with one element that is a number, or null. Leaves any error to the node's importer.
  const Value* find_scalar(const std::string& name) {
    if (const auto initializer = initializers_.find(name);
        initializer != initializers_.end() && !values_.contains(name)) {
      const auto& dimensions = initializer->second->dims();
      if (std::ranges::count(dimensions, 1) < dimensions.size() || !find_value(name).is_ok()) {
        return nullptr;
      }
    }
    const auto value = values_.find(name);
    const auto* constant = value == values_.end() ? nullptr : std::get_if<ConstantValue>(&value->second);
    return constant != nullptr && constant->elements.size() == 1 && !nan_names_.contains(name) ? &value->second
                                                                                               : nullptr;
  }

  // As one function if a table can hold it, and otherwise by its own importer.
  Status import_deferred_node(const onnx::NodeProto& proto, const std::string& name) {
    const FunctionTracker::Expression& expression = *function_tracker_.find_deferred(proto.output(0));
    Result<TensorValue> argument = std::get<TensorValue>(values_.at(expression.argument));
    if (!expression.permutation.empty()) {
      argument = permute_dimensions(*argument, expression.permutation);
    }
    // A Transpose shares its input's table, and only its importer exchanges the rows and columns.
    if (proto.op_type() == "Transpose" || !argument.is_ok() ||
        (!expression.permutation.empty() && is_transposed_image(*argument))) {
      return apply_importer(proto, name);
    }
    const size_t first_new_node = graph_.nodes.size();
    std::optional<NodeIndex> result = add_inverse_deviation(graph_, name, argument->node, expression.function);
    if (!result) {
      result = add_scalar_function(graph_, name, argument->node, expression.function, expression.switches);
    }
    if (!result) {
      return apply_importer(proto, name);
    }
    return account_result(proto, *store_value(proto.output(0), argument->replace_node(*result)),
                          std::span(graph_.nodes).subspan(first_new_node));
  }

  Status check_shared_inputs(const onnx::NodeProto& proto) const {
    if (!classifier_.has_shared_input(proto) || importers_.contains(proto.op_type())) {
      return {};
    }
    return make_model_error("the operator is supported only on constants, and after the final Softmax or Sigmoid{}",
                            FunctionTracker::can_defer(proto.op_type())
                                ? ", or within a continuous activation that is linear for large inputs"
                                : "");
  }

  Status apply_importer(const onnx::NodeProto& proto, const std::string& name) {
    const std::string& type = proto.op_type();
    const bool is_scalar = get_scalar_operations().contains(type);
    TWINFER_RETURN_IF_ERROR(check_shared_inputs(proto));
    OnnxNode node{proto, name, opset_, model_directory_};
    node.is_on_shares = classifier_.is_shared(proto.output(0));
    node.is_only_reduced = !unreduced_names_.contains(proto.output(0));
    for (const auto& input_name : proto.input()) {
      node.inputs.push_back(nullptr);
      if (!input_name.empty()) {
        TWINFER_ASSIGN_OR_RETURN(node.inputs.back(), find_value(input_name));
      }
    }
    for (int index = 0; index < proto.input_size(); ++index) {
      if (nan_names_.contains(proto.input(index)) && !accepts_nan(node, index)) {
        return make_model_error("input '{}' contains NaN", proto.input(index));
      }
    }
    if (is_attention_step(node)) {
      return import_outputs(node, import_attention_step);
    }
    if (node.is_constant(0) && is_constant_reduction(type)) {
      return import_outputs(node, import_constant_reduction);
    }
    const bool is_on_shares = !is_scalar || (needs_shares(node) && importers_.contains(type));
    return import_outputs(node, is_on_shares ? importers_.at(type) : import_scalar_operator);
  }

  Status import_outputs(OnnxNode& node, OperatorImporter importer) {
    const int output_count = node.proto.op_type() == "Split" ? node.proto.output_size() : 1;
    for (; node.output_index < output_count; ++node.output_index) {
      const std::string& name = node.proto.output(node.output_index);
      if (is_defined(name)) {
        return make_model_error("its output '{}' is already defined", name);
      }
      node.max_element_count = element_budget_;
      const size_t first_new_node = graph_.nodes.size();
      TWINFER_ASSIGN_OR_RETURN(Value value, importer(node, graph_));
      TWINFER_RETURN_IF_ERROR(account_result(node.proto, value, std::span(graph_.nodes).subspan(first_new_node)));
      tracer_.add_result(node, name, value);
      if (is_transposed_image(*store_value(name, std::move(value)))) {
        TWINFER_RETURN_IF_ERROR(exchange_rows_and_columns());
      }
    }
    return {};
  }

  // Whether `value` is [batch, channels, columns, rows].
  bool is_transposed_image(const Value& value) const {
    const auto* tensor = std::get_if<TensorValue>(&value);
    if (tensor == nullptr || tensor->attention || !contains_axis(tensor->order, AxisKind::kRow) ||
        !contains_axis(tensor->order, AxisKind::kColumn)) {
      return false;
    }
    TensorValue transposed = create_image_view(graph_, tensor->node, tensor->get_batch_size());
    std::swap(transposed.dimensions[2], transposed.dimensions[3]);
    std::iter_swap(transposed.order.end() - 2, transposed.order.end() - 1);
    return tensor->dimensions == transposed.dimensions && tensor->order == transposed.order;
  }

  // Convolutions and pools read rows before columns. So after a Transpose of the two, the import continues on the
  // transposed graph, in which every ONNX tensor keeps its elements.
  Status exchange_rows_and_columns() {
    transpose_graph(graph_);
    is_transposed_ = !is_transposed_;
    for (const GraphNode& node : graph_.nodes) {
      element_budget_ -= 1 + node.weights.size() + node.bias.size();
    }
    element_budget_ -= std::ssize(values_);
    for (auto& [name, value] : values_) {
      if (auto* tensor = std::get_if<TensorValue>(&value)) {
        exchange_axes(tensor->order);
        if (tensor->attention) {
          exchange_axes(tensor->attention->key_positions);
          std::ranges::for_each(tensor->attention->query_groups, exchange_axes);
        }
      }
    }
    return element_budget_ >= 0 ? Status() : make_model_error("the graph exchanges rows and columns too often");
  }

  Status account_result(const onnx::NodeProto& proto, const Value& value, std::span<const GraphNode> new_nodes) {
    bool is_finite = true;
    if (const auto* constant = std::get_if<ConstantValue>(&value)) {
      element_budget_ -= std::ssize(constant->elements);
      // A Constant's value is stored in the model's file, unless it is external.
      element_budget_ += kElementsPerStoredElement * static_cast<int64_t>(proto.ByteSizeLong() / sizeof(float));
    }
    if (const auto* tensor = std::get_if<TensorValue>(&value)) {
      if (tensor->attention && tensor->attention->bias.use_count() == 1) {
        element_budget_ -= std::ssize(*tensor->attention->bias);
      }
      for (const model::ScoreFunction& function : tensor->score_functions) {
        element_budget_ -= static_cast<int64_t>(function.size() * sizeof(model::ScoreStep) / sizeof(double));
      }
    }
    for (const GraphNode& node : new_nodes) {
      element_budget_ -= node.weights.size() + node.bias.size() + std::ssize(node.row_map.samples) +
                         std::ssize(node.column_map.samples) + (node.function ? ActivationFunction::kSegmentCount : 0);
      is_finite = is_finite && node.weights.allFinite() && node.bias.allFinite();
      TWINFER_RETURN_IF_ERROR(model::validate_shape(node.shape));
    }
    if (element_budget_ < 0) {
      return make_model_error("the computed constants are far larger than the stored weights");
    }
    return is_finite ? Status() : make_model_error("its constants give NaN or infinity");
  }

  Status import_output(const std::string& name) {
    if (deferred_nodes_.contains(name)) {
      TWINFER_RETURN_IF_ERROR(find_value(name));
    }
    const auto value = values_.find(name);
    const auto* tensor = value == values_.end() ? nullptr : std::get_if<TensorValue>(&value->second);
    if (tensor == nullptr) {
      return make_model_error("output '{}' must be computed from the image, by the first output of each node", name);
    }
    if (tensor->attention || std::ranges::any_of(tensor->order, &Axis::is_part)) {
      return make_model_error(
          "output '{}' has the weights of an attention, or rows, columns or channels that a Transpose has split", name);
    }
    GraphOutput output{shorten_name(name), tensor->node, tensor->activation, tensor->score_functions};
    output.has_moved_first_class = tensor->has_moved_first_class;
    output.has_several_axes = std::ranges::count_if(tensor->dimensions, [](int64_t size) { return size > 1; }) >
                              (tensor->get_batch_size() > 1 ? 2 : 1);
    if (const Status status = prepare_score_functions(graph_, output); !status.is_ok()) {
      return add_context(status.get_error(), fmt::format("output '{}'", name));
    }
    if (graph_.is_map(output) && !output.score_functions.empty()) {
      return make_model_error("output '{}' is an image, so it may have no arithmetic after its activation", name);
    }
    if (const ring::Shape& shape = graph_.nodes[output.node].shape;
        graph_.is_map(output) && tensor->dimensions.size() <= 2 && shape.get_element_count() <= kMaxZoneScoreCount &&
        std::cmp_equal(tensor->dimensions.back(), shape.get_element_count())) {
      output.flattened_indices = list_element_indices(*tensor, shape);
    }
    // A result has both the logits and the scores, so a graph's pair of them is one output, at the scores' position.
    const auto same_node = std::ranges::find(graph_.outputs, output.node, &GraphOutput::node);
    if (same_node != graph_.outputs.end() && !output.activation) {
      return {};
    }
    if (same_node != graph_.outputs.end() && !same_node->activation) {
      graph_.outputs.erase(same_node);
    }
    if (!output.activation && classifier_.is_probability(name)) {
      output.activation = model::OutputActivation::kNone;  // The servers have applied it.
    }
    graph_.outputs.push_back(std::move(output));
    return {};
  }

  int64_t opset_;
  std::filesystem::path model_directory_;
  InputSize input_size_;
  ChannelAxis channels_;
  OperatorImporters importers_ = list_elementwise_importers();
  Graph graph_;
  bool is_transposed_ = false;  // Whether `graph_` takes the transpose of the ONNX input.
  std::map<std::string, const onnx::TensorProto*> initializers_;
  std::map<std::string, Value> values_;
  std::set<std::string> failed_names_;
  std::set<std::string> nan_names_;  // Of the constants that contain NaN.
  TensorClassifier classifier_;
  FunctionTracker function_tracker_;
  // By their output, with their names.
  std::map<std::string, std::pair<const onnx::NodeProto*, std::string>> deferred_nodes_;
  std::set<std::string> unreduced_names_;  // The outputs, and the inputs of nodes other than a mean or a sum.
  ConstantTracer tracer_;
  int64_t element_budget_ = kFreeElementCount;
};

Result<onnx::ModelProto> read_onnx_file(const std::filesystem::path& path) {
  TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_file(path, std::numeric_limits<int32_t>::max()));
  onnx::ModelProto proto;
  if (!proto.ParseFromString(contents) || !proto.has_graph()) {
    return make_model_error("{} is not an ONNX model, or is truncated", path.string());
  }
  return proto;
}

}  // namespace

Result<OnnxMetadata> read_onnx_metadata(const std::filesystem::path& path) {
  TWINFER_ASSIGN_OR_RETURN(const onnx::ModelProto proto, read_onnx_file(path));
  OnnxMetadata metadata;
  for (const auto& entry : proto.metadata_props()) {
    metadata.emplace(entry.key(), entry.value());
  }
  return metadata;
}

Result<Graph> import_onnx_file(const std::filesystem::path& path, InputSize input_size) {
  TWINFER_ASSIGN_OR_RETURN(onnx::ModelProto proto, read_onnx_file(path));
  const auto opset = std::ranges::find_if(proto.opset_import(), is_default_domain, &onnx::OperatorSetIdProto::domain);
  const int64_t version = opset == proto.opset_import().end() ? 0 : opset->version();
  if (version < kMinOpset || version > kMaxOpset) {
    return make_model_error("the model uses opset {}; export it with opset {} to {}", version, kMinOpset, kMaxOpset);
  }
  TWINFER_RETURN_IF_ERROR(inline_local_functions(proto));
  TWINFER_RETURN_IF_ERROR(validate_sizes(proto.graph()));
  replace_normalization_patterns(*proto.mutable_graph());
  replace_standardizations(*proto.mutable_graph());
  replace_masked_assignments(*proto.mutable_graph());
  // The layers decide a dynamic channel count. If none fits, the import that gets furthest has the real error.
  std::optional<std::pair<size_t, Error>> failure;
  for (const ChannelAxis channels : list_channel_axes(proto.graph())) {
    Importer importer(proto.graph(), version, path.parent_path(), input_size, channels);
    Result<Graph> graph = importer.import_graph(proto.graph());
    if (graph.is_ok()) {
      return graph;
    }
    if (!failure || importer.get_value_count() > failure->first) {
      failure = {importer.get_value_count(), graph.get_error()};
    }
  }
  return failure->second;
}

}  // namespace twinfer::compiler
