#pragma once

#include <functional>
#include <string_view>

namespace twinfer::compiler {

// Gets a stage's name, and how many of its scans are done. Called from any thread, but never concurrently.
using ProgressCallback = std::function<void(std::string_view stage, size_t done_count, size_t total_count)>;

}  // namespace twinfer::compiler
