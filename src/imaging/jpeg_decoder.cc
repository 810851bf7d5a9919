#include <array>
#include <csetjmp>
#include <cstdio>
#include <string>

#include "imaging/decoders.h"

// jpeglib.h needs <cstdio> before it, and jerror.h needs jpeglib.h.
// clang-format off
#include <jpeglib.h>
#include <jerror.h>
// clang-format on

namespace twinfer::imaging {
namespace {

// Each scan of a progressive JPEG is a pass over the whole image. Encoders write about 10.
constexpr int kMaxProgressiveScanCount = 100;

// JPEG files store CMYK inverted: 255 is no ink.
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

// libjpeg reports an error by longjmp, so no object with a destructor is live in a local variable during its calls.
class JpegDecoder {
 public:
  JpegDecoder() {
    state_.err = jpeg_std_error(&error_manager_);
    state_.client_data = this;
    error_manager_.error_exit = handle_error;
    error_manager_.emit_message = handle_message;
    progress_manager_.progress_monitor = limit_scan_count;
  }
  ~JpegDecoder() { jpeg_destroy_decompress(&state_); }

  Result<Image> decode_image(std::string_view file_contents) {
    if (setjmp(error_target_) != 0) {
      return make_error(ErrorCode::kInvalidArgument, "cannot decode JPEG: {}", error_message_);
    }
    jpeg_create_decompress(&state_);
    state_.progress = &progress_manager_;
    jpeg_mem_src(&state_, reinterpret_cast<const uint8_t*>(file_contents.data()), file_contents.size());
    jpeg_save_markers(&state_, JPEG_APP0 + 1, UINT16_MAX);
    jpeg_read_header(&state_, TRUE);
    TWINFER_RETURN_IF_ERROR(check_image_size(state_.image_height, state_.image_width));
    copy_exif_block();
    read_samples();
    if (state_.out_color_space == JCS_CMYK) {
      image_ = convert_cmyk_to_rgb(image_);
    } else if (state_.out_color_space != JCS_GRAYSCALE && state_.out_color_space != JCS_RGB) {
      return make_error(ErrorCode::kInvalidArgument, "JPEG has {} channels, expected 1, 3 or 4", image_.channel_count);
    }
    return apply_exif_orientation(std::move(image_), exif_block_);
  }

 private:
  static JpegDecoder& get_decoder(j_common_ptr state) { return *static_cast<JpegDecoder*>(state->client_data); }

  [[noreturn]] static void handle_error(j_common_ptr state) {
    std::array<char, JMSG_LENGTH_MAX> message{};
    state->err->format_message(state, message.data());
    get_decoder(state).error_message_ =
        state->err->msg_code == JWRN_JPEG_EOF ? "the file is truncated" : message.data();
    std::longjmp(get_decoder(state).error_target_, 1);
  }

  // After a warning (level -1) libjpeg makes up the missing pixels, so only warnings about metadata are tolerated.
  static void handle_message(j_common_ptr state, int level) {
    const int code = state->err->msg_code;
    const bool is_in_header = get_decoder(state).state_.input_scan_number == 0;
    const bool is_harmless =
        code == JWRN_JFIF_MAJOR || code == JWRN_NOT_SEQUENTIAL || (code == JWRN_EXTRANEOUS_DATA && is_in_header);
    if (level < 0 && !is_harmless) {
      handle_error(state);
    }
  }

  static void limit_scan_count(j_common_ptr state) {
    JpegDecoder& decoder = get_decoder(state);
    if (decoder.state_.input_scan_number > kMaxProgressiveScanCount) {
      decoder.error_message_ = fmt::format("the file has more than {} progressive scans", kMaxProgressiveScanCount);
      std::longjmp(decoder.error_target_, 1);
    }
  }

  void copy_exif_block() {
    constexpr std::string_view kPrefix("Exif\0\0", 6);
    for (jpeg_saved_marker_ptr marker = state_.marker_list; marker != nullptr; marker = marker->next) {
      const std::string_view data(reinterpret_cast<const char*>(marker->data), marker->data_length);
      if (data.starts_with(kPrefix)) {
        exif_block_ = data.substr(kPrefix.size());
        return;
      }
    }
  }

  void read_samples() {
    state_.dct_method = JDCT_ISLOW;  // Its SIMD and scalar implementations give the same samples.
    jpeg_start_decompress(&state_);
    image_ = allocate_image(state_.output_height, state_.output_width, state_.output_components);
    while (state_.output_scanline < state_.output_height) {
      JSAMPROW row = &image_.samples[state_.output_scanline * image_.get_row_size()];
      jpeg_read_scanlines(&state_, &row, 1);
    }
    jpeg_finish_decompress(&state_);
  }

  jpeg_decompress_struct state_{};
  jpeg_error_mgr error_manager_{};
  jpeg_progress_mgr progress_manager_{};
  std::jmp_buf error_target_{};
  std::string error_message_;
  std::string exif_block_;
  Image image_;
};

}  // namespace

Result<Image> decode_jpeg(std::string_view file_contents) { return JpegDecoder().decode_image(file_contents); }

}  // namespace twinfer::imaging
