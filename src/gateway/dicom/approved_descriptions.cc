#include "gateway/dicom/approved_descriptions.h"

#include <absl/strings/ascii.h>

#include "config/table_reader.h"
#include "imaging/dicom/views.h"

namespace twinfer::gateway {
namespace {

constexpr const char* kApprovalKey = "approved_descriptions";

}  // namespace

imaging::ApprovedViews read_approved_views(config::TableReader& table) {
  imaging::ApprovedViews approved_views;
  for (config::TableReader& entry : table.read_tables(kApprovalKey)) {
    const std::string view_position = entry.read_text("view_position");
    const std::string series_description = entry.read_text("series_description");
    const std::string description =
        imaging::format_view_description(view_position, series_description, entry.read_text("protocol_name"));
    const std::string view =
        entry.has_key("view") ? absl::AsciiStrToUpper(entry.read_string("view")) : imaging::kDefaultApprovedView;
    if (view == imaging::kAnyTerm || !imaging::validate_eligibility({.views = {view}}).is_ok()) {
      entry.report_error("view", "expected one view, such as FRONTAL, PA or LL");
    } else if (approved_views.emplace(description, view).first->second != view) {
      entry.report_error("view", "an earlier entry gives the same description another view");
    }
  }
  return approved_views;
}

Result<imaging::SiteFilter> load_approval_filter(const std::filesystem::path& path) {
  TWINFER_ASSIGN_OR_RETURN(config::TableReader file, config::TableReader::open_file(path));
  config::TableReader table = file.read_table("dicom");
  if (!table.has_key(kApprovalKey)) {
    table.report_error(kApprovalKey, "is required");
  }
  imaging::SiteFilter filter = {.approved_views = read_approved_views(table)};
  TWINFER_RETURN_IF_ERROR(file.get_status());
  if (const std::vector<Error> unknown_keys = file.list_unknown_keys("", "dicom.approved_descriptions[");
      !unknown_keys.empty()) {
    return unknown_keys.front();
  }
  return filter;
}

}  // namespace twinfer::gateway
