// One decoder child process, and the messages on its socket. Both ends are the same executable.
#pragma once

#include <sys/types.h>

#include <array>

#include "imaging/decoder_pool.h"

namespace twinfer::imaging {

// The first byte that a child sends.
inline constexpr char kReadyState = 1;
inline constexpr char kUnfilteredState = 2;

enum class DecoderTask : uint8_t { kReadPixels, kReadAttributes, kReadAttributesOfPrefix };

// Followed by the file.
struct DecoderRequest {
  DecoderTask task = DecoderTask::kReadPixels;
  uint64_t file_byte_count = 0;
  size_t pixel_task_count = 0;
  std::array<PixelTask, DecoderPool::kMaxPixelTaskCount> pixel_tasks;
};

// Followed by the pixel tasks' results, the serialized attributes, or the error message. A task's result is another
// response with its tensor, and then, if it has a preview, one with that or with nothing for the previous preview.
struct DecoderResponse {
  uint32_t payload_byte_count = 0;
  uint32_t is_error = 0;
};

// Both return false at the end of the stream and on errors. They subtract their waiting time from `*remaining_time`,
// without the time in which this process was suspended, and set errno to ETIMEDOUT once none remains.
bool send_bytes(int socket, const void* data, size_t byte_count, Duration* remaining_time = nullptr);
bool receive_bytes(int socket, void* data, size_t byte_count, Duration* remaining_time = nullptr);

// The default of 208 kB would switch between two processes over 100 times for one radiograph.
void enlarge_send_buffer(int socket);

// Unless `process_id` is 0, kills and reaps that child, closes `socket` and resets `process_id`. Returns the wait
// status.
int stop_child_process(pid_t& process_id, int socket);

class DecoderProcess {
 public:
  explicit DecoderProcess(const DecoderPoolOptions& options) : options_(options) {}
  ~DecoderProcess() { stop_process(); }

  Status start_process_if_stopped();
  // Starts the process if it is not running.
  Result<std::string> send_request(const DecoderRequest& request, std::string_view file_contents);

 private:
  Status start_process();
  // Returns the wait status.
  int stop_process() { return stop_child_process(process_id_, socket_); }
  Error describe_failure(bool has_timed_out);

  const DecoderPoolOptions& options_;
  pid_t process_id_ = 0;
  int socket_ = -1;
};

}  // namespace twinfer::imaging
