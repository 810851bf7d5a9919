// Conversions between a pair's load or a client's demands and their messages.
#pragma once

#include <optional>

#include "admission/offers.h"
#include "base/ids.h"
#include "client.pb.h"

namespace twinfer {

// Without the fields that the LoadReport has once for all versions.
void encode_load(const admission::PairLoad& load, wire::VersionLoad& message);

// Empty if `report` does not list the version. Any report gives a load that is safe to compute with.
std::optional<admission::PairLoad> decode_load(const wire::LoadReport& report, ModelVersionId version_id);

wire::Demands encode_demands(const admission::Demands& demands);
Result<admission::Demands> decode_demands(const wire::Demands& message);

// Saturates at 71 minutes.
uint32_t encode_microseconds(Duration duration);

}  // namespace twinfer
