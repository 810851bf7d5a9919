#include "lattice/short_fractions/short_mask_writer.h"

#include <numeric>

#include "lattice/bit_stream.h"
#include "lattice/digest_sum.h"
#include "lattice/short_fractions/word_kernels.h"
#include "ring/elementwise.h"

namespace twinfer::lattice {

BlindingSecrets write_short_digests(const ShortPolynomials& polynomials, const uint64_t* sums, const Sampler& sampler,
                                    size_t sampler_index, MutableBytes message, const LaneBitCounts& dropped_bits) {
  const size_t batch_size = polynomials.get_degree() * kLaneCount;
  BlindingSecrets secrets{SecretArray<int8_t>(batch_size), FloatArray(batch_size)};
  sampler.sample_secrets(sampler_index, secrets.coefficients);
  transform_secrets(secrets.coefficients, secrets.spectra);
  ring::WideRingArray words(batch_size);
  sampler.sample_digest_errors(sampler_index, words);
  convert_to_errors(words);
  polynomials.add_key_products(secrets.spectra, words);
  for (size_t index = 0; sums != nullptr && index < batch_size; index += kLaneCount, sums += kPanelWidth) {
    std::transform(sums, sums + kLaneCount, &words[index], &words[index], std::plus());
  }
  BitWriter writer(message);
  visit_fields(batch_size, message.size(), dropped_bits, [&, values = words.data()](size_t index, unsigned shift) {
    const unsigned low_bit_count = kShortModulusBits - kPrimeBits + shift;
    writer.write_field(((values[index] >> (low_bit_count - 1)) + 1) >> 1, kPrimeBits - shift);
  });
  return secrets;
}

ShortMaskWriter::ShortMaskWriter(std::shared_ptr<const TripleScheme> scheme, const PublicSeed& public_seed,
                                 RandomSource& random)
    : PanelSecrets(std::move(scheme)),
      layout_(get_scheme().layout),
      polynomials_(layout_, public_seed),
      sampler_(random),
      sums_(layout_.panels.size()) {
  TWINFER_CHECK(layout_.has_short_fractions);
}

void ShortMaskWriter::run_task(size_t task_index, const BasicWeightSource<uint64_t>& weight_source,
                               MutableBytes message) {
  TWINFER_CHECK(get_scheme().mask_schedule.tasks[task_index].kind == TaskKind::kWrite);
  visit_steps(get_scheme().mask_schedule, task_index, message, [&](const Step& step, MutableBytes part) {
    if (step.kind == StepKind::kExpandPolynomials) {
      polynomials_.expand_batch(step.index);
    } else if (step.kind == StepKind::kLoadWeights) {
      load_weights(step.index, weight_source);
      sums_[step.index] = ring::WideRingArray::create_zeroed(layout_.parameters.degree * kPanelWidth);
    } else {
      run_digest_step(step, part);
    }
  });
}

void ShortMaskWriter::run_digest_step(const Step& step, MutableBytes message) {
  const Panel& panel = layout_.panels[step.index];
  ring::WideRingArray& sums = sums_[step.index];
  uint64_t* batch_sums = sums.data() + step.part_index * kLaneCount;
  if (step.kind == StepKind::kExchangeDigests) {
    store_blinding_secrets(step, [&](size_t sampler_index) {
      return write_short_digests(polynomials_, batch_sums, sampler_, sampler_index, message,
                                 layout_.get_dropped_digest_bits(panel))
          .coefficients;
    });
    if (select_batch(panel.output_channels, step.part_index).end == panel.output_channels.end) {
      get_checksum(step.index) -= ring::compute_checksum(sums);
      sums = {};
    }
  } else {
    get_checksum(step.index) -= ring::compute_checksum(sums);
    step.kind == StepKind::kAddDigestTerms ? add_terms(step, batch_sums) : add_polynomials(step, batch_sums);
    get_checksum(step.index) += ring::compute_checksum(sums);
  }
}

// A digest is the convolution of its weights with the public polynomials, at every coefficient.
void ShortMaskWriter::add_terms(const Step& step, uint64_t* sums) const {
  const Panel& panel = layout_.panels[step.index];
  const Opening& opening = layout_.get_opening(panel);
  const std::vector<uint32_t> tap_offsets = layout_.list_tap_offsets(layout_.get_product(panel));
  std::vector<size_t> input_offsets;
  for (size_t term = step.range.begin; term < step.range.end; ++term) {
    const size_t channel = panel.input_channels.begin + term % panel.input_channels.get_size();
    input_offsets.push_back(polynomials_.find_coefficients(channel % opening.polynomial_count) +
                            tap_offsets[term / panel.input_channels.get_size()] * opening.pixel_stride +
                            channel / opening.polynomial_count);
  }
  std::vector<uint32_t> indices(layout_.parameters.degree);
  std::iota(indices.begin(), indices.end(), 0);
  convolve_words({.weights = get_weight_words(step.index) + step.range.begin * kPanelWidth,
                  .input = polynomials_.get_coefficients().data(),
                  .input_pixel_size = 1,
                  .window_origins = indices,
                  .output_pixels = indices},
                 input_offsets, sums);
}

// A step has at most 2^15 terms, so for uniform shares a limb's sum has a deviation below 2^37 and its float64 error
// one below 2^-13. Privacy does not rest on that, since no term depends on u or e'.
void ShortMaskWriter::add_polynomials(const Step& step, uint64_t* sums) const {
  const size_t batch_size = layout_.get_batch_size();
  FloatArray limb_sums = FloatArray::create_zeroed(kDigestLimbCount * batch_size);
  const auto get_limb_sums = [&](size_t limb) { return std::span(limb_sums).subspan(limb * batch_size, batch_size); };
  ring::WideRingArray words(batch_size);
  FloatArray spectra(batch_size);
  for (size_t first_channel = step.range.begin; first_channel < step.range.end; ++first_channel) {
    const size_t polynomial_index = first_channel % layout_.get_opening(layout_.panels[step.index]).polynomial_count;
    std::ranges::fill(words, 0);
    visit_terms(step, first_channel, [&](size_t index, int64_t sign, std::span<const Weight> weights) {
      std::ranges::transform(weights, &words[index * kLaneCount],
                             [=](uint64_t weight) { return static_cast<uint64_t>(sign) * weight; });
    });
    for (unsigned limb = 0; limb < kDigestLimbCount; ++limb) {
      transform_limbs(words, {limb * kDigestLimbBits, kDigestLimbBits}, 1, spectra);
      for (size_t sum_limb = limb; sum_limb < kDigestLimbCount; ++sum_limb) {
        accumulate_spectra(spectra, polynomials_.get_digest_limb(polynomial_index, sum_limb - limb),
                           get_limb_sums(sum_limb));
      }
    }
  }
  for (unsigned limb = 0; limb < kDigestLimbCount; ++limb) {
    add_coefficients(get_limb_sums(limb), {sums, kPanelWidth, limb * kDigestLimbBits});
  }
}

}  // namespace twinfer::lattice
