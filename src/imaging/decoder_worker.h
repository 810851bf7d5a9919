// A sandboxed fork of a decoder process, which answers one request.
//
// A file that compromises a worker reaches no other file: the worker has neither the pool's socket nor any memory of an
// earlier worker, and is killed after its response. Its parent only splices bytes, and never has them in memory.
#pragma once

#include <functional>

#include "imaging/decoder_process.h"

namespace twinfer::imaging {

// For a process with one thread, whose standard input is the pool's socket.
class DecoderWorker {
 public:
  using RequestHandler = std::function<Result<std::string>(const DecoderRequest&, std::string_view file_contents)>;

  explicit DecoderWorker(RequestHandler answer_request) : answer_request_(std::move(answer_request)) {}
  ~DecoderWorker() { stop_worker(); }

  // Replaces the worker. Returns kReadyState, kUnfilteredState, or 0 if no process has started.
  char restart_worker();
  // Forwards the file that follows `request`, and the worker's response. If the worker dies first, this process ends
  // with the same signal or exit code.
  void forward_request(const DecoderRequest& request);

 private:
  void run_worker() const;
  // Returns the wait status.
  int stop_worker() { return stop_child_process(process_id_, socket_); }

  const RequestHandler answer_request_;
  pid_t process_id_ = 0;
  int socket_ = -1;
};

}  // namespace twinfer::imaging
