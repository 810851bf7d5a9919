// One party's fixed-point sums of one bundle, and their rounding to shares and guard bits.
#pragma once

#include <functional>
#include <vector>

#include "base/buffer.h"
#include "lattice/schedule.h"
#include "ring/checksum_balance.h"

namespace twinfer::lattice {

// Takes the elements of a layer's output from `first_index` on, a multiple of ring::kBlockElementCount. In the layer's
// ring, C = share_0 + share_1 + guard_bit_0 * guard_bit_1. See Layer::sum_layer_index. Thread-safe.
template <ring::RingWord Word>
using BasicProductSink = std::function<void(size_t layer_index, size_t first_index, std::span<const Word> shares,
                                            std::span<const uint32_t> guard_bits)>;
using ProductSink = BasicProductSink<uint32_t>;

// Calls may run concurrently as the steps of the bundle's schedule do.
template <ring::RingWord Word>
class ProductSums {
 public:
  // `layout` outlives this object. Exactly one party has `rounds_up`.
  ProductSums(const Layout& layout, bool rounds_up);

  // Runs a kClearSums, kEmitProduct or kReleaseSums step, and ignores any other.
  void run_step(const Step& step, const BasicProductSink<Word>& sink);
  // Returns the panel's sums, by output pixel and channel. Those of `output_pixels` may change until end_update().
  uint64_t* begin_update(const Panel& panel, std::span<const uint32_t> output_pixels);
  void end_update(const Panel& panel, std::span<const uint32_t> output_pixels);
  // Requires that all steps have run.
  bool has_intact_memory() const { return checksum_.get_balance() == 0; }

 private:
  uint64_t* get_sums(const Panel& panel);
  uint64_t compute_checksum(const Panel& panel, std::span<const uint32_t> output_pixels);
  void emit_product(const Step& step, const BasicProductSink<Word>& sink) const;

  const Layout& layout_;
  bool rounds_up_;
  std::vector<std::vector<SecretArray<uint64_t>>> sums_;  // By layer and kPanelWidth output channels.
  ring::ChecksumBalance checksum_;
};

}  // namespace twinfer::lattice
