#include "model/contract.h"

#include <fmt/format.h>

namespace twinfer::model {

using imaging::Equalization;
using imaging::ResizeFilter;
using imaging::ResizeMode;
using imaging::Windowing;

const NameTable<OutputActivation> kActivationNames = {{"softmax", OutputActivation::kSoftmax},
                                                      {"sigmoid", OutputActivation::kSigmoid},
                                                      {"none", OutputActivation::kNone}};
const NameTable<ImageNormalization> kNormalizationNames = {{"none", ImageNormalization::kNone},
                                                           {"min-max", ImageNormalization::kMinMax},
                                                           {"standardize", ImageNormalization::kStandardize}};
const NameTable<ResizeMode> kResizeModeNames = {{"stretch", ResizeMode::kStretch},
                                                {"center-crop", ResizeMode::kCenterCrop},
                                                {"xrv-center-crop", ResizeMode::kXrvCenterCrop},
                                                {"letterbox", ResizeMode::kLetterbox},
                                                {"pad", ResizeMode::kPad}};
const NameTable<ResizeFilter> kResizeFilterNames = {
    {"pillow-bilinear", ResizeFilter::kPillowBilinear},  {"pillow-bicubic", ResizeFilter::kPillowBicubic},
    {"pillow-lanczos", ResizeFilter::kPillowLanczos},    {"pillow-nearest", ResizeFilter::kPillowNearest},
    {"opencv-linear", ResizeFilter::kOpenCvLinear},      {"opencv-cubic", ResizeFilter::kOpenCvCubic},
    {"opencv-cubic-ipp", ResizeFilter::kOpenCvIppCubic}, {"opencv-area", ResizeFilter::kOpenCvArea},
    {"opencv-nearest", ResizeFilter::kOpenCvNearest},    {"skimage", ResizeFilter::kSkimage},
    {"skimage-reflect", ResizeFilter::kSkimageReflect},  {"torch-area", ResizeFilter::kTorchArea}};
const NameTable<Equalization> kEqualizationNames = {{"none", Equalization::kNone},
                                                    {"opencv", Equalization::kOpenCv},
                                                    {"pillow", Equalization::kPillow},
                                                    {"clahe", Equalization::kClahe},
                                                    {"min-max", Equalization::kMinMax}};
const NameTable<Windowing> kWindowingNames = {
    {"file", Windowing::kFromFile}, {"min-max", Windowing::kMinMax}, {"bit-depth", Windowing::kBitDepth}};

std::vector<ContractTerm> describe_preprocessing(const Manifest& manifest) {
  const imaging::Preprocessing& preprocessing = manifest.preprocessing;
  std::vector<ContractTerm> terms = {{"windowing", get_name(kWindowingNames, preprocessing.windowing)},
                                     {"equalize", get_name(kEqualizationNames, preprocessing.equalization)}};
  if (preprocessing.equalization == Equalization::kClahe) {
    terms.push_back({"clahe_clip_limit", fmt::to_string(preprocessing.clahe_clip_limit)});
  }
  if (preprocessing.equalizes_after_resize) {
    terms.push_back({"equalize_after_resize", "true"});
  }
  terms.push_back({"resize", get_name(kResizeModeNames, preprocessing.resize_mode)});
  terms.push_back({"resize_filter", get_name(kResizeFilterNames, preprocessing.resize_filter)});
  if (preprocessing.crop_fraction != 0) {
    terms.push_back({"crop_fraction", fmt::to_string(preprocessing.crop_fraction)});
  }
  if (preprocessing.uses_pad_level()) {
    terms.push_back({"pad_level", fmt::to_string(preprocessing.pad_level)});
  }
  if (preprocessing.is_floating_point()) {
    terms.push_back({"input_bits", fmt::to_string(preprocessing.input_bits)});
  }
  if (preprocessing.truncates_levels) {
    terms.push_back({"truncate", "true"});
  }
  if (preprocessing.is_transposed) {
    terms.push_back({"transpose", "true"});
  }
  terms.push_back({"normalize", get_name(kNormalizationNames, manifest.input.normalization)});
  return terms;
}

std::vector<ContractTerm> describe_contract(const Manifest& manifest) {
  const auto join = [](const auto& values) { return fmt::to_string(fmt::join(values, ",")); };
  std::vector<std::string> activations;
  std::vector<std::string> maps;
  std::vector<std::string> masks;
  for (const OutputDescription& output : manifest.outputs) {
    if (output.map_labels.empty()) {
      activations.push_back(get_name(kActivationNames, output.activation));
    }
    std::vector<std::string>& labels = output.is_mask ? masks : maps;
    labels.insert(labels.end(), output.map_labels.begin(), output.map_labels.end());
  }
  std::vector<ContractTerm> terms = describe_preprocessing(manifest);
  terms.insert(terms.end(), {{"modalities", join(manifest.eligibility.modalities)},
                             {"body_parts", join(manifest.eligibility.body_parts)},
                             {"views", join(manifest.eligibility.views)},
                             {"output_activation", join(activations)}});
  std::vector<std::string> thresholds(manifest.thresholds.size());
  std::ranges::transform(manifest.thresholds, thresholds.begin(), [](const std::optional<double>& threshold) {
    return threshold ? fmt::to_string(*threshold) : kNoThreshold;
  });
  for (const ContractTerm& term : {ContractTerm{"thresholds", join(thresholds)},
                                   {"heat_maps", join(maps)},
                                   {"masks", join(masks)},
                                   {"vendor", manifest.vendor},
                                   {"intended_use", manifest.intended_use}}) {
    if (!term.value.empty()) {
      terms.push_back(term);
    }
  }
  return terms;
}

bool has_thresholds(const Manifest& manifest) {
  return std::ranges::any_of(manifest.thresholds, &std::optional<double>::has_value);
}

bool has_placeholder_labels(const Manifest& manifest) {
  constexpr std::string_view kPrefix = "class_";
  return std::ranges::any_of(manifest.labels, [&](const std::string& label) {
    return label.starts_with(kPrefix) && label.find_first_not_of("0123456789", kPrefix.size()) == std::string::npos;
  });
}

}  // namespace twinfer::model
