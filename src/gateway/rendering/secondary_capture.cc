#include "gateway/rendering/secondary_capture.h"

#include "gateway/rendering/instance_header.h"
#include "gateway/rendering/result_picture.h"
#include "imaging/dicom/character_set.h"
#include "imaging/dicom/dataset.h"
#include "imaging/dicom/terms.h"

namespace twinfer::gateway {
namespace {

constexpr const char* kImageType = R"(DERIVED\SECONDARY\TWINFER_OVERLAY)";

// The picture's text about the result, for a program or a search.
std::string format_comments(const RequestRecord& record, const imaging::Preview& preview) {
  constexpr size_t kMaxLongTextBytes = 10240;
  std::string comments;
  for (const imaging::TextRow& row : describe_overlay(record, find_input_region(record, preview)).rows) {
    const std::string line = fmt::format("{}{}{}\r\n", row.text, row.value.empty() ? "" : ": ", row.value);
    comments += !row.text.empty() && comments.size() + line.size() <= kMaxLongTextBytes ? line : "";
  }
  return comments;
}

Status write_pixels(const imaging::Image& picture, DcmItem& dataset) {
  for (const auto& [tag, value] : {std::pair<DcmTagKey, uint32_t>(DCM_Rows, picture.height),
                                   {DCM_Columns, picture.width},
                                   {DCM_SamplesPerPixel, 3},
                                   {DCM_PlanarConfiguration, 0},
                                   {DCM_BitsAllocated, 8},
                                   {DCM_BitsStored, 8},
                                   {DCM_HighBit, 7},
                                   {DCM_PixelRepresentation, 0}}) {
    TWINFER_CHECK(dataset.putAndInsertUint16(tag, Uint16(value)).good());
  }
  TWINFER_RETURN_IF_ERROR(
      put_strings(dataset, {{DCM_PhotometricInterpretation, "RGB"}, {DCM_LossyImageCompression, "01"}}));
  TWINFER_CHECK(dataset.putAndInsertUint8Array(DCM_PixelData, picture.samples.data(), picture.samples.size()).good());
  return {};
}

}  // namespace

Result<std::unique_ptr<DcmDataset>> build_secondary_capture(const RequestRecord& record,
                                                            std::string_view delivery_context,
                                                            const imaging::Preview& preview) {
  TWINFER_ASSIGN_OR_RETURN(const ReportSubject subject, parse_subject(record, delivery_context));
  const imaging::DicomAttributes& source = subject.source;
  TWINFER_ASSIGN_OR_RETURN(const imaging::Image picture, render_result(record, preview));
  auto dataset = std::make_unique<DcmDataset>();
  TWINFER_RETURN_IF_ERROR(write_instance_header(record, source, *dataset));
  const char* title = record.state == RequestState::kSucceeded ? "Model overlay" : "Model failure";
  const ResultInstance overlay = derive_overlay_instance(subject.identity, subject.series_identity);
  const bool has_orientation = imaging::parse_patient_orientation(source.patient_orientation).has_value();
  TWINFER_RETURN_IF_ERROR(
      put_strings(*dataset, {{DCM_SOPClassUID, overlay.sop_class_uid},
                             {DCM_SOPInstanceUID, overlay.sop_instance_uid},
                             {DCM_SeriesInstanceUID, overlay.series_instance_uid},
                             {DCM_Modality, "OT"},
                             {DCM_SeriesNumber, "9000"},
                             {DCM_SeriesDescription, fmt::format("{}: {:.48}", title, record.version->manifest.name)},
                             {DCM_Laterality, ""},
                             {DCM_ImageType, kImageType},
                             {DCM_ConversionType, "WSD"},
                             {DCM_BurnedInAnnotation, "YES"},  // The scan itself may show identifiers.
                             {DCM_PatientOrientation, has_orientation ? source.patient_orientation : ""}}));
  DcmItem* reference = nullptr;
  TWINFER_CHECK(dataset->findOrCreateSequenceItem(DCM_SourceImageSequence, reference).good());
  TWINFER_RETURN_IF_ERROR(put_strings(*reference, {{DCM_ReferencedSOPClassUID, source.sop_class_uid},
                                                   {DCM_ReferencedSOPInstanceUID, source.sop_instance_uid}}));
  if (const std::string comments = format_comments(record, preview);
      imaging::is_ascii(comments) || imaging::convert_to_utf8(*dataset)) {
    TWINFER_RETURN_IF_ERROR(put_strings(*dataset, {{DCM_ImageComments, comments}}));
  }
  TWINFER_RETURN_IF_ERROR(write_pixels(picture, *dataset));
  return dataset;
}

bool is_overlay(const imaging::DicomAttributes& attributes) { return attributes.image_type == kImageType; }

}  // namespace twinfer::gateway
