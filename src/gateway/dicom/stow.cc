#include "gateway/dicom/stow.h"

#include <absl/strings/ascii.h>

#include "gateway/http/multipart.h"

namespace twinfer::gateway {
namespace {

constexpr std::string_view kDicomMediaType = "application/dicom";

Json describe_attribute(const char* value_representation, Json value) {
  return {{"vr", value_representation}, {"Value", Json::array({std::move(value)})}};
}

bool is_stored(const StoreOutcome& outcome) {
  return outcome.status == StoreStatus::kAccepted || outcome.status == StoreStatus::kFiltered;
}

Json describe_outcome(const StoreOutcome& outcome) {
  Json item = Json::object();
  if (!outcome.comment.empty()) {
    item["00000902"] = describe_attribute("LO", outcome.comment);  // Error Comment
  }
  item["00081150"] = describe_attribute("UI", outcome.sop_class_uid);
  item["00081155"] = describe_attribute("UI", outcome.sop_instance_uid);
  if (outcome.request_id) {
    item["00081190"] = describe_attribute("UR", "/v1/requests/" + outcome.request_id->to_hex());  // Retrieve URL
  } else {
    // Warning Reason or Failure Reason
    item[is_stored(outcome) ? "00081196" : "00081197"] = describe_attribute("US", uint16_t(outcome.status));
  }
  return item;
}

int select_http_status(const std::vector<StoreOutcome>& outcomes) {
  const auto count_status = [&](StoreStatus status) -> size_t {
    return std::ranges::count(outcomes, status, &StoreOutcome::status);
  };
  if (count_status(StoreStatus::kAccepted) == outcomes.size()) {
    return 200;
  }
  // A client that reads only the status must send these again. The accepted ones then count as duplicates.
  if (count_status(StoreStatus::kOutOfResources) > 0) {
    return 503;
  }
  return std::ranges::any_of(outcomes, is_stored) ? 202 : 409;
}

}  // namespace

HttpResponse handle_stow_request(DicomIntake& intake, std::string_view content_type, std::string_view body,
                                 std::string_view study_instance_uid) {
  MediaType type = parse_media_type(std::string(content_type));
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
  Json result = Json::object();
  for (const std::string_view file : *files) {
    const StoreOutcome& outcome =
        outcomes.emplace_back(intake.store_instance(file, Priority::kLive, study_instance_uid));
    Json& sequence = result[is_stored(outcome) ? "00081199" : "00081198"];  // Referenced or Failed SOP Sequence
    sequence["vr"] = "SQ";
    sequence["Value"].push_back(describe_outcome(outcome));
  }
  HttpResponse response = make_json_response(result, select_http_status(outcomes));
  response.content_type = "application/dicom+json";
  return response;
}

}  // namespace twinfer::gateway
