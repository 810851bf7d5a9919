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
  bool is_outdated = false;  // A rejection note or a refused correction concerns its image.
  bool is_resent = false;    // Its image has arrived again since the last restore.
  bool skips_query = false;  // An administrator has overridden the PACS's answer.
  // The priority of its own result at its transmission, since when the configuration may have changed.
  WorklistPriority sent_priority = WorklistPriority::kRoutine;
};

// What the spool has for one message's study.
struct StudyState {
  StudyRequest own_request;
  std::vector<StudyRequest> other_requests;
  std::vector<wire::Exclusion> exclusions;
  WallTime restore_time;  // The spool may have lost any request from before it. 0 without a restore.
  bool has_damaged_request = false;
};

struct PacsImage {
  std::string series_instance_uid;
  std::string view_position;
};
using PacsImages = std::multimap<std::string, PacsImage>;  // By SOP instance UID.

// The PACS's answers for one message.
struct PacsStudy {
  // For list_unconfirmed_images(). Absent if the PACS was not asked.
  std::optional<PacsImages> sent_images;
  // Every image of the study. Absent unless the PACS has listed them.
  std::optional<PacsImages> all_images;
};

// Whether the PACS has corrected the View Position of `image` to `view_position`, which is outside `views`.
bool has_excluded_view(const wire::ImageIdentifiers& image, const std::string& view_position,
                       const imaging::TermSet& views);

// These two select the queries, and depend on no result. `study_date` is that of the message's image.
// The distinct images of the sent results that the message's own query has not confirmed.
std::vector<wire::ImageIdentifiers> list_unconfirmed_images(const StudyState& study);
bool may_lack_results(const StudyState& study, const std::string& study_date);

// `findings` has only the destination's models.
StudyPriority compute_study_priority(const SiteFindings& findings, const StudyState& study,
                                     const std::string& study_date, const PacsStudy& pacs);

}  // namespace twinfer::gateway
