// Recognises a View Position that only the PACS has corrected.
#pragma once

#include "imaging/eligibility.h"
#include "spool.pb.h"

namespace twinfer::gateway {

// Whether the PACS has corrected the View Position of `image` to `view_position`, which is outside `views`.
bool has_excluded_view(const wire::ImageIdentifiers& image, const std::string& view_position,
                       const imaging::TermSet& views);

}  // namespace twinfer::gateway
