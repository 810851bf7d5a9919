// Kernels use the best instruction set that the CPU supports. All instruction sets give the same bits.
#pragma once

#include <string_view>

#include "base/result.h"

namespace twinfer::ring {

// Sets the best instruction set that this process may use: "avx512", "avx2" or "portable". Call it while no kernel
// runs.
Status restrict_instruction_set(std::string_view name);

// Calls restrict_instruction_set() with the environment variable TWINFER_INSTRUCTION_SET, unless it is unset or empty.
Status restrict_instruction_set_from_environment();

// The Highway target that the kernels run on, such as "AVX3_DL", "AVX2" or "SCALAR".
std::string_view get_active_target_name();

}  // namespace twinfer::ring
