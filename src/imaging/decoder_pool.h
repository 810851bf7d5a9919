// Decodes untrusted files in child processes, so that a decoder that crashes, hangs or exhausts its memory fails one
// file and nothing else. Each child forks a worker for each request: see decoder_worker.h.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "imaging/dicom_attributes.h"
#include "imaging/pixel_task.h"

namespace twinfer::imaging {

struct DecoderPoolOptions {
  // The most files that are decoded at once. A process starts at the latest when it is first needed.
  size_t process_count = 1;
  Duration timeout = std::chrono::seconds(60);
  size_t memory_limit_bytes = size_t{3} << 30;  // Per process.
  // A program that calls serve_decoder_requests().
  std::vector<std::string> command = {"/proc/self/exe", "decoder"};
};

class DecoderProcess;
struct DecoderRequest;

// Thread-safe. A call blocks until a process is free and has answered, so it belongs on a worker thread. A bad file,
// including one that kills its decoder, is kInvalidArgument. A process that cannot start, or is killed, is
// kUnavailable.
class DecoderPool {
 public:
  static constexpr size_t kMaxPixelTaskCount = 8;

  explicit DecoderPool(DecoderPoolOptions options);
  // No call may be in progress.
  ~DecoderPool();

  // Starts every process now, so that the first burst of files does not wait for that. No call may be in progress.
  Status start_processes();

  // The results equal those of the functions with the same names in this namespace. model::prepare_scan() combines
  // them.
  Result<PixelTensor> preprocess_image(std::string_view file_contents, const Preprocessing& preprocessing,
                                       bool checks_content = false, Preview* preview = nullptr);
  // At most kMaxPixelTaskCount tasks.
  PixelResults run_pixel_tasks(std::string_view file_contents, std::span<const PixelTask> tasks);
  Result<DicomAttributes> read_dicom_attributes(std::string_view file_contents);

 private:
  Result<std::string> call_decoder(DecoderRequest request, std::string_view file_contents);

  const DecoderPoolOptions options_;
  std::mutex mutex_;
  std::condition_variable process_released_;
  std::vector<std::unique_ptr<DecoderProcess>> idle_processes_;
};

// The body of a child process: answers requests on standard input, a socket, until the pool closes it.
Status serve_decoder_requests();

}  // namespace twinfer::imaging
