// The view of a DICOM image. An image is scored only if it names a listed view, and nothing in it contradicts that
// view. See docs/reference/images.md#the-view.
#pragma once

#include "imaging/dicom_attributes.h"
#include "imaging/eligibility.h"

namespace twinfer::imaging {

inline constexpr const char* kDefaultApprovedView = "FRONTAL";

// The key of ApprovedViews: a TOML inline table of View Position, Series Description and Protocol Name, in UTF-8.
std::string format_view_description(std::string_view view_position, std::string_view series_description,
                                    std::string_view protocol_name);

// Why the image is none of `listed_views`, or nothing. The descriptions in `attributes` are UTF-8. `approved_view`,
// unless it is empty, replaces the three attributes of format_view_description(), except for a View Position that
// names a known view. With `allows_absence`, only a contradiction counts.
std::optional<std::string> find_view_problem(const DicomAttributes& attributes, const TermSet& listed_views,
                                             std::string_view approved_view, bool allows_absence);

// `message` without the result of find_unapproved_description(), for a log.
std::string_view remove_view_description(std::string_view message);

// Precedes that description in a message.
inline constexpr std::string_view kApprovalHint = ". To score such images, add to dicom.approved_descriptions: ";

}  // namespace twinfer::imaging
