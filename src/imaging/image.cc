#include "imaging/image.h"

#include <libexif/exif-tag.h>
#include <libexif/exif-utils.h>

#include <algorithm>
#include <cmath>

#include "imaging/preprocessing.h"

namespace twinfer::imaging {
namespace {

constexpr uint16_t kUprightOrientation = 1;

// libexif's own parser ends at 64 KiB, which is JPEG's limit and not PNG's.
uint16_t read_exif_orientation(std::string_view tiff_data) {
  constexpr size_t kEntryBytes = 12;
  const ExifByteOrder order = tiff_data.starts_with("II") ? EXIF_BYTE_ORDER_INTEL : EXIF_BYTE_ORDER_MOTOROLA;
  const auto read_integer = [&](size_t offset, size_t byte_count) -> size_t {
    if (offset + byte_count > tiff_data.size()) {
      return 0;
    }
    const auto* bytes = reinterpret_cast<const uint8_t*>(&tiff_data[offset]);
    return byte_count == 2 ? exif_get_short(bytes, order) : exif_get_long(bytes, order);
  };
  const size_t directory_offset = read_integer(4, 4);
  const size_t entry_count = read_integer(2, 2) == 42 ? read_integer(directory_offset, 2) : 0;
  for (size_t index = 0; index < entry_count; ++index) {
    if (const size_t offset = directory_offset + 2 + index * kEntryBytes;
        read_integer(offset, 2) == EXIF_TAG_ORIENTATION) {
      return read_integer(offset + 8, read_integer(offset + 2, 2) == EXIF_FORMAT_LONG ? 4 : 2);
    }
  }
  return kUprightOrientation;
}

Image extract_fractions(const Image& image) {
  return {image.height, image.width, image.channel_count, image.fractions};
}

}  // namespace

void Image::set_level(size_t index, double level) {
  const auto fixed_point = static_cast<uint16_t>(std::lround(256 * std::clamp(level, 0.0, 255.0)) + kExactFraction);
  samples[index] = fixed_point >> 8;
  fractions[index] = fixed_point & 255;
}

Image allocate_image(uint32_t height, uint32_t width, uint32_t channel_count) {
  return {height, width, channel_count, std::vector<uint8_t>(size_t{height} * width * channel_count)};
}

Status check_image_size(uint32_t height, uint32_t width) {
  if (height == 0 || width == 0) {
    return make_error(ErrorCode::kInvalidArgument, "image of {}x{} pixels is empty", width, height);
  }
  if (std::max(height, width) > kMaxImageSideLength || size_t{height} * width > kMaxImagePixelCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "image of {}x{} pixels is above the limit of {} pixels per side and {} pixels in total", width,
                      height, kMaxImageSideLength, kMaxImagePixelCount);
  }
  return {};
}

std::pair<float, float> find_level_range(const Image& image) {
  std::pair<float, float> range = {255, 0};
  for (size_t index = 0; index < image.samples.size(); ++index) {
    range = {std::min(range.first, image.get_level(index)), std::max(range.second, image.get_level(index))};
  }
  return range;
}

Image convert_to_gray(Image image) {
  if (image.channel_count == 1) {
    return image;
  }
  Image gray = allocate_image(image.height, image.width, 1);
  const uint8_t* rgb = image.samples.data();
  for (uint8_t& sample : gray.samples) {
    sample = (19595 * rgb[0] + 38470 * rgb[1] + 7471 * rgb[2] + 32768) >> 16;
    rgb += 3;
  }
  return gray;
}

Image apply_exif_orientation(Image image, std::string_view tiff_data) {
  return apply_tiff_orientation(std::move(image),
                                tiff_data.empty() ? kUprightOrientation : read_exif_orientation(tiff_data));
}

Image apply_tiff_orientation(Image image, uint16_t orientation) {
  return reorient_image(
      std::move(image),
      {.reverses_rows = orientation == 3 || orientation == 4 || orientation == 6 || orientation == 7,
       .reverses_columns = orientation == 2 || orientation == 3 || orientation == 7 || orientation == 8,
       .is_transposed = orientation >= 5 && orientation <= 8});
}

Image reorient_image(Image image, Reorientation reorientation) {
  const auto [reverses_rows, reverses_columns, is_transposed] = reorientation;
  if (!reverses_rows && !reverses_columns && !is_transposed) {
    return image;
  }
  Image upright = is_transposed ? allocate_image(image.width, image.height, image.channel_count)
                                : allocate_image(image.height, image.width, image.channel_count);
  const uint8_t* source = image.samples.data();
  for (size_t source_row = 0; source_row < image.height; ++source_row) {
    const size_t row = reverses_rows ? image.height - 1 - source_row : source_row;
    for (size_t source_column = 0; source_column < image.width; ++source_column) {
      const size_t column = reverses_columns ? image.width - 1 - source_column : source_column;
      const size_t pixel_index = is_transposed ? column * upright.width + row : row * upright.width + column;
      for (size_t channel = 0; channel < image.channel_count; ++channel) {
        upright.samples[pixel_index * image.channel_count + channel] = *source++;
      }
    }
  }
  if (!image.fractions.empty()) {
    upright.fractions = reorient_image(extract_fractions(image), reorientation).samples;
  }
  return upright;
}

Image crop_image(const Image& image, uint32_t top, uint32_t left, uint32_t height, uint32_t width) {
  TWINFER_CHECK(top + height <= image.height && left + width <= image.width);
  Image region = allocate_image(height, width, image.channel_count);
  const uint8_t* origin = image.samples.data() + top * image.get_row_size() + size_t{left} * image.channel_count;
  for (size_t row = 0; row < height; ++row) {
    std::copy_n(origin + row * image.get_row_size(), region.get_row_size(),
                &region.samples[row * region.get_row_size()]);
  }
  if (!image.fractions.empty()) {
    region.fractions = crop_image(extract_fractions(image), top, left, height, width).samples;
  }
  return region;
}

Image pad_image(const Image& image, uint32_t height, uint32_t width, uint8_t gray_level) {
  TWINFER_CHECK(height >= image.height && width >= image.width);
  Image frame = allocate_image(height, width, image.channel_count);
  std::ranges::fill(frame.samples, gray_level);
  uint8_t* origin = frame.samples.data() + (height - image.height) / 2 * frame.get_row_size() +
                    size_t{width - image.width} / 2 * image.channel_count;
  for (size_t row = 0; row < image.height; ++row) {
    std::copy_n(&image.samples[row * image.get_row_size()], image.get_row_size(), origin + row * frame.get_row_size());
  }
  if (!image.fractions.empty()) {
    frame.fractions = pad_image(extract_fractions(image), height, width, kExactFraction).samples;
  }
  return frame;
}

}  // namespace twinfer::imaging
