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

Result<PixelTensor> FileDecoder::preprocess_image(const Preprocessing& preprocessing, bool checks_content,
                                                  Preview* preview) {
  auto image = std::ranges::find_if(images_, [&](const DecodedImage& decoded) {
    return decoded.preprocessing == preprocessing && decoded.checks_content == checks_content &&
           (decoded.preview || preview == nullptr);
  });
  if (image == images_.end()) {
    TWINFER_ASSIGN_OR_RETURN(const std::shared_ptr<void> guard, start_call());
    image = images_.insert(image, {preprocessing, checks_content});
    image->pixels = decoders_.preprocess_image(file_contents_, preprocessing, checks_content,
                                               preview != nullptr ? &image->preview.emplace() : nullptr);
  }
  if (preview != nullptr) {
    *preview = image->preview.value();
  }
  return image->pixels;
}

}  // namespace twinfer::imaging
