// A power loss keeps only what was synced. This test copies each of the spool's files whenever SQLite syncs it, and
// recovers from the copies.
#include <atomic>
#include <latch>
#include <thread>

#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

// While it exists, it is SQLite's default file system.
class SyncRecorder {
 public:
  explicit SyncRecorder(std::filesystem::path directory) : directory_(std::move(directory)) {
    std::filesystem::create_directories(directory_);
    instance = this;
    file_system_.zName = "sync_recorder";
    file_system_.xOpen = open_file;
    sqlite3_vfs_register(&file_system_, 1);
  }
  ~SyncRecorder() {
    sqlite3_vfs_unregister(&file_system_);
    sqlite3_vfs_register(real_file_system_, 1);
  }

  void copy_synced_files(const std::filesystem::path& target) {
    const std::lock_guard lock(mutex_);
    std::filesystem::copy(directory_, target);
  }
  size_t get_sync_count() const { return sync_count_; }

 private:
  struct OpenFile {
    std::filesystem::path path;
    const sqlite3_io_methods* real_methods;
    sqlite3_io_methods methods;
  };

  static int open_file(sqlite3_vfs*, const char* path, sqlite3_file* file, int flags, int* result_flags) {
    const int code = instance->real_file_system_->xOpen(instance->real_file_system_, path, file, flags, result_flags);
    const std::lock_guard lock(instance->mutex_);
    if (code == SQLITE_OK && std::string_view(path).find("recovered") == std::string_view::npos) {
      OpenFile& entry = instance->files_[file] = {path, file->pMethods, *file->pMethods};
      entry.methods.xSync = sync_file;
      file->pMethods = &entry.methods;
    }
    return code;
  }

  static int sync_file(sqlite3_file* file, int flags) {
    const std::lock_guard lock(instance->mutex_);
    const OpenFile& entry = instance->files_.at(file);
    if (!entry.path.string().ends_with("-journal")) {  // Used only while the schema is created.
      std::filesystem::copy(entry.path, instance->directory_, std::filesystem::copy_options::overwrite_existing);
    }
    ++instance->sync_count_;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    return entry.real_methods->xSync(file, flags);
  }

  static inline SyncRecorder* instance = nullptr;
  const std::filesystem::path directory_;
  sqlite3_vfs* const real_file_system_ = sqlite3_vfs_find(nullptr);
  sqlite3_vfs file_system_ = *real_file_system_;
  std::mutex mutex_;
  std::map<sqlite3_file*, OpenFile> files_;
  std::atomic<size_t> sync_count_ = 0;
};

class SpoolPowerLossTest : public testing::SpoolFixture {
 protected:
  SpoolPowerLossTest() {
    spool_.reset();
    std::filesystem::copy(directory_ / "spool.sqlite", directory_ / "synced");
    reopen_spool();
  }
  ~SpoolPowerLossTest() override { spool_.reset(); }

  std::shared_ptr<Spool> recover_spool() {
    const std::filesystem::path target = directory_ / fmt::format("recovered{}", recovery_count_++);
    recorder_.copy_synced_files(target);
    auto spool = *Spool::open_spool({.data_directory = target, .key_file = directory_ / kDefaultKeyFileName});
    EXPECT_TRUE(spool->get_reports().release_all_holds().is_ok());  // The copy counts as a restore.
    return spool;
  }

  SyncRecorder recorder_{directory_ / "synced"};
  size_t recovery_count_ = 0;
};

TEST_F(SpoolPowerLossTest, EveryConfirmedWriteSurvives) {
  for (int round = 0; round < 6; ++round) {
    const std::string preview(200'000, char(round));
    const RequestRecord record = add_request({.delivery_context = "context", .preview = preview});
    EXPECT_EQ(recover_spool()->exchange_work({.slots = SlotTable()})->requests.at(0).record.id, record.id);
    EXPECT_EQ(*recover_spool()->get_database().run_read([&](Transaction& transaction) -> Result<std::string> {
      return load_preview(transaction, load_row(transaction, record.id.to_bytes()).value());
    }),
              preview);

    end_pending_requests();
    if (round % 2 == 0) {
      ASSERT_TRUE(spool_->run_maintenance().is_ok());
    }
    EXPECT_EQ(recover_spool()->get_reports().claim_report({})->value().record.logits_fixed_point,
              compute_reference(record));

    ASSERT_TRUE(spool_->get_reports().mark_delivered(*claim_report()).is_ok());
    EXPECT_FALSE(*recover_spool()->get_reports().claim_report({}));
    EXPECT_EQ(recover_spool()->list_recent(100)->size(), round + 1);
  }
}

TEST_F(SpoolPowerLossTest, ConcurrentRequestsShareSyncsAndAllSurvive) {
  std::vector<NewRequest> requests(64);
  std::ranges::generate(requests, [&] { return create_request({}); });
  const size_t initial_sync_count = recorder_.get_sync_count();
  std::latch start(ptrdiff_t(requests.size()));
  std::vector<std::jthread> threads(requests.size());
  std::ranges::transform(requests, threads.begin(), [&](const NewRequest& request) {
    return std::jthread([&] {
      start.arrive_and_wait();
      EXPECT_TRUE(spool_->get_admission().add_request(request).is_ok());
    });
  });
  threads.clear();
  EXPECT_LT(recorder_.get_sync_count() - initial_sync_count, requests.size());
  EXPECT_EQ(recover_spool()->list_recent(100)->size(), requests.size());
}

}  // namespace
}  // namespace twinfer::gateway
