#include "gateway/reconciliation/study_priority.h"

#include <absl/time/time.h>

#include "gateway/reconciliation/decision.h"
#include "gateway/rendering/instance_header.h"
#include "imaging/dicom/terms.h"
#include "imaging/dicom/views.h"

namespace twinfer::gateway {
namespace {

const model::Manifest& get_manifest(const StudyRequest& request) { return request.record.version->manifest; }

bool has_scores(const StudyRequest& request) {
  return request.record.state == RequestState::kSucceeded && !request.record.is_out_of_range;
}

// Whether the receiver has later scores of the request's image, or gets them in this message.
bool is_replaced(const StudyState& study, const StudyRequest& request) {
  const std::optional<RequestId>& successor_id = request.record.superseding_id;
  return (successor_id == study.own_request.record.id && has_scores(study.own_request)) ||
         std::ranges::any_of(study.other_requests, [&](const StudyRequest& other) {
           return successor_id == other.record.id &&
                  ((other.is_started && has_scores(other)) || is_replaced(study, other));
         });
}

bool is_sent_result(const StudyRequest& request) { return request.is_started && !request.is_outdated; }

// Otherwise the result may still be right, as after a merge of two Patient IDs or a correction of the name.
bool is_latest_version(const StudyState& study, const StudyRequest& request) {
  return !request.record.superseding_id && !has_other_patient(study.own_request.image, request.image);
}

// The message's own query has confirmed its image for its model's views.
bool needs_confirmation(const StudyState& study, const StudyRequest& request) {
  const StudyRequest& own = study.own_request;
  return !request.skips_query && (own.skips_query || request.image.sop_instance_uid() != own.image.sop_instance_uid() ||
                                  get_manifest(request).eligibility.views != get_manifest(own).eligibility.views);
}

bool is_confirmed(const StudyRequest& request, const PacsImages& pacs_images) {
  const auto [first, last] = pacs_images.equal_range(request.image.sop_instance_uid());
  return first != last && std::none_of(first, last, [&](const auto& entry) {
           return has_excluded_view(request.image, entry.second.view_position, get_manifest(request).eligibility.views);
         });
}

// A PACS may ignore a note, and the spool does not keep a long list.
bool may_be_rejected(const StudyState& study, const StudyRequest& request) {
  return std::ranges::any_of(study.exclusions, [&](const wire::Exclusion& note) {
    return std::ranges::count(note.rejected_uids(), imaging::kAllInstances) > 0 &&
           WallTime(WallTime::duration(note.time_us())) >= request.record.acceptance_time;
  });
}

// Bounds the priority of a lost result for one image and model. Absent unless the image has arrived since the restore,
// since the lost part of the spool may have corrected or retried any earlier request.
std::optional<WorklistPriority> find_recomputed_priority(const SiteFindings& findings, const StudyState& study,
                                                         const std::string& instance_uid,
                                                         const std::string& model_name) {
  const auto has_result = [&](const StudyRequest& request) {
    return request.image.sop_instance_uid() == instance_uid && get_manifest(request).name == model_name &&
           request.record.state == RequestState::kSucceeded;
  };
  if (has_result(study.own_request)) {
    return compute_worklist_priority(findings, study.own_request.record);
  }
  for (const StudyRequest& request : study.other_requests) {
    if (has_result(request) && is_latest_version(study, request) &&
        (request.is_resent || request.record.acceptance_time > study.restore_time)) {
      return request.is_outdated ? WorklistPriority::kRoutine : compute_worklist_priority(findings, request.record);
    }
  }
  // The time is that of an exclusion's last image.
  const bool is_ineligible = std::ranges::any_of(study.exclusions, [&](const wire::Exclusion& exclusion) {
    return exclusion.identifiers().sop_instance_uid() == instance_uid && exclusion.model_name() == model_name &&
           WallTime(WallTime::duration(exclusion.time_us())) > study.restore_time &&
           imaging::find_ineligibility_cause({ErrorCode::kInvalidArgument, exclusion.cause()});
  });
  return is_ineligible ? std::optional(WorklistPriority::kRoutine) : std::nullopt;
}

WorklistPriority find_max_priority(const ModelFindings& findings) {
  WorklistPriority priority = WorklistPriority::kRoutine;
  for (const auto& [label, options] : findings) {
    priority = std::max(priority, options.priority);
  }
  return priority;
}

// A gateway scores no overlay.
std::set<std::string> list_overlay_series(const StudyState& study) {
  std::set<std::string> uids;
  const auto add_series = [&](const StudyRequest& request) {
    for (const std::string& identity : {request.record.series_key, request.record.id.to_hex()}) {
      uids.insert(derive_overlay_instance("", identity).series_instance_uid);
    }
  };
  add_series(study.own_request);
  std::ranges::for_each(study.other_requests, add_series);
  return uids;
}

WorklistPriority bound_lost_priority(const SiteFindings& findings, const StudyState& study,
                                     const std::optional<PacsImages>& pacs_images) {
  const std::set<std::string> overlay_series_uids = list_overlay_series(study);
  WorklistPriority bound = WorklistPriority::kRoutine;
  for (const auto& [model_name, model_findings] : findings) {
    const WorklistPriority max_priority = find_max_priority(model_findings);
    if (!pacs_images) {
      bound = std::max(bound, max_priority);
      continue;
    }
    for (const auto& [uid, image] : *pacs_images) {
      if (!overlay_series_uids.contains(image.series_instance_uid)) {
        bound = std::max(bound, find_recomputed_priority(findings, study, uid, model_name).value_or(max_priority));
      }
    }
  }
  return bound;
}

}  // namespace

// The key is optional for an SCP. A hospital may have approved a term that names no known view, so without the image's
// own term only a known view is evidence.
bool has_excluded_view(const wire::ImageIdentifiers& image, const std::string& view_position,
                       const imaging::TermSet& views) {
  const bool is_corrected =
      image.has_view_position() ? view_position != image.view_position() : !imaging::list_views(view_position).empty();
  return is_corrected && !views.contains(imaging::kAnyTerm) &&
         imaging::find_view_problem({.view_position = view_position}, views, "", /*allows_absence=*/true).has_value();
}

std::vector<wire::ImageIdentifiers> list_unconfirmed_images(const StudyState& study) {
  std::vector<wire::ImageIdentifiers> images;
  std::set<std::string> uids;
  for (const StudyRequest& request : study.other_requests) {
    if (is_sent_result(request) && needs_confirmation(study, request) &&
        uids.insert(request.image.sop_instance_uid()).second) {
      images.push_back(request.image);
    }
  }
  return images;
}

// A study has no result from before its date. That date starts first in the time zone UTC+14.
bool may_lack_results(const StudyState& study, const std::string& study_date) {
  absl::Time start_time;
  const bool has_date = absl::ParseTime("%E4Y%m%d%z", study_date + "+1400", &start_time, nullptr);
  return study.has_damaged_request ||
         (study.restore_time != WallTime() && !(has_date && start_time > absl::FromChrono(study.restore_time)));
}

StudyPriority compute_study_priority(const SiteFindings& findings, const StudyState& study,
                                     const std::string& study_date, const PacsStudy& pacs) {
  WorklistPriority confirmed = compute_worklist_priority(findings, study.own_request.record);
  WorklistPriority bound =
      may_lack_results(study, study_date) ? bound_lost_priority(findings, study, pacs.all_images) : confirmed;
  for (const StudyRequest& request : study.other_requests) {
    const bool is_checked = needs_confirmation(study, request);
    if (is_sent_result(request) && !is_replaced(study, request) &&
        !(is_checked && pacs.sent_images && !is_confirmed(request, *pacs.sent_images))) {
      const bool is_certain =
          (!is_checked || pacs.sent_images) && is_latest_version(study, request) && !may_be_rejected(study, request);
      WorklistPriority& priority = is_certain ? confirmed : bound;
      priority = std::max({priority, request.sent_priority, compute_worklist_priority(findings, request.record)});
    }
  }
  return {confirmed, bound > confirmed};
}

}  // namespace twinfer::gateway
