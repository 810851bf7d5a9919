#include "cli/load/gateway_upload.h"

#include <png.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "transport/http_client.h"

namespace twinfer::cli {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration kRetryDelay = 200ms;
// Below the gateway's limit of 60 s.
constexpr int kMaxPollSeconds = 30;

// Fails with kUnavailable if a repetition may succeed.
Result<nlohmann::json> parse_response(const Result<transport::HttpResponse>& response) {
  if (!response.is_ok()) {
    return add_context(response.get_error(), "the gateway");
  }
  nlohmann::json body = nlohmann::json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (response->status / 100 == 2 && body.is_object() && body["request_id"].is_string()) {
    return body;
  }
  const bool is_temporary = response->status == 503 || response->status == 507;
  return make_error(is_temporary ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument,
                    "the gateway answered with status {}: {}", response->status, response->body);
}

Result<client::AttemptResult> parse_outcome(nlohmann::json& request) {
  if (request["is_out_of_range"] == true) {
    return client::AttemptResult{.is_out_of_range = true};
  }
  nlohmann::json logits = request["logits_fixed_point"];
  for (const char* key : {"heat_maps_fixed_point", "masks_fixed_point"}) {
    if (const nlohmann::json& maps = request[key]; logits.is_array() && maps.is_array()) {
      logits.insert(logits.end(), maps.begin(), maps.end());
    }
  }
  if (!logits.is_array() || !std::ranges::all_of(logits, &nlohmann::json::is_number_integer)) {
    return make_error(ErrorCode::kUnavailable, "the gateway's request failed: {}", request["error"].dump());
  }
  return client::AttemptResult{.logits_fixed_point = logits.get<std::vector<int64_t>>()};
}

}  // namespace

Result<config::Address> parse_gateway_url(std::string_view url) {
  constexpr std::string_view kScheme = "http://";
  if (!url.starts_with(kScheme)) {
    return make_error(ErrorCode::kInvalidArgument, "--gateway-url is '{}', expected http://HOST:PORT", url);
  }
  url.remove_suffix(url.ends_with('/') ? 1 : 0);
  const Result<config::Address> address = config::Address::parse_text(url.substr(std::min(kScheme.size(), url.size())));
  return address.is_ok() ? address : add_context(address.get_error(), "--gateway-url");
}

Result<std::string> create_upload(const LoadModel& model, uint32_t scan_index) {
  const model::Node& node = model.compiled.manifest.program.nodes[0];
  const auto& range = std::get<model::Input>(node.operation);
  const RingArray& scan = model.scans[scan_index % model.scans.size()];
  const size_t channel_count = node.shape.channel_count == 3 ? 3 : 1;
  const size_t pixel_count = scan.size() / node.shape.channel_count;
  const size_t centre = size_t{node.shape.height} / 2 * node.shape.width + node.shape.width / 2;
  const size_t mark_index = centre - std::min(centre, kMarkPixelCount / 2);
  const auto step_count = static_cast<uint64_t>(std::max<int64_t>(int64_t{range.maximum} - range.minimum, 1));
  std::vector<uint8_t> samples(pixel_count * channel_count);
  for (size_t index = 0; index < samples.size(); ++index) {
    const size_t pixel = index / channel_count;
    const uint32_t level = scan[pixel * node.shape.channel_count + index % channel_count] - range.minimum;
    const bool is_mark = pixel >= mark_index && pixel < mark_index + kMarkPixelCount;
    samples[index] = is_mark ? 255 * (scan_index >> (pixel - mark_index) & 1) : 255 * uint64_t{level} / step_count;
  }
  png_image image{.version = PNG_IMAGE_VERSION,
                  .width = node.shape.width,
                  .height = node.shape.height,
                  .format = channel_count == 3 ? PNG_FORMAT_RGB : PNG_FORMAT_GRAY,
                  .flags = PNG_IMAGE_FLAG_FAST};
  png_alloc_size_t byte_count = PNG_IMAGE_PNG_SIZE_MAX(image);
  std::string file(byte_count, '\0');
  if (png_image_write_to_memory(&image, file.data(), &byte_count, 0, samples.data(), 0, nullptr) == 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot encode scan {} as a PNG: {}", scan_index, image.message);
  }
  file.resize(byte_count);
  return file;
}

client::Response upload_scan(const LoadGateway& gateway, const LoadModel& model, ModelVersionId version_id,
                             uint32_t scan_index, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  client::Response response{.request_id = RequestId::generate(get_system_random()),
                            .version_id = version_id,
                            .result = client::AttemptResult(),
                            .attempt_count = 1};
  const Result<std::string> file = create_upload(model, scan_index);
  if (!file.is_ok()) {
    response.result = file.get_error();
    return response;
  }
  transport::HttpUpload upload{{{"Idempotency-Key", response.request_id.to_hex()}}, *file};
  transport::HttpUpload poll{.is_post = false};
  if (!gateway.authorization.empty()) {
    upload.headers["Authorization"] = poll.headers["Authorization"] = gateway.authorization;
  }
  const std::string upload_target =
      fmt::format("/v1/models/{}/requests?version={}", model.compiled.manifest.name, version_id.to_hex());
  std::string poll_target;  // Empty until the gateway has accepted the scan.
  do {
    Result<nlohmann::json> request = parse_response(
        poll_target.empty()
            ? transport::fetch_http_page(gateway.address, upload_target, deadline - Clock::now(), &upload)
            : transport::fetch_http_page(gateway.address, poll_target, deadline - Clock::now(), &poll));
    if (!request.is_ok()) {
      response.result = request.get_error();
      if (request.get_error().code != ErrorCode::kUnavailable) {
        return response;
      }
      std::this_thread::sleep_for(std::min(kRetryDelay, deadline - Clock::now()));
      continue;
    }
    if (const auto id = RequestId::parse_hex((*request)["request_id"].get<std::string>()); id.is_ok()) {
      response.request_id = *id;
    }
    if ((*request)["status"] != "pending") {
      response.result = parse_outcome(*request);
      response.status = response.result.is_ok() ? client::RequestStatus::kSucceeded : client::RequestStatus::kFailed;
      return response;
    }
    poll_target = fmt::format("/v1/requests/{}?wait_s={}", response.request_id.to_hex(), kMaxPollSeconds);
  } while (Clock::now() < deadline);
  if (poll_target.empty()) {
    response.status = client::RequestStatus::kRefused;
  } else {
    response.result = make_error(ErrorCode::kDeadlineExceeded, "the gateway had no outcome within --deadline-s");
  }
  return response;
}

}  // namespace twinfer::cli
