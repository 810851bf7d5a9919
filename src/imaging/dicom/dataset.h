// DICOM parsing, through DCMTK.
#pragma once

#include <dcmtk/dcmdata/dcdeftag.h>
#include <dcmtk/dcmdata/dcfilefo.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

namespace twinfer::imaging {

// Call before any other use of DCMTK. Thread-safe.
Status initialize_dcmtk();

enum class DicomExtent {
  kWholeImage,         // Up to the end of the pixel data. Whatever follows is ignored.
  kWholeImageInPlace,  // The same, but large values stay in `file_contents`, which must outlive the result.
  kHeader,             // Up to the start of the pixel data, if there is any.
  kHeaderOfPrefix,     // The same for the start of a file. The pixel data must begin within it.
};

// Leaves compressed pixel data as it is.
Result<std::unique_ptr<DcmFileFormat>> parse_dicom_file(std::string_view file_contents,
                                                        DicomExtent extent = DicomExtent::kWholeImage);

// The value of `element` in the file's contents. Empty unless kWholeImageInPlace has left it there, aligned and in this
// machine's byte order.
std::span<const uint16_t> find_file_words(const DcmElement& element, const DcmXfer& syntax);

bool is_readable_transfer_syntax(const char* uid);

// All values of the attribute without padding, be it spaces or null bytes, or an empty string.
std::string get_string(DcmItem& item, const DcmTagKey& tag);

// The error for an attribute, such as "DICOM attribute Rows (0028,0010) <problem>".
Error make_attribute_error(const DcmTagKey& tag, std::string_view problem);

}  // namespace twinfer::imaging
