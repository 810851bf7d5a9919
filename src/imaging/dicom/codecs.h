// The compressed transfer syntaxes. Each function decodes one gray or colour frame, and refuses truncated or corrupt
// data. A negative sample is in 16-bit two's complement.
#pragma once

#include "imaging/raw_image.h"

namespace twinfer::imaging {

// The frame's size is checked against the limits before its samples are decoded.
Result<RawImage> decode_jpeg_ls(std::string_view stream, bool allows_pad_byte = true);
Result<RawImage> decode_jpeg_2000(std::string_view stream);

Result<RawImage> decode_rle(std::string_view stream, uint32_t height, uint32_t width, uint32_t channel_count,
                            uint32_t bit_depth);

}  // namespace twinfer::imaging
