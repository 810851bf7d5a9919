#include "gateway/http/inference_codec.h"

#include <absl/strings/numbers.h>

namespace twinfer::gateway {
namespace {

// Unlike Json, it finds a key in logarithmic time.
using ParsedJson = nlohmann::json;

constexpr std::array<const char*, 2> kOutputNames = {"logits", "scores"};
// Bound the parser's memory by the model's input size.
constexpr size_t kMaxJsonBytesPerElement = 64;
constexpr size_t kMaxJsonOverheadBytes = size_t{64} << 10;

template <typename... Arguments>
Error make_request_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

// Null if `object` is not an object or lacks `key`.
const ParsedJson& get_member(const ParsedJson& object, const char* key) {
  static const ParsedJson null_value;
  return object.contains(key) ? object[key] : null_value;
}

std::string get_text(const ParsedJson& object, const char* key) {
  const ParsedJson& value = get_member(object, key);
  return value.is_string() ? value.get<std::string>() : "";
}

Status check_input_description(const model::Manifest& manifest, const ParsedJson& input) {
  if (get_text(input, "name") != manifest.input.name) {
    return make_request_error("the input is named '{:.64}', expected '{}'", get_text(input, "name"),
                              manifest.input.name);
  }
  if (get_text(input, "datatype") != "FP32") {
    return make_request_error("the input's datatype is '{:.16}', expected 'FP32'", get_text(input, "datatype"));
  }
  const std::vector<int64_t> expected_shape = model::get_onnx_input_shape(manifest);
  const ParsedJson& shape = get_member(input, "shape");
  if (!shape.is_array() || shape.size() > 16 || !std::ranges::all_of(shape, &ParsedJson::is_number_integer)) {
    return make_request_error("the input's shape is not a list of integers, expected [{}]",
                              fmt::join(expected_shape, ", "));
  }
  if (const auto dimensions = shape.get<std::vector<int64_t>>(); dimensions != expected_shape) {
    return make_request_error("the input has the shape [{}], but the model expects [{}]", fmt::join(dimensions, ", "),
                              fmt::join(expected_shape, ", "));
  }
  return {};
}

// Returns whether `data` consists of numbers in nested lists of the lengths in `shape`.
bool append_values(const ParsedJson& data, std::span<const int64_t> shape, std::vector<float>& values) {
  if (shape.empty()) {
    values.push_back(data.is_number() ? data.get<float>() : 0);
    return data.is_number();
  }
  return data.is_array() && std::cmp_equal(data.size(), shape.front()) &&
         std::ranges::all_of(data,
                             [&](const ParsedJson& item) { return append_values(item, shape.subspan(1), values); });
}

Result<std::vector<float>> read_tensor(const model::Manifest& manifest, const ParsedJson& input,
                                       std::string_view binary_data) {
  const size_t element_count = model::get_input_shape(manifest).get_element_count();
  const ParsedJson& data = get_member(input, "data");
  const ParsedJson& declared_size = get_member(get_member(input, "parameters"), "binary_data_size");
  std::vector<float> values;
  if (!declared_size.is_null() || !binary_data.empty()) {
    const size_t expected_size = element_count * sizeof(float);
    if (!data.is_null() || declared_size != expected_size || binary_data.size() != expected_size) {
      return make_request_error(
          "{} bytes follow the JSON; expected binary_data_size = {}, that many bytes, and no 'data'",
          binary_data.size(), expected_size);
    }
    values.resize(element_count);
    std::memcpy(values.data(), binary_data.data(), expected_size);
    return values;
  }
  const std::vector<int64_t> shape = model::get_onnx_input_shape(manifest);
  const bool is_nested = data.is_array() && !data.empty() && data.front().is_array();
  values.reserve(element_count);
  if (!append_values(data, is_nested ? shape : std::vector{int64_t(element_count)}, values)) {
    return make_request_error("the input's 'data' is a list of {} items, expected {} numbers, flat or nested as [{}]",
                              data.is_array() ? data.size() : 0, element_count, fmt::join(shape, ", "));
  }
  return values;
}

Result<std::vector<RequestedOutput>> read_outputs(const ParsedJson& request) {
  const bool is_binary_by_default = get_member(get_member(request, "parameters"), "binary_data_output") == true;
  const ParsedJson& entries = get_member(request, "outputs");
  if (entries.empty()) {
    return std::vector<RequestedOutput>{{kOutputNames[0], is_binary_by_default},
                                        {kOutputNames[1], is_binary_by_default}};
  }
  if (!entries.is_array() || entries.size() > kOutputNames.size()) {
    return make_request_error("'outputs' is not a list of at most {} objects", kOutputNames.size());
  }
  std::vector<RequestedOutput> outputs;
  for (const ParsedJson& entry : entries) {
    const std::string name = get_text(entry, "name");
    const ParsedJson& parameters = get_member(entry, "parameters");
    if (std::ranges::count(kOutputNames, name) == 0) {
      return make_request_error("the output '{:.64}' is unknown, expected 'logits' or 'scores'", name);
    }
    if (parameters.contains("classification") || parameters.contains("shared_memory_region")) {
      return make_request_error("the classification and shared memory extensions are not supported");
    }
    const ParsedJson& binary_flag = get_member(parameters, "binary_data");
    outputs.push_back({name, binary_flag.is_boolean() ? binary_flag.get<bool>() : is_binary_by_default});
  }
  return outputs;
}

Json describe_output(std::string_view name, const model::Manifest& manifest) {
  return {{"name", name}, {"datatype", "FP32"}, {"shape", {1, manifest.labels.size()}}};
}

}  // namespace

Result<InferenceRequest> parse_inference_request(const model::Manifest& manifest, std::string_view body,
                                                 const std::string& json_length) {
  size_t json_size = body.size();
  if (!json_length.empty() && !(absl::SimpleAtoi(json_length, &json_size) && json_size <= body.size())) {
    return make_request_error("{} is '{:.32}', expected an integer up to the body's {} bytes", kJsonLengthHeader,
                              json_length, body.size());
  }
  const size_t max_json_size =
      kMaxJsonOverheadBytes + kMaxJsonBytesPerElement * model::get_input_shape(manifest).get_element_count();
  if (json_size > max_json_size) {
    return make_request_error("the JSON has {} bytes, limit {} for the model's input shape [{}]", json_size,
                              max_json_size, fmt::join(model::get_onnx_input_shape(manifest), ", "));
  }
  const ParsedJson json = ParsedJson::parse(body.substr(0, json_size), nullptr, false);
  if (!json.is_object()) {
    return make_request_error("the body does not start with a valid JSON object; binary tensors need the header {}",
                              kJsonLengthHeader);
  }
  const ParsedJson& inputs = get_member(json, "inputs");
  if (!inputs.is_array() || inputs.size() != 1) {
    return make_request_error("'inputs' lists {} tensors, expected 1", inputs.is_array() ? inputs.size() : 0);
  }
  InferenceRequest request;
  if (const ParsedJson& id = get_member(json, "id"); id.is_string()) {
    request.id = id.get<std::string>();
  } else if (!id.is_null()) {
    return make_request_error("'id' is of type {}, expected a string", id.type_name());
  }
  TWINFER_RETURN_IF_ERROR(check_input_description(manifest, inputs.front()));
  TWINFER_ASSIGN_OR_RETURN(request.tensor, read_tensor(manifest, inputs.front(), body.substr(json_size)));
  TWINFER_ASSIGN_OR_RETURN(request.outputs, read_outputs(json));
  return request;
}

HttpResponse encode_inference_response(const InferenceRequest& request, const RequestRecord& record) {
  const model::Manifest& manifest = record.version->manifest;
  const model::Prediction prediction = model::compute_prediction(manifest, record.logits_fixed_point);
  Json json = {{"model_name", manifest.name},
               {"model_version", record.version->id.to_hex()},
               {"parameters", {{"request_id", record.id.to_hex()}}}};
  if (request.id) {
    json["id"] = *request.id;
  }
  std::string binary_data;
  for (const RequestedOutput& output : request.outputs) {
    const std::vector<double>& exact_values = output.name == "logits" ? prediction.logits : prediction.scores;
    const std::vector<float> values(exact_values.begin(), exact_values.end());
    Json entry = describe_output(output.name, manifest);
    if (output.is_binary) {
      entry["parameters"] = {{"binary_data_size", values.size() * sizeof(float)}};
      binary_data.append(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(float));
    } else {
      entry["data"] = values;
    }
    json["outputs"].push_back(std::move(entry));
  }
  if (binary_data.empty()) {
    return make_json_response(json);
  }
  const std::string header = format_json(json);
  return {200, "application/octet-stream", header + binary_data, {{kJsonLengthHeader, std::to_string(header.size())}}};
}

Json describe_model(const model::ModelVersion& version) {
  const model::Manifest& manifest = version.manifest;
  const Json input = {
      {"name", manifest.input.name},
      {"datatype", "FP32"},
      {"shape", model::get_onnx_input_shape(manifest)},
      {"parameters", {{"black_value", manifest.input.black_value}, {"white_value", manifest.input.white_value}}}};
  return {{"name", manifest.name},
          {"versions", Json::array({version.id.to_hex()})},
          {"platform", "twinfer"},
          {"inputs", Json::array({input})},
          {"outputs", {describe_output(kOutputNames[0], manifest), describe_output(kOutputNames[1], manifest)}},
          {"labels", manifest.labels}};
}

}  // namespace twinfer::gateway
