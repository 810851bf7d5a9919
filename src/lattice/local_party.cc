#include "lattice/local_party.h"

namespace twinfer::lattice {
namespace {

// Calls `run` with each of the writer's tasks, or each of the others, and its part of `transcript`.
template <typename Message, typename Runner>
void run_tasks(const Schedule& schedule, Message transcript, const Runner& run) {
  for (size_t index = 0; index < schedule.tasks.size(); ++index) {
    const Task& task = schedule.tasks[index];
    if ((task.kind == TaskKind::kWrite) == std::is_same_v<Message, MutableBytes>) {
      TWINFER_CHECK(task.message_byte_count <= transcript.size());
      run(index, transcript.first(task.message_byte_count));
      transcript = transcript.subspan(task.message_byte_count);
    }
  }
  TWINFER_CHECK(transcript.empty());
}

template <typename Value, typename Word>
void store_elements(std::span<const Value> values, size_t first_index, std::vector<Word>& tensor) {
  TWINFER_CHECK(tensor.size() == first_index);
  tensor.insert(tensor.end(), values.begin(), values.end());
}

}  // namespace

template <ring::RingWord Word, typename Scheme>
BasicLocalParty<Word, Scheme>::BasicLocalParty(const std::shared_ptr<const TripleScheme>& scheme,
                                               const PublicSeed& public_seed, RandomSource& random)
    : mask_(scheme, public_seed, random) {}

template <ring::RingWord Word, typename Scheme>
Transcript BasicLocalParty<Word, Scheme>::write_digests(
    const BasicWeightSource<typename Scheme::WeightWord>& weight_source) {
  Transcript transcript(get_mask().get_scheme().cost.mask_message_bytes);
  run_tasks(get_mask().get_scheme().mask_schedule, MutableBytes(transcript),
            [&](size_t index, MutableBytes message) { mask_.run_write_task(index, weight_source, message); });
  return transcript;
}

template <ring::RingWord Word, typename Scheme>
void BasicLocalParty<Word, Scheme>::read_digests(Bytes transcript) {
  run_tasks(get_mask().get_scheme().mask_schedule, transcript,
            [&](size_t index, Bytes received) { mask_.digests.run_task(index, received); });
}

template <ring::RingWord Word, typename Scheme>
Transcript BasicLocalParty<Word, Scheme>::write_bundle(RandomSource& random) {
  const TripleScheme& scheme = get_mask().get_scheme();
  bundle_ = std::make_unique<BundleWriter>(get_mask(), random);
  triples_ = {};
  triples_.masks.resize(scheme.layout.openings.size());
  triples_.shares.resize(scheme.layout.layers.size());
  triples_.guard_bits.resize(scheme.layout.layers.size());
  const BasicMaskSink<Word> sink = [&](size_t opening_index, size_t first_index, std::span<const Word> mask) {
    store_elements(mask, first_index, triples_.masks[opening_index]);
  };
  bundle_transcript_.resize(scheme.cost.bundle_message_bytes);
  run_tasks(scheme.bundle_schedule, MutableBytes(bundle_transcript_),
            [&](size_t index, MutableBytes message) { bundle_->run_task(index, sink, message); });
  return bundle_transcript_;
}

template <ring::RingWord Word, typename Scheme>
BasicLocalTriples<Word> BasicLocalParty<Word, Scheme>::read_bundle(Bytes transcript, bool rounds_up) {
  typename Scheme::Reader reader(*bundle_, mask_.digests, rounds_up);
  if constexpr (std::is_same_v<Scheme, ShortWeights>) {
    run_tasks(get_mask().get_scheme().bundle_schedule, MutableBytes(bundle_transcript_),
              [&](size_t index, Bytes message) { reader.keep_message(index, message); });
  }
  const BasicProductSink<Word> sink = [&](size_t layer_index, size_t first_index, std::span<const Word> shares,
                                          std::span<const uint32_t> guard_bits) {
    store_elements(shares, first_index, triples_.shares[layer_index]);
    store_elements(guard_bits, first_index, triples_.guard_bits[layer_index]);
  };
  run_tasks(get_mask().get_scheme().bundle_schedule, transcript,
            [&](size_t index, Bytes received) { reader.run_task(index, received, sink); });
  return std::move(triples_);
}

template class BasicLocalParty<uint32_t>;
template class BasicLocalParty<uint64_t>;
template class BasicLocalParty<uint32_t, ShortWeights>;

}  // namespace twinfer::lattice
