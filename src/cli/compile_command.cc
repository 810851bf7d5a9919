// twinfer model compile
#include <absl/strings/ascii.h>

#include <map>
#include <memory>

#include "base/file.h"
#include "cli/command.h"
#include "compiler/compiler.h"
#include "config/text_lines.h"
#include "model/model_file.h"

namespace twinfer::cli {
namespace {

struct CompileArguments {
  std::string onnx_path;
  std::string calibration_directory;
  std::string output_path;
  std::string labels_path;
  std::pair<double, double> input_range = {0, 1};
  std::string output_activation;
  std::string resize_mode = "stretch";
  std::string windowing = "file";
  std::string conversion = "table";
  compiler::CompileOptions options;
};

const std::map<std::string, model::OutputActivation> kActivations = {{"softmax", model::OutputActivation::kSoftmax},
                                                                     {"sigmoid", model::OutputActivation::kSigmoid},
                                                                     {"none", model::OutputActivation::kNone}};

const std::map<std::string, model::Conversion> kConversions = {{"table", model::Conversion::kTable},
                                                               {"adder", model::Conversion::kAdder}};

const std::map<std::string, imaging::ResizeMode> kResizeModes = {{"stretch", imaging::ResizeMode::kStretch},
                                                                 {"center-crop", imaging::ResizeMode::kCenterCrop}};
const std::map<std::string, imaging::Windowing> kWindowings = {{"file", imaging::Windowing::kFromFile},
                                                               {"min-max", imaging::Windowing::kMinMax},
                                                               {"bit-depth", imaging::Windowing::kBitDepth}};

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

Status run_compile(CompileArguments arguments) {
  compiler::CompileOptions& options = arguments.options;
  if (!arguments.labels_path.empty()) {
    TWINFER_ASSIGN_OR_RETURN(options.labels, read_labels(arguments.labels_path));
  }
  for (std::string& label : options.labels) {
    absl::StripAsciiWhitespace(&label);
  }
  std::tie(options.black_value, options.white_value) = arguments.input_range;
  options.resize_mode = kResizeModes.at(arguments.resize_mode);
  options.windowing = kWindowings.at(arguments.windowing);
  if (!arguments.output_activation.empty()) {
    options.output_activation = kActivations.at(arguments.output_activation);
  }
  if (std::error_code error; std::filesystem::equivalent(arguments.onnx_path, arguments.output_path, error)) {
    return make_error(ErrorCode::kInvalidArgument, "--output would overwrite the ONNX model {}", arguments.onnx_path);
  }
  fmt::print(stderr, "Compiling {}\n", arguments.onnx_path);
  TWINFER_ASSIGN_OR_RETURN(auto compilation,
                           compiler::compile_model(arguments.onnx_path, arguments.calibration_directory, options));
  compilation.model.manifest.program.conversion = kConversions.at(arguments.conversion);
  TWINFER_RETURN_IF_ERROR(model::write_model_file(arguments.output_path, compilation.model));
  const compiler::AccuracyReport& accuracy = compilation.accuracy;
  fmt::print(
      "Wrote {}: calibrated on {} images, and proved free of overflow for every input.\n"
      "Against float32, on {} held-out images:\n"
      "  largest score error  {:.5f} (tolerance {})\n"
      "  largest logit error  {:.5f} (RMS {:.5f})\n"
      "  clamped activations  {:.6f}%\n",
      arguments.output_path, compilation.calibration_image_count, accuracy.image_count, accuracy.max_score_error,
      options.tolerance, accuracy.max_logit_error, accuracy.rms_logit_error, 100 * accuracy.clamped_fraction);
  return {};
}

}  // namespace

void add_compile_command(CLI::App& parent) {
  auto arguments = std::make_shared<CompileArguments>();
  CLI::App& command = *parent.add_subcommand("compile", "Compile an ONNX model to an integer program");
  command.add_option("model", arguments->onnx_path, "ONNX file")->required();
  command.add_option("--name", arguments->options.name, "Name under which hospitals request the model")->required();
  command
      .add_option("--calibration", arguments->calibration_directory,
                  "Directory of typical scans: at least 8, preferably over 100; at most 512 are used")
      ->required();
  command.add_option("--output", arguments->output_path, "Model file to write; it holds the weights in the clear")
      ->required();
  command.add_option("--labels", arguments->options.labels, "Comma-separated class names (default: class_0,...)")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--labels-file", arguments->labels_path, "UTF-8 file with one class name per line")
      ->excludes("--labels");
  command.add_option("--input-range", arguments->input_range, "MIN,MAX: the values of black and white (default: 0,1)")
      ->delimiter(',');
  command
      .add_option("--mean", arguments->options.means,
                  "Subtracted from the input: one value, or one per channel (default: 0)")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--deviation", arguments->options.deviations, "Then divides the input, likewise (default: 1)")
      ->delimiter(',')
      ->allow_extra_args(false);
  command
      .add_option("--resize", arguments->resize_mode,
                  "Resize the whole image, or its centre with the model's aspect ratio")
      ->check(CLI::IsMember(kResizeModes))
      ->capture_default_str();
  command
      .add_option("--windowing", arguments->windowing,
                  "DICOM black and white: the file's window, the image's extremes, or the range of its bits")
      ->check(CLI::IsMember(kWindowings))
      ->capture_default_str();
  command
      .add_option("--output-activation", arguments->output_activation,
                  "Turns logits into scores (default: softmax, or sigmoid for a single logit)")
      ->check(CLI::IsMember(kActivations));
  command.add_option("--tolerance", arguments->options.tolerance, "Largest allowed score error against float32")
      ->capture_default_str();
  command
      .add_option("--conversion", arguments->conversion,
                  "Protocol of the non-linear layers; adder gives the same scores more slowly, as a benchmark baseline")
      ->check(CLI::IsMember(kConversions))
      ->capture_default_str();
  command.footer(
      "Example:\n  twinfer model compile models/chest_small.onnx --name chest --calibration scans \\\n"
      "      --labels normal,bacterial,viral --output chest.twm");
  set_action(command, [arguments] { return run_compile(*arguments); });
}

}  // namespace twinfer::cli
