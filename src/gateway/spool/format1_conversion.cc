#include "gateway/spool/format1_conversion.h"

#include <spdlog/spdlog.h>

#include "gateway/core/image_identifiers.h"
#include "gateway/core/input_codec.h"
#include "gateway/core/resend_identity.h"
#include "gateway/rendering/instance_header.h"
#include "gateway/spool/identifier_index.h"
#include "gateway/spool/request_changes.h"

namespace twinfer::gateway {
namespace {

constexpr uint64_t kConversionBatchSize = 1024;
// Smaller, since running gateways wait for each batch.
constexpr uint64_t kIndexingBatchSize = 64;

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
  for (RequestRow& row : load_rows(
           transaction, transaction.query_ids(
                            "SELECT id FROM requests JOIN reports ON request_id = id WHERE instance_digest = ?1 AND "
                            "coalesce(hold_cause, 0) < ?2",
                            {transaction.get_key().compute_keyed_digest(later.instance_digest()),
                             uint64_t(HoldCause::kPossibleCorrection)}))) {
    apply_report_event(transaction, row, ReportEvent::kHold);
    save_row(transaction, row);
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
      insert_request(transaction, *contents);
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
  if (wire::SpoolState& state = transaction.get_mutable_state(); state.holds_format1_reports()) {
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
  const std::vector<std::string> ids =
      list_report_ids(transaction, "TRUE", after_id, has_unindexed_requests(transaction) ? kIndexingBatchSize : 0);
  for (RequestRow& row : load_rows(transaction, ids)) {
    const auto image = decode_delivery_context(row.delivery_context.value_or(""));
    if (row.stored && !row.stored->has_origin() && image.is_ok()) {
      *row.stored->mutable_origin()->mutable_identifiers() = get_image_identifiers(*image);
      save_row(transaction, row);
      index_identifiers(transaction, row.id, row.get_image());
    }
  }
  return ids.empty() ? "" : ids.back();
}

}  // namespace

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

}  // namespace twinfer::gateway
