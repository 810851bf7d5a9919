#include "lattice/mask_writer.h"

#include <algorithm>
#include <atomic>

#include "ring/elementwise.h"

namespace twinfer::lattice {

using ring::Range;

template <ring::RingWord Word>
BasicMaskWriter<Word>::BasicMaskWriter(std::shared_ptr<const TripleScheme> scheme, const PublicSeed& public_seed,
                                       RandomSource& random)
    : scheme_(std::move(scheme)),
      polynomials_(scheme_->layout, public_seed),
      sampler_(random),
      panels_(scheme_->layout.panels.size()) {
  TWINFER_CHECK(scheme_->layout.word_bits == ring::kWordBits<Word>);
}

template <ring::RingWord Word>
void BasicMaskWriter<Word>::run_task(size_t task_index, const BasicWeightSource<Word>& weight_source,
                                     MutableBytes message) {
  TWINFER_CHECK(scheme_->mask_schedule.tasks[task_index].kind == TaskKind::kWrite);
  visit_steps(scheme_->mask_schedule, task_index, message, [&](const Step& step, MutableBytes part) {
    if (step.kind == StepKind::kExpandPolynomials) {
      polynomials_.expand_batch(step.index);
    } else if (step.kind == StepKind::kLoadWeights) {
      load_weights(step.index, weight_source);
    } else if (step.kind == StepKind::kAccumulateDigests) {
      accumulate_digests(step);
    } else {
      write_digests(step, part);
    }
  });
}

template <ring::RingWord Word>
void BasicMaskWriter<Word>::load_weights(size_t panel_index, const BasicWeightSource<Word>& weight_source) {
  constexpr size_t kSourceAlignment = 16;
  const Panel& panel = scheme_->layout.panels[panel_index];
  const Product& product = scheme_->layout.get_product(panel);
  const Layer& layer = scheme_->layout.layers[product.use.layer_index];
  const ring::ConvolutionShape& shape = layer.shape;
  const size_t group_input_count = shape.input.channel_count / shape.group_count;
  const size_t group_output_count = shape.output.channel_count / shape.group_count;
  const unsigned unused_bits = ring::kWordBits<Word> - layer.ring_bits;

  SecretArray<Weight>& weights = panels_[panel_index].weights;
  weights = SecretArray<Weight>::create_zeroed(product.get_tap_count() * panel.input_channels.get_size() * kPanelWidth);
  Weight* term_weights = weights.data();
  SecretArray<Word> words(kPanelWidth + kSourceAlignment);
  const auto load_term = [&](size_t tap, size_t input_channel) {
    const size_t group_index = input_channel / group_input_count;
    const Range channels{std::max(panel.output_channels.begin, group_index * group_output_count),
                         std::min(panel.output_channels.end, (group_index + 1) * group_output_count)};
    const size_t first_index =
        (tap * group_input_count + input_channel % group_input_count) * shape.output.channel_count + channels.begin;
    const size_t skipped_count = first_index % kSourceAlignment;
    const size_t word_count = skipped_count + channels.get_size() <= kSourceAlignment ? kSourceAlignment : words.size();
    weight_source(product.use.layer_index, first_index - skipped_count, std::span(words).first(word_count));
    std::transform(&words[skipped_count], &words[skipped_count] + channels.get_size(),
                   term_weights + (channels.begin - panel.output_channels.begin),
                   [=](Word word) { return static_cast<Weight>(word << unused_bits) >> unused_bits; });
    term_weights += kPanelWidth;
  };
  for (size_t row = product.axes[0].taps.begin; row < product.axes[0].taps.end; ++row) {
    for (size_t column = product.axes[1].taps.begin; column < product.axes[1].taps.end; ++column) {
      for (size_t channel = panel.input_channels.begin; channel < panel.input_channels.end; ++channel) {
        load_term(row * shape.window.columns.size + column, product.use.first_input_channel + channel);
      }
    }
  }
  std::atomic_ref(checksum_) += ring::compute_array_checksum(weights);
}

template <ring::RingWord Word>
bool BasicMaskWriter<Word>::has_intact_memory() const {
  uint64_t checksum = 0;
  for (const PanelState& panel : panels_) {
    checksum += ring::compute_array_checksum(panel.weights);
    for (const SecretArray<int8_t>& secrets : panel.blinding_secrets) {
      checksum += ring::compute_array_checksum(secrets);
    }
  }
  return checksum == checksum_ && polynomials_.has_intact_batches();
}

template <ring::RingWord Word>
DigestSum& BasicMaskWriter<Word>::get_sum(size_t panel_index) {
  std::optional<DigestSum>& sum = panels_[panel_index].sum;
  std::atomic_ref(checksum_) -= sum ? sum->compute_checksum() : 0;
  return sum ? *sum : sum.emplace(scheme_->layout.get_batch_size());
}

template <ring::RingWord Word>
void BasicMaskWriter<Word>::accumulate_digests(const Step& step) {
  const Layout& layout = scheme_->layout;
  const Panel& panel = layout.panels[step.index];
  const Opening& opening = layout.get_opening(panel);
  const size_t degree = layout.parameters.degree;
  const std::vector<uint32_t> tap_offsets = layout.list_tap_offsets(layout.get_product(panel));
  const Weight* weights = panels_[step.index].weights.data() + step.part_index * kLaneCount;
  DigestSum& sum = get_sum(step.index);
  for (size_t first_channel = step.range.begin; first_channel < step.range.end; ++first_channel) {
    const size_t polynomial_index = first_channel % opening.polynomial_count;
    const auto fill_batch = [&](std::span<double> batch) {
      std::ranges::fill(batch, 0);
      for (size_t channel = first_channel; channel < panel.input_channels.end; channel += opening.polynomial_count) {
        const size_t channel_offset = channel / opening.polynomial_count;
        for (size_t tap = 0; tap < tap_offsets.size(); ++tap) {
          // X^-n = -X^(degree - n).
          const size_t offset = tap_offsets[tap] * opening.pixel_stride + channel_offset;
          const double sign = offset == 0 ? 1 : -1;
          const Weight* term =
              weights + (tap * panel.input_channels.get_size() + channel - panel.input_channels.begin) * kPanelWidth;
          std::transform(term, term + kLaneCount, &batch[((degree - offset) & (degree - 1)) * kLaneCount],
                         [=](Weight weight) { return sign * static_cast<double>(weight); });
        }
      }
    };
    sum.add_product(polynomials_.get_polynomial(1 + polynomial_index / kLaneCount, polynomial_index % kLaneCount),
                    fill_batch);
  }
  std::atomic_ref(checksum_) += sum.compute_checksum();
}

template <ring::RingWord Word>
void BasicMaskWriter<Word>::write_digests(const Step& step, MutableBytes message) {
  PanelState& panel = panels_[step.index];
  // A second digest with the same u would reveal the difference of their weights.
  TWINFER_CHECK(panel.blinding_secrets[step.part_index].empty());
  const size_t sampler_index = step.index * panel.blinding_secrets.size() + step.part_index;
  panel.blinding_secrets[step.part_index] =
      std::move(get_sum(step.index)).write_digests(polynomials_.get_polynomial(0, 0), sampler_, sampler_index, message);
  std::atomic_ref(checksum_) += ring::compute_array_checksum(panel.blinding_secrets[step.part_index]);
  panel.sum.reset();
}

template class BasicMaskWriter<uint32_t>;
template class BasicMaskWriter<uint64_t>;

}  // namespace twinfer::lattice
