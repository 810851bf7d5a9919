// One party's secrets of one weight mask, and its digests. See triple_scheme.h.
#pragma once

#include <optional>

#include "lattice/digest_sum.h"
#include "lattice/panel_secrets.h"

namespace twinfer::lattice {

// Takes no value from the partner. Word has Layout::word_bits bits.
template <ring::RingWord Word>
class BasicMaskWriter : public PanelSecrets<Word> {
 public:
  BasicMaskWriter(std::shared_ptr<const TripleScheme> scheme, const PublicSeed& public_seed, RandomSource& random);

  // Runs a kWrite task of the mask's schedule, once.
  void run_task(size_t task_index, const BasicWeightSource<Word>& weight_source, MutableBytes message);

  // Requires that all tasks have run.
  const PublicPolynomials& get_polynomials() const { return polynomials_; }

 private:
  // Subtracts the sum from the panel's checksum, since the caller changes it.
  DigestSum& get_sum(size_t panel_index);
  void accumulate_digests(const Step& step);
  void write_digests(const Step& step, MutableBytes message);

  const Layout& layout_;
  PublicPolynomials polynomials_;
  Sampler sampler_;
  std::vector<std::optional<DigestSum>> sums_;  // By panel.
};

using MaskWriter = BasicMaskWriter<uint32_t>;

}  // namespace twinfer::lattice
