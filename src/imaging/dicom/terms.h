// What an instance's attributes say about its body part and its view. Devices spread these over defined terms, SNOMED
// codes (PS3.16 CID 4010 and 4031) and free text.
#pragma once

#include <vector>

#include "imaging/dicom_attributes.h"
#include "imaging/eligibility.h"

namespace twinfer::imaging {

// The runs of letters in upper case, with a space before and after each: "p.a. Chest2" gives " PA CHEST ".
// `text` is UTF-8. Accents are removed, and each Chinese, Japanese or Korean character is a word.
std::string normalize_words(std::string_view text);

// Whether the result of normalize_words() has one of `phrases` as whole words.
bool contains_phrase(std::string_view words, std::initializer_list<std::string_view> phrases);

// Whether `allowed` has kAnyTerm, or a term of `terms`. Spaces and underscores in a term do not count.
bool contains_any_term(const TermSet& allowed, const TermSet& terms);

// Every term that a value of BodyPartExamined or AnatomicRegionSequence stands for. "PORT CHEST" has CHEST.
TermSet list_body_parts(std::string_view value);

// Whether one of `terms` is a common body part, rather than a site's own word.
bool has_known_body_part(const TermSet& terms);

// A view as one text names it.
struct NamedView {
  std::string family;  // FRONTAL, LATERAL, OBLIQUE or DECUBITUS, or a term of its own such as MLO.
  TermSet members;     // The family's views that the text may mean: AP and PA for "frontal".
};

// The views that `text` names. A decubitus or oblique word qualifies all other words, so it gives the only view.
std::vector<NamedView> list_views(std::string_view text);

// Whether `text` has only words such as CHEST, PA and ERECT, which fit no other view than a frontal one.
bool has_only_frontal_words(std::string_view text);

// Whether a value of ViewPosition has only words such as UNKNOWN or SUPINE, which say nothing about the view.
bool is_unspecified_view(std::string_view view_position);

// The directions of PatientOrientation: toward the patient's L, R, H, F, A or P.
struct PatientDirections {
  char along_row = 0;
  char along_column = 0;
};

// Absent unless the value names two different axes.
std::optional<PatientDirections> parse_patient_orientation(std::string_view value);

}  // namespace twinfer::imaging
