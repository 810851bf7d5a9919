// Request and response bodies of the Open Inference Protocol, with the binary tensor extension.
#pragma once

#include "gateway/core/request.h"
#include "gateway/http/response.h"

namespace twinfer::gateway {

// Gives the length of the JSON at the start of a body. Tensors follow it, little-endian and row-major.
inline constexpr const char* kJsonLengthHeader = "Inference-Header-Content-Length";

struct RequestedOutput {
  std::string name;  // "logits", "scores", "findings", "heat_maps" or "masks".
  bool is_binary = false;
};

struct InferenceRequest {
  std::optional<std::string> id;
  std::optional<Priority> priority;
  std::vector<float> tensor;  // In the model's ONNX input shape. The values are not yet checked.
  std::vector<RequestedOutput> outputs;
};

// `json_length` is the value of kJsonLengthHeader, or empty. Errors name the received and the expected value.
Result<InferenceRequest> parse_inference_request(const model::Manifest& manifest, std::string_view body,
                                                 const std::string& json_length);

// `record` has succeeded.
HttpResponse encode_inference_response(const InferenceRequest& request, const RequestRecord& record);

Json describe_model(const model::ModelVersion& version);

}  // namespace twinfer::gateway
