// Decodes one file for several models, without repeating work for equal options.
#pragma once

#include <functional>
#include <list>

#include "imaging/decoder_pool.h"
#include "imaging/overlay/preview.h"

namespace twinfer::imaging {

// Not thread-safe. The results and errors are those of DecoderPool's methods.
class FileDecoder {
 public:
  // Precedes each call of the pool, which starts unless it fails. The value is destroyed after that call.
  using CallGuard = std::function<Result<std::shared_ptr<void>>()>;

  // `decoders` and `file_contents` outlive it.
  FileDecoder(DecoderPool& decoders, std::string_view file_contents, CallGuard guard_call = nullptr)
      : decoders_(decoders), file_contents_(file_contents), guard_call_(std::move(guard_call)) {}

  std::string_view get_contents() const { return file_contents_; }
  const Result<DicomAttributes>& read_dicom_attributes();
  // The next call of the pool then also runs `task`, on the same decoded image.
  void expect_task(const PixelTask& task);
  const Result<PreprocessedImage>& run_task(const PixelTask& task);

 private:
  using FinishedTask = std::pair<PixelTask, Result<PreprocessedImage>>;

  Result<std::shared_ptr<void>> start_call() const;

  DecoderPool& decoders_;
  const std::string_view file_contents_;
  const CallGuard guard_call_;
  std::optional<Result<DicomAttributes>> attributes_;
  std::vector<PixelTask> expected_tasks_;
  std::list<FinishedTask> finished_tasks_;
};

}  // namespace twinfer::imaging
