#include "gateway/core/access_log.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/chrono.h>
#include <spdlog/sinks/sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>

#include "gateway/core/json.h"

namespace twinfer::gateway {
namespace {

// Keeps a line below journald's limit of 48 KiB.
constexpr size_t kMaxIdCountPerLine = 1000;
// A later poll counts as a new read of every result.
constexpr Duration kMaxPollInterval = std::chrono::minutes(1);
constexpr Duration kLineWriteTimeout = std::chrono::seconds(2);

Status append_text(const std::filesystem::path& path, std::string_view text) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  errno = descriptor < 0 ? errno : ENOSPC;  // A short write sets none.
  const bool is_written = descriptor >= 0 && write(descriptor, text.data(), text.size()) == std::ssize(text) &&
                          (text.empty() || fdatasync(descriptor) == 0 || errno == EINVAL);  // A pipe has no sync.
  const int error_number = errno;
  if (descriptor >= 0) {
    close(descriptor);
  }
  return is_written ? Status()
                    : make_error(ErrorCode::kIoFailure, "cannot write access_log_file {}: {}", path.string(),
                                 std::generic_category().message(error_number));
}

// As after a short write.
bool ends_within_line(const std::filesystem::path& path) {
  std::error_code error;
  char last_byte = '\n';
  if (std::filesystem::is_regular_file(path, error)) {
    std::ifstream(path).seekg(-1, std::ios::end).get(last_byte);
  }
  return last_byte != '\n';
}

// Bypasses the logger, so that `log_level` drops no entry.
void write_to_process_log(const std::string& line) {
  const std::string text = "access " + line;
  for (const spdlog::sink_ptr& sink : spdlog::default_logger()->sinks()) {
    sink->log({spdlog::default_logger()->name(), spdlog::level::info, text});
  }
}

}  // namespace

std::string format_time(WallTime time) {
  const int64_t milliseconds = time.time_since_epoch() / std::chrono::milliseconds(1);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::time_t{milliseconds / 1000}), milliseconds % 1000);
}

Status AccessLog::create_file() const { return path_.empty() ? Status() : append_text(path_, ""); }

Status AccessLog::write_line(const std::string& line) const {
  std::unique_lock lock(mutex_);
  if (!stalled_write_.valid() || stalled_write_.wait_for(Duration()) == std::future_status::ready) {
    if (unwritten_text_.empty()) {
      std::promise<Status> promise;
      next_write_ = promise.get_future();
      writer_.submit(0, [this, promise = std::move(promise)]() mutable {
        std::unique_lock text_lock(mutex_);
        const std::string text = std::exchange(unwritten_text_, {});
        text_lock.unlock();
        promise.set_value(append_text(path_, (ends_within_line(path_) ? "\n" : "") + text));
      });
    }
    unwritten_text_ += line + '\n';
    const std::shared_future<Status> write = next_write_;
    lock.unlock();
    if (write.wait_for(kLineWriteTimeout) == std::future_status::ready) {
      return write.get();
    }
    lock.lock();
    stalled_write_ = write;
  }
  return make_error(ErrorCode::kUnavailable, "a write to access_log_file {} has not ended within {:g} s",
                    path_.string(), to_seconds(kLineWriteTimeout));
}

void AccessLog::record_event(const Caller& caller, const AccessEvent& event) const {
  Json entry = {{"time", format_time(get_wall_time())}, {"client", caller.name},  {"address", caller.address},
                {"protocol", caller.protocol},          {"action", event.action}, {"outcome", event.outcome}};
  if (!caller.certificate_name.empty()) {
    entry["certificate"] = caller.certificate_name;
  }
  for (const std::string& id : event.exclusion_ids) {
    entry["exclusion_ids"].push_back(absl::BytesToHexString(id));
  }
  size_t index = 0;
  do {
    if (event.action == "cancel" && event.outcome == "ok") {
      entry["ended_count"] = std::clamp(event.ended_count, index, index + kMaxIdCountPerLine) - index;
    }
    Json& ids = entry["request_ids"] = Json::array();
    for (; index < event.request_ids.size() && ids.size() < kMaxIdCountPerLine; ++index) {
      ids.push_back(event.request_ids[index].to_hex());
    }
    const std::string line = format_json(entry);
    const Status status = path_.empty() ? Status() : write_line(line);
    if (!status.is_ok()) {
      spdlog::error("{}", status.get_error().message);
    }
    if (path_.empty() || !status.is_ok() || is_copied_) {
      write_to_process_log(line);
    }
  } while (index < event.request_ids.size());
}

void AccessLog::record_listing(const Caller& caller, std::vector<RequestId> request_ids) {
  const TimePoint now = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  std::erase_if(listings_, [&](const auto& entry) { return now > entry.second.time + kMaxPollInterval; });
  const Listing previous = std::exchange(listings_[caller], {now, request_ids});
  lock.unlock();
  std::erase_if(request_ids, [&](RequestId id) { return std::ranges::count(previous.request_ids, id) > 0; });
  if (!request_ids.empty()) {
    record_event(caller, {"read", std::move(request_ids)});
  }
}

}  // namespace twinfer::gateway
