#include "imaging/file_decoder.h"

#include <algorithm>

namespace twinfer::imaging {

Result<std::shared_ptr<void>> FileDecoder::start_call() const {
  return guard_call_ ? guard_call_() : std::shared_ptr<void>();
}

const Result<DicomAttributes>& FileDecoder::read_dicom_attributes() {
  if (!attributes_) {
    const Result<std::shared_ptr<void>> guard = start_call();
    attributes_ = guard.is_ok() ? decoders_.read_dicom_attributes(file_contents_) : guard.get_error();
  }
  return *attributes_;
}

void FileDecoder::expect_task(const PixelTask& task) {
  if (std::ranges::count(expected_tasks_, task) + std::ranges::count(finished_tasks_, task, &FinishedTask::first) ==
      0) {
    expected_tasks_.push_back(task);
  }
}

const Result<PreprocessedImage>& FileDecoder::run_task(const PixelTask& task) {
  if (const auto finished = std::ranges::find(finished_tasks_, task, &FinishedTask::first);
      finished != finished_tasks_.end()) {
    return finished->second;
  }
  std::erase(expected_tasks_, task);
  const auto end =
      expected_tasks_.begin() + std::min<ptrdiff_t>(std::ssize(expected_tasks_), DecoderPool::kMaxPixelTaskCount - 1);
  std::vector<PixelTask> tasks(expected_tasks_.begin(), end);
  expected_tasks_.erase(expected_tasks_.begin(), end);
  tasks.push_back(task);
  const Result<std::shared_ptr<void>> guard = start_call();
  PixelResults results =
      guard.is_ok() ? decoders_.run_pixel_tasks(file_contents_, tasks) : PixelResults(tasks.size(), guard.get_error());
  for (size_t index = 0; index < tasks.size(); ++index) {
    finished_tasks_.emplace_back(tasks[index], std::move(results[index]));
  }
  return finished_tasks_.back().second;
}

}  // namespace twinfer::imaging
