// The calls to libjpeg, for any of its builds. Include that build's jpeglib.h and jerror.h first.
#pragma once

#include <algorithm>
#include <array>
#include <csetjmp>

#include "imaging/jpeg/jpeg_reader.h"

namespace twinfer::imaging {
namespace {  // The builds have different types with equal names.

// libjpeg reports an error by longjmp, so no object with a destructor is live in a local variable during its calls.
class LibjpegReader {
 public:
  // The 16-bit build cannot convert the colours of a lossless stream with fewer bits.
  explicit LibjpegReader(bool converts_colors) : converts_colors_(converts_colors) {
    state_.err = jpeg_std_error(&error_manager_);
    state_.client_data = this;
    error_manager_.error_exit = handle_error;
    error_manager_.emit_message = handle_message;
    progress_manager_.progress_monitor = limit_scan_count;
    source_.init_source = source_.term_source = [](j_decompress_ptr) {};
    source_.fill_input_buffer = report_truncation;
    source_.skip_input_data = skip_input;
    source_.resync_to_restart = jpeg_resync_to_restart;
  }
  ~LibjpegReader() { jpeg_destroy_decompress(&state_); }

  Result<JpegImage> read_image(std::string_view stream, JpegColourSpace colour_space) {
    if (setjmp(error_target_) != 0) {
      return make_error(ErrorCode::kInvalidArgument, "cannot decode JPEG: {}", error_message_);
    }
    jpeg_create_decompress(&state_);
    source_.next_input_byte = reinterpret_cast<const JOCTET*>(stream.data());
    source_.bytes_in_buffer = stream.size();
    state_.src = &source_;
    state_.progress = &progress_manager_;
    jpeg_save_markers(&state_, JPEG_APP0 + 1, UINT16_MAX);
    jpeg_read_header(&state_, TRUE);
    TWINFER_RETURN_IF_ERROR(check_image_size(state_.image_height, state_.image_width));
    if (state_.out_color_space == JCS_UNKNOWN) {
      return make_error(ErrorCode::kInvalidArgument, "JPEG has {} channels, expected 1, 3 or 4", state_.num_components);
    }
    if (state_.num_components == 3 && !converts_colors_ && colour_space == JpegColourSpace::kUndeclared &&
        state_.saw_JFIF_marker && !has_rgb_identifiers()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the colour space is ambiguous: a lossless JPEG with a JFIF marker may hold RGB or YCbCr");
    }
    if (state_.num_components == 3 && colour_space != JpegColourSpace::kUndeclared) {
      apply_colour_space(colour_space);
    }
    copy_exif_block();
    read_samples();
    return std::move(result_);
  }

 private:
  // Each scan of a progressive JPEG is a pass over the whole image. Encoders write about 10.
  static constexpr int kMaxProgressiveScanCount = 100;

  static LibjpegReader& get_reader(void* client_data) { return *static_cast<LibjpegReader*>(client_data); }

  [[noreturn]] static void handle_error(j_common_ptr state) {
    std::array<char, JMSG_LENGTH_MAX> message{};
    state->err->format_message(state, message.data());
    get_reader(state->client_data).error_message_ = message.data();
    std::longjmp(get_reader(state->client_data).error_target_, 1);
  }

  // After a warning (level -1) libjpeg makes up the missing pixels, so only warnings about metadata are tolerated.
  static void handle_message(j_common_ptr state, int level) {
    const int code = state->err->msg_code;
    const bool is_in_header = get_reader(state->client_data).state_.input_scan_number == 0;
    const bool is_harmless =
        code == JWRN_JFIF_MAJOR || code == JWRN_NOT_SEQUENTIAL ||
        (code == JWRN_EXTRANEOUS_DATA && (is_in_header || get_reader(state->client_data).has_skipped_pad_byte()));
    if (level < 0 && !is_harmless) {
      handle_error(state);
    }
  }

  [[noreturn]] static boolean report_truncation(j_decompress_ptr state) {
    get_reader(state->client_data).error_message_ = "the file is truncated";
    std::longjmp(get_reader(state->client_data).error_target_, 1);
  }

  static void skip_input(j_decompress_ptr state, long byte_count) {
    const size_t skipped_count = std::clamp<long>(byte_count, 0, state->src->bytes_in_buffer);
    state->src->next_input_byte += skipped_count;
    state->src->bytes_in_buffer -= skipped_count;
  }

  static void limit_scan_count(j_common_ptr state) {
    LibjpegReader& reader = get_reader(state->client_data);
    if (reader.state_.input_scan_number > kMaxProgressiveScanCount) {
      reader.error_message_ = fmt::format("the file has more than {} progressive scans", kMaxProgressiveScanCount);
      std::longjmp(reader.error_target_, 1);
    }
  }

  // For JWRN_EXTRANEOUS_DATA. Some encoders pad a frame to an even length with a zero before its end marker.
  bool has_skipped_pad_byte() const {
    return error_manager_.msg_parm.i[0] == 1 && error_manager_.msg_parm.i[1] == JPEG_EOI &&
           source_.next_input_byte[-1] == 0;
  }

  bool has_rgb_identifiers() const { return state_.comp_info[0].component_id == 'R'; }

  // The declared colour space counts unless the stream names its own, or has subsampled chrominances.
  void apply_colour_space(JpegColourSpace colour_space) {
    const jpeg_component_info* components = state_.comp_info;
    const bool is_subsampled = components[0].h_samp_factor != components[1].h_samp_factor ||
                               components[0].v_samp_factor != components[1].v_samp_factor;
    const bool is_ybr = !has_rgb_identifiers() && (colour_space == JpegColourSpace::kYbr || is_subsampled);
    if (!converts_colors_) {
      result_.is_ybr = is_ybr;
    } else if (!state_.saw_JFIF_marker && !state_.saw_Adobe_marker) {
      state_.jpeg_color_space = is_ybr ? JCS_YCbCr : JCS_RGB;
    }
  }

  void copy_exif_block() {
    constexpr std::string_view kPrefix("Exif\0\0", 6);
    for (jpeg_saved_marker_ptr marker = state_.marker_list; marker != nullptr; marker = marker->next) {
      const std::string_view data(reinterpret_cast<const char*>(marker->data), marker->data_length);
      if (data.starts_with(kPrefix)) {
        result_.exif_block = data.substr(kPrefix.size());
        return;
      }
    }
  }

  void read_samples() {
    state_.dct_method = JDCT_ISLOW;  // Its SIMD and scalar implementations give the same samples.
    if (!converts_colors_) {
      state_.out_color_space = state_.jpeg_color_space;
    }
    jpeg_start_decompress(&state_);
    RawImage& image = result_.image;
    image.height = state_.output_height;
    image.width = state_.output_width;
    image.channel_count = state_.output_components;
    image.bit_depth = state_.data_precision;
    row_.resize(size_t{image.width} * image.channel_count);
    image.samples.reserve(row_.size() * image.height);
    while (state_.output_scanline < state_.output_height) {
      JSAMPROW row = row_.data();
      jpeg_read_scanlines(&state_, &row, 1);
      image.samples.insert(image.samples.end(), row_.begin(), row_.end());
    }
    jpeg_finish_decompress(&state_);
  }

  const bool converts_colors_;
  jpeg_decompress_struct state_{};
  jpeg_error_mgr error_manager_{};
  jpeg_progress_mgr progress_manager_{};
  jpeg_source_mgr source_{};
  std::jmp_buf error_target_{};
  std::string error_message_;
  std::vector<JSAMPLE> row_;
  JpegImage result_;
};

}  // namespace
}  // namespace twinfer::imaging
