// Recognises a picture after a lossy compression, another window, an inversion, a rotation or a mirroring.
//
// The model's input is divided into at most 32 x 32 cells. The sketch has the sign of the mixed second difference of
// each 2 x 2 cells. That removes the anatomy that all scans share. See journal/bug-correction-with-other-pixels.md.
#pragma once

#include <bitset>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "model/manifest.h"

namespace twinfer::gateway {

class PictureSketch {
 public:
  PictureSketch() = default;
  // `input` is channels-last. The sketch is empty if a side of `shape` is below 16.
  PictureSketch(const ring::Shape& shape, std::span<const uint32_t> input);

  bool is_empty() const { return orientations_.empty(); }
  // 256 bytes, or none for an empty sketch.
  std::string serialize_signs() const;
  // The correlation of the signs in the best orientation: about 0 for unrelated pictures, and 1 for equal ones. Absent
  // if the two have too few signs in common, as when a window has saturated nearly all of a picture.
  std::optional<double> compute_similarity(std::string_view serialized_signs) const;

 private:
  static constexpr size_t kMaxSideLength = 32;

  struct Signs {
    std::bitset<kMaxSideLength * kMaxSideLength> is_known;
    std::bitset<kMaxSideLength * kMaxSideLength> is_positive;
  };

  std::vector<Signs> orientations_;  // The 8 rotations and reflections, from the identity on.
};

}  // namespace twinfer::gateway
