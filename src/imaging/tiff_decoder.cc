#include <tiffio.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdio>
#include <memory>
#include <string>

#include "imaging/decoders.h"
#include "imaging/raw_image.h"

namespace twinfer::imaging {
namespace {

class TiffDecoder {
 public:
  explicit TiffDecoder(std::string_view file_contents) : contents_(file_contents) {
    const std::unique_ptr<TIFFOpenOptions, void (*)(TIFFOpenOptions*)> options(TIFFOpenOptionsAlloc(),
                                                                               TIFFOpenOptionsFree);
    TIFFOpenOptionsSetMaxSingleMemAlloc(options.get(), kMaxBlockByteCount);
    TIFFOpenOptionsSetErrorHandlerExtR(options.get(), record_error, this);
    TIFFOpenOptionsSetWarningHandlerExtR(options.get(), record_codec_warning, this);
    tiff_.reset(TIFFClientOpenExt(
        "", "r", this, read_input, [](thandle_t, void*, tmsize_t) -> tmsize_t { return -1; }, seek_input,
        [](thandle_t) { return 0; }, [](thandle_t handle) -> toff_t { return get_decoder(handle).contents_.size(); },
        map_input, nullptr, options.get()));
  }

  Result<Image> decode_image() {
    if (tiff_ == nullptr) {
      return make_decoding_error();
    }
    TWINFER_RETURN_IF_ERROR(check_single_page());
    const auto height = get_field<uint32_t>(TIFFTAG_IMAGELENGTH);
    const auto width = get_field<uint32_t>(TIFFTAG_IMAGEWIDTH);
    TWINFER_RETURN_IF_ERROR(check_image_size(height, width));
    const auto bit_depth = get_field<uint16_t>(TIFFTAG_BITSPERSAMPLE);
    if (get_field<uint16_t>(TIFFTAG_SAMPLEFORMAT) != SAMPLEFORMAT_UINT || bit_depth > 16) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the white level is ambiguous: the TIFF file has signed, floating-point or {}-bit samples, "
                        "expected unsigned ones of at most 16 bits",
                        std::max<int>(bit_depth, 32));
    }
    const auto orientation = get_field<uint16_t>(TIFFTAG_ORIENTATION);
    is_reading_pixels_ = true;
    uint16_t interpretation = PHOTOMETRIC_RGB;
    const auto sample_count = get_field<uint16_t>(TIFFTAG_SAMPLESPERPIXEL);
    if (TIFFGetField(tiff_.get(), TIFFTAG_PHOTOMETRIC, &interpretation) == 0 && (sample_count < 3 || bit_depth > 8)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the polarity is ambiguous: the TIFF file has no PhotometricInterpretation");
    }
    // libtiff's own conversion misreads a gray or palette image with alpha, in tiles or in separate planes.
    if (interpretation == PHOTOMETRIC_PALETTE && sample_count > 1 && TIFFIsTiled(tiff_.get()) != 0) {
      return make_error(ErrorCode::kInvalidArgument, "a tiled TIFF file with a palette and alpha is not supported");
    }
    const bool is_gray = interpretation == PHOTOMETRIC_MINISWHITE || interpretation == PHOTOMETRIC_MINISBLACK;
    TWINFER_ASSIGN_OR_RETURN(Image image, bit_depth <= 8 && !is_gray ? read_narrow_samples(height, width)
                                                                     : read_wide_samples(height, width, bit_depth));
    return apply_tiff_orientation(std::move(image), orientation);
  }

 private:
  static constexpr tmsize_t kMaxBlockByteCount = 8 * kMaxImagePixelCount;

  static TiffDecoder& get_decoder(void* handle) { return *static_cast<TiffDecoder*>(handle); }

  static tmsize_t read_input(thandle_t handle, void* output, tmsize_t byte_count) {
    TiffDecoder& decoder = get_decoder(handle);
    const size_t copied_count = decoder.contents_.copy(static_cast<char*>(output), byte_count,
                                                       std::min<size_t>(decoder.offset_, decoder.contents_.size()));
    decoder.offset_ += copied_count;
    return static_cast<tmsize_t>(copied_count);
  }

  // libtiff only reads the mapping. Without one, version 4.5 refuses some uncompressed tiles.
  static int map_input(thandle_t handle, void** data, toff_t* byte_count) {
    *data = const_cast<char*>(get_decoder(handle).contents_.data());
    *byte_count = get_decoder(handle).contents_.size();
    return 1;
  }

  static toff_t seek_input(thandle_t handle, toff_t offset, int origin) {
    TiffDecoder& decoder = get_decoder(handle);
    decoder.offset_ = offset + (origin == SEEK_SET   ? 0
                                : origin == SEEK_CUR ? decoder.offset_
                                                     : decoder.contents_.size());
    return decoder.offset_;
  }

  static int record_error(TIFF* /*tiff*/, void* handle, const char* /*module*/, const char* format, va_list arguments) {
    if (std::string& message = get_decoder(handle).error_message_; message.empty()) {
      std::array<char, 256> text{};
      std::vsnprintf(text.data(), text.size(), format, arguments);
      message = text.data();
      // Writers use 0 for "unknown" in these tags, and libtiff then keeps their defaults.
      if (message.ends_with("for \"Orientation\" tag") || message.ends_with("for \"ResolutionUnit\" tag")) {
        message.clear();
      }
    }
    return 1;
  }

  // libjpeg fills a damaged strip with gray, and only warns.
  static int record_codec_warning(TIFF* tiff, void* handle, const char* module, const char* format, va_list arguments) {
    const bool is_damage =
        get_decoder(handle).is_reading_pixels_ && module != nullptr && module == std::string("JPEGLib");
    return is_damage ? record_error(tiff, handle, module, format, arguments) : 1;
  }

  template <typename Value>
  Value get_field(uint32_t tag) const {
    Value value = 0;
    TIFFGetFieldDefaulted(tiff_.get(), tag, &value);
    return value;
  }

  Error make_decoding_error() const {
    return make_error(ErrorCode::kInvalidArgument, "cannot decode TIFF: {}",
                      error_message_.empty() ? "the file is truncated or corrupt" : error_message_);
  }

  // Selects the only directory that is not a thumbnail.
  Status check_single_page() {
    std::vector<tdir_t> pages;
    do {
      if ((get_field<uint32_t>(TIFFTAG_SUBFILETYPE) & FILETYPE_REDUCEDIMAGE) == 0) {
        pages.push_back(TIFFCurrentDirectory(tiff_.get()));
      }
    } while (pages.size() <= 1 && TIFFReadDirectory(tiff_.get()) != 0);
    if (pages.size() != 1) {
      return make_error(ErrorCode::kInvalidArgument, "the TIFF file has {}, expected 1",
                        pages.empty() ? "no page" : "several pages");
    }
    return TIFFSetDirectory(tiff_.get(), pages[0]) != 0 ? Status() : make_decoding_error();
  }

  // libtiff converts every colour space of up to 8 bits.
  Result<Image> read_narrow_samples(uint32_t height, uint32_t width) {
    // Otherwise libtiff would multiply the colours by an unassociated alpha, and apply half of the orientations.
    uint16_t extra_sample_count = 0;
    uint16_t* extra_sample_types = nullptr;
    TIFFGetFieldDefaulted(tiff_.get(), TIFFTAG_EXTRASAMPLES, &extra_sample_count, &extra_sample_types);
    std::fill_n(extra_sample_types, extra_sample_count, EXTRASAMPLE_ASSOCALPHA);
    TIFFSetField(tiff_.get(), TIFFTAG_ORIENTATION, ORIENTATION_TOPLEFT);
    std::vector<uint32_t> pixels(size_t{height} * width);
    if (TIFFReadRGBAImageOriented(tiff_.get(), width, height, pixels.data(), ORIENTATION_TOPLEFT, 1) == 0 ||
        !error_message_.empty()) {
      return make_decoding_error();
    }
    Image image = allocate_image(height, width, 3);
    for (size_t index = 0; index < image.samples.size(); ++index) {
      image.samples[index] = pixels[index / 3] >> (8 * (index % 3));
    }
    return image;
  }

  // Sample `index` of a row. Depths other than 16 are packed with the most significant bit first.
  static uint16_t read_sample(const uint8_t* row, size_t index, uint32_t bit_depth) {
    if (bit_depth == 16) {
      return std::bit_cast<uint16_t>(std::array{row[2 * index], row[2 * index + 1]});
    }
    if (bit_depth == 8) {
      return row[index];
    }
    uint16_t sample = 0;
    for (size_t bit = index * bit_depth; bit < (index + 1) * bit_depth; ++bit) {
      sample = sample << 1 | (row[bit / 8] >> (7 - bit % 8) & 1);
    }
    return sample;
  }

  // Fills `image` from every strip or tile.
  Status read_blocks(RawImage& image) {
    TIFF* tiff = tiff_.get();
    const bool is_tiled = TIFFIsTiled(tiff) != 0;
    const size_t block_height = get_field<uint32_t>(is_tiled ? TIFFTAG_TILELENGTH : TIFFTAG_ROWSPERSTRIP);
    const size_t block_width = is_tiled ? get_field<uint32_t>(TIFFTAG_TILEWIDTH) : image.width;
    const tmsize_t block_size = is_tiled ? TIFFTileSize(tiff) : TIFFStripSize(tiff);
    const tmsize_t row_size = is_tiled ? TIFFTileRowSize(tiff) : TIFFScanlineSize(tiff);
    if (block_height == 0 || block_width == 0 || block_size <= 0 || block_size > kMaxBlockByteCount) {
      return make_decoding_error();
    }
    const bool is_planar = get_field<uint16_t>(TIFFTAG_PLANARCONFIG) == PLANARCONFIG_SEPARATE;
    const size_t sample_stride = is_planar ? 1 : get_field<uint16_t>(TIFFTAG_SAMPLESPERPIXEL);
    std::vector<uint8_t> block(block_size);
    for (uint32_t channel = 0; channel < image.channel_count; ++channel) {
      for (size_t top = 0; top < image.height; top += block_height) {
        for (size_t left = 0; left < image.width; left += block_width) {
          const size_t row_count = std::min(block_height, image.height - top);
          const tmsize_t size =
              is_tiled ? TIFFReadTile(tiff, block.data(), left, top, 0, channel)
                       : TIFFReadEncodedStrip(tiff, TIFFComputeStrip(tiff, top, channel), block.data(), -1);
          if (size < static_cast<tmsize_t>(row_count) * row_size || !error_message_.empty()) {
            return make_decoding_error();
          }
          for (size_t row = 0; row < row_count; ++row) {
            for (size_t column = 0; column < std::min(block_width, image.width - left); ++column) {
              image.samples[((top + row) * image.width + left + column) * image.channel_count + channel] = read_sample(
                  &block[row * row_size], column * sample_stride + (is_planar ? 0 : channel), image.bit_depth);
            }
          }
        }
      }
    }
    return {};
  }

  Result<Image> read_wide_samples(uint32_t height, uint32_t width, uint32_t bit_depth) {
    const auto interpretation = get_field<uint16_t>(TIFFTAG_PHOTOMETRIC);
    const uint32_t channel_count = interpretation == PHOTOMETRIC_RGB ? 3 : 1;
    if (interpretation > PHOTOMETRIC_RGB || get_field<uint16_t>(TIFFTAG_SAMPLESPERPIXEL) < channel_count) {
      return make_error(ErrorCode::kInvalidArgument, "the TIFF file has {} bits per sample, but is not gray or RGB",
                        bit_depth);
    }
    RawImage raw = {height, width, channel_count, bit_depth,
                    std::vector<uint16_t>(size_t{height} * width * channel_count)};
    TWINFER_RETURN_IF_ERROR(read_blocks(raw));
    // Like a PNG's sBIT, a MaxSampleValue such as 4095 gives the depth of unscaled samples.
    std::optional<uint32_t> significant_bits;
    if (const uint32_t value_count = get_field<uint16_t>(TIFFTAG_MAXSAMPLEVALUE) + 1U;
        std::has_single_bit(value_count) && value_count >= 256 && value_count < 1U << bit_depth) {
      significant_bits = std::countr_zero(value_count);
    }
    TWINFER_ASSIGN_OR_RETURN(Image image, reduce_to_8_bits(raw, significant_bits));
    if (interpretation == PHOTOMETRIC_MINISWHITE) {
      std::ranges::transform(image.samples, image.samples.begin(), [](uint8_t sample) { return 255 - sample; });
      std::ranges::transform(image.fractions, image.fractions.begin(),
                             [](uint8_t fraction) { return std::min(2 * kExactFraction - fraction, 255); });
    }
    return image;
  }

  std::string_view contents_;
  toff_t offset_ = 0;
  std::string error_message_;
  bool is_reading_pixels_ = false;
  std::unique_ptr<TIFF, void (*)(TIFF*)> tiff_{nullptr, TIFFClose};
};

}  // namespace

Result<Image> decode_tiff(std::string_view file_contents) { return TiffDecoder(file_contents).decode_image(); }

}  // namespace twinfer::imaging
