// A result in JSON, as the commands print it and the gateway returns it.
#pragma once

#include <nlohmann/json.hpp>

#include "model/manifest.h"

namespace twinfer::model {

// The key `is_out_of_range`, and then either `notice`, or `logits_fixed_point`, `logits`, `scores` and the keys of
// docs/reference/findings.md. See compute_prediction() for `outputs`, which an out-of-range result lacks.
nlohmann::ordered_json describe_result(const Manifest& manifest, std::span<const int64_t> outputs,
                                       bool is_out_of_range);

}  // namespace twinfer::model
