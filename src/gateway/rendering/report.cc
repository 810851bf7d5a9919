#include "gateway/rendering/report.h"

#include <absl/strings/str_split.h>
#include <dcmtk/dcmdata/dcuid.h>
#include <dcmtk/dcmsr/dsrsoprf.h>
#include <fmt/ranges.h>

#include "gateway/rendering/content_writer.h"
#include "gateway/rendering/result_picture.h"
#include "model/contract.h"
#include "model/masks.h"

namespace twinfer::gateway {
namespace {

using imaging::DicomAttributes;
using enum DSRTypes::E_RelationshipType;

// TID 1204, TID 1001 and the procedure.
void write_context(const RequestRecord& record, ContentWriter& writer) {
  const model::ModelVersion& version = *record.version;
  writer.add_code(CODE_DCM_LanguageOfContentItemAndDescendants, {"en", "RFC5646", "English"}, RT_hasConceptMod);
  writer.add_code(CODE_DCM_ObserverType, CODE_DCM_Device, RT_hasObsContext);
  writer.add_context_uid(CODE_DCM_DeviceObserverUID,
                         derive_uid("device", record.is_unbound ? version.manifest.name : version.id.to_hex()));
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

void write_score(const model::Manifest& manifest, const model::Prediction& prediction, size_t index,
                 ContentWriter& writer) {
  writer.add_number({"score", kPrivateCodingScheme, "Score"}, prediction.scores[index]);
  if (const std::optional<bool> is_positive = prediction.findings[index]) {
    writer.add_number({"threshold", kPrivateCodingScheme, "Threshold"}, manifest.thresholds[index].value_or(0));
    writer.add_code({"result", kPrivateCodingScheme, "Result"},
                    *is_positive ? DSRCodedEntryValue("10828004", "SCT", "Positive")
                                 : DSRCodedEntryValue("260385009", "SCT", "Negative"));
  }
}

std::string format_impression(const std::vector<std::string>& positive_labels, bool has_thresholds) {
  if (!positive_labels.empty()) {
    return fmt::format("Positive findings: {}", fmt::join(positive_labels, ", "));
  }
  return has_thresholds ? "No score reaches its threshold" : "";
}

void write_impression(const std::string& impression, ContentWriter& writer) {
  if (!impression.empty()) {
    writer.open_container({"C0034375", "UMLS", "Qualitative Evaluations"});
    writer.add_text({"impression", kPrivateCodingScheme, "Impression"}, impression);
    writer.close_container();
  }
}

// One TID 1501 group per label, with the most important first, and one per mask. Returns the impression, which needs
// thresholds.
std::string write_measurements(const RequestRecord& record, const ReportSubject& subject, ContentWriter& writer) {
  const model::Manifest& manifest = record.version->manifest;
  const model::Prediction prediction = model::compute_prediction(manifest, record.logits_fixed_point);
  std::vector<std::string> positive_labels;
  writer.open_container(CODE_DCM_ImagingMeasurements);
  for (const size_t index : model::rank_labels(manifest, prediction)) {
    open_measurement_group(manifest.labels[index], index, subject, writer);
    write_score(manifest, prediction, index, writer);
    positive_labels.insert(positive_labels.end(), prediction.findings[index].value_or(false) ? 1 : 0,
                           manifest.labels[index]);
    close_measurement_group(subject, writer);
  }
  for (size_t index = manifest.labels.size(); const model::HeatMap& mask : prediction.masks) {
    open_measurement_group(mask.label, index++, subject, writer);
    writer.add_number({"mask-area", kPrivateCodingScheme, "Mask Area Fraction"},
                      model::compute_image_fraction(mask, find_input_region(record, subject.source)));
    close_measurement_group(subject, writer);
  }
  writer.close_container();
  return format_impression(positive_labels, model::has_thresholds(manifest));
}

OFCondition write_content(const RequestRecord& record, const ReportSubject& subject, DcmDataset& dataset) {
  const model::Manifest& manifest = record.version->manifest;
  const std::string failure = describe_missing_scores(record);
  ContentWriter writer;
  write_context(record, writer);
  // These items extend TID 1500.
  writer.add_code(CODE_DCM_SummaryOfAnalyses, failure.empty() ? CODE_DCM_Succeeded : CODE_DCM_Failed);
  writer.add_text(CODE_DCM_AlgorithmName, manifest.name);
  if (!record.is_unbound) {
    writer.add_text(CODE_DCM_AlgorithmVersion, record.version->id.to_hex());
  }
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
  write_impression(failure.empty() ? write_measurements(record, subject, writer) : "No result", writer);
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

Status write_document_header(const ResultInstance& instance, const char* series_number, const std::string& description,
                             DcmDataset& dataset) {
  dataset.insertEmptyElement(DCM_ReferencedPerformedProcedureStepSequence);
  dataset.insertEmptyElement(DCM_PerformedProcedureCodeSequence);
  return put_strings(dataset, {{DCM_SOPClassUID, instance.sop_class_uid},
                               {DCM_SOPInstanceUID, instance.sop_instance_uid},
                               {DCM_SeriesInstanceUID, instance.series_instance_uid},
                               {DCM_Modality, "SR"},
                               {DCM_SeriesNumber, series_number},
                               {DCM_SeriesDescription, description},
                               {DCM_CompletionFlag, "COMPLETE"},
                               {DCM_VerificationFlag, "UNVERIFIED"}});
}

}  // namespace

std::string get_report_reference(const RequestRecord& record, std::string_view delivery_context) {
  const Result<ReportSubject> subject = parse_subject(record, delivery_context);
  if (!subject.is_ok()) {
    return "";
  }
  const ResultInstance report = derive_report_instance(subject->identity, subject->series_identity);
  return format_reference(subject->source.study_instance_uid, report.series_instance_uid, report.sop_instance_uid);
}

Result<std::unique_ptr<DcmDataset>> build_report(const RequestRecord& record, std::string_view delivery_context,
                                                 const std::vector<std::string>& predecessor_references,
                                                 const char* sop_class_uid) {
  TWINFER_ASSIGN_OR_RETURN(const ReportSubject subject, parse_subject(record, delivery_context));
  const DicomAttributes& source = subject.source;
  auto dataset = std::make_unique<DcmDataset>();
  TWINFER_RETURN_IF_ERROR(write_instance_header(record, source, *dataset));
  const ResultInstance report = derive_report_instance(subject.identity, subject.series_identity);
  const std::string description = record.state == RequestState::kFailed
                                      ? "Model failure: no scores"
                                      : format_report_description(record.version->manifest);
  TWINFER_RETURN_IF_ERROR(write_document_header({sop_class_uid, report.series_instance_uid, report.sop_instance_uid},
                                                "9001", description, *dataset));
  const std::string evidence =
      format_reference(source.study_instance_uid, source.series_instance_uid, source.sop_instance_uid);
  for (const OFCondition& condition :
       {write_references(DCM_CurrentRequestedProcedureEvidenceSequence, source.sop_class_uid, {evidence}, *dataset),
        write_references(DCM_PredecessorDocumentsSequence, sop_class_uid, predecessor_references, *dataset),
        write_content(record, subject, *dataset)}) {
    if (condition.bad()) {
      return make_error(ErrorCode::kInvalidArgument, "cannot build the report: {}", condition.text());
    }
  }
  return dataset;
}

}  // namespace twinfer::gateway
