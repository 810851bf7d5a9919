// Recognises a picture after a lossy compression, another window, an inversion, a rotation or a mirroring.
//
// The whole image is divided into at most 32 x 32 cells. The sketch has the sign of the mixed second difference of
// each 2 x 2 cells. That removes the anatomy that all scans share. See journal/bugs/correction-with-other-pixels.md.
#pragma once

#include <bitset>
#include <span>
#include <string>
#include <vector>

#include "model/manifest.h"

namespace twinfer::gateway {

enum class PictureRelation : uint8_t { kDistinct, kUnknown, kNearlyEqual, kEqual };

// For a sketch that depends neither on a model nor on the file's window.
inline constexpr imaging::Preprocessing kSketchPreprocessing = {
    .height = 128, .width = 128, .windowing = imaging::Windowing::kMinMax};

class PictureSketch {
 public:
  PictureSketch() = default;
  // `input` is channels-last. The sketch is empty if a side of `shape` is below 16.
  PictureSketch(const ring::Shape& shape, std::span<const uint32_t> input);

  // From serialize_signs() of an input with `shape`.
  PictureSketch(const ring::Shape& shape, std::string_view serialized_signs);

  // Whether an input with `shape` has the cells of kSketchPreprocessing, so that the two sketches are comparable.
  static bool has_all_cells(const ring::Shape& shape) { return std::min(shape.height, shape.width) >= kMaxSideLength; }

  bool is_empty() const { return orientations_.empty(); }
  size_t count_signs() const { return is_empty() ? 0 : orientations_[0].is_known.count(); }
  // Whether it is not empty, and a copy that keeps half of its signs could not be compared with it.
  bool has_few_signs() const;
  // 384 bytes, or none for an empty sketch.
  std::string serialize_signs() const;
  // Never kEqual. kUnknown also if the two have too few signs in common, as when a window has saturated nearly all of a
  // picture.
  PictureRelation compare_signs(std::string_view serialized_signs) const;

 private:
  static constexpr size_t kMaxSideLength = 32;

  using Mask = std::bitset<kMaxSideLength * kMaxSideLength>;
  struct Signs {
    Mask is_known;
    Mask is_positive;
    Mask is_strong;  // The difference exceeds 1% of the picture's range.
  };

  void add_sign(size_t row, size_t column, size_t last_index, bool is_positive, bool is_strong);

  std::vector<Signs> orientations_;  // The 8 rotations and reflections, from the identity on.
};

}  // namespace twinfer::gateway
