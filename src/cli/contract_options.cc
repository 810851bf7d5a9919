#include "cli/contract_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "base/file.h"
#include "compiler/onnx_importer.h"
#include "config/text_lines.h"
#include "model/contract.h"

namespace twinfer::cli {
namespace {

using model::ImageNormalization;
using model::NameTable;

constexpr std::string_view kMetadataPrefix = "twinfer.";
// ONNX's own key for the input range, with its values in lower case.
constexpr const char* kPixelRangeKey = "Image.NominalPixelRange";
const NameTable<std::string> kPixelRanges = {{"nominalrange_0_255", "0,255"},
                                             {"normalized_0_1", "0,1"},
                                             {"normalized_1_1", "-1,1"},
                                             {"nominalrange_16_235", "16,235"}};

template <typename Value>
void add_choice_option(CLI::App& group, const std::string& flag, Value& value, const NameTable<Value>& names,
                       const std::string& description) {
  group
      .add_option_function<std::string>(
          flag, [&](const std::string& name) { value = names.at(name); }, description)
      ->check(CLI::IsMember(names))
      ->default_str(model::get_name(names, value));
}

Result<std::vector<std::string>> read_labels(const std::string& path) {
  constexpr size_t kMaxFileBytes = 1 << 20;
  TWINFER_ASSIGN_OR_RETURN(const std::string text, read_file(path, kMaxFileBytes));
  if (text.find('\0') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "--labels-file {} is not UTF-8 text; convert it from UTF-16", path);
  }
  std::vector<std::string> labels = config::split_text_lines(text);
  if (labels.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--labels-file {} is empty, expected one label per line", path);
  }
  return labels;
}

bool starts_list_literal(std::string_view label) {
  return label.find_first_of("[({") == 0 &&
         (label.find_first_of("\"'") == 1 || label.find_first_of("])}") == std::string_view::npos);
}

std::string convert_to_flag(const std::string& name) { return "--" + absl::StrReplaceAll(name, {{"_", "-"}}); }

void replace_terms(const std::vector<std::string>& values, std::set<std::string>& terms) {
  if (!values.empty()) {
    terms.clear();
    for (const std::string& value : values) {
      terms.insert(absl::AsciiStrToUpper(absl::StripAsciiWhitespace(value)));
    }
  }
}

}  // namespace

CLI::Option* ContractOptions::add_list_option(const std::string& flag, auto& values, const std::string& description) {
  return group_.add_option(flag, values, description)->delimiter(',')->allow_extra_args(false);
}

ContractOptions::ContractOptions(CLI::App& command, compiler::CompileOptions& options)
    : group_(*command.add_option_group(
          "Contract", "Each may instead be in the ONNX file's metadata: twinfer.input_range for --input-range")),
      options_(options) {
  group_.set_help_flag();  // Otherwise the group has its own, which the metadata could name.
  add_list_option("--input-range", input_range_, "MIN,MAX: the values of black and white. Required");
  add_list_option("--mean", options.means, "Subtracted from the input: one value, or one per channel (default: 0)");
  add_list_option("--deviation", options.deviations, "Then divides the input, likewise (default: 1)");
  add_choice_option(group_, "--normalize", options.normalization, model::kNormalizationNames,
                    "Scale each resized image by its own extremes, or by its own mean and standard deviation");
  add_list_option("--input-size", input_size_, "HEIGHT,WIDTH, for an ONNX input whose size is dynamic");
  imaging::Preprocessing& preprocessing = options.preprocessing;
  add_choice_option(group_, "--resize", preprocessing.resize_mode, model::kResizeModeNames,
                    "Resize the whole image, its centre, the whole image before padding, or after padding");
  add_choice_option(group_, "--resize-filter", preprocessing.resize_filter, model::kResizeFilterNames,
                    "The library function that resized the training images");
  group_.add_option("--crop-fraction", preprocessing.crop_fraction,
                    "Resize to the input size divided by this, then crop the centre: 0.875 for 256 and 224");
  group_.add_option("--pad-level", preprocessing.pad_level, "Gray level of the padding, 0 to 255 (default: 0)");
  group_.add_option("--input-bits", preprocessing.input_bits,
                    "8 if the pipeline rounds the resized image to 8 bits, or 12 if it computes in floating point "
                    "(default: 12 for the skimage and torch filters, otherwise 8)");
  group_.add_flag("--truncate", preprocessing.truncates_levels,
                  "The pipeline rounds the windowed image down to 8 bits, as astype(np.uint8) does");
  group_.add_flag("--transpose", preprocessing.is_transposed,
                  "The pipeline exchanges rows and columns, as MONAI's LoadImage does. Heat maps stay upright");
  add_choice_option(group_, "--equalize", preprocessing.equalization, model::kEqualizationNames,
                    "Histogram equalisation, or a stretch to black and white, before the resize");
  group_.add_flag("--equalize-after-resize", preprocessing.equalizes_after_resize, "Equalise after the resize instead");
  group_.add_option("--clahe-clip-limit", preprocessing.clahe_clip_limit, "OpenCV's clipLimit, for --equalize clahe");
  add_choice_option(group_, "--windowing", preprocessing.windowing, model::kWindowingNames,
                    "DICOM black and white: the file's window, the image's extremes, or the range of its bits");
  add_list_option("--modalities", modalities_, "Eligible DICOM modalities, or * (default: CR,DX)");
  add_list_option("--body-parts", body_parts_, "Eligible DICOM body parts, or * (default: CHEST,LUNG,THORAX)");
  add_list_option("--views", views_, "Eligible DICOM views, or * (default: AP,PA)");
  add_list_option("--output-activation", activation_names_,
                  "Turns logits into scores; one value, or one per output. Required unless the graph ends in its own")
      ->check(CLI::IsMember(model::kActivationNames));
  add_list_option("--labels", options.labels, "Comma-separated class names. DICOM reports need them");
  add_list_option("--thresholds", thresholds_,
                  "For each label, the lowest score that is a finding, or none for a label such as normal");
  group_.add_flag("--heat-maps", options.has_heat_maps,
                  "Also return class activation maps, or the graph's own maps. They reveal more about the weights");
  group_.add_option("--vendor", options.vendor, "The vendor's name, for reports and overlays");
  group_.add_option("--intended-use", options.intended_use, "A statement for the reader of each report and overlay");
  command.add_option("--labels-file", labels_path_, "UTF-8 file with one class name per line")
      ->excludes(group_.get_option("--labels"));
}

bool ContractOptions::is_declared(const std::string& flag) const { return group_.count(flag) > 0; }

Status ContractOptions::apply_metadata(const std::string& key, const std::string& value) {
  const std::string flag = convert_to_flag(key.substr(kMetadataPrefix.size()));
  CLI::Option* option = group_.get_option_no_throw(flag);
  if (option == nullptr || flags_from_metadata_.contains(flag)) {
    return make_error(ErrorCode::kInvalidArgument, "the ONNX metadata key '{}' is unknown or repeated", key);
  }
  if (is_declared(flag) || (flag == "--labels" && !labels_path_.empty())) {
    return {};
  }
  if (absl::StripAsciiWhitespace(value).empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the ONNX metadata key '{}' has no value", key);
  }
  try {
    const bool is_list = option->get_delimiter() != '\0';
    option->add_result(
        std::string(absl::StripAsciiWhitespace(is_list ? absl::StrReplaceAll(value, {{", ", ","}}) : value)));
    option->run_callback();
  } catch (const CLI::Error& error) {
    return make_error(ErrorCode::kInvalidArgument, "the ONNX metadata key '{}' is invalid: {}", key, error.what());
  }
  flags_from_metadata_.insert(flag);
  return {};
}

Status ContractOptions::resolve_options(const std::filesystem::path& onnx_path) {
  TWINFER_ASSIGN_OR_RETURN(const compiler::OnnxMetadata metadata, compiler::read_onnx_metadata(onnx_path));
  for (const auto& [key, value] : metadata) {
    if (key.starts_with(kMetadataPrefix)) {
      TWINFER_RETURN_IF_ERROR(apply_metadata(key, value));
    }
  }
  if (const auto entry = metadata.find(kPixelRangeKey); entry != metadata.end() && !is_declared("--input-range")) {
    if (const auto range = kPixelRanges.find(absl::AsciiStrToLower(entry->second)); range != kPixelRanges.end()) {
      TWINFER_RETURN_IF_ERROR(apply_metadata("twinfer.input_range", range->second));
    }
  }
  if (!is_declared("--input-range") && options_.normalization != ImageNormalization::kStandardize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--input-range is required, since the ONNX file's metadata has no twinfer.input_range. Give the "
                      "values that black and white had in training, before any --mean and --deviation: for example "
                      "0,1 or 0,255 or -1024,1024. A graph that ends in logits also needs --output-activation");
  }
  std::tie(options_.black_value, options_.white_value) = input_range_;
  if (is_declared("--input-size")) {
    options_.input_size = input_size_;
  }
  if (is_declared("--crop-fraction")) {
    if (options_.preprocessing.crop_fraction == 0) {
      return make_error(ErrorCode::kInvalidArgument, "--crop-fraction is 0, expected the fraction that is kept");
    }
    if (!is_declared("--resize")) {
      options_.preprocessing.resize_mode = imaging::ResizeMode::kCenterCrop;
    }
  }
  options_.is_windowing_declared = is_declared("--windowing");
  if (!is_declared("--input-bits")) {
    options_.preprocessing.input_bits = compiler::get_default_input_bits(options_.preprocessing.resize_filter);
  }
  for (const std::string& name : activation_names_) {
    options_.output_activations.push_back(model::kActivationNames.at(name));
  }
  for (const std::string& text : thresholds_) {
    std::optional<double>& threshold = options_.thresholds.emplace_back();
    if (absl::StripAsciiWhitespace(text) != model::kNoThreshold && !absl::SimpleAtod(text, &threshold.emplace())) {
      return make_error(ErrorCode::kInvalidArgument, "--thresholds has the value '{}', expected a number or '{}'", text,
                        model::kNoThreshold);
    }
  }
  replace_terms(modalities_, options_.eligibility.modalities);
  replace_terms(body_parts_, options_.eligibility.body_parts);
  replace_terms(views_, options_.eligibility.views);
  if (!labels_path_.empty()) {
    TWINFER_ASSIGN_OR_RETURN(options_.labels, read_labels(labels_path_));
  }
  for (std::string& label : options_.labels) {
    absl::StripAsciiWhitespace(&label);
  }
  if (!options_.labels.empty() && starts_list_literal(options_.labels[0])) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the first label is {}, which starts a JSON or Python list; give --labels or twinfer.labels as "
                      "a,b,c, without brackets and quotes",
                      options_.labels[0]);
  }
  return {};
}

std::string ContractOptions::format_line(const std::string& flag, const std::string& value) const {
  const char* default_source = flag == "--output-activation" ? " (ONNX graph)" : " (default)";
  const char* source = flags_from_metadata_.contains(flag) ? " (ONNX metadata)"
                       : is_declared(flag)                 ? ""
                                                           : default_source;
  return fmt::format("  {:<24} {}{}\n", flag, value, source);
}

std::string ContractOptions::format_contract(const model::Manifest& manifest) const {
  const auto join = [](const auto& values) { return fmt::to_string(fmt::join(values, ",")); };
  const imaging::Preprocessing& preprocessing = manifest.preprocessing;
  std::string text = fmt::format("Contract, for an input of {}x{} pixels", preprocessing.height, preprocessing.width);
  if (const double fraction = preprocessing.crop_fraction; fraction != 0) {
    text += fmt::format(" that is cropped from at least {}x{}",
                        imaging::get_uncropped_length(preprocessing.height, fraction),
                        imaging::get_uncropped_length(preprocessing.width, fraction));
  }
  text += ":\n";
  if (options_.normalization != ImageNormalization::kStandardize) {
    text += format_line("--input-range", fmt::format("{},{}", options_.black_value, options_.white_value));
    text += format_line("--mean", join(options_.means));
    text += format_line("--deviation", join(options_.deviations));
  }
  for (const model::ContractTerm& term : model::describe_contract(manifest)) {
    if (term.name == "masks") {  // The graph decides which maps are masks.
      text += fmt::format("  {:<24} {} (ONNX graph)\n", term.name, term.value);
    } else if (term.name != "output_activation" || !manifest.labels.empty()) {
      text += format_line(convert_to_flag(term.name), term.value);
    }
  }
  if (labels_path_.empty() && !manifest.labels.empty()) {
    text += format_line("--labels",
                        options_.labels.empty() ? "class_0,..., which no DICOM report accepts" : join(manifest.labels));
  }
  return text;
}

}  // namespace twinfer::cli
