// The key dicom.approved_descriptions of a gateway's node file, which `infer` and `reference` read too.
// See docs/reference/images.md#the-view.
#pragma once

#include <filesystem>

#include "imaging/eligibility.h"

namespace twinfer::config {
class TableReader;
}

namespace twinfer::gateway {

// `table` is [dicom], and gets the errors.
imaging::ApprovedViews read_approved_views(config::TableReader& table);

// A filter with only the approvals of a TOML file, whose other keys are ignored.
Result<imaging::SiteFilter> load_approval_filter(const std::filesystem::path& path);

}  // namespace twinfer::gateway
