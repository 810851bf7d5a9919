#include "lattice/bundle_writer.h"

#include "lattice/bit_stream.h"
#include "lattice/prefetch.h"
#include "lattice/short_fractions/fourier_kernels.h"

namespace twinfer::lattice {
namespace {

// Each returns the evaluations or spectra of the keys' secrets.
FloatArray write_key_batch(const PublicPolynomials& polynomials, const Sampler& sampler, size_t batch_index,
                           MutableBytes message, const LaneBitCounts& dropped_bits) {
  const PolynomialView key_polynomial = polynomials.get_polynomial(0, 0);
  FloatArray batch(key_polynomial[0].size() / kLimbCount * kLaneCount);
  std::ranges::copy(DigestSum(batch.size()).write_digests(key_polynomial, sampler, batch_index, message, dropped_bits),
                    batch.begin());
  transform_batch(0, Scaling::kNone, batch);
  return batch;
}

FloatArray write_key_batch(const ShortPolynomials& polynomials, const Sampler& sampler, size_t batch_index,
                           MutableBytes message, const LaneBitCounts& dropped_bits) {
  return write_short_digests(polynomials, nullptr, sampler, batch_index, message, dropped_bits).spectra;
}

// Each takes `words` and `masks` as split_samples() does.
template <typename Word>
void compute_samples(const PublicPolynomials& polynomials, size_t batch_index, std::span<const double> secret,
                     const Opening& opening, std::span<uint64_t> words, std::span<Word> masks) {
  FloatArray limbs(kLimbCount * words.size());
  multiply_by_secret(polynomials.get_batch(batch_index), secret, limbs);
  split_samples(limbs, opening.ring_bits, opening.precision.fraction_bits, words, masks);
}

void compute_samples(const ShortPolynomials& polynomials, size_t batch_index, std::span<const double> secret,
                     const Opening& opening, std::span<uint64_t> words, std::span<uint32_t> masks) {
  convert_to_errors(words);
  polynomials.add_sample_products(batch_index, secret, words);
  split_words(opening.ring_bits, opening.precision.fraction_bits, words, masks);
}

}  // namespace

template <ring::RingWord Word, typename Mask>
BasicBundleWriter<Word, Mask>::BasicBundleWriter(const Mask& mask, RandomSource& random)
    : mask_(mask), layout_(mask.get_scheme().layout), sampler_(random), secrets_(layout_.key_count) {
  for (const Opening& opening : layout_.openings) {
    input_masks_.emplace_back(opening.shape.get_element_count());
  }
}

template <ring::RingWord Word, typename Mask>
void BasicBundleWriter<Word, Mask>::run_task(size_t task_index, const BasicMaskSink<Word>& sink, MutableBytes message) {
  const Schedule& schedule = mask_.get_scheme().bundle_schedule;
  TWINFER_CHECK(schedule.tasks[task_index].kind == TaskKind::kWrite);
  visit_steps(schedule, task_index, message, [&](const Step& step, MutableBytes part) {
    if (step.kind == StepKind::kExchangeKeys) {
      write_keys(step.index, part);
    } else if (step.kind == StepKind::kExchangeSamples) {
      write_samples(step, part);
    } else {
      emit_mask(step, sink);
    }
  });
}

template <ring::RingWord Word, typename Mask>
void BasicBundleWriter<Word, Mask>::emit_mask(const Step& step, const BasicMaskSink<Word>& sink) const {
  const Opening& opening = layout_.openings[step.index];
  const std::span<const Word> mask = get_input_mask(step.index);
  if (opening.fold.row_count == 1) {
    sink(step.index, step.range.begin, mask.subspan(step.range.begin, step.range.get_size()));
    return;
  }
  SecretArray<Word> words(step.range.get_size());
  for (size_t index = 0; index < words.size(); ++index) {
    words[index] = mask[opening.find_folded_index(step.range.begin + index)];
  }
  sink(step.index, step.range.begin, words);
}

template <ring::RingWord Word, typename Mask>
void BasicBundleWriter<Word, Mask>::write_keys(size_t batch_index, MutableBytes message) {
  const FloatArray batch = write_key_batch(mask_.get_polynomials(), sampler_, batch_index, message,
                                           layout_.get_dropped_key_bits(batch_index));
  checksum_.add_checksum(distribute_lanes(batch, select_batch({0, secrets_.size()}, batch_index), secrets_));
}

template <ring::RingWord Word, typename Mask>
bool BasicBundleWriter<Word, Mask>::has_intact_memory() const {
  uint64_t checksum = ring::compute_total_checksum(secrets_);
  for (const SecretArray<Word>& input_mask : input_masks_) {
    checksum += ring::compute_checksum(input_mask);
  }
  return checksum == checksum_.get_balance();
}

template <ring::RingWord Word, typename Mask>
void BasicBundleWriter<Word, Mask>::write_samples(const Step& step, MutableBytes message) {
  const Opening& opening = layout_.openings[step.index];
  const size_t key_index = opening.first_key_index + step.part_index;
  const size_t batch_size = layout_.get_batch_size();
  const unsigned ring_bits = opening.ring_bits;
  const unsigned fraction_bits = opening.precision.fraction_bits;
  SecretArray<uint64_t> fractions(batch_size);
  SecretArray<Word> tile_masks(batch_size);
  sampler_.sample_tile_errors(key_index, step.range.begin, fractions);
  compute_samples(mask_.get_polynomials(), 1 + step.range.begin, secrets_[key_index], opening, fractions,
                  std::span(tile_masks));

  BitWriter writer(message);
  Word* input_mask = input_masks_[step.index].data();
  uint64_t checksum = 0;
  visit_samples(opening, step, [&](const TilePixel& pixel, size_t, ring::Range channels, size_t first_index) {
    const uint64_t* pixel_fractions = &fractions[first_index];
    const Word* pixel_masks = &tile_masks[first_index];
    const size_t first_element = pixel.input_pixel_index * opening.shape.channel_count + channels.begin;
    prefetch_element(input_mask, first_element + kPrefetchPixelCount * opening.shape.channel_count);
    for (size_t lane = 0; lane < channels.get_size(); ++lane) {
      writer.write_field(pixel_fractions[lane], fraction_bits);
      if (pixel.is_owned) {
        input_mask[first_element + lane] = pixel_masks[lane];
        checksum += pixel_masks[lane];
      } else {
        writer.write_field((pixel.is_inside ? input_mask[first_element + lane] : 0) - pixel_masks[lane], ring_bits);
      }
    }
  });
  checksum_.add_checksum(checksum);
}

template class BasicBundleWriter<uint32_t>;
template class BasicBundleWriter<uint64_t>;
template class BasicBundleWriter<uint32_t, ShortMaskWriter>;

}  // namespace twinfer::lattice
