// GDCM's 16-bit build of libjpeg, which reads lossless streams of 2 to 16 bits.
#include <cstdio>

// jpeglib.h needs <cstdio> before it, and jerror.h needs jpeglib.h.
// clang-format off
extern "C" {
#include <gdcmjpeg/16/jpeglib.h>
#include <gdcmjpeg/16/jerror.h>
}
// clang-format on

#include "imaging/jpeg/libjpeg_reader.h"

namespace twinfer::imaging {

Result<JpegImage> read_lossless_jpeg(std::string_view stream, JpegColourSpace colour_space) {
  return LibjpegReader(/*converts_colors=*/false).read_image(stream, colour_space);
}

}  // namespace twinfer::imaging
