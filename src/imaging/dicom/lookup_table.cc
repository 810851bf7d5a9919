#include "imaging/dicom/lookup_table.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "imaging/raw_image.h"

namespace twinfer::imaging {

double LookupTable::get_entry(double input) const {
  return entries[static_cast<size_t>(std::clamp<double>(std::floor(input) - first_input, 0, entries.size() - 1))];
}

double LookupTable::get_white_entry() const {
  const uint32_t max_entry = std::max<uint32_t>(std::ranges::max(entries), 255);
  // A table that ends at 4096 or 4100 instead of 4095 still has 12 bits, unless it declares 13.
  if (std::bit_width(max_entry) < bit_depth && max_entry <= std::bit_floor(max_entry) / 16 * 17) {
    return max_entry;
  }
  return std::max(std::bit_ceil(max_entry) - 1, max_entry);
}

std::vector<uint16_t> get_words(DcmItem& item, const DcmTagKey& tag) {
  unsigned long count = 0;
  if (const Uint16* words = nullptr; item.findAndGetUint16Array(tag, words, &count).good()) {
    return {words, words + count};
  }
  if (const Sint16* words = nullptr; item.findAndGetSint16Array(tag, words, &count).good()) {
    return {words, words + count};
  }
  return {};
}

Result<LookupTable> read_lookup_table(DcmItem& item, const DcmTagKey& descriptor_tag, const DcmTagKey& data_tag,
                                      bool has_signed_input) {
  const std::vector<uint16_t> descriptor = get_words(item, descriptor_tag);
  if (descriptor.size() != 3 || descriptor[2] < 8 || descriptor[2] > 16) {
    return make_attribute_error(descriptor_tag, "is missing or invalid");
  }
  const size_t entry_count = descriptor[0] == 0 ? kRawValueCount : descriptor[0];
  const uint32_t bit_depth = descriptor[2];
  LookupTable table = {has_signed_input ? static_cast<int16_t>(descriptor[1]) : descriptor[1],
                       get_words(item, data_tag), bit_depth};
  if (bit_depth == 8 && entry_count > 1 && table.entries.size() == (entry_count + 1) / 2) {
    const std::vector<uint16_t> packed = std::move(table.entries);
    table.entries.resize(entry_count);
    for (size_t index = 0; index < entry_count; ++index) {
      table.entries[index] = packed[index / 2] >> (8 * (index % 2)) & 0xff;
    }
  }
  // Some writers give the last index in place of the count, since 65,536 does not fit.
  if ((table.entries.size() != entry_count && table.entries.size() != entry_count + 1) ||
      std::bit_width(std::ranges::max(table.entries)) > bit_depth) {
    return make_attribute_error(data_tag, "contradicts its descriptor");
  }
  return table;
}

}  // namespace twinfer::imaging
