// A result in JSON, as the commands print it and the gateway returns it.
#pragma once

#include <nlohmann/json.hpp>

#include "model/manifest.h"

namespace twinfer::model {

// The keys `logits_fixed_point`, `logits` and `scores`. Thresholds add `findings`, and heat maps add `heat_maps`,
// `heat_map_regions` and `heat_maps_fixed_point`. See compute_prediction() for `outputs`.
nlohmann::ordered_json describe_result(const Manifest& manifest, std::span<const int64_t> outputs);

}  // namespace twinfer::model
