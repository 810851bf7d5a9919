// The entry point of the benchmarks whose only argument is a compiled model.
#pragma once

#include <fmt/core.h>

#include <span>
#include <string_view>

#include "model/model_file.h"
#include "ring/instruction_set.h"

namespace twinfer {

// Returns the exit code.
inline int run_model_benchmark(std::span<char*> arguments, std::string_view description,
                               Status (*measure_model)(const model::CompiledModel&)) {
  if (arguments.size() != 2 || arguments[1][0] == '-') {
    fmt::print("{}\nExample: {} chest.twm\n", description, arguments[0]);
    return arguments.size() == 2 && arguments[1] == std::string_view("--help") ? 0 : 2;
  }
  const Status status = [&]() -> Status {
    TWINFER_RETURN_IF_ERROR(ring::restrict_instruction_set_from_environment());
    TWINFER_ASSIGN_OR_RETURN(const model::CompiledModel model, model::read_model_file(arguments[1]));
    fmt::print("Kernels: {}\n", ring::get_active_target_name());
    return measure_model(model);
  }();
  if (!status.is_ok()) {
    fmt::print(stderr, "error: {}\n", status.get_error().message);
  }
  return status.is_ok() ? 0 : 1;
}

}  // namespace twinfer
