// The preprocessing of one file for several models, which decodes it once.
#pragma once

#include <memory>
#include <span>

#include "imaging/preprocessing.h"

namespace twinfer::imaging {

// The arguments of preprocess_image().
struct PixelTask {
  Preprocessing preprocessing;
  bool checks_content = false;
  bool needs_preview = false;

  bool operator==(const PixelTask&) const = default;
};

struct PreprocessedImage {
  PixelTensor pixels;
  std::shared_ptr<const Preview> preview;  // Null unless the task needs it. Tasks with one windowing share it.
};

using PixelResults = std::vector<Result<PreprocessedImage>>;

// One result for each task. Decodes the file once for each windowing. Thread-safe.
PixelResults run_pixel_tasks(std::string_view file_contents, std::span<const PixelTask> tasks);

// Converts to the results of preprocess_image().
Result<PixelTensor> split_pixel_result(Result<PreprocessedImage> result, Preview* preview);

}  // namespace twinfer::imaging
