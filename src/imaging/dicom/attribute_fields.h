// The DICOM tag of each member of DicomAttributes.
#pragma once

#include <vector>

#include "imaging/dicom/dataset.h"
#include "imaging/dicom_attributes.h"

namespace twinfer::imaging {

struct AttributeField {
  DcmTagKey tag;
  std::string DicomAttributes::*member;
  bool is_shared_by_study = false;  // A new instance in the same study copies it.
  bool is_optional = false;         // A value that cannot be used is omitted, and refuses no file.
  bool belongs_to_order = false;    // It no longer holds once the accession number has changed.
  DcmTagKey sequence;               // If it is set, its first item has the attribute.
};

const std::vector<AttributeField>& get_attribute_fields();

// Unlike get_string(), removes only the padding at the end. An archive may tell "  4711" from "4711".
std::string get_verbatim_string(DcmItem& item, const DcmTagKey& tag);

// Values of any length.
DicomAttributes read_attribute_fields(DcmItem& dataset);

}  // namespace twinfer::imaging
