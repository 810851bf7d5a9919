#include "model/evaluator.h"

#include "model/manifest.h"
#include "model/operations/common.h"

namespace twinfer::model {
namespace {

template <ring::RingWord Word>
SecretArray<Word> load_words(const RingArray& low_words, const RingArray& high_words) {
  SecretArray<Word> words(low_words.size());
  for (size_t index = 0; index < words.size(); ++index) {
    words[index] = static_cast<Word>(join_words(low_words, high_words, index));
  }
  return words;
}

RingArray keep_low_words(RingArray words) { return words; }

RingArray keep_low_words(const ring::WideRingArray& words) {
  RingArray low_words(words.size());
  std::ranges::copy(words, low_words.begin());
  return low_words;
}

template <ring::RingWord Word>
Status evaluate_checked_node(const EvaluationContext<Word>& context) {
  if (const std::optional<Interval> range = get_declared_range(context.node.operation)) {
    TWINFER_RETURN_IF_ERROR(check_range(context.get_input_values(), *range));
  }
  // Clang 14 crashes on an implicit conversion to this variant.
  const AnyEvaluationContext any_context(std::in_place_type<EvaluationContext<Word>>, context);
  return visit_definition(context.node.operation, [&](const auto& definition, const auto& operation) {
    return definition.evaluate_node(operation, any_context);
  });
}

template <ring::RingWord Word>
Interval find_hull(std::span<const Word> words) {
  Interval hull{INT64_MAX, INT64_MIN};
  for (const Word word : words) {
    const int64_t value = static_cast<std::make_signed_t<Word>>(word);
    hull = join_intervals(hull, {value, value});
  }
  return hull;
}

// For each node, whether an output depends on it. The servers evaluate no other node.
std::vector<bool> find_used_nodes(const Program& program) {
  std::vector<bool> is_used(program.nodes.size());
  for (const Output& output : program.outputs) {
    is_used[output.tensor] = true;
  }
  for (size_t index = is_used.size(); index-- > 0;) {
    for (const TensorIndex input : program.nodes[index].inputs) {
      is_used[input] = is_used[input] || is_used[index];
    }
  }
  return is_used;
}

}  // namespace

template <ring::RingWord Word>
void Evaluator::prepare_nodes(const Parameters& parameters) {
  std::vector<PreparedNode<Word>> nodes(parameters.size());
  for (TensorIndex index = 0; index < nodes.size(); ++index) {
    const NodeParameters& values = parameters[index];
    if (!values.weights.empty()) {
      nodes[index].convolution.emplace(get_convolution_shape(program_, index),
                                       load_words<Word>(values.weights, values.high_weights), ring::kWordBits<Word>);
    }
    nodes[index].bias = load_words<Word>(values.bias, values.high_bias);
  }
  nodes_ = std::move(nodes);
}

Result<Evaluator> Evaluator::create(const Program& program, const Parameters& parameters) {
  TWINFER_RETURN_IF_ERROR(validate_program(program));
  TWINFER_RETURN_IF_ERROR(verify_no_wraparound(program, parameters));
  Evaluator evaluator;
  evaluator.program_ = program;
  if (program.word_bits == 64) {
    evaluator.prepare_nodes<uint64_t>(parameters);
  } else {
    evaluator.prepare_nodes<uint32_t>(parameters);
  }
  evaluator.last_consumers_.resize(program.nodes.size());
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    for (const TensorIndex input : program.nodes[index].inputs) {
      evaluator.last_consumers_[input] = index;
    }
  }
  for (const Output& output : program.outputs) {
    evaluator.last_consumers_[output.tensor] = program.nodes.size();
  }
  return evaluator;
}

Result<std::vector<int64_t>> Evaluator::evaluate_scan(std::span<const uint32_t> input) const {
  TWINFER_ASSIGN_OR_RETURN(Evaluation evaluation, evaluate_with_clamp_count(input));
  return std::move(evaluation.logits_fixed_point);
}

Result<Evaluation> Evaluator::evaluate_with_clamp_count(std::span<const uint32_t> input,
                                                        const GateVisitor& visit_gate) const {
  size_t clamped_count = 0;
  const auto evaluate = [&](const auto& nodes) {
    return evaluate_nodes(nodes, input, /*keeps_all_tensors=*/false, clamped_count, visit_gate);
  };
  TWINFER_ASSIGN_OR_RETURN(const auto tensors, std::visit(evaluate, nodes_));
  std::vector<uint32_t> ring_values;
  for (const Output& output : program_.outputs) {
    ring_values.insert(ring_values.end(), tensors[output.tensor].begin(), tensors[output.tensor].end());
  }
  return Evaluation{decode_outputs(program_, ring_values), clamped_count};
}

Result<std::vector<RingArray>> Evaluator::evaluate_tensors(std::span<const uint32_t> input) const {
  size_t clamped_count = 0;
  return std::visit(
      [&](const auto& nodes) { return evaluate_nodes(nodes, input, /*keeps_all_tensors=*/true, clamped_count); },
      nodes_);
}

template <ring::RingWord Word>
Result<std::vector<RingArray>> Evaluator::evaluate_nodes(const std::vector<PreparedNode<Word>>& nodes,
                                                         std::span<const uint32_t> input, bool keeps_all_tensors,
                                                         size_t& clamped_count, const GateVisitor& visit_gate) const {
  if (const size_t expected_size = program_.nodes[0].shape.get_element_count(); input.size() != expected_size) {
    return make_error(ErrorCode::kInvalidArgument, "the input has {} elements, expected {}", input.size(),
                      expected_size);
  }
  const std::vector<bool> reaches_output = find_used_nodes(program_);
  size_t ignored_count = 0;
  std::vector<SecretArray<Word>> tensors(nodes.size());
  for (TensorIndex index = 0; index < nodes.size(); ++index) {
    const Node& node = program_.nodes[index];
    tensors[index] = SecretArray<Word>(node.shape.get_element_count());
    if (index == 0) {
      std::ranges::transform(input, tensors[0].begin(), [](uint32_t word) { return static_cast<int32_t>(word); });
    }
    const auto& convolution = nodes[index].convolution;
    const EvaluationContext<Word> context{{program_, node},  convolution ? &*convolution : nullptr,
                                          nodes[index].bias, tensors,
                                          tensors[index],    reaches_output[index] ? clamped_count : ignored_count};
    if (const Status status = evaluate_checked_node(context); !status.is_ok()) {
      return add_context(status.get_error(), describe_node(program_, index));
    }
    if (visit_gate && get_declared_range(node.operation)) {
      visit_gate(index, find_hull<Word>(tensors[index]));
    }
    for (const TensorIndex consumed : node.inputs) {
      if (!keeps_all_tensors && last_consumers_[consumed] == index) {
        tensors[consumed] = {};
      }
    }
  }
  for (const Output& output : program_.outputs) {
    if (const Status status = check_range<Word>(tensors[output.tensor], get_allowed_range(output)); !status.is_ok()) {
      return add_context(status.get_error(), "output " + describe_node(program_, output.tensor));
    }
  }
  std::vector<RingArray> low_tensors(tensors.size());
  std::ranges::transform(tensors, low_tensors.begin(),
                         [](SecretArray<Word>& tensor) { return keep_low_words(std::move(tensor)); });
  return low_tensors;
}

}  // namespace twinfer::model
