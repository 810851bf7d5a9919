#include "gateway/spool/resend_rule.h"

#include <spdlog/spdlog.h>

#include <set>

#include "gateway/core/image_identifiers.h"
#include "gateway/recovery/spool_transfer.h"
#include "gateway/spool/identifier_index.h"
#include "gateway/spool/recent_changes.h"
#include "gateway/spool/report_queue.h"
#include "gateway/spool/restored_reports.h"

namespace twinfer::gateway {
namespace {

using model::view_as_bytes;

constexpr size_t kShortDigestBytes = 16;
// Of an instance's requests without an undelivered report. A device may give all its images one UID.
constexpr uint64_t kMaxComparedEndedCount = 16;
constexpr size_t kMaxLineageCount = 32;

void add_matching_requests(Transaction& transaction, std::string_view column, const std::string& digest,
                           ResendMatch& match) {
  for (const SqlRow& row : transaction.query_rows(fmt::format("SELECT id, record FROM requests WHERE {} = ?1", column),
                                                  {transaction.get_key().compute_keyed_digest(digest)})) {
    match.predecessors.emplace(row[0].bytes, open_request(transaction, row[0].bytes, row[1].bytes));
  }
}

bool is_equal_submission(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored,
                         const ResendKey& key, const InputDigests& input_digests) {
  const auto input = input_digests.find(stored.version_id());
  if (input != input_digests.end() && !input->second.preview_digest.empty()) {
    // Format 3 has no digest, but it has the preview of an undelivered report.
    const std::string preview_digest = stored.preview_digest().empty()
                                           ? compute_preview_digest(ReportQueue::load_preview(transaction, id))
                                           : stored.preview_digest();
    if (!preview_digest.empty() && preview_digest != input->second.preview_digest) {
      return false;
    }
  }
  const wire::ImageIdentifiers& patient = stored.origin().identifiers();
  return stored.key_digest() == key.key_digest && stored.contents_digest() == key.contents_digest &&
         stored.rendering() == key.rendering &&
         are_times_compatible(patient.acquisition_time(), key.acquisition_time) &&
         (!key.patient || !stored.has_origin() ||
          (list_stored_forms(key.patient->patient_id()).contains(patient.patient_id()) &&
           list_stored_forms(key.patient->issuer_of_patient_id()).contains(patient.issuer_of_patient_id()))) &&
         (key.instance_digest.empty() ||
          (input != input_digests.end() && input->second.digest == stored.input_digest()));
}

// A report that is dropped or damaged, or that was never requested, can be replaced only by a new request.
bool has_valid_report(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored) {
  const SqlRows rows = transaction.query_rows("SELECT context FROM reports WHERE request_id = ?1", {id});
  return rows.empty()
             ? stored.report_outcome() == wire::REPORT_OUTCOME_DELIVERED && !may_be_replaced(transaction, stored)
             : transaction.get_key().open_value("reports", id, rows[0][0].bytes).has_value();
}

// Whether the request is pending, or its report is undelivered.
bool is_unfinished(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored) {
  return RequestState(stored.state()) == RequestState::kPending ||
         !transaction.query_rows("SELECT 1 FROM reports WHERE request_id = ?1", {id}).empty();
}

// The id and the record, whether the report is undelivered, and its hold's cause.
SqlRows list_compared_rows(Transaction& transaction, const ResendKey& key) {
  // With "+ 0", no database reads all requests in the order of their numbers.
  return transaction.query_rows(
      "SELECT id, record, request_id IS NOT NULL, hold_cause FROM requests LEFT JOIN reports ON request_id = id "
      "WHERE instance_digest = ?1 AND (request_id IS NOT NULL OR number IN "
      "(SELECT number FROM requests WHERE instance_digest = ?1 ORDER BY number + 0 DESC LIMIT ?2))",
      {transaction.get_key().compute_keyed_digest(key.instance_digest), kMaxComparedEndedCount});
}

void add_similar_requests(Transaction& transaction, const ResendKey& key, const InputDigests& input_digests,
                          std::string_view study_instance_uid, ResendMatch& match) {
  for (const SqlRow& row : list_compared_rows(transaction, key)) {
    Result<wire::SpooledRequest> stored = open_request(transaction, row[0].bytes, row[1].bytes);
    if (!stored.is_ok() || match.predecessors.contains(row[0].bytes)) {  // A damaged request's report is never sent.
      continue;
    }
    const bool has_report = row[2].integer != 0;
    const PictureRelation relation = compare_pictures(*stored, key, input_digests);
    const bool has_same_picture =
        compare_with_all_versions(transaction, *stored, key, input_digests) >= PictureRelation::kNearlyEqual;
    // A restored spool may lack the correction that links two distinct pictures. In another study, this is the ordinary
    // traffic of a device that reuses one UID, and the report stays held for its own cause.
    const bool is_restored = HoldCause(row[3].integer) == HoldCause::kRestoredSpool &&
                             stored->origin().identifiers().study_instance_uid() == study_instance_uid;
    if (has_same_picture || is_restored || (has_report && relation == PictureRelation::kUnknown)) {
      const bool is_withdrawn = !has_report || (relation >= PictureRelation::kNearlyEqual &&
                                                HoldCause(row[3].integer) >= HoldCause::kRestoredSpool);
      match.similar_requests.push_back({row[0].bytes, *std::move(stored), is_withdrawn, has_same_picture,
                                        relation >= PictureRelation::kNearlyEqual});
    }
  }
}

// An image and its anonymised copy do not supersede each other, except that an image without a request of its own
// replaces a pseudonym.
void separate_anonymized_requests(Transaction& transaction, const ResendKey& key, ResendMatch& match) {
  const bool has_own_request = std::ranges::any_of(match.predecessors, [&](const auto& entry) {
    return entry.second.is_ok() && entry.second->key_digest() == key.key_digest;
  });
  std::erase_if(match.predecessors, [&](const auto& entry) {
    const auto& [id, stored] = entry;
    if (!stored.is_ok() || stored->key_digest() == key.key_digest) {
      return false;
    }
    if (may_be_anonymized_copy(*stored, key)) {
      match.similar_requests.push_back({id, *stored});
      return true;
    }
    return has_own_request && !key.is_anonymized && stored->origin().identifiers().is_anonymized();
  });
  std::erase_if(match.similar_requests, [&](const ResendMatch::SimilarRequest& request) {
    return is_anonymized_copy(request.stored, key) ||
           (may_be_anonymized_copy(request.stored, key) && !is_unfinished(transaction, request.id, request.stored));
  });
  for (ResendMatch::SimilarRequest& request : match.similar_requests) {
    if (may_be_anonymized_copy(request.stored, key)) {
      request = {request.id, request.stored};
    }
  }
}

void add_similar_ids(const ResendMatch& match, wire::SpooledRequest& stored) {
  for (const ResendMatch::SimilarRequest& request : match.similar_requests) {
    if (request.has_same_picture && std::ranges::count(stored.similar_ids(), request.id) == 0) {
      stored.add_similar_ids(request.id);
    }
  }
}

// Stores `changed`, and dates it for check_submission_order().
void record_submission(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored,
                       wire::SpooledRequest changed, const std::optional<Receipt>& receipt) {
  changed.set_refused_correction_number(transaction.allocate_event_number());
  changed.set_message_id(receipt ? receipt->message_id : 0);
  update_request(transaction, id, changed, stored.ByteSizeLong());
}

}  // namespace

std::string compute_short_digest(std::initializer_list<Bytes> parts) {
  return std::string(model::view_as_text(model::compute_digest(parts)).substr(0, kShortDigestBytes));
}

// Format 1 stored the same digests of keys and of submitted bytes, so its requests are still found.
ResendKey compute_resend_key(Interface interface, std::string_view model_name, const ResendIdentity& identity,
                             const std::optional<ModelVersionId>& requested_version_id, Bytes contents) {
  if (identity.key.empty()) {
    return {};
  }
  const std::string scope = fmt::format("{}:{}:{}:", int(interface), model_name.size(), model_name);
  ResendKey key = {compute_short_digest({view_as_bytes(scope), view_as_bytes(identity.key)})};
  if (identity.instance.empty()) {
    key.contents_digest = compute_short_digest({requested_version_id.value_or(ModelVersionId()).bytes, contents});
  } else {
    key.instance_digest =
        compute_short_digest({view_as_bytes("instance:"), view_as_bytes(scope), view_as_bytes(identity.instance)});
    key.contents_digest = compute_short_digest({view_as_bytes(identity.attributes)});
    key.rendering = identity.rendering;
    key.is_anonymized = identity.is_anonymized;
    key.acquisition_time = identity.acquisition_time;
  }
  return key;
}

std::string compute_input_digest(const std::string& instance_digest, std::span<const uint32_t> input) {
  if (instance_digest.empty()) {
    return "";
  }
  return compute_short_digest(
      {view_as_bytes(instance_digest), {reinterpret_cast<const uint8_t*>(input.data()), input.size_bytes()}});
}

std::string compute_preview_digest(std::string_view preview) {
  return preview.empty() ? "" : compute_short_digest({view_as_bytes(preview)});
}

Result<InputSummary> summarize_input(const ResendKey& key, const model::Manifest& manifest,
                                     std::span<const uint32_t> input,
                                     const std::function<Result<RingArray>(const model::Manifest&)>& create_input) {
  if (key.instance_digest.empty()) {
    return InputSummary();
  }
  TWINFER_ASSIGN_OR_RETURN(PictureSketch sketch, compute_sketch(manifest, input, create_input));
  return InputSummary{compute_input_digest(key.instance_digest, input), std::move(sketch)};
}

// An odd margin and the nearest neighbour do not commute with a mirroring.
Result<PictureSketch> compute_sketch(const model::Manifest& manifest, std::span<const uint32_t> input,
                                     const std::function<Result<RingArray>(const model::Manifest&)>& create_input) {
  const ring::Shape& shape = model::get_input_shape(manifest);
  imaging::Preprocessing symmetric = manifest.preprocessing;
  symmetric.resize_mode = imaging::ResizeMode::kStretch;
  symmetric.resize_filter = imaging::ResizeFilter::kPillowBilinear;
  symmetric.crop_fraction = 0;
  symmetric.pad_level = 0;
  model::Manifest symmetric_manifest = manifest;
  symmetric_manifest.preprocessing = symmetric;
  RingArray whole_image;
  if (symmetric != manifest.preprocessing) {
    TWINFER_ASSIGN_OR_RETURN(whole_image, create_input(symmetric_manifest));
    input = whole_image;
  }
  PictureSketch sketch(shape, input);
  if (sketch.has_few_signs() && symmetric.windowing != imaging::Windowing::kMinMax) {
    symmetric_manifest.preprocessing.windowing = imaging::Windowing::kMinMax;
    if (const Result<RingArray> unwindowed = create_input(symmetric_manifest); unwindowed.is_ok()) {
      return std::ranges::max(sketch, PictureSketch(shape, *unwindowed), {}, &PictureSketch::count_signs);
    }
  }
  return sketch;
}

bool are_times_compatible(const std::string& first, const std::string& second) {
  return first.empty() || second.empty() || first == second;
}

std::vector<wire::SpooledRequest> load_lineage(Transaction& transaction, const wire::SpooledRequest& stored) {
  std::vector<wire::SpooledRequest> lineage = {stored};
  std::set<std::string> known_ids;
  for (size_t index = 0; index < lineage.size(); ++index) {
    auto ids = lineage[index].superseded_ids();
    ids.MergeFrom(lineage[index].similar_ids());
    for (const std::string& id : ids) {
      if (known_ids.size() == kMaxLineageCount || !known_ids.insert(id).second) {
        continue;
      }
      if (Result<wire::SpooledRequest> version = load_request(transaction, id); version.is_ok()) {
        lineage.push_back(*std::move(version));
      }
    }
  }
  return lineage;
}

std::string find_last_version(Transaction& transaction, std::string id) {
  Result<wire::SpooledRequest> stored = load_request(transaction, id);
  for (size_t count = 0; count < kMaxLineageCount && stored.is_ok() && !stored->superseding_id().empty(); ++count) {
    Result<wire::SpooledRequest> successor = load_request(transaction, stored->superseding_id());
    if (!successor.is_ok() || successor->key_digest() != stored->key_digest()) {
      break;
    }
    id = stored->superseding_id();
    stored = std::move(successor);
  }
  return id;
}

bool are_inputs_known(const wire::SpooledRequest& stored, const InputDigests& input_digests) {
  const auto input = input_digests.find(stored.version_id());
  return input != input_digests.end() && !input->second.digest.empty() &&
         stored.input_digest() != compute_input_digest(stored.instance_digest(), {});
}

PictureRelation compare_pictures(const wire::SpooledRequest& stored, const ResendKey& key,
                                 const InputDigests& input_digests) {
  if (!are_inputs_known(stored, input_digests)) {
    return PictureRelation::kUnknown;
  }
  const InputSummary& input = input_digests.at(stored.version_id());
  if (input.digest == stored.input_digest()) {
    return PictureRelation::kEqual;
  }
  const bool has_same_rendering = stored.rendering() == key.rendering;
  if (input.sketch.is_empty()) {
    return has_same_rendering ? PictureRelation::kDistinct : PictureRelation::kUnknown;
  }
  const PictureRelation relation = input.sketch.compare_signs(stored.picture_sketch());
  // A rotated picture may be cropped differently, which the sketch does not recognise.
  return has_same_rendering ? relation : std::max(relation, PictureRelation::kUnknown);
}

PictureRelation compare_with_all_versions(Transaction& transaction, const wire::SpooledRequest& stored,
                                          const ResendKey& key, const InputDigests& input_digests) {
  for (const wire::SpooledRequest& version : load_lineage(transaction, stored)) {
    if (compare_pictures(version, key, input_digests) >= PictureRelation::kNearlyEqual) {
      return PictureRelation::kNearlyEqual;
    }
  }
  return compare_pictures(stored, key, input_digests);
}

bool may_be_anonymized_copy(const wire::SpooledRequest& stored, const ResendKey& key) {
  return key.is_anonymized && stored.key_digest() != key.key_digest && !stored.origin().identifiers().is_anonymized();
}

bool is_anonymized_copy(const wire::SpooledRequest& stored, const ResendKey& key) {
  return may_be_anonymized_copy(stored, key) && stored.origin().identifiers().has_patient_digest();
}

bool may_be_resend(Transaction& transaction, const ResendKey& key) {
  return !key.key_digest.empty() && !transaction
                                         .query_rows(
                                             "SELECT 1 FROM requests WHERE key_digest = ?1 UNION ALL "
                                             "SELECT 1 FROM requests WHERE instance_digest = ?2 LIMIT 1",
                                             {transaction.get_key().compute_keyed_digest(key.key_digest),
                                              transaction.get_key().compute_keyed_digest(key.instance_digest)})
                                         .empty();
}

std::vector<std::shared_ptr<const model::ModelVersion>> list_missing_versions(Transaction& transaction,
                                                                              const ResendKey& key,
                                                                              const InputDigests& input_digests) {
  std::vector<std::shared_ptr<const model::ModelVersion>> versions;
  const std::string instance = transaction.get_key().compute_keyed_digest(key.instance_digest);
  std::set<std::string> version_ids;
  // One index lookup per version, also if a device gives all its images one UID.
  for (std::string id(1, '\0'); !instance.empty();) {
    const SqlRows rows = transaction.query_rows(
        "SELECT version_id FROM requests WHERE instance_digest = ?1 AND version_id > ?2 ORDER BY version_id LIMIT 1",
        {instance, id});
    if (rows.empty()) {
      break;
    }
    version_ids.insert(id = rows[0][0].bytes);
  }
  for (const SqlRow& row : version_ids.empty() ? SqlRows() : list_compared_rows(transaction, key)) {
    if (const auto stored = open_request(transaction, row[0].bytes, row[1].bytes); stored.is_ok()) {
      for (const wire::SpooledRequest& request : load_lineage(transaction, *stored)) {
        version_ids.insert(request.version_id());
      }
    }
  }
  for (const std::string& id : version_ids) {
    if (auto version = input_digests.contains(id) ? nullptr : transaction.read_version(id)) {
      versions.push_back(std::move(version));
    }
  }
  return versions;
}

Result<ResendMatch> match_resend(Transaction& transaction, const ResendKey& key, const InputDigests& input_digests,
                                 Priority priority, Duration timeout, bool needs_report,
                                 std::string_view study_instance_uid) {
  ResendMatch match;
  if (!key.key_digest.empty()) {
    add_matching_requests(transaction, "key_digest", key.key_digest, match);
  }
  if (!key.instance_digest.empty()) {
    for (const auto& [version_id, input] : input_digests) {
      add_matching_requests(transaction, "input_digest", input.digest, match);
    }
    add_similar_requests(transaction, key, input_digests, study_instance_uid, match);
    separate_anonymized_requests(transaction, key, match);
    if (match.predecessors.size() > 1) {  // Only a new request can supersede the others.
      return match;
    }
  }
  Status refusal;  // Spools that were merged may have used one key for several scans.
  for (auto& [id, stored] : match.predecessors) {
    Result<RequestRecord> record = convert_request(transaction, id, stored);
    if (!record.is_ok()) {
      continue;
    }
    const bool is_equal = is_equal_submission(transaction, id, *stored, key, input_digests);
    if (!is_equal && key.instance_digest.empty()) {
      refusal = make_error(
          ErrorCode::kFailedPrecondition,
          "the idempotency key belongs to request {}, which has other contents or another version or Patient-ID",
          record->id.to_hex());
    }
    if (!is_equal || record->state == RequestState::kFailed || stored->is_withdrawn() ||
        (needs_report && !has_valid_report(transaction, id, *stored))) {
      continue;
    }
    if (priority < record->priority) {
      raise_priority(transaction, id, priority, timeout);
    }
    // A held report has no lane, and gets it from the record.
    if (priority < record->priority && is_unfinished(transaction, id, *stored)) {
      const size_t previous_size = stored->ByteSizeLong();
      stored->set_priority(uint32_t(priority));
      stored->set_timeout_us(int64_t(to_microseconds(timeout)));
      update_request(transaction, id, *stored, previous_size);
      record->priority = priority;
    }
    return ResendMatch{*std::move(record), {{id, std::move(stored)}}, std::move(match.similar_requests)};
  }
  TWINFER_RETURN_IF_ERROR(refusal);
  return match;
}

Status check_submission_order(Transaction& transaction, const ResendKey& key, const InputDigests& input_digests,
                              const ResendMatch& match, const std::optional<Receipt>& receipt,
                              const wire::ImageIdentifiers& image) {
  if (!receipt) {
    return {};
  }
  TWINFER_RETURN_IF_ERROR(check_change_order(transaction, image, key.key_digest, receipt));
  const bool is_abandoned = receipt->is_abandoned();
  if (key.instance_digest.empty() || (!is_abandoned && !receipt->is_delayed(transaction.get_clock_us()))) {
    return {};
  }
  const auto is_from_other_message = [&](const wire::SpooledRequest& stored) {
    return receipt->message_id == 0 || stored.message_id() != receipt->message_id;
  };
  const auto is_confirmed_later = [&](const wire::SpooledRequest& stored) {
    return stored.refused_correction_number() > receipt->position.event_count && is_from_other_message(stored);
  };
  const auto is_related = [&](const wire::SpooledRequest& stored) {
    return stored.key_digest() == key.key_digest ||
           compare_pictures(stored, key, input_digests) != PictureRelation::kDistinct;
  };
  const auto is_later_version = [&](const SqlRow& row) {
    const Result<wire::SpooledRequest> stored = open_request(transaction, row[0].bytes, row[1].bytes);
    return !stored.is_ok() ||
           (is_from_other_message(*stored) && std::ranges::any_of(load_lineage(transaction, *stored), is_related));
  };
  const SqlRows later_rows =
      transaction.query_rows("SELECT id, record FROM requests WHERE instance_digest = ?1 AND number > ?2",
                             {transaction.get_key().compute_keyed_digest(key.instance_digest),
                              is_abandoned ? 0 : receipt->position.event_count});
  if (std::ranges::any_of(later_rows, is_later_version) ||
      std::ranges::any_of(match.similar_requests, is_confirmed_later, &ResendMatch::SimilarRequest::stored) ||
      std::ranges::any_of(match.predecessors, [&](const auto& entry) {
        return entry.second.is_ok() && is_confirmed_later(*entry.second);
      })) {
    return Error{ErrorCode::kUnavailable, "the stored version of this instance may be newer; send it again"};
  }
  return {};
}

void inherit_priority(Transaction& transaction, const ResendMatch& match, wire::SpooledRequest& successor) {
  const auto inherit_from = [&](const std::string& id, const wire::SpooledRequest& stored) {
    if (stored.priority() < successor.priority() && is_unfinished(transaction, id, stored)) {
      successor.set_priority(stored.priority());
    }
  };
  for (const auto& [id, stored] : match.predecessors) {
    if (stored.is_ok()) {
      inherit_from(id, *stored);
    }
  }
  for (const ResendMatch::SimilarRequest& request : match.similar_requests) {
    if (request.is_nearly_equal && !request.stored.has_similar_successor()) {
      inherit_from(request.id, request.stored);
    }
  }
}

void supersede_requests(Transaction& transaction, ResendMatch match, RequestContents& successor) {
  add_similar_ids(match, successor.stored);
  for (const ResendMatch::SimilarRequest& request : match.similar_requests) {
    if (!request.is_nearly_equal || request.stored.has_similar_successor()) {
      continue;
    }
    if (request.stored.report_outcome() != wire::REPORT_OUTCOME_DELIVERED) {
      successor.stored.mutable_predecessor_references()->MergeFrom(request.stored.predecessor_references());
    }
    if (const std::string reference = find_report_reference(transaction, request.id, request.stored);
        !reference.empty()) {
      successor.stored.add_predecessor_references(reference);
    }
  }
  for (auto& [id, stored] : match.predecessors) {
    transaction.execute_statement(
        "UPDATE requests SET key_digest = NULL, instance_digest = NULL, input_digest = NULL WHERE id = ?1", {id});
    if (RequestId::parse_bytes(id).is_ok()) {
      successor.stored.add_superseded_ids(id);
    }
    if (!stored.is_ok()) {
      continue;
    }
    // Only a delivered report is known to name its own predecessors in the PACS.
    if (stored->report_outcome() != wire::REPORT_OUTCOME_DELIVERED) {
      successor.stored.mutable_predecessor_references()->MergeFrom(stored->predecessor_references());
    }
    for (const std::string& reference :
         {find_report_reference(transaction, id, *stored),
          derive_format1_reference(transaction, id, *stored, successor.delivery_context)}) {
      if (!reference.empty()) {
        successor.stored.add_predecessor_references(reference);
      }
    }
    const size_t previous_size = stored->ByteSizeLong();
    stored->set_superseding_id(successor.id);
    update_request(transaction, id, *stored, previous_size);
  }
  for (const auto& [id, stored] : match.predecessors) {
    ReportQueue::erase_report(transaction, id, wire::REPORT_OUTCOME_SUPERSEDED);
  }
}

void confirm_equal_request(Transaction& transaction, const ResendMatch& match, const InputDigests& input_digests,
                           const std::optional<Receipt>& receipt) {
  const auto& [id, stored] = *match.predecessors.begin();
  const bool is_rejected = is_rejected_instance(transaction, stored->origin().identifiers());
  if (!stored->instance_digest().empty()) {
    wire::SpooledRequest changed = *stored;  // An earlier format has no sketch.
    changed.set_picture_sketch(input_digests.at(stored->version_id()).sketch.serialize_signs());
    changed.set_has_similar_successor(is_rejected && stored->has_similar_successor());
    add_similar_ids(match, changed);
    record_submission(transaction, id, *stored, std::move(changed), receipt);
  }
  if (!is_rejected && ReportQueue::release_hold(transaction, id)) {
    ReportQueue::hold_possible_replay(transaction, id);
  }
}

void invalidate_report(Transaction& transaction, const ResendMatch::SimilarRequest& request,
                       const std::optional<Receipt>& receipt) {
  const auto& [id, stored, is_withdrawn, has_same_picture, is_nearly_equal] = request;
  wire::SpooledRequest changed = stored;
  changed.set_has_similar_successor(stored.has_similar_successor() || is_nearly_equal);
  changed.set_is_withdrawn(stored.is_withdrawn() || is_withdrawn);
  record_submission(transaction, id, stored, std::move(changed), receipt);
  if (is_withdrawn) {
    ReportQueue::erase_report(transaction, id, wire::REPORT_OUTCOME_WITHDRAWN);
  } else {
    ReportQueue::hold_report(transaction, id, HoldCause::kPossibleCorrection);
  }
  spdlog::warn("an image of the same instance {} the report of request {:02x}{}", is_withdrawn ? "withdraws" : "holds",
               fmt::join(view_as_bytes(id), ""),
               stored.report_reference().empty() ? "" : ", which may already have reached the PACS");
}

}  // namespace twinfer::gateway
