// Reads the samples of a JPEG stream of any process that DICOM and image files use, except arithmetic lossless.
#pragma once

#include <string>

#include "imaging/raw_image.h"

namespace twinfer::imaging {

// Of three components, according to the DICOM attributes.
enum class JpegColourSpace { kUndeclared, kRgb, kYbr };

struct JpegImage {
  RawImage image;  // Gray, RGB, or CMYK in which the largest value is no ink.
  std::string exif_block;
  bool is_ybr = false;  // Instead of RGB. Only a lossless stream is left unconverted.
};

// Selects one of the functions below by the frame header. Refuses truncated and corrupt data.
Result<JpegImage> read_jpeg(std::string_view stream, JpegColourSpace colour_space);

// A build of libjpeg handles one sample size. Each function is libjpeg_reader.h compiled against one build.
Result<JpegImage> read_8_bit_jpeg(std::string_view stream, JpegColourSpace colour_space);
Result<JpegImage> read_12_bit_jpeg(std::string_view stream, JpegColourSpace colour_space);
Result<JpegImage> read_lossless_jpeg(std::string_view stream, JpegColourSpace colour_space);

}  // namespace twinfer::imaging
