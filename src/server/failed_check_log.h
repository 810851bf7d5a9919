// The OT checks that the partner has failed. Each failure may be a wrong guess of a secret's bits, and each pass after
// a guess reveals them, so a server allows only a few failures until its operator has looked into them.
#pragma once

#include <memory>

#include "base/event_loop.h"
#include "base/ids.h"
#include "model_store/disk.h"

namespace twinfer::server {

inline constexpr size_t kMaxFailedCheckCount = 3;

// Durably, by way of `partial_name`. An empty file needs no free data block.
Status create_empty_file(model_store::ModelDisk& directory, const std::string& name, const std::string& partial_name);

// One file per failure, named after its session, so that a crash does not reset the count. The operator clears it by
// deleting the files.
class FailedCheckLog {
 public:
  // Tasks on `executor` block on `directory`, which has `file_count` files and allows concurrent calls.
  FailedCheckLog(EventLoop& loop, Executor& executor, std::shared_ptr<model_store::ModelDisk> directory,
                 size_t file_count);

  // A session ends at its first failure. Blocks the loop for one synced write, since a partner that crashed the server
  // before a queued write would get a guess that is not counted. A failed write is retried on the executor.
  void record_failure(SessionId session_id);
  // Fails at kMaxFailedCheckCount failures, and while one is not durable or the copies are pending.
  Status check_partner() const;
  size_t get_failure_count() const { return file_count_ + unwritten_failures_.size(); }

  // For FailedCheckReplicator.
  const std::shared_ptr<model_store::ModelDisk>& get_directory() const { return directory_; }
  void set_failure_listener(Callback<void(SessionId)> listener) { on_failure_ = std::move(listener); }
  void set_replicating(bool is_replicating) { is_replicating_ = is_replicating; }
  // The directory has at least `file_count` files.
  void count_restored_failures(size_t file_count);

 private:
  void synchronize_directory();

  EventLoop& loop_;
  Executor& executor_;
  std::shared_ptr<model_store::ModelDisk> directory_;
  size_t file_count_;
  std::vector<SessionId> unwritten_failures_;
  Callback<void(SessionId)> on_failure_ = [](SessionId /*session_id*/) {};
  bool is_replicating_ = false;
  Lifetime lifetime_;
};

}  // namespace twinfer::server
