#include "imaging/dicom/grayscale.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>

#include "imaging/dicom/lookup_table.h"
#include "imaging/eligibility.h"
#include "imaging/histogram.h"

namespace twinfer::imaging {
namespace {

// A VOI transform gives -0.5 for black and 0.5 for white, so that an inversion is exact. An empty one is absent.
using Transform = std::function<double(double)>;

// A window is wrong if it clips this fraction of the pixels to black or to white, although they differ.
constexpr double kMaxClippedFraction = 0.9;
// An image with fewer values is either a blank detector's noise, which is not stretched, or a drawing.
constexpr size_t kMinStretchedValueCount = 16;

// The frame's item of the functional group `sequence`, or the shared one. Without either, the attributes are top-level.
DcmItem& find_functional_group(DcmItem& dataset, const DcmTagKey& sequence) {
  for (const DcmTagKey& tag : {DCM_PerFrameFunctionalGroupsSequence, DCM_SharedFunctionalGroupsSequence}) {
    DcmItem* groups = nullptr;
    if (DcmItem* group = nullptr; dataset.findAndGetSequenceItem(tag, groups).good() &&
                                  groups->findAndGetSequenceItem(sequence, group).good() && !group->isEmpty()) {
      return *group;
    }
  }
  return dataset;
}

// The first table of the sequence, if any.
Result<std::optional<LookupTable>> read_first_table(DcmItem& dataset, const DcmTagKey& sequence,
                                                    bool has_signed_input) {
  DcmItem* item = nullptr;
  if (dataset.findAndGetSequenceItem(sequence, item).bad() ||
      !(item->tagExistsWithValue(DCM_LUTDescriptor) || item->tagExistsWithValue(DCM_LUTData))) {
    return std::optional<LookupTable>();
  }
  Result<LookupTable> table = read_lookup_table(*item, DCM_LUTDescriptor, DCM_LUTData, has_signed_input);
  if (!table.is_ok()) {
    return add_context(table.get_error(), DcmTag(sequence).getTagName());
  }
  return std::optional(*std::move(table));
}

// The first value, if the attribute has one. Accepts a decimal comma, unless it may separate thousands.
Result<std::optional<double>> read_decimal(DcmItem& dataset, const DcmTagKey& tag) {
  std::string text = get_string(dataset, tag);
  text.resize(std::min({text.size(), text.find('\\'), text.find('\0')}));
  absl::StripAsciiWhitespace(&text);
  if (text.empty()) {
    return std::optional<double>();
  }
  if (const size_t comma = text.find(','); comma != text.npos) {
    const size_t first_digit = text.find_first_not_of("+-");
    if (text.size() - comma == 4 && comma - first_digit <= 3 && text[first_digit] != '0') {
      return make_attribute_error(tag, "is ambiguous: its comma may separate decimals, thousands or values");
    }
    text[comma] = '.';
  }
  double value = 0;
  if (text.find_first_not_of("0123456789+-.eE") != text.npos || !absl::SimpleAtod(text, &value) ||
      !(std::abs(value) < 1e100)) {
    return make_attribute_error(tag, "is not a decimal number");
  }
  return std::optional(value);
}

Result<Transform> read_modality_transform(DcmItem& dataset, bool is_signed) {
  TWINFER_ASSIGN_OR_RETURN(const auto table, read_first_table(dataset, DCM_ModalityLUTSequence, is_signed));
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

// NaN and infinity as the C libraries print them, which includes Microsoft's "-1.#IND".
bool is_non_finite(DcmItem& dataset, const DcmTagKey& tag) {
  const std::string values = get_string(dataset, tag);
  const std::string text = values.substr(0, values.find('\\'));
  double value = 0;
  return absl::SimpleAtod(text, &value) ? !std::isfinite(value) : text.find("1.#") != text.npos;
}

// A ramp of zero width is a threshold.
Transform create_ramp(double center, double width) {
  return [=](double value) {
    return width > 0 ? std::clamp((value - center) / width, -0.5, 0.5) : (value > center ? 0.5 : -0.5);
  };
}

// PS3.3 C.11.2. Writers use a width of 0, or NaN, for "no window".
Result<Transform> read_voi_transform(DcmItem& dataset, bool has_signed_input) {
  TWINFER_ASSIGN_OR_RETURN(const auto table, read_first_table(dataset, DCM_VOILUTSequence, has_signed_input));
  if (table) {
    const double max_entry = table->get_white_entry();
    return Transform(
        [=, table = *table](double value) { return (table.get_entry(value) - max_entry / 2) / max_entry; });
  }
  if (is_non_finite(dataset, DCM_WindowCenter) || is_non_finite(dataset, DCM_WindowWidth)) {
    return Transform();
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
  if (!function.empty() && function != "LINEAR" && function != "LINEAR_EXACT") {
    return make_attribute_error(DCM_VOILUTFunction, "is not LINEAR, LINEAR_EXACT or SIGMOID");
  }
  // LINEAR's formula assumes integer values, so it has no meaning for a width below 1.
  return function == "LINEAR_EXACT" || *width < 1 ? create_ramp(*center, *width)
                                                  : create_ramp(*center - 0.5, *width - 1);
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

// For each sample, whether it is PixelPaddingValue or between that and PixelPaddingRangeLimit.
std::vector<bool> find_padding_samples(DcmItem& dataset, const SampleFormat& format) {
  std::vector<bool> is_padding(kRawValueCount);
  const std::vector<uint16_t> value = get_words(dataset, DCM_PixelPaddingValue);
  const std::vector<uint16_t> limit = get_words(dataset, DCM_PixelPaddingRangeLimit);
  if (value.empty()) {
    return is_padding;
  }
  const auto read_word = [&](uint16_t word) -> int32_t { return format.is_signed ? static_cast<int16_t>(word) : word; };
  const auto [minimum, maximum] = std::minmax({read_word(value[0]), read_word(limit.empty() ? value[0] : limit[0])});
  for (size_t sample = 0; sample < kRawValueCount; ++sample) {
    // Some writers pad with a value outside the stored bits.
    for (const int32_t reading : {get_stored_value(sample, format), read_word(sample)}) {
      is_padding[sample] = is_padding[sample] || (reading >= minimum && reading <= maximum);
    }
  }
  return is_padding;
}

// The modality values of the pixels that are not padding.
Histogram count_values(const RawView& image, const std::vector<double>& values, const std::vector<bool>& is_padding,
                       size_t stride) {
  std::vector<Histogram::Bin> bins = Histogram::count_samples<uint16_t>(image.samples, stride).get_bins();
  for (Histogram::Bin& bin : bins) {
    const auto sample = static_cast<size_t>(bin.value);
    bin = {values[sample], is_padding[sample] ? 0 : bin.count};
  }
  return Histogram(std::move(bins));
}

// A large uniform background may be clipped, but not most of the image's variation.
Status check_window(const Transform& voi_transform, const Histogram& histogram) {
  if (histogram.get_bins().empty() || histogram.get_spread(0.25) <= 0.05 * histogram.get_spread(0.005)) {
    return {};
  }
  for (const double first_fraction : {0.0, 1 - kMaxClippedFraction}) {
    const double first = voi_transform(histogram.get_quantile(first_fraction));
    const double middle = voi_transform(histogram.get_quantile(0.5));
    const double last = voi_transform(histogram.get_quantile(first_fraction + kMaxClippedFraction));
    if (std::max(std::abs(middle - first), std::abs(last - middle)) < 1.0 / 255) {
      return make_ineligibility_error(
          IneligibilityCause::kNoContrast,
          fmt::format("the file's window or VOI LUT maps {}% of the pixels or more to one gray level",
                      100 * kMaxClippedFraction));
    }
  }
  return {};
}

// Refuses an image that a few extreme values, such as undeclared padding or a marker, would leave nearly uniform.
Status check_extremes(const Histogram& histogram) {
  if (histogram.get_bins().size() < kMinStretchedValueCount) {
    return {};
  }
  // An annotation with several gray levels may cover more than 1% of the image, so a coarser test follows.
  const Histogram inner = histogram.remove_extremes();
  if (inner.get_spread(0.01) < histogram.get_spread(0) / 4 || inner.get_spread(0.1) < histogram.get_spread(0) / 16) {
    return make_error(ErrorCode::kInvalidArgument,
                      "black and white are ambiguous: the DICOM file has no window, and apart from outliers its pixels "
                      "span less than a quarter of their range. Give it a window or a PixelPaddingValue");
  }
  return {};
}

Transform create_spanning_ramp(double minimum, double maximum) {
  return create_ramp((minimum + maximum) / 2, maximum - minimum);
}

// The sample and its fraction. An integer level stays exact despite rounding errors, since truncation would otherwise
// lower it by 1.
uint16_t encode_brightness(double brightness) {
  constexpr double kMaxRoundingError = 1e-7;
  const double fixed_point = 256 * (128 + 255 * brightness);
  const auto upper_bound = static_cast<uint16_t>(fixed_point + kMaxRoundingError);
  return upper_bound % 256 == kExactFraction ? upper_bound : static_cast<uint16_t>(fixed_point);
}

}  // namespace

int32_t get_stored_value(uint32_t sample, const SampleFormat& format) {
  const int32_t bits = sample >> format.low_bit & ((1U << format.bit_count) - 1);
  if (!format.is_signed) {
    return std::min(bits, (1 << format.bits_stored) - 1);
  }
  const int32_t sign_bit = 1 << (format.bit_count - 1);
  const int32_t limit = 1 << (format.bits_stored - 1);
  return std::clamp((bits ^ sign_bit) - sign_bit, -limit, limit - 1);
}

Result<Image> render_grayscale(DcmItem& dataset, const RawView& image, const SampleFormat& format, Windowing windowing,
                               bool needs_fractions) {
  TWINFER_ASSIGN_OR_RETURN(const bool is_inverted, read_inversion(dataset));
  TWINFER_ASSIGN_OR_RETURN(
      const Transform modality_transform,
      read_modality_transform(find_functional_group(dataset, DCM_PixelValueTransformationSequence), format.is_signed));
  std::vector<double> values(kRawValueCount);
  for (size_t sample = 0; sample < kRawValueCount; ++sample) {
    values[sample] = modality_transform(get_stored_value(sample, format));
  }
  const auto [min_value, max_value] = std::ranges::minmax(values);
  const std::vector<bool> is_padding = find_padding_samples(dataset, format);
  Transform voi_transform;
  if (windowing == Windowing::kFromFile) {
    TWINFER_ASSIGN_OR_RETURN(
        voi_transform, read_voi_transform(find_functional_group(dataset, DCM_FrameVOILUTSequence), min_value < 0));
  }
  const bool uses_extremes = !voi_transform && windowing != Windowing::kBitDepth;
  const Histogram histogram =
      count_values(image, values, is_padding, uses_extremes ? 1 : select_pixel_stride(image.height, image.width));
  if (windowing == Windowing::kFromFile) {
    TWINFER_RETURN_IF_ERROR(voi_transform ? check_window(voi_transform, histogram) : check_extremes(histogram));
  }
  if (!voi_transform) {
    const double value_step = (max_value - min_value) / (1 << format.bits_stored);
    const bool is_stretched =
        uses_extremes && !histogram.get_bins().empty() &&
        (format.bits_stored <= 8 || histogram.get_spread(0) >= kMinStretchedValueCount * value_step);
    voi_transform = is_stretched ? create_spanning_ramp(histogram.get_quantile(0), histogram.get_quantile(1))
                                 : create_spanning_ramp(min_value, max_value);
  }
  std::array<uint16_t, kRawValueCount> table{};
  for (size_t sample = 0; sample < kRawValueCount; ++sample) {
    const double brightness = voi_transform(values[sample]);
    table[sample] = uses_extremes && is_padding[sample] ? kExactFraction
                                                        : encode_brightness(is_inverted ? -brightness : brightness);
  }
  return map_samples(image, table, needs_fractions);
}

}  // namespace twinfer::imaging
