#include <dcmtk/dcmdata/dcdatset.h>
#include <dcmtk/dcmdata/dcpixel.h>
#include <dcmtk/dcmdata/dcpixseq.h>
#include <dcmtk/dcmdata/dcpxitem.h>

#include <algorithm>

#include "imaging/decoders.h"
#include "imaging/dicom/codecs.h"
#include "imaging/dicom/grayscale.h"
#include "imaging/jpeg/jpeg_reader.h"

namespace twinfer::imaging {
namespace {

struct PixelDescription {
  Uint16 height = 0;
  Uint16 width = 0;
  Uint16 bits_allocated = 0;
  SampleFormat format;
};

Result<Uint16> read_integer(DcmItem& dataset, const DcmTagKey& tag, int minimum, int maximum) {
  Uint16 value = 0;
  if (dataset.findAndGetUint16(tag, value).bad()) {
    return make_attribute_error(tag, "is missing");
  }
  if (value < minimum || value > maximum) {
    return make_attribute_error(tag, fmt::format("is {}, expected {} to {}", value, minimum, maximum));
  }
  return value;
}

Status check_single_gray_frame(DcmItem& dataset) {
  if (!dataset.tagExists(DCM_Rows) && !dataset.tagExists(DCM_Columns)) {
    const bool is_report = get_string(dataset, DCM_Modality) == "SR";
    return make_error(ErrorCode::kInvalidArgument, "the DICOM file {}has no pixel data",
                      is_report ? "is a structured report and " : "");
  }
  if (Sint32 frame_count = 0; dataset.findAndGetSint32(DCM_NumberOfFrames, frame_count).good() && frame_count > 1) {
    return make_error(ErrorCode::kInvalidArgument, "the DICOM file is multi-frame, with {} frames; expected 1",
                      frame_count);
  }
  const std::string interpretation = get_string(dataset, DCM_PhotometricInterpretation);
  if (interpretation != "MONOCHROME1" && interpretation != "MONOCHROME2") {
    return make_attribute_error(DCM_PhotometricInterpretation,
                                interpretation.empty() ? "is missing" : "is not MONOCHROME1 or MONOCHROME2");
  }
  TWINFER_RETURN_IF_ERROR(read_integer(dataset, DCM_SamplesPerPixel, 1, 1));
  return {};
}

Result<PixelDescription> read_pixel_description(DcmItem& dataset) {
  TWINFER_RETURN_IF_ERROR(check_single_gray_frame(dataset));
  PixelDescription pixels;
  TWINFER_ASSIGN_OR_RETURN(pixels.height, read_integer(dataset, DCM_Rows, 0, UINT16_MAX));
  TWINFER_ASSIGN_OR_RETURN(pixels.width, read_integer(dataset, DCM_Columns, 0, UINT16_MAX));
  TWINFER_RETURN_IF_ERROR(check_image_size(pixels.height, pixels.width));
  TWINFER_ASSIGN_OR_RETURN(pixels.bits_allocated, read_integer(dataset, DCM_BitsAllocated, 0, UINT16_MAX));
  if (pixels.bits_allocated != 8 && pixels.bits_allocated != 16) {
    return make_attribute_error(DCM_BitsAllocated, fmt::format("is {}, expected 8 or 16", pixels.bits_allocated));
  }
  TWINFER_ASSIGN_OR_RETURN(const Uint16 bits_stored, read_integer(dataset, DCM_BitsStored, 1, pixels.bits_allocated));
  TWINFER_ASSIGN_OR_RETURN(const Uint16 high_bit,
                           read_integer(dataset, DCM_HighBit, bits_stored - 1, pixels.bits_allocated - 1));
  TWINFER_ASSIGN_OR_RETURN(const Uint16 representation, read_integer(dataset, DCM_PixelRepresentation, 0, 1));
  pixels.format = {high_bit + 1U - bits_stored, bits_stored, bits_stored, representation == 1};
  return pixels;
}

Result<RawImage> read_native_frame(DcmPixelData& element, const PixelDescription& pixels) {
  const size_t pixel_count = size_t{pixels.height} * pixels.width;
  const size_t expected_byte_count = pixel_count * pixels.bits_allocated / 8;
  // Some writers append a few bytes. A whole extra row means wrong dimensions or undeclared frames.
  if (element.getLength() < expected_byte_count ||
      element.getLength() > expected_byte_count + std::max<size_t>(expected_byte_count / pixels.height - 1, 1)) {
    return make_attribute_error(DCM_PixelData,
                                fmt::format("is {}: it has {} bytes, expected {}",
                                            element.getLength() < expected_byte_count ? "truncated" : "too long",
                                            element.getLength(), expected_byte_count));
  }
  RawImage image = {pixels.height, pixels.width, 1, pixels.bits_allocated};
  if (Uint8* bytes = nullptr; pixels.bits_allocated == 8 && element.getUint8Array(bytes).good() && bytes != nullptr) {
    image.samples.assign(bytes, bytes + pixel_count);
  } else if (Uint16* words = nullptr; pixels.bits_allocated == 16 && element.getUint16Array(words).good() && words) {
    image.samples.assign(words, words + pixel_count);
  } else {
    return make_attribute_error(DCM_PixelData, "cannot be read");
  }
  return image;
}

// The first item is the offset table. The others are the fragments of the only frame.
Result<std::string> join_fragments(DcmPixelData& element, E_TransferSyntax syntax) {
  DcmPixelSequence* sequence = nullptr;
  if (element.getEncapsulatedRepresentation(syntax, nullptr, sequence).bad() || sequence->card() < 2) {
    return make_attribute_error(DCM_PixelData, "has no compressed frame, which its transfer syntax demands");
  }
  std::string stream;
  for (DcmObject* item = sequence->nextInContainer(nullptr); (item = sequence->nextInContainer(item)) != nullptr;) {
    if (Uint8* bytes = nullptr; static_cast<DcmPixelItem*>(item)->getUint8Array(bytes).good() && bytes != nullptr) {
      stream.append(reinterpret_cast<const char*>(bytes), item->getLength());
    }
  }
  return stream;
}

enum class Codec { kUnsupported, kRle, kJpeg, kJpegLs, kJpeg2000 };

Codec get_codec(const DcmXfer& syntax) {
  switch (syntax.getXfer()) {
    case EXS_RLELossless:
      return Codec::kRle;
    case EXS_JPEGProcess1:
    case EXS_JPEGProcess2_4:
    case EXS_JPEGProcess6_8:
    case EXS_JPEGProcess10_12:
    case EXS_JPEGProcess14:
    case EXS_JPEGProcess14SV1:
      return Codec::kJpeg;
    case EXS_JPEGLSLossless:
    case EXS_JPEGLSLossy:
      return Codec::kJpegLs;
    case EXS_JPEG2000LosslessOnly:
    case EXS_JPEG2000:
    case EXS_JPEG2000MulticomponentLosslessOnly:
    case EXS_JPEG2000Multicomponent:
      return Codec::kJpeg2000;
    default:
      return Codec::kUnsupported;
  }
}

Result<RawImage> read_compressed_frame(DcmPixelData& element, const DcmXfer& syntax, const PixelDescription& pixels) {
  TWINFER_ASSIGN_OR_RETURN(const std::string stream, join_fragments(element, syntax.getXfer()));
  switch (get_codec(syntax)) {
    case Codec::kRle:
      return decode_rle(stream, pixels.height, pixels.width, pixels.bits_allocated);
    case Codec::kJpeg: {
      TWINFER_ASSIGN_OR_RETURN(JpegImage jpeg, read_jpeg(stream));
      return std::move(jpeg.image);
    }
    case Codec::kJpegLs:
      return decode_jpeg_ls(stream);
    case Codec::kJpeg2000:
      return decode_jpeg_2000(stream);
    default:
      return make_error(ErrorCode::kInvalidArgument, "DICOM transfer syntax {} is not supported", syntax.getXferID());
  }
}

}  // namespace

bool is_readable_transfer_syntax(const char* uid) {
  const DcmXfer syntax(uid);
  return *uid != '\0' && syntax.getXfer() != EXS_Unknown &&
         (syntax.isEncapsulated() ? get_codec(syntax) != Codec::kUnsupported : !syntax.isReferenced());
}

Result<Image> decode_dicom(std::string_view file_contents, Windowing windowing) {
  // The size is checked before the pixel data is read, which may inflate it.
  TWINFER_ASSIGN_OR_RETURN(const auto header, parse_dicom_file(file_contents, DCM_PixelData));
  TWINFER_ASSIGN_OR_RETURN(PixelDescription pixels, read_pixel_description(*header->getDataset()));
  TWINFER_ASSIGN_OR_RETURN(const auto file, parse_dicom_file(file_contents));
  DcmDataset& dataset = *file->getDataset();
  DcmElement* element = nullptr;
  if (dataset.findAndGetElement(DCM_PixelData, element).bad() || element->ident() != EVR_PixelData) {
    return make_error(ErrorCode::kInvalidArgument, "the DICOM file has no pixel data");
  }
  auto& pixel_data = static_cast<DcmPixelData&>(*element);
  const DcmXfer syntax(dataset.getOriginalXfer());
  TWINFER_ASSIGN_OR_RETURN(const RawImage image, syntax.isEncapsulated()
                                                     ? read_compressed_frame(pixel_data, syntax, pixels)
                                                     : read_native_frame(pixel_data, pixels));
  if (image.height != pixels.height || image.width != pixels.width || image.channel_count != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the compressed frame has {}x{} pixels and {} channels, but the DICOM attributes say {}x{} and 1",
                      image.width, image.height, image.channel_count, pixels.width, pixels.height);
  }
  if (syntax.isEncapsulated() && image.bit_depth < pixels.format.low_bit + pixels.format.bits_stored) {
    pixels.format.low_bit = 0;  // The codec holds only the stored bits.
    pixels.format.bit_count = std::min(pixels.format.bits_stored, image.bit_depth);
  } else if (syntax.isLossy() && pixels.format.low_bit == 0) {
    pixels.format.bit_count = image.bit_depth;
  }
  return render_grayscale(dataset, image, pixels.format, windowing);
}

}  // namespace twinfer::imaging
