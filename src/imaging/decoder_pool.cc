#include "imaging/decoder_pool.h"

#include <malloc.h>
#include <unistd.h>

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

void append_part(std::string& payload, std::string_view part, bool is_error = false) {
  const DecoderResponse header = {static_cast<uint32_t>(part.size()), is_error};
  payload.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(part);
}

// Removes the part from `payload`.
Result<std::string_view> take_part(std::string_view& payload) {
  DecoderResponse header;
  payload.remove_prefix(payload.copy(reinterpret_cast<char*>(&header), sizeof(header)));
  const std::string_view part = payload.substr(0, header.payload_byte_count);
  payload.remove_prefix(part.size());
  if (header.is_error != 0) {
    return Error{ErrorCode::kInvalidArgument, std::string(part)};
  }
  return part;
}

// A preview is uncompressed, so that no codec in the pool's process reads what a child has written.
std::string serialize_pixel_results(const PixelResults& results) {
  std::string payload;
  const Preview* last_preview = nullptr;
  for (const Result<PreprocessedImage>& result : results) {
    if (!result.is_ok()) {
      append_part(payload, result.get_error().message, /*is_error=*/true);
      continue;
    }
    append_part(payload, {reinterpret_cast<const char*>(result->pixels.data()), result->pixels.size() * sizeof(float)});
    if (const Preview* preview = result->preview.get()) {
      const bool is_repeated = std::exchange(last_preview, preview) == preview;
      append_part(payload, is_repeated ? "" : encode_preview(*preview, PreviewCoding::kRaw));
    }
  }
  return payload;
}

Result<PreprocessedImage> take_pixel_result(std::string_view& payload, const PixelTask& task,
                                            std::shared_ptr<const Preview>& last_preview) {
  TWINFER_ASSIGN_OR_RETURN(const std::string_view values, take_part(payload));
  const Preprocessing& preprocessing = task.preprocessing;
  PixelTensor tensor(size_t{preprocessing.height} * preprocessing.width * preprocessing.channel_count);
  if (values.size() != tensor.size() * sizeof(float)) {
    return make_error(ErrorCode::kInvalidArgument, "the decoder returned {} bytes for a tensor of {} values",
                      values.size(), tensor.size());
  }
  values.copy(reinterpret_cast<char*>(tensor.data()), values.size());
  if (!task.needs_preview) {
    return PreprocessedImage{std::move(tensor)};
  }
  TWINFER_ASSIGN_OR_RETURN(const std::string_view encoded, take_part(payload));
  if (!encoded.empty() || last_preview == nullptr) {
    TWINFER_ASSIGN_OR_RETURN(Preview preview, decode_preview(encoded, PreviewCoding::kRaw));
    last_preview = std::make_shared<const Preview>(std::move(preview));
  }
  return PreprocessedImage{std::move(tensor), last_preview};
}

Result<std::string> answer_request(const DecoderRequest& request, std::string_view file_contents) {
  try {
    if (request.task == DecoderTask::kReadAttributes || request.task == DecoderTask::kReadAttributesOfPrefix) {
      TWINFER_ASSIGN_OR_RETURN(
          const DicomAttributes attributes,
          read_dicom_attributes(file_contents, request.task == DecoderTask::kReadAttributesOfPrefix));
      return serialize_dicom_attributes(attributes);
    }
    return serialize_pixel_results(
        run_pixel_tasks(file_contents, std::span(request.pixel_tasks).first(request.pixel_task_count)));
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
  const std::array tasks = {PixelTask{preprocessing, checks_content, preview != nullptr}};
  return split_pixel_result(std::move(run_pixel_tasks(file_contents, tasks)[0]), preview);
}

PixelResults DecoderPool::run_pixel_tasks(std::string_view file_contents, std::span<const PixelTask> tasks) {
  TWINFER_CHECK(tasks.size() <= kMaxPixelTaskCount);
  DecoderRequest request = {.task = DecoderTask::kReadPixels, .pixel_task_count = tasks.size()};
  std::ranges::copy(tasks, request.pixel_tasks.begin());
  const Result<std::string> payload = call_decoder(request, file_contents);
  if (!payload.is_ok()) {
    return PixelResults(tasks.size(), payload.get_error());
  }
  PixelResults results;
  std::string_view remaining_payload = *payload;
  std::shared_ptr<const Preview> last_preview;
  for (const PixelTask& task : tasks) {
    results.push_back(take_pixel_result(remaining_payload, task, last_preview));
  }
  return results;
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
