#include "gateway/spool/patient_digests.h"

#include "gateway/spool/spool_key.h"
#include "model/digest.h"

namespace twinfer::gateway {

std::string compute_field_digest(const std::string& digest_key, std::string_view field_name, const std::string& value) {
  return value.empty() ? ""
                       : SpoolKey::compute_keyed_digest(model::view_as_bytes(digest_key),
                                                        fmt::format("note:{}:{}", field_name, value));
}

wire::ImageIdentifiers compute_patient_digests(const std::string& digest_key, const wire::ImageIdentifiers& image) {
  const auto compute_digest = std::bind_front(compute_field_digest, std::cref(digest_key));
  wire::ImageIdentifiers patient;
  patient.set_patient_id(compute_digest("id", image.patient_id()));
  patient.set_issuer_of_patient_id(compute_digest("issuer", image.issuer_of_patient_id()));
  patient.set_patient_issuer_uid(compute_digest("issuer UID", image.patient_issuer_uid()));
  patient.set_study_instance_uid(compute_digest("study", image.study_instance_uid()));
  patient.set_name_tag(compute_digest("name", image.name_tag()));
  patient.set_birth_date_tag(compute_digest("birth date", image.birth_date_tag()));
  if (image.has_patient_digest()) {
    patient.set_patient_digest(compute_digest("name and birth date", image.patient_digest()));
  }
  return patient;
}

std::string compute_patient_tag(const wire::ImageIdentifiers& image) {
  constexpr size_t kPatientTagBytes = 4;
  const std::string patient =
      fmt::format("{}\\{}\\{}", image.patient_id(), image.issuer_of_patient_id(), image.patient_digest());
  const model::Digest digest = model::compute_digest({model::view_as_bytes(patient)});
  return std::string(model::view_as_text(digest).substr(0, kPatientTagBytes));
}

}  // namespace twinfer::gateway
