#include "gateway/http/stow_response.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

namespace twinfer::gateway {
namespace {

// Its keys are sorted, as DICOM JSON requires of tags.
using Dataset = nlohmann::json;

constexpr const char* kReferencedSopClassUid = "00081150";
constexpr const char* kReferencedSopInstanceUid = "00081155";
constexpr const char* kRetrieveUrl = "00081190";
constexpr const char* kWarningReason = "00081196";
constexpr const char* kFailureReason = "00081197";
constexpr const char* kFailedSopSequence = "00081198";
constexpr const char* kReferencedSopSequence = "00081199";
constexpr const char* kOtherFailuresSequence = "0008119A";
constexpr const char* kPrivateCreator = "00090010";
constexpr const char* kPrivateRequestPath = "00091001";
constexpr const char* kPrivateCause = "00091002";

void append_value(Dataset& dataset, const char* tag, const char* value_representation, Dataset value) {
  dataset[tag]["vr"] = value_representation;
  dataset[tag]["Value"].push_back(std::move(value));
}

// The gateway keeps no image, so there is nothing to retrieve, which an empty value states.
void add_retrieve_url(Dataset& dataset) { dataset[kRetrieveUrl]["vr"] = "UR"; }

bool is_stored(const StoreOutcome& outcome) {
  return outcome.status == StoreStatus::kAccepted || outcome.status == StoreStatus::kFiltered;
}

// Values from a file may hold bytes that neither JSON nor XML can carry.
std::string make_printable(std::string text) {
  std::ranges::replace_if(text, std::not_fn(absl::ascii_isprint), '?');
  return text;
}

void append_outcome(const StoreOutcome& outcome, const std::string& request_path_prefix, Dataset& response) {
  Dataset item;
  const bool has_uids = !outcome.sop_class_uid.empty() && !outcome.sop_instance_uid.empty();
  if (has_uids) {
    append_value(item, kReferencedSopClassUid, "UI", make_printable(outcome.sop_class_uid));
    append_value(item, kReferencedSopInstanceUid, "UI", make_printable(outcome.sop_instance_uid));
  }
  const bool is_referenced = has_uids && is_stored(outcome);
  if (is_referenced) {
    add_retrieve_url(item);
  }
  append_value(item, kPrivateCreator, "LO", "TWINFER");
  if (outcome.request_id) {
    append_value(item, kPrivateRequestPath, "UR", request_path_prefix + outcome.request_id->to_hex());
  } else {
    append_value(item, is_referenced ? kWarningReason : kFailureReason, "US", uint16_t(outcome.status));
    append_value(item, kPrivateCause, "UT", make_printable(outcome.comment));
  }
  append_value(response,
               is_referenced ? kReferencedSopSequence
               : has_uids    ? kFailedSopSequence
                             : kOtherFailuresSequence,
               "SQ", std::move(item));
}

// PS3.19 A.1. A private attribute's tag omits its block, and names its creator.
std::string format_xml_attributes(const Dataset& dataset) {
  std::string text;
  for (const auto& [tag, attribute] : dataset.items()) {
    const bool is_private = tag > kPrivateCreator;
    text += fmt::format(R"(<DicomAttribute tag="{}" vr="{}"{}>)", is_private ? "000900" + tag.substr(6) : tag,
                        attribute["vr"].get<std::string>(), is_private ? R"( privateCreator="TWINFER")" : "");
    size_t number = 0;
    for (const Dataset& value : attribute.value("Value", Dataset::array())) {
      const std::string contents =
          value.is_object() ? format_xml_attributes(value)
          : value.is_string()
              ? absl::StrReplaceAll(value.get<std::string>(), {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}})
              : value.dump();
      text += fmt::format(R"(<{0} number="{1}">{2}</{0}>)", value.is_object() ? "Item" : "Value", ++number, contents);
    }
    text += "</DicomAttribute>";
  }
  return text;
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

HttpResponse encode_stow_response(const std::vector<StoreOutcome>& outcomes, std::string_view media_type,
                                  const std::string& request_path_prefix) {
  Dataset dataset;
  add_retrieve_url(dataset);
  for (const StoreOutcome& outcome : outcomes) {
    append_outcome(outcome, request_path_prefix, dataset);
  }
  HttpResponse response = {select_http_status(outcomes), std::string(media_type)};
  response.body = media_type == kDicomJsonType
                      ? dataset.dump() + "\n"
                      : fmt::format(R"(<?xml version="1.0" encoding="UTF-8"?><NativeDicomModel xml:space="preserve" )"
                                    R"(xmlns="http://dicom.nema.org/PS3.19/models/NativeDICOM">{}</NativeDicomModel>)",
                                    format_xml_attributes(dataset));
  if (response.status == 503) {
    response.headers["Retry-After"] = "1";
  }
  return response;
}

}  // namespace twinfer::gateway
