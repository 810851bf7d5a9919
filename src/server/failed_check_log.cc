#include "server/failed_check_log.h"

#include <spdlog/spdlog.h>

namespace twinfer::server {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(1);

Status write_failure(model_store::ModelDisk& directory, SessionId session_id) {
  return create_empty_file(directory, session_id.to_hex(), session_id.to_hex() + ".partial");
}

Result<size_t> write_and_count_files(model_store::ModelDisk& directory, const std::vector<SessionId>& sessions) {
  for (const SessionId& session_id : sessions) {
    TWINFER_RETURN_IF_ERROR(write_failure(directory, session_id));
  }
  TWINFER_ASSIGN_OR_RETURN(const auto sizes, directory.list_files());
  return sizes.size();
}

}  // namespace

Status create_empty_file(model_store::ModelDisk& directory, const std::string& name, const std::string& partial_name) {
  TWINFER_RETURN_IF_ERROR(directory.write_at(partial_name, 0, {}));
  return directory.commit_file(partial_name, name);
}

FailedCheckLog::FailedCheckLog(EventLoop& loop, Executor& executor, std::shared_ptr<model_store::ModelDisk> directory,
                               size_t file_count)
    : loop_(loop), executor_(executor), directory_(std::move(directory)), file_count_(file_count) {
  if (file_count_ > 0) {
    synchronize_directory();
  }
}

void FailedCheckLog::record_failure(SessionId session_id) {
  spdlog::error("the partner failed an OT check in session {}", session_id.to_hex());
  if (write_failure(*directory_, session_id).is_ok()) {
    ++file_count_;
  } else {
    unwritten_failures_.push_back(session_id);
  }
  synchronize_directory();
  on_failure_(session_id);
}

void FailedCheckLog::count_restored_failures(size_t file_count) {
  if (file_count > get_failure_count()) {
    file_count_ = file_count;
    synchronize_directory();
  }
}

// Repeats while there is a failure, to retry its write and to notice the deletion of its file.
void FailedCheckLog::synchronize_directory() {
  lifetime_.cancel_callbacks();
  run_in_background(
      executor_, 0, loop_,
      [directory = directory_, sessions = unwritten_failures_] { return write_and_count_files(*directory, sessions); },
      lifetime_.bind_callback([this](const Result<size_t>& file_count) {
        if (file_count.is_ok()) {
          file_count_ = *file_count;
          unwritten_failures_.clear();
        } else {
          spdlog::warn("cannot update failed_checks: {}", file_count.get_error().message);
        }
        if (get_failure_count() > 0) {
          loop_.post_after(kPollInterval, lifetime_.bind_callback([this] { synchronize_directory(); }));
        }
      }));
}

Status FailedCheckLog::check_partner() const {
  if (!unwritten_failures_.empty()) {
    return make_error(ErrorCode::kUnavailable, "a failed OT check is not on the disk yet");
  }
  if (file_count_ >= kMaxFailedCheckCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the partner failed {} OT checks, and is refused until the operator empties the directory "
                      "failed_checks in data_directory",
                      file_count_);
  }
  if (is_replicating_) {
    return make_error(ErrorCode::kUnavailable, "the server is exchanging failed OT checks with its operator's servers");
  }
  return {};
}

}  // namespace twinfer::server
