// A request of `twinfer load` that goes through a gateway's HTTP interface.
#pragma once

#include "cli/load/load_models.h"
#include "client/client.h"

namespace twinfer::cli {

// Accepts http://HOST:PORT.
struct LoadGateway {
  config::Address address;
  std::string authorization;  // May be empty.
};

Result<config::Address> parse_gateway_url(std::string_view url);

// A gateway takes images, so this is the preprocessed scan as a PNG, with `scan_index` in the kMarkPixelCount pixels
// at its centre, which no crop removes.
Result<std::string> create_upload(const LoadModel& model, uint32_t scan_index);

// Uploads the scan and polls until its outcome or the end of `timeout`. Blocks. The upload is repeated under one
// idempotency key while the gateway is unreachable or busy.
client::Response upload_scan(const LoadGateway& gateway, const LoadModel& model, ModelVersionId version_id,
                             uint32_t scan_index, Duration timeout);

}  // namespace twinfer::cli
