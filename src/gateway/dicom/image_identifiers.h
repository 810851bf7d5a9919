// An image's attributes as text that a person can search for.
#pragma once

#include "imaging/dicom_attributes.h"
#include "spool.pb.h"

namespace twinfer::gateway {

// Also removes leading spaces. A value that is not valid in the image's character set keeps its bytes.
imaging::DicomAttributes convert_attributes_to_utf8(imaging::DicomAttributes attributes);

// In UTF-8, without the padding that DICOM ignores, and at most 256 bytes. Any other `value` is read as Latin-1.
std::string normalize_identifier(const std::string& value);

wire::ImageIdentifiers get_image_identifiers(const imaging::DicomAttributes& attributes);

}  // namespace twinfer::gateway
