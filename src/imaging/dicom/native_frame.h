// The samples of an uncompressed frame, and the checks that the attributes describe them.
#pragma once

#include <dcmtk/dcmdata/dcpixel.h>

#include "imaging/dicom/grayscale.h"

namespace twinfer::imaging {

struct FrameLayout {
  Uint16 height = 0;
  Uint16 width = 0;
  Uint16 channel_count = 1;
  Uint16 bits_allocated = 0;
  bool is_planar = false;
  bool is_subsampled = false;  // YBR_FULL_422: two luminances, then the chrominances of both.
};

// For a sample of 32 bits whose high half is neither 0 nor a sign.
Error make_wide_value_error();

// Of 32 allocated bits, reads the low 16. Ignores padding after the frame, but refuses further pixels. The samples
// are `file_words`, which find_file_words() has returned, or else in `buffer`.
Result<RawView> read_native_frame(DcmPixelData& element, std::span<const uint16_t> file_words,
                                  const FrameLayout& layout, RawImage& buffer);

// Corrects a HighBit that the samples contradict. Refuses samples that continue in the bits above BitsStored,
// beyond the overshoot of a lossy codec.
Status reconcile_sample_format(const RawView& image, SampleFormat& format);

// Refuses swapped Rows and Columns, for a frame whose encoding does not store its own dimensions.
Status check_row_length(const RawView& image, const FrameLayout& layout);

// Refuses samples that wrap around in the PixelRepresentation of the reconciled `format`. Not for a palette's indices.
Status check_pixel_representation(const RawView& image, const SampleFormat& format);

}  // namespace twinfer::imaging
