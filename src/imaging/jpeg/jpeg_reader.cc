#include "imaging/jpeg/jpeg_reader.h"

#include "imaging/decoders.h"

namespace twinfer::imaging {
namespace {

constexpr uint8_t kMarkerPrefix = 0xff;
constexpr uint8_t kLosslessFrameMarker = 0xc3;

struct FrameHeader {
  uint8_t marker = 0;
  uint8_t precision = 0;
};

// SOF0 to SOF15. The three other markers in their range are tables and extensions.
bool is_frame_marker(uint8_t marker) { return marker >> 4 == 0xc && (marker % 4 != 0 || marker == 0xc0); }

// Zero if there is none, which libjpeg then explains.
FrameHeader find_frame_header(std::string_view stream) {
  const auto get_byte = [&](size_t offset) -> uint8_t { return stream[offset]; };
  for (size_t offset = 2; offset + 4 < stream.size();) {
    const uint8_t marker = get_byte(offset + 1);
    if (get_byte(offset) != kMarkerPrefix || marker == kMarkerPrefix) {
      ++offset;
    } else if (is_frame_marker(marker)) {
      return {marker, get_byte(offset + 4)};
    } else {
      offset += 2 + (get_byte(offset + 2) << 8 | get_byte(offset + 3));
    }
  }
  return {};
}

Image convert_cmyk_to_rgb(const Image& cmyk) {
  Image rgb = allocate_image(cmyk.height, cmyk.width, 3);
  for (size_t pixel_index = 0; pixel_index < rgb.get_pixel_count(); ++pixel_index) {
    const uint8_t* pixel = &cmyk.samples[4 * pixel_index];
    for (size_t channel = 0; channel < 3; ++channel) {
      rgb.samples[3 * pixel_index + channel] = (pixel[channel] * pixel[3] + 127) / 255;
    }
  }
  return rgb;
}

}  // namespace

Result<JpegImage> read_jpeg(std::string_view stream, JpegColourSpace colour_space) {
  const FrameHeader header = find_frame_header(stream);
  if (header.marker != kLosslessFrameMarker) {
    return header.precision == 12 ? read_12_bit_jpeg(stream, colour_space) : read_8_bit_jpeg(stream, colour_space);
  }
  if (header.precision < 2 || header.precision > 16) {
    return make_error(ErrorCode::kInvalidArgument, "lossless JPEG has {} bits per sample, expected 2 to 16",
                      header.precision);
  }
  return read_lossless_jpeg(stream, colour_space);
}

Result<Image> decode_jpeg(std::string_view file_contents) {
  TWINFER_ASSIGN_OR_RETURN(const JpegImage jpeg, read_jpeg(file_contents, JpegColourSpace::kUndeclared));
  TWINFER_ASSIGN_OR_RETURN(Image image, reduce_to_8_bits(jpeg.image));
  return apply_exif_orientation(image.channel_count == 4 ? convert_cmyk_to_rgb(image) : std::move(image),
                                jpeg.exif_block);
}

}  // namespace twinfer::imaging
