// An image's attributes as text that a person can search for.
#pragma once

#include "imaging/dicom_attributes.h"
#include "spool.pb.h"

namespace twinfer::gateway {

// A value that is not valid in the image's character set stays unchanged.
imaging::DicomAttributes convert_attributes_to_utf8(imaging::DicomAttributes attributes);

// Without the padding that DICOM ignores, and at most 256 bytes.
std::string normalize_identifier(const std::string& value);

wire::ImageIdentifiers get_image_identifiers(const imaging::DicomAttributes& attributes);

}  // namespace twinfer::gateway
