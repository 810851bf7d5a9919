// What one model has found in one study. See "Study summaries" in docs/dicom.md.
#pragma once

#include <set>

#include "gateway/core/request.h"
#include "spool.pb.h"

namespace twinfer::gateway {

struct SummarizedRequest {
  RequestRecord record;
  wire::ImageIdentifiers image;
  std::string delivery_context;  // Empty once all its reports have left.
};

struct ExcludedImage {
  std::string sop_instance_uid;
  std::string cause;
};

struct StudySummary {
  std::vector<SummarizedRequest> requests;  // Ended ones, by id.
  std::vector<ExcludedImage> excluded_images;
  size_t omitted_count = 0;                      // Images whose reports are held, or that the PACS does not confirm.
  std::set<std::string> predecessor_references;  // Of the summaries that the destination may have.
};

}  // namespace twinfer::gateway
