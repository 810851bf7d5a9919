// Converts the tables of format 1, which release 0.1.0 wrote. Requests keep their ids, outcomes, resend keys and
// undelivered reports. Their timeouts, retention and retry delays start again. An interrupted conversion continues.
#pragma once

#include "gateway/spool/request_rows.h"
#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

// The columns of format 1's table `requests`, and then the request's input and delivery context.
namespace format1 {
enum Column {
  kNumber,
  kId,
  kVersionId,
  kPriority,
  kInterface,
  kAcceptanceTime,
  kTimeout,
  kKeyDigest,
  kContentsDigest,
  kState,
  kEndTime,
  kLogits,
  kErrorCode,
  kErrorMessage,
  kInput,
  kContext
};
}  // namespace format1

// `version` is null if the row's version is lost.
Result<RequestContents> convert_format1_row(const SqlRow& row, std::shared_ptr<const model::ModelVersion> version);
Status convert_format1_rows(SpoolDatabase& database);
// Formats 1 and 2 hold a request's identifiers only in its undelivered report. Makes such requests findable.
Status index_undelivered_reports(SpoolDatabase& database);

}  // namespace twinfer::gateway
