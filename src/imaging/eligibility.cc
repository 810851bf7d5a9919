#include "imaging/eligibility.h"

#include <dcmtk/dcmdata/dcuid.h>
#include <fmt/format.h>

#include <algorithm>

#include "imaging/dicom/character_set.h"
#include "imaging/dicom/dataset.h"
#include "imaging/dicom/terms.h"

namespace twinfer::imaging {
namespace {

constexpr size_t kMaxTermCount = 64;
constexpr size_t kMaxTermLength = 32;

Status validate_terms(std::string_view list_name, const TermSet& terms) {
  const auto is_term = [](const std::string& term) {
    return term == kAnyTerm || (term.size() <= kMaxTermLength && term.find_first_not_of(" _") != std::string::npos &&
                                term.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789 _") == std::string::npos);
  };
  if (terms.empty() || terms.size() > kMaxTermCount || !std::ranges::all_of(terms, is_term)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the eligible {} must be * or 1 to {} comma-separated DICOM terms, each of 1 to {} ASCII letters, "
        "digits, spaces and underscores",
        list_name, kMaxTermCount, kMaxTermLength);
  }
  return {};
}

std::string format_cause(IneligibilityCause cause) {
  return fmt::format("ineligible ({}): ", kIneligibilityCauseNames[static_cast<size_t>(cause)]);
}

// One of the lists of a model or a site.
struct TermList {
  const TermSet& terms;
  const char* owner;
  bool allows_absence;

  Error make_mismatch_error(IneligibilityCause cause, std::string_view attribute, std::string_view problem) const {
    TermSet named_terms = terms;
    named_terms.erase("");
    return make_ineligibility_error(
        cause, fmt::format("{} {}; {} takes {}", attribute, problem, owner, fmt::join(named_terms, ", ")));
  }
};

constexpr std::string_view kOtherValue = "has another value";

Status check_modality(const DicomAttributes& attributes, const TermList& list) {
  if (attributes.modality.empty() ? list.allows_absence : contains_any_term(list.terms, {attributes.modality})) {
    return {};
  }
  return list.make_mismatch_error(IneligibilityCause::kModality, "Modality",
                                  attributes.modality.empty() ? "is absent" : kOtherValue);
}

// One attribute must name a listed body part, and none may name only other known ones.
Status check_body_part(const DicomAttributes& attributes, const TermList& list) {
  const char* unknown_attribute = nullptr;
  bool is_listed = false;
  for (const auto& [name, value] :
       {std::pair("AnatomicRegionSequence", attributes.anatomic_region), {"BodyPartExamined", attributes.body_part}}) {
    const TermSet body_parts = list_body_parts(value);
    if (contains_any_term(list.terms, body_parts)) {
      is_listed = true;
    } else if (has_known_body_part(body_parts)) {
      return list.make_mismatch_error(IneligibilityCause::kBodyPart, name, kOtherValue);
    } else if (!body_parts.empty()) {
      unknown_attribute = name;
    }
  }
  if (is_listed || (unknown_attribute == nullptr && list.allows_absence)) {
    return {};
  }
  return unknown_attribute != nullptr
             ? list.make_mismatch_error(IneligibilityCause::kBodyPart, unknown_attribute, kOtherValue)
             : list.make_mismatch_error(IneligibilityCause::kNoBodyPart, "BodyPartExamined", "is absent");
}

// The views that one attribute names.
struct ViewStatement {
  const char* attribute;
  std::vector<TermSet> views;
};

std::vector<TermSet> list_views_of_orientation(std::string_view patient_orientation) {
  const std::optional<PatientDirections> directions = parse_patient_orientation(patient_orientation);
  if (!directions) {
    return {};
  }
  const auto has_axis = [&](std::string_view axis) {
    return axis.find(directions->along_row) != axis.npos || axis.find(directions->along_column) != axis.npos;
  };
  return has_axis("HF") ? list_views(has_axis("AP") ? "LATERAL" : "FRONTAL") : std::vector<TermSet>{{"AXIAL", "CC"}};
}

// AP or PA if View Position and View Code Sequence specify exactly one of the two. Otherwise empty.
std::string find_frontal_projection(const DicomAttributes& attributes) {
  TermSet projections;
  for (const std::string* text : {&attributes.view_position, &attributes.view_code}) {
    for (const TermSet& view : list_views(*text)) {
      if (view.contains("AP") != view.contains("PA")) {
        projections.insert(view.contains("AP") ? "AP" : "PA");
      }
    }
  }
  return projections.size() == 1 ? *projections.begin() : "";
}

std::vector<ViewStatement> list_view_statements(const DicomAttributes& attributes) {
  std::vector<ViewStatement> statements = {
      {"ViewPosition", list_views(attributes.view_position)},
      {"ViewCodeSequence", list_views(attributes.view_code)},
      {"SeriesDescription", list_views(attributes.series_description, /*is_overruling=*/true)}};
  // "CHEST PA/DECUB" lists two views, but only a PA projection shows that this image is the first.
  if (has_pa_before_slash(attributes.series_description) && find_frontal_projection(attributes) == "PA") {
    statements.back().views.push_back({"PA", "FRONTAL"});
  }
  // A view that list_views() does not know, such as MLO, matches its own term.
  if (std::vector<TermSet>& views = statements[0].views; !attributes.view_position.empty() && views.size() <= 1) {
    views.resize(1);
    views[0].insert(attributes.view_position);
  }
  std::erase_if(statements, [](const ViewStatement& statement) { return statement.views.empty(); });
  return statements;
}

// The attributes that describe a whole protocol, or that have an unknown code or an ambiguous word, decide only if no
// other does.
std::vector<ViewStatement> list_weak_view_statements(const DicomAttributes& attributes) {
  std::vector<ViewStatement> statements;
  const auto add_single_view = [&](const char* name, const std::string& value) {
    std::vector<TermSet> views = list_views(value);
    if (views.size() != 1) {
      return false;
    }
    statements.push_back({name, std::move(views)});
    return true;
  };
  const std::string code_meaning = attributes.view_code.substr(attributes.view_code.rfind('\\') + 1);
  if (!attributes.view_code.empty() && !is_unspecified_view(code_meaning)) {
    statements.push_back({"ViewCodeSequence", {{code_meaning}}});
  } else if (!add_single_view("AcquisitionDeviceProcessingDescription", attributes.processing_description)) {
    add_single_view("ProtocolName", attributes.protocol_name);
  }
  add_single_view("SeriesDescription", attributes.series_description);
  // As a body part, FACE is not the French word for "frontal".
  add_single_view("BodyPartExamined", attributes.body_part == "FACE" ? "" : attributes.body_part);
  return statements;
}

// Whether `projection` is none of `views` but a decubitus one, as for AP in "PA and decubitus".
bool matches_only_decubitus(const std::string& projection, const std::vector<TermSet>& views) {
  const auto has_view = [&](const std::string& term) {
    return std::ranges::any_of(views, [&](const TermSet& view) { return view.contains(term); });
  };
  return !projection.empty() && has_view("DECUBITUS") && !has_view(projection);
}

// The undecoded bytes of other characters can look like terms: in JIS X 0208, "frontal" ends in "LL".
DicomAttributes decode_descriptions(DicomAttributes attributes) {
  for (std::string* text : {&attributes.view_code, &attributes.series_description, &attributes.protocol_name,
                            &attributes.processing_description}) {
    *text = convert_value_to_utf8(attributes.character_set, DCM_SeriesDescription, *text);
  }
  return attributes;
}

// No attribute may name only other views. If one names a listed view and another, such as "PA and lateral", a further
// attribute must tell which of them this image is.
Status check_view(const DicomAttributes& encoded_attributes, const TermList& list) {
  DicomAttributes attributes = decode_descriptions(encoded_attributes);
  if (is_unspecified_view(attributes.view_position) && !contains_any_term(list.terms, {attributes.view_position})) {
    attributes.view_position.clear();
  }
  std::vector<ViewStatement> statements = list_view_statements(attributes);
  // The orientation tells frontal from lateral views, but cannot contradict a view such as an oblique one.
  const bool is_plain_view = std::ranges::all_of(statements, [](const ViewStatement& statement) {
    return contains_any_term({"FRONTAL", "LATERAL"}, statement.views[0]);
  });
  const std::vector<TermSet> oriented_views =
      is_plain_view ? list_views_of_orientation(attributes.patient_orientation) : std::vector<TermSet>();
  if (statements.empty()) {
    statements = list_weak_view_statements(attributes);
    // The orientation overrides these only if it contradicts them. It cannot tell AP from PA.
    std::erase_if(statements, [&](const ViewStatement& statement) {
      return !oriented_views.empty() && !contains_any_term(oriented_views[0], statement.views[0]) &&
             !contains_any_term({"DECUBITUS", "OBLIQUE"}, statement.views[0]);
    });
  }
  if (!oriented_views.empty()) {
    statements.push_back({"PatientOrientation", oriented_views});
  }
  if (statements.empty()) {
    return list.allows_absence ? Status()
                               : list.make_mismatch_error(IneligibilityCause::kView, "ViewPosition", "is absent");
  }
  const std::string projection = find_frontal_projection(attributes);
  bool is_certain = false;
  for (auto& [attribute, views] : statements) {
    if (matches_only_decubitus(projection, views)) {
      std::erase_if(views, [](const TermSet& view) { return !view.contains("DECUBITUS"); });
    }
    const size_t listed_count =
        std::ranges::count_if(views, [&](const TermSet& terms) { return contains_any_term(list.terms, terms); });
    if (listed_count == 0) {
      return list.make_mismatch_error(IneligibilityCause::kView, attribute, "names another view");
    }
    is_certain = is_certain || listed_count == views.size();
  }
  return is_certain
             ? Status()
             : list.make_mismatch_error(IneligibilityCause::kView, statements[0].attribute, "names several views");
}

// Whether Series Description names a view or a body part, and the other attributes fit an exposure.
bool describes_radiograph(const DicomAttributes& attributes) {
  const bool may_be_screen =
      attributes.view_position.empty() && contains_phrase(normalize_words(attributes.image_type), {"SECONDARY"});
  return !attributes.sop_class_uid.starts_with(UID_SecondaryCaptureImageStorage) &&
         (!list_views(attributes.series_description, /*is_overruling=*/true).empty() ||
          (!may_be_screen && has_known_body_part(list_body_parts(attributes.series_description))));
}

// "Chest AP for report" is a radiograph. The picture of a report may have copied its radiograph's attributes, so
// "Chest AP report" is none, whatever its Image Type.
bool is_report(const DicomAttributes& attributes) {
  const std::string image_type = normalize_words(attributes.image_type);
  const std::string description = normalize_words(attributes.series_description);
  const bool is_exposure = !contains_phrase(description, {"DOSE REPORT"}) && describes_radiograph(attributes) &&
                           contains_phrase(description, {"FOR REPORT", "NO REPORT", "NOT REPORT", "WITHOUT REPORT"});
  return contains_phrase(image_type, {"REPORT"}) || (contains_phrase(description, {"REPORT"}) && !is_exposure);
}

// A radiograph's description may mention its dose too, as in "Chest PA half dose".
bool is_dose_screen(const DicomAttributes& attributes) {
  const auto names_dose = [](const std::string& words) { return contains_phrase(words, {"DOSE", "DOSIS"}); };
  const std::string description = normalize_words(attributes.image_type + ' ' + attributes.series_description);
  if (contains_phrase(description, {"DOSEREPORT", "DOSISBERICHT", "DOSE INFO", "DOSE INFORMATION", "DOSE SCREEN",
                                    "DOSE SHEET", "DOSE SUMMARY", "DOSE RECORD", "DOSE PAGE"})) {
    return true;
  }
  return names_dose(description) &&
         (names_dose(normalize_words(attributes.image_type)) || !describes_radiograph(attributes)) &&
         !contains_phrase(description, {"LOW DOSE", "REDUCED DOSE", "STANDARD DOSE", "HIGH DOSE"});
}

// Refuses an instance that has a radiograph's modality and body part, but is no processed image of a patient.
Status check_purpose(const DicomAttributes& attributes) {
  // The digital X-ray, mammography and intra-oral classes for processing.
  static const TermSet kProcessingClasses = {"1.2.840.10008.5.1.4.1.1.1.1.1", "1.2.840.10008.5.1.4.1.1.1.2.1",
                                             "1.2.840.10008.5.1.4.1.1.1.3.1"};
  if (kProcessingClasses.contains(attributes.sop_class_uid) ||
      contains_phrase(normalize_words(attributes.presentation_intent + ' ' + attributes.image_type),
                      {"FOR PROCESSING"})) {
    return make_ineligibility_error(IneligibilityCause::kForProcessing, "the image is unprocessed detector data");
  }
  const std::string description = normalize_words(attributes.image_type + ' ' + attributes.series_description);
  if (contains_phrase(normalize_words(attributes.quality_control_image + ' ' + attributes.quality_control_subject),
                      {"YES", "BOTH"}) ||
      contains_phrase(description, {"QC", "QA", "QUALITY CONTROL", "PHANTOM", "CHESTPHANTOM", "THORAXPHANTOM",
                                    "FLAT FIELD", "TEST PATTERN"})) {
    return make_ineligibility_error(IneligibilityCause::kQualityControl, "the image is for quality control");
  }
  if (is_dose_screen(attributes) || is_report(attributes) ||
      contains_phrase(description, {"SCREEN SAVE", "SCREENSAVE", "SCREENSHOT", "SCREEN SHOT", "SCREEN CAPTURE",
                                    "EXAM PROTOCOL", "PATIENT PROTOCOL", "SCANNED DOCUMENT"}) ||
      contains_phrase(normalize_words(attributes.conversion_type), {"SD", "DRW", "SYN"})) {
    return make_ineligibility_error(IneligibilityCause::kNotAnatomy, "the image is a dose screen or another document");
  }
  return {};
}

bool allows_absence(const std::optional<TermSet>& terms) {
  return terms && (terms->contains("") || terms->contains(kAnyTerm));
}

}  // namespace

Error make_ineligibility_error(IneligibilityCause cause, std::string_view explanation) {
  return {ErrorCode::kInvalidArgument, format_cause(cause).append(explanation)};
}

std::optional<IneligibilityCause> find_ineligibility_cause(const Error& error) {
  for (size_t index = 0; index < kIneligibilityCauseNames.size(); ++index) {
    if (const auto cause = static_cast<IneligibilityCause>(index); error.message.starts_with(format_cause(cause))) {
      return cause;
    }
  }
  return std::nullopt;
}

Status check_attributes(const DicomAttributes& attributes, const Eligibility& eligibility, const SiteFilter& filter) {
  const auto check_lists = [&](auto check, const TermSet& model_terms, bool model_allows_absence,
                               const std::optional<TermSet>& site_terms) -> Status {
    if (!model_terms.contains(kAnyTerm)) {
      TWINFER_RETURN_IF_ERROR(check(attributes, {model_terms, "the model", model_allows_absence}));
    }
    return site_terms && !site_terms->contains(kAnyTerm)
               ? check(attributes, {*site_terms, "the gateway's filter", allows_absence(site_terms)})
               : Status();
  };
  TWINFER_RETURN_IF_ERROR(check_lists(check_modality, eligibility.modalities, false, filter.modalities));
  if (!eligibility.accepts_every_image()) {
    TWINFER_RETURN_IF_ERROR(check_purpose(decode_descriptions(attributes)));
  }
  TWINFER_RETURN_IF_ERROR(
      check_lists(check_body_part, eligibility.body_parts, allows_absence(filter.body_parts), filter.body_parts));
  return check_lists(check_view, eligibility.views, true, filter.views);
}

Status validate_eligibility(const Eligibility& eligibility) {
  TWINFER_RETURN_IF_ERROR(validate_terms("modalities", eligibility.modalities));
  TWINFER_RETURN_IF_ERROR(validate_terms("body parts", eligibility.body_parts));
  return validate_terms("views", eligibility.views);
}

}  // namespace twinfer::imaging
