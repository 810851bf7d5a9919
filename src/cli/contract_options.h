// The options of `model compile` with which a vendor declares a model's contract: its preprocessing, its eligible
// inputs and the meaning of its outputs. Each comes from a flag or else from the ONNX file's metadata.
#pragma once

#include <CLI/CLI.hpp>
#include <set>

#include "compiler/compiler.h"

namespace twinfer::cli {

class ContractOptions {
 public:
  // Adds the flags to `command`. They write to `options`, which must outlive this object.
  ContractOptions(CLI::App& command, compiler::CompileOptions& options);
  ContractOptions(const ContractOptions&) = delete;
  ContractOptions& operator=(const ContractOptions&) = delete;

  // Completes the options after parsing. The metadata key twinfer.input_range stands for --input-range, and likewise
  // for the others. Fails if a required option is in neither.
  Status resolve_options(const std::filesystem::path& onnx_path);

  // Several lines that state what was used, and where it came from.
  std::string format_contract(const model::Manifest& manifest) const;

 private:
  CLI::Option* add_list_option(const std::string& flag, auto& values, const std::string& description);
  Status apply_metadata(const std::string& key, const std::string& value);
  bool is_declared(const std::string& flag) const;
  std::string format_line(const std::string& flag, const std::string& value) const;

  CLI::App& group_;
  compiler::CompileOptions& options_;
  std::string labels_path_;
  std::pair<double, double> input_range_ = {0, 1};
  std::pair<uint32_t, uint32_t> input_size_;
  std::vector<std::string> activation_names_;
  std::vector<std::string> thresholds_;
  std::vector<std::string> modalities_;
  std::vector<std::string> body_parts_;
  std::vector<std::string> views_;
  std::set<std::string> flags_from_metadata_;
};

}  // namespace twinfer::cli
