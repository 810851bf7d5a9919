// One party's input masks of one bundle, and its keys, fractions and corrections. See triple_scheme.h.
#pragma once

#include <functional>
#include <vector>

#include "lattice/mask_writer.h"
#include "lattice/short_fractions/short_mask_writer.h"
#include "ring/checksum_balance.h"

namespace twinfer::lattice {

// Takes the elements of an opening's A_i from `first_index` on, a multiple of ring::kBlockElementCount. Bits above the
// opening's ring are arbitrary. Thread-safe.
template <ring::RingWord Word>
using BasicMaskSink = std::function<void(size_t opening_index, size_t first_index, std::span<const Word> mask)>;
using MaskSink = BasicMaskSink<uint32_t>;

// Holds each tile's s and A_i, which are wiped at destruction. Takes no value from the partner.
template <ring::RingWord Word, typename Mask = BasicMaskWriter<Word>>
class BasicBundleWriter {
 public:
  // `mask` has run all its tasks, and outlives this object.
  BasicBundleWriter(const Mask& mask, RandomSource& random);

  // Runs a kWrite task of the bundle's schedule, once.
  void run_task(size_t task_index, const BasicMaskSink<Word>& sink, MutableBytes message);

  // Requires that all tasks have run.
  bool has_intact_memory() const;

  const Mask& get_mask() const { return mask_; }
  // The evaluations or the spectrum of s.
  std::span<const double> get_secret(size_t key_index) const { return secrets_[key_index]; }
  // In the order of the opening's folded shape.
  std::span<const Word> get_input_mask(size_t opening_index) const { return input_masks_[opening_index]; }

 private:
  void emit_mask(const Step& step, const BasicMaskSink<Word>& sink) const;
  void write_keys(size_t batch_index, MutableBytes message);
  void write_samples(const Step& step, MutableBytes message);

  const Mask& mask_;
  const Layout& layout_;
  Sampler sampler_;
  std::vector<FloatArray> secrets_;
  std::vector<SecretArray<Word>> input_masks_;
  ring::ChecksumBalance checksum_;  // Of `secrets_` and `input_masks_`.
};

using BundleWriter = BasicBundleWriter<uint32_t>;
using ShortBundleWriter = BasicBundleWriter<uint32_t, ShortMaskWriter>;

// A message has a few channels of each pixel, so each pixel is in other cache lines of a tensor.
inline constexpr size_t kPrefetchPixelCount = 12;

// Calls `visit` with each run of channels of a kExchangeSamples step, in the order of its message. The arguments are
// the tile's pixel, its index in the tile, the channels, and the index of the first one's coefficient in the batch.
// Inlined, so that the visitor's bit stream stays in registers.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_samples(const Opening& opening, const Step& step, const Visitor& visit) {
  const std::vector<TilePixel> pixels = opening.list_tile_pixels(step.part_index);
  const std::vector<ring::Range> channels = opening.list_batch_channels(step.range.begin);
  for (size_t pixel_index = 0; pixel_index < pixels.size(); ++pixel_index) {
    for (size_t offset = 0; offset < channels.size(); ++offset) {
      visit(pixels[pixel_index], pixel_index, channels[offset],
            (pixel_index * opening.pixel_stride + offset) * kLaneCount);
    }
  }
}

}  // namespace twinfer::lattice
