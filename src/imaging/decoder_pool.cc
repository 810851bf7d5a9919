#include "imaging/decoder_pool.h"

#include <malloc.h>
#include <unistd.h>

#include <cstring>
#include <future>

#include "imaging/decoder_process.h"
#include "imaging/decoder_worker.h"
#include "imaging/dicom/dataset.h"
#include "imaging/overlay/preview.h"

namespace twinfer::imaging {
namespace {

constexpr size_t kTypicalHeaderByteCount = size_t{128} << 10;
// Page faults on fresh buffers would take most of the time for an uncompressed file.
constexpr int kRetainedHeapByteCount = 128 << 20;
constexpr int kMaxHeapAllocationByteCount = 32 << 20;

Result<std::string> answer_request(const DecoderRequest& request, std::string_view file_contents) {
  try {
    if (request.task == DecoderTask::kReadAttributes || request.task == DecoderTask::kReadAttributesOfPrefix) {
      TWINFER_ASSIGN_OR_RETURN(
          const DicomAttributes attributes,
          read_dicom_attributes(file_contents, request.task == DecoderTask::kReadAttributesOfPrefix));
      return serialize_dicom_attributes(attributes);
    }
    Preview preview;
    TWINFER_ASSIGN_OR_RETURN(const PixelTensor tensor, preprocess_image(file_contents, request.preprocessing,
                                                                        request.task == DecoderTask::kReadCheckedPixels,
                                                                        request.has_preview ? &preview : nullptr));
    return std::string(reinterpret_cast<const char*>(tensor.data()), tensor.size() * sizeof(float)) +
           (request.has_preview ? encode_preview(preview, PreviewCoding::kRaw) : "");
  } catch (const std::bad_alloc&) {
    return make_error(ErrorCode::kInvalidArgument, "decoding the file needs more memory than the limit allows");
  }
}

}  // namespace

DecoderPool::DecoderPool(DecoderPoolOptions options) : options_(std::move(options)) {
  TWINFER_CHECK(options_.process_count > 0 && !options_.command.empty());
  for (size_t index = 0; index < options_.process_count; ++index) {
    idle_processes_.push_back(std::make_unique<DecoderProcess>(options_));
  }
}

DecoderPool::~DecoderPool() = default;

Status DecoderPool::start_processes() {
  std::vector<std::future<Status>> statuses;
  statuses.reserve(idle_processes_.size());
  for (const auto& process : idle_processes_) {
    statuses.push_back(std::async(std::launch::async, &DecoderProcess::start_process_if_stopped, process.get()));
  }
  for (std::future<Status>& status : statuses) {
    TWINFER_RETURN_IF_ERROR(status.get());
  }
  return {};
}

Result<PixelTensor> DecoderPool::preprocess_image(std::string_view file_contents, const Preprocessing& preprocessing,
                                                  bool checks_content, Preview* preview) {
  const DecoderTask task = checks_content ? DecoderTask::kReadCheckedPixels : DecoderTask::kReadPixels;
  TWINFER_ASSIGN_OR_RETURN(
      const std::string payload,
      call_decoder({.task = task, .preprocessing = preprocessing, .has_preview = preview != nullptr}, file_contents));
  PixelTensor tensor(size_t{preprocessing.height} * preprocessing.width * preprocessing.channel_count);
  const size_t tensor_byte_count = tensor.size() * sizeof(float);
  if (preview == nullptr ? payload.size() != tensor_byte_count : payload.size() < tensor_byte_count) {
    return make_error(ErrorCode::kInvalidArgument, "the decoder returned {} bytes for a tensor of {} values",
                      payload.size(), tensor.size());
  }
  std::memcpy(tensor.data(), payload.data(), tensor_byte_count);
  if (preview != nullptr) {  // Uncompressed, so that no codec in this process reads what a child has written.
    TWINFER_ASSIGN_OR_RETURN(*preview,
                             decode_preview(std::string_view(payload).substr(tensor_byte_count), PreviewCoding::kRaw));
  }
  return tensor;
}

Result<DicomAttributes> DecoderPool::read_dicom_attributes(std::string_view file_contents) {
  // The start of the file is enough if the pixel data begins in it, and saves copying the pixels to the child.
  if (file_contents.size() > kTypicalHeaderByteCount) {
    const Result<std::string> payload =
        call_decoder({DecoderTask::kReadAttributesOfPrefix}, file_contents.substr(0, kTypicalHeaderByteCount));
    if (payload.is_ok()) {
      return parse_dicom_attributes(*payload);
    }
  }
  TWINFER_ASSIGN_OR_RETURN(const std::string payload, call_decoder({DecoderTask::kReadAttributes}, file_contents));
  return parse_dicom_attributes(payload);
}

Result<std::string> DecoderPool::call_decoder(DecoderRequest request, std::string_view file_contents) {
  TWINFER_RETURN_IF_ERROR(check_file_size(file_contents.size()));
  std::unique_lock lock(mutex_);
  process_released_.wait(lock, [&] { return !idle_processes_.empty(); });
  std::unique_ptr<DecoderProcess> process = std::move(idle_processes_.back());
  idle_processes_.pop_back();
  lock.unlock();
  request.file_byte_count = file_contents.size();
  Result<std::string> payload = process->send_request(request, file_contents);
  lock.lock();
  idle_processes_.push_back(std::move(process));
  process_released_.notify_one();
  return payload;
}

Status serve_decoder_requests() {
  mallopt(M_MMAP_THRESHOLD, kMaxHeapAllocationByteCount);
  mallopt(M_TRIM_THRESHOLD, kRetainedHeapByteCount);
  std::ignore = initialize_dcmtk();  // Opens the data dictionary. Each DICOM file reports a failure again.
  DecoderWorker worker(answer_request);
  const char state = worker.restart_worker();
  if (state != 0 && !send_bytes(STDIN_FILENO, &state, 1)) {
    return make_error(ErrorCode::kFailedPrecondition, "standard input is not the socket of a decoder pool");
  }
  if (state != kReadyState) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot start a worker process with a seccomp filter");
  }
  for (DecoderRequest request; receive_bytes(STDIN_FILENO, &request, sizeof(request));) {
    worker.forward_request(request);
    worker.restart_worker();
  }
  return {};
}

}  // namespace twinfer::imaging
