#include "imaging/decoder_worker.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "imaging/system_call_filter.h"

namespace twinfer::imaging {
namespace {

// Ends a worker that is still decoding after the pool's process has died. Above any DecoderPoolOptions::timeout in use.
constexpr unsigned kOrphanTimeoutS = 600;

// Passes references to the kernel's pages, so no byte enters this process. The pipe ends with the call, so no worker
// inherits it.
bool forward_bytes(int source, int destination, size_t byte_count) {
  constexpr int kPipeByteCount = 1 << 20;
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0) {
    return false;
  }
  fcntl(ends[1], F_SETPIPE_SZ, kPipeByteCount);  // The default size also works.
  size_t received_count = 0;
  size_t sent_count = 0;
  for (ssize_t count = 1; count > 0 && sent_count < byte_count;) {
    const bool is_empty = received_count == sent_count;
    count =
        TEMP_FAILURE_RETRY(is_empty ? splice(source, nullptr, ends[1], nullptr, byte_count - sent_count, 0)
                                    : splice(ends[0], nullptr, destination, nullptr, received_count - sent_count, 0));
    (is_empty ? received_count : sent_count) += std::max<ssize_t>(count, 0);
  }
  std::ranges::for_each(ends, close);
  return sent_count == byte_count;
}

[[noreturn]] void exit_with_wait_status(int wait_status) {
  if (WIFSIGNALED(wait_status)) {
    sigset_t no_signals;
    sigemptyset(&no_signals);
    pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
    std::ignore = std::signal(WTERMSIG(wait_status), SIG_DFL);
    std::ignore = std::raise(WTERMSIG(wait_status));
  }
  _exit(WEXITSTATUS(wait_status));
}

// The pool sees only this process, and would blame the file for the timeout of a suspended worker.
void exit_if_worker_is_suspended(int /*signal_number*/) {
  const int error_number = errno;
  if (siginfo_t information{}; waitid(P_ALL, 0, &information, WSTOPPED | WNOHANG) == 0 && information.si_pid != 0) {
    kill(getpid(), SIGKILL);
  }
  errno = error_number;
}

}  // namespace

char DecoderWorker::restart_worker() {
  stop_worker();
  std::ignore = std::signal(SIGCHLD, exit_if_worker_is_suspended);
  std::ignore = std::signal(SIGPIPE, SIG_IGN);  // splice() has no MSG_NOSIGNAL.
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()) != 0) {
    return 0;
  }
  enlarge_send_buffer(sockets[0]);
  enlarge_send_buffer(sockets[1]);
  const pid_t parent_id = getpid();
  const pid_t process_id = fork();
  if (process_id == 0) {
    close(sockets[0]);
    if (dup2(sockets[1], STDIN_FILENO) == STDIN_FILENO && close(sockets[1]) == 0 &&
        prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_id) {
      run_worker();
    }
    syscall(SYS_exit_group, 0);  // A sanitizer's exit handlers need system calls that the filter denies.
  }
  close(sockets[1]);
  if (process_id < 0) {
    close(sockets[0]);
    return 0;
  }
  process_id_ = process_id;
  socket_ = sockets[0];
  char state = 0;
  return receive_bytes(socket_, &state, 1) ? state : char{0};
}

void DecoderWorker::run_worker() const {
  const bool is_filtered = install_system_call_filter().is_ok();
  DecoderRequest request;
  if (!send_bytes(STDIN_FILENO, is_filtered ? &kReadyState : &kUnfilteredState, 1) || !is_filtered ||
      !receive_bytes(STDIN_FILENO, &request, sizeof(request))) {
    return;
  }
  const auto contents = std::make_unique_for_overwrite<char[]>(request.file_byte_count);
  if (!receive_bytes(STDIN_FILENO, contents.get(), request.file_byte_count)) {
    return;
  }
  alarm(kOrphanTimeoutS);
  const Result<std::string> result = answer_request_(request, {contents.get(), request.file_byte_count});
  alarm(0);
  const std::string& payload = result.is_ok() ? *result : result.get_error().message;
  const DecoderResponse response = {static_cast<uint32_t>(payload.size()), !result.is_ok()};
  if (send_bytes(STDIN_FILENO, &response, sizeof(response))) {
    send_bytes(STDIN_FILENO, payload.data(), payload.size());
  }
}

void DecoderWorker::forward_request(const DecoderRequest& request) {
  // An idle worker is readable only if it has died.
  pollfd descriptor = {socket_, POLLIN};
  const bool is_running = (process_id_ != 0 && poll(&descriptor, 1, 0) == 0) || restart_worker() == kReadyState;
  // The pool limits this process's memory after the first worker has started.
  if (rlimit limits{};
      !is_running || getrlimit(RLIMIT_AS, &limits) != 0 || prlimit(process_id_, RLIMIT_AS, &limits, nullptr) != 0) {
    exit_with_wait_status(W_EXITCODE(0, SIGKILL));  // The pool then does not blame the file.
  }
  DecoderResponse response;
  if (!send_bytes(socket_, &request, sizeof(request)) ||
      !forward_bytes(STDIN_FILENO, socket_, request.file_byte_count) ||
      !receive_bytes(socket_, &response, sizeof(response)) || !send_bytes(STDIN_FILENO, &response, sizeof(response)) ||
      !forward_bytes(socket_, STDIN_FILENO, response.payload_byte_count)) {
    exit_with_wait_status(stop_worker());
  }
}

}  // namespace twinfer::imaging
