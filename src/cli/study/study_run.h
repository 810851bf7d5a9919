// A validation study: evaluates files through a gateway, at backfill priority, into a StudyFile.
//
// A request's idempotency key follows from the file's contents and the version. So after any interruption, the gateway
// returns the earlier request for a scan that has no row yet.
#pragma once

#include "cli/gateway_client.h"

namespace twinfer::cli {

struct StudyOptions {
  GatewayOptions gateway;
  std::vector<std::filesystem::path> paths;
  std::string model_name;
  std::optional<std::string> version;  // Absent: that of the existing rows, or else the active one.
  std::filesystem::path output_path;
  size_t concurrency = 32;
  double outage_timeout_s = 600;
};

Status run_study(const StudyOptions& options);

}  // namespace twinfer::cli
