// Reads the samples of a JPEG stream of any process that DICOM and image files use, except arithmetic lossless.
#pragma once

#include <string>

#include "imaging/raw_image.h"

namespace twinfer::imaging {

struct JpegImage {
  RawImage image;  // Gray, RGB, or CMYK in which the largest value is no ink.
  std::string exif_block;
};

// Selects one of the functions below by the frame header. Refuses truncated and corrupt data.
Result<JpegImage> read_jpeg(std::string_view stream);

// A build of libjpeg handles one sample size. Each function is libjpeg_reader.h compiled against one build.
Result<JpegImage> read_8_bit_jpeg(std::string_view stream);
Result<JpegImage> read_12_bit_jpeg(std::string_view stream);
Result<JpegImage> read_lossless_jpeg(std::string_view stream);

}  // namespace twinfer::imaging
