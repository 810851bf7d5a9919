#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <png.h>

#include <algorithm>
#include <csetjmp>
#include <cstring>
#include <string>

#include "imaging/decoders.h"
#include "imaging/raw_image.h"

namespace twinfer::imaging {
namespace {

// libpng reports an error by longjmp, so no object with a destructor is live in a local variable during its calls.
class PngDecoder {
 public:
  explicit PngDecoder(std::string_view file_contents)
      : remaining_input_(file_contents),
        png_(png_create_read_struct(PNG_LIBPNG_VER_STRING, this, handle_error, [](png_structp, png_const_charp) {})),
        info_(png_create_info_struct(png_)) {
    TWINFER_CHECK(info_ != nullptr);
    png_set_read_fn(png_, this, read_input);
    png_set_user_limits(png_, PNG_UINT_31_MAX, PNG_UINT_31_MAX);  // check_image_size() gives the clearer message.
  }
  ~PngDecoder() { png_destroy_read_struct(&png_, &info_, nullptr); }

  Result<Image> decode_image() {
    if (setjmp(png_jmpbuf(png_)) != 0) {
      return make_error(ErrorCode::kInvalidArgument, "cannot decode PNG: {}", error_message_);
    }
    png_read_info(png_, info_);
    TWINFER_RETURN_IF_ERROR(check_image_size(png_get_image_height(png_, info_), png_get_image_width(png_, info_)));
    read_samples();
    if (png_get_bit_depth(png_, info_) == 16) {
      TWINFER_ASSIGN_OR_RETURN(image_, reduce_to_8_bits(join_16_bit_samples(), get_significant_bits()));
    }
    return apply_exif_orientation(std::move(image_), read_exif_block());
  }

 private:
  [[noreturn]] static void handle_error(png_structp png, png_const_charp message) {
    static_cast<PngDecoder*>(png_get_error_ptr(png))->error_message_ = message;
    png_longjmp(png, 1);
  }

  static void read_input(png_structp png, png_bytep output, size_t byte_count) {
    std::string_view& input = static_cast<PngDecoder*>(png_get_io_ptr(png))->remaining_input_;
    if (byte_count > input.size()) {
      png_error(png, "the file is truncated");
    }
    std::memcpy(output, input.data(), byte_count);
    input.remove_prefix(byte_count);
  }

  void read_samples() {
    png_set_expand(png_);
    png_set_strip_alpha(png_);
    const int pass_count = png_set_interlace_handling(png_);
    png_read_update_info(png_, info_);
    image_.height = png_get_image_height(png_, info_);
    image_.width = png_get_image_width(png_, info_);
    image_.channel_count = png_get_channels(png_, info_);
    const size_t row_byte_count = png_get_rowbytes(png_, info_);
    image_.samples.resize(image_.height * row_byte_count);
    for (int pass = 0; pass < pass_count; ++pass) {
      for (size_t row = 0; row < image_.height; ++row) {
        png_read_row(png_, &image_.samples[row * row_byte_count], nullptr);
      }
    }
    png_read_end(png_, info_);
  }

  // From the eXIf chunk, or else from ImageMagick's text chunk: three lines of header, then hexadecimal digits.
  std::string read_exif_block() const {
    png_uint_32 exif_size = 0;
    if (png_bytep exif_data = nullptr; png_get_eXIf_1(png_, info_, &exif_size, &exif_data) != 0) {
      return {reinterpret_cast<const char*>(exif_data), exif_size};
    }
    png_textp chunks = nullptr;
    const int chunk_count = png_get_text(png_, info_, &chunks, nullptr);
    for (const png_text& chunk : std::span(chunks, chunk_count)) {
      if (chunk.key == std::string_view("Raw profile type exif")) {
        std::vector<std::string> parts = absl::StrSplit(chunk.text, absl::MaxSplits('\n', 3));
        std::erase_if(parts.back(), [](char digit) { return !absl::ascii_isxdigit(digit); });
        const std::string block = absl::HexStringToBytes(parts.back());
        constexpr std::string_view kPrefix("Exif\0\0", 6);
        return block.substr(block.starts_with(kPrefix) ? kPrefix.size() : 0);
      }
    }
    return "";
  }

  RawImage join_16_bit_samples() const {
    RawImage raw = {image_.height, image_.width, image_.channel_count, 16,
                    std::vector<uint16_t>(image_.samples.size() / 2)};
    for (size_t index = 0; index < raw.samples.size(); ++index) {
      raw.samples[index] = image_.samples[2 * index] << 8 | image_.samples[2 * index + 1];
    }
    return raw;
  }

  // libpng drops an sBIT chunk with a value outside 1 to 16, and copies a gray image's value to the colours.
  std::optional<uint32_t> get_significant_bits() const {
    png_color_8p bits = nullptr;
    if (png_get_sBIT(png_, info_, &bits) == 0) {
      return std::nullopt;
    }
    return std::max({bits->red, bits->green, bits->blue});
  }

  std::string_view remaining_input_;
  std::string error_message_;
  Image image_;
  png_structp png_;
  png_infop info_;
};

}  // namespace

Result<Image> decode_png(std::string_view file_contents) { return PngDecoder(file_contents).decode_image(); }

}  // namespace twinfer::imaging
