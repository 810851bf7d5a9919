#include "gateway/spool/request_search.h"

#include <set>

#include "gateway/core/image_identifiers.h"
#include "gateway/spool/exclusion_table.h"
#include "gateway/spool/recent_changes.h"
#include "gateway/spool/rejection_notes.h"
#include "gateway/spool/request_changes.h"
#include "gateway/spool/retraction_queue.h"
#include "gateway/spool/row_batches.h"
#include "gateway/spool/tombstone_effects.h"
#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kBatchSize = 32;
// For each study, UID and input. A device may give all its images one UID, and a phantom's image may recur.
constexpr size_t kMaxCopyCount = 256;

// Any other reading of unconverted bytes than that of normalize_identifier() could select another patient.
std::set<std::string> list_searched_forms(const std::string& value) {
  std::set<std::string> forms = list_stored_forms(value);
  std::erase_if(forms, [&](const std::string& form) { return form != value && normalize_identifier(form) != value; });
  return forms;
}

// A damaged record matches every issuer.
void add_matches(Transaction& transaction, std::span<const std::string> ids, const std::optional<std::string>& issuer,
                 SearchResult& result) {
  const std::set<std::string> issuers = list_searched_forms(issuer.value_or(""));
  const auto has_issuer = [&](const wire::ImageIdentifiers& image) {
    return !issuer || issuers.contains(image.issuer_of_patient_id());
  };
  for (const RequestRow& row : RowRange(transaction, ids)) {
    if (const Result<RequestId> id = RequestId::parse_bytes(row.id);
        id.is_ok() && (!row.stored || has_issuer(row.get_image()))) {
      const auto version = row.stored ? transaction.read_version(row.stored->version_id()) : nullptr;
      result.requests.push_back({.id = *id,
                                 .is_damaged = !row.stored,
                                 .stored = copy_without_result(transaction, row),
                                 .model_name = version != nullptr ? version->manifest.name : "",
                                 .is_leased = row.pending && row.pending->due_us > transaction.get_clock_us(),
                                 .reports = row.reports,
                                 .event_number = row.event_number,
                                 .is_restored = may_lack_transmissions(transaction, row),
                                 .is_rejected = is_result_rejected(transaction, row),
                                 .version = version});
    }
  }
  const std::vector<std::optional<wire::Exclusion>> exclusions = load_exclusions(transaction, ids);
  for (size_t index = 0; index < ids.size(); ++index) {
    if (const auto& exclusion = exclusions[index];
        exclusion && exclusion->submission_count() > 0 && has_issuer(exclusion->identifiers())) {
      result.exclusions[ids[index]] = *exclusion;
    }
  }
}

Result<SearchResult> load_matches(SpoolDatabase& database, std::span<const std::string> ids) {
  SearchResult result;
  for (size_t start = 0; start < ids.size(); start += kBatchSize) {
    TWINFER_RETURN_IF_ERROR(database.run_read([&](Transaction& transaction) {
      add_matches(transaction, ids.subspan(start, std::min(kBatchSize, ids.size() - start)), {}, result);
      return Status();
    }));
  }
  return result;
}

// The ids that some requests name as other versions of their images.
struct ReferencedIds {
  std::set<std::string> superseded_ids;
  std::set<std::string> similar_ids;

  explicit ReferencedIds(std::span<const FoundRequest> requests) {
    for (const FoundRequest& request : requests) {
      superseded_ids.insert(request.stored.superseded_ids().begin(), request.stored.superseded_ids().end());
      similar_ids.insert(request.stored.similar_ids().begin(), request.stored.similar_ids().end());
    }
  }

  bool is_predecessor(const FoundRequest& request) const {
    const std::string id = request.id.to_bytes();
    return superseded_ids.contains(id) || (similar_ids.contains(id) && request.stored.has_similar_successor());
  }
};

Status add_superseded_requests(SpoolDatabase& database, SearchResult& result) {
  std::set<std::string> known_ids;
  for (size_t index = 0; index < result.requests.size();) {
    const ReferencedIds references(std::span(result.requests).subspan(index));
    for (; index < result.requests.size(); ++index) {
      known_ids.insert(result.requests[index].id.to_bytes());
    }
    std::vector<std::string> ids;
    std::ranges::set_union(references.superseded_ids, references.similar_ids, std::back_inserter(ids));
    std::erase_if(ids, [&](const std::string& id) { return known_ids.contains(id); });
    TWINFER_ASSIGN_OR_RETURN(const SearchResult candidates, load_matches(database, ids));
    std::ranges::copy_if(candidates.requests, std::back_inserter(result.requests),
                         [&](const FoundRequest& request) { return references.is_predecessor(request); });
  }
  return {};
}

// A withdrawn request is a match, unless its image was accepted again. A held one is only named, until it is delivered.
Status add_invalidated_requests(SpoolDatabase& database, SearchResult& result) {
  std::set<std::string> withdrawn_ids;
  std::set<std::string> held_ids;
  for (const auto& [id, exclusion] : result.exclusions) {
    withdrawn_ids.insert(exclusion.withdrawn_ids().begin(), exclusion.withdrawn_ids().end());
    held_ids.insert(exclusion.held_ids().begin(), exclusion.held_ids().end());
  }
  std::vector<std::string> ids;
  std::ranges::set_union(withdrawn_ids, held_ids, std::back_inserter(ids));
  TWINFER_ASSIGN_OR_RETURN(SearchResult originals, load_matches(database, ids));
  std::erase_if(originals.requests, [&](const FoundRequest& request) {
    const bool is_withdrawn = withdrawn_ids.contains(request.id.to_bytes());
    if (is_withdrawn || request.stored.report_outcome() != wire::REPORT_OUTCOME_DELIVERED) {
      result.kept_copy_ids.insert(request.id);
    }
    return !is_withdrawn || !request.stored.superseding_id().empty();
  });
  TWINFER_RETURN_IF_ERROR(add_superseded_requests(database, originals));
  for (FoundRequest& request : originals.requests) {
    if (std::ranges::count(result.requests, request.id, &FoundRequest::id) == 0) {
      request.is_corrected_by_exclusion = true;
      result.requests.push_back(std::move(request));
    }
  }
  return {};
}

// `image` is that of a match, and `input_checksum` is empty for an exclusion.
Status add_other_patients_copies(SpoolDatabase& database, const wire::ImageIdentifiers& image,
                                 const std::set<std::string>& uids, const std::string& input_checksum,
                                 SearchResult& result) {
  if (image.is_anonymized() || image.sop_instance_uid().empty()) {
    return {};
  }
  return database.run_read([&](Transaction& transaction) {
    std::vector<std::string> ids =
        list_indexed_ids(transaction, IdentifierKind::kInputChecksum, input_checksum, "", kMaxCopyCount);
    std::ranges::move(
        list_indexed_ids(transaction, IdentifierKind::kStudyInstanceUid, image.study_instance_uid(), "", kMaxCopyCount),
        std::back_inserter(ids));
    std::ranges::move(list_instance_ids(transaction, uids, transaction.list_model_names(), kMaxCopyCount),
                      std::back_inserter(ids));
    for (const RequestRow& row : RowRange(transaction, ids)) {
      if (const Result<RequestId> id = RequestId::parse_bytes(row.id);
          id.is_ok() && row.stored && !row.get_image().is_anonymized() && has_other_patient(row.get_image(), image)) {
        result.kept_copy_ids.insert(*id);
      }
    }
    return Status();
  });
}

// Those under the request's patient that list its image, or may have listed it.
Status add_image_exclusions(SpoolDatabase& database, const FoundRequest& request, SearchResult& result) {
  const wire::ImageIdentifiers& image = request.stored.origin().identifiers();
  if (image.sop_instance_uid().empty()) {
    return {};
  }
  return database.run_read([&](Transaction& transaction) {
    const std::vector<std::string> ids =
        list_indexed_ids(transaction, IdentifierKind::kStudyInstanceUid, image.study_instance_uid());
    const std::vector<std::optional<wire::Exclusion>> exclusions = load_exclusions(transaction, ids);
    for (size_t index = 0; index < ids.size(); ++index) {
      const std::optional<wire::Exclusion>& exclusion = exclusions[index];
      if (exclusion && exclusion->submission_count() > 0 && !has_other_patient(exclusion->identifiers(), image)) {
        const std::set<std::string> uids = list_erased_uids(*exclusion);
        if (uids.contains(image.sop_instance_uid()) || uids.contains(get_study_wildcard(image))) {
          result.exclusions[ids[index]] = *exclusion;
        }
      }
    }
    return Status();
  });
}

Status add_related_requests(SpoolDatabase& database, SearchResult& result) {
  TWINFER_RETURN_IF_ERROR(add_superseded_requests(database, result));
  for (const FoundRequest& request : result.requests) {
    const wire::ImageIdentifiers& image = request.stored.origin().identifiers();
    TWINFER_RETURN_IF_ERROR(add_other_patients_copies(database, image, {image.sop_instance_uid()},
                                                      request.stored.input_checksum(), result));
  }
  for (const auto& [id, exclusion] : result.exclusions) {
    TWINFER_RETURN_IF_ERROR(
        add_other_patients_copies(database, exclusion.identifiers(), list_excluded_uids(exclusion), "", result));
  }
  TWINFER_RETURN_IF_ERROR(add_invalidated_requests(database, result));
  for (const FoundRequest& request : result.requests) {
    result.kept_copy_ids.erase(request.id);
  }
  return {};
}

// Format 3 has neither a patient digest nor a conversion of every value. Another image of the study may supply both.
size_t count_patients(const std::vector<const wire::ImageIdentifiers*>& images) {
  std::map<std::pair<std::string, std::string>, std::string> converted_values;  // By study and stored form.
  for (const wire::ImageIdentifiers* image : images) {
    for (const std::string& value : {image->patient_id(), image->issuer_of_patient_id()}) {
      if (converted_values.emplace(std::pair(image->study_instance_uid(), value), normalize_identifier(value)).second) {
        for (const std::string& form : list_stored_forms(value)) {
          converted_values[{image->study_instance_uid(), form}] = normalize_identifier(value);
        }
      }
    }
  }
  using Patient = std::array<std::string, 3>;
  const auto create_patient = [&](const wire::ImageIdentifiers& image, const std::string& discriminator) {
    return Patient{converted_values[{image.study_instance_uid(), image.patient_id()}],
                   converted_values[{image.study_instance_uid(), image.issuer_of_patient_id()}], discriminator};
  };
  std::set<Patient> patients;
  std::set<Patient> studies_with_digest;
  for (const wire::ImageIdentifiers* image : images) {
    if (image->has_patient_digest()) {
      patients.insert(create_patient(*image, image->patient_digest()));
      studies_with_digest.insert(create_patient(*image, image->study_instance_uid()));
    }
  }
  for (const wire::ImageIdentifiers* image : images) {
    // Only a common study shows that two images without an ID have one patient.
    if (const Patient study = create_patient(*image, image->study_instance_uid());
        !image->has_patient_digest() && !studies_with_digest.contains(study)) {
      patients.insert(image->patient_id().empty() ? study : create_patient(*image, ""));
    }
  }
  return patients.size();
}

// Beyond what count_patients() compares, two people with one Patient ID differ in their issuers' entity IDs, or in both
// the name and the birth date.
bool has_several_people(const std::vector<const wire::ImageIdentifiers*>& images) {
  std::vector<const wire::ImageIdentifiers*> distinct_images;
  for (const wire::ImageIdentifiers* image : images) {
    const auto is_equal = [&](const auto* other) {
      return other->patient_issuer_uid() == image->patient_issuer_uid() && other->name_tag() == image->name_tag() &&
             other->birth_date_tag() == image->birth_date_tag();
    };
    if (image->patient_id().empty() || std::ranges::any_of(distinct_images, is_equal)) {
      continue;
    }
    if (std::ranges::any_of(distinct_images, [&](const auto* other) {
          return compare_patients(*other, *image) != PatientComparison::kSame;
        })) {
      return true;
    }
    distinct_images.push_back(image);
  }
  return false;
}

std::vector<std::string> convert_to_row_ids(std::span<const RequestId> ids) {
  std::vector<std::string> row_ids;
  std::ranges::transform(ids, std::back_inserter(row_ids), &RequestId::to_bytes);
  return row_ids;
}

void sort_by_acceptance(std::vector<FoundRequest>& requests) {
  std::ranges::stable_sort(requests, {},
                           [](const FoundRequest& request) { return request.stored.acceptance_time_us(); });
}

using TombstoneFactory = std::function<void(const FoundRequest&, TombstoneBatch&)>;

// With `selector`, its present matches count besides `ids`.
Status check_batch_order(Transaction& transaction, const Receipt& receipt, std::span<const std::string> ids,
                         const std::optional<RequestSelector>& selector) {
  TWINFER_RETURN_IF_ERROR(check_sender_waits(receipt));
  SearchResult matches = {.clock_us = transaction.get_clock_us()};
  if (!receipt.is_delayed(matches.clock_us)) {
    return {};
  }
  add_matches(transaction, ids, {}, matches);
  if (selector && selector->kind != IdentifierKind::kRequestId) {
    for (const std::string& value : list_searched_forms(selector->value)) {
      add_matches(transaction, list_indexed_ids(transaction, selector->kind, value), selector->issuer, matches);
    }
  }
  return matches.check_command_order(receipt);
}

// Reads each batch again in the transaction that changes it, since a report may have left after the search.
// `further_batches` follow those of the requests.
Status change_matches(SpoolDatabase& database, SearchResult& matches, const std::optional<Receipt>& receipt,
                      const TombstoneFactory& add_tombstones, bool is_erasure = false,
                      const std::vector<TombstoneBatch>& further_batches = {}) {
  std::vector<TombstoneBatch> batches((matches.requests.size() + kBatchSize - 1) / kBatchSize);
  std::vector<std::vector<std::string>> batch_ids(batches.size() + further_batches.size());
  for (size_t index = 0; index < matches.requests.size(); ++index) {
    add_tombstones(matches.requests[index], batches[index / kBatchSize]);
    batch_ids[index / kBatchSize].push_back(matches.requests[index].id.to_bytes());
  }
  batches.insert(batches.end(), further_batches.begin(), further_batches.end());
  matches.requests.clear();
  return database.get_tombstones().add_tombstones(
      batches, [&](Transaction& transaction, size_t index) { add_matches(transaction, batch_ids[index], {}, matches); },
      [&](Transaction& transaction, size_t index) -> Status {
        TWINFER_RETURN_IF_ERROR(is_erasure ? check_no_retraction(transaction, batch_ids[index]) : Status());
        return receipt ? check_batch_order(transaction, *receipt, batch_ids[index],
                                           index == 0 ? matches.selector : std::nullopt)
                       : Status();
      });
}

// By request of `matches`, the value of Tombstone::cause for its image. An erasure by id may keep another request of
// the image, such as a correction, which a restore must keep too.
Result<std::map<RequestId, std::string>> compute_study_digests(SpoolDatabase& database, const SearchResult& matches) {
  std::map<std::string, std::vector<const FoundRequest*>> requests_by_study;
  std::set<std::string> erased_ids;
  for (const FoundRequest& request : matches.requests) {
    erased_ids.insert(request.id.to_bytes());
    const wire::ImageIdentifiers& image = request.stored.origin().identifiers();
    if (request.is_selected && !image.study_instance_uid().empty() && !image.sop_instance_uid().empty()) {
      requests_by_study[image.study_instance_uid()].push_back(&request);
    }
  }
  std::map<RequestId, std::string> digests;
  for (const auto& entry : requests_by_study) {
    TWINFER_RETURN_IF_ERROR(database.run_read([&](Transaction& transaction) {
      std::vector<std::string> kept_ids = list_indexed_ids(transaction, IdentifierKind::kStudyInstanceUid, entry.first);
      std::erase_if(kept_ids, [&](const std::string& id) { return erased_ids.contains(id); });
      std::set<std::pair<std::string, std::string>> kept_images;
      for (const RequestRow& row : RowRange(transaction, kept_ids)) {
        kept_images.emplace(normalize_identifier(row.get_image().patient_id()), row.get_image().sop_instance_uid());
      }
      for (const FoundRequest* request : entry.second) {
        const wire::ImageIdentifiers& image = request->stored.origin().identifiers();
        if (!kept_images.contains({normalize_identifier(image.patient_id()), image.sop_instance_uid()})) {
          digests[request->id] = compute_identifier_digest(transaction, IdentifierKind::kStudyInstanceUid, entry.first);
        }
      }
      return Status();
    }));
  }
  return digests;
}

TombstoneBatch create_exclusion_erasure(SpoolDatabase& database, const std::string& id,
                                        const wire::Exclusion& exclusion, bool refuses_images) {
  TombstoneBatch batch = {create_tombstone(wire::Tombstone::ERASED_EXCLUSION, id, exclusion.time_us())};
  for (const std::string& uid : refuses_images ? list_erased_uids(exclusion) : std::set<std::string>()) {
    database.get_tombstones().append_image_tombstone(wire::Tombstone::ERASED_IMAGE,
                                                     exclusion.identifiers().patient_id(), uid, batch);
  }
  return batch;
}

// `value` is a stored form of the selector's value.
wire::Tombstone create_selection_erasure(Transaction& transaction, const RequestSelector& selector,
                                         const std::string& value) {
  const std::string digest = compute_identifier_digest(transaction, selector.kind, value);
  wire::Tombstone tombstone =
      create_tombstone(wire::Tombstone::ERASED_SELECTION, compute_selection_id(transaction, digest, selector.issuer),
                       transaction.get_state().database_time_us());
  tombstone.set_cause(digest);
  tombstone.set_event_count(transaction.get_state().event_count());
  return bind_selection(tombstone, transaction.get_state().spool_id());
}

}  // namespace

std::vector<RequestId> SearchResult::list_request_ids() const {
  std::vector<RequestId> ids;
  std::ranges::transform(requests, std::back_inserter(ids), &FoundRequest::id);
  return ids;
}

Status SearchResult::check_single_patient() const {
  const ReferencedIds references(requests);
  std::vector<const wire::ImageIdentifiers*> images;
  std::set<std::string> study_uids;
  for (const FoundRequest& request : requests) {
    if (request.is_corrected_by_exclusion) {
      continue;
    }
    study_uids.insert(request.stored.origin().identifiers().study_instance_uid());
    if (!request.is_damaged && !references.is_predecessor(request)) {
      images.push_back(&request.stored.origin().identifiers());
    }
  }
  study_uids.erase("");
  // No correction supersedes an exclusion, so that of a rejection note or a skipped image keeps the former patient.
  for (const bool may_lack_issuer : {false, true}) {
    for (const auto& [id, exclusion] : exclusions) {
      const wire::ImageIdentifiers& image = exclusion.identifiers();
      const auto has_same_id = [&](const auto* other) { return other->patient_id() == image.patient_id(); };
      if (may_lack_issuer == (exclusion.cause() == kRejectionNoteCause && image.issuer_of_patient_id().empty()) &&
          !study_uids.contains(image.study_instance_uid()) &&
          !(may_lack_issuer && !image.patient_id().empty() && std::ranges::any_of(images, has_same_id))) {
        images.push_back(&image);
      }
    }
  }
  if (const size_t patient_count = std::max<size_t>(count_patients(images), has_several_people(images) ? 2 : 0);
      patient_count > 1) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the selection matches {} patients, expected one, so nothing has changed; find them, and select "
                      "one by its patient ID and issuer, its study or its requests",
                      patient_count);
  }
  return {};
}

Status SearchResult::check_command_order(const Receipt& receipt) const {
  if (receipt.is_delayed(clock_us) && std::ranges::any_of(requests, [&](const FoundRequest& request) {
        return std::max(request.event_number, request.stored.last_submission_number()) > receipt.position.event_count;
      })) {
    return Error{ErrorCode::kUnavailable,
                 "a matching scan may have been accepted after this command was sent; repeat it"};
  }
  return {};
}

Result<SearchResult> find_requests(SpoolDatabase& database, const RequestSelector& selector) {
  const bool selects_id = selector.kind == IdentifierKind::kRequestId;
  SearchResult result = {.selector = selector};
  for (const std::string& value : selects_id ? std::set{selector.value} : list_searched_forms(selector.value)) {
    std::vector<std::string> ids;
    do {
      TWINFER_RETURN_IF_ERROR(database.run_read([&](Transaction& transaction) {
        if (!selects_id && ids.empty()) {
          result.selection_tombstones.push_back(create_selection_erasure(transaction, selector, value));
        }
        ids = selects_id
                  ? std::vector{value}
                  : list_indexed_ids(transaction, selector.kind, value, ids.empty() ? "" : ids.back(), kBatchSize);
        add_matches(transaction, ids, selector.issuer, result);
        result.has_unindexed_requests = has_unindexed_requests(transaction);
        const auto& outages = transaction.get_state().report_outages();
        result.report_outages = {outages.begin(), outages.end()};
        result.clock_us = transaction.get_clock_us();
        return Status();
      }));
    } while (ids.size() == kBatchSize);
  }
  for (FoundRequest& request : result.requests) {
    request.is_selected = true;
  }
  if (!selects_id) {
    TWINFER_RETURN_IF_ERROR(add_related_requests(database, result));
  } else if (!result.requests.empty()) {
    result.are_exclusions_selected = false;
    TWINFER_RETURN_IF_ERROR(add_image_exclusions(database, result.requests[0], result));
  }
  sort_by_acceptance(result.requests);
  return result;
}

Status add_former_versions(SpoolDatabase& database, std::span<const RequestId> ids, SearchResult& matches) {
  TWINFER_ASSIGN_OR_RETURN(SearchResult versions, load_matches(database, convert_to_row_ids(ids)));
  TWINFER_RETURN_IF_ERROR(add_superseded_requests(database, versions));
  for (FoundRequest& request : versions.requests) {
    matches.kept_copy_ids.erase(request.id);
    if (std::ranges::count(matches.requests, request.id, &FoundRequest::id) == 0) {
      matches.requests.push_back(std::move(request));
    }
  }
  sort_by_acceptance(matches.requests);
  return {};
}

Status record_selector_change(SpoolDatabase& database, const RequestSelector& selector) {
  if (selector.kind == IdentifierKind::kRequestId) {
    return {};
  }
  wire::ImageIdentifiers image;
  if (selector.kind == IdentifierKind::kPatientId) {
    image.set_patient_id(selector.value);
  } else if (selector.kind == IdentifierKind::kAccessionNumber) {
    image.set_accession_number(selector.value);
  } else {
    image.set_study_instance_uid(selector.value);
  }
  return database.run_write([&](Transaction& transaction) {
    record_change(transaction, image);
    return Status();
  });
}

Result<SearchResult> cancel_requests(SpoolDatabase& database, SearchResult matches, const Error& cause,
                                     const std::optional<Receipt>& receipt) {
  std::set<RequestId> pending_ids;
  TWINFER_RETURN_IF_ERROR(
      change_matches(database, matches, receipt, [&](const FoundRequest& request, TombstoneBatch& batch) {
        const bool may_be_pending = request.is_pending() || request.is_damaged;
        batch.push_back(create_cancellation(request.id, may_be_pending ? cause.message : ""));
        const wire::ImageIdentifiers& image = request.stored.origin().identifiers();
        database.get_tombstones().append_image_tombstone(wire::Tombstone::CANCELLED_IMAGE, image.patient_id(),
                                                         image.sop_instance_uid(), batch);
        if (may_be_pending) {
          pending_ids.insert(request.id);
        }
      }));
  TombstoneBatch corrections;  // A request that has ended after the search must keep its outcome in a restored spool.
  for (const FoundRequest& request : matches.requests) {
    if (!request.is_pending() && !request.is_damaged && pending_ids.contains(request.id)) {
      corrections.push_back(create_cancellation(request.id, ""));
    }
  }
  if (!corrections.empty()) {
    TWINFER_RETURN_IF_ERROR(database.get_tombstones().add_tombstones(std::span(&corrections, 1)));
  }
  return matches;
}

Result<SearchResult> erase_requests(SpoolDatabase& database, SearchResult matches,
                                    const std::optional<Receipt>& receipt) {
  std::vector<TombstoneBatch> further_batches;
  further_batches.reserve(matches.exclusions.size() + 1);
  for (const auto& [id, exclusion] : matches.exclusions) {
    further_batches.push_back(create_exclusion_erasure(database, id, exclusion, matches.are_exclusions_selected));
  }
  if (!matches.selection_tombstones.empty()) {
    further_batches.push_back(std::exchange(matches.selection_tombstones, {}));
  }
  TWINFER_ASSIGN_OR_RETURN(const auto study_digests, compute_study_digests(database, matches));
  const auto add_erasure = [&](const FoundRequest& request, TombstoneBatch& batch) {
    batch.push_back(create_tombstone(wire::Tombstone::ERASED_REQUEST, request.id.to_bytes()));
    if (request.is_selected) {
      database.get_tombstones().append_image_tombstone(wire::Tombstone::ERASED_IMAGE,
                                                       request.stored.origin().identifiers().patient_id(),
                                                       get_erased_uid(request.stored), batch);
    }
    if (study_digests.contains(request.id)) {
      batch.back().set_cause(study_digests.at(request.id));
    }
  };
  // Oldest first, since a repeated search reaches a superseded request only through its successor.
  TWINFER_RETURN_IF_ERROR(
      change_matches(database, matches, receipt, add_erasure, /*is_erasure=*/true, further_batches));
  TWINFER_RETURN_IF_ERROR(database.erase_stale_copies());
  return matches;
}

Status erase_late_copies(SpoolDatabase& database, const RequestSelector& selector, SearchResult& erased,
                         const std::function<void(const SearchResult&)>& observe_matches,
                         std::optional<Receipt> receipt) {
  if (receipt) {  // Each copy has followed the command's own receipt.
    receipt->position.event_count = UINT64_MAX;
  }
  TWINFER_ASSIGN_OR_RETURN(SearchResult copies, find_requests(database, selector));
  const TombstoneStore& tombstones = database.get_tombstones();
  std::erase_if(copies.requests, [&](const FoundRequest& request) {
    return !request.is_selected || tombstones.check_request(request.stored).is_ok();
  });
  std::erase_if(copies.exclusions,
                [&](const auto& entry) { return tombstones.check_image(entry.second.identifiers()).is_ok(); });
  if (copies.requests.empty() && copies.exclusions.empty()) {
    return {};
  }
  copies.selection_tombstones.clear();  // This search has also found new images, which stay.
  observe_matches(copies);
  TWINFER_ASSIGN_OR_RETURN(copies, erase_requests(database, std::move(copies), receipt));
  std::ranges::move(copies.requests, std::back_inserter(erased.requests));
  erased.exclusions.merge(copies.exclusions);
  return {};
}

Result<std::vector<RequestId>> list_missing_requests(SpoolDatabase& database, std::span<const RequestId> ids) {
  TWINFER_ASSIGN_OR_RETURN(const SearchResult matches, load_matches(database, convert_to_row_ids(ids)));
  std::vector<RequestId> missing_ids(ids.begin(), ids.end());
  for (const FoundRequest& request : matches.requests) {
    std::erase(missing_ids, request.id);
  }
  return missing_ids;
}

}  // namespace twinfer::gateway
