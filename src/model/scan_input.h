// The only way from a hospital's data to a program's input, on every interface. It enforces the manifest's eligibility.
#pragma once

#include "imaging/file_decoder.h"
#include "model/manifest.h"

namespace twinfer::model {

// Checks, decodes and preprocesses an image file. Blocks. imaging::find_ineligibility_cause() tells an ineligible image
// from an unreadable one. Fills `preview` unless it is null.
Result<RingArray> prepare_scan(imaging::DecoderPool& decoders, const Manifest& manifest, std::string_view file_contents,
                               const imaging::SiteFilter& filter = {}, imaging::Preview* preview = nullptr);
// The same for a file that several models use. It runs the task of create_pixel_task(), whose result has the preview.
Result<RingArray> prepare_scan(imaging::FileDecoder& file, const Manifest& manifest, const imaging::SiteFilter& filter,
                               bool needs_preview);
imaging::PixelTask create_pixel_task(const Manifest& manifest, bool needs_preview);

// Checks a tensor in the ONNX input's layout. Refuses one that is evidently not scaled as the model expects.
Result<RingArray> prepare_tensor(const Manifest& manifest, std::span<const float> tensor);

}  // namespace twinfer::model
