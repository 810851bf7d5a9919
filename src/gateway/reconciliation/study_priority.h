// The images of a study, as the PACS lists them.
#pragma once

#include <map>

#include "gateway/reconciliation/excluded_view.h"

namespace twinfer::gateway {

struct PacsImage {
  std::string series_instance_uid;
  std::string view_position;
};
using PacsImages = std::multimap<std::string, PacsImage>;  // By SOP instance UID.

}  // namespace twinfer::gateway
