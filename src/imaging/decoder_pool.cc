#include "imaging/decoder_pool.h"

#include <malloc.h>
#include <unistd.h>

#include <cstring>
#include <future>

#include "base/file.h"
#include "imaging/decoder_process.h"
#include "imaging/dicom/dataset.h"
#include "imaging/system_call_filter.h"

namespace twinfer::imaging {
namespace {

// Ends a child that is still decoding after its parent has died. Above any DecoderPoolOptions::timeout in use.
constexpr unsigned kOrphanTimeoutS = 600;
constexpr size_t kTypicalHeaderByteCount = size_t{128} << 10;
// Page faults on fresh buffers would take most of the time for an uncompressed file.
constexpr int kRetainedHeapByteCount = 128 << 20;
constexpr int kMaxHeapAllocationByteCount = 32 << 20;

Result<std::string> answer_request(const DecoderRequest& request, std::string_view file_contents) {
  try {
    if (request.reads_attributes) {
      TWINFER_ASSIGN_OR_RETURN(const DicomAttributes attributes, read_dicom_attributes(file_contents));
      return serialize_dicom_attributes(attributes);
    }
    TWINFER_ASSIGN_OR_RETURN(const PixelTensor tensor, preprocess_image(file_contents, request.preprocessing));
    return std::string(reinterpret_cast<const char*>(tensor.data()), tensor.size() * sizeof(float));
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

Result<PixelTensor> DecoderPool::preprocess_image(std::string_view file_contents, const Preprocessing& preprocessing) {
  TWINFER_ASSIGN_OR_RETURN(const std::string payload, call_decoder(preprocessing, file_contents));
  PixelTensor tensor(size_t{preprocessing.height} * preprocessing.width * preprocessing.channel_count);
  if (payload.size() != tensor.size() * sizeof(float)) {
    return make_error(ErrorCode::kInvalidArgument, "the decoder returned {} bytes for a tensor of {} values",
                      payload.size(), tensor.size());
  }
  std::memcpy(tensor.data(), payload.data(), payload.size());
  return tensor;
}

Result<PixelTensor> DecoderPool::load_scan(const std::filesystem::path& path, const Preprocessing& preprocessing) {
  TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_file(path, kMaxFileByteCount));
  Result<PixelTensor> tensor = preprocess_image(contents, preprocessing);
  if (!tensor.is_ok()) {
    return add_context(tensor.get_error(), path.string());
  }
  return tensor;
}

Result<DicomAttributes> DecoderPool::read_dicom_attributes(std::string_view file_contents) {
  const auto read_attributes = [&](std::string_view contents) -> Result<DicomAttributes> {
    TWINFER_ASSIGN_OR_RETURN(const std::string payload, call_decoder(std::nullopt, contents));
    return parse_dicom_attributes(payload);
  };
  // The start of the file is enough if it holds the last attribute, and saves copying the pixels to the child.
  if (file_contents.size() > kTypicalHeaderByteCount) {
    Result<DicomAttributes> attributes = read_attributes(file_contents.substr(0, kTypicalHeaderByteCount));
    if (attributes.is_ok() && !attributes->photometric_interpretation.empty()) {
      return attributes;
    }
  }
  return read_attributes(file_contents);
}

Result<std::string> DecoderPool::call_decoder(const std::optional<Preprocessing>& preprocessing,
                                              std::string_view file_contents) {
  TWINFER_RETURN_IF_ERROR(check_file_size(file_contents.size()));
  std::unique_lock lock(mutex_);
  process_released_.wait(lock, [&] { return !idle_processes_.empty(); });
  std::unique_ptr<DecoderProcess> process = std::move(idle_processes_.back());
  idle_processes_.pop_back();
  lock.unlock();
  Result<std::string> payload = process->send_request(
      {file_contents.size(), preprocessing.value_or(Preprocessing{}), !preprocessing}, file_contents);
  lock.lock();
  idle_processes_.push_back(std::move(process));
  process_released_.notify_one();
  return payload;
}

Status serve_decoder_requests() {
  mallopt(M_MMAP_THRESHOLD, kMaxHeapAllocationByteCount);
  mallopt(M_TRIM_THRESHOLD, kRetainedHeapByteCount);
  std::ignore = initialize_dcmtk();  // Opens the data dictionary. Each DICOM file reports a failure again.
  TWINFER_RETURN_IF_ERROR(install_system_call_filter());
  if (const char ready = 1; !send_bytes(STDIN_FILENO, &ready, 1)) {
    return make_error(ErrorCode::kFailedPrecondition, "standard input is not the socket of a decoder pool");
  }
  for (DecoderRequest request; receive_bytes(STDIN_FILENO, &request, sizeof(request));) {
    const auto contents = std::make_unique_for_overwrite<char[]>(request.file_byte_count);
    if (!receive_bytes(STDIN_FILENO, contents.get(), request.file_byte_count)) {
      break;
    }
    alarm(kOrphanTimeoutS);
    const Result<std::string> result = answer_request(request, {contents.get(), request.file_byte_count});
    alarm(0);
    const std::string& payload = result.is_ok() ? *result : result.get_error().message;
    const DecoderResponse response = {static_cast<uint32_t>(payload.size()), !result.is_ok()};
    if (!send_bytes(STDIN_FILENO, &response, sizeof(response)) ||
        !send_bytes(STDIN_FILENO, payload.data(), payload.size())) {
      break;
    }
  }
  return {};
}

}  // namespace twinfer::imaging
