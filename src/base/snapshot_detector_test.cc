#include "base/snapshot_detector.h"

#include <unistd.h>

#include <fstream>

#include "base/testing/error_matcher.h"

namespace twinfer {
namespace {

class SnapshotDetectorTest : public ::testing::Test {
 protected:
  static constexpr int kDisruptionMarkerOffset = 16;
  static constexpr int kFlagsOffset = 24;
  static constexpr int kGenerationCounterOffset = 104;

  SnapshotDetectorTest() { std::ofstream(path_) << "VCLK" << std::string(4092, '\0'); }
  ~SnapshotDetectorTest() override { std::filesystem::remove(path_); }

  void write_field(int offset, uint64_t value) const {
    std::fstream(path_).seekp(offset).write(reinterpret_cast<const char*>(&value), sizeof(value));
  }

  const std::filesystem::path path_ = fmt::format("{}/vmclock-{}", ::testing::TempDir(), getpid());
};

TEST_F(SnapshotDetectorTest, TellsARestoreFromALiveMigration) {
  write_field(kFlagsOffset, 1 << 8);
  write_field(kGenerationCounterOffset, 7);
  const SnapshotDetector detector(path_);
  ASSERT_TRUE(detector.get_status().is_ok());
  write_field(kDisruptionMarkerOffset, 1);
  EXPECT_FALSE(detector.is_restored());
  write_field(kGenerationCounterOffset, 8);
  EXPECT_TRUE(detector.is_restored());
}

TEST_F(SnapshotDetectorTest, CountsEachDisruptionWithoutAGenerationCounter) {
  const SnapshotDetector detector(path_);
  EXPECT_FALSE(detector.is_restored());
  write_field(kDisruptionMarkerOffset, 1);
  EXPECT_TRUE(detector.is_restored());
}

TEST_F(SnapshotDetectorTest, ReportsAMissingOrInvalidDevice) {
  EXPECT_THAT(SnapshotDetector(path_.string() + "-missing").get_status(), IsError(ErrorCode::kNotFound, "cannot map"));
  write_field(0, 0);
  const SnapshotDetector detector(path_);
  EXPECT_THAT(detector.get_status(), IsError(ErrorCode::kIoFailure, "magic"));
  write_field(kDisruptionMarkerOffset, 1);
  EXPECT_FALSE(detector.is_restored());
}

}  // namespace
}  // namespace twinfer
