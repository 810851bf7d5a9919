#include "gateway/http/inference_codec.h"

#include <absl/strings/numbers.h>
#include <simdjson.h>

#include "gateway/http/routes.h"
#include "gateway/http/server.h"

#include "model/contract.h"
#include "model/result_policy.h"

namespace twinfer::gateway {
namespace {

// A value, or an error for an absent one. Indexing or converting an error gives an error.
using Value = simdjson::simdjson_result<simdjson::dom::element>;

constexpr size_t kMaxReportedRank = 8;
// Bound the parser's memory by the model's input size.
constexpr size_t kMaxJsonBytesPerElement = 64;
constexpr size_t kMaxJsonOverheadBytes = size_t{64} << 10;

template <typename... Arguments>
Error make_request_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

bool is_present(const Value& value) { return value.error() == simdjson::SUCCESS && !value.is_null(); }

template <typename T>
T get_or_default(const Value& value, T default_value) {
  T result{};
  return value.get(result) == simdjson::SUCCESS ? result : default_value;
}

std::string_view get_text(const Value& value) { return get_or_default<std::string_view>(value, ""); }
size_t count_items(const Value& value) { return value.is_array() ? value.get_array().value_unsafe().size() : 0; }

Status check_input_description(const model::Manifest& manifest, const Value& input) {
  if (const std::string_view name = get_text(input["name"]); name != manifest.input.name) {
    return make_request_error("the input is named '{:.64}', expected '{}'", name, manifest.input.name);
  }
  if (const std::string_view datatype = get_text(input["datatype"]); datatype != "FP32") {
    return make_request_error("the input's datatype is '{:.16}', expected 'FP32'", datatype);
  }
  const std::vector<int64_t> expected_shape = model::get_onnx_input_shape(manifest);
  std::vector<int64_t> shape(std::min(count_items(input["shape"]), kMaxReportedRank));
  bool is_valid = !shape.empty();
  for (size_t index = 0; is_valid && index < shape.size(); ++index) {
    is_valid = input["shape"].at(index).get(shape[index]) == simdjson::SUCCESS;
  }
  if (!is_valid) {
    return make_request_error("the input's shape is not a list of integers, expected [{}]",
                              fmt::join(expected_shape, ", "));
  }
  if (shape != expected_shape) {
    return make_request_error("the input has the shape [{}], but the model expects [{}]", fmt::join(shape, ", "),
                              fmt::join(expected_shape, ", "));
  }
  return {};
}

// Returns whether `data` consists of numbers in nested lists of the lengths in `shape`.
bool append_values(simdjson::dom::element data, std::span<const int64_t> shape, std::vector<float>& values) {
  if (double number = 0; shape.empty()) {
    const bool is_number = data.get(number) == simdjson::SUCCESS;
    values.push_back(static_cast<float>(number));
    return is_number;
  }
  simdjson::dom::array items;
  return data.get(items) == simdjson::SUCCESS && std::cmp_equal(items.size(), shape.front()) &&
         std::all_of(items.begin(), items.end(),
                     [&](simdjson::dom::element item) { return append_values(item, shape.subspan(1), values); });
}

Result<std::vector<float>> read_tensor(const model::Manifest& manifest, const Value& input,
                                       std::string_view binary_data) {
  const size_t element_count = model::get_onnx_shape(manifest).get_element_count();
  const Value data = input["data"];
  const Value declared_size = input["parameters"]["binary_data_size"];
  std::vector<float> values;
  if (is_present(declared_size) || !binary_data.empty()) {
    const size_t expected_size = element_count * sizeof(float);
    if (is_present(data) || get_or_default<uint64_t>(declared_size, 0) != expected_size ||
        binary_data.size() != expected_size) {
      return make_request_error(
          "{} bytes follow the JSON; expected binary_data_size = {}, that many bytes, and no 'data'",
          binary_data.size(), expected_size);
    }
    values.resize(element_count);
    std::memcpy(values.data(), binary_data.data(), expected_size);
    return values;
  }
  const std::vector<int64_t> shape = model::get_onnx_input_shape(manifest);
  const std::vector<int64_t> data_shape = data.at(0).is_array() ? shape : std::vector{int64_t(element_count)};
  values.reserve(element_count);
  if (!is_present(data) || !append_values(data.value_unsafe(), data_shape, values)) {
    return make_request_error("the input's 'data' is a list of {} items, expected {} numbers, flat or nested as [{}]",
                              count_items(data), element_count, fmt::join(shape, ", "));
  }
  return values;
}

// By name. Heat maps are one tensor, so they are offered only if all have the same size. The same holds for masks.
Json describe_outputs(const model::Manifest& manifest) {
  Json outputs;
  const auto add_output = [&](const char* name, const char* datatype, const std::vector<size_t>& shape) {
    outputs[name] = {{"name", name}, {"datatype", datatype}, {"shape", shape}};
  };
  if (!manifest.labels.empty()) {
    add_output("logits", "FP32", {1, manifest.labels.size()});
    add_output("scores", "FP32", {1, manifest.labels.size()});
  }
  if (!manifest.thresholds.empty()) {
    add_output("findings", "BOOL", {1, manifest.labels.size()});
  }
  for (const bool is_mask : {false, true}) {
    std::map<std::pair<size_t, size_t>, size_t> map_counts;
    for (size_t index = 0; index < manifest.outputs.size(); ++index) {
      if (const ring::Shape& shape = model::get_output_shape(manifest, index);
          !manifest.outputs[index].map_labels.empty() && manifest.outputs[index].is_mask == is_mask) {
        map_counts[{shape.height, shape.width}] += shape.channel_count;
      }
    }
    if (map_counts.size() == 1) {
      const auto& [size, count] = *map_counts.begin();
      add_output(is_mask ? "masks" : "heat_maps", "FP32", {1, count, size.first, size.second});
    }
  }
  return outputs;
}

Result<std::vector<RequestedOutput>> read_outputs(const model::Manifest& manifest, const Value& request) {
  std::vector<std::string> names;
  for (const Json& output : describe_outputs(manifest)) {
    names.push_back(output["name"]);
  }
  const bool is_binary_by_default = get_or_default(request["parameters"]["binary_data_output"], false);
  const Value entries = request["outputs"];
  if ((is_present(entries) && !entries.is_array()) || count_items(entries) > names.size()) {
    return make_request_error("'outputs' is not a list of at most {} objects", names.size());
  }
  std::vector<RequestedOutput> outputs;
  for (size_t index = 0; index < count_items(entries); ++index) {
    const std::string name(get_text(entries.at(index)["name"]));
    const Value parameters = entries.at(index)["parameters"];
    if (std::ranges::count(names, name) == 0) {
      return make_request_error("the output '{:.64}' is unknown, expected '{}'", name, fmt::join(names, "' or '"));
    }
    if (is_present(parameters["classification"]) || is_present(parameters["shared_memory_region"])) {
      return make_request_error("the classification and shared memory extensions are not supported");
    }
    outputs.push_back({name, get_or_default(parameters["binary_data"], is_binary_by_default)});
  }
  if (outputs.empty()) {
    for (const std::string& name : names) {
      outputs.push_back({name, is_binary_by_default});
    }
  }
  return outputs;
}

// A name, or Triton's number: 0 is the default, and 1 the highest.
Result<std::optional<Priority>> read_priority(const Value& value) {
  if (uint64_t level = 0; !is_present(value) || value.get(level) == simdjson::SUCCESS) {
    return level == 0 ? std::nullopt : std::optional(kPriorities[std::min<uint64_t>(level, kPriorities.size()) - 1]);
  }
  if (!value.is_string()) {
    return make_request_error("the parameter 'priority' has another type, expected a name or an integer from 0");
  }
  TWINFER_ASSIGN_OR_RETURN(const Priority priority, parse_priority(get_text(value)));
  return std::optional(priority);
}

// In the order of the output's shape. A label without a threshold has no finding.
std::vector<float> get_output_values(const model::Prediction& prediction, std::string_view name) {
  std::vector<float> values;
  if (name == "findings") {
    for (const std::optional<bool>& finding : prediction.findings) {
      values.push_back(finding.value_or(false) ? 1 : 0);
    }
  } else if (name == "heat_maps" || name == "masks") {
    for (const model::HeatMap& map : name == "masks" ? prediction.masks : prediction.heat_maps) {
      values.insert(values.end(), map.values.begin(), map.values.end());
    }
  } else {
    const std::vector<double>& exact_values = name == "logits" ? prediction.logits : prediction.scores;
    values.assign(exact_values.begin(), exact_values.end());
  }
  return values;
}

// The protocol allows no list as a parameter, so values that differ between the channels are a string.
Json describe_channel_values(const std::vector<double>& channel_values, double shared_value) {
  return std::ranges::count(channel_values, shared_value) == std::ssize(channel_values)
             ? Json(shared_value)
             : Json(fmt::to_string(fmt::join(channel_values, ",")));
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
      kMaxJsonOverheadBytes + kMaxJsonBytesPerElement * model::get_onnx_shape(manifest).get_element_count();
  if (json_size > max_json_size) {
    return make_request_error("the JSON has {} bytes, limit {} for the model's input shape [{}]", json_size,
                              max_json_size, fmt::join(model::get_onnx_input_shape(manifest), ", "));
  }
  simdjson::dom::parser parser;
  const Value json = parser.parse(body.data(), json_size);
  if (!json.is_object()) {
    return make_request_error(
        "the body does not start with a valid JSON object (NaN is not JSON; binary tensors need the header {})",
        kJsonLengthHeader);
  }
  if (count_items(json["inputs"]) != 1) {
    return make_request_error("'inputs' lists {} tensors, expected 1", count_items(json["inputs"]));
  }
  InferenceRequest request;
  if (json["id"].is_string()) {
    request.id = get_text(json["id"]);
  } else if (is_present(json["id"])) {
    return make_request_error("'id' has another type, expected a string");
  }
  TWINFER_ASSIGN_OR_RETURN(request.priority, read_priority(json["parameters"]["priority"]));
  const Value input = json["inputs"].at(0);
  TWINFER_RETURN_IF_ERROR(check_input_description(manifest, input));
  TWINFER_ASSIGN_OR_RETURN(request.tensor, read_tensor(manifest, input, body.substr(json_size)));
  TWINFER_ASSIGN_OR_RETURN(request.outputs, read_outputs(manifest, json));
  return request;
}

HttpResponse encode_inference_response(const InferenceRequest& request, const RequestRecord& record) {
  const model::Manifest& manifest = record.version->manifest;
  Json json = {{"model_name", manifest.name},
               {"model_version", record.version->id.to_hex()},
               {"parameters", {{"request_id", record.id.to_hex()}, {"is_out_of_range", record.is_out_of_range}}},
               {"outputs", Json::array()}};
  if (request.id) {
    json["id"] = *request.id;
  }
  if (record.is_out_of_range) {
    json["parameters"]["notice"] = model::describe_out_of_range(manifest);
    return make_json_response(json);
  }
  model::Prediction prediction = model::compute_prediction(manifest, record.logits_fixed_point);
  if (model::restrict_heat_maps(manifest, prediction.heat_maps)) {
    json["parameters"]["notice"] = model::describe_compilation_advice(manifest);
    prediction.heat_maps.clear();  // They are one tensor.
  }
  if (const std::vector<std::string> labels = model::list_empty_maps(prediction.heat_maps); !labels.empty()) {
    json["parameters"]["empty_heat_maps"] = format_json(labels);  // The protocol allows no list as a parameter.
  }
  if (record.is_range_unchecked) {
    json["parameters"].erase("is_out_of_range");  // The protocol allows no null as a parameter.
    add_unchecked_range_notice(json["parameters"]);
  }
  std::string binary_data;
  for (const RequestedOutput& output : request.outputs) {
    const std::vector<float> values = get_output_values(prediction, output.name);
    Json entry = describe_outputs(manifest)[output.name];
    // A replayed result is from a version without this output, or its heat maps are withheld or removed.
    if (entry.is_null() || values.empty()) {
      continue;
    }
    const bool is_boolean = entry["datatype"] == "BOOL";
    if (output.is_binary) {
      const std::string bytes =
          is_boolean ? std::string(values.begin(), values.end())
                     : std::string(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(float));
      entry["parameters"] = {{"binary_data_size", bytes.size()}};
      binary_data += bytes;
    } else {
      entry["data"] = is_boolean ? Json(std::vector<bool>(values.begin(), values.end())) : Json(values);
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
  const model::InputDescription& description = manifest.input;
  Json parameters = {
      {"black_value", describe_channel_values(description.channel_black_values, description.black_value)},
      {"white_value", describe_channel_values(description.channel_white_values, description.white_value)}};
  for (const model::ContractTerm& term : model::describe_preprocessing(manifest)) {
    parameters[term.name] = term.value;
  }
  const Json input = {{"name", description.name},
                      {"datatype", "FP32"},
                      {"shape", model::get_onnx_input_shape(manifest)},
                      {"parameters", std::move(parameters)}};
  const Json outputs = describe_outputs(manifest);
  Json thresholds = Json::object();
  for (size_t index = 0; index < manifest.thresholds.size(); ++index) {
    if (const std::optional<double>& threshold = manifest.thresholds[index]) {
      thresholds[manifest.labels[index]] = *threshold;
    }
  }
  return {{"name", manifest.name},
          {"versions", Json::array({version.id.to_hex()})},
          {"platform", "twinfer"},
          {"inputs", Json::array({input})},
          {"outputs", std::vector<Json>(outputs.begin(), outputs.end())},
          {"labels", manifest.labels},
          {"modalities", manifest.eligibility.modalities},
          {"thresholds", std::move(thresholds)}};
}

}  // namespace twinfer::gateway
