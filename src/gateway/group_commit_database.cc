#include "gateway/group_commit_database.h"

namespace twinfer::gateway {

Status GroupCommitDatabase::commit_write(const Operation& operation) {
  Write write{operation};
  std::unique_lock lock(queue_mutex_);
  queued_writes_.push_back(&write);
  group_committed_.wait(lock, [&] { return write.status || !is_committing_; });
  if (write.status) {
    return *write.status;
  }
  is_committing_ = true;
  const std::vector<Write*> group = std::exchange(queued_writes_, {});
  lock.unlock();
  Status status = commit_group(group);
  lock.lock();
  for (Write* member : group) {
    member->status = status;
  }
  is_committing_ = false;
  group_committed_.notify_all();
  return status;
}

Status GroupCommitDatabase::run_exclusively(const Operation& operation) {
  const std::lock_guard lock(database_mutex_);
  return operation(database_);
}

Status GroupCommitDatabase::commit_group(const std::vector<Write*>& group) {
  const std::lock_guard lock(database_mutex_);
  return database_.run_transaction([&]() -> Status {
    for (const Write* write : group) {
      TWINFER_RETURN_IF_ERROR(write->operation(database_));
    }
    return database_.check_file_exists();
  });
}

}  // namespace twinfer::gateway
