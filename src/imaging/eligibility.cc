#include "imaging/eligibility.h"

#include <dcmtk/dcmdata/dcuid.h>
#include <fmt/format.h>

#include <algorithm>

#include "imaging/dicom/character_set.h"
#include "imaging/dicom/dataset.h"
#include "imaging/dicom/orientation.h"
#include "imaging/dicom/terms.h"
#include "imaging/dicom/views.h"

namespace twinfer::imaging {
namespace {

constexpr size_t kMaxTermCount = 64;
constexpr size_t kMaxTermLength = 32;
constexpr const char* kSiteFilterName = "the gateway's filter";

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

  Error make_mismatch_error(IneligibilityCause cause, std::string_view problem) const {
    TermSet named_terms = terms;
    named_terms.erase("");
    return make_ineligibility_error(cause,
                                    fmt::format("{}; {} takes {}", problem, owner, fmt::join(named_terms, ", ")));
  }
  Error make_mismatch_error(IneligibilityCause cause, std::string_view attribute, std::string_view problem) const {
    return make_mismatch_error(cause, fmt::format("{} {}", attribute, problem));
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

// The undecoded bytes of other characters can look like terms: in JIS X 0208, "frontal" ends in "LL".
DicomAttributes decode_descriptions(DicomAttributes attributes) {
  for (std::string* text : {&attributes.view_code, &attributes.series_description, &attributes.protocol_name,
                            &attributes.processing_description}) {
    *text = convert_value_to_utf8(attributes.character_set, DCM_SeriesDescription, *text);
  }
  return attributes;
}

// Whether Series Description names a view or a body part, and the other attributes fit an exposure.
bool describes_radiograph(const DicomAttributes& attributes) {
  const bool may_be_screen =
      attributes.view_position.empty() && contains_phrase(normalize_words(attributes.image_type), {"SECONDARY"});
  return !attributes.sop_class_uid.starts_with(UID_SecondaryCaptureImageStorage) &&
         (!list_views(attributes.series_description).empty() ||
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

// `approved_view` is empty without an approval, which also vouches for the words of Series Description.
Status check_decoded_attributes(DicomAttributes attributes, const Eligibility& eligibility, const SiteFilter& filter,
                                std::string_view approved_view) {
  if (!approved_view.empty()) {
    attributes.series_description.clear();
  }
  const auto check_view = [&](const DicomAttributes& image, const TermList& list) {
    const auto problem = find_view_problem(image, list.terms, approved_view, list.allows_absence);
    return problem ? list.make_mismatch_error(IneligibilityCause::kView, *problem) : Status();
  };
  const auto check_lists = [&](auto check, const TermSet& model_terms, bool model_allows_absence,
                               const std::optional<TermSet>& site_terms) -> Status {
    if (!model_terms.contains(kAnyTerm)) {
      TWINFER_RETURN_IF_ERROR(check(attributes, {model_terms, "the model", model_allows_absence}));
    }
    return site_terms && !site_terms->contains(kAnyTerm)
               ? check(attributes, {*site_terms, kSiteFilterName, allows_absence(site_terms)})
               : Status();
  };
  TWINFER_RETURN_IF_ERROR(check_lists(check_modality, eligibility.modalities, false, filter.modalities));
  if (!eligibility.accepts_every_image()) {
    TWINFER_RETURN_IF_ERROR(check_purpose(attributes));
  }
  TWINFER_RETURN_IF_ERROR(
      check_lists(check_body_part, eligibility.body_parts, allows_absence(filter.body_parts), filter.body_parts));
  if (!eligibility.accepts_every_image() && has_ambiguous_orientation(attributes)) {
    return make_ineligibility_error(IneligibilityCause::kView,
                                    "PatientOrientation is not upright, and Modality or BodyPartExamined has a term "
                                    "that does not say whether to turn the image");
  }
  return check_lists(check_view, eligibility.views, false, filter.views);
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

std::optional<std::string> find_unapproved_description(const Error& error) {
  const size_t offset = error.message.find(kApprovalHint);
  return offset == std::string::npos ? std::nullopt
                                     : std::optional(error.message.substr(offset + kApprovalHint.size()));
}

bool depends_on_site(const Error& error) {
  const std::optional<IneligibilityCause> cause = find_ineligibility_cause(error);
  return cause == IneligibilityCause::kNoBodyPart || cause == IneligibilityCause::kErased ||
         find_unapproved_description(error) || (cause && error.message.find(kSiteFilterName) != std::string::npos);
}

Status check_attributes(const DicomAttributes& encoded_attributes, const Eligibility& eligibility,
                        const SiteFilter& filter) {
  const DicomAttributes attributes = decode_descriptions(encoded_attributes);
  std::string description =
      format_view_description(attributes.view_position, attributes.series_description, attributes.protocol_name);
  if (const auto approval = filter.approved_views.find(description); approval != filter.approved_views.end()) {
    return check_decoded_attributes(attributes, eligibility, filter, approval->second);
  }
  Status status = check_decoded_attributes(attributes, eligibility, filter, "");
  if (status.is_ok()) {
    return status;
  }
  if (!check_decoded_attributes(attributes, eligibility, filter, kDefaultApprovedView).is_ok()) {
    const auto view = std::ranges::find_if(eligibility.views, [&](const std::string& term) {
      return check_decoded_attributes(attributes, eligibility, filter, term).is_ok();
    });
    if (view == eligibility.views.end()) {
      return status;
    }
    description.insert(description.rfind(" }"), fmt::format(R"(, view = "{}")", *view));
  }
  return Error{status.get_error().code, fmt::format("{}{}{}", status.get_error().message, kApprovalHint, description)};
}

Status validate_eligibility(const Eligibility& eligibility) {
  TWINFER_RETURN_IF_ERROR(validate_terms("modalities", eligibility.modalities));
  TWINFER_RETURN_IF_ERROR(validate_terms("body parts", eligibility.body_parts));
  return validate_terms("views", eligibility.views);
}

}  // namespace twinfer::imaging
