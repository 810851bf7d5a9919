#include "imaging/overlay/preview.h"

#include <charls/charls.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "imaging/dicom/orientation.h"
#include "imaging/overlay/residual_coding.h"
#include "imaging/resize.h"
#include "imaging/row_kernels.h"

namespace twinfer::imaging {
namespace {

// Little-endian, and followed by the samples. See docs/reference/formats.md.
struct Header {
  uint32_t source_height;
  uint32_t source_width;
  uint32_t height;
  uint32_t width;
  uint8_t channel_count;
  uint8_t reverses_rows;
  uint8_t reverses_columns;
  uint8_t is_transposed;
};

std::string compress_jpeg_ls(const Image& image) {
  charls::jpegls_encoder encoder;
  encoder.frame_info({image.width, image.height, 8, static_cast<int32_t>(image.channel_count)})
      .near_lossless(kMaxLevelError)
      .interleave_mode(image.channel_count == 1 ? charls::interleave_mode::none : charls::interleave_mode::sample);
  // The estimate is one byte per sample, and a code has at most four.
  const size_t capacity = 5 * encoder.estimated_destination_size();
  const auto stream = std::make_unique_for_overwrite<char[]>(capacity);
  return {stream.get(), encoder.destination(stream.get(), capacity).encode(image.samples)};
}

static_assert(kMaxImageSideLength <= 16 * kMaxPreviewSideLength, "see average_windows()");

// The mean of each block of `factor` x `factor` pixels. Omits incomplete blocks.
Image average_blocks(const Image& image, uint32_t factor) {
  Image result = allocate_image(image.height / factor, image.width / factor, image.channel_count);
  const size_t row_size = image.get_row_size();
  const size_t channel_count = image.channel_count;
  const size_t block_size = factor * channel_count;
  std::vector<uint16_t> column_sums(row_size);
  std::vector<uint8_t> means(row_size - (block_size - channel_count));  // Of the block that starts at each sample.
  for (size_t row = 0; row < result.height; ++row) {
    average_windows(&image.samples[row * factor * row_size], factor, channel_count, column_sums, means);
    const uint8_t* source = means.data();
    uint8_t* destination = &result.samples[row * result.get_row_size()];
    for (size_t channel = 0; channel < channel_count; ++channel) {
      for (size_t column = 0, width = result.width; column < width; ++column) {
        destination[column * channel_count + channel] = source[column * block_size + channel];
      }
    }
  }
  return result;
}

// Averaging blocks is several times faster than resizing, so it is used if it keeps two thirds of the largest size.
Image reduce_image(const Image& image) {
  const auto [short_side, long_side] = std::minmax(image.height, image.width);
  const uint32_t factor = (long_side + kMaxPreviewSideLength - 1) / kMaxPreviewSideLength;
  return factor > 1 && factor <= short_side && long_side / factor >= kMaxPreviewSideLength * 2 / 3
             ? average_blocks(image, factor)
             : resize_long_side(image, std::min(long_side, kMaxPreviewSideLength));
}

}  // namespace

Image resize_long_side(const Image& image, uint32_t length) {
  const uint32_t long_side = std::max(image.height, image.width);
  const auto scale_axis = [&](uint32_t side) {
    const uint32_t count = std::max((side * length + long_side / 2) / long_side, 1U);
    return ResizeAxis{count, 0, count};
  };
  return long_side == length
             ? image
             : resize_image(image, scale_axis(image.height), scale_axis(image.width), ResizeFilter::kPillowBilinear);
}

Result<Preview> create_preview(const Image& image, std::string_view file_contents) {
  Preview preview = {reduce_image(image), image.height, image.width};
  if (is_dicom(file_contents)) {  // Viewers apply an EXIF orientation, but show DICOM pixels as they are stored.
    TWINFER_ASSIGN_OR_RETURN(const DicomAttributes attributes, read_dicom_attributes(file_contents));
    preview.reorientation = find_patient_reorientation(attributes).value_or(Reorientation());
  }
  return preview;
}

std::string encode_preview(const Preview& preview, PreviewCoding coding) {
  const auto& [image, source_height, source_width, change] = preview;
  const Header header = {source_height,
                         source_width,
                         image.height,
                         image.width,
                         uint8_t(image.channel_count),
                         uint8_t(change.reverses_rows),
                         uint8_t(change.reverses_columns),
                         uint8_t(change.is_transposed)};
  std::string encoded(reinterpret_cast<const char*>(&header), sizeof(header));
  if (coding == PreviewCoding::kRaw) {
    encoded.append(reinterpret_cast<const char*>(image.samples.data()), image.samples.size());
  } else {
    encoded += coding == PreviewCoding::kResiduals ? compress_residuals(image) : compress_jpeg_ls(image);
  }
  return encoded;
}

PreviewCoding find_stored_coding(std::string_view encoded) {
  const bool has_jpeg_marker = encoded.substr(std::min(encoded.size(), sizeof(Header))).starts_with("\xff\xd8");
  return has_jpeg_marker ? PreviewCoding::kJpegLs : PreviewCoding::kResiduals;
}

Result<Preview> decode_preview(std::string_view encoded, PreviewCoding coding) {
  const Error damage = {ErrorCode::kInvalidArgument, "the scan's preview is damaged"};
  Header header{};
  encoded.remove_prefix(encoded.copy(reinterpret_cast<char*>(&header), sizeof(header)));
  if (!check_image_size(header.source_height, header.source_width).is_ok() ||
      std::min(header.height, header.width) == 0 || std::max(header.height, header.width) > kMaxPreviewSideLength ||
      (header.channel_count != 1 && header.channel_count != 3)) {
    return damage;
  }
  Image image = allocate_image(header.height, header.width, header.channel_count);
  if (coding == PreviewCoding::kRaw) {
    image.samples.assign(encoded.begin(), encoded.end());
  } else if (coding == PreviewCoding::kResiduals) {
    if (!decompress_residuals(encoded, image)) {
      return damage;
    }
  } else {
    try {
      charls::jpegls_decoder::decode(encoded, image.samples, image.samples.size());
    } catch (const charls::jpegls_error&) {
      return damage;
    }
  }
  if (image.samples.size() != image.get_pixel_count() * image.channel_count) {
    return damage;
  }
  return Preview{std::move(image),
                 header.source_height,
                 header.source_width,
                 {header.reverses_rows != 0, header.reverses_columns != 0, header.is_transposed != 0}};
}

}  // namespace twinfer::imaging
