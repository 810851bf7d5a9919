#include "compiler/output_kinds.h"

#include "compiler/value_ranges.h"

namespace twinfer::compiler {
namespace {

using model::OutputActivation;

// An ensemble's weights and a quantization's last level can exceed 1 by their rounding.
constexpr double kMaxProbabilityExcess = 0.005;

size_t count_output_elements(const Graph& graph, std::span<const GraphOutput> outputs) {
  size_t element_count = 0;
  for (const GraphOutput& output : outputs) {
    element_count += graph.nodes[output.node].shape.get_element_count();
  }
  return element_count;
}

bool is_large_image(const Graph& graph, const GraphOutput& map) {
  return graph.has_input_resolution(map) && count_output_elements(graph, graph.outputs) > model::kMaxOutputElementCount;
}

// Whether `map` is a mask if it has probabilities.
bool has_mask_size(const Graph& graph, const GraphOutput& map) {
  const bool has_upsampling = std::ranges::any_of(
      graph.nodes, [](const GraphNode& node) { return node.row_map.step > 0 && node.row_map.step < 1; });
  const size_t score_count = count_output_elements(graph, graph.get_score_outputs());
  return score_count == 0 || (graph.has_input_resolution(map) && has_upsampling) || is_large_image(graph, map) ||
         score_count + graph.nodes[map.node].shape.get_element_count() > model::kMaxOutputElementCount;
}

// `declared` is the activation that --output-activation gives this map.
Status select_map_kind(const Graph& graph, GraphOutput& map, std::optional<OutputActivation> declared) {
  const bool has_scores = !graph.get_score_outputs().empty();
  if (map.activation == OutputActivation::kNone && declared.value_or(OutputActivation::kNone) != map.activation) {
    return make_own_activation_error(map);
  }
  if (map.activation == OutputActivation::kNone && !map.is_activated_by_servers && has_mask_size(graph, map) &&
      !(has_scores && declared)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "output '{}' follows an activation, but may not be a probability. For a mask, end it in its "
                      "Sigmoid or Softmax, or follow those with a Clip from 0 to 1{}",
                      map.name,
                      has_scores ? ". For a heat map, give --output-activation a value for each output, the scores' "
                                   "first, and none for this one"
                                 : "");
  }
  if (!map.activation && declared != OutputActivation::kNone) {
    map.activation = declared;
  }
  if (map.activation == OutputActivation::kSoftmax && graph.nodes[map.node].shape.channel_count == 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "output '{}' has one channel, whose softmax is always 1; give it a sigmoid", map.name);
  }
  if (!has_scores && !map.has_probabilities()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "output '{}' is a mask, and ends without a Softmax or Sigmoid. Give --output-activation sigmoid or softmax "
        "for it",
        map.name);
  }
  map.has_exclusive_classes = map.has_exclusive_classes || map.activation == OutputActivation::kSoftmax;
  map.is_mask = map.has_probabilities() && has_mask_size(graph, map);
  return {};
}

}  // namespace

void classify_outputs(Graph& graph) {
  const std::vector<std::optional<ValueRange>> ranges = find_value_ranges(graph);
  const bool has_only_maps =
      std::ranges::all_of(graph.outputs, [&](const GraphOutput& output) { return graph.is_map(output); });
  for (GraphOutput& output : graph.outputs) {
    const std::optional<ValueRange>& range = ranges[output.node];
    if (output.has_client_activation()) {
      continue;
    }
    if (!range) {
      output.activation = graph.is_map(output) ? std::nullopt : output.activation;  // A LogSoftmax gives logits.
      continue;
    }
    const auto& [minima, maxima] = range->intervals;
    const bool is_non_negative = minima.minCoeff() >= -kMaxProbabilityExcess;
    const bool is_unit_interval = is_non_negative && maxima.maxCoeff() <= 1 + kMaxProbabilityExcess;
    output.is_activated_by_servers = is_unit_interval && (range->follows_function || has_only_maps);
    output.has_exclusive_classes = range->class_sign > 0 && minima.size() > 1;
    // With a Sigmoid, every cell of such a map would belong to its mask.
    if (output.is_activated_by_servers ||
        (graph.is_map(output) && (is_unit_interval || (is_non_negative && range->follows_function)))) {
      output.activation = OutputActivation::kNone;
    }
  }
}

Status select_masks(Graph& graph, std::span<const OutputActivation> declared) {
  const size_t score_output_count = graph.get_score_outputs().size();
  const auto maps = std::span(graph.outputs).subspan(score_output_count);
  const bool has_logit_maps = std::ranges::any_of(maps, [](const GraphOutput& map) { return !map.activation; });
  for (size_t index = score_output_count; index < graph.outputs.size(); ++index) {
    GraphOutput& map = graph.outputs[index];
    std::optional<OutputActivation> activation;
    if (declared.size() == graph.outputs.size()) {
      activation = declared[index];
    } else if (declared.size() == 1 && score_output_count == 0 && (!map.activation || !has_logit_maps)) {
      activation = declared[0];
    } else if (declared.size() == 1 && declared[0] != OutputActivation::kNone && !map.activation &&
               is_large_image(graph, map)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "output '{}' may be a heat map or a mask's logits. Give --output-activation a value for each "
                        "output, the scores' first: none for a heat map, and sigmoid or softmax for a mask",
                        map.name);
    }
    TWINFER_RETURN_IF_ERROR(select_map_kind(graph, map, activation));
  }
  std::stable_partition(maps.begin(), maps.end(), [](const GraphOutput& map) { return !map.is_mask; });
  return {};
}

Error make_own_activation_error(const GraphOutput& output) {
  return make_error(ErrorCode::kInvalidArgument,
                    "output '{}' ends in its own Softmax or Sigmoid, which differs from --output-activation{}",
                    output.name,
                    output.has_client_activation()
                        ? ""
                        : ". The servers apply that activation, so omit the flag, or give this output none");
}

}  // namespace twinfer::compiler
