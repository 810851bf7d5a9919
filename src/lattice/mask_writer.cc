#include "lattice/mask_writer.h"

#include <algorithm>

namespace twinfer::lattice {

template <ring::RingWord Word>
BasicMaskWriter<Word>::BasicMaskWriter(std::shared_ptr<const TripleScheme> scheme, const PublicSeed& public_seed,
                                       RandomSource& random)
    : PanelSecrets<Word>(std::move(scheme)),
      layout_(this->get_scheme().layout),
      polynomials_(layout_, public_seed),
      sampler_(random),
      sums_(layout_.panels.size()) {
  TWINFER_CHECK(layout_.word_bits == ring::kWordBits<Word> && !layout_.has_short_fractions);
}

template <ring::RingWord Word>
void BasicMaskWriter<Word>::run_task(size_t task_index, const BasicWeightSource<Word>& weight_source,
                                     MutableBytes message) {
  const Schedule& schedule = this->get_scheme().mask_schedule;
  TWINFER_CHECK(schedule.tasks[task_index].kind == TaskKind::kWrite);
  visit_steps(schedule, task_index, message, [&](const Step& step, MutableBytes part) {
    if (step.kind == StepKind::kExpandPolynomials) {
      polynomials_.expand_batch(step.index);
    } else if (step.kind == StepKind::kLoadWeights) {
      this->load_weights(step.index, weight_source);
    } else if (step.kind == StepKind::kAccumulateDigests) {
      accumulate_digests(step);
    } else {
      write_digests(step, part);
    }
  });
}

template <ring::RingWord Word>
DigestSum& BasicMaskWriter<Word>::get_sum(size_t panel_index) {
  std::optional<DigestSum>& sum = sums_[panel_index];
  this->get_checksum(panel_index) -= sum ? sum->compute_checksum() : 0;
  return sum ? *sum : sum.emplace(layout_.get_batch_size());
}

template <ring::RingWord Word>
void BasicMaskWriter<Word>::accumulate_digests(const Step& step) {
  DigestSum& sum = get_sum(step.index);
  for (size_t first_channel = step.range.begin; first_channel < step.range.end; ++first_channel) {
    const size_t polynomial_index = first_channel % layout_.get_opening(layout_.panels[step.index]).polynomial_count;
    const auto fill_batch = [&](std::span<double> batch) {
      std::ranges::fill(batch, 0);
      this->visit_terms(step, first_channel, [&](size_t index, double sign, auto weights) {
        std::ranges::transform(weights, &batch[index * kLaneCount],
                               [=](auto weight) { return sign * static_cast<double>(weight); });
      });
    };
    sum.add_product(polynomials_.get_polynomial(1 + polynomial_index / kLaneCount, polynomial_index % kLaneCount),
                    fill_batch);
  }
  this->get_checksum(step.index) += sum.compute_checksum();
}

template <ring::RingWord Word>
void BasicMaskWriter<Word>::write_digests(const Step& step, MutableBytes message) {
  this->store_blinding_secrets(step, [&](size_t sampler_index) {
    return std::move(get_sum(step.index))
        .write_digests(polynomials_.get_polynomial(0, 0), sampler_, sampler_index, message);
  });
  sums_[step.index].reset();
}

template class BasicMaskWriter<uint32_t>;
template class BasicMaskWriter<uint64_t>;

}  // namespace twinfer::lattice
