// Modality, VOI and palette lookup tables (PS3.3 C.11.1.1.1).
#pragma once

#include <vector>

#include "imaging/dicom/dataset.h"

namespace twinfer::imaging {

struct LookupTable {
  int32_t first_input = 0;
  std::vector<uint16_t> entries;
  uint32_t bit_depth = 0;  // As declared.

  double get_entry(double input) const;
  // The largest value of the bits that the entries use. Many writers declare 16 bits for narrower entries.
  double get_white_entry() const;
};

// The words of a US, SS or OW attribute: writers use all three for the same attributes.
std::vector<uint16_t> get_words(DcmItem& item, const DcmTagKey& tag);

Result<LookupTable> read_lookup_table(DcmItem& item, const DcmTagKey& descriptor_tag, const DcmTagKey& data_tag,
                                      bool has_signed_input);

}  // namespace twinfer::imaging
