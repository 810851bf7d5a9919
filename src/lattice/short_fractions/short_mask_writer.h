// One party's digests of its share W_i, modulo 2^64. See short_triple_reader.h.
#pragma once

#include "lattice/panel_secrets.h"
#include "lattice/sampler.h"
#include "lattice/short_fractions/short_polynomials.h"

namespace twinfer::lattice {

struct BlindingSecrets {
  SecretArray<int8_t> coefficients;
  FloatArray spectra;
};

// Draws a batch of u and e' from the streams `sampler_index`, and writes as many rounded polynomials
// sums + u a_0 + e' as `message` holds. `sums` has kPanelWidth words per coefficient, or is null for a batch of keys.
BlindingSecrets write_short_digests(const ShortPolynomials& polynomials, const uint64_t* sums, const Sampler& sampler,
                                    size_t sampler_index, MutableBytes message, const LaneBitCounts& dropped_bits);

// Takes no value from the partner.
class ShortMaskWriter : public PanelSecrets<uint64_t> {
 public:
  ShortMaskWriter(std::shared_ptr<const TripleScheme> scheme, const PublicSeed& public_seed, RandomSource& random);

  // Runs a kWrite task of the mask's schedule, once.
  void run_task(size_t task_index, const BasicWeightSource<uint64_t>& weight_source, MutableBytes message);

  // These require that all tasks have run.
  const ShortPolynomials& get_polynomials() const { return polynomials_; }
  const uint64_t* get_weight_words(size_t panel_index) const {
    return reinterpret_cast<const uint64_t*>(get_weights(panel_index).data());
  }

 private:
  void run_digest_step(const Step& step, MutableBytes message);
  void add_terms(const Step& step, uint64_t* sums) const;
  void add_polynomials(const Step& step, uint64_t* sums) const;

  const Layout& layout_;
  ShortPolynomials polynomials_;
  Sampler sampler_;
  std::vector<ring::WideRingArray> sums_;  // By panel, while its digests are written.
};

}  // namespace twinfer::lattice
