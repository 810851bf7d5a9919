#include "imaging/dicom/colour.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "imaging/dicom/lookup_table.h"

namespace twinfer::imaging {
namespace {

uint8_t round_to_sample(double value) { return static_cast<uint8_t>(std::clamp(std::round(value), 0.0, 255.0)); }

void convert_ybr_to_rgb(Image& image) {
  for (size_t index = 0; index < image.samples.size(); index += 3) {
    uint8_t* pixel = &image.samples[index];
    const double luminance = pixel[0];
    const double blue_difference = pixel[1] - 128;
    const double red_difference = pixel[2] - 128;
    pixel[0] = round_to_sample(luminance + 1.402 * red_difference);
    pixel[1] = round_to_sample(luminance - 0.344136 * blue_difference - 0.714136 * red_difference);
    pixel[2] = round_to_sample(luminance + 1.772 * blue_difference);
  }
}

// Unlike a VOI LUT, a palette need not reach white. Many writers declare 16 bits for 8-bit entries.
Result<double> find_palette_white(const std::array<LookupTable, 3>& tables) {
  RawImage entries;
  for (const LookupTable& table : tables) {
    entries.bit_depth = std::max(entries.bit_depth, table.bit_depth);
    entries.samples.insert(entries.samples.end(), table.entries.begin(), table.entries.end());
  }
  const uint32_t max_entry = std::ranges::max(entries.samples);
  const uint32_t white_entry = max_entry <= UINT8_MAX ? UINT8_MAX : (1U << entries.bit_depth) - 1;
  if (max_entry > UINT8_MAX && 4 * max_entry <= white_entry && !is_scaled_up(entries, 8)) {
    return make_attribute_error(
        DCM_RedPaletteColorLookupTableData,
        fmt::format("is ambiguous: the palette is below a quarter of {}, so it is either very dark or holds unscaled "
                    "entries of fewer bits",
                    white_entry));
  }
  return white_entry;
}

}  // namespace

Result<Image> render_colour(const RawView& image, const SampleFormat& format, bool is_ybr) {
  if (format.is_signed) {
    return make_attribute_error(DCM_PixelRepresentation, "is signed, which a colour image does not allow");
  }
  RawImage stored = {image.height, image.width, image.channel_count, format.bits_stored};
  stored.samples.resize(image.samples.size());
  std::ranges::transform(image.samples, stored.samples.begin(),
                         [&](uint16_t sample) { return get_stored_value(sample, format); });
  TWINFER_ASSIGN_OR_RETURN(Image rendered, reduce_to_8_bits(stored));
  if (is_ybr) {
    convert_ybr_to_rgb(rendered);
  }
  return rendered;
}

Result<Image> render_palette(DcmItem& dataset, const RawView& image, const SampleFormat& format) {
  const std::array<std::pair<DcmTagKey, DcmTagKey>, 3> tags = {
      {{DCM_RedPaletteColorLookupTableDescriptor, DCM_RedPaletteColorLookupTableData},
       {DCM_GreenPaletteColorLookupTableDescriptor, DCM_GreenPaletteColorLookupTableData},
       {DCM_BluePaletteColorLookupTableDescriptor, DCM_BluePaletteColorLookupTableData}}};
  std::array<LookupTable, 3> tables;
  for (size_t channel = 0; channel < 3; ++channel) {
    const auto& [descriptor_tag, data_tag] = tags[channel];
    TWINFER_ASSIGN_OR_RETURN(tables[channel], read_lookup_table(dataset, descriptor_tag, data_tag, format.is_signed));
  }
  TWINFER_ASSIGN_OR_RETURN(const double white_entry, find_palette_white(tables));
  Image rendered = allocate_image(image.height, image.width, 3);
  for (size_t index = 0; index < rendered.samples.size(); ++index) {
    const double entry = tables[index % 3].get_entry(get_stored_value(image.samples[index / 3], format));
    rendered.samples[index] = round_to_sample(255 * entry / white_entry);
  }
  return rendered;
}

}  // namespace twinfer::imaging
