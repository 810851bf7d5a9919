#include "gateway/recovery/spool_transfer.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/file.h"
#include "fleet.pb.h"
#include "gateway/core/image_identifiers.h"
#include "gateway/core/input_codec.h"
#include "gateway/core/resend_identity.h"
#include "gateway/evaluation/canary_service.h"
#include "gateway/recovery/access_log_import.h"
#include "gateway/rendering/report.h"
#include "gateway/spool/identifier_index.h"
#include "gateway/spool/move_conflicts.h"
#include "gateway/spool/restored_reports.h"
#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

constexpr uint64_t kConversionBatchSize = 1024;
// Smaller, since running gateways wait for each batch.
constexpr uint64_t kCopyBatchSize = 64;
// A MoveCursor in the target for each batch.
constexpr std::string_view kMoveDocumentKind = "move";

constexpr const char* kFormat1Query =
    "SELECT number, r.id, version_id, priority, interface, acceptance_time_us, timeout_ms, substr(key_digest, 1, 16), "
    "substr(contents_digest, 1, 16), state, end_time_us, logits, error_code, error_message, input, context "
    "FROM format1_requests AS r LEFT JOIN format1_inputs AS i ON i.request_id = r.id "
    "LEFT JOIN format1_contexts AS c ON c.request_id = r.id ORDER BY number LIMIT ?1";

// Format 1 did not record a DICOM request's instance. While its report is undelivered, the attributes give it.
void add_instance_digests(RequestId id, RequestContents& contents) {
  const Result<imaging::DicomAttributes> attributes = imaging::parse_dicom_attributes(contents.delivery_context);
  if (!attributes.is_ok()) {
    return;
  }
  const ResendKey key =
      compute_resend_key(Interface::kDicom, contents.version->manifest.name, get_resend_identity(*attributes));
  const Result<RingArray> input =
      decode_input({.id = id, .version = contents.version}, model::view_as_bytes(contents.encoded_input));
  contents.stored.set_key_digest(key.key_digest);
  contents.stored.set_contents_digest(key.contents_digest);
  contents.stored.set_instance_digest(key.instance_digest);
  contents.stored.set_rendering(key.rendering);
  contents.stored.set_input_digest(
      compute_input_digest(key.instance_digest, input.is_ok() ? std::span(*input) : std::span<const uint32_t>()));
}

// Format 1 kept a report although a later image of its instance had corrected it.
void hold_earlier_reports(Transaction& transaction, const wire::SpooledRequest& later) {
  for (const SqlRow& row : transaction.query_rows("SELECT id FROM requests JOIN reports ON request_id = id WHERE "
                                                  "instance_digest = ?1 AND coalesce(hold_cause, 0) < ?2",
                                                  {transaction.get_key().compute_keyed_digest(later.instance_digest()),
                                                   uint64_t(HoldCause::kPossibleCorrection)})) {
    ReportQueue::hold_report(transaction, row[0].bytes, HoldCause::kPossibleCorrection);
  }
}

// Returns whether rows may remain.
bool convert_format1_batch(Transaction& transaction) {
  if (transaction.get_connection().is_shared() || !transaction.get_connection().has_table("format1_requests")) {
    return false;
  }
  transaction.execute_statement("INSERT OR IGNORE INTO versions SELECT * FROM format1_versions");
  const SqlRows rows = transaction.query_rows(kFormat1Query, {kConversionBatchSize});
  for (const SqlRow& row : rows) {
    const std::string& id = row[format1::kId].bytes;
    auto contents = convert_format1_row(row, transaction.read_version(row[format1::kVersionId].bytes));
    if (contents.is_ok()) {
      if (transaction.get_state().holds_format1_reports() && !contents->delivery_context.empty()) {
        contents->hold_cause = HoldCause::kRestoredSpool;
      }
      hold_earlier_reports(transaction, contents->stored);
      insert_request(transaction, *contents, 0);
    } else {
      spdlog::error("dropping a damaged row of the spool: {}", contents.get_error().message);
    }
    if (!contents.is_ok() && !id.empty()) {
      insert_lost_request(transaction, id);
    }
    transaction.execute_statement("DELETE FROM format1_requests WHERE number = ?1", {row[format1::kNumber].integer});
    transaction.execute_statement("DELETE FROM format1_inputs WHERE request_id = ?1", {id});
  }
  // The marks of a restore were set before these requests had their numbers.
  if (wire::SpoolState& state = transaction.get_state(); state.holds_format1_reports()) {
    state.set_uncertain_event_count(state.event_count());
    state.set_restored_event_count(state.restore_clock_us() != 0 ? state.event_count() : 0);
  }
  if (rows.empty()) {
    for (const char* table : {"versions", "requests", "inputs", "contexts"}) {
      transaction.execute_statement(fmt::format("DROP TABLE format1_{}", table));
    }
  }
  return !rows.empty();
}

// Returns the last request id of the batch, which is empty if none follows `after_id`.
std::string index_report_batch(Transaction& transaction, const std::string& after_id) {
  const SqlRows rows = transaction.query_rows(
      "SELECT request_id, context, (SELECT record FROM requests WHERE id = request_id) FROM reports "
      "WHERE request_id > ?1 ORDER BY request_id LIMIT ?2",
      {after_id, has_unindexed_requests(transaction) ? kCopyBatchSize : 0});
  for (const SqlRow& row : rows) {
    const std::string& id = row[0].bytes;
    Result<wire::SpooledRequest> stored = open_request(transaction, id, row[2].bytes);
    const auto image =
        decode_delivery_context(transaction.get_key().open_value("reports", id, row[1].bytes).value_or(""));
    if (stored.is_ok() && !stored->has_origin() && image.is_ok()) {
      const size_t previous_size = stored->ByteSizeLong();
      *stored->mutable_origin()->mutable_identifiers() = get_image_identifiers(*image);
      update_request(transaction, id, *stored, previous_size);
      index_identifiers(transaction, id, stored->origin().identifiers());
    }
  }
  return rows.empty() ? "" : rows.back()[0].bytes;
}

struct ExportedRequest {
  uint64_t number = 0;
  RequestContents contents;
  bool is_lost = false;  // Only its id is known.
};

// The target does not share the source's state, so the record must say what a restore means for it.
void add_restore_marks(Transaction& transaction, uint64_t number, RequestContents& contents) {
  wire::SpooledRequest& stored = contents.stored;
  stored.set_report_reference(find_report_reference(transaction, contents.id, stored));
  if (RequestState(stored.state()) == RequestState::kPending &&
      number <= transaction.get_state().restored_event_count()) {
    stored.set_is_outcome_lost(true);
  }
  if (stored.report_outcome() == wire::REPORT_OUTCOME_DELIVERED && may_be_replaced(transaction, stored)) {
    stored.set_is_withdrawn(true);
  }
}

// Advances `last_number`.
std::vector<ExportedRequest> export_batch(Transaction& transaction, uint64_t& last_number, TransferSummary& summary) {
  std::vector<ExportedRequest> batch;
  for (const SqlRow& row : transaction.query_rows("SELECT id, number, record, context, input, hold_cause FROM requests "
                                                  "LEFT JOIN reports ON reports.request_id = id "
                                                  "LEFT JOIN inputs ON inputs.request_id = id "
                                                  "WHERE number > ?1 ORDER BY number LIMIT ?2",
                                                  {last_number, kCopyBatchSize})) {
    const std::string& id = row[0].bytes;
    last_number = row[1].integer;
    const Result<wire::SpooledRequest> stored = open_request(transaction, id, row[2].bytes);
    const std::optional<std::string> context = transaction.get_key().open_value("reports", id, row[3].bytes);
    RequestContents& contents = batch.emplace_back(ExportedRequest{last_number, {id}, !stored.is_ok()}).contents;
    if (!stored.is_ok()) {
      ++summary.damaged_count;
      continue;
    }
    contents = {id, *stored, transaction.read_version(stored->version_id()),
                transaction.get_key().open_value("inputs", id, row[4].bytes).value_or(""), context.value_or("")};
    contents.preview = context ? ReportQueue::load_preview(transaction, id) : "";
    if (row[5].integer != 0) {
      contents.hold_cause = HoldCause(row[5].integer);
    }
    contents.stored.clear_refused_correction_number();  // The target has its own event numbers.
    contents.stored.set_move_id(transaction.get_state().move_id());
    const bool lacks_report = !row[3].bytes.empty() && !context;
    const bool lacks_input = RequestState(stored->state()) == RequestState::kPending && contents.encoded_input.empty();
    contents.stored.set_is_withdrawn(stored->is_withdrawn() || lacks_report);  // A resend then gets a report.
    add_restore_marks(transaction, last_number, contents);
    summary.damaged_count += size_t(lacks_report || lacks_input || contents.version == nullptr);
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

void import_batch(Transaction& transaction, const std::vector<ExportedRequest>& batch, uint64_t move_id,
                  const MoveProgress& progress, MoveConflictDetector& detector, TransferSummary& summary) {
  std::vector<const RequestContents*> inserted;
  wire::MoveCursor cursor;
  for (const auto& [number, contents, is_lost] : batch) {
    if (number <= progress.last_number) {
      continue;
    }
    cursor.add_request_ids(contents.id);
    if (progress.foreign_request_ids.contains(contents.id) ||
        !transaction.query_rows("SELECT 1 FROM requests WHERE id = ?1", {contents.id}).empty()) {
      // From a copy of the source, or from before format 4, when a gateway could use it after an interrupted move.
      if (contents.delivery_context.empty() || contents.hold_cause) {
        ReportQueue::hold_report(transaction, contents.id, HoldCause::kPossibleCorrection);
      }
    } else if (is_lost) {
      insert_lost_request(transaction, contents.id);
    } else {
      insert_request(transaction, contents, 0);
      inserted.push_back(&contents);
    }
  }
  summary.conflict_count += detector.hold_conflicting_reports(transaction, inserted);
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
      for (const SqlRow& row : transaction.query_rows(
               "SELECT id, record, number FROM exclusions WHERE number > ?1 ORDER BY number LIMIT ?2",
               {last_number, kCopyBatchSize})) {
        cursor.set_last_exclusion_number(last_number = row[2].integer);
        std::optional<wire::Exclusion> exclusion = open_exclusion(transaction, row[0].bytes, row[1].bytes);
        const std::string mark = row[0].bytes + std::to_string(exclusion ? exclusion->time_us() : 0);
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
      for (const wire::Exclusion& exclusion : batch) {
        store_exclusion(transaction, exclusion);
      }
      summary.conflict_count += hold_excluded_reports(transaction, batch, move_id);
      store_cursor(transaction, cursor);
      return Status();
    }));
  }
}

// The source's hold would stop the reports of the target's gateways, and only the operator knows whether it must.
Status check_no_assumed_loss(const wire::SpoolState& source, const wire::SpoolState& target) {
  const bool is_target_used = target.event_count() > 0 || !target.last_gateway_name().empty();
  if (source.holds_new_reports() && source.is_loss_assumed() && source.move_id() == 0 && is_target_used &&
      !target.holds_new_reports()) {
    return Error{ErrorCode::kFailedPrecondition,
                 "nothing has moved: the spool is a copy that was older than max_spool_downtime_s, so it may be a "
                 "restored backup. Remove database_url and spool_key_file. For a backup, run `twinfer spool "
                 "mark-restored --config FILE`; after the move, all gateways of the database then hold their new "
                 "reports until the restore's last step. Otherwise start the gateway, send it POST "
                 "/v1/reports/release, and stop it. Then add the two keys, and repeat the move"};
  }
  return {};
}

Result<wire::SpoolState> begin_move(Transaction& transaction) {
  if (transaction.get_state().move_id() == 0) {
    transaction.get_state().set_move_id(get_system_random().generate_uint64() | 1);
    transaction.renew_leases();  // Stores the state.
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

Result<RequestContents> convert_format1_row(const SqlRow& row, std::shared_ptr<const model::ModelVersion> version) {
  using enum format1::Column;
  TWINFER_ASSIGN_OR_RETURN(const RequestId id, RequestId::parse_bytes(row[kId].bytes));
  RequestContents contents = {.id = row[kId].bytes,
                              .version = std::move(version),
                              .encoded_input = row[kInput].bytes,
                              .delivery_context = row[kContext].bytes};
  if (contents.version == nullptr) {
    return make_error(ErrorCode::kDataLoss, "request {} has no valid model version", id.to_hex());
  }
  wire::SpooledRequest& stored = contents.stored;
  stored.set_version_id(row[kVersionId].bytes);
  stored.set_priority(uint32_t(row[kPriority].integer == 1 ? Priority::kBackfill : Priority::kLive));
  stored.set_interface(uint32_t(std::min(row[kInterface].integer, uint64_t(Interface::kDicom))));
  stored.set_acceptance_time_us(int64_t(row[kAcceptanceTime].integer));
  stored.set_timeout_us(int64_t(uint32_t(std::min<uint64_t>(row[kTimeout].integer, UINT32_MAX))) * 1000);
  stored.set_key_digest(row[kKeyDigest].bytes);
  stored.set_contents_digest(row[kContentsDigest].bytes);
  stored.set_state(uint32_t(row[kState].integer));
  stored.set_end_time_us(int64_t(row[kEndTime].integer));
  stored.set_error_code(uint32_t(row[kErrorCode].integer));
  stored.set_error_message(row[kErrorMessage].bytes);
  const bool has_succeeded = row[kState].integer == uint64_t(RequestState::kSucceeded);
  Logits logits(has_succeeded ? contents.version->manifest.labels.size() : 0);
  if (row[kState].integer > uint64_t(RequestState::kFailed) ||
      row[kLogits].bytes.size() != logits.size() * sizeof(int64_t)) {
    return make_error(ErrorCode::kDataLoss, "the outcome of request {} is damaged", id.to_hex());
  }
  std::ranges::copy(row[kLogits].bytes, reinterpret_cast<char*>(logits.data()));
  stored.mutable_logits_fixed_point()->Assign(logits.begin(), logits.end());
  add_instance_digests(id, contents);
  return contents;
}

std::string derive_format1_reference(Transaction& transaction, const std::string& id,
                                     const wire::SpooledRequest& stored, std::string_view successor_context) {
  if (Interface(stored.interface()) != Interface::kDicom || !stored.instance_digest().empty()) {
    return "";
  }
  const Result<RequestRecord> record = convert_request(transaction, id, stored);
  const Result<imaging::DicomAttributes> image = decode_delivery_context(successor_context);
  return record.is_ok() && image.is_ok() ? get_report_reference(*record, imaging::serialize_dicom_attributes(*image))
                                         : "";
}

Status convert_format1_rows(SpoolDatabase& database) {
  for (bool has_more = true; has_more;) {
    TWINFER_ASSIGN_OR_RETURN(has_more, database.run_write([](Transaction& transaction) -> Result<bool> {
      return convert_format1_batch(transaction);
    }));
  }
  return database.erase_deleted_rows();
}

Status index_undelivered_reports(SpoolDatabase& database) {
  for (std::string id(1, '\0'); !id.empty();) {
    TWINFER_ASSIGN_OR_RETURN(id, database.run_write([&](Transaction& transaction) -> Result<std::string> {
      return index_report_batch(transaction, id);
    }));
  }
  return {};
}

Result<TransferSummary> copy_spool(Spool& source, Spool& target) {
  const auto read_state = [](Transaction& transaction) -> Result<wire::SpoolState> { return transaction.get_state(); };
  TWINFER_ASSIGN_OR_RETURN(wire::SpoolState state, source.get_database().run_read(read_state));
  TWINFER_ASSIGN_OR_RETURN(const MoveProgress progress, read_progress(target.get_documents(), state));
  TWINFER_RETURN_IF_ERROR(check_no_assumed_loss(state, target.get_database().get_committed_state()));
  TWINFER_ASSIGN_OR_RETURN(state, source.get_database().run_write(&begin_move));
  TWINFER_RETURN_IF_ERROR(
      target.get_database().get_tombstones().merge_with_source(source.get_database().get_tombstones()));
  TWINFER_RETURN_IF_ERROR(target.get_documents().copy_documents(source.get_documents(), is_newer_document));
  TWINFER_RETURN_IF_ERROR(target.get_database().run_write([&](Transaction& transaction) {
    wire::SpoolState& target_state = transaction.get_state();
    wire::MovedSpool& moved = (*target_state.mutable_moved_spools())[source.get_gateway_name()];
    moved.set_origin(state.origin());
    moved.set_witness_secret(std::string(source.get_database().get_key().get_witness_secret()));
    moved.set_spool_id(state.spool_id());
    const bool uses_branch_point = state.has_branch_point() && !state.holds_new_reports();
    moved.set_timeline_id(uses_branch_point ? state.branch_point().timeline_id() : state.timeline_id());
    moved.set_commit_count(uses_branch_point ? state.branch_point().commit_count()
                                             : source.get_database().get_initial_state().commit_count());
    moved.set_is_loss_recorded(state.holds_new_reports());
    target_state.set_holds_new_reports(target_state.holds_new_reports() || state.holds_new_reports());
    transaction.renew_leases();  // Stores the state.
    return Status();
  }));
  TransferSummary summary = {.holds_new_reports = state.holds_new_reports()};
  MoveConflictDetector detector(state.move_id());
  for (bool has_more = true; has_more;) {
    TWINFER_ASSIGN_OR_RETURN(has_more, target.get_database().run_read([&](Transaction& transaction) -> Result<bool> {
      return detector.read_new_requests(transaction);
    }));
  }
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
      for (const ExportedRequest& request : batch) {
        detector.find_similar_ids(request.contents);
      }
      TWINFER_RETURN_IF_ERROR(target.get_database().run_write([&](Transaction& transaction) {
        import_batch(transaction, batch, state.move_id(), progress, detector, summary);
        return Status();
      }));
    }
  }
}

Result<TransferSummary> move_spool_to_database(const SpoolOptions& options,
                                               const std::filesystem::path& access_log_file,
                                               const std::function<Status(Spool&)>& detect_restore) {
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
  TWINFER_RETURN_IF_ERROR(detect_restore(**source));
  TWINFER_RETURN_IF_ERROR(open_tombstone_file((*source)->get_database(), options.tombstone_file, access_log_file));
  SpoolOptions target_options = options;
  target_options.data_directory.clear();  // Its watermark is the source's.
  TWINFER_ASSIGN_OR_RETURN(const std::shared_ptr<Spool> target, Spool::open_spool(target_options));
  TWINFER_ASSIGN_OR_RETURN(const TransferSummary summary, copy_spool(**source, *target));
  TWINFER_RETURN_IF_ERROR((*source)->get_database().erase_deleted_rows());
  save_watermark(options.data_directory, target->get_database().get_watermark(), /*is_synced=*/true);
  // The file is still locked, and its log is empty.
  std::filesystem::rename(path, path.string() + ".moved", error);
  if (error) {
    return make_error(ErrorCode::kIoFailure, "cannot rename {}: {}", path.string(), error.message());
  }
  std::filesystem::remove(path.string() + "-wal", error);
  TWINFER_RETURN_IF_ERROR(sync_directory(options.data_directory));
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
