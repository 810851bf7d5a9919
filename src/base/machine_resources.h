// The cores and the memory that this process may use.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>

namespace twinfer {

// The lowest limits of a control group and its ancestors. SIZE_MAX is no limit.
struct ControlGroupLimits {
  size_t core_count = SIZE_MAX;  // The CPU quota, rounded up.
  size_t memory_bytes = SIZE_MAX;
};

// Of this process, for cgroup v1 and v2. `root_directory` contains proc/ and sys/.
ControlGroupLimits read_control_group_limits(const std::filesystem::path& root_directory);

// The cores in this process's affinity mask, or its control group's CPU quota if that is less.
size_t get_available_core_count();
// The machine's memory, or the limit of this process's control group if that is less.
size_t get_available_memory_bytes();

}  // namespace twinfer
