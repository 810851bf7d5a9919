// The gateways of a shared spool. See journal/bugs/late-gateway-changes-outcome.md.
//
// After a restore, any one gateway's files may have the only copy of an outcome or a tombstone. So no restored request
// is evaluated, expired, shown or repeated until every registered gateway has applied its files. A registration is a
// tombstone, so each gateway's file also has those that the backup lacks.
#pragma once

#include "gateway/spool/request_rows.h"
#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

// Gateways may have one certificate, so each registers as NAME/FILE_ID. Returns the random id beside `tombstone_file`,
// and creates it if it is missing.
Result<std::string> load_file_id(const std::filesystem::path& tombstone_file);

// Registers the gateway, and records that the spool's present timeline has its tombstones and its request log.
void confirm_gateway(Transaction& transaction, const std::string& gateway_name);
bool is_gateway_confirmed(Transaction& transaction, const std::string& gateway_name);
// For a gateway whose files are lost. It registers again if it runs. `selector` is NAME/FILE_ID, or NAME for
// all of that name. kNotFound if none is registered.
Status remove_gateways(SpoolDatabase& database, const std::string& selector);

// The requests up to this event number wait for a gateway. 0 if none does.
uint64_t get_last_waiting_number(Transaction& transaction);
// The timeout of a restored request starts again when that wait ends. Returns whether the deadline has changed.
bool restart_restored_timeout(Transaction& transaction, RequestRow& row);
// kUnavailable if the restored requests wait for another gateway than `own_name`.
Status check_other_gateways(Transaction& transaction, const std::string& own_name);

}  // namespace twinfer::gateway
