// Each is a document with a RecheckState, whose key is the request's id.
#include "gateway/spool/expired_alerts.h"

#include <spdlog/spdlog.h>

#include "gateway/rendering/instance_header.h"
#include "gateway/spool/document_store.h"

namespace twinfer::gateway {
namespace {

constexpr std::string_view kExpiredAlertKind = "expired alert";

}  // namespace

void store_expired_alert(Transaction& transaction, RequestId id, std::string_view cause, std::string_view condition) {
  wire::RecheckState state;
  state.set_is_orphaned(true);
  state.set_alert(wire::RecheckState::ALERT_COPY_ORPHANED);
  state.add_misfiled_instance_uids(derive_report_instance(id.to_hex(), "").sop_instance_uid);
  state.set_alert_detail(
      fmt::format("the request has expired, and {}; {}remove its result at each destination that still has it, and "
                  "then acknowledge this alert",
                  cause, condition));
  spdlog::error("the report of request {} needs an administrator: {}", id.to_hex(), state.alert_detail());
  DocumentStore::store_document(transaction, kExpiredAlertKind, id.to_bytes(), state.SerializeAsString());
}

size_t count_expired_alerts(Transaction& transaction) {
  return DocumentStore::load_documents(transaction, kExpiredAlertKind, "", {}, RecheckCounts::kMaxCount).size();
}

Result<std::vector<RecheckedRequest>> list_expired_alerts(SpoolDatabase& database, std::optional<RequestId> after_id,
                                                          size_t max_count) {
  return database.run_read([&](Transaction& transaction) -> Result<std::vector<RecheckedRequest>> {
    std::vector<RecheckedRequest> requests;
    for (const auto& [key, value] : DocumentStore::load_documents(
             transaction, kExpiredAlertKind, after_id ? after_id->to_bytes() + '\0' : "", {}, max_count)) {
      wire::SpooledRequest stored;
      if (const Result<RequestId> id = RequestId::parse_bytes(key);
          id.is_ok() && stored.mutable_recheck()->ParseFromString(value)) {
        requests.push_back({*id, std::move(stored)});
      }
    }
    return requests;
  });
}

Result<bool> acknowledge_expired_alert(SpoolDatabase& database, RequestId id) {
  return database.run_concurrent({}, [&](Transaction& transaction) -> Result<bool> {
    const bool has_alert = DocumentStore::load_document(transaction, kExpiredAlertKind, id.to_bytes()).has_value();
    if (has_alert) {
      DocumentStore::remove_document(transaction, kExpiredAlertKind, id.to_bytes());
    }
    return has_alert;
  });
}

}  // namespace twinfer::gateway
