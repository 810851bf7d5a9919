// Everything that depends on the partner's messages, whose bytes may be arbitrary. See triple_scheme.h.
//
// With a crafted digest, any bit of a party's sums can equal a bit of its A_i. So nothing may send unmasked, compare,
// log or branch on the sums, their noise, a share or a guard bit, and no function here can fail.
#pragma once

#include <functional>
#include <vector>

#include "lattice/bundle_writer.h"

namespace twinfer::lattice {

class PartnerDigests {
 public:
  explicit PartnerDigests(std::shared_ptr<const TripleScheme> scheme);

  // Runs a kRead task of the mask's schedule.
  void run_task(size_t task_index, Bytes received);
  // Requires that all tasks have run.
  bool has_intact_memory() const;

  // Scaled evaluations.
  std::span<const double> get_batch(size_t panel_index, size_t batch_index) const {
    return panels_[panel_index][batch_index];
  }

 private:
  std::shared_ptr<const TripleScheme> scheme_;
  std::vector<std::array<FloatArray, kPanelWidth / kLaneCount>> panels_;
  uint64_t checksum_ = 0;
};

// Takes the elements of a layer's output from `first_index` on, a multiple of ring::kBlockElementCount. In the layer's
// ring, C = share_0 + share_1 + guard_bit_0 * guard_bit_1. See Layer::sum_layer_index. Thread-safe.
template <ring::RingWord Word>
using BasicProductSink = std::function<void(size_t layer_index, size_t first_index, std::span<const Word> shares,
                                            std::span<const uint32_t> guard_bits)>;
using ProductSink = BasicProductSink<uint32_t>;

// Computes one party's shares of C for one bundle.
template <ring::RingWord Word>
class BasicTripleReader {
 public:
  // `writer` and `digests` outlive this object. Exactly one party has `rounds_up`.
  BasicTripleReader(const BasicBundleWriter<Word>& writer, const PartnerDigests& digests, bool rounds_up);

  // Runs a kRead or kMultiply task of the bundle's schedule, once.
  void run_task(size_t task_index, Bytes received, const BasicProductSink<Word>& sink);
  // Requires that all tasks have run. The result depends on no value.
  bool has_intact_memory() const;

 private:
  // Indexed by tile, pixel and channel.
  struct Tiles {
    FloatArray fractions;        // Empty with 64-bit words, whose `integers` include the exact bits.
    FloatArray low_fractions;    // If Precision::is_split.
    SecretArray<Word> integers;  // The partner's corrections, minus A_i.

    uint64_t compute_checksum() const;
  };

  void read_samples(const Step& step, Bytes received);
  uint64_t* get_sums(const Panel& panel);
  uint64_t compute_sums_checksum(const Panel& panel, std::span<const uint32_t> output_pixels);
  void multiply_polynomials(const Step& step);
  void convolve_tile(const Step& step);
  void emit_product(const Step& step, const BasicProductSink<Word>& sink) const;

  const BasicBundleWriter<Word>& writer_;
  const PartnerDigests& digests_;
  const Layout& layout_;
  bool rounds_up_;
  std::vector<FloatArray> keys_;
  std::vector<Tiles> tiles_;                              // By opening.
  std::vector<std::vector<SecretArray<uint64_t>>> sums_;  // By layer and kPanelWidth output channels.
  ring::ChecksumBalance checksum_;                        // Of `keys_`, `tiles_` and `sums_`.
};

using TripleReader = BasicTripleReader<uint32_t>;

}  // namespace twinfer::lattice
