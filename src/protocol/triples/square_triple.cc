// C_0 + C_1 = 2 A_0 A_1 modulo 2^k, by Gilboa's multiplication. A unit is two blocks, and role r is the receiver of the
// OTs for block r.
//
//   Receiver:  its mask is its k choice bits b_j.
//   Sender:    its mask A is the difference of OT 0's pads, p_0^1 - p_0^0. For 0 < j < k - 1 it sends
//              m_j = A + p_j^0 - p_j^1 modulo 2^(k - 1 - j), and m_0 is 0.
//   Shares:    the receiver's pad plus b_j m_j is p_j^0 + b_j A. Each party sums these, or -p_j^0, times 2^(j + 1).
//
// The receiver lacks one pad of each OT, which hides A and each m_j. It sends nothing.
#include <numeric>

#include "protocol/tensor_store.h"
#include "protocol/triples/plain_ots.h"
#include "protocol/triples/triple_exchange.h"
#include "ring/elementwise.h"

namespace twinfer::protocol {
namespace {

using ring::WideRingArray;

class SquareExchange final : public TripleExchange {
 public:
  SquareExchange(size_t element_count, unsigned ring_bits) : element_count_(element_count), ring_bits_(ring_bits) {
    std::vector<unsigned> pad_bit_counts = {ring_bits};
    for (unsigned bit = 1; bit < ring_bits; ++bit) {
      pad_bit_counts.push_back(get_term_bits(bit));
      message_bytes_ += get_term_bits(bit) * ring::kBlockBytesPerBit;
    }
    ots_ = create_plain_ots(pad_bit_counts);
  }

  std::shared_ptr<const OtGate> get_ots() const override { return ots_; }
  size_t get_ot_block_count() const override { return get_unit_count(); }
  size_t get_element_count(TriplePart part) const override { return part == kRightMask ? 0 : element_count_; }
  size_t get_unit_count() const override { return ring::divide_rounding_up(count_blocks(element_count_), 2); }

  size_t get_message_bytes(Role writer, size_t unit_index) const override {
    return has_block(get_other_role(writer), unit_index) ? message_bytes_ : 0;
  }

  void write_unit(Role role, size_t unit_index, TripleStore& store, MutableBytes message) const override {
    const Role receiver = get_other_role(role);
    if (!has_block(receiver, unit_index)) {
      return;
    }
    WideRingArray mask = create_block();
    WideRingArray share = create_block();
    std::array pads = {create_block(), create_block()};
    for (unsigned bit = 0; bit == 0 || get_term_bits(bit) > 0; ++bit) {
      const PlainOtBlock ots(*ots_, role, receiver, bit, store.get_ot_block(unit_index));
      ots.load_pads(0, pads[0]);
      ots.load_pads(1, pads[1]);
      ring::multiply_add(pads[0], ~uint64_t{0} << (bit + 1), share);
      if (bit == 0) {
        std::ranges::transform(pads[1], pads[0], mask.begin(), std::minus());
        continue;
      }
      ring::multiply_add(mask, 1, pads[0]);
      ring::subtract_in_ring(pads[1], get_term_bits(bit), pads[0]);
      ring::pack_bits(pads[0], get_term_bits(bit), take_term(bit, message));
    }
    store.store_blocks(kLeftMask, 2 * unit_index + receiver, mask);
    store.store_blocks(kProductShare, 2 * unit_index + receiver, share);
  }

  void read_unit(Role role, size_t unit_index, TripleStore& store, Bytes received) const override {
    if (!has_block(role, unit_index)) {
      return;
    }
    WideRingArray mask = create_block();
    WideRingArray share = create_block();
    WideRingArray choices = create_block();
    WideRingArray term = create_block();
    WideRingArray correction = create_block();
    for (unsigned bit = 0; bit < ring_bits_; ++bit) {
      const PlainOtBlock ots(*ots_, role, role, bit, store.get_ot_block(unit_index));
      ots.load_choices(choices);
      ring::multiply_add(choices, uint64_t{1} << bit, mask);
      if (get_term_bits(bit) == 0) {
        continue;
      }
      ots.load_pads(0, term);
      if (bit > 0) {
        ring::unpack_bits(take_term(bit, received), get_term_bits(bit), correction);
      }
      for (size_t index = 0; index < share.size(); ++index) {
        share[index] += (term[index] + (correction[index] & (0 - choices[index]))) << (bit + 1);
      }
    }
    store.store_blocks(kLeftMask, 2 * unit_index + role, mask);
    store.store_blocks(kProductShare, 2 * unit_index + role, share);
  }

 private:
  static WideRingArray create_block() { return WideRingArray::create_zeroed(ring::kBlockElementCount); }

  bool has_block(Role receiver, size_t unit_index) const {
    return 2 * unit_index + receiver < count_blocks(element_count_);
  }

  unsigned get_term_bits(unsigned bit) const { return ring_bits_ - std::min(bit + 1, ring_bits_); }

  // Removes m_bit from the front of `message`.
  template <typename Span>
  Span take_term(unsigned bit, Span& message) const {
    const size_t byte_count = get_term_bits(bit) * ring::kBlockBytesPerBit;
    return std::exchange(message, message.subspan(byte_count)).first(byte_count);
  }

  size_t element_count_;
  unsigned ring_bits_;
  size_t message_bytes_ = 0;
  std::shared_ptr<const OtGate> ots_;
};

}  // namespace

std::shared_ptr<const TripleExchange> create_square_exchange(size_t element_count, unsigned ring_bits) {
  return std::make_shared<const SquareExchange>(element_count, ring_bits);
}

}  // namespace twinfer::protocol
