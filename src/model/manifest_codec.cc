#include "model/manifest_codec.h"

#include <cmath>
#include <utility>

#include "model/miscompiled_maps.h"
#include "model/operations/definition.h"

namespace twinfer::model {
namespace {

// Tries the alternatives of Operation from kIndex on.
template <size_t kIndex = 0>
Result<Operation> decode_operation(const wire::ProgramNode& message) {
  if constexpr (kIndex == std::variant_size_v<Operation>) {
    return make_error(ErrorCode::kInvalidArgument, "a node has no operation");
  } else {
    auto operation = get_definition(std::variant_alternative_t<kIndex, Operation>()).decode_operation(message);
    return operation ? Operation(*std::move(operation)) : decode_operation<kIndex + 1>(message);
  }
}

void encode_node(const Node& node, wire::ProgramNode& message) {
  message.set_name(node.name);
  message.mutable_inputs()->Assign(node.inputs.begin(), node.inputs.end());
  message.mutable_shape()->set_height(node.shape.height);
  message.mutable_shape()->set_width(node.shape.width);
  message.mutable_shape()->set_channel_count(node.shape.channel_count);
  visit_definition(node.operation, [&](const auto& definition, const auto& operation) {
    definition.encode_operation(operation, message);
  });
}

template <typename Enumeration>
Status decode_enumeration(std::string_view field, uint32_t value, Enumeration last, Enumeration& result) {
  if (value > static_cast<uint32_t>(last)) {
    return make_error(ErrorCode::kInvalidArgument, "{} {} is unknown to this version of twinfer", field, value);
  }
  result = static_cast<Enumeration>(value);
  return {};
}

Status decode_input(const wire::Manifest& message, Manifest& manifest) {
  const wire::Manifest::Input& input = message.input();
  manifest.input = {.name = input.name(),
                    .black_value = input.black_value(),
                    .white_value = input.white_value(),
                    .channel_black_values = {input.channel_black_values().begin(), input.channel_black_values().end()},
                    .channel_white_values = {input.channel_white_values().begin(), input.channel_white_values().end()}};
  TWINFER_RETURN_IF_ERROR(
      decode_enumeration("layout", input.layout(), TensorLayout::kChannelsLast, manifest.input.layout));
  TWINFER_RETURN_IF_ERROR(
      decode_enumeration("input encoding", input.encoding(), InputEncoding::kPixelLevels, manifest.input.encoding));
  return decode_enumeration("normalization", input.normalization(), ImageNormalization::kStandardize,
                            manifest.input.normalization);
}

void encode_preprocessing(const imaging::Preprocessing& preprocessing, wire::Manifest::Preprocessing& message) {
  message.set_height(preprocessing.height);
  message.set_width(preprocessing.width);
  message.set_channel_count(preprocessing.channel_count);
  message.set_resize_mode(static_cast<uint32_t>(preprocessing.resize_mode));
  message.set_windowing(static_cast<uint32_t>(preprocessing.windowing));
  message.set_resize_filter(static_cast<uint32_t>(preprocessing.resize_filter));
  message.set_crop_fraction(preprocessing.crop_fraction);
  message.set_pad_level(preprocessing.pad_level);
  message.set_equalization(static_cast<uint32_t>(preprocessing.equalization));
  message.set_equalizes_after_resize(preprocessing.equalizes_after_resize);
  message.set_clahe_clip_limit(preprocessing.clahe_clip_limit);
  message.set_input_bits(preprocessing.is_floating_point() ? preprocessing.input_bits : 0);
  message.set_is_transposed(preprocessing.is_transposed);
  message.set_truncates_levels(preprocessing.truncates_levels);
}

Status decode_preprocessing(const wire::Manifest::Preprocessing& message, imaging::Preprocessing& preprocessing) {
  preprocessing = {.height = message.height(),
                   .width = message.width(),
                   .channel_count = message.channel_count(),
                   .crop_fraction = message.crop_fraction(),
                   .pad_level = message.pad_level(),
                   .equalizes_after_resize = message.equalizes_after_resize(),
                   .clahe_clip_limit = message.clahe_clip_limit(),
                   .input_bits = message.input_bits() == 0 ? imaging::kMinInputBits : message.input_bits(),
                   .is_transposed = message.is_transposed(),
                   .truncates_levels = message.truncates_levels()};
  TWINFER_RETURN_IF_ERROR(decode_enumeration("resize_mode", message.resize_mode(), imaging::ResizeMode::kXrvCenterCrop,
                                             preprocessing.resize_mode));
  TWINFER_RETURN_IF_ERROR(decode_enumeration("resize_filter", message.resize_filter(),
                                             imaging::ResizeFilter::kOpenCvIppCubic, preprocessing.resize_filter));
  TWINFER_RETURN_IF_ERROR(decode_enumeration("equalization", message.equalization(), imaging::Equalization::kMinMax,
                                             preprocessing.equalization));
  return decode_enumeration("windowing", message.windowing(), imaging::Windowing::kBitDepth, preprocessing.windowing);
}

void encode_score_function(const ScoreFunction& function, wire::Manifest::ScoreFunction& message) {
  for (const ScoreStep& step : function) {
    wire::Manifest::ScoreFunction::Step& fields = *message.add_steps();
    fields.set_operation(static_cast<uint32_t>(step.operation));
    fields.mutable_operands()->Assign(step.operands.begin(), step.operands.end());
    fields.set_constant(step.constant);
  }
}

Status decode_score_function(const wire::Manifest::ScoreFunction& message, ScoreFunction& function) {
  for (const wire::Manifest::ScoreFunction::Step& step : message.steps()) {
    function.push_back({.operands = {step.operands().begin(), step.operands().end()}, .constant = step.constant()});
    TWINFER_RETURN_IF_ERROR(
        decode_enumeration("score operation", step.operation(), ScalarOperation::kSelect, function.back().operation));
  }
  return {};
}

void encode_eligibility(const imaging::Eligibility& eligibility, wire::Manifest::Eligibility& message) {
  message.mutable_modalities()->Assign(eligibility.modalities.begin(), eligibility.modalities.end());
  message.mutable_body_parts()->Assign(eligibility.body_parts.begin(), eligibility.body_parts.end());
  message.mutable_views()->Assign(eligibility.views.begin(), eligibility.views.end());
}

imaging::Eligibility decode_eligibility(const wire::Manifest::Eligibility& message) {
  return {{message.modalities().begin(), message.modalities().end()},
          {message.body_parts().begin(), message.body_parts().end()},
          {message.views().begin(), message.views().end()}};
}

}  // namespace

wire::Manifest encode_manifest(const Manifest& manifest) {
  wire::Manifest message;
  message.set_name(manifest.name);
  for (const Node& node : manifest.program.nodes) {
    if (const auto* input_node = std::get_if<Input>(&node.operation)) {
      message.set_is_input_reduced_exactly(input_node->is_reduced_exactly);
    }
  }
  message.set_has_wide_words(manifest.program.word_bits == 64);
  message.set_conversion(static_cast<uint32_t>(manifest.program.conversion));
  for (const Node& node : manifest.program.nodes) {
    encode_node(node, *message.add_nodes());
  }
  wire::Manifest::Input& input = *message.mutable_input();
  input.set_name(manifest.input.name);
  input.set_layout(static_cast<uint32_t>(manifest.input.layout));
  input.set_encoding(static_cast<uint32_t>(manifest.input.encoding));
  input.set_black_value(manifest.input.black_value);
  input.set_white_value(manifest.input.white_value);
  for (size_t channel = 0; channel < manifest.input.channel_black_values.size(); ++channel) {
    input.add_channel_black_values(manifest.input.channel_black_values[channel]);
    input.add_channel_white_values(manifest.input.channel_white_values[channel]);
  }
  input.set_normalization(static_cast<uint32_t>(manifest.input.normalization));
  encode_preprocessing(manifest.preprocessing, *message.mutable_preprocessing());
  // A manifest that was stored without the field must encode to the same bytes, which publication records hash.
  if (manifest.eligibility != imaging::Eligibility()) {
    encode_eligibility(manifest.eligibility, *message.mutable_eligibility());
  }
  for (size_t index = 0; index < manifest.outputs.size(); ++index) {
    const OutputDescription& description = manifest.outputs[index];
    wire::Manifest::Output& output = *message.add_outputs();
    output.set_tensor(manifest.program.outputs[index].tensor);
    output.set_ring_bits(manifest.program.outputs[index].ring_bits);
    output.set_name(description.name);
    output.mutable_scales()->Assign(description.scales.begin(), description.scales.end());
    output.set_activation(static_cast<uint32_t>(description.activation));
    output.mutable_map_labels()->Assign(description.map_labels.begin(), description.map_labels.end());
    if (const auto& [rows, columns] = description.map_region; !description.map_labels.empty()) {
      const std::array values = {rows.begin, columns.begin, rows.length, columns.length};
      output.mutable_map_region()->Assign(values.begin(), values.end());
    }
    output.mutable_map_floors()->Assign(description.map_floors.begin(), description.map_floors.end());
    output.set_is_mask(description.is_mask);
    output.set_is_activated_by_servers(description.is_activated_by_servers);
    for (const ScoreFunction& function : description.score_functions) {
      encode_score_function(function, *output.add_score_functions());
    }
  }
  message.mutable_labels()->Assign(manifest.labels.begin(), manifest.labels.end());
  for (const std::optional<double>& threshold : manifest.thresholds) {
    message.add_thresholds(threshold.value_or(NAN));
  }
  message.set_vendor(manifest.vendor);
  message.set_intended_use(manifest.intended_use);
  message.set_compiler_release(manifest.compiler_release);
  message.set_canary_input_checksum(manifest.canary_input_checksum);
  if (const std::optional<Digest>& commitment = manifest.canary_commitment) {
    message.set_canary_commitment(commitment->data(), commitment->size());
  }
  return message;
}

Result<Manifest> decode_manifest(const wire::Manifest& message) {
  Manifest manifest{.name = message.name(),
                    .labels = {message.labels().begin(), message.labels().end()},
                    .vendor = message.vendor(),
                    .intended_use = message.intended_use(),
                    .compiler_release = message.compiler_release(),
                    .canary_input_checksum = message.canary_input_checksum(),
                    .canary_commitment = parse_digest(message.canary_commitment()),
                    .withholds_maps = has_miscompiled_map(message)};
  for (const double threshold : message.thresholds()) {
    manifest.thresholds.push_back(std::isnan(threshold) ? std::nullopt : std::optional(threshold));
  }
  for (const wire::ProgramNode& node : message.nodes()) {
    TWINFER_ASSIGN_OR_RETURN(Operation operation, decode_operation(node));
    if (auto* input = std::get_if<Input>(&operation)) {
      input->is_reduced_exactly = message.is_input_reduced_exactly();
    }
    manifest.program.nodes.push_back({node.name(),
                                      std::move(operation),
                                      {node.inputs().begin(), node.inputs().end()},
                                      {node.shape().height(), node.shape().width(), node.shape().channel_count()}});
  }
  manifest.program.word_bits = message.has_wide_words() ? 64 : 32;
  TWINFER_RETURN_IF_ERROR(decode_input(message, manifest));
  TWINFER_RETURN_IF_ERROR(decode_preprocessing(message.preprocessing(), manifest.preprocessing));
  if (message.has_eligibility()) {
    manifest.eligibility = decode_eligibility(message.eligibility());
  }
  TWINFER_RETURN_IF_ERROR(
      decode_enumeration("conversion", message.conversion(), Conversion::kAdder, manifest.program.conversion));
  for (const wire::Manifest::Output& output : message.outputs()) {
    manifest.program.outputs.push_back({output.tensor(), output.ring_bits()});
    manifest.outputs.push_back({output.name(), {output.scales().begin(), output.scales().end()}});
    manifest.outputs.back().map_labels = {output.map_labels().begin(), output.map_labels().end()};
    manifest.outputs.back().map_floors = {output.map_floors().begin(), output.map_floors().end()};
    manifest.outputs.back().is_mask = output.is_mask();
    manifest.outputs.back().is_activated_by_servers = output.is_activated_by_servers();
    const auto& region = output.map_region();
    if (region.size() != (output.map_labels().empty() ? 0 : 4)) {
      return make_error(ErrorCode::kInvalidArgument, "map_region has {} values, expected 4 for a map", region.size());
    }
    if (!region.empty()) {
      manifest.outputs.back().map_region = {{region[0], region[2]}, {region[1], region[3]}};
    }
    TWINFER_RETURN_IF_ERROR(decode_enumeration("activation", output.activation(), OutputActivation::kSigmoid,
                                               manifest.outputs.back().activation));
    for (const wire::Manifest::ScoreFunction& function : output.score_functions()) {
      TWINFER_RETURN_IF_ERROR(decode_score_function(function, manifest.outputs.back().score_functions.emplace_back()));
    }
  }
  TWINFER_RETURN_IF_ERROR(validate_manifest(manifest));
  std::get<Input>(manifest.program.nodes[0].operation).is_clamped =
      manifest.input.encoding == InputEncoding::kOnnxValues;
  return manifest;
}

Status reduce_program_to_interface(wire::Manifest& message) {
  constexpr int kFirstProgramFieldNumber = 100;
  constexpr int kLastProgramFieldNumber = 199;
  if (std::cmp_greater(message.outputs_size(), kMaxOutputCount)) {
    return make_error(ErrorCode::kInvalidArgument, "the program has {} outputs, expected at most {}",
                      message.outputs_size(), kMaxOutputCount);
  }
  google::protobuf::RepeatedPtrField<wire::ProgramNode> nodes;
  nodes.Swap(message.mutable_nodes());
  if (!nodes.empty()) {
    *message.add_nodes() = nodes[0];
  }
  for (wire::Manifest::Output& output : *message.mutable_outputs()) {
    if (std::cmp_greater_equal(output.tensor(), nodes.size())) {
      return make_error(ErrorCode::kInvalidArgument, "output tensor {} does not exist", output.tensor());
    }
    wire::ProgramNode& node = *message.add_nodes();
    node.mutable_constant();
    *node.mutable_shape() = nodes[static_cast<int>(output.tensor())].shape();
    output.set_tensor(message.nodes_size() - 1);
  }
  message.clear_conversion();
  for (int number = kFirstProgramFieldNumber; number <= kLastProgramFieldNumber; ++number) {
    wire::Manifest::GetReflection()->MutableUnknownFields(&message)->DeleteByNumber(number);
  }
  return {};
}

Status parse_message(Bytes bytes, google::protobuf::Message& message) {
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::kInvalidArgument, "the data is not a valid {}", message.GetTypeName());
  }
  return {};
}

Status refuse_unknown_fields(google::protobuf::Message& message) {
  const size_t byte_count = message.ByteSizeLong();
  message.DiscardUnknownFields();
  if (message.ByteSizeLong() != byte_count) {
    return make_error(ErrorCode::kInvalidArgument, "the {} has fields that are unknown to this version of twinfer",
                      message.GetTypeName());
  }
  return {};
}

Status parse_strictly(Bytes bytes, google::protobuf::Message& message) {
  TWINFER_RETURN_IF_ERROR(parse_message(bytes, message));
  return refuse_unknown_fields(message);
}

}  // namespace twinfer::model
