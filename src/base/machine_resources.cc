#include "base/machine_resources.h"

#include <absl/strings/str_split.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

#include "base/check.h"

namespace twinfer {
namespace {

// The file's first positive numbers. A group without a limit has no such file, or "max" or -1 in it.
std::vector<size_t> read_positive_numbers(const std::filesystem::path& path) {
  std::vector<size_t> numbers;
  std::ifstream file(path);
  for (int64_t number = 0; file >> number && number > 0;) {
    numbers.push_back(static_cast<size_t>(number));
  }
  return numbers;
}

void apply_group_limits(const std::filesystem::path& directory, ControlGroupLimits& limits) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    for (const size_t byte_count : read_positive_numbers(directory / name)) {
      limits.memory_bytes = std::min(limits.memory_bytes, byte_count);
    }
  }
  std::vector<size_t> times_us;  // The quota, and its period.
  for (const char* name : {"cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"}) {
    std::ranges::copy(read_positive_numbers(directory / name), std::back_inserter(times_us));
  }
  if (times_us.size() == 2) {
    limits.core_count = std::min(limits.core_count, (times_us[0] + times_us[1] - 1) / times_us[1]);
  }
}

}  // namespace

ControlGroupLimits read_control_group_limits(const std::filesystem::path& root_directory) {
  ControlGroupLimits limits;
  std::ifstream groups(root_directory / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    // The hierarchy's id, its controllers (none in v2), and the group's path.
    std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    fields.resize(3);
    // A container may see only its own group, at the hierarchy's root.
    std::filesystem::path directory = root_directory / "sys/fs/cgroup" / fields[1];
    apply_group_limits(directory, limits);
    for (const std::filesystem::path& name : std::filesystem::path(fields[2]).relative_path()) {
      apply_group_limits(directory /= name, limits);
    }
  }
  return limits;
}

size_t get_available_core_count() {
  cpu_set_t cores;
  TWINFER_CHECK(sched_getaffinity(0, sizeof(cores), &cores) == 0);
  static const size_t kQuotaCoreCount = read_control_group_limits("/").core_count;
  return std::min(static_cast<size_t>(CPU_COUNT(&cores)), kQuotaCoreCount);
}

size_t get_available_memory_bytes() {
  const auto machine_bytes = static_cast<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  return std::min(machine_bytes, read_control_group_limits("/").memory_bytes);
}

}  // namespace twinfer
