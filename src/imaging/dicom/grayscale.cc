#include "imaging/dicom/grayscale.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <functional>

namespace twinfer::imaging {
namespace {

// A VOI transform gives -0.5 for black and 0.5 for white, so that an inversion is exact. An empty one is absent.
using Transform = std::function<double(double)>;

struct LookupTable {
  int32_t first_input = 0;
  uint32_t bit_depth = 0;
  std::vector<uint16_t> entries;

  double get_entry(double input) const {
    return entries[static_cast<size_t>(std::clamp<double>(std::floor(input) - first_input, 0, entries.size() - 1))];
  }
};

// The words of a US, SS or OW attribute: writers use all three for lookup tables.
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

// The first table of the sequence, if any.
Result<std::optional<LookupTable>> read_lookup_table(DcmItem& dataset, const DcmTagKey& sequence,
                                                     bool has_signed_input) {
  DcmItem* item = nullptr;
  if (dataset.findAndGetSequenceItem(sequence, item).bad()) {
    return std::optional<LookupTable>();
  }
  const std::vector<uint16_t> descriptor = get_words(*item, DCM_LUTDescriptor);
  if (descriptor.size() != 3 || descriptor[2] < 8 || descriptor[2] > 16) {
    return make_attribute_error(sequence, "has an invalid LUTDescriptor");
  }
  const size_t entry_count = descriptor[0] == 0 ? kRawValueCount : descriptor[0];
  LookupTable table = {has_signed_input ? static_cast<int16_t>(descriptor[1]) : descriptor[1], descriptor[2],
                       get_words(*item, DCM_LUTData)};
  if (table.bit_depth == 8 && entry_count > 1 && table.entries.size() == (entry_count + 1) / 2) {
    const std::vector<uint16_t> packed = std::move(table.entries);
    table.entries.resize(entry_count);
    for (size_t index = 0; index < entry_count; ++index) {
      table.entries[index] = packed[index / 2] >> (8 * (index % 2)) & 0xff;
    }
  }
  if (table.entries.size() != entry_count || std::bit_width(std::ranges::max(table.entries)) > table.bit_depth) {
    return make_attribute_error(sequence, "has LUTData that contradicts its LUTDescriptor");
  }
  return std::optional(std::move(table));
}

// The first value, if the attribute has one.
Result<std::optional<double>> read_decimal(DcmItem& dataset, const DcmTagKey& tag) {
  if (get_string(dataset, tag).empty()) {
    return std::optional<double>();
  }
  // DCMTK would read "0,5" as 0.
  OFString text;
  Float64 value = 0;
  if (dataset.findAndGetOFString(tag, text).bad() || text.find_first_not_of("0123456789+-.eE") != text.npos ||
      dataset.findAndGetFloat64(tag, value).bad() || !(std::abs(value) < 1e100)) {
    return make_attribute_error(tag, "is not a decimal number");
  }
  return std::optional(value);
}

Result<Transform> read_modality_transform(DcmItem& dataset, bool is_signed) {
  TWINFER_ASSIGN_OR_RETURN(const auto table, read_lookup_table(dataset, DCM_ModalityLUTSequence, is_signed));
  if (table) {
    return Transform([table = *table](double stored) { return table.get_entry(stored); });
  }
  TWINFER_ASSIGN_OR_RETURN(const auto slope, read_decimal(dataset, DCM_RescaleSlope));
  TWINFER_ASSIGN_OR_RETURN(const auto intercept, read_decimal(dataset, DCM_RescaleIntercept));
  if (slope == 0.0) {
    return make_attribute_error(DCM_RescaleSlope, "is 0");
  }
  return Transform([=](double stored) { return stored * slope.value_or(1) + intercept.value_or(0); });
}

// A ramp of zero width is a threshold.
Transform create_ramp(double center, double width) {
  return [=](double value) {
    return width > 0 ? std::clamp((value - center) / width, -0.5, 0.5) : (value > center ? 0.5 : -0.5);
  };
}

// PS3.3 C.11.2. Writers use a width of 0 for "no window".
Result<Transform> read_voi_transform(DcmItem& dataset, bool has_signed_input) {
  TWINFER_ASSIGN_OR_RETURN(const auto table, read_lookup_table(dataset, DCM_VOILUTSequence, has_signed_input));
  if (table) {
    const double max_entry = (1U << table->bit_depth) - 1;
    return Transform(
        [=, table = *table](double value) { return (table.get_entry(value) - max_entry / 2) / max_entry; });
  }
  TWINFER_ASSIGN_OR_RETURN(const auto center, read_decimal(dataset, DCM_WindowCenter));
  TWINFER_ASSIGN_OR_RETURN(const auto width, read_decimal(dataset, DCM_WindowWidth));
  if (!center || !width || *width <= 0) {
    return Transform();
  }
  const std::string function = get_string(dataset, DCM_VOILUTFunction);
  if (function == "SIGMOID") {
    return Transform(
        [center = *center, width = *width](double value) { return std::tanh(2 * (value - center) / width) / 2; });
  }
  if (function == "LINEAR_EXACT") {
    return create_ramp(*center, *width);
  }
  if (!function.empty() && function != "LINEAR") {
    return make_attribute_error(DCM_VOILUTFunction, "is not LINEAR, LINEAR_EXACT or SIGMOID");
  }
  if (*width < 1) {
    return make_attribute_error(DCM_WindowWidth, "is below 1, which a LINEAR window does not allow");
  }
  return create_ramp(*center - 0.5, *width - 1);
}

// MONOCHROME1 and the shape INVERSE describe the same inversion. Viewers disagree on files where they contradict.
Result<bool> read_inversion(DcmItem& dataset) {
  const bool is_inverted = get_string(dataset, DCM_PhotometricInterpretation) == "MONOCHROME1";
  if (get_string(dataset, DCM_PresentationLUTShape) == (is_inverted ? "IDENTITY" : "INVERSE")) {
    return make_attribute_error(DCM_PresentationLUTShape,
                                "contradicts PhotometricInterpretation, so the polarity is ambiguous");
  }
  return is_inverted;
}

int32_t get_stored_value(uint32_t sample, const SampleFormat& format) {
  const int32_t bits = sample >> format.low_bit & ((1U << format.bit_count) - 1);
  if (!format.is_signed) {
    return std::min(bits, (1 << format.bits_stored) - 1);
  }
  const int32_t sign_bit = 1 << (format.bit_count - 1);
  const int32_t limit = 1 << (format.bits_stored - 1);
  return std::clamp((bits ^ sign_bit) - sign_bit, -limit, limit - 1);
}

// The values of the samples that occur in `image`.
std::vector<double> select_present_values(const std::vector<double>& values, const RawImage& image) {
  std::array<bool, kRawValueCount> is_present{};
  for (const uint16_t sample : image.samples) {
    is_present[sample] = true;
  }
  std::vector<double> present_values;
  for (size_t sample = 0; sample < kRawValueCount; ++sample) {
    if (is_present[sample]) {
      present_values.push_back(values[sample]);
    }
  }
  return present_values;
}

Transform create_spanning_ramp(const std::vector<double>& values) {
  const auto [minimum, maximum] = std::ranges::minmax(values);
  return create_ramp((minimum + maximum) / 2, maximum - minimum);
}

}  // namespace

Result<Image> render_grayscale(DcmItem& dataset, const RawImage& image, const SampleFormat& format,
                               Windowing windowing) {
  TWINFER_ASSIGN_OR_RETURN(const bool is_inverted, read_inversion(dataset));
  TWINFER_ASSIGN_OR_RETURN(const Transform modality_transform, read_modality_transform(dataset, format.is_signed));
  std::vector<double> values(kRawValueCount);
  for (size_t sample = 0; sample < kRawValueCount; ++sample) {
    values[sample] = modality_transform(get_stored_value(sample, format));
  }
  Transform voi_transform;
  if (windowing == Windowing::kFromFile) {
    TWINFER_ASSIGN_OR_RETURN(voi_transform, read_voi_transform(dataset, std::ranges::min(values) < 0));
  }
  if (!voi_transform) {
    voi_transform =
        create_spanning_ramp(windowing == Windowing::kBitDepth ? values : select_present_values(values, image));
  }
  std::array<uint8_t, kRawValueCount> table{};
  for (size_t sample = 0; sample < kRawValueCount; ++sample) {
    const double brightness = voi_transform(values[sample]);
    table[sample] = static_cast<uint8_t>(128 + 255 * (is_inverted ? -brightness : brightness));
  }
  return map_samples(image, table);
}

}  // namespace twinfer::imaging
