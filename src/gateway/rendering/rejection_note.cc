#include "gateway/rendering/rejection_note.h"

#include <dcmtk/dcmdata/dcdeftag.h>
#include <dcmtk/dcmdata/dcuid.h>
#include <dcmtk/dcmsr/codes/dcm.h>
#include <dcmtk/dcmsr/dsrdoctr.h>
#include <dcmtk/dcmsr/dsrsoprf.h>

namespace twinfer::gateway {
namespace {

constexpr const char* kNoteSeriesDescription = "twinfer: retracted model scores";

OFCondition write_rejected_instances(const std::string& study_uid, std::span<const ResultInstance> instances,
                                     DcmDataset& dataset) {
  OFCondition first_error;
  const auto check_condition = [&](const OFCondition& condition) {
    first_error = first_error.good() ? condition : first_error;
  };
  DSRSOPInstanceReferenceList evidence(DCM_CurrentRequestedProcedureEvidenceSequence);
  DSRDocumentTree tree(DSRTypes::DT_KeyObjectSelectionDocument);
  tree.addContentItem(DSRTypes::RT_isRoot, DSRTypes::VT_Container);
  check_condition(tree.getCurrentContentItem().setConceptName(CODE_DCM_RejectedForPatientSafetyReasons));
  check_condition(tree.getCurrentContentItem().setTemplateIdentification("2010", "DCMR"));
  check_condition(tree.addChildContentItem(DSRTypes::RT_contains, DSRTypes::VT_Text, CODE_DCM_KeyObjectDescription));
  check_condition(
      tree.getCurrentContentItem().setStringValue("This study no longer has the scored image in that view"));
  for (const auto& [class_uid, series_uid, instance_uid] : instances) {
    check_condition(evidence.addItem(study_uid, series_uid, class_uid, instance_uid, /*check=*/OFFalse));
    const bool is_image = class_uid == UID_SecondaryCaptureImageStorage;
    tree.addContentItem(DSRTypes::RT_contains, is_image ? DSRTypes::VT_Image : DSRTypes::VT_Composite);
    DSRContentItem& item = tree.getCurrentContentItem();
    check_condition(is_image ? item.setImageReference({class_uid, instance_uid})
                             : item.setCompositeReference({class_uid, instance_uid}));
  }
  check_condition(evidence.write(dataset));
  check_condition(tree.write(dataset));
  return first_error;
}

}  // namespace

Result<std::unique_ptr<DcmDataset>> build_rejection_note(const imaging::DicomAttributes& study,
                                                         std::span<const ResultInstance> instances, WallTime time) {
  std::string identity;
  for (const ResultInstance& instance : instances) {
    identity += instance.sop_instance_uid + '\\';
  }
  auto dataset = std::make_unique<DcmDataset>();
  TWINFER_RETURN_IF_ERROR(write_study_header(study, time, *dataset));
  TWINFER_RETURN_IF_ERROR(put_strings(*dataset, {{DCM_SOPClassUID, UID_KeyObjectSelectionDocumentStorage},
                                                 {DCM_SOPInstanceUID, derive_uid("note instance", identity)},
                                                 {DCM_SeriesInstanceUID, derive_uid("note series", identity)},
                                                 {DCM_Modality, "KO"},
                                                 {DCM_SeriesNumber, "9002"},
                                                 {DCM_SeriesDescription, kNoteSeriesDescription}}));
  dataset->insertEmptyElement(DCM_ReferencedPerformedProcedureStepSequence);
  if (const OFCondition condition = write_rejected_instances(study.study_instance_uid, instances, *dataset);
      condition.bad()) {
    return make_error(ErrorCode::kInvalidArgument, "cannot build the rejection note: {}", condition.text());
  }
  return dataset;
}

bool is_wrong_patient_note(const imaging::DicomAttributes& attributes) {
  const std::string code = attributes.document_title.substr(0, attributes.document_title.find('\\'));
  return (code == "113037" || code == "113038") && attributes.series_description != kNoteSeriesDescription;
}

}  // namespace twinfer::gateway
