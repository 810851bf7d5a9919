#include "gateway/rendering/report.h"

#include <absl/strings/str_split.h>
#include <dcmtk/dcmdata/dcuid.h>
#include <dcmtk/dcmsr/codes/dcm.h>
#include <dcmtk/dcmsr/dsrdoctr.h>
#include <dcmtk/dcmsr/dsrsoprf.h>
#include <fmt/ranges.h>

#include "gateway/rendering/result_picture.h"
#include "imaging/dicom/character_set.h"
#include "imaging/dicom/dataset.h"
#include "model/contract.h"
#include "model/masks.h"

namespace twinfer::gateway {
namespace {

using imaging::DicomAttributes;
using enum DSRTypes::E_RelationshipType;
using Relationship = DSRTypes::E_RelationshipType;

constexpr const char* kPrivateCodingScheme = "99TWINFER";

// Declares UTF-8 in each content item whose text needs it. Readers that follow only the top-level declaration show such
// a text wrongly, so this is for a source whose own character set is invalid.
void declare_utf8_in_items(DcmItem& parent) {
  DcmItem* item = nullptr;
  for (int index = 0; parent.findAndGetSequenceItem(DCM_ContentSequence, item, index).good(); ++index) {
    if (!imaging::is_ascii(imaging::get_string(*item, DCM_TextValue))) {
      item->putAndInsertString(DCM_SpecificCharacterSet, "ISO_IR 192");
    }
    declare_utf8_in_items(*item);
  }
}

// Appends content items, and keeps the first error.
class ContentWriter {
 public:
  ContentWriter() {
    tree_.addContentItem(DSRTypes::RT_isRoot, DSRTypes::VT_Container);
    check_condition(tree_.getCurrentContentItem().setConceptName(CODE_DCM_ImagingMeasurementReport));
    identify_template("1500");
  }

  // Later items go into the container, until close_container().
  void open_container(const DSRCodedEntryValue& name) { add_item(DSRTypes::VT_Container, name); }
  void close_container() { tree_.goUp(); }

  void identify_template(const char* identifier) {
    check_condition(tree_.getCurrentContentItem().setTemplateIdentification(identifier, "DCMR"));
  }

  void add_text(const DSRCodedEntryValue& name, const std::string& text, Relationship relationship = RT_contains) {
    needs_utf8_ |= !imaging::is_ascii(text);
    check_condition(add_item(DSRTypes::VT_Text, name, relationship).setStringValue(text, /*check=*/OFFalse));
    tree_.goUp();
  }

  void add_context_uid(const DSRCodedEntryValue& name, const std::string& uid) {
    check_condition(add_item(DSRTypes::VT_UIDRef, name, RT_hasObsContext).setStringValue(uid));
    tree_.goUp();
  }

  void add_code(const DSRCodedEntryValue& name, const DSRCodedEntryValue& value,
                Relationship relationship = RT_contains) {
    check_condition(add_item(DSRTypes::VT_Code, name, relationship).setCodeValue(value));
    tree_.goUp();
  }

  void add_image(const DSRCodedEntryValue& name, const DicomAttributes& source) {
    check_condition(add_item(DSRTypes::VT_Image, name)
                        .setImageReference({source.sop_class_uid, source.sop_instance_uid, OFFalse}, OFFalse));
    tree_.goUp();
  }

  void add_number(const DSRCodedEntryValue& name, double number) {
    // A decimal string has at most 16 characters, so the exact value is added as a double.
    DSRNumericMeasurementValue value(fmt::format("{:.6g}", number), DSRCodedEntryValue("1", "UCUM", "no units"));
    check_condition(value.setFloatingPointRepresentation(number));
    check_condition(add_item(DSRTypes::VT_Num, name).setNumericValue(value));
    tree_.goUp();
  }

  // The patient's name keeps the source's bytes, which every PACS can match, unless a text needs UTF-8.
  OFCondition write_content(DcmDataset& dataset) {
    const bool lacks_utf8 = needs_utf8_ && !imaging::convert_to_utf8(dataset);
    check_condition(tree_.write(dataset));
    if (lacks_utf8) {
      declare_utf8_in_items(dataset);
    }
    return condition_;
  }

 private:
  void check_condition(const OFCondition& condition) { condition_ = condition_.good() ? condition : condition_; }

  // Moves to the new child of the current item.
  DSRContentItem& add_item(DSRTypes::E_ValueType type, const DSRCodedEntryValue& name,
                           Relationship relationship = RT_contains) {
    check_condition(tree_.addChildContentItem(relationship, type, name));
    return tree_.getCurrentContentItem();
  }

  bool needs_utf8_ = false;
  DSRDocumentTree tree_{DSRTypes::DT_EnhancedSR};
  OFCondition condition_;
};

// TID 1204, TID 1001 and the procedure.
void write_context(const model::ModelVersion& version, ContentWriter& writer) {
  writer.add_code(CODE_DCM_LanguageOfContentItemAndDescendants, {"en", "RFC5646", "English"}, RT_hasConceptMod);
  writer.add_code(CODE_DCM_ObserverType, CODE_DCM_Device, RT_hasObsContext);
  writer.add_context_uid(CODE_DCM_DeviceObserverUID, derive_uid("device", version.id.to_hex()));
  writer.add_text(CODE_DCM_DeviceObserverName, version.manifest.name, RT_hasObsContext);
  if (!version.manifest.vendor.empty()) {
    writer.add_text(CODE_DCM_DeviceObserverManufacturer, version.manifest.vendor, RT_hasObsContext);
  }
  writer.add_code(CODE_DCM_ProcedureReported, {"363679005", "SCT", "Imaging procedure"}, RT_hasConceptMod);
}

// `index` distinguishes the groups of one report.
void open_measurement_group(const std::string& label, size_t index, const ReportSubject& subject,
                            ContentWriter& writer) {
  writer.open_container(CODE_DCM_MeasurementGroup);
  writer.identify_template("1501");
  writer.add_text(CODE_DCM_TrackingIdentifier, label, RT_hasObsContext);
  writer.add_context_uid(CODE_DCM_TrackingUniqueIdentifier,
                         derive_uid(fmt::format("label {}", index), subject.identity));
  writer.add_text(CODE_DCM_Finding, label);
}

void close_measurement_group(const ReportSubject& subject, ContentWriter& writer) {
  writer.add_image({"260753009", "SCT", "Source"}, subject.source);
  writer.close_container();
}

// One TID 1501 group per label, with the most important first, and one per mask. Returns the impression, which needs
// thresholds.
std::string write_measurements(const RequestRecord& record, const ReportSubject& subject, ContentWriter& writer) {
  const model::Manifest& manifest = record.version->manifest;
  const model::Prediction prediction = model::compute_prediction(manifest, record.logits_fixed_point);
  const std::vector<size_t> ranking = model::rank_labels(manifest, prediction);
  std::vector<std::string> positive_labels;
  writer.open_container(CODE_DCM_ImagingMeasurements);
  for (const size_t index : ranking) {
    const std::string& label = manifest.labels[index];
    open_measurement_group(label, index, subject, writer);
    writer.add_number({"score", kPrivateCodingScheme, "Score"}, prediction.scores[index]);
    if (const std::optional<bool> is_positive = prediction.findings[index]) {
      writer.add_number({"threshold", kPrivateCodingScheme, "Threshold"}, manifest.thresholds[index].value_or(0));
      writer.add_code({"result", kPrivateCodingScheme, "Result"},
                      *is_positive ? DSRCodedEntryValue("10828004", "SCT", "Positive")
                                   : DSRCodedEntryValue("260385009", "SCT", "Negative"));
      positive_labels.insert(positive_labels.end(), *is_positive ? 1 : 0, label);
    }
    close_measurement_group(subject, writer);
  }
  for (size_t index = manifest.labels.size(); const model::HeatMap& mask : prediction.masks) {
    open_measurement_group(mask.label, index++, subject, writer);
    writer.add_number({"mask-area", kPrivateCodingScheme, "Mask Area Fraction"}, model::compute_mask_area(mask));
    close_measurement_group(subject, writer);
  }
  writer.close_container();
  if (!positive_labels.empty()) {
    return fmt::format("Positive findings: {}", fmt::join(positive_labels, ", "));
  }
  return model::has_thresholds(manifest) ? "No score reaches its threshold" : "";
}

OFCondition write_content(const RequestRecord& record, const ReportSubject& subject, DcmDataset& dataset) {
  const model::Manifest& manifest = record.version->manifest;
  const std::string failure = describe_missing_scores(record);
  ContentWriter writer;
  write_context(*record.version, writer);
  // These items extend TID 1500.
  writer.add_code(CODE_DCM_SummaryOfAnalyses, failure.empty() ? CODE_DCM_Succeeded : CODE_DCM_Failed);
  writer.add_text(CODE_DCM_AlgorithmName, manifest.name);
  writer.add_text(CODE_DCM_AlgorithmVersion, record.version->id.to_hex());
  writer.add_text({"request", kPrivateCodingScheme, "Request ID"}, record.id.to_hex());
  writer.add_image(CODE_DCM_SourceOfMeasurement, subject.source);
  if (!manifest.intended_use.empty()) {
    writer.add_text({"intended-use", kPrivateCodingScheme, "Intended Use"}, manifest.intended_use);
  }
  if (!failure.empty()) {
    writer.add_text(CODE_DCM_Comment, failure);
  } else if (model::has_placeholder_labels(manifest)) {  // Release 0.1.0 accepted such scans.
    writer.add_text(CODE_DCM_Comment,
                    fmt::format("The findings are named by their index: {}", model::kPlaceholderLabelsMessage));
  }
  if (record.is_range_unchecked) {
    writer.add_text(CODE_DCM_Comment, std::string(kUncheckedRangeNotice));
  }
  if (const std::string impression = failure.empty() ? write_measurements(record, subject, writer) : "No result";
      !impression.empty()) {
    writer.open_container({"C0034375", "UMLS", "Qualitative Evaluations"});
    writer.add_text({"impression", kPrivateCodingScheme, "Impression"}, impression);
    writer.close_container();
  }
  return writer.write_content(dataset);
}

OFCondition write_references(const DcmTagKey& sequence, const std::string& sop_class_uid,
                             const std::vector<std::string>& references, DcmItem& dataset) {
  DSRSOPInstanceReferenceList list(sequence);
  for (const std::string& reference : references) {
    // Release 0.2.0 stored the reference of a report that it then could not build: see check_uids().
    if (const std::vector<std::string> uids = absl::StrSplit(reference, '\\');
        uids.size() == 3 && !reference.starts_with('=')) {
      if (const OFCondition condition = list.addItem(uids[0], uids[1], sop_class_uid, uids[2], /*check=*/OFFalse);
          condition.bad()) {
        return condition;
      }
    }
  }
  return list.write(dataset);
}

std::string format_reference(const std::string& study_uid, const std::string& series_uid,
                             const std::string& instance_uid) {
  return fmt::format("{}\\{}\\{}", study_uid, series_uid, instance_uid);
}

}  // namespace

std::string get_report_reference(const RequestRecord& record, std::string_view delivery_context) {
  const Result<ReportSubject> subject = parse_subject(record, delivery_context);
  if (!subject.is_ok()) {
    return "";
  }
  const ResultInstance report = derive_report_instance(subject->identity);
  return format_reference(subject->source.study_instance_uid, report.series_instance_uid, report.sop_instance_uid);
}

Result<std::unique_ptr<DcmDataset>> build_report(const RequestRecord& record, std::string_view delivery_context,
                                                 const std::vector<std::string>& predecessor_references) {
  TWINFER_ASSIGN_OR_RETURN(const ReportSubject subject, parse_subject(record, delivery_context));
  const DicomAttributes& source = subject.source;
  auto dataset = std::make_unique<DcmDataset>();
  TWINFER_RETURN_IF_ERROR(write_instance_header(record, source, *dataset));
  const ResultInstance report = derive_report_instance(subject.identity);
  const bool has_scores = describe_missing_scores(record).empty();
  TWINFER_RETURN_IF_ERROR(
      put_strings(*dataset, {{DCM_SOPClassUID, report.sop_class_uid},
                             {DCM_SOPInstanceUID, report.sop_instance_uid},
                             {DCM_SeriesInstanceUID, report.series_instance_uid},
                             {DCM_Modality, "SR"},
                             {DCM_SeriesNumber, "9001"},
                             {DCM_SeriesDescription, has_scores               ? "Model scores"
                                                     : record.is_out_of_range ? "Out of range: no scores"
                                                                              : "Model failure: no scores"},
                             {DCM_CompletionFlag, "COMPLETE"},
                             {DCM_VerificationFlag, "UNVERIFIED"}}));
  dataset->insertEmptyElement(DCM_ReferencedPerformedProcedureStepSequence);
  dataset->insertEmptyElement(DCM_PerformedProcedureCodeSequence);
  const std::string evidence =
      format_reference(source.study_instance_uid, source.series_instance_uid, source.sop_instance_uid);
  for (const OFCondition& condition :
       {write_references(DCM_CurrentRequestedProcedureEvidenceSequence, source.sop_class_uid, {evidence}, *dataset),
        write_references(DCM_PredecessorDocumentsSequence, UID_EnhancedSRStorage, predecessor_references, *dataset),
        write_content(record, subject, *dataset)}) {
    if (condition.bad()) {
      return make_error(ErrorCode::kInvalidArgument, "cannot build the report: {}", condition.text());
    }
  }
  return dataset;
}

}  // namespace twinfer::gateway
