#include "gateway/spool/admission.h"

#include <spdlog/spdlog.h>

#include "gateway/core/input_codec.h"
#include "gateway/core/statistics.h"
#include "gateway/spool/exclusion_table.h"
#include "gateway/spool/expired_reports.h"
#include "gateway/spool/gateway_registry.h"
#include "gateway/spool/identifier_index.h"
#include "gateway/spool/recent_changes.h"
#include "gateway/spool/rejection_notes.h"
#include "gateway/spool/slot_table.h"
#include "gateway/spool/spool_shares.h"
#include "gateway/spool/tombstone_store.h"
#include "imaging/eligibility.h"

namespace twinfer::gateway {
namespace {

using InputSummaries = std::map<std::string, InputSummary>;  // By version id.

constexpr const char* kKeyQuery = "SELECT id FROM requests WHERE key_digest = ?1";

// One model's part of the transaction.
struct ModelPart {
  std::string model_name;
  ResendKey key;
  std::optional<size_t> request_index;  // Absent for a model that the submission omits.
  SqlRows key_rows;
  SqlRows instance_rows;  // Not empty if any request has the instance.
  std::set<std::string> related_ids;
};

// What one attempt of Admission::admit_requests() works on.
struct AdmissionAttempt {
  Transaction& transaction;
  const SpoolOptions& options;
  const NewRequest& first_request;  // Has what all requests have in common.
  const InputSummaries& inputs;
  MessageOrder order = get_message_order(first_request.receipt, transaction.get_clock_us());
  std::optional<std::vector<Queue>> queues;  // Before this attempt's insertions.
  bool has_note = false;                     // A rejection note lists the image of a new request.
  bool needs_space = false;                  // The spool is half full, and a destination does not take its reports.

  const wire::ImageIdentifiers& get_image() const { return first_request.origin.identifiers(); }
  Status check_erasure() const { return transaction.get_tombstones().check_image(get_image()); }
  ImageEvent create_event(const ResendKey& key) const {
    return {key, get_image(), inputs, order, check_change_order(transaction, get_image(), key.key_digest, order)};
  }
};

RequestContents create_contents(const NewRequest& request) {
  const RequestRecord& record = request.record;
  RequestContents contents = {.id = record.id.to_bytes(),
                              .version = record.version,
                              .encoded_input = std::string(model::view_as_text(encode_input(record, request.input))),
                              .delivery_context = request.delivery_context,
                              .preview = request.preview};
  wire::SpooledRequest& stored = contents.stored;
  stored.set_version_id(record.version->id.to_bytes());
  stored.set_is_unbound(record.is_unbound);
  stored.set_priority(uint32_t(record.priority));
  stored.set_interface(uint32_t(record.interface));
  stored.set_timeout_us(int64_t(to_microseconds(record.timeout)));
  stored.set_key_digest(request.resend_key.key_digest);
  stored.set_contents_digest(request.resend_key.contents_digest);
  stored.set_instance_digest(request.resend_key.instance_digest);
  stored.set_order_digest(request.resend_key.order_digest);
  stored.set_rendering(request.resend_key.rendering);
  stored.set_input_digest(compute_input_digest(request.resend_key.instance_digest, request.input));
  stored.set_preview_sample_digest(request.preview_digests.sample_digest);
  stored.set_message_id(request.receipt ? request.receipt->message_id : 0);
  *stored.mutable_origin() = request.origin;
  stored.set_input_checksum(compute_input_checksum(request.input));
  stored.set_sender_digest(compute_short_digest({model::view_as_bytes(request.sender)}));
  stored.mutable_site_thresholds()->insert(request.site_thresholds.begin(), request.site_thresholds.end());
  store_site_findings(request.delivery_context.empty() ? ModelFindings() : request.site_findings, stored);
  stored.set_series_key(record.series_key);
  stored.set_brightness_bin(compute_brightness_bin(record.version->manifest, request.input));
  for (const DeliveryRoute& route : request.delivery_context.empty() ? std::vector<DeliveryRoute>() : request.routes) {
    wire::Delivery& delivery =
        route.is_selected ? *stored.add_deliveries() : contents.unselected_deliveries.emplace_back();
    delivery.set_destination(route.destination);
    delivery.set_needs_preview(needs_overlay(route.overlay_policy, record.version->manifest));
  }
  return contents;
}

// What a submission reads and changes belongs to its instance or key, or to an exclusion of its study.
std::vector<std::string> list_lock_subjects(const NewRequest& request, const ResendIdentity* identity) {
  const wire::ImageIdentifiers& image = request.origin.identifiers();
  if (identity != nullptr) {
    return {identity->instance, image.patient_id() + image.study_instance_uid()};
  }
  const ResendKey& key = request.resend_key;
  return key.key_digest.empty() ? std::vector<std::string>()
                                : std::vector{key.instance_digest.empty() ? key.key_digest : key.instance_digest};
}

std::vector<ModelPart> list_parts(Transaction& transaction, std::span<const NewRequest> requests,
                                  const ResendIdentity* identity) {
  std::vector<ModelPart> parts;
  std::set<std::string> other_names = identity != nullptr ? transaction.list_model_names() : std::set<std::string>();
  for (size_t index = 0; index < requests.size(); ++index) {
    parts.push_back({requests[index].model_name, requests[index].resend_key, index});
    other_names.erase(requests[index].model_name);
  }
  for (const std::string& name : other_names) {
    parts.push_back({name, compute_resend_key(Interface::kDicom, name, *identity)});
  }
  const SpoolKey& key = transaction.get_key();
  for (ModelPart& part : parts) {
    transaction.send_query(part.key_rows, kKeyQuery, {key.compute_keyed_digest(part.key.key_digest)});
    transaction.send_query(part.instance_rows, "SELECT 1 FROM requests WHERE instance_digest = ?1 LIMIT 1",
                           {key.compute_keyed_digest(part.key.instance_digest)});
  }
  transaction.receive_rows();
  return parts;
}

// A device may give all its images one UID, so no query lists all requests of the instance. Adds the versions under
// which the image must first be inspected to `missing_versions`, with the instance's digest.
void find_related_ids(AdmissionAttempt& attempt, ModelPart& part,
                      std::map<std::shared_ptr<const model::ModelVersion>, std::string>& missing_versions) {
  Transaction& transaction = attempt.transaction;
  const auto add_ids = [&](const std::vector<std::string>& ids) { part.related_ids.insert(ids.begin(), ids.end()); };
  for (const SqlRow& row : part.key_rows) {
    part.related_ids.insert(row[0].bytes);
  }
  if (part.instance_rows.empty()) {
    return;
  }
  const std::string instance = transaction.get_key().compute_keyed_digest(part.key.instance_digest);
  for (const std::string& id : transaction.query_ids(
           "SELECT id FROM versions WHERE (SELECT 1 FROM requests WHERE instance_digest = ?1 AND version_id = "
           "versions.id LIMIT 1) = 1",
           {instance})) {
    if (const auto input = attempt.inputs.find(id); input != attempt.inputs.end()) {
      add_ids(transaction.query_ids("SELECT id FROM requests WHERE input_digest = ?1",
                                    {transaction.get_key().compute_keyed_digest(input->second.input_digest)}));
    } else if (const auto version = transaction.read_version(id)) {
      missing_versions[version] = part.key.instance_digest;
    }
  }
  add_ids(transaction.query_ids(
      "SELECT id FROM identifiers WHERE digest = ?1 AND (SELECT instance_digest FROM requests WHERE requests.id = "
      "identifiers.id) = ?2",
      {compute_identifier_digest(transaction, IdentifierKind::kStudyInstanceUid,
                                 attempt.get_image().study_instance_uid()),
       instance}));
}

uint64_t get_result_bytes(const std::shared_ptr<const model::ModelVersion>& version) {
  return version == nullptr ? 0 : model::get_output_element_count(version->manifest.program) * sizeof(int32_t);
}

// `is_result_budget` selects result_limit_mib, which counts the records and the results that pending requests will
// have. Otherwise spool_limit_mib counts the inputs and the undelivered reports.
Status check_budget(AdmissionAttempt& attempt, const RequestContents& contents, bool is_result_budget) {
  Transaction& transaction = attempt.transaction;
  const wire::SpoolState& state = transaction.get_state();
  const int64_t used_bytes = is_result_budget ? state.used_bytes() - state.work_bytes() : state.work_bytes();
  const size_t option_bytes = is_result_budget ? attempt.options.result_limit_bytes : attempt.options.limit_bytes;
  const double volume_bytes =
      double(used_bytes) + double(transaction.get_connection().read_available_bytes().value_or(UINT64_MAX));
  const auto priority = Priority(contents.stored.priority());
  attempt.needs_space |= !is_result_budget && 2 * double(used_bytes) > std::min(double(option_bytes), volume_bytes) &&
                         (!state.report_outages().empty() || state.refused_count() > 0);
  const double limit_bytes = std::min(double(option_bytes), volume_bytes) * kCapacityFractions[size_t(priority)];
  int64_t free_bytes =
      int64_t(limit_bytes) - used_bytes -
      int64_t(is_result_budget ? kRowOverheadBytes + get_result_bytes(contents.version)
                               : contents.encoded_input.size() +
                                     contents.delivery_context.size() * size_t(contents.stored.deliveries_size()) +
                                     contents.preview.size());
  const QueueKey own_key = get_queue_key(transaction, contents.stored);
  int64_t version_bytes = 0;
  int64_t sender_bytes = 0;
  int64_t unqueued_bytes = used_bytes;  // Of the records, or of the undelivered reports.
  if (!attempt.queues) {
    attempt.queues = list_queues(transaction);
  }
  for (const Queue& queue : *attempt.queues) {
    auto byte_count = int64_t(queue.byte_count);
    if (is_result_budget) {
      byte_count = int64_t(queue.request_count * get_result_bytes(transaction.read_version(queue.key.version_id)));
      free_bytes -= byte_count;
    } else {
      unqueued_bytes -= byte_count;
    }
    version_bytes +=
        queue.key.priority == own_key.priority && queue.key.version_id == own_key.version_id ? byte_count : 0;
    sender_bytes += queue.key.priority == own_key.priority && queue.key.sender == own_key.sender ? byte_count : 0;
  }
  if (free_bytes > 0 && !is_within_share(sender_bytes + unqueued_bytes, free_bytes)) {
    sender_bytes += int64_t(double(unqueued_bytes) * estimate_sender_fraction(transaction, own_key, !is_result_budget));
  }
  // Only another version can use what a version leaves free, and only another sender what a sender leaves free. So a
  // version counts for half, and its other senders still get in.
  if (is_within_share(std::max(version_bytes / 2, sender_bytes), free_bytes)) {
    return {};
  }
  return make_error(ErrorCode::kResourceExhausted,
                    "the spool is full: {} requests may use {:.1f} MiB ({}{} = {}), and one sender or model only a "
                    "part of that; retry later",
                    get_name(priority), limit_bytes / (1 << 20),
                    volume_bytes < double(option_bytes) ? "the volume of data_directory lacks the space for " : "",
                    is_result_budget ? "result_limit_mib" : "spool_limit_mib", option_bytes >> 20);
}

std::optional<HoldCause> find_replay_cause(Transaction& transaction, const wire::ImageIdentifiers& image) {
  const wire::SpoolState& state = transaction.get_state();
  if (state.is_restore_open() && transaction.get_tombstones().is_image_cancelled(image)) {
    return HoldCause::kCancelledImage;
  }
  return state.is_replay_expected() ? std::optional(HoldCause::kPossibleReplay) : std::nullopt;
}

bool may_precede_refusal(AdmissionAttempt& attempt, const NewRequest& request) {
  return attempt.order.receipt_number && !request.resend_key.instance_digest.empty() &&
         std::ranges::any_of(list_later_exclusions(attempt.transaction, request.receipt.value().position.clock_us),
                             [&](const wire::Exclusion& exclusion) {
                               return attempt.order.may_precede(UINT64_MAX, exclusion.message_id()) &&
                                      may_correct_image(exclusion, attempt.get_image(), request.model_name);
                             });
}

// A resend must not confirm a request that another gateway's files show as erased or failed.
Status check_restored_rows(Transaction& transaction, const SpoolOptions& options, std::span<const RequestRow> rows) {
  const bool has_restored_row = std::ranges::any_of(
      rows, [&](const RequestRow& row) { return row.event_number <= transaction.get_state().restored_event_count(); });
  return has_restored_row ? check_other_gateways(transaction, options.gateway_name) : Status();
}

Result<Acceptance> accept_request(AdmissionAttempt& attempt, const NewRequest& request, RequestContents contents,
                                  std::span<RequestRow> rows, uint64_t acceptor_token) {
  Transaction& transaction = attempt.transaction;
  TWINFER_RETURN_IF_ERROR(transaction.get_tombstones().check_request(contents.stored));
  TWINFER_RETURN_IF_ERROR(check_restored_rows(transaction, attempt.options, rows));
  const bool may_get_report = !request.delivery_context.empty();
  SubmissionEvent event = {attempt.create_event(request.resend_key),
                           request.record.priority,
                           !contents.stored.deliveries().empty(),
                           is_image_rejected(transaction, attempt.get_image()),
                           may_get_report ? find_replay_cause(transaction, attempt.get_image()) : std::nullopt,
                           may_precede_refusal(attempt, request)};
  for (const wire::Delivery& delivery : contents.stored.deliveries()) {
    event.destinations.insert(delivery.destination());
  }
  const Decision decision = reconcile_rows(transaction, event, rows, &contents, [&]() -> Status {
    TWINFER_RETURN_IF_ERROR(check_budget(attempt, contents, /*is_result_budget=*/false));
    return check_budget(attempt, contents, /*is_result_budget=*/true);
  });
  TWINFER_RETURN_IF_ERROR(decision.status);
  if (decision.equal_index) {
    const RequestRow& row = rows[*decision.equal_index];
    TWINFER_ASSIGN_OR_RETURN(RequestRecord record, convert_request(transaction, row.id, row.stored));
    return Acceptance{std::move(record), true};
  }
  if (contents.stored.deliveries().empty()) {
    contents.delivery_context.clear();
  } else if (contents.hold_cause) {
    spdlog::warn("the report of request {} is held: {}", request.record.id.to_hex(), get_name(*contents.hold_cause));
  }
  contents.stored.set_acceptance_time_us(transaction.get_state().database_time_us());
  insert_request(transaction, contents, acceptor_token);
  attempt.has_note |= store_rejected_originals(transaction, attempt.get_image());
  TWINFER_ASSIGN_OR_RETURN(RequestRecord record, convert_request(transaction, contents.id, contents.stored));
  return Acceptance{std::move(record)};
}

// The sender then repeats the image.
bool is_temporary_refusal(const Error& cause) {
  return cause.code != ErrorCode::kInvalidArgument && !imaging::find_ineligibility_cause(cause);
}

bool is_final_refusal(const Result<Acceptance>& result) {
  return !result.is_ok() && !is_temporary_refusal(result.get_error());
}

// `results` are those of `requests`, of which at least one is a final refusal.
Status alert_expired_results(SpoolDatabase& database, std::span<const NewRequest> requests,
                             std::span<const Result<Acceptance>> results) {
  RefusedImage image = {.identifiers = requests.front().origin.identifiers(),
                        .may_get_request = !std::ranges::all_of(results, is_final_refusal)};
  for (size_t index = 0; index < requests.size(); ++index) {
    const NewRequest& request = requests[index];
    if (!is_final_refusal(results[index]) || request.record.version == nullptr) {
      continue;
    }
    TWINFER_ASSIGN_OR_RETURN(const ImageInspection inspection, request.inspect_image(request.record.version->manifest));
    if (inspection.input) {
      image.input_checksums.insert(compute_input_checksum(*inspection.input));
    }
    if (inspection.is_ineligible) {
      image.ineligible_model_names.insert(request.model_name);
    }
  }
  return database.run_concurrent({}, [&](Transaction& transaction) {
    alert_corrected_reports(transaction, image);
    return Status();
  });
}

// For a model that the submission omits, only a report that it withdraws or holds needs an exclusion. That then links
// the model's requests to the corrected patient.
Status refuse_image(AdmissionAttempt& attempt, const ModelPart& part, const Error& cause, std::span<RequestRow> rows) {
  const RefusalEvent event = {attempt.create_event(part.key), !attempt.check_erasure().is_ok()};
  const Decision decision = reconcile_rows(attempt.transaction, event, rows);
  // An exclusion would bring erased identifiers back.
  if (!decision.status.is_ok() || event.is_erased || (!part.request_index && decision.actions.empty())) {
    return decision.status;
  }
  TWINFER_RETURN_IF_ERROR(event.change_order);
  wire::Exclusion exclusion;
  exclusion.set_model_name(part.model_name);
  exclusion.set_cause(cause.message);
  exclusion.set_is_temporary(is_temporary_refusal(cause));
  exclusion.set_client_name(attempt.first_request.origin.client_name());
  exclusion.set_message_id(attempt.order.message_id);
  *exclusion.mutable_identifiers() = attempt.get_image();
  for (const Action& action : decision.actions) {
    *(action.kind == ActionKind::kWithdraw ? exclusion.add_withdrawn_ids() : exclusion.add_held_ids()) =
        rows[action.record_index].id;
  }
  store_exclusion(attempt.transaction, std::move(exclusion));
  return {};
}

// Locks the related rows of all parts at once, and returns them by part.
std::vector<std::vector<RequestRow>> lock_related_rows(Transaction& transaction, std::span<const ModelPart> parts) {
  std::set<std::string> ids;
  for (const ModelPart& part : parts) {
    ids.insert(part.related_ids.begin(), part.related_ids.end());
  }
  std::vector<std::vector<RequestRow>> rows(parts.size());
  for (RequestRow& row : lock_rows(transaction, ids)) {
    const auto part =
        std::ranges::find_if(parts, [&](const ModelPart& entry) { return entry.related_ids.contains(row.id); });
    rows[size_t(part - parts.begin())].push_back(std::move(row));
  }
  return rows;
}

}  // namespace

Result<std::vector<Result<Acceptance>>> Admission::admit_requests(std::span<const NewRequest> requests,
                                                                  const ResendIdentity* identity) {
  std::vector<RequestContents> contents;
  InputSummaries inputs;
  for (const NewRequest& request : requests) {
    contents.push_back(request.status.is_ok() ? create_contents(request) : RequestContents());
    if (const wire::SpooledRequest& stored = contents.back().stored; request.status.is_ok()) {
      inputs[stored.version_id()] = {stored.input_digest(), request.preview_digests};
    }
  }
  std::map<std::shared_ptr<const model::ModelVersion>, std::string> missing_versions;
  std::vector<Result<Acceptance>> results;
  bool has_related_rows = false;
  bool needs_space = false;
  bool may_correct_expired = false;
  std::optional<TombstoneBatch> new_tombstones;  // A new image corrects nothing, so it does not depend on the file.
  const auto attempt_admission = [&](Transaction& transaction) -> Status {
    AdmissionAttempt attempt = {transaction, options_, requests.front(), inputs};
    std::vector<ModelPart> parts = list_parts(transaction, requests, identity);
    for (ModelPart& part : parts) {
      find_related_ids(attempt, part, missing_versions);
    }
    if (!missing_versions.empty()) {
      return {};
    }
    std::vector<std::vector<RequestRow>> rows = lock_related_rows(transaction, parts);
    for (size_t index = 0; index < parts.size(); ++index) {
      Status status = requests.front().model_name.empty()
                          ? requests.front().status
                          : Error{ErrorCode::kInvalidArgument, "the model is not in dicom.models"};
      has_related_rows |= !rows[index].empty();
      bool is_outdated = false;
      if (parts[index].request_index) {
        const NewRequest& request = requests[index];
        results.push_back(request.status.is_ok() ? accept_request(attempt, request, std::move(contents[index]),
                                                                  rows[index], acceptor_token_)
                                                 : request.status.get_error());
        status = results.back().is_ok() ? Status() : results.back().get_error();
        is_outdated = request.status.is_ok() && !status.is_ok() && status.get_error().code == ErrorCode::kUnavailable;
      }
      if (!status.is_ok() && !is_outdated && identity != nullptr) {
        TWINFER_RETURN_IF_ERROR(refuse_image(attempt, parts[index], status.get_error(), rows[index]));
      }
    }
    needs_space = attempt.needs_space;
    may_correct_expired = identity != nullptr && std::ranges::any_of(results, is_final_refusal) &&
                          may_have_expired_report(transaction, attempt.get_image());
    if (has_related_rows || attempt.has_note) {
      new_tombstones = transaction.get_tombstones().list_new_tombstones(transaction);
    }
    return {};
  };
  do {
    for (const auto& [version, instance_digest] : std::exchange(missing_versions, {})) {
      TWINFER_ASSIGN_OR_RETURN(const ImageInspection inspection, requests.front().inspect_image(version->manifest));
      inputs[version->id.to_bytes()] = {
          inspection.input ? compute_input_digest(instance_digest, *inspection.input) : "", inspection.preview_digests,
          inspection.is_ineligible, inspection.is_filtered};
    }
    TWINFER_RETURN_IF_ERROR(
        database_.run_concurrent(list_lock_subjects(requests.front(), identity), attempt_admission));
  } while (!missing_versions.empty());
  if (new_tombstones) {
    TWINFER_RETURN_IF_ERROR(database_.get_tombstones().sync_corrections(*new_tombstones));
  }
  if (may_correct_expired) {
    TWINFER_RETURN_IF_ERROR(alert_expired_results(database_, requests, results));
  }
  if (needs_space) {  // A failure shows in the spool's health, and the next scan repeats it.
    std::ignore = reduce_stalled_previews(database_);
  }
  return results;
}

Result<Acceptance> Admission::add_request(const NewRequest& request) {
  TWINFER_ASSIGN_OR_RETURN(std::vector<Result<Acceptance>> results, admit_requests(std::span(&request, 1), nullptr));
  return std::move(results.at(0));
}

Result<std::vector<Result<Acceptance>>> Admission::add_instance(std::span<const NewRequest> requests,
                                                                const ResendIdentity& identity) {
  return admit_requests(requests, &identity);
}

// The hold needs no check of the order, since it undoes nothing.
Status Admission::add_rejection_note(wire::Exclusion note, const std::optional<Receipt>& receipt) {
  const wire::ImageIdentifiers& image = note.identifiers();
  const std::set<std::string> listed_uids(note.rejected_uids().begin(), note.rejected_uids().end());
  abbreviate_rejected_uids(note);
  note.set_cause(std::string(kRejectionNoteCause));
  note.set_is_temporary(false);
  note.set_message_id(receipt ? receipt->message_id : 0);
  TombstoneBatch new_tombstones;
  TWINFER_RETURN_IF_ERROR(database_.run_write([&](Transaction& transaction) {
    Status order = check_change_order(transaction, image, "", get_message_order(receipt, transaction.get_clock_us()));
    wire::ImageIdentifiers study;
    study.set_study_instance_uid(image.study_instance_uid());
    record_change(transaction, study, "", note.message_id());
    std::vector<RequestRow> rows = load_study_rows(transaction, image);
    if (order.is_ok()) {
      note.set_time_us(transaction.get_state().database_time_us());
      store_exclusion(transaction, note);
      if (store_note_tombstones(transaction, note)) {  // A duplicate undoes no release.
        std::erase_if(rows, [&](const RequestRow& row) {
          return row.stored && !row.stored->released_notes().empty() && !is_report_rejected(transaction, row);
        });
      } else {
        alert_rejected_reports(transaction, image, listed_uids);
      }
      mark_rejected_images(transaction, note, listed_uids, rows);
    }
    reconcile_rows(transaction, RejectionNoteEvent(), rows);
    new_tombstones = transaction.get_tombstones().list_new_tombstones(transaction);
    return order;
  }));
  return database_.get_tombstones().sync_corrections(new_tombstones);
}

Result<std::optional<RequestRecord>> Admission::find_equal_request(const ResendKey& key, Priority priority,
                                                                   Duration timeout) {
  RequestContents resend;
  resend.stored.set_priority(uint32_t(priority));
  resend.stored.set_timeout_us(int64_t(to_microseconds(timeout)));
  return database_.run_concurrent(
      {key.key_digest}, [&](Transaction& transaction) -> Result<std::optional<RequestRecord>> {
        const std::vector<std::string> ids =
            transaction.query_ids(kKeyQuery, {transaction.get_key().compute_keyed_digest(key.key_digest)});
        std::vector<RequestRow> rows = lock_rows(transaction, {ids.begin(), ids.end()});
        TWINFER_RETURN_IF_ERROR(check_restored_rows(transaction, options_, rows));
        const Decision decision = reconcile_rows(transaction, SubmissionEvent{{key}, priority}, rows, &resend, [] {
          return Error{ErrorCode::kNotFound, "no request is equal"};
        });
        if (!decision.equal_index) {
          TWINFER_RETURN_IF_ERROR(decision.status.get_error().code == ErrorCode::kNotFound ? Status()
                                                                                           : decision.status);
          return std::optional<RequestRecord>();
        }
        const RequestRow& row = rows[*decision.equal_index];
        TWINFER_ASSIGN_OR_RETURN(RequestRecord record, convert_request(transaction, row.id, row.stored));
        return std::optional(std::move(record));
      });
}

Result<std::shared_ptr<const model::ModelVersion>> Admission::find_request_version(const ResendKey& key) {
  return database_.run_read([&](Transaction& transaction) -> Result<std::shared_ptr<const model::ModelVersion>> {
    const std::string digest = transaction.get_key().compute_keyed_digest(key.key_digest);
    for (const RequestRow& row : load_rows(transaction, transaction.query_ids(kKeyQuery, {digest}))) {
      if (row.stored && RequestState(row.stored->state()) != RequestState::kFailed) {
        const Result<RequestRecord> record = convert_request(transaction, row.id, row.stored);
        return record.is_ok() ? record->version : nullptr;
      }
    }
    return std::shared_ptr<const model::ModelVersion>();
  });
}

}  // namespace twinfer::gateway
