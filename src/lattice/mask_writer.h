// One party's secrets of one weight mask, and its digests. See triple_scheme.h.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "lattice/digest_sum.h"
#include "lattice/triple_scheme.h"

namespace twinfer::lattice {

// Writes a layer's B_i from `first_index` on, in the order of ring::ConvolutionShape. The index and the size are
// multiples of 16, and may extend past the last weight. Bits above the layer's ring are ignored. Thread-safe.
template <ring::RingWord Word>
using BasicWeightSource = std::function<void(size_t layer_index, size_t first_index, std::span<Word> weights)>;
using WeightSource = BasicWeightSource<uint32_t>;

// Holds B_i and each digest's u, which are wiped at destruction. Takes no value from the partner. Word has
// Layout::word_bits bits.
template <ring::RingWord Word>
class BasicMaskWriter {
 public:
  using Weight = std::make_signed_t<Word>;

  BasicMaskWriter(std::shared_ptr<const TripleScheme> scheme, const PublicSeed& public_seed, RandomSource& random);

  // Runs a kWrite task of the mask's schedule, once.
  void run_task(size_t task_index, const BasicWeightSource<Word>& weight_source, MutableBytes message);

  const TripleScheme& get_scheme() const { return *scheme_; }
  // These require that all tasks have run.
  bool has_intact_memory() const;
  const PublicPolynomials& get_polynomials() const { return polynomials_; }
  // Sign-extended, and indexed by tap, input channel and kPanelWidth output channels.
  std::span<const Weight> get_weights(size_t panel_index) const { return panels_[panel_index].weights; }
  std::span<const int8_t> get_blinding_secrets(size_t panel_index, size_t batch_index) const {
    return panels_[panel_index].blinding_secrets[batch_index];
  }

 private:
  struct PanelState {
    SecretArray<Weight> weights;
    std::array<SecretArray<int8_t>, kPanelWidth / kLaneCount> blinding_secrets;
    std::optional<DigestSum> sum;
  };

  void load_weights(size_t panel_index, const BasicWeightSource<Word>& weight_source);
  // Subtracts the sum from `checksum_`, since the caller changes it.
  DigestSum& get_sum(size_t panel_index);
  void accumulate_digests(const Step& step);
  void write_digests(const Step& step, MutableBytes message);

  std::shared_ptr<const TripleScheme> scheme_;
  PublicPolynomials polynomials_;
  Sampler sampler_;
  std::vector<PanelState> panels_;
  uint64_t checksum_ = 0;  // Of the panels' weights, secrets and sums, as the tasks have written them.
};

using MaskWriter = BasicMaskWriter<uint32_t>;

}  // namespace twinfer::lattice
