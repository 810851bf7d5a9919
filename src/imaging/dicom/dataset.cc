#include "imaging/dicom/dataset.h"

#include <dcmtk/dcmdata/dcistrmb.h>
#include <dcmtk/dcmdata/dcmetinf.h>
#include <dcmtk/oflog/oflog.h>

#include <bit>
#include <optional>

#include "imaging/dicom_attributes.h"

namespace twinfer::imaging {
namespace {

constexpr size_t kPreambleByteCount = 128;
constexpr std::string_view kMagic = "DICM";
constexpr size_t kMaxUidByteCount = 64;

// Lets DCMTK load a value when it is first read.
class ValueLoader final : public DcmInputStreamFactory {
 public:
  explicit ValueLoader(std::string_view contents) : contents_(contents) {}

  // From the value's start to the file's end.
  std::string_view get_contents() const { return contents_; }

  DcmInputStream* create() const override {
    auto stream = std::make_unique<DcmInputBufferStream>();
    stream->setBuffer(contents_.data(), offile_off_t(contents_.size()));
    stream->setEos();
    return stream.release();
  }
  DcmInputStreamFactory* clone() const override { return new ValueLoader(contents_); }
  // DCMTK has no type for another class, and casts only for the first one.
  DcmInputStreamFactoryType ident() const override { return DFT_DcmInputTempFileStreamFactory; }

 private:
  const std::string_view contents_;
};

class FileContentsStream final : public DcmInputBufferStream {
 public:
  FileContentsStream(std::string_view contents, bool defers_values)
      : contents_(contents), defers_values_(defers_values) {
    DcmInputBufferStream::setBuffer(contents.data(), offile_off_t(contents.size()));
    DcmInputBufferStream::setEos();
  }

  // The offsets of a deflated data set are not the file's.
  OFCondition installCompressionFilter(E_StreamCompression filter) override {
    defers_values_ = false;
    return DcmInputBufferStream::installCompressionFilter(filter);
  }
  DcmInputStreamFactory* newFactory() const override {
    return defers_values_ ? new ValueLoader(contents_.substr(size_t(tell()))) : nullptr;
  }

 private:
  const std::string_view contents_;
  bool defers_values_;
};

// Absent if DCMTK has loaded it. Shorter than the element's length in a truncated file.
std::optional<std::string_view> find_deferred_value(const DcmElement& element) {
  const auto* loader = static_cast<const ValueLoader*>(element.getInputStream());
  return loader != nullptr ? std::optional(loader->get_contents().substr(0, element.getLengthField())) : std::nullopt;
}

// DCMTK marks a deferred value as ready even if the file ends within it.
bool is_complete(const DcmElement& element) {
  const std::optional<std::string_view> value = find_deferred_value(element);
  return element.transferState() == ERW_ready && (!value || value->size() == element.getLengthField());
}

bool has_preamble(std::string_view contents) {
  return contents.size() > kPreambleByteCount && contents.substr(kPreambleByteCount).starts_with(kMagic);
}

// DCMTK would guess the encoding, and a wrong guess gives wrong pixels.
Status check_transfer_syntax(DcmMetaInfo& meta_information) {
  // This also runs after a failed parse, when the element has its declared length but not its bytes.
  if (DcmElement* element = nullptr; meta_information.findAndGetElement(DCM_TransferSyntaxUID, element).good() &&
                                     element->getLengthField() > kMaxUidByteCount) {
    return make_attribute_error(DCM_TransferSyntaxUID,
                                fmt::format("is longer than {} bytes, so the file is corrupt", kMaxUidByteCount));
  }
  const std::string uid = get_string(meta_information, DCM_TransferSyntaxUID);
  if (meta_information.card() == 0 || (!uid.empty() && DcmXfer(uid.c_str()).getXfer() != EXS_Unknown)) {
    return {};
  }
  if (uid.starts_with("1.2.840.10008.1.2.") && uid.find_first_not_of("0123456789.") == uid.npos) {
    return make_error(ErrorCode::kInvalidArgument, "DICOM transfer syntax {} is not supported", uid);
  }
  return make_attribute_error(DCM_TransferSyntaxUID, "is missing or private");
}

}  // namespace

bool is_dicom(std::string_view file_contents) {
  using namespace std::string_view_literals;
  // Without a preamble, the first element is in group 0002 or 0008.
  return has_preamble(file_contents) || file_contents.starts_with(kMagic) || file_contents.starts_with("\x02\x00"sv) ||
         file_contents.starts_with("\x08\x00"sv) || file_contents.starts_with("\x00\x08"sv);
}

Status initialize_dcmtk() {
  static const bool kHasDictionary = [] {
    OFLog::configure(OFLogger::OFF_LOG_LEVEL);  // Its messages quote attribute values.
    // Otherwise an attribute with the VR UN reads as hexadecimal text, and such a sequence as absent.
    dcmEnableUnknownVRConversion.set(OFTrue);
    return DcmTag(DCM_PatientID).getEVR() == EVR_LO;
  }();
  if (!kHasDictionary) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot load DCMTK's data dictionary: unset DCMDICTPATH, or set it to the path of dicom.dic");
  }
  return {};
}

Result<std::unique_ptr<DcmFileFormat>> parse_dicom_file(std::string_view file_contents, DicomExtent extent) {
  TWINFER_RETURN_IF_ERROR(initialize_dcmtk());
  if (!is_dicom(file_contents)) {
    return make_error(ErrorCode::kInvalidArgument, "the file is not DICOM");
  }
  if (!has_preamble(file_contents) && file_contents.starts_with(kMagic)) {
    file_contents.remove_prefix(kMagic.size());
  }
  // Some writers declare explicit VR for an implicit data set, or the reverse.
  dcmAutoDetectDatasetXfer.set(OFTrue);
  const bool is_in_place = extent == DicomExtent::kWholeImageInPlace;
  const DcmTagKey stop_tag = is_in_place || extent == DicomExtent::kWholeImage ? DCM_UndefinedTagKey : DCM_PixelData;
  FileContentsStream stream(file_contents, is_in_place);
  auto file = std::make_unique<DcmFileFormat>();
  file->transferInit();
  const OFCondition condition = file->readUntilTag(stream, EXS_Unknown, EGL_noChange, DCM_MaxReadLength, stop_tag);
  // Some writers append bytes to the file. DCMTK's dcmStopParsingAfterElement crashes on some corrupt files.
  DcmElement* pixel_data = nullptr;
  const bool has_whole_image =
      file->getDataset()->findAndGetElement(DCM_PixelData, pixel_data).good() && is_complete(*pixel_data);
  file->transferEnd();
  TWINFER_RETURN_IF_ERROR(check_transfer_syntax(*file->getMetaInfo()));
  if (has_whole_image) {
    return file;
  }
  // A prefix that ends between two elements parses without an error.
  const bool is_header_incomplete = extent == DicomExtent::kHeaderOfPrefix && stream.eos();
  if (is_header_incomplete || condition == EC_StreamNotifyClient || condition == EC_EndOfStream ||
      condition == EC_InvalidStream || condition == EC_SequDelimitationItemMissing) {
    return make_error(ErrorCode::kInvalidArgument, "cannot parse DICOM: the file is truncated or corrupt");
  }
  if (condition.bad()) {
    return make_error(ErrorCode::kInvalidArgument, "cannot parse DICOM: {}", condition.text());
  }
  return file;
}

std::span<const uint16_t> find_file_words(const DcmElement& element, const DcmXfer& syntax) {
  const std::string_view value = find_deferred_value(element).value_or(std::string_view());
  const bool is_usable = syntax.getPixelDataByteOrder() == gLocalByteOrder && value.size() % sizeof(uint16_t) == 0 &&
                         std::bit_cast<uintptr_t>(value.data()) % alignof(uint16_t) == 0;
  return {is_usable ? reinterpret_cast<const uint16_t*>(value.data()) : nullptr,
          is_usable ? value.size() / sizeof(uint16_t) : 0};
}

std::string get_string(DcmItem& item, const DcmTagKey& tag) {
  OFString value;
  item.findAndGetOFStringArray(tag, value);
  value.erase(value.find_last_not_of(std::string_view(" \0", 2)) + 1);
  return value;
}

Error make_attribute_error(const DcmTagKey& tag, std::string_view problem) {
  return make_error(ErrorCode::kInvalidArgument, "DICOM attribute {} {} {}", DcmTag(tag).getTagName(), tag.toString(),
                    problem);
}

}  // namespace twinfer::imaging
