#include "protocol/transcript.h"

#include <set>

#include "protocol/layout.h"
#include "protocol/role.h"
#include "protocol/tensor_store.h"

namespace twinfer::protocol {

using ring::kBlockElementCount;

void Transcript::add_bytes(Bytes bytes) {
  digest_ = model::compute_digest({get_digest(), bytes});
  integers_.clear();
}

model::Digest Transcript::get_digest() const {
  return model::compute_digest(
      {digest_, {reinterpret_cast<const uint8_t*>(integers_.data()), integers_.size() * sizeof(uint64_t)}});
}

Seed Transcript::generate_seed() {
  Seed seed;
  std::memcpy(seed.bytes.data(), &++seed_count_, sizeof(seed_count_));
  return seed;
}

template <ring::RingWord Word>
SecretArray<Word> Transcript::generate_words(size_t count) {
  SecretArray<Word> words(count_blocks(count) * kBlockElementCount);
  ring::Prg(generate_seed()).fill_words({}, 0, words);
  return words.size() == count ? std::move(words) : SecretArray<Word>::copy_from(std::span(words).first(count));
}

template RingArray Transcript::generate_words(size_t);
template ring::WideRingArray Transcript::generate_words(size_t);

void Transcript::add_gate(const Gate& gate, size_t input_count, bool has_input_offset) {
  const ByRole<ring::Prg> prgs{ring::Prg(generate_seed()), ring::Prg(generate_seed())};
  const RingArray input_offset = generate_words(has_input_offset ? input_count * kBlockElementCount : 0);
  Buffer corrections(gate.get_cost().dealer_bits * kPlaneBytes);
  RingArray output_offset(gate.has_output_offset() ? kBlockElementCount : 0);
  gate.deal_tile({0, {0, 1}, &prgs[kRole0], &prgs[kRole1], input_offset, corrections, output_offset});
  add_bytes(corrections);
  add_bytes(view_bytes(output_offset));

  const std::vector<unsigned>& flight_bits = gate.get_cost().online_bits_per_flight;
  ByRole<Buffer> states{Buffer(gate.get_state_bytes_per_block()), Buffer(gate.get_state_bytes_per_block())};
  ByRole<Buffer> previous_messages;
  for (size_t round_index = 0; round_index <= flight_bits.size(); ++round_index) {
    const bool is_last_round = round_index == flight_bits.size();
    ByRole<Buffer> messages;
    for (const Role role : kRoles) {
      const RingArray input = generate_words(round_index == 0 ? input_count * kBlockElementCount : 0);
      RingArray output(is_last_round ? kBlockElementCount : 0);
      Buffer range_bits(is_last_round && gate.has_range_bit() ? kPlaneBytes : 0);
      messages[role] = Buffer(is_last_round ? 0 : flight_bits[round_index] * kPlaneBytes);
      gate.evaluate_round(round_index, {0,
                                        {0, 1},
                                        &prgs[role],
                                        role == kRole1,
                                        role == kRole1 ? Bytes(corrections) : Bytes(),
                                        states[role],
                                        input,
                                        previous_messages[get_other_role(role)],
                                        messages[role],
                                        output,
                                        range_bits});
      add_bytes(range_bits);
      add_bytes(is_last_round ? view_bytes(output) : Bytes(messages[role]));
    }
    previous_messages = std::move(messages);
  }
}

// The pads of the two sides are unrelated, since only the transcript matters, and not the result.
void Transcript::add_gate(const OtGate& gate) {
  BySide<Buffer> pads;
  for (Side side = 0; side < 2; ++side) {
    pads[side] = Buffer::create_zeroed(gate.get_pad_bytes_per_block(side));
    for (const OtSlot& slot : gate.get_slots(side)) {
      const size_t word_count = slot.get_pad_word_count() * kBlockElementCount;
      const RingArray words = generate_words(2 * word_count);
      const OtBlockPads first = std::span(words).first(word_count);
      const OtBlockPads second = std::span(words).last(word_count);
      if (slot.receiver == side) {
        slot.store_receiver_pads(first.first<kBlockElementCount>(), second, pads[side]);
      } else {
        slot.store_sender_pads(first, second, pads[side]);
      }
    }
    add_bytes(pads[side]);
  }
  BySide<Buffer> states{Buffer(gate.get_state_bytes_per_block(0)), Buffer(gate.get_state_bytes_per_block(1))};
  Buffer previous_message;
  for (size_t index = 0; index < gate.get_round_count(); ++index) {
    const Side side = index % 2;
    const RingArray input = generate_words(index == side ? gate.count_input_halves() * kBlockElementCount : 0);
    Buffer message(gate.get_message_bytes_per_block(side, index));
    RingArray output(index == gate.get_last_round_index(side) ? gate.count_output_halves() * kBlockElementCount : 0);
    Buffer range_bits(!output.empty() && gate.has_range_bit() ? kPlaneBytes : 0);
    gate.evaluate_round(side, index,
                        {1, pads[side], states[side], input, previous_message, message, output, range_bits});
    add_bytes(range_bits);
    add_bytes(message);
    add_bytes(view_bytes(output));
    previous_message = std::move(message);
  }
}

template <ring::RingWord Word>
void Transcript::add_convolution(const ring::ConvolutionShape& shape, unsigned ring_bits) {
  // A plan is created before its model's memory is checked. These limits admit every layer of ResNet-50.
  constexpr size_t kMaxWordCount = size_t{4} << 20;
  constexpr size_t kMaxProductCount = size_t{1} << 31;
  constexpr size_t kWeightPeriod = 1021;  // A prime, so that no two rows or channels of a usual shape are equal.
  const size_t weight_count = shape.get_weight_count();
  if (weight_count + shape.input.get_element_count() + shape.output.get_element_count() > kMaxWordCount ||
      weight_count * shape.output.height * shape.output.width > kMaxProductCount) {
    return;
  }
  ring::BasicConvolution<Word> convolution = create_convolution<Word>(shape, ring_bits);
  const SecretArray<Word> weights = generate_words<Word>(kWeightPeriod);
  for (size_t first_index = 0; first_index < weight_count; first_index += weights.size()) {
    convolution.write_weights(first_index, weights);
  }
  const SecretArray<Word> input =
      generate_words<Word>(count_blocks(shape.input.get_element_count()) * kBlockElementCount);
  SecretArray<Word> output = SecretArray<Word>::create_zeroed(shape.output.get_element_count());
  const std::vector<ring::OutputRegion> regions = ring::split_output(shape);
  const size_t row_size = size_t{shape.output.width} * shape.output.channel_count;
  for (const size_t index : std::set<size_t>{0, regions.size() - 1}) {
    const ring::Range rows = regions[index].rows;
    convolution.accumulate_region(input, output, regions[index]);
    const std::span<Word> values = std::span(output).subspan(rows.begin * row_size, rows.get_size() * row_size);
    for (Word& value : values) {
      value &= ring::get_ring_mask<Word>(ring_bits);  // The higher bits are undefined.
    }
    add_bytes(view_bytes(values));
  }
}

template void Transcript::add_convolution<uint32_t>(const ring::ConvolutionShape&, unsigned);
template void Transcript::add_convolution<uint64_t>(const ring::ConvolutionShape&, unsigned);

}  // namespace twinfer::protocol
