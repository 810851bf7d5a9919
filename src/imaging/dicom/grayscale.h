// DICOM's grayscale pipeline (PS3.4 N.2): modality LUT or rescale, then VOI LUT or window, then polarity.
#pragma once

#include "imaging/dicom/dataset.h"
#include "imaging/preprocessing.h"
#include "imaging/raw_image.h"

namespace twinfer::imaging {

// Where a stored value is in a sample of a RawImage.
struct SampleFormat {
  uint32_t low_bit = 0;
  // At least bits_stored. A lossy codec can overshoot into the extra bits; such values are clamped.
  uint32_t bit_count = 0;
  uint32_t bits_stored = 0;
  bool is_signed = false;
};

int32_t get_stored_value(uint32_t sample, const SampleFormat& format);

// Evaluates the pipeline once for each possible sample, then maps the image through that table. Refuses a
// window that hides the image, and without one, outliers that would.
Result<Image> render_grayscale(DcmItem& dataset, const RawView& image, const SampleFormat& format, Windowing windowing,
                               bool needs_fractions);

}  // namespace twinfer::imaging
