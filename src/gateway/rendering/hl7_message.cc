#include "gateway/rendering/hl7_message.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <regex>
#include <set>

#include "base/local_time.h"
#include "gateway/core/image_identifiers.h"
#include "gateway/rendering/instance_header.h"
#include "gateway/rendering/result_picture.h"
#include "imaging/dicom/character_set.h"
#include "model/masks.h"

namespace twinfer::gateway {
namespace {

using Hl7Fields = std::map<size_t, std::string>;  // By position. The values are escaped.

// The first character of a retraction's control ID, by the index of its subject.
constexpr std::string_view kRetractionPrefixes = "WXYZ";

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

std::string join_components(std::vector<std::string> components, std::string_view separator = "^") {
  while (!components.empty() && components.back().empty()) {
    components.pop_back();
  }
  std::ranges::transform(components, components.begin(), escape_hl7_text);
  return fmt::to_string(fmt::join(components, separator));
}

// The components of the type HD, whose universal ID and type are both present or both absent. HL7 table 0301 spells
// X400 and X500 in lower case, and has L for a local scheme.
std::vector<std::string> list_issuer_components(const std::string& name, const std::string& uid,
                                                const std::string& uid_type) {
  const std::string type = uid_type.empty() ? "L" : uid_type;
  return {name, uid, uid.empty() ? "" : type.starts_with('X') ? absl::AsciiStrToLower(type) : type};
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

std::string format_hl7_time(WallTime time, bool has_offset) {
  const absl::Time instant = absl::FromChrono(time);
  return absl::FormatTime(has_offset ? "%Y%m%d%H%M%S%z" : "%Y%m%d%H%M%S", instant, get_local_offset(instant));
}

// MSH-7 has no offset, since that would apply to the image's local times, whose offset may be unknown or another.
std::string format_header_segment(const Hl7Parties& parties, WallTime time, const std::string& control_id) {
  const auto format_party = [](const std::string& name) { return join_components(absl::StrSplit(name, '^')); };
  return format_segment("MSH", {{2, "^~\\&"},
                                {3, format_party(parties.sending_application)},
                                {4, format_party(parties.sending_facility)},
                                {5, format_party(parties.receiving_application)},
                                {6, format_party(parties.receiving_facility)},
                                {7, format_hl7_time(time, /*has_offset=*/false)},
                                {9, "ORU^R01^ORU_R01"},
                                {10, control_id},
                                {11, "P"},
                                {12, "2.5.1"},
                                {18, "UNICODE UTF-8"}});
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

std::string format_patient_segment(const wire::Hl7Subject& subject, const imaging::DicomAttributes& image) {
  const bool has_sex = image.patient_sex == "M" || image.patient_sex == "F" || image.patient_sex == "O";
  return format_segment("PID", {{1, "1"},
                                {3, subject.patient_identifier()},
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

// Receivers differ in where they read the priority: OBR-5, OBR-27 or TQ1-9. A TQ1 segment without one means routine.
std::string format_order_segments(const RequestRecord& record, const wire::Hl7Subject& subject,
                                  const std::string& observation_time, WallTime report_time,
                                  WorklistPriority priority) {
  const bool is_stat = priority == WorklistPriority::kStat;
  const std::string& model_name = record.version->manifest.name;
  return format_segment("OBR", {{1, "1"},
                                {2, subject.placer_order_number()},
                                {3, subject.filler_order_number()},
                                {4, join_components({model_name, model_name, kPrivateCodingScheme})},
                                {5, is_stat ? "S" : ""},
                                {7, observation_time},
                                {18, subject.accession_number()},
                                {19, subject.requested_procedure_id()},
                                {22, format_hl7_time(report_time, /*has_offset=*/true)},
                                {24, "RAD"},
                                {25, "P"},
                                {27, is_stat ? "^^^^^S" : ""}}) +
         (is_stat ? format_segment("TQ1", {{1, "1"}, {9, "S^Stat^HL70485"}}) : "");
}

class ObservationWriter {
 public:
  // `status` is of HL7 table 0085: O describes the order, P is preliminary, X has no result, and W marks the original
  // as wrong. `sub_id` distinguishes segments with one code.
  void add_text(const std::vector<std::string>& code, const std::string& text, const char* status = "O",
                const std::string& sub_id = "") {
    add_segment({{2, "TX"}, {3, join_components(code)}, {4, sub_id}, {5, escape_hl7_text(text)}, {11, status}});
  }

  void retract_number(const std::vector<std::string>& code) {
    add_segment({{2, "NM"}, {3, join_components(code)}, {11, "W"}});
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

std::vector<std::string> get_label_code(const ModelFindings& findings, const std::string& label) {
  if (const auto options = findings.find(label); options != findings.end() && !options->second.code.empty()) {
    return {options->second.code, label, options->second.coding_scheme};
  }
  return {label, label, kPrivateCodingScheme};
}

std::vector<std::string> get_area_code(const std::string& label) {
  return {label + "/area", label + " area fraction", kPrivateCodingScheme};
}

std::vector<std::string> get_comment_code() { return {"121106", "Comment", "DCM"}; }

void write_score_observations(const ModelFindings& findings, const RequestRecord& record,
                              const imaging::DicomAttributes& image, ObservationWriter& writer) {
  const model::Manifest& manifest = record.version->manifest;
  const model::Prediction prediction = model::compute_prediction(manifest, record.logits_fixed_point);
  for (const size_t index : model::rank_labels(manifest, prediction)) {
    Hl7Fields fields;
    if (const std::optional<bool> is_positive = prediction.findings[index]) {
      fields = {{7, fmt::format("<{:.6f}", manifest.thresholds[index].value_or(0))}, {8, *is_positive ? "POS" : "NEG"}};
    }
    writer.add_number(get_label_code(findings, manifest.labels[index]), prediction.scores[index], std::move(fields));
  }
  for (const model::HeatMap& mask : prediction.masks) {
    writer.add_number(get_area_code(mask.label), model::compute_image_fraction(mask, find_input_region(record, image)));
  }
}

// The observations that identify the result, and the lower bound of the priority.
ObservationWriter start_observations(const RequestRecord& record, const std::string& study_uid,
                                     const std::string& image_uid, WorklistPriority priority) {
  ObservationWriter writer;
  writer.add_text({"113014", "DICOM Study", "DCM"}, study_uid);
  writer.add_text({"121112", "Source of Measurement", "DCM"}, image_uid);
  if (!record.is_unbound) {
    writer.add_text({"111003", "Algorithm Version", "DCM"}, record.version->id.to_hex());
  }
  writer.add_text({"request", "Request ID", kPrivateCodingScheme}, record.id.to_hex());
  if (priority != WorklistPriority::kStat) {
    writer.add_text({"min-priority", "Minimum Priority of the Study", kPrivateCodingScheme},
                    priority == WorklistPriority::kAsap ? "A" : "R");
  }
  return writer;
}

std::string format_observation_segments(const ModelFindings& findings, const RequestRecord& record,
                                        const imaging::DicomAttributes& image, WorklistPriority priority) {
  ObservationWriter writer = start_observations(record, image.study_instance_uid, image.sop_instance_uid, priority);
  std::set<RequestId> predecessor_ids(record.superseded_ids.begin(), record.superseded_ids.end());
  predecessor_ids.insert(record.sent_predecessor_ids.begin(), record.sent_predecessor_ids.end());
  for (size_t number = 0; const RequestId& id : predecessor_ids) {
    writer.add_text({"supersedes", "Superseded Request ID", kPrivateCodingScheme}, id.to_hex(), "O",
                    std::to_string(++number));
  }
  if (const std::string failure = describe_missing_scores(record); !failure.empty()) {
    writer.add_text(get_comment_code(), failure, "X");
  } else {
    write_score_observations(findings, record, image, writer);
  }
  if (const std::string& intended_use = record.version->manifest.intended_use; !intended_use.empty()) {
    writer.add_text({"intended-use", "Intended Use", kPrivateCodingScheme}, intended_use);
  }
  return writer.get_segments();
}

// The text of `image` is in UTF-8.
wire::Hl7Subject format_subject_fields(const imaging::DicomAttributes& image) {
  wire::Hl7Subject subject;
  if (!image.patient_id.empty()) {
    const std::string issuer = join_components(
        list_issuer_components(image.issuer_of_patient_id, image.patient_issuer_uid, image.patient_issuer_uid_type),
        "&");
    subject.set_patient_identifier(escape_hl7_text(image.patient_id) + (issuer.empty() ? "" : "^^^" + issuer));
  }
  if (!image.accession_number.empty()) {
    std::vector<std::string> components = list_issuer_components(
        image.accession_issuer_name, image.accession_issuer_uid, image.accession_issuer_uid_type);
    components.insert(components.begin(), image.accession_number);
    subject.set_filler_order_number(join_components(components));
  }
  subject.set_placer_order_number(escape_hl7_text(image.placer_order_number));
  subject.set_accession_number(escape_hl7_text(image.accession_number));
  subject.set_requested_procedure_id(escape_hl7_text(image.requested_procedure_id));
  return subject;
}

// Empty if `text` has fewer parts.
std::string get_hl7_part(const std::string& text, char separator, size_t index) {
  const std::vector<std::string> parts = absl::StrSplit(text, separator);
  return index < parts.size() ? std::string(absl::StripAsciiWhitespace(parts[index])) : "";
}

}  // namespace

std::string get_control_id(RequestId id) { return id.to_hex().substr(0, kControlIdLength); }

std::string get_retraction_control_id(RequestId id, size_t subject_index) {
  return kRetractionPrefixes.at(subject_index) + id.to_hex().substr(0, kControlIdLength - 1);
}

std::optional<ControlIdSource> parse_control_id(const std::string& control_id) {
  if (control_id.size() != kControlIdLength) {
    return std::nullopt;
  }
  const size_t index = kRetractionPrefixes.find(control_id[0]);
  const bool is_retraction = index != std::string_view::npos;
  const std::string prefix = control_id.substr(is_retraction ? 1 : 0);
  const size_t suffix_length = RequestId().to_hex().size() - prefix.size();
  const Result<RequestId> first = RequestId::parse_hex(prefix + std::string(suffix_length, '0'));
  const Result<RequestId> last = RequestId::parse_hex(prefix + std::string(suffix_length, 'f'));
  if (!first.is_ok() || !last.is_ok()) {
    return std::nullopt;
  }
  return ControlIdSource{*first, *last, is_retraction ? std::optional(index) : std::nullopt};
}

wire::Hl7Subject create_hl7_subject(const imaging::DicomAttributes& image) {
  return format_subject_fields(convert_attributes_to_utf8(image));
}

wire::Hl7Subject get_sent_subject(const wire::Delivery& delivery, const wire::ImageIdentifiers& image) {
  return delivery.has_sent_subject() ? delivery.sent_subject()
                                     : format_subject_fields({.patient_id = image.patient_id(),
                                                              .issuer_of_patient_id = image.issuer_of_patient_id(),
                                                              .accession_number = image.accession_number()});
}

std::vector<wire::Hl7Subject> list_sent_subjects(const wire::Delivery& delivery, const wire::ImageIdentifiers& image) {
  std::vector<wire::Hl7Subject> subjects = {get_sent_subject(delivery, image)};
  subjects.insert(subjects.end(), delivery.former_subjects().begin(), delivery.former_subjects().end());
  return subjects;
}

void record_sent_subject(const wire::Hl7Subject& subject, wire::Delivery& delivery) {
  const std::vector<wire::Hl7Subject> subjects =
      delivery.has_sent_subject() ? list_sent_subjects(delivery, {}) : std::vector<wire::Hl7Subject>();
  delivery.clear_former_subjects();
  for (const wire::Hl7Subject& former : subjects) {
    if (former.accession_number() != subject.accession_number() &&
        size_t(delivery.former_subjects_size()) + 1 < kRetractionPrefixes.size()) {
      *delivery.add_former_subjects() = former;
    }
  }
  *delivery.mutable_sent_subject() = subject;
}

std::string build_result_message(const Hl7Parties& parties, const ModelFindings& findings, const RequestRecord& record,
                                 const imaging::DicomAttributes& image, WorklistPriority priority) {
  const imaging::DicomAttributes text = convert_attributes_to_utf8(image);
  const wire::Hl7Subject subject = format_subject_fields(text);
  return format_header_segment(parties, record.end_time, get_control_id(record.id)) +
         format_patient_segment(subject, text) +
         format_order_segments(record, subject, format_observation_time(text), record.end_time, priority) +
         format_observation_segments(findings, record, text, priority);
}

std::string build_retraction_message(const Hl7Parties& parties, const ModelFindings& findings,
                                     const RequestRecord& record, const wire::ImageIdentifiers& image,
                                     const wire::Hl7Subject& subject, const std::string& control_id,
                                     WorklistPriority priority) {
  const model::Manifest& manifest = record.version->manifest;
  ObservationWriter writer = start_observations(record, image.study_instance_uid(), image.sop_instance_uid(), priority);
  writer.add_text(get_comment_code(), "The result of this request is retracted, since its image was corrected.", "W");
  for (const std::string& label : manifest.labels) {
    writer.retract_number(get_label_code(findings, label));
  }
  for (const model::OutputDescription& output : manifest.outputs) {
    for (const std::string& label : output.is_mask ? output.map_labels : std::vector<std::string>()) {
      writer.retract_number(get_area_code(label));
    }
  }
  const WallTime time = get_wall_time();
  return format_header_segment(parties, time, control_id) + format_patient_segment(subject, {}) +
         format_order_segments(record, subject, "", time, priority) + writer.get_segments();
}

std::string Acknowledgement::describe_refusal() const {
  return fmt::format("the receiver answered with {}{}{}", code, error_code.empty() ? "" : " and the error code ",
                     error_code);
}

Result<Acknowledgement> parse_acknowledgement(std::string_view message) {
  constexpr size_t kMaxErrorCodeLength = 8;
  static const std::regex kCode("[AC][AER]");
  if (!message.starts_with("MSH") || message.size() < 8) {
    return Error{ErrorCode::kUnavailable, "the response is no HL7 message"};
  }
  const char component_separator = message[4];
  const char subcomponent_separator = message[7];
  Acknowledgement acknowledgement;
  size_t segment_count = 0;
  for (const auto segment : absl::StrSplit(std::string(message), absl::ByAnyChar("\r\n"))) {
    const auto get_field = [&](size_t position) { return get_hl7_part(std::string(segment), message[3], position); };
    std::vector<std::string> error_codes;
    if (get_field(0) == "MSA") {
      ++segment_count;
      acknowledgement.code = get_field(1);
      acknowledgement.control_id = get_field(2);
      error_codes = {get_hl7_part(get_field(6), component_separator, 0)};
    } else if (get_field(0) == "ERR") {
      const std::string first_error = get_hl7_part(get_field(1), message[5], 0);
      error_codes = {get_hl7_part(get_hl7_part(first_error, component_separator, 3), subcomponent_separator, 0),
                     get_hl7_part(get_field(3), component_separator, 0)};
    }
    for (const std::string& code : error_codes) {
      if (!code.empty() && code.size() <= kMaxErrorCodeLength && std::ranges::all_of(code, absl::ascii_isdigit)) {
        acknowledgement.error_code = code;
      }
    }
  }
  if (segment_count != 1 || acknowledgement.code.size() != 2 || !std::regex_match(acknowledgement.code, kCode)) {
    return Error{ErrorCode::kUnavailable, "the response lacks one MSA segment with a valid acknowledgement code"};
  }
  return acknowledgement;
}

}  // namespace twinfer::gateway
