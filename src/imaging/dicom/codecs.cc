#include "imaging/dicom/codecs.h"

#include <charls/charls.h>
#include <dcmtk/dcmdata/dcrledec.h>
#include <endian.h>
#include <openjpeg.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <set>

#include "imaging/dicom/native_frame.h"

namespace twinfer::imaging {
namespace {

constexpr std::string_view kCodestreamStart = "\xff\x4f\xff\x51";  // JPEG 2000's SOC and SIZ markers.

Status check_frame(uint32_t height, uint32_t width, uint32_t channel_count, uint32_t bit_depth) {
  if ((channel_count != 1 && channel_count != 3) || bit_depth > 16) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the compressed frame has {} channels of {} bits, expected 1 or 3 of at most 16", channel_count,
                      bit_depth);
  }
  return check_image_size(height, width);
}

struct MemoryInput {
  std::string_view data;
  size_t offset = 0;
};

using OpenJpegStream = std::unique_ptr<opj_stream_t, void (*)(opj_stream_t*)>;

OpenJpegStream open_stream(MemoryInput& memory) {
  OpenJpegStream stream(opj_stream_default_create(OPJ_TRUE), opj_stream_destroy);
  opj_stream_set_user_data(stream.get(), &memory, nullptr);
  opj_stream_set_user_data_length(stream.get(), memory.data.size());
  opj_stream_set_read_function(stream.get(), [](void* output, OPJ_SIZE_T byte_count, void* context) {
    MemoryInput& input = *static_cast<MemoryInput*>(context);
    if (input.offset >= input.data.size()) {
      return static_cast<OPJ_SIZE_T>(-1);
    }
    const size_t copied_count = input.data.copy(static_cast<char*>(output), byte_count, input.offset);
    input.offset += copied_count;
    return copied_count;
  });
  opj_stream_set_skip_function(stream.get(), [](OPJ_OFF_T byte_count, void* context) {
    static_cast<MemoryInput*>(context)->offset += byte_count;
    return byte_count;
  });
  opj_stream_set_seek_function(stream.get(), [](OPJ_OFF_T offset, void* context) {
    static_cast<MemoryInput*>(context)->offset = offset;
    return OPJ_TRUE;
  });
  return stream;
}

void keep_first_message(const char* message, void* context) {
  if (std::string& first_message = *static_cast<std::string*>(context); first_message.empty()) {
    first_message = std::string(message, std::strcspn(message, "\n"));
  }
}

// ISO 15444-1 A.4.2: after the main header, each tile-part starts with SOT, its tile's index and its own length.
size_t count_present_tiles(std::string_view stream) {
  constexpr size_t kTilePartMarker = 0xff90;
  constexpr size_t kTilePartHeaderBytes = 12;
  const auto read_word = [&](size_t offset) -> size_t {
    return uint8_t(stream[offset]) << 8 | uint8_t(stream[offset + 1]);
  };
  std::set<size_t> tile_indices;
  for (size_t offset = stream.find(kCodestreamStart) + 2; offset + kTilePartHeaderBytes <= stream.size();) {
    if (read_word(offset) != kTilePartMarker) {
      offset += tile_indices.empty() ? 2 + read_word(offset + 2) : stream.size();
      continue;
    }
    tile_indices.insert(read_word(offset + 4));
    const size_t length = read_word(offset + 6) << 16 | read_word(offset + 8);
    offset += length == 0 ? stream.size() : length;
  }
  return tile_indices.size();
}

// Even in strict mode, OpenJPEG fills a tile that the codestream lacks with zeros.
Status check_tiles(opj_codec_t* codec, std::string_view stream) {
  opj_codestream_info_v2_t* information = opj_get_cstr_info(codec);
  TWINFER_CHECK(information != nullptr);
  const size_t tile_count = size_t{information->tw} * information->th;
  opj_destroy_cstr_info(&information);
  if (const size_t present_count = count_present_tiles(stream); present_count < tile_count) {
    return make_error(ErrorCode::kInvalidArgument, "cannot decode JPEG 2000: the codestream has only {} of {} tiles",
                      present_count, tile_count);
  }
  return {};
}

}  // namespace

Result<RawImage> decode_jpeg_ls(std::string_view stream, bool allows_pad_byte) {
  try {
    charls::jpegls_decoder decoder(stream, /*parse_header=*/true);
    const charls::frame_info frame = decoder.frame_info();
    TWINFER_RETURN_IF_ERROR(check_frame(frame.height, frame.width, frame.component_count, frame.bits_per_sample));
    RawImage image = {frame.height, frame.width, static_cast<uint32_t>(frame.component_count),
                      static_cast<uint32_t>(frame.bits_per_sample)};
    if (image.bit_depth > 8) {
      image.samples = decoder.decode<std::vector<uint16_t>>();
    } else {
      const auto bytes = decoder.decode<std::vector<uint8_t>>();
      image.samples.assign(bytes.begin(), bytes.end());
    }
    return decoder.interleave_mode() == charls::interleave_mode::none ? interleave_planes(std::move(image))
                                                                      : std::move(image);
  } catch (const charls::jpegls_error& error) {
    // Some encoders pad a frame to an even length before its end marker.
    const size_t marker_offset = stream.rfind("\xff\xd9");
    if (allows_pad_byte && marker_offset != stream.npos && stream.substr(0, marker_offset).ends_with('\0')) {
      return decode_jpeg_ls(std::string(stream).erase(marker_offset - 1, 1), false);
    }
    return make_error(ErrorCode::kInvalidArgument, "cannot decode JPEG-LS: {}", error.what());
  }
}

Result<RawImage> decode_jpeg_2000(std::string_view stream) {
  // The standard demands a bare codestream, but some writers wrap it in a JP2 file.
  const OPJ_CODEC_FORMAT format = stream.starts_with(kCodestreamStart) ? OPJ_CODEC_J2K : OPJ_CODEC_JP2;
  std::string message;
  const auto make_decoding_error = [&] {
    return make_error(ErrorCode::kInvalidArgument, "cannot decode JPEG 2000: {}",
                      message.empty() ? "the data is truncated or corrupt" : message);
  };
  const std::unique_ptr<opj_codec_t, void (*)(opj_codec_t*)> codec(opj_create_decompress(format), opj_destroy_codec);
  opj_set_error_handler(codec.get(), keep_first_message, &message);
  opj_dparameters_t parameters;
  opj_set_default_decoder_parameters(&parameters);
  MemoryInput input = {stream};
  const OpenJpegStream source = open_stream(input);
  opj_image_t* header = nullptr;
  const bool has_header = opj_setup_decoder(codec.get(), &parameters) && opj_decoder_set_strict_mode(codec.get(), 1) &&
                          opj_read_header(source.get(), codec.get(), &header);
  const std::unique_ptr<opj_image_t, void (*)(opj_image_t*)> frame(header, opj_image_destroy);
  if (!has_header) {
    return make_decoding_error();
  }
  TWINFER_RETURN_IF_ERROR(check_frame(frame->comps->h, frame->comps->w, frame->numcomps, frame->comps->prec));
  TWINFER_RETURN_IF_ERROR(check_tiles(codec.get(), stream));
  if (!opj_decode(codec.get(), source.get(), frame.get()) || !opj_end_decompress(codec.get(), source.get())) {
    return make_decoding_error();
  }
  RawImage image = {frame->comps->h, frame->comps->w, frame->numcomps, frame->comps->prec};
  for (const opj_image_comp_t& plane : std::span(frame->comps, frame->numcomps)) {
    if (plane.data == nullptr || plane.h != image.height || plane.w != image.width || plane.prec != image.bit_depth) {
      return make_decoding_error();
    }
    image.samples.insert(image.samples.end(), plane.data, plane.data + size_t{plane.h} * plane.w);
  }
  return interleave_planes(std::move(image));
}

// PS3.5 annex G: a header of segment offsets, then one run-length coded segment per byte of each channel, high
// byte first.
Result<RawImage> decode_rle(std::string_view stream, uint32_t height, uint32_t width, uint32_t channel_count,
                            uint32_t bit_depth) {
  const Error corrupt = make_error(ErrorCode::kInvalidArgument, "cannot decode RLE: the data is truncated or corrupt");
  std::array<uint32_t, 16> header{};
  const size_t sample_size = bit_depth / 8;
  const size_t segment_count = channel_count * sample_size;
  const size_t pixel_count = size_t{height} * width;
  if (stream.copy(reinterpret_cast<char*>(header.data()), sizeof(header)) != sizeof(header) ||
      le32toh(header[0]) != segment_count) {
    return corrupt;
  }
  RawImage image = {height, width, channel_count, std::min(bit_depth, 16U),
                    std::vector<uint16_t>(pixel_count * channel_count)};
  for (size_t segment = 1; segment <= segment_count; ++segment) {
    const size_t begin = le32toh(header[segment]);
    const size_t end = segment == segment_count ? stream.size() : le32toh(header[segment + 1]);
    if (begin < sizeof(header) || begin > end || end > stream.size()) {
      return corrupt;
    }
    // The decoder only reads its input. It reports the padding byte as an incomplete run, so its status is not used.
    // As in an uncompressed frame, a whole extra row or column means wrong dimensions.
    const size_t excessive_size = pixel_count + std::max<size_t>(std::min(width, height), 2);
    DcmRLEDecoder decoder(excessive_size);
    decoder.decompress(const_cast<char*>(stream.data()) + begin, end - begin);
    if (decoder.size() < pixel_count || decoder.size() == excessive_size) {
      return corrupt;
    }
    const auto* bytes = static_cast<const uint8_t*>(decoder.getOutputBuffer());
    const bool is_high_half = (segment - 1) % sample_size + 2 < sample_size;
    if (is_high_half &&
        std::any_of(bytes, bytes + pixel_count, [](uint8_t byte) { return byte != 0 && byte != UINT8_MAX; })) {
      return make_wide_value_error();
    }
    for (uint16_t& sample : std::span(image.samples).subspan((segment - 1) / sample_size * pixel_count, pixel_count)) {
      sample = sample << 8 | *bytes++;
    }
  }
  return interleave_planes(std::move(image));
}

}  // namespace twinfer::imaging
