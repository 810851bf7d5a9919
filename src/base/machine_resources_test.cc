#include "base/machine_resources.h"

#include <gtest/gtest.h>

#include <fstream>
#include <map>
#include <string>

namespace twinfer {
namespace {

ControlGroupLimits read_limits_of_files(const std::map<std::string, std::string>& files) {
  std::string directory = ::testing::TempDir() + "cgroup-XXXXXX";
  EXPECT_NE(mkdtemp(directory.data()), nullptr);
  for (const auto& [name, contents] : files) {
    const std::filesystem::path path = std::filesystem::path(directory) / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << contents << '\n';
  }
  const ControlGroupLimits limits = read_control_group_limits(directory);
  std::filesystem::remove_all(directory);
  return limits;
}

TEST(MachineResourcesTest, TheLowestLimitOfAGroupAndItsAncestorsApplies) {
  const ControlGroupLimits limits =
      read_limits_of_files({{"proc/self/cgroup", "0::/system.slice/twinfer@a:b.service"},
                            {"sys/fs/cgroup/system.slice/memory.max", "8589934592"},
                            {"sys/fs/cgroup/system.slice/cpu.max", "max 100000"},
                            {"sys/fs/cgroup/system.slice/other.service/memory.max", "4096"},
                            {"sys/fs/cgroup/system.slice/twinfer@a:b.service/memory.max", "max"},
                            {"sys/fs/cgroup/system.slice/twinfer@a:b.service/memory.high", "17179869184"},
                            {"sys/fs/cgroup/system.slice/twinfer@a:b.service/cpu.max", "250000 100000"}});
  EXPECT_EQ(limits.memory_bytes, size_t{8} << 30);
  EXPECT_EQ(limits.core_count, 3);
}

TEST(MachineResourcesTest, AVersion1ContainerHasItsLimitsAtTheRootOfEachHierarchy) {
  const ControlGroupLimits limits =
      read_limits_of_files({{"proc/self/cgroup", "4:memory:/docker/1f\n2:cpu,cpuacct:/docker/1f"},
                            {"sys/fs/cgroup/memory/memory.limit_in_bytes", "1073741824"},
                            {"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000"},
                            {"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000"}});
  EXPECT_EQ(limits.memory_bytes, size_t{1} << 30);
  EXPECT_EQ(limits.core_count, 1);
}

TEST(MachineResourcesTest, AGroupWithoutLimitsHasNone) {
  const ControlGroupLimits limits = read_limits_of_files({{"proc/self/cgroup", "1:cpu:/\n0::/"},
                                                          {"sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1"},
                                                          {"sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000"}});
  EXPECT_EQ(limits.memory_bytes, SIZE_MAX);
  EXPECT_EQ(limits.core_count, SIZE_MAX);
}

}  // namespace
}  // namespace twinfer
