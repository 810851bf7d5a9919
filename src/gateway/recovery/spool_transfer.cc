#include "gateway/recovery/spool_transfer.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/file.h"
#include "fleet.pb.h"
#include "gateway/evaluation/canary_service.h"
#include "gateway/recovery/access_log_import.h"
#include "gateway/spool/exclusion_table.h"
#include "gateway/spool/lost_requests.h"
#include "gateway/spool/row_batches.h"
#include "gateway/spool/state_repair.h"
#include "gateway/spool/study_state.h"
#include "gateway/spool/tombstone_path.h"
#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

// Small, since running gateways wait for each batch.
constexpr uint64_t kCopyBatchSize = 64;
// A MoveCursor in the target for each batch.
constexpr std::string_view kMoveDocumentKind = "move";

struct ExportedRequest {
  uint64_t number = 0;
  RequestContents contents;
  bool is_lost = false;  // Only its id is known.
};

// The target does not share the source's state, so the record must say what a restore means for it.
RequestContents export_request(Transaction& transaction, const RequestRow& row, std::string encoded_input) {
  RequestContents contents = {row.id,
                              row.stored.value(),
                              transaction.read_version(row.stored->version_id()),
                              std::move(encoded_input),
                              row.delivery_context.value_or(""),
                              row.delivery_context ? load_preview(transaction, row) : "",
                              row.get_hold_cause()};
  wire::SpooledRequest& stored = contents.stored;
  stored.clear_last_submission_number();  // The target has its own event numbers.
  stored.set_move_id(transaction.get_state().move_id());
  stored.set_report_reference(find_report_reference(transaction, row));
  stored.set_may_lack_transmissions(may_lack_transmissions(transaction, row));
  // A resend then gets a report.
  stored.set_is_withdrawn(stored.is_withdrawn() || convert_to_record(transaction, row).is_report_lost);
  if (RequestState(stored.state()) == RequestState::kPending &&
      row.event_number <= transaction.get_state().restored_event_count()) {
    stored.set_is_outcome_lost(true);
  }
  return contents;
}

// Advances `last_number`.
std::vector<ExportedRequest> export_batch(Transaction& transaction, uint64_t& last_number, TransferSummary& summary) {
  std::vector<ExportedRequest> batch;
  const std::vector<std::string> ids = list_request_ids(transaction, last_number, kCopyBatchSize);
  for (const RequestRow& row : load_rows(transaction, select_first_batch(transaction, ids))) {
    last_number = row.event_number;
    RequestContents& contents = batch.emplace_back(ExportedRequest{last_number, {row.id}, !row.stored}).contents;
    if (!row.stored) {
      ++summary.damaged_count;
      continue;
    }
    contents = export_request(transaction, row, load_inputs(transaction, std::span(&row.id, 1))[0].value_or(""));
    const bool lacks_input =
        RequestState(row.stored->state()) == RequestState::kPending && contents.encoded_input.empty();
    summary.damaged_count +=
        size_t((!row.reports.empty() && !row.delivery_context) || lacks_input || contents.version == nullptr);
    summary.count_request(contents);
  }
  return batch;
}

// What the target has received before this call of copy_spool().
struct MoveProgress {
  uint64_t last_number = 0;
  uint64_t last_exclusion_number = 0;
  // From other moves.
  std::set<std::string> foreign_request_ids;
  std::set<std::string> foreign_exclusion_marks;
};

// It is committed with its batch, so no later move revives what the target has erased since.
void store_cursor(Transaction& transaction, const wire::MoveCursor& cursor) {
  DocumentStore::store_document(
      transaction, kMoveDocumentKind,
      fmt::format("{}/{}/{}", cursor.move_id(), cursor.last_number(), cursor.last_exclusion_number()),
      cursor.SerializeAsString());
}

// The source has already compared the requests of the move `move_id` with each other.
Decision reconcile_move(Transaction& transaction, const MoveEvent& move, std::span<const std::string> ids,
                        uint64_t move_id) {
  std::vector<RequestRow> rows = load_rows(transaction, ids);
  std::erase_if(rows, [&](const RequestRow& row) { return !row.stored || row.stored->move_id() == move_id; });
  return reconcile_rows(transaction, move, rows);
}

// Holds the reports of the target's other versions of the image. Returns whether it has any, or a rejection note.
bool hold_conflicting_reports(Transaction& transaction, const RequestContents& request,
                              const std::set<std::string>& model_names) {
  const wire::SpooledRequest& stored = request.stored;
  const wire::ImageIdentifiers& image = stored.origin().identifiers();
  if (stored.instance_digest().empty() || !stored.superseding_id().empty()) {
    return false;
  }
  const RelatedRecord moved = {.id = request.id,
                               .stored = stored,
                               .model_name = request.version != nullptr ? request.version->manifest.name : ""};
  // A request of format 1 or 2 may lack its UIDs.
  const std::vector<std::string> ids = image.sop_instance_uid().empty()
                                           ? list_instance_ids(transaction, std::span(&stored.instance_digest(), 1))
                                           : list_instance_ids(transaction, {image.sop_instance_uid()}, model_names);
  bool has_conflict = reconcile_move(transaction, {moved}, ids, stored.move_id()).hold_cause.has_value();
  for (const std::optional<wire::Exclusion>& exclusion : load_exclusions(
           transaction, list_indexed_ids(transaction, IdentifierKind::kStudyInstanceUid, image.study_instance_uid()))) {
    has_conflict |= exclusion && decide_actions(MoveEvent{*exclusion}, std::span(&moved, 1)).hold_cause;
  }
  return has_conflict;
}

// The receiver may still process an HL7 message whose study's lease has stayed in the source.
void lease_interrupted_study(Transaction& transaction, const wire::SpooledRequest& stored) {
  const wire::Delivery* message = find_delivery(stored, kHl7Destination);
  if (message != nullptr && std::ranges::count(message->unresolved_tokens(), message->start_token()) > 0) {
    acquire_study_lease(transaction, stored.origin().identifiers().study_instance_uid(), message->start_token(),
                        kMaxStudyLeaseDuration);
  }
}

void import_batch(Transaction& transaction, std::vector<ExportedRequest>& batch, uint64_t move_id,
                  const MoveProgress& progress, TransferSummary& summary) {
  const std::set<std::string> model_names = transaction.list_model_names();
  wire::MoveCursor cursor;
  for (auto& [number, contents, is_lost] : batch) {
    if (number <= progress.last_number) {
      continue;
    }
    cursor.add_request_ids(contents.id);
    // From a copy of the source, or from before format 4, when a gateway could use it after an interrupted move.
    if (std::optional<RequestRow> row = load_row(transaction, contents.id)) {
      if (contents.delivery_context.empty() || contents.hold_cause) {
        apply_report_event(transaction, *row, ReportEvent::kHold);
        save_row(transaction, *row);
      }
    } else if (progress.foreign_request_ids.contains(contents.id)) {
      continue;
    } else if (is_lost) {
      insert_lost_request(transaction, contents.id);
    } else {
      if (hold_conflicting_reports(transaction, contents, model_names)) {
        ++summary.conflict_count;
        contents.hold_cause = std::max(contents.hold_cause, std::optional(HoldCause::kPossibleCorrection));
      }
      insert_request(transaction, contents);
      lease_interrupted_study(transaction, contents.stored);
    }
  }
  cursor.set_move_id(move_id);
  cursor.set_last_number(batch.back().number);
  store_cursor(transaction, cursor);
}

// Follows the requests, since the source has already applied its exclusions to them.
Status copy_exclusions(SpoolDatabase& source, SpoolDatabase& target, uint64_t move_id, const MoveProgress& progress,
                       TransferSummary& summary) {
  for (uint64_t last_number = progress.last_exclusion_number;;) {
    std::vector<wire::Exclusion> batch;
    wire::MoveCursor cursor;
    TWINFER_RETURN_IF_ERROR(source.run_read([&](Transaction& transaction) {
      for (auto& [id, number, exclusion] : list_exclusion_rows(transaction, last_number, kCopyBatchSize)) {
        cursor.set_last_exclusion_number(last_number = number);
        summary.damaged_count += size_t(!exclusion);
        const std::string mark = id + std::to_string(exclusion ? exclusion->time_us() : 0);
        if (exclusion && !progress.foreign_exclusion_marks.contains(mark)) {
          exclusion->set_is_temporary(!exclusion->has_is_temporary() || exclusion->is_temporary());
          cursor.add_exclusion_marks(mark);
          batch.push_back(*std::move(exclusion));
        }
      }
      return Status();
    }));
    if (cursor.last_exclusion_number() == 0) {
      return {};
    }
    cursor.set_move_id(move_id);
    TWINFER_RETURN_IF_ERROR(target.run_write([&](Transaction& transaction) {
      const std::set<std::string> model_names = transaction.list_model_names();
      for (const wire::Exclusion& exclusion : batch) {
        store_exclusion(transaction, exclusion);
        const std::vector<std::string> ids =
            exclusion.cause() == kRejectionNoteCause
                ? list_indexed_ids(transaction, IdentifierKind::kStudyInstanceUid,
                                   exclusion.identifiers().study_instance_uid())
                : list_instance_ids(transaction, list_excluded_uids(exclusion), model_names);
        summary.conflict_count += reconcile_move(transaction, {exclusion}, ids, move_id).actions.size();
      }
      store_cursor(transaction, cursor);
      return Status();
    }));
  }
}

Result<wire::SpoolState> begin_move(Transaction& transaction) {
  if (transaction.get_state().move_id() == 0) {
    transaction.get_mutable_state().set_move_id(get_system_random().generate_uint64() | 1);
  }
  return transaction.get_state();
}

Result<MoveProgress> read_progress(DocumentStore& target, const wire::SpoolState& source) {
  TWINFER_ASSIGN_OR_RETURN(const auto documents, target.list_documents(kMoveDocumentKind));
  MoveProgress progress;
  for (const auto& [key, document] : documents) {
    wire::MoveCursor cursor;
    if (!cursor.ParseFromString(document)) {
      continue;
    }
    if (cursor.move_id() == source.move_id()) {
      progress.last_number = std::max(progress.last_number, cursor.last_number());
      progress.last_exclusion_number = std::max(progress.last_exclusion_number, cursor.last_exclusion_number());
    } else if (std::ranges::count(source.abandoned_move_ids(), cursor.move_id()) > 0 ||
               key == std::to_string(source.spool_id())) {  // A cursor with this key has no request ids.
      return Error{ErrorCode::kFailedPrecondition,
                   "the database has requests from an abandoned move of this spool; use another database, or finish "
                   "this spool's requests and reports on SQLite and then delete it"};
    } else {
      progress.foreign_request_ids.insert(cursor.request_ids().begin(), cursor.request_ids().end());
      progress.foreign_exclusion_marks.insert(cursor.exclusion_marks().begin(), cursor.exclusion_marks().end());
    }
  }
  return progress;
}

// A gateway verifies the update when it applies it. The record's first line is its magic.
uint64_t parse_pair_serial_number(const std::string& document) {
  wire::SignedPairUpdate signed_update;
  wire::PairUpdate update;
  return signed_update.ParseFromString(document) &&
                 update.ParseFromString(signed_update.record().substr(signed_update.record().find('\n') + 1))
             ? update.serial_number()
             : 0;
}

// The servers repeat every other signed document, but only the pair update finds the servers.
bool is_newer_document(std::string_view key, const std::string& value, const std::string& target_value) {
  return key == "pairs.update" ? parse_pair_serial_number(value) > parse_pair_serial_number(target_value)
                               : overrides_readmission(value, target_value);
}

}  // namespace

void TransferSummary::count_request(const RequestContents& contents) {
  ++request_count;
  pending_count += size_t(RequestState(contents.stored.state()) == RequestState::kPending);
  report_count += size_t(!contents.delivery_context.empty());
}

SpoolOptions get_sqlite_options(SpoolOptions options) {
  if (std::error_code error;
      !options.database_url.empty() && std::filesystem::exists(options.data_directory / kDefaultKeyFileName, error)) {
    options.key_file.clear();
  }
  options.database_url.clear();
  return options;
}

Result<TransferSummary> copy_spool(Spool& source, Spool& target) {
  const auto read_state = [](Transaction& transaction) -> Result<wire::SpoolState> { return transaction.get_state(); };
  TWINFER_ASSIGN_OR_RETURN(wire::SpoolState state, source.get_database().run_read(read_state));
  TWINFER_ASSIGN_OR_RETURN(const MoveProgress progress, read_progress(target.get_documents(), state));
  TWINFER_ASSIGN_OR_RETURN(state, source.get_database().run_write(&begin_move));
  TWINFER_RETURN_IF_ERROR(
      target.get_database().get_tombstones().merge_with_source(source.get_database().get_tombstones()));
  TWINFER_RETURN_IF_ERROR(source.store_statistics());
  const auto convert_key = [&](std::string_view kind, std::string key) {
    return convert_moved_statistics_key(state.spool_id(), kind, std::move(key));
  };
  TransferSummary summary;
  TWINFER_ASSIGN_OR_RETURN(summary.damaged_count, target.get_documents().copy_documents(
                                                      source.get_documents(), is_newer_document, convert_key));
  TWINFER_RETURN_IF_ERROR(target.get_database().run_write([&](Transaction& transaction) {
    wire::SpoolState& target_state = transaction.get_mutable_state();
    target_state.set_is_restore_open(target_state.is_restore_open() || state.is_restore_open());
    target_state.set_is_replay_expected(target_state.is_replay_expected() || state.is_replay_expected());
    target_state.set_restore_time_us(std::max(target_state.restore_time_us(), state.restore_time_us()));
    return Status();
  }));
  for (uint64_t last_number = 0;;) {
    std::vector<ExportedRequest> batch;
    TWINFER_RETURN_IF_ERROR(source.get_database().run_read([&](Transaction& transaction) {
      batch = export_batch(transaction, last_number, summary);
      return Status();
    }));
    if (batch.empty()) {
      TWINFER_RETURN_IF_ERROR(
          copy_exclusions(source.get_database(), target.get_database(), state.move_id(), progress, summary));
      return summary;
    }
    if (last_number > progress.last_number) {
      TWINFER_RETURN_IF_ERROR(target.get_database().run_write([&](Transaction& transaction) {
        import_batch(transaction, batch, state.move_id(), progress, summary);
        return Status();
      }));
    }
  }
}

Result<TransferSummary> move_spool_to_database(const SpoolOptions& options,
                                               const std::filesystem::path& access_log_file) {
  const std::filesystem::path path = options.data_directory / kSpoolFileName;
  std::error_code error;
  if (!has_spool_file(options) && std::filesystem::exists(path.string() + ".moved", error)) {
    return make_error(ErrorCode::kFailedPrecondition, "the move of {} has already ended; start the gateway",
                      path.string());
  }
  if (options.database_url.empty() || !has_spool_file(options)) {
    return make_error(ErrorCode::kFailedPrecondition, "expected database_url, and a file {} in data_directory",
                      kSpoolFileName);
  }
  SpoolOptions source_options = get_sqlite_options(options);
  source_options.must_exist = true;
  const Result<std::shared_ptr<Spool>> source = Spool::open_spool(source_options);
  if (!source.is_ok() && !source_options.key_file.empty() && source.get_error().message.ends_with(kWrongKeyMessage)) {
    return make_error(ErrorCode::kFailedPrecondition, "{}; copy the SQLite spool's key to {}",
                      source.get_error().message, (options.data_directory / kDefaultKeyFileName).string());
  }
  TWINFER_RETURN_IF_ERROR(source);
  // The export finds and orders the requests by columns and indexes that nothing authenticates.
  if (const Status status = (*source)->get_database().run_read(&check_request_indexes); !status.is_ok()) {
    return add_context(add_recovery_hint(status.get_error()), "cannot move the spool");
  }
  TWINFER_RETURN_IF_ERROR(check_tombstone_path(**source));
  TWINFER_ASSIGN_OR_RETURN(const std::string copy_path, read_tombstone_copy_path(**source));
  TWINFER_RETURN_IF_ERROR(open_tombstone_file((*source)->get_database(), options.tombstone_file, access_log_file,
                                              copy_path, /*updates_copy=*/false));
  // Other gateways evaluate the moved requests before this one starts.
  if (const auto log_path = get_request_log_path(options.tombstone_file); std::filesystem::exists(log_path, error)) {
    TWINFER_ASSIGN_OR_RETURN(const auto request_log, RequestLog::open_file(log_path, options.retention));
    TWINFER_RETURN_IF_ERROR(apply_request_log(**source, *request_log));
  }
  SpoolOptions target_options = options;
  target_options.data_directory.clear();  // Its watermark is the source's.
  TWINFER_ASSIGN_OR_RETURN(const std::shared_ptr<Spool> target, Spool::open_spool(target_options));
  TWINFER_ASSIGN_OR_RETURN(const TransferSummary summary, copy_spool(**source, *target));
  TWINFER_RETURN_IF_ERROR((*source)->get_database().erase_deleted_rows());
  // After an interruption, either spool would count as a restored copy beside the other's watermark.
  if (std::filesystem::remove(options.data_directory / kWatermarkFileName, error); error) {
    return make_error(ErrorCode::kIoFailure, "cannot delete {}: {}", kWatermarkFileName, error.message());
  }
  TWINFER_RETURN_IF_ERROR(sync_directory(options.data_directory));
  // The file is still locked, and its log is empty.
  std::filesystem::rename(path, path.string() + ".moved", error);
  if (error) {
    return make_error(ErrorCode::kIoFailure, "cannot rename {}: {}", path.string(), error.message());
  }
  std::filesystem::remove(path.string() + "-wal", error);
  TWINFER_RETURN_IF_ERROR(sync_directory(options.data_directory));
  save_watermark(options.data_directory, target->get_database().get_watermark(), /*is_synced=*/true);
  return summary;
}

Status check_no_move_has_begun(Spool& spool) {
  return spool.get_database().run_read([](Transaction& transaction) -> Status {
    if (transaction.get_state().move_id() != 0) {
      return Error{ErrorCode::kFailedPrecondition,
                   "the spool's move to a database has begun; set database_url, and finish it with `twinfer spool move "
                   "--config FILE`"};
    }
    return {};
  });
}

Status check_spool_is_moved(const SpoolOptions& options) {
  if (!options.database_url.empty() && has_spool_file(options)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "database_url is set, but {} may hold accepted scans; run `twinfer spool move --config FILE`",
                      (options.data_directory / kSpoolFileName).string());
  }
  return {};
}

}  // namespace twinfer::gateway
