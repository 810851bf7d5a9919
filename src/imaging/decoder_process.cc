#include "imaging/decoder_process.h"
#include "imaging/overlay/preview.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <fstream>
#include <system_error>

namespace twinfer::imaging {
namespace {

// For each task.
constexpr size_t kMaxPayloadByteCount = sizeof(float) * 3 * kMaxTensorSideLength * kMaxTensorSideLength +
                                        size_t{4} * kMaxPreviewSideLength * kMaxPreviewSideLength;

// Returns false if no time remains. A call that outlasts its poll timeout was suspended, and counts as that timeout.
bool wait_for_socket(pollfd descriptor, Duration* remaining_time) {
  constexpr std::chrono::milliseconds kPollTimeout(100);
  const TimePoint start_time = std::chrono::steady_clock::now();
  poll(&descriptor, 1, remaining_time == nullptr ? -1 : static_cast<int>(kPollTimeout.count()));
  if (remaining_time == nullptr) {
    return true;
  }
  *remaining_time -= std::min<Duration>(std::chrono::steady_clock::now() - start_time, kPollTimeout);
  return *remaining_time > Duration::zero();
}

template <typename Transfer>
bool transfer_bytes(int socket, short event, size_t byte_count, Duration* remaining_time, Transfer transfer) {
  for (size_t offset = 0; offset < byte_count;) {
    errno = 0;
    if (const ssize_t transferred_count = transfer(offset); transferred_count > 0) {
      offset += transferred_count;
    } else if (errno == EAGAIN || errno == EINTR) {
      if (!wait_for_socket({socket, event}, remaining_time)) {
        errno = ETIMEDOUT;
        return false;
      }
    } else {
      return false;
    }
  }
  return true;
}

// The limit is added to the address space that the loaded program already has, which is terabytes under a sanitizer.
bool limit_memory(pid_t process_id, size_t byte_count) {
  size_t page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process_id)) >> page_count;
  // A lower inherited limit stays, since only a privileged process may raise one.
  rlimit limits{};
  getrlimit(RLIMIT_AS, &limits);
  limits.rlim_max = limits.rlim_cur = std::min<rlim_t>(limits.rlim_cur, page_count * getpagesize() + byte_count);
  return prlimit(process_id, RLIMIT_AS, &limits, nullptr) == 0;
}

}  // namespace

bool send_bytes(int socket, const void* data, size_t byte_count, Duration* remaining_time) {
  return transfer_bytes(socket, POLLOUT, byte_count, remaining_time, [&](size_t offset) {
    return send(socket, static_cast<const char*>(data) + offset, byte_count - offset, MSG_DONTWAIT | MSG_NOSIGNAL);
  });
}

bool receive_bytes(int socket, void* data, size_t byte_count, Duration* remaining_time) {
  return transfer_bytes(socket, POLLIN, byte_count, remaining_time, [&](size_t offset) {
    return recv(socket, static_cast<char*>(data) + offset, byte_count - offset, MSG_DONTWAIT);
  });
}

void enlarge_send_buffer(int socket) {
  constexpr int kSendBufferByteCount = 4 << 20;
  setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &kSendBufferByteCount, sizeof(kSendBufferByteCount));
}

Status DecoderProcess::start_process_if_stopped() {
  // An idle process is readable only if it has died, which is not the next file's fault.
  if (pollfd descriptor = {socket_, POLLIN}; process_id_ != 0 && poll(&descriptor, 1, 0) == 0) {
    return {};
  }
  stop_process();
  return start_process();
}

Result<std::string> DecoderProcess::send_request(const DecoderRequest& request, std::string_view file_contents) {
  TWINFER_RETURN_IF_ERROR(start_process_if_stopped());
  Duration remaining_time = options_.timeout;
  DecoderResponse response;
  if (!send_bytes(socket_, &request, sizeof(request), &remaining_time) ||
      !send_bytes(socket_, file_contents.data(), file_contents.size(), &remaining_time) ||
      !receive_bytes(socket_, &response, sizeof(response), &remaining_time) ||
      response.payload_byte_count > kMaxPayloadByteCount * std::max<size_t>(request.pixel_task_count, 1)) {
    return describe_failure(errno == ETIMEDOUT);
  }
  std::string payload(response.payload_byte_count, '\0');
  if (!receive_bytes(socket_, payload.data(), payload.size(), &remaining_time)) {
    return describe_failure(errno == ETIMEDOUT);
  }
  if (response.is_error != 0) {
    return Error{ErrorCode::kInvalidArgument, std::move(payload)};
  }
  return payload;
}

Status DecoderProcess::start_process() {
  const auto make_start_error = [](int error_number) {
    return make_error(ErrorCode::kUnavailable, "cannot start a decoder process: {}",
                      std::generic_category().message(error_number));
  };
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_start_error(errno);
  }
  std::ranges::for_each(sockets, enlarge_send_buffer);
  std::vector<char*> arguments;
  arguments.reserve(options_.command.size() + 1);
  for (const std::string& argument : options_.command) {
    arguments.push_back(const_cast<char*>(argument.c_str()));
  }
  arguments.push_back(nullptr);
  // A worker's heap is fresh for each file, and its faults of 4 KiB pages would take a third of its time.
  std::string tunables = "GLIBC_TUNABLES=glibc.malloc.hugetlb=1";
  std::vector<char*> variables = {tunables.data()};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    variables.push_back(*variable);
  }
  variables.push_back(nullptr);
  // The child gets no other descriptor, and libraries that print attribute values cannot reach the parent's log.
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, sockets[1], STDIN_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  // In its own process group, the child does not get a terminal's SIGINT while the parent drains.
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  const int error_number =
      posix_spawn(&process_id_, arguments[0], &actions, &attributes, arguments.data(), variables.data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  close(sockets[1]);
  if (error_number != 0) {
    close(sockets[0]);
    process_id_ = 0;
    return make_start_error(error_number);
  }
  socket_ = sockets[0];
  char state = 0;
  Duration remaining_time = options_.timeout;
  if (!receive_bytes(socket_, &state, 1, &remaining_time) || state == kUnfilteredState) {
    stop_process();
    return make_error(ErrorCode::kUnavailable, "the decoder process {}",
                      state == kUnfilteredState ? "cannot install its seccomp filter, which the kernel must support"
                                                : "did not become ready");
  }
  if (!limit_memory(process_id_, options_.memory_limit_bytes)) {
    const int limit_error_number = errno;
    stop_process();
    return add_context(make_start_error(limit_error_number), "prlimit");
  }
  return {};
}

int stop_child_process(pid_t& process_id, int socket) {
  int wait_status = 0;
  if (process_id != 0) {
    kill(process_id, SIGKILL);
    TEMP_FAILURE_RETRY(waitpid(process_id, &wait_status, 0));
    close(socket);
    process_id = 0;
  }
  return wait_status;
}

Error DecoderProcess::describe_failure(bool has_timed_out) {
  siginfo_t stop_information{};
  waitid(P_PID, process_id_, &stop_information, WSTOPPED | WNOHANG | WNOWAIT);
  const int wait_status = stop_process();
  if (stop_information.si_pid != 0) {
    return make_error(ErrorCode::kUnavailable, "the decoder process was suspended");
  }
  if (has_timed_out) {
    return make_error(ErrorCode::kInvalidArgument, "decoding the file took longer than the limit of {} s",
                      to_seconds(options_.timeout));
  }
  // SIGKILL and SIGTERM come from outside, so the same file may succeed later. A worker's alarm precedes the timeout
  // only if this process was suspended.
  const int signal_number = WIFSIGNALED(wait_status) ? WTERMSIG(wait_status) : 0;
  if (signal_number == SIGKILL || signal_number == SIGTERM || signal_number == SIGALRM) {
    return make_error(ErrorCode::kUnavailable, "the decoder process was killed with SIG{}",
                      sigabbrev_np(signal_number));
  }
  return make_error(ErrorCode::kInvalidArgument, "the file crashed the decoder ({})",
                    signal_number != 0 ? fmt::format("signal {}", signal_number)
                                       : fmt::format("exit code {}", WEXITSTATUS(wait_status)));
}

}  // namespace twinfer::imaging
