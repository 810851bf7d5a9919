#include "gateway/http/stow.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "gateway/http/multipart.h"
#include "gateway/http/stow_response.h"

namespace twinfer::gateway {
namespace {

constexpr std::string_view kDicomMediaType = "application/dicom";

// The weight that the most specific matching range of `accepted_types` gives `media_type` (RFC 9110 12.5.1).
double get_quality(const std::string& accepted_types, std::string_view media_type) {
  // DICOMweb's earlier editions named the types without "dicom+".
  const std::string former_name = "application/" + std::string(media_type.substr(media_type.find('+') + 1));
  for (const std::string_view range : {media_type, {former_name}, {"application/*"}, {"*/*"}}) {
    for (const auto text : absl::StrSplit(accepted_types, ',')) {
      if (MediaType type = parse_media_type(std::string(text)); type.name == range) {
        double quality = 1;
        return absl::SimpleAtod(type.parameters["q"], &quality) ? quality : 1;
      }
    }
  }
  return 0;
}

// Empty if the client accepts neither type.
std::string_view select_response_type(const HttpRequest& request) {
  const std::string accepted_types = request.get_header("Accept");
  const double json_quality = accepted_types.empty() ? 1 : get_quality(accepted_types, kDicomJsonType);
  const double xml_quality = get_quality(accepted_types, kDicomXmlType);
  return xml_quality > json_quality ? kDicomXmlType : json_quality > 0 ? kDicomJsonType : "";
}

HttpResponse handle_stow_request(DicomIntake& intake, const HttpRequest& request) {
  if (!intake.has_models()) {
    return make_error_response(404, "STOW-RS needs dicom.model or default_model in the gateway's configuration");
  }
  const std::string_view response_type = select_response_type(request);
  if (response_type.empty()) {
    return make_error_response(406, fmt::format("Accept allows neither {} nor {}", kDicomJsonType, kDicomXmlType));
  }
  const std::string_view body = request.body.get_contents();
  MediaType type = parse_media_type(request.get_header("Content-Type"));
  Result<std::vector<std::string_view>> files = std::vector{body};
  if (type.name != kDicomMediaType) {
    const std::string part_type = absl::AsciiStrToLower(type.parameters["type"]);
    if (type.name != "multipart/related" || (!part_type.empty() && part_type != kDicomMediaType)) {
      return make_error_response(415, "expected application/dicom, or multipart/related with parts of that type");
    }
    if (type.parameters["boundary"].empty()) {
      return make_error_response(400, "Content-Type has no boundary parameter");
    }
    files = split_parts(body, type.parameters["boundary"]);
  }
  if (!files.is_ok()) {
    return make_error_response(files.get_error());
  }
  std::vector<StoreOutcome> outcomes;
  for (const std::string_view file : *files) {
    outcomes.push_back(
        intake.submit_instance(file, request.claimant, request.caller, request.receipt, request.path_groups[0]));
  }
  return encode_stow_response(outcomes, response_type, request.get_external_path("/v1/requests/"));
}

}  // namespace

void add_stow_routes(HttpServer& server, DicomIntake& intake) {
  server.add_route(HttpServer::Method::kPost, "/dicomweb/studies(?:/([^/]+))?",
                   [&intake](HttpRequest& request) { return handle_stow_request(intake, request); });
}

}  // namespace twinfer::gateway
