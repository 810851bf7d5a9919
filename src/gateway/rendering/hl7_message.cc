#include "gateway/rendering/hl7_message.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/ranges.h>

#include <regex>
#include <set>

#include "gateway/core/image_identifiers.h"
#include "gateway/rendering/instance_header.h"
#include "gateway/rendering/result_picture.h"
#include "imaging/dicom/character_set.h"
#include "model/masks.h"

namespace twinfer::gateway {
namespace {

using Hl7Fields = std::map<size_t, std::string>;  // By position. The values are escaped.

constexpr size_t kControlIdLength = 20;

// A value of two quotation marks would tell the receiver to delete its own.
std::string escape_hl7_text(const std::string& text) {
  constexpr std::string_view kDelimiters = "|^~\\&";
  std::string escaped;
  for (const char character : imaging::decode_utf8_or_latin1(text)) {
    if (const size_t index = kDelimiters.find(character); index != std::string_view::npos) {
      escaped += fmt::format("\\{}\\", "FSRET"[index]);
    } else if (absl::ascii_iscntrl(character) || text == "\"\"") {
      escaped += fmt::format("\\X{:02X}\\", int(character));
    } else {
      escaped += character;
    }
  }
  return escaped;
}

std::string join_components(std::vector<std::string> components) {
  while (!components.empty() && components.back().empty()) {
    components.pop_back();
  }
  std::ranges::transform(components, components.begin(), escape_hl7_text);
  return fmt::to_string(fmt::join(components, "^"));
}

std::string format_segment(std::string_view name, const Hl7Fields& fields) {
  std::string segment(name);
  size_t position = name == "MSH" ? 1 : 0;  // MSH-1 is the first separator itself.
  for (const auto& [field_position, value] : fields) {
    if (!value.empty()) {
      segment += std::string(field_position - std::exchange(position, field_position), '|') + value;
    }
  }
  return segment + '\r';
}

// The offset of MSH-7 applies to every time without one, and an image's times are local.
std::string format_hl7_time(WallTime time) {
  return absl::FormatTime("%Y%m%d%H%M%S%z", absl::FromChrono(time), absl::LocalTimeZone());
}

bool is_hl7_date(const std::string& text) {
  static const std::regex kDate("[0-9]{4}(0[1-9]|1[0-2])(0[1-9]|[12][0-9]|3[01])([0-9]{6})?");
  return std::regex_match(text, kDate);
}

// DICOM has the prefix before the suffix, and up to three spellings. The name type U means "unspecified".
std::string convert_person_name(const std::string& name) {
  for (const auto spelling : absl::StrSplit(name, '=')) {
    std::vector<std::string> parts = absl::StrSplit(spelling, absl::MaxSplits('^', 4));
    parts.resize(5);
    std::swap(parts[3], parts[4]);
    if (std::string converted = join_components(parts); !converted.empty()) {
      return converted;
    }
  }
  return "^^^^^^U";
}

std::string format_patient_segment(const imaging::DicomAttributes& image) {
  const bool has_sex = image.patient_sex == "M" || image.patient_sex == "F" || image.patient_sex == "O";
  return format_segment(
      "PID",
      {{1, "1"},
       {3, image.patient_id.empty() ? "" : join_components({image.patient_id, "", "", image.issuer_of_patient_id})},
       {5, convert_person_name(image.patient_name)},
       {7, is_hl7_date(image.patient_birth_date) ? image.patient_birth_date : ""},
       {8, has_sex ? image.patient_sex : ""}});
}

std::string format_observation_time(const imaging::DicomAttributes& image) {
  static const std::regex kOffset("[+-][01][0-9][0-5][0-9]");
  const std::string time = image.acquisition_time.substr(0, image.acquisition_time.find_first_of("+-"));
  if (is_hl7_date(time)) {
    const std::string offset =
        time == image.acquisition_time ? image.timezone_offset : image.acquisition_time.substr(time.size());
    return time + (std::regex_match(offset, kOffset) ? offset : "");
  }
  return is_hl7_date(image.study_date) ? image.study_date : "";
}

std::string get_priority_code(WorklistPriority priority) { return {"RAS"[size_t(priority)]}; }

// Receivers differ in where they read the priority: OBR-5, OBR-27 or TQ1-9. A TQ1 segment without one means routine.
std::string format_order_segments(const RequestRecord& record, const imaging::DicomAttributes& image,
                                  StudyPriority priority) {
  const std::string code = priority.may_be_higher ? "" : get_priority_code(priority.confirmed);
  const char* meaning = std::array{"Routine", "ASAP", "Stat"}.at(size_t(priority.confirmed));
  const std::string& model_name = record.version->manifest.name;
  const std::string& accession_number = image.accession_number;
  return format_segment(
             "OBR",
             {{1, "1"},
              {2, escape_hl7_text(image.placer_order_number)},
              {3, accession_number.empty() ? "" : join_components({accession_number, image.accession_issuer_name})},
              {4, join_components({model_name, model_name, kPrivateCodingScheme})},
              {5, code},
              {7, format_observation_time(image)},
              {18, escape_hl7_text(accession_number)},
              {19, escape_hl7_text(image.requested_procedure_id)},
              {22, format_hl7_time(record.end_time)},
              {24, "RAD"},
              {25, "P"},
              {27, join_components({"", "", "", "", "", code})}}) +
         (code.empty() ? "" : format_segment("TQ1", {{1, "1"}, {9, join_components({code, meaning, "HL70485"})}}));
}

class ObservationWriter {
 public:
  // `status` is of HL7 table 0085: O describes the order, P is preliminary, and X has no result.
  void add_text(const std::vector<std::string>& code, const std::string& text, const char* status = "O") {
    add_segment({{2, "TX"}, {3, join_components(code)}, {5, escape_hl7_text(text)}, {11, status}});
  }

  void add_number(const std::vector<std::string>& code, double number, Hl7Fields fields = {}) {
    const bool is_finite = std::isfinite(number);
    fields.insert({{2, "NM"},
                   {3, join_components(code)},
                   {5, is_finite ? fmt::format("{:.6f}", number) : ""},
                   {11, is_finite ? "P" : "X"}});
    add_segment(std::move(fields));
  }

  const std::string& get_segments() const { return segments_; }

 private:
  void add_segment(Hl7Fields fields) {
    fields[1] = std::to_string(++segment_count_);
    segments_ += format_segment("OBX", fields);
  }

  size_t segment_count_ = 0;
  std::string segments_;
};

void write_score_observations(const ModelFindings& findings, const RequestRecord& record, ObservationWriter& writer) {
  const model::Manifest& manifest = record.version->manifest;
  const model::Prediction prediction = model::compute_prediction(manifest, record.logits_fixed_point);
  for (const size_t index : model::rank_labels(manifest, prediction)) {
    const std::string& label = manifest.labels[index];
    std::vector<std::string> code = {label, label, kPrivateCodingScheme};
    if (const auto options = findings.find(label); options != findings.end() && !options->second.code.empty()) {
      code = {options->second.code, label, options->second.coding_scheme};
    }
    Hl7Fields fields;
    if (const std::optional<bool> is_positive = prediction.findings[index]) {
      fields = {{7, fmt::format("<{:.6f}", manifest.thresholds[index].value_or(0))}, {8, *is_positive ? "POS" : "NEG"}};
    }
    writer.add_number(code, prediction.scores[index], std::move(fields));
  }
  for (const model::HeatMap& mask : prediction.masks) {
    writer.add_number({mask.label + "/area", mask.label + " area fraction", kPrivateCodingScheme},
                      model::compute_mask_area(mask));
  }
}

std::string format_observation_segments(const ModelFindings& findings, const RequestRecord& record,
                                        const imaging::DicomAttributes& image, StudyPriority priority) {
  ObservationWriter writer;
  writer.add_text({"113014", "DICOM Study", "DCM"}, image.study_instance_uid);
  writer.add_text({"121112", "Source of Measurement", "DCM"}, image.sop_instance_uid);
  writer.add_text({"111003", "Algorithm Version", "DCM"}, record.version->id.to_hex());
  writer.add_text({"request", "Request ID", kPrivateCodingScheme}, record.id.to_hex());
  std::set<RequestId> predecessor_ids(record.superseded_ids.begin(), record.superseded_ids.end());
  predecessor_ids.insert(record.sent_predecessor_ids.begin(), record.sent_predecessor_ids.end());
  for (const RequestId& id : predecessor_ids) {
    writer.add_text({"supersedes", "Superseded Request ID", kPrivateCodingScheme}, id.to_hex());
  }
  if (priority.may_be_higher) {
    writer.add_text({"min-priority", "Minimum Priority of the Study", kPrivateCodingScheme},
                    get_priority_code(priority.confirmed));
  }
  const std::vector<std::string> comment_code = {"121106", "Comment", "DCM"};
  if (const std::string failure = describe_missing_scores(record); !failure.empty()) {
    writer.add_text(comment_code, failure, "X");
  } else {
    write_score_observations(findings, record, writer);
  }
  if (const std::string& intended_use = record.version->manifest.intended_use; !intended_use.empty()) {
    writer.add_text({"intended-use", "Intended Use", kPrivateCodingScheme}, intended_use);
  }
  return writer.get_segments();
}

}  // namespace

std::string get_control_id(RequestId id) { return id.to_hex().substr(0, kControlIdLength); }

std::string build_result_message(const Hl7Parties& parties, const ModelFindings& findings, const RequestRecord& record,
                                 const imaging::DicomAttributes& image, StudyPriority study_priority) {
  const imaging::DicomAttributes text = convert_attributes_to_utf8(image);
  return format_segment("MSH", {{2, "^~\\&"},
                                {3, escape_hl7_text(parties.sending_application)},
                                {4, escape_hl7_text(parties.sending_facility)},
                                {5, escape_hl7_text(parties.receiving_application)},
                                {6, escape_hl7_text(parties.receiving_facility)},
                                {7, format_hl7_time(record.end_time)},
                                {9, "ORU^R01^ORU_R01"},
                                {10, get_control_id(record.id)},
                                {11, "P"},
                                {12, "2.5.1"},
                                {18, "UNICODE UTF-8"}}) +
         format_patient_segment(text) + format_order_segments(record, text, study_priority) +
         format_observation_segments(findings, record, text, study_priority);
}

Result<Acknowledgement> parse_acknowledgement(std::string_view message) {
  constexpr size_t kMaxErrorCodeLength = 8;
  static const std::regex kCode("[AC][AER]");
  if (!message.starts_with("MSH") || message.size() < 5) {
    return Error{ErrorCode::kUnavailable, "the response is no HL7 message"};
  }
  Acknowledgement acknowledgement;
  size_t segment_count = 0;
  for (const auto segment : absl::StrSplit(std::string(message), absl::ByAnyChar("\r\n"))) {
    std::vector<std::string> fields = absl::StrSplit(segment, message[3]);
    fields.resize(4);
    if (fields[0] == "MSA") {
      ++segment_count;
      acknowledgement.code = fields[1];
      acknowledgement.control_id = fields[2];
    } else if (const std::string code = fields[3].substr(0, fields[3].find(message[4]));
               fields[0] == "ERR" && code.size() <= kMaxErrorCodeLength &&
               std::ranges::all_of(code, absl::ascii_isdigit)) {
      acknowledgement.error_code = code;
    }
  }
  if (segment_count != 1 || acknowledgement.code.size() != 2 || !std::regex_match(acknowledgement.code, kCode)) {
    return Error{ErrorCode::kUnavailable, "the response lacks one MSA segment with a valid acknowledgement code"};
  }
  return acknowledgement;
}

}  // namespace twinfer::gateway
