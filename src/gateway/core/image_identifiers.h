// An image's attributes as text that a person can search for.
#pragma once

#include <set>

#include "imaging/dicom_attributes.h"
#include "spool.pb.h"

namespace twinfer::gateway {

// Also removes leading spaces. A value that is not valid in the image's character set keeps its bytes.
imaging::DicomAttributes convert_attributes_to_utf8(imaging::DicomAttributes attributes);

// In UTF-8, without the padding that DICOM ignores, and at most 256 bytes. Any other `value` is read as Latin-1.
std::string normalize_identifier(const std::string& value);

// The values that a spool may have for the normalized identifier `value`, including itself. Release 0.2.0 stored the
// bytes of a value that it could not convert, without their character set.
std::set<std::string> list_stored_forms(const std::string& value);

wire::ImageIdentifiers get_image_identifiers(const imaging::DicomAttributes& attributes);

enum class PatientComparison : uint8_t {
  kSame,
  kDifferent,
  // An ID without an issuer on both sides has another name and birth date, or a patient without an ID has no digest.
  kUnknown
};
PatientComparison compare_patients(const wire::ImageIdentifiers& first, const wire::ImageIdentifiers& second);

// ImageIdentifiers::content_tags has 16 bits for each attribute that decides an image's eligibility or orientation, or
// dates its pixels. Returns whether `answer` has another value for one of them. An empty value is no evidence.
bool has_other_content(const wire::ImageIdentifiers& image, const imaging::DicomAttributes& answer);

// YYYYMMDDHHMMSS of the acquisition, or else of the content. Empty if the image states less.
std::string get_exposure_time(const imaging::DicomAttributes& attributes);

// See RequestRecord::series_key.
std::string compute_series_key(const wire::ImageIdentifiers& image, const std::string& model_name);

}  // namespace twinfer::gateway
