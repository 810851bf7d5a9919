// What a restored spool must assume about the PACS, since it lacks the deliveries and corrections after its backup.
#pragma once

#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

// The request's `report_reference`, or that of an undelivered report which may have left after the backup.
std::string find_report_reference(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored);
// For a delivered report: whether a correction that the spool has lost may have replaced it.
bool may_be_replaced(Transaction& transaction, const wire::SpooledRequest& stored);

}  // namespace twinfer::gateway
