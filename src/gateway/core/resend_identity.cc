#include "gateway/core/resend_identity.h"

#include <dcmtk/dcmdata/dcdeftag.h>

#include "imaging/dicom/attribute_fields.h"
#include "imaging/dicom/orientation.h"

namespace twinfer::gateway {

std::string get_instance_key(const imaging::DicomAttributes& attributes) {
  return fmt::format("{}\\{}\\{}\\{}", attributes.study_instance_uid, attributes.series_instance_uid,
                     attributes.sop_instance_uid, attributes.patient_id);
}

ResendIdentity get_resend_identity(const imaging::DicomAttributes& attributes) {
  ResendIdentity identity = {get_instance_key(attributes), attributes.sop_instance_uid, attributes.sop_class_uid};
  if (const auto change = imaging::find_patient_reorientation(attributes)) {
    identity.rendering = uint32_t{change->reverses_rows} | uint32_t{change->reverses_columns} << 1 |
                         uint32_t{change->is_transposed} << 2;
  }
  // A patient is an ID with its issuer. Without an ID, only the name and the birth date distinguish patients.
  if (attributes.patient_id.empty()) {
    identity.key += fmt::format("\\\\{}\\{}", attributes.patient_name, attributes.patient_birth_date);
  } else if (!attributes.issuer_of_patient_id.empty()) {
    identity.key += "\\" + attributes.issuer_of_patient_id;
  }
  for (const imaging::AttributeField& field : imaging::get_attribute_fields()) {
    const bool identifies_order = field.belongs_to_order || field.sequence == DCM_IssuerOfPatientIDQualifiersSequence;
    if (const std::string& value = attributes.*field.member;
        (field.is_shared_by_study || identifies_order) && !value.empty()) {
      // Several sequences have attributes with one tag.
      const std::string sequence =
          identifies_order ? fmt::format("{:04x}{:04x}", field.sequence.getGroup(), field.sequence.getElement()) : "";
      (identifies_order ? identity.order_attributes : identity.attributes) += fmt::format(
          "\\{}{:04x}{:04x}:{}:{}", sequence, field.tag.getGroup(), field.tag.getElement(), value.size(), value);
    }
  }
  return identity;
}

}  // namespace twinfer::gateway
