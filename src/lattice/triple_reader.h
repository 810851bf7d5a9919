// Everything that depends on the partner's messages, whose bytes may be arbitrary. See triple_scheme.h.
//
// With a crafted digest, any bit of a party's sums can equal a bit of its A_i. So nothing may send unmasked, compare,
// log or branch on the sums, their noise, a share or a guard bit, and no function here can fail.
#pragma once

#include <vector>

#include "lattice/bundle_writer.h"
#include "lattice/digest_batches.h"
#include "lattice/product_sums.h"

namespace twinfer::lattice {

// The scaled evaluations of the partner's digests.
class PartnerDigests : public DigestBatches {
 public:
  using DigestBatches::DigestBatches;

  // Runs a kRead task of the mask's schedule.
  void run_task(size_t task_index, Bytes received);
};

// Computes one party's shares of C for one bundle.
template <ring::RingWord Word>
class BasicTripleReader {
 public:
  // `writer` and `digests` outlive this object. Exactly one party has `rounds_up`.
  BasicTripleReader(const BasicBundleWriter<Word>& writer, const PartnerDigests& digests, bool rounds_up);

  // Runs a kRead or kMultiply task of the bundle's schedule, once.
  void run_task(size_t task_index, Bytes received, const BasicProductSink<Word>& sink);
  // Requires that all tasks have run. Also covers the mask and the digests. The result depends on no value.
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
  void multiply_polynomials(const Step& step);
  void convolve_tile(const Step& step);

  const BasicBundleWriter<Word>& writer_;
  const PartnerDigests& digests_;
  const Layout& layout_;
  std::vector<FloatArray> keys_;
  std::vector<Tiles> tiles_;  // By opening.
  ProductSums<Word> sums_;
  ring::ChecksumBalance checksum_;  // Of `keys_` and `tiles_`, plus the number of damaged arrays of the mask.
};

using TripleReader = BasicTripleReader<uint32_t>;

}  // namespace twinfer::lattice
