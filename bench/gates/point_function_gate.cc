#include "point_function_gate.h"

#include <map>

#include "point_function.h"
#include "protocol/gates/requantize_gate.h"
#include "protocol/tensor_store.h"

namespace twinfer::protocol {
namespace {

constexpr size_t kCount = ring::kBlockElementCount;
// GateBuilder assigns streams from 0 on, and the first is the input mask.
constexpr uint32_t kInputMaskStream = 0;
constexpr uint32_t kLowRootStream = 1000;
constexpr uint32_t kUpperRootStream = 1001;

unsigned get_upper_bits(const RequantizeWidths& widths) { return widths.input_bits - 1 - widths.shift; }

// Reads the range bits from the input of round 1.
RangeBits load_range_bits(GateBuilder& builder, const MaskedInput& input, const RequantizeWidths& widths) {
  const Word bits = input.opened.circuit->record_word({.opcode = Opcode::kLoad, .port = kValuesPort});
  return {{extract_plane(bits, 0), builder.get_secret_constant(false)},
          {extract_plane(bits, 1) ^ input.next_bit_share, ~input.mask_bits[widths.input_bits - 1]},
          {extract_plane(bits, 2), builder.get_secret_constant(true)}};
}

BlockOf<TreeNode> generate_roots(const ring::Prg& prg, ring::StreamId stream, size_t block_index, bool control_bit) {
  BlockOf<TreeNode> roots;
  prg.fill_bytes(stream, block_index * sizeof(roots), {reinterpret_cast<uint8_t*>(roots.data()), sizeof(roots)});
  for (TreeNode& root : roots) {
    root = (root & ~TreeNode{1}) | control_bit;
  }
  return roots;
}

BlockOf<uint32_t> extract_field(BlockOf<uint32_t> values, unsigned offset, unsigned bit_count) {
  for (uint32_t& value : values) {
    value = (value >> offset) & ((1U << bit_count) - 1);
  }
  return values;
}

class PointFunctionGate final : public Gate {
 public:
  explicit PointFunctionGate(const RequantizeWidths& widths)
      : widths_(widths), gate_(create_requantize_gate(widths, [&](GateBuilder& builder, const MaskedInput& input) {
          return load_range_bits(builder, input, widths);
        })) {}

  const GateCost& get_cost() const override { return gate_->get_cost(); }
  // The inner gate's state, and then the party's first message.
  uint64_t compute_checksum() const override { return 0; }  // No plan holds this gate.
  size_t get_state_bytes_per_block() const override {
    return gate_->get_state_bytes_per_block() + get_message_bytes(0);
  }

  void deal_tile(const DealerTile& tile) const override {
    gate_->deal_tile(tile);
    for (size_t block = tile.blocks.begin; block < tile.blocks.end; ++block) {
      BlockOf<uint32_t> masks;
      BlockOf<uint32_t> mask_shares;
      tile.seeded_prg->fill_words({tile.gate_index, kInputMaskStream}, block * kCount, masks);
      tile.corrected_prg->fill_words({tile.gate_index, kInputMaskStream}, block * kCount, mask_shares);
      for (size_t index = 0; index < kCount; ++index) {
        masks[index] += mask_shares[index];
        masks[index] -= tile.input_offset.empty() ? 0 : tile.input_offset[(block - tile.blocks.begin) * kCount + index];
      }
      const auto generate_key = [&](uint32_t stream_index, unsigned offset, unsigned bit_count) {
        const ring::StreamId stream{tile.gate_index, stream_index};
        keys_[{block, stream_index}] =
            function_.generate_key(bit_count, extract_field(masks, offset, bit_count),
                                   {generate_roots(*tile.seeded_prg, stream, block, false),
                                    generate_roots(*tile.corrected_prg, stream, block, true)});
      };
      generate_key(kLowRootStream, 0, widths_.shift);
      generate_key(kUpperRootStream, widths_.shift, get_upper_bits(widths_));
    }
  }

  void evaluate_round(size_t round_index, const PartyTile& tile) const override {
    const size_t block_count = tile.blocks.get_size();
    for (size_t index = 0; index < block_count; ++index) {
      const auto select_block = [&](auto span) {
        return select_units(span, {index, index + 1}, span.size() / block_count);
      };
      const MutableBytes own_message = select_block(tile.state).last(get_message_bytes(0));
      PartyTile block{tile.gate_index,
                      {tile.blocks.begin + index, tile.blocks.begin + index + 1},
                      tile.prg,
                      tile.holds_corrections,
                      select_block(tile.corrections),
                      select_block(tile.state).first(gate_->get_state_bytes_per_block()),
                      select_block(tile.input),
                      select_block(tile.received),
                      select_block(tile.message),
                      select_block(tile.output)};
      alignas(64) BlockOf<uint32_t> range_bits;
      if (round_index == 1) {
        range_bits = compute_range_bits(block, own_message);
        block.input = range_bits;
      }
      gate_->evaluate_round(round_index, block);
      if (round_index == 0) {
        std::ranges::copy(block.message, own_message.begin());
      }
    }
  }

 private:
  size_t get_message_bytes(size_t flight_index) const {
    return get_cost().online_bits_per_flight[flight_index] * ring::kBlockBytesPerBit;
  }

  // Shares of [the field of `points` < the field of the mask].
  BlockOf<bool> compare_field(const PartyTile& block, uint32_t stream_index, const BlockOf<uint32_t>& points,
                              unsigned bit_count) const {
    return function_.evaluate_less_than(
        bit_count, keys_.at({block.blocks.begin, stream_index}),
        generate_roots(*block.prg, {block.gate_index, stream_index}, block.blocks.begin, block.holds_corrections),
        extract_field(points, 0, bit_count));
  }

  // Shares of the borrow out of upper - get_subtrahend(upper) - r_upper.
  template <typename Subtrahend>
  BlockOf<bool> compute_borrows(const PartyTile& block, const BlockOf<uint32_t>& upper,
                                const Subtrahend& get_subtrahend) const {
    BlockOf<uint32_t> points;
    std::ranges::transform(upper, points.begin(), [&](uint32_t value) { return value - get_subtrahend(value); });
    BlockOf<bool> borrows = compare_field(block, kUpperRootStream, points, get_upper_bits(widths_));
    for (size_t index = 0; index < kCount; ++index) {
      borrows[index] ^= block.holds_corrections && points[index] > upper[index];
    }
    return borrows;
  }

  BlockOf<uint32_t> compute_range_bits(const PartyTile& block, Bytes own_message) const {
    BlockOf<uint32_t> opened;
    BlockOf<uint32_t> received;
    ring::unpack_bits(own_message, widths_.input_bits - 1, opened);
    ring::unpack_bits(block.received, widths_.input_bits - 1, received);
    std::ranges::transform(opened, received, opened.begin(), std::plus());
    const BlockOf<uint32_t> upper = extract_field(opened, widths_.shift, get_upper_bits(widths_));
    const uint32_t range_size = 1U << widths_.activation_bits;
    const auto below_range = compute_borrows(block, upper, [](uint32_t) { return 1; });
    const auto below_end = compute_borrows(block, upper, [&](uint32_t) { return range_size + 1; });
    const auto not_positive =
        compute_borrows(block, upper, [&](uint32_t value) { return (value & (range_size - 1)) + 1; });
    const auto low_borrows = compare_field(block, kLowRootStream, opened, widths_.shift);
    BlockOf<uint32_t> bits;
    for (size_t index = 0; index < kCount; ++index) {
      bits[index] = (below_range[index] ^ below_end[index]) | not_positive[index] << 1 | low_borrows[index] << 2;
    }
    return bits;
  }

  RequantizeWidths widths_;
  std::unique_ptr<Gate> gate_;
  PointFunction function_;
  mutable std::map<std::pair<size_t, uint32_t>, CorrectionWords> keys_;  // By block and stream.
};

}  // namespace

std::unique_ptr<Gate> create_point_function_gate(const RequantizeWidths& widths) {
  return std::make_unique<PointFunctionGate>(widths);
}

unsigned count_key_bits(const RequantizeWidths& widths) {
  return 2 * (count_correction_bits(widths.shift) + count_correction_bits(get_upper_bits(widths)));
}

}  // namespace twinfer::protocol
