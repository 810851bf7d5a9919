// twinfer model compile
#include <fmt/format.h>
#include <malloc.h>

#include <map>
#include <memory>

#include "cli/command.h"
#include "cli/contract_options.h"
#include "cli/planned_model.h"
#include "cli/progress_bar.h"
#include "compiler/compiler.h"
#include "model/model_file.h"
#include "model/validation_record.h"

namespace twinfer::cli {
namespace {

struct CompileArguments {
  std::string onnx_path;
  std::string calibration_directory;
  std::string output_path;
  std::string conversion = "table";
  compiler::CompileOptions options;
};

const std::map<std::string, model::Conversion> kConversions = {{"table", model::Conversion::kTable},
                                                               {"adder", model::Conversion::kAdder}};

// Calibration allocates and frees every tensor once per scan. Returning them to the kernel takes up to a third of the
// time.
void retain_freed_memory() {
  constexpr int kMaxHeapAllocationBytes = 32 << 20;
  mallopt(M_MMAP_THRESHOLD, kMaxHeapAllocationBytes);
  mallopt(M_TOP_PAD, 2 * kMaxHeapAllocationBytes);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
}

// Nothing but the vendor can tell whether the labels of several outputs are in the right order.
void print_output_labels(const model::Manifest& manifest) {
  std::span<const std::string> labels = manifest.labels;
  for (size_t index = 0; !labels.empty(); ++index) {
    const size_t label_count = model::get_output_shape(manifest, index).get_element_count();
    if (label_count < manifest.labels.size()) {
      fmt::print("Output '{}' has the labels {}.\n", manifest.outputs[index].name,
                 fmt::join(labels.first(label_count), ","));
    }
    labels = labels.subspan(label_count);
  }
}

void print_cost_estimate(const model::CompiledModel& draft) {
  const Hardware hardware;
  if (const auto planned = create_planned_model(draft, protocol::Mode::kPair, hardware); planned.is_ok()) {
    const ScanCost cost(**planned);
    fmt::print(stderr,
               "Estimate without dealers: about {:.1f} s per scan at {} ms and {} Mbit/s, with {} flights and {:.0f} "
               "MB each way\n",
               predict_idle_latency_s(cost, hardware), hardware.round_trip_ms, hardware.bandwidth_mbit_s,
               cost.flight_count, static_cast<double>(cost.peer_bytes + cost.generation_bytes) / 1e6);
  }
}

// The widest rings hold only short sums in the triples that a pair generates itself.
void print_need_for_dealers(const model::CompiledModel& model) {
  if (const auto planned = create_planned_model(model, protocol::Mode::kPair, Hardware()); !planned.is_ok()) {
    fmt::print("Only a cluster with dealers can serve this model, which a larger --tolerance avoids: {}\n",
               planned.get_error().message);
  }
}

Result<compiler::Compilation> compile_with_progress(const CompileArguments& arguments) {
  StagedProgressBar progress;
  compiler::CompileOptions options = arguments.options;
  options.report_progress = std::bind_front(&StagedProgressBar::show_progress, &progress);
  options.report_draft = print_cost_estimate;
  return compiler::compile_model(arguments.onnx_path, arguments.calibration_directory, options);
}

Status run_compile(CompileArguments& arguments, ContractOptions& contract) {
  if (std::error_code error; std::filesystem::equivalent(arguments.onnx_path, arguments.output_path, error)) {
    return make_error(ErrorCode::kInvalidArgument, "--output would overwrite the ONNX model {}", arguments.onnx_path);
  }
  TWINFER_RETURN_IF_ERROR(contract.resolve_options(arguments.onnx_path));
  retain_freed_memory();
  fmt::print(stderr, "Compiling {}\n", arguments.onnx_path);
  TWINFER_ASSIGN_OR_RETURN(auto compilation, compile_with_progress(arguments));
  compilation.model.manifest.program.conversion = kConversions.at(arguments.conversion);
  TWINFER_RETURN_IF_ERROR(model::write_model_file(arguments.output_path, compilation.model));
  fmt::print("{}", contract.format_contract(compilation.model.manifest));
  print_output_labels(compilation.model.manifest);
  fmt::print(
      "Wrote {}: takes {} images, calibrated on {} and perturbed copies of them, and proved free of overflow.\n{}",
      arguments.output_path, compilation.model.manifest.preprocessing.channel_count == 1 ? "gray" : "colour",
      compilation.accuracy.calibration_image_count, compiler::format_accuracy_report(compilation.accuracy));
  fmt::print("{}",
             compiler::format_score_evidence(compilation.expected_scores, compilation.model.manifest.preprocessing));
  for (const model::OutputDescription& output : compilation.model.manifest.outputs) {
    if (!output.score_functions.empty()) {
      fmt::print("Clients compute the arithmetic after the activation of output '{}', so its constants are public.\n",
                 output.name);
    }
  }
  if (compilation.model.manifest.program.word_bits == 64) {
    print_need_for_dealers(compilation.model);
  }
  if (const Status status = model::check_publishable_model(compilation.model); !status.is_ok()) {
    fmt::print("Not ready for hospitals: {}\n", status.get_error().message);
  }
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
                  "Directory of typical scans: at least 8, and 100 to publish outside a local cluster; of over 512, a "
                  "sample and those beyond its ranges are used")
      ->required();
  command.add_option("--output", arguments->output_path, "Model file to write; it holds the weights in the clear")
      ->required();
  command
      .add_option("--expected-scores", arguments->options.expected_scores_path,
                  "CSV file of image names and your own pipeline's scores, which the compiled model must reproduce. "
                  "To publish outside a local cluster: at least 20 files in their original size")
      ->check(CLI::ExistingFile);
  command.add_option("--tolerance", arguments->options.tolerance, "Largest allowed score error against float32")
      ->capture_default_str();
  command.add_flag(
      "--colour", arguments->options.keeps_colour,
      "Keep a model's three input channels (default: one gray channel, if the calibration images are gray)");
  command
      .add_option("--conversion", arguments->conversion,
                  "Protocol of the non-linear layers; adder gives the same scores more slowly, as a benchmark baseline")
      ->check(CLI::IsMember(kConversions))
      ->capture_default_str();
  const auto contract = std::make_shared<ContractOptions>(command, arguments->options);
  command.footer(
      "Example:\n  twinfer model compile model.onnx --name chest --calibration scans --output chest.twm \\\n"
      "      --input-range 0,1 --output-activation softmax --labels normal,bacterial,viral");
  set_action(command, [arguments, contract] { return run_compile(*arguments, *contract); });
}

}  // namespace twinfer::cli
