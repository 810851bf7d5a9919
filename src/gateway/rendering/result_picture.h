// What the overlay of a result shows. The PACS, the status page and `infer` all get this picture.
#pragma once

#include "gateway/core/request.h"
#include "imaging/decoder_pool.h"
#include "imaging/overlay/overlay.h"

namespace twinfer::gateway {

struct OverlayContents {
  std::vector<imaging::TextRow> rows;
  std::vector<imaging::HeatLayer> layers;
};

// Why an ended request has no scores. Empty if it has them.
std::string describe_missing_scores(const RequestRecord& record);

// The findings or the failure of an ended request, and its model. The layers are the maps of the positive findings, or
// without thresholds that of the highest score, and then those that belong to no label. For `input_region`, see
// model::compute_image_fraction().
OverlayContents describe_overlay(const RequestRecord& record, const imaging::ImageRegion& input_region = {});

// The part of the request's image that the model's input covers. A delivery context of release 0.3.0 or earlier lacks
// the image's size, which then has the input's aspect ratio.
imaging::ImageRegion find_input_region(const RequestRecord& record, const imaging::DicomAttributes& image);
imaging::ImageRegion find_input_region(const RequestRecord& record, const imaging::Preview& preview);

// Has a cell for each row of describe_overlay() that depends on a result. The drawing time shifts later scans, which
// servers see. Keeps the panels of the last few versions. Thread-safe.
Result<std::shared_ptr<const imaging::TextPanel>> prepare_text_panel(const model::ModelVersion& version);

// Adds the patient and the study of `source`. It is empty for a picture that is stored apart from its image, whose
// pixels a correction of the patient would not reach.
Result<imaging::Image> render_result(const RequestRecord& record, const imaging::Preview& preview,
                                     const imaging::DicomAttributes& source = {});

// A PNG file from the request's own image file. kPermissionDenied if `file_contents` gives the model another input than
// the one with `record.input_checksum`. Blocks on a decoder.
Result<std::string> render_result_on_file(const RequestRecord& record, imaging::DecoderPool& decoders,
                                          std::string_view file_contents);

}  // namespace twinfer::gateway
