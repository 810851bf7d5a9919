#include "gateway/reconciliation/excluded_view.h"

#include "imaging/dicom/terms.h"
#include "imaging/dicom/views.h"

namespace twinfer::gateway {

// The key is optional for an SCP. A hospital may have approved a term that names no known view, so without the image's
// own term only a known view is evidence.
bool has_excluded_view(const wire::ImageIdentifiers& image, const std::string& view_position,
                       const imaging::TermSet& views) {
  const bool is_corrected =
      image.has_view_position() ? view_position != image.view_position() : !imaging::list_views(view_position).empty();
  return is_corrected && !views.contains(imaging::kAnyTerm) &&
         imaging::find_view_problem({.view_position = view_position}, views, "", /*allows_absence=*/true).has_value();
}

}  // namespace twinfer::gateway
