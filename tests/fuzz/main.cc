// libFuzzer's entry points. libFuzzer ignores arguments that begin with two dashes:
//   fuzz --write-seeds=DIRECTORY      creates one corpus directory for each target
//   fuzz --target=NAME CORPUS ...     runs one target
#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>
#include <span>

#include "fuzz/targets.h"

namespace twinfer::fuzz {
namespace {

Targets targets;
const Target* selected_target = nullptr;

void write_seeds(const std::filesystem::path& directory) {
  for (const auto& [name, target] : targets) {
    std::filesystem::create_directories(directory / name);
    size_t index = 0;
    for (const std::string& seed : target.generate_seeds ? target.generate_seeds() : std::vector<std::string>()) {
      std::ofstream(directory / name / fmt::format("seed{}", index++)) << seed;
    }
  }
}

}  // namespace

extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  spdlog::set_level(spdlog::level::critical);
  add_file_targets(targets);
  add_fleet_targets(targets);
  add_framing_targets(targets);
  add_hospital_targets(targets);
  add_message_targets(targets);
  for (const std::string argument : std::span(*arguments, *argument_count)) {
    const std::string value = argument.substr(argument.find('=') + 1);
    if (argument.starts_with("--write-seeds=")) {
      write_seeds(value);
      std::exit(0);
    }
    if (argument.starts_with("--target=") && targets.contains(value)) {
      selected_target = &targets.at(value);
      return 0;
    }
  }
  fmt::print(stderr, "expected --write-seeds=DIRECTORY, or --target= with one of:\n");
  for (const auto& [name, target] : targets) {
    fmt::print(stderr, "  {}\n", name);
  }
  std::exit(2);
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  selected_target->run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}

}  // namespace twinfer::fuzz
