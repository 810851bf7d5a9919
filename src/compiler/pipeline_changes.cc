#include "compiler/pipeline_changes.h"

#include <fmt/format.h>

#include "model/contract.h"

namespace twinfer::compiler {
namespace {

using imaging::ResizeFilter;

// scikit-image pads with 0, which is this gray level in a range around 0, such as TorchXRayVision's.
constexpr uint32_t kMiddlePadLevel = 128;

template <typename Value, typename Function>
void add_choices(std::vector<PipelineChange>& changes, const std::string& flag, const model::NameTable<Value>& names,
                 Function assign) {
  for (const auto& [name, value] : names) {
    changes.push_back({flag, fmt::format("{} {}", flag, name),
                       [assign, choice = value](CompileOptions& options) { assign(options, choice); }});
  }
}

void add_scaling(std::vector<PipelineChange>& changes, double black, double white,
                 const std::vector<double>& means = {0}, const std::vector<double>& deviations = {1}) {
  changes.push_back({"scaling",
                     fmt::format("--input-range={},{} --mean {} --deviation {}", black, white, fmt::join(means, ","),
                                 fmt::join(deviations, ",")),
                     [=](CompileOptions& options) {
                       options.black_value = black;
                       options.white_value = white;
                       options.means = means;
                       options.deviations = deviations;
                       options.normalization = model::ImageNormalization::kNone;
                     }});
}

// The description has the flags that differ from `declared`.
PipelineChange create_filter_change(const imaging::Preprocessing& declared, ResizeFilter filter, uint32_t input_bits,
                                    std::optional<uint32_t> pad_level = {}) {
  std::vector<std::string> flags;
  if (filter != declared.resize_filter) {
    flags.push_back("--resize-filter " + model::get_name(model::kResizeFilterNames, filter));
  }
  if (pad_level.value_or(declared.pad_level) != declared.pad_level) {
    flags.push_back(fmt::format("--pad-level {}", *pad_level));
  }
  if (input_bits != declared.input_bits || (input_bits != get_default_input_bits(filter) && !flags.empty())) {
    flags.push_back(fmt::format("--input-bits {}", input_bits));
  }
  return {"--resize-filter", fmt::to_string(fmt::join(flags, " ")), [=](CompileOptions& options) {
            imaging::Preprocessing& preprocessing = options.preprocessing;
            preprocessing.resize_filter = filter;
            preprocessing.input_bits = input_bits;
            preprocessing.pad_level = pad_level.value_or(preprocessing.pad_level);
          }};
}

// A filter's arithmetic matters as much as the filter, so each pair is one change.
void add_filters(std::vector<PipelineChange>& changes, const imaging::Preprocessing& declared) {
  for (const auto& [name, filter] : model::kResizeFilterNames) {
    if (get_default_input_bits(filter) == imaging::kMinInputBits) {
      changes.push_back(create_filter_change(declared, filter, imaging::kMinInputBits));
    }
  }
  for (const auto& [name, filter] : model::kResizeFilterNames) {
    if (filter != ResizeFilter::kSkimage) {
      changes.push_back(create_filter_change(declared, filter, kFloatingPointInputBits));
    }
  }
  for (const uint32_t pad_level : {0U, kMiddlePadLevel}) {
    changes.push_back(create_filter_change(declared, ResizeFilter::kSkimage, kFloatingPointInputBits, pad_level));
  }
}

std::vector<PipelineChange> list_changes(const CompileOptions& declared) {
  std::vector<PipelineChange> changes = {
      {kPolaritySubject, "images with black and white exchanged, which the graph must then do"}};
  for (const auto& [black, white] : {std::pair(0, 1), {0, 255}, {-1, 1}, {-1024, 1024}}) {
    add_scaling(changes, black, white);
  }
  add_scaling(changes, 0, 1, {0.5});
  // ImageNet's statistics: for each channel, for the first one, and their means.
  add_scaling(changes, 0, 1, {0.485, 0.456, 0.406}, {0.229, 0.224, 0.225});
  add_scaling(changes, 0, 1, {0.485}, {0.229});
  add_scaling(changes, 0, 1, {0.449}, {0.226});
  changes.push_back({"scaling", "--normalize standardize", [](CompileOptions& options) {
                       options.normalization = model::ImageNormalization::kStandardize;
                       options.means = {0};
                       options.deviations = {1};
                     }});
  changes.push_back({"normalization", "--normalize min-max",
                     [](CompileOptions& options) { options.normalization = model::ImageNormalization::kMinMax; }});
  changes.push_back({"--resize", "--resize center-crop --crop-fraction 0.875", [](CompileOptions& options) {
                       options.preprocessing.resize_mode = imaging::ResizeMode::kCenterCrop;
                       options.preprocessing.crop_fraction = 0.875;
                     }});
  add_choices(changes, "--output-activation", model::kActivationNames,
              [](CompileOptions& options, auto value) { options.output_activations = {value}; });
  add_choices(changes, "--resize", model::kResizeModeNames, [](CompileOptions& options, auto value) {
    options.preprocessing.resize_mode = value;
    options.preprocessing.crop_fraction = 0;
  });
  add_filters(changes, declared.preprocessing);
  const bool is_transposed = declared.preprocessing.is_transposed;
  changes.push_back({"--transpose", is_transposed ? "no --transpose" : "--transpose",
                     [=](CompileOptions& options) { options.preprocessing.is_transposed = !is_transposed; }});
  const bool truncates_levels = declared.preprocessing.truncates_levels;
  changes.push_back({"--truncate", truncates_levels ? "no --truncate" : "--truncate",
                     [=](CompileOptions& options) { options.preprocessing.truncates_levels = !truncates_levels; }});
  add_choices(changes, "--equalize", model::kEqualizationNames, [](CompileOptions& options, auto value) {
    options.preprocessing.equalization = value;
    options.preprocessing.clahe_clip_limit = value == imaging::Equalization::kClahe ? 2 : 0;
  });
  std::ranges::find(changes, "--equalize clahe", &PipelineChange::description)->description += " --clahe-clip-limit 2";
  add_choices(changes, "--windowing", model::kWindowingNames,
              [](CompileOptions& options, auto value) { options.preprocessing.windowing = value; });
  return changes;
}

}  // namespace

std::vector<std::vector<PipelineChange>> list_pipeline_steps(const CompileOptions& declared) {
  const std::vector<PipelineChange> changes = list_changes(declared);
  std::vector<std::vector<PipelineChange>> steps;
  steps.reserve(changes.size());
  for (const PipelineChange& change : changes) {
    steps.push_back({change});
  }
  const auto find_change = [&](std::string_view description) {
    return *std::ranges::find(changes, description, &PipelineChange::description);
  };
  const imaging::Preprocessing& preprocessing = declared.preprocessing;
  // TorchXRayVision's XRayCenterCrop and XRayResizer, without and with its read_xray_dcm() or normalize().
  steps.push_back(
      {find_change("--resize xrv-center-crop"),
       create_filter_change(preprocessing, ResizeFilter::kSkimage, kFloatingPointInputBits, kMiddlePadLevel)});
  steps.push_back(steps.back());
  steps.back().insert(steps.back().end(), {find_change("--windowing bit-depth"),
                                           find_change("--input-range=-1024,1024 --mean 0 --deviation 1")});
  // MONAI's LoadImage and Resize, without and with ScaleIntensity before or after it.
  std::vector<PipelineChange> monai = {
      create_filter_change(preprocessing, ResizeFilter::kTorchArea, kFloatingPointInputBits)};
  if (!preprocessing.is_transposed) {
    monai.push_back(find_change("--transpose"));
  }
  steps.push_back(monai);
  for (const char* scaling : {"--equalize min-max", "--normalize min-max"}) {
    steps.push_back(monai);
    steps.back().insert(steps.back().end(), {find_change("--windowing min-max"), find_change(scaling)});
  }
  return steps;
}

}  // namespace twinfer::compiler
