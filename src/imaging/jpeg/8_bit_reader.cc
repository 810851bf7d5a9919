// libjpeg-turbo.
#include <cstdio>

// jpeglib.h needs <cstdio> before it, and jerror.h needs jpeglib.h.
// clang-format off
extern "C" {
#include <jpeglib.h>
#include <jerror.h>
}
// clang-format on

#include "imaging/jpeg/libjpeg_reader.h"

namespace twinfer::imaging {

Result<JpegImage> read_8_bit_jpeg(std::string_view stream, JpegColourSpace colour_space) {
  return LibjpegReader(/*converts_colors=*/true).read_image(stream, colour_space);
}

}  // namespace twinfer::imaging
