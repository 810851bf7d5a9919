// Which images a model may score. The vendor declares them in the manifest, and a gateway may narrow them.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/result.h"

namespace twinfer::imaging {

struct DicomAttributes;

inline constexpr const char* kAnyTerm = "*";

// DICOM terms in upper case.
using TermSet = std::set<std::string>;

// The defaults, frontal chest radiographs, are part of the manifest's format.
struct Eligibility {
  TermSet modalities = {"CR", "DX"};
  TermSet body_parts = {"CHEST", "LUNG", "THORAX"};
  TermSet views = {"AP", "PA"};

  // If so, no check of the attributes or of the pixels applies.
  bool accepts_every_image() const {
    return modalities.contains(kAnyTerm) && body_parts.contains(kAnyTerm) && views.contains(kAnyTerm);
  }
  bool operator==(const Eligibility&) const = default;
};

// The view that a hospital has confirmed for the images with one description. See imaging/dicom/views.h.
using ApprovedViews = std::map<std::string, std::string>;

// A hospital's own lists, which narrow a model's. "" stands for an absent attribute, and kAnyTerm includes it. A filter
// can add only an absent body part, and the images of `approved_views`.
struct SiteFilter {
  std::optional<TermSet> modalities;
  std::optional<TermSet> body_parts;
  std::optional<TermSet> views;
  ApprovedViews approved_views;
};

enum class IneligibilityCause {
  kModality,
  kBodyPart,
  kNoBodyPart,
  kView,
  kForProcessing,
  kQualityControl,
  kNotAnatomy,
  kColour,
  kNoContrast,
  kErased,  // Only from a gateway.
};

// By IneligibilityCause. They appear in messages and metrics.
inline constexpr std::array<const char*, 10> kIneligibilityCauseNames = {
    "modality",        "body_part",   "no_body_part", "view",        "for_processing",
    "quality_control", "not_anatomy", "colour",       "no_contrast", "erased"};

// Checks a manifest's lists.
Status validate_eligibility(const Eligibility& eligibility);

// A kInvalidArgument whose message is "ineligible (<cause>): <explanation>".
Error make_ineligibility_error(IneligibilityCause cause, std::string_view explanation);

// The cause of an error from make_ineligibility_error(), also after it has crossed a process boundary.
std::optional<IneligibilityCause> find_ineligibility_cause(const Error& error);

// The key of ApprovedViews that would make an image eligible, from an error of check_attributes().
std::optional<std::string> find_unapproved_description(const Error& error);

// Whether another filter, an approval or the end of an erasure may make the image of `error` eligible.
bool depends_on_site(const Error& error);

// The error quotes no attribute's value, except in that key, which ends the message and belongs in no log.
Status check_attributes(const DicomAttributes& attributes, const Eligibility& eligibility, const SiteFilter& filter);

}  // namespace twinfer::imaging
