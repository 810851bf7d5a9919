// One party's writer and reader of a weight mask and of a bundle, for each scheme.
#pragma once

#include "lattice/short_fractions/short_triple_reader.h"
#include "lattice/triple_reader.h"

namespace twinfer::lattice {

// The scheme of triple_scheme.h, whose weights are uniform in their ring.
template <ring::RingWord RingWord>
struct UniformWeights {
  using Word = RingWord;
  using WeightWord = Word;
  using MaskWriter = BasicMaskWriter<Word>;
  using Digests = PartnerDigests;
  using Reader = BasicTripleReader<Word>;
};

// The scheme of short_fractions/.
struct ShortWeights {
  using Word = uint32_t;
  using WeightWord = uint64_t;
  using MaskWriter = ShortMaskWriter;
  using Digests = DigestSums;
  using Reader = ShortTripleReader;
};

// Returns visit(the layout's scheme).
template <typename Visitor>
auto visit_scheme(const Layout& layout, const Visitor& visit) {
  if (layout.has_short_fractions) {
    return visit(ShortWeights{});
  }
  return layout.word_bits == 32 ? visit(UniformWeights<uint32_t>{}) : visit(UniformWeights<uint64_t>{});
}

template <typename Scheme>
struct MaskParty {
  MaskParty(const std::shared_ptr<const TripleScheme>& scheme, const PublicSeed& public_seed, RandomSource& random)
      : writer(scheme, public_seed, random), digests(scheme) {}

  void run_write_task(size_t task_index, const BasicWeightSource<typename Scheme::WeightWord>& weight_source,
                      MutableBytes message) {
    writer.run_task(task_index, weight_source, message);
    if constexpr (std::is_same_v<Scheme, ShortWeights>) {
      digests.keep_message(task_index, message);
    }
  }

  typename Scheme::MaskWriter writer;
  typename Scheme::Digests digests;
};

template <typename Scheme>
struct BundleParty {
  using Word = typename Scheme::Word;

  // `mask` has run all its write tasks, and outlives this object. Exactly one party has `rounds_up`.
  BundleParty(const MaskParty<Scheme>& mask, bool rounds_up, RandomSource& random)
      : writer(mask.writer, random), reader(writer, mask.digests, rounds_up) {}

  void run_write_task(size_t task_index, const BasicMaskSink<Word>& sink, MutableBytes message) {
    writer.run_task(task_index, sink, message);
    if constexpr (std::is_same_v<Scheme, ShortWeights>) {
      reader.keep_message(task_index, message);
    }
  }
  // Requires that all tasks have run. Also covers the mask.
  bool has_intact_memory() const { return writer.has_intact_memory() && reader.has_intact_memory(); }

  BasicBundleWriter<Word, typename Scheme::MaskWriter> writer;
  typename Scheme::Reader reader;
};

}  // namespace twinfer::lattice
