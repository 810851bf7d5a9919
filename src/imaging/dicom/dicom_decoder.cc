#include <dcmtk/dcmdata/dcdatset.h>
#include <dcmtk/dcmdata/dcpixel.h>
#include <dcmtk/dcmdata/dcpixseq.h>
#include <dcmtk/dcmdata/dcpxitem.h>

#include <algorithm>
#include <map>

#include "imaging/decoders.h"
#include "imaging/dicom/attribute_fields.h"
#include "imaging/dicom/codecs.h"
#include "imaging/dicom/colour.h"
#include "imaging/dicom/native_frame.h"
#include "imaging/dicom/orientation.h"
#include "imaging/jpeg/jpeg_reader.h"

namespace twinfer::imaging {
namespace {

enum class ColourModel { kGray, kPalette, kRgb, kYbr };

// The codecs return the two JPEG 2000 interpretations as RGB.
const std::map<std::string, ColourModel> kColourModels = {
    {"MONOCHROME1", ColourModel::kGray}, {"MONOCHROME2", ColourModel::kGray}, {"PALETTE COLOR", ColourModel::kPalette},
    {"RGB", ColourModel::kRgb},          {"YBR_RCT", ColourModel::kRgb},      {"YBR_ICT", ColourModel::kRgb},
    {"YBR_FULL", ColourModel::kYbr},     {"YBR_FULL_422", ColourModel::kYbr}};

struct PixelDescription : FrameLayout {
  ColourModel colour_model = ColourModel::kGray;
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

Status check_single_frame(DcmItem& dataset) {
  if (!dataset.tagExists(DCM_Rows) && !dataset.tagExists(DCM_Columns)) {
    const bool is_report = get_string(dataset, DCM_Modality) == "SR";
    return make_error(ErrorCode::kInvalidArgument, "the DICOM file {}has no pixel data",
                      is_report ? "is a structured report and " : "");
  }
  if (Sint32 frame_count = 0; dataset.findAndGetSint32(DCM_NumberOfFrames, frame_count).good() && frame_count > 1) {
    return make_error(ErrorCode::kInvalidArgument, "the DICOM file is multi-frame, with {} frames; expected 1",
                      frame_count);
  }
  return {};
}

Result<PixelDescription> read_pixel_description(DcmItem& dataset) {
  TWINFER_RETURN_IF_ERROR(check_single_frame(dataset));
  PixelDescription pixels;
  const std::string interpretation = get_string(dataset, DCM_PhotometricInterpretation);
  if (!kColourModels.contains(interpretation)) {
    return make_attribute_error(
        DCM_PhotometricInterpretation,
        interpretation.empty() ? "is missing" : "is not monochrome, palette, RGB or full-range YBR");
  }
  pixels.colour_model = kColourModels.at(interpretation);
  const int channel_count = pixels.colour_model >= ColourModel::kRgb ? 3 : 1;
  TWINFER_ASSIGN_OR_RETURN(pixels.channel_count,
                           read_integer(dataset, DCM_SamplesPerPixel, channel_count, channel_count));
  pixels.is_planar = channel_count == 3 && get_string(dataset, DCM_PlanarConfiguration) == "1";
  pixels.is_subsampled = interpretation == "YBR_FULL_422";
  TWINFER_ASSIGN_OR_RETURN(pixels.height, read_integer(dataset, DCM_Rows, 0, UINT16_MAX));
  TWINFER_ASSIGN_OR_RETURN(pixels.width, read_integer(dataset, DCM_Columns, 0, UINT16_MAX));
  TWINFER_RETURN_IF_ERROR(check_image_size(pixels.height, pixels.width));
  TWINFER_ASSIGN_OR_RETURN(pixels.bits_allocated, read_integer(dataset, DCM_BitsAllocated, 0, UINT16_MAX));
  if (pixels.bits_allocated != 8 && pixels.bits_allocated != 16 && pixels.bits_allocated != 32) {
    return make_attribute_error(DCM_BitsAllocated, fmt::format("is {}, expected 8, 16 or 32", pixels.bits_allocated));
  }
  const int max_bit_count = std::min<int>(pixels.bits_allocated, 16);
  TWINFER_ASSIGN_OR_RETURN(const Uint16 bits_stored, read_integer(dataset, DCM_BitsStored, 1, max_bit_count));
  // The standard now fixes HighBit, so a missing or impossible one has that value.
  const Result<Uint16> declared_high_bit =
      read_integer(dataset, DCM_HighBit, bits_stored - 1, pixels.bits_allocated - 1);
  const uint32_t high_bit = declared_high_bit.is_ok() ? *declared_high_bit : bits_stored - 1;
  if (high_bit >= 16) {
    return make_attribute_error(DCM_HighBit, fmt::format("is {}, expected at most 15", high_bit));
  }
  TWINFER_ASSIGN_OR_RETURN(const Uint16 representation, read_integer(dataset, DCM_PixelRepresentation, 0, 1));
  pixels.format = {high_bit + 1U - bits_stored, bits_stored, bits_stored, representation == 1};
  return pixels;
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
      const std::string_view fragment(reinterpret_cast<const char*>(bytes), item->getLength());
      // Each frame starts with its codec's header.
      constexpr size_t kHeaderByteCount = 8;
      if (stream.size() >= kHeaderByteCount && fragment.starts_with(stream.substr(0, kHeaderByteCount))) {
        return make_attribute_error(DCM_PixelData, "has several compressed frames; expected 1");
      }
      stream.append(fragment);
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

// Updates the colour model if the codec converts it.
Result<RawImage> read_compressed_frame(DcmPixelData& element, const DcmXfer& syntax, PixelDescription& pixels) {
  TWINFER_ASSIGN_OR_RETURN(const std::string stream, join_fragments(element, syntax.getXfer()));
  switch (get_codec(syntax)) {
    case Codec::kRle:
      return decode_rle(stream, pixels.height, pixels.width, pixels.channel_count, pixels.bits_allocated);
    case Codec::kJpeg: {
      TWINFER_ASSIGN_OR_RETURN(
          JpegImage jpeg,
          read_jpeg(stream, pixels.colour_model == ColourModel::kYbr ? JpegColourSpace::kYbr : JpegColourSpace::kRgb));
      if (pixels.channel_count == 3) {
        pixels.colour_model = jpeg.is_ybr ? ColourModel::kYbr : ColourModel::kRgb;
      }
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

Result<Image> render_frame(DcmDataset& dataset, const RawView& image, const PixelDescription& pixels,
                           Windowing windowing, bool needs_fractions) {
  switch (pixels.colour_model) {
    case ColourModel::kGray:
      return render_grayscale(dataset, image, pixels.format, windowing, needs_fractions);
    case ColourModel::kPalette:
      return render_palette(dataset, image, pixels.format);
    default:
      return render_colour(image, pixels.format, pixels.colour_model == ColourModel::kYbr);
  }
}

}  // namespace

bool is_readable_transfer_syntax(const char* uid) {
  const DcmXfer syntax(uid);
  return *uid != '\0' && syntax.getXfer() != EXS_Unknown &&
         (syntax.isEncapsulated() ? get_codec(syntax) != Codec::kUnsupported : !syntax.isReferenced());
}

Result<Image> decode_dicom(std::string_view file_contents, Windowing windowing, bool needs_fractions) {
  // The size is checked before the pixel data is read, which may inflate it.
  TWINFER_ASSIGN_OR_RETURN(const auto header, parse_dicom_file(file_contents, DicomExtent::kHeader));
  TWINFER_ASSIGN_OR_RETURN(PixelDescription pixels, read_pixel_description(*header->getDataset()));
  TWINFER_ASSIGN_OR_RETURN(const auto file, parse_dicom_file(file_contents, DicomExtent::kWholeImageInPlace));
  DcmDataset& dataset = *file->getDataset();
  DcmElement* element = nullptr;
  if (dataset.findAndGetElement(DCM_PixelData, element).bad() || element->ident() != EVR_PixelData) {
    return make_error(ErrorCode::kInvalidArgument, "the DICOM file has no pixel data");
  }
  auto& pixel_data = static_cast<DcmPixelData&>(*element);
  const DcmXfer syntax(dataset.getOriginalXfer());
  RawImage buffer;
  if (syntax.isEncapsulated()) {
    TWINFER_ASSIGN_OR_RETURN(buffer, read_compressed_frame(pixel_data, syntax, pixels));
  }
  TWINFER_ASSIGN_OR_RETURN(const RawView image,
                           syntax.isEncapsulated()
                               ? buffer.get_view()
                               : read_native_frame(pixel_data, find_file_words(pixel_data, syntax), pixels, buffer));
  dataset.findAndDeleteElement(DCM_PixelData);  // The later buffers reuse its pages.
  if (image.height != pixels.height || image.width != pixels.width || image.channel_count != pixels.channel_count) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the compressed frame has {}x{} pixels and {} channels, but the DICOM attributes say {}x{} and {}", image.width,
        image.height, image.channel_count, pixels.width, pixels.height, pixels.channel_count);
  }
  if (syntax.isEncapsulated() && image.bit_depth < pixels.format.low_bit + pixels.format.bits_stored) {
    pixels.format.low_bit = 0;  // The codec holds only the stored bits.
    pixels.format.bit_count = std::min(pixels.format.bits_stored, image.bit_depth);
  } else if (syntax.isLossy() && pixels.format.low_bit == 0) {
    pixels.format.bit_count = image.bit_depth;
  }
  if (!syntax.isEncapsulated() || get_codec(syntax) == Codec::kRle) {
    TWINFER_RETURN_IF_ERROR(check_row_length(image, pixels));
  }
  TWINFER_RETURN_IF_ERROR(reconcile_sample_format(image, pixels.format));
  if (pixels.colour_model != ColourModel::kPalette) {
    TWINFER_RETURN_IF_ERROR(check_pixel_representation(image, pixels.format));
  }
  TWINFER_ASSIGN_OR_RETURN(Image rendered, render_frame(dataset, image, pixels, windowing, needs_fractions));
  return apply_patient_orientation(std::move(rendered), read_attribute_fields(dataset));
}

}  // namespace twinfer::imaging
