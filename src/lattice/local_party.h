// One party that runs every task in order on the calling thread, with whole messages.
#pragma once

#include <vector>

#include "lattice/party.h"

namespace twinfer::lattice {

// The messages of all tasks, one after another.
using Transcript = std::vector<uint8_t>;

// One party's triples. Not wiped, so only for public test vectors.
template <ring::RingWord Word>
struct BasicLocalTriples {
  std::vector<std::vector<Word>> masks;  // By opening.
  std::vector<std::vector<Word>> shares;
  std::vector<std::vector<Word>> guard_bits;

  bool operator==(const BasicLocalTriples&) const = default;
};

using LocalTriples = BasicLocalTriples<uint32_t>;

template <ring::RingWord Word, typename Scheme = UniformWeights<Word>>
class BasicLocalParty {
 public:
  using BundleWriter = BasicBundleWriter<Word, typename Scheme::MaskWriter>;

  BasicLocalParty(const std::shared_ptr<const TripleScheme>& scheme, const PublicSeed& public_seed,
                  RandomSource& random);

  Transcript write_digests(const BasicWeightSource<typename Scheme::WeightWord>& weight_source);
  void read_digests(Bytes transcript);
  // Starts a bundle, and finishes it.
  Transcript write_bundle(RandomSource& random);
  BasicLocalTriples<Word> read_bundle(Bytes transcript, bool rounds_up);

  const typename Scheme::MaskWriter& get_mask() const { return mask_.writer; }
  const BundleWriter& get_bundle() const { return *bundle_; }

 private:
  MaskParty<Scheme> mask_;
  std::unique_ptr<BundleWriter> bundle_;
  Transcript bundle_transcript_;
  BasicLocalTriples<Word> triples_;
};

using LocalParty = BasicLocalParty<uint32_t>;
using ShortLocalParty = BasicLocalParty<uint32_t, ShortWeights>;

}  // namespace twinfer::lattice
