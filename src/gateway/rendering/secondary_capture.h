// The overlay of an ended request as a DICOM image, which every viewer can show.
#pragma once

#include <dcmtk/dcmdata/dcdatset.h>

#include "gateway/core/request.h"
#include "imaging/dicom_attributes.h"
#include "imaging/overlay/preview.h"

namespace twinfer::gateway {

// An RGB Secondary Capture in a series of its own in the image's study. Its UIDs are as stable as the report's.
Result<std::unique_ptr<DcmDataset>> build_secondary_capture(const RequestRecord& record,
                                                            std::string_view delivery_context,
                                                            const imaging::Preview& preview);

// Whether a gateway has built this image. A PACS that forwards every image also forwards those.
bool is_overlay(const imaging::DicomAttributes& attributes);

}  // namespace twinfer::gateway
