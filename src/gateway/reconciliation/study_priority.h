// The worklist priority that an HL7 message may state for its study. Pure: it reads no clock, database or PACS.
//
// A result counts only while the PACS confirms its image. A message states a priority only if no result that the
// gateway cannot know or confirm could be higher. See journal/study-priority.md.
#pragma once

#include <set>

#include "gateway/core/site_findings.h"
#include "spool.pb.h"

namespace twinfer::gateway {

struct StudyRequest {
  RequestRecord record;
  wire::ImageIdentifiers image;
  bool is_started = false;   // Its transmission to the destination has started, or may have before a restore.
  bool is_outdated = false;  // It is withdrawn, or a rejection note or a refused correction concerns its image.
  bool skips_query = false;  // An administrator has overridden the PACS's answer.
};

// What the spool has for one message's study and patient.
struct StudyState {
  StudyRequest own_request;
  std::vector<StudyRequest> other_requests;  // Without superseded ones.
  std::vector<wire::Exclusion> exclusions;
  WallTime restore_time;             // The spool may have lost any request from before it. 0 without a restore.
  bool has_damaged_request = false;  // Of any patient.
};

struct PacsImage {
  std::string series_instance_uid;
  std::string view_position;
};
using PacsImages = std::multimap<std::string, PacsImage>;  // By SOP instance UID.

// Whether the PACS has corrected the View Position of `image` to `view_position`, which is outside `views`.
bool has_excluded_view(const wire::ImageIdentifiers& image, const std::string& view_position,
                       const imaging::TermSet& views);

// Whether compute_study_priority() depends on the PACS's images. Depends on no result. `study_date` is the image's.
bool needs_pacs_images(const StudyState& study, const std::string& study_date);

// `findings` has only the destination's models. `pacs_images` is absent if the PACS was not asked.
StudyPriority compute_study_priority(const SiteFindings& findings, const StudyState& study,
                                     const std::string& study_date, const std::optional<PacsImages>& pacs_images);

}  // namespace twinfer::gateway
