// The photometric interpretations with colour (PS3.3 C.7.6.3.1.2). No window applies to them.
#pragma once

#include "imaging/dicom/grayscale.h"

namespace twinfer::imaging {

// `image` has three channels: red, green and blue, or with `is_ybr` the luminance and chrominances of YBR_FULL.
Result<Image> render_colour(const RawView& image, const SampleFormat& format, bool is_ybr);

// `image` has one channel of indexes.
Result<Image> render_palette(DcmItem& dataset, const RawView& image, const SampleFormat& format);

}  // namespace twinfer::imaging
