// Binds a request that the gateway accepted while no server could name its model's active version.
#pragma once

#include "gateway/spool/request_rows.h"

namespace twinfer::gateway {

// Whether all that an acceptance derives from `first` also holds for `second`: the input and its eligibility, the
// meaning of a site's thresholds, the need for a preview, and the size of the result.
bool has_same_interface(const model::Manifest& first, const model::Manifest& second);

// Binds the pending, unbound request of `row` to `active_version` if that has the same interface as the version under
// which the input was decoded, and otherwise to the latter. The caller saves `row`.
void bind_version(Transaction& transaction, RequestRow& row,
                  const std::shared_ptr<const model::ModelVersion>& active_version);

}  // namespace twinfer::gateway
