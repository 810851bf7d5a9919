// The structured report of an ended request.
#pragma once

#include <dcmtk/dcmdata/dcdatset.h>

#include "gateway/request.h"
#include "imaging/dicom_attributes.h"

namespace twinfer::gateway {

// An Enhanced SR instance in the study of `source`, with the scores or the failure. Equal arguments give an equal
// instance. The UIDs of a success depend only on the source, the model version and the logits, so a PACS also
// recognises a copy from another gateway, or from after the result has expired.
Result<std::unique_ptr<DcmDataset>> build_report(const RequestRecord& record, const imaging::DicomAttributes& source);

}  // namespace twinfer::gateway
