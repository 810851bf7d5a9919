#include "cli/result_backlog.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <numeric>

#include "base/file.h"
#include "base/testing/error_matcher.h"
#include "base/testing/simulated_event_loop.h"

namespace twinfer::cli {
namespace {

class ResultBacklogTest : public ::testing::Test {
 protected:
  static constexpr size_t kResultCount = 2 * ResultBacklog::kMaxResidentCount;

  ResultBacklogTest() { std::filesystem::create_directory(directory_); }
  ~ResultBacklogTest() override { std::filesystem::remove(directory_); }

  static std::vector<int64_t> create_logits(size_t index) {
    std::vector<int64_t> logits(1000 + index);
    std::iota(logits.begin(), logits.end(), -static_cast<int64_t>(index));
    return logits;
  }

  void fill_backlog() {
    for (size_t index = 0; index < kResultCount; ++index) {
      entries_.push_back(backlog_.add_logits(create_logits(index)));
      loop_.run_for(std::chrono::seconds(1));
    }
  }

  void expect_all_logits() {
    for (size_t index = 0; index < kResultCount; ++index) {
      EXPECT_EQ(*backlog_.read_logits(*entries_[index]), create_logits(index));
      const Result<std::vector<int64_t>> logits = backlog_.take_logits(*entries_[index]);
      ASSERT_TRUE(logits.is_ok());
      EXPECT_EQ(*logits, create_logits(index));
    }
  }

  std::filesystem::path find_backlog_file() const {
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      if (std::error_code ignored; std::filesystem::read_symlink(entry, ignored).parent_path() == directory_) {
        return entry;
      }
    }
    return {};
  }

  const std::filesystem::path directory_ =
      std::filesystem::canonical(::testing::TempDir()) / fmt::format("result-backlog-{}", getpid());
  testing::SimulatedEventLoop loop_;
  testing::SimulatedExecutor writer_{loop_};
  ResultBacklog backlog_{directory_, writer_};
  std::vector<std::shared_ptr<ResultBacklog::Entry>> entries_;
};

TEST_F(ResultBacklogTest, MovesALongBacklogToAnEncryptedFileWithoutAName) {
  fill_backlog();
  EXPECT_TRUE(std::filesystem::is_empty(directory_));
  const Result<std::string> contents = read_file(find_backlog_file(), size_t{1} << 20);
  ASSERT_TRUE(contents.is_ok());
  EXPECT_GE(contents->size(), (kResultCount - ResultBacklog::kMaxResidentCount) * 1000 * sizeof(int64_t));
  const int64_t logit = 500;
  EXPECT_EQ(contents->find(std::string_view(reinterpret_cast<const char*>(&logit), sizeof(logit))), std::string::npos);
  expect_all_logits();
}

TEST_F(ResultBacklogTest, KeepsTheLogitsInMemoryWithoutATemporaryDirectory) {
  std::filesystem::remove(directory_);
  fill_backlog();
  expect_all_logits();
}

size_t read_resident_mib() {
  size_t mapped_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * static_cast<size_t>(getpagesize()) >> 20;
}

// A full directory has the same effect.
TEST_F(ResultBacklogTest, DISABLED_BoundsItsMemoryWithoutATemporaryDirectory) {
  std::filesystem::remove(directory_);
  const size_t initial_mib = read_resident_mib();
  for (size_t index = 0; index < 8 * ResultBacklog::kMaxResidentCount; ++index) {
    entries_.push_back(backlog_.add_logits(std::vector<int64_t>((1 << 20) / sizeof(int64_t), 1)));
    loop_.run_for(std::chrono::seconds(1));
  }
  EXPECT_LE(read_resident_mib(), initial_mib + 4 * ResultBacklog::kMaxResidentCount);
}

TEST_F(ResultBacklogTest, ReturnsNoCorruptLogits) {
  fill_backlog();
  const int descriptor = open(find_backlog_file().c_str(), O_WRONLY | O_CLOEXEC);
  ASSERT_EQ(write(descriptor, "corrupt!", 8), 8);
  close(descriptor);
  EXPECT_THAT(backlog_.take_logits(*entries_[ResultBacklog::kMaxResidentCount]),
              IsError(ErrorCode::kIoFailure, "corrupt"));
}

// The two flips cancel in a sum of the words.
TEST_F(ResultBacklogTest, ReturnsNoLogitsWithTwoFlippedSignBits) {
  fill_backlog();
  const int descriptor = open(find_backlog_file().c_str(), O_RDWR | O_CLOEXEC);
  std::array<uint64_t, 2> words{};
  ASSERT_EQ(pread(descriptor, words.data(), sizeof(words), 0), sizeof(words));
  for (uint64_t& word : words) {
    word ^= uint64_t{1} << 63;
  }
  ASSERT_EQ(pwrite(descriptor, words.data(), sizeof(words), 0), sizeof(words));
  close(descriptor);
  EXPECT_THAT(backlog_.take_logits(*entries_[ResultBacklog::kMaxResidentCount]),
              IsError(ErrorCode::kIoFailure, "corrupt"));
}

}  // namespace
}  // namespace twinfer::cli
