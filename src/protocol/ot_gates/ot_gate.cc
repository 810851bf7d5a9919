#include "protocol/ot_gates/ot_gate.h"

#include <numeric>

#include "base/check.h"
#include "protocol/tensor_store.h"
#include "ring/elementwise.h"

namespace twinfer::protocol {
namespace {

// Returns the checksum of the written planes.
uint64_t store_pad(const OtSlot& slot, size_t pad_index, OtBlockPads pads, MutableBytes planes) {
  TWINFER_CHECK(pads.size() >= slot.pad_words.size() * ring::kBlockElementCount);
  uint64_t checksum = 0;
  for (const PadWord& word : slot.pad_words) {
    const std::vector<uint16_t>& offsets = word.planes[pad_index];
    const OtBlockWords values = pads.first<ring::kBlockElementCount>();
    if (word.is_packed) {
      const MutableBytes packed = planes.subspan(offsets[0] * kPlaneBytes, word.bit_count * kPlaneBytes);
      ring::pack_bits(values, word.bit_count, packed);
      checksum += ring::compute_array_checksum(packed);
    } else {
      checksum += scatter_planes(values, offsets, planes);
    }
    pads = pads.subspan(ring::kBlockElementCount);
  }
  return checksum;
}

}  // namespace

uint64_t OtSlot::store_sender_pads(OtBlockPads pads_0, OtBlockPads pads_1, MutableBytes planes) const {
  return store_pad(*this, 0, pads_0, planes) + store_pad(*this, 1, pads_1, planes);
}

uint64_t OtSlot::store_receiver_pads(OtBlockWords choices, OtBlockPads pads, MutableBytes planes) const {
  return scatter_planes(choices, {&choice_plane, 1}, planes) + store_pad(*this, 0, pads, planes);
}

void OtSlot::prefetch_planes(bool is_receiver, Bytes planes) const {
  const auto prefetch_run = [&](size_t first_plane, size_t plane_count) {
    for (size_t plane = first_plane; plane < first_plane + plane_count; ++plane) {
      __builtin_prefetch(&planes[plane * kPlaneBytes], 1, 2);
      asm volatile("");  // GCC 12 deletes the calls of a function that only prefetches.
    }
  };
  prefetch_run(choice_plane, is_receiver ? 1 : 0);
  for (const PadWord& word : pad_words) {
    for (const std::vector<uint16_t>& first_planes : word.planes) {
      for (const uint16_t first_plane : first_planes) {
        prefetch_run(first_plane, word.get_run_plane_count());
      }
    }
  }
}

bool OtGateCost::is_feasible() const {
  return max_pad_bits <= kMaxPadBits && std::ranges::max(stored_bits) * kPlaneBytes <= kMaxChunkBytes;
}

unsigned OtGateCost::count_message_bits() const { return std::reduce(bits_per_flight.begin(), bits_per_flight.end()); }

OtGate::OtGate(BySide<OtGateProgram> programs) : programs_(std::move(programs)) {
  TWINFER_CHECK(programs_[0].cost == programs_[1].cost && programs_[0].messages == programs_[1].messages &&
                programs_[0].input_count == programs_[1].input_count);
  for (size_t index = 0; index < programs_[0].slots.size(); ++index) {
    const OtSlot& slot = programs_[0].slots[index];
    TWINFER_CHECK(slot.receiver == programs_[1].slots[index].receiver &&
                  slot.pad_bits == programs_[1].slots[index].pad_bits);
    slot_indexes_[slot.receiver].push_back(index);
  }
}

uint64_t OtGate::compute_checksum() const {
  uint64_t checksum = ring::compute_array_checksum(programs_) + ring::compute_total_checksum(slot_indexes_);
  for (const OtGateProgram& program : programs_) {
    checksum += program.circuit.compute_checksum() + ring::compute_array_checksum(program.slots);
    for (const OtSlot& slot : program.slots) {
      checksum += ring::compute_array_checksum(slot.pad_words);
      for (const PadWord& word : slot.pad_words) {
        checksum += ring::compute_total_checksum(word.planes);
      }
    }
  }
  return checksum;
}

size_t OtGate::get_memory_bytes() const {
  constexpr size_t kAllocationBytes = 32;  // The allocator's header and rounding.
  size_t byte_count = sizeof(OtGate) + (slot_indexes_[0].capacity() + slot_indexes_[1].capacity()) * sizeof(size_t);
  for (const OtGateProgram& program : programs_) {
    byte_count += program.circuit.get_memory_bytes() + program.slots.capacity() * sizeof(OtSlot) +
                  program.messages.capacity() * sizeof(OtMessage);
    for (const OtSlot& slot : program.slots) {
      byte_count += kAllocationBytes + slot.pad_words.capacity() * sizeof(PadWord);
      for (const PadWord& word : slot.pad_words) {
        for (const std::vector<uint16_t>& planes : word.planes) {
          byte_count += planes.empty() ? 0 : kAllocationBytes + planes.capacity() * sizeof(uint16_t);
        }
      }
    }
  }
  return byte_count;
}

size_t OtGate::get_message_bytes_per_block(Side side, size_t round_index) const {
  const std::vector<unsigned>& flight_bits = get_cost().bits_per_flight;
  return round_index % 2 == side && round_index < flight_bits.size() ? flight_bits[round_index] * kPlaneBytes : 0;
}

OtGateTile OtGate::select_tile(Side side, size_t round_index, ring::Range piece, ring::Range relative_piece,
                               MutableBytes state, Bytes received, MutableBytes message) const {
  return {.block_count = piece.get_size(),
          .state = select_units(state, piece, get_state_bytes_per_block(side)),
          .received = select_units(received, relative_piece, get_received_bytes_per_block(side, round_index)),
          .message = select_units(message, relative_piece, get_message_bytes_per_block(side, round_index))};
}

void OtGate::evaluate_round(Side side, size_t round_index, const OtGateTile& tile) const {
  TWINFER_CHECK(has_round(side, round_index));
  const size_t element_count = tile.block_count * ring::kBlockElementCount;
  TWINFER_CHECK(tile.pads.size() == tile.block_count * get_pad_bytes_per_block(side));
  TWINFER_CHECK(tile.state.size() == tile.block_count * get_state_bytes_per_block(side));
  TWINFER_CHECK(tile.input.size() == (round_index == side ? element_count * count_input_halves() : 0));
  TWINFER_CHECK(tile.received.size() == tile.block_count * get_received_bytes_per_block(side, round_index));
  TWINFER_CHECK(tile.message.size() == tile.block_count * get_message_bytes_per_block(side, round_index));
  TWINFER_CHECK(tile.output.size() ==
                (round_index == get_last_round_index(side) ? element_count * count_output_halves() : 0));
  TWINFER_CHECK(tile.range_bits.size() ==
                (has_range_bit() && !tile.output.empty() ? tile.block_count * kPlaneBytes : 0));
  run_block_program(
      programs_[side].circuit.rounds[round_index],
      {.blocks = {0, tile.block_count},
       .inputs = {view_bytes(tile.input), tile.pads, tile.state, tile.received},
       .outputs = {view_mutable_bytes(tile.output), MutableBytes(), tile.state, tile.message, tile.range_bits}});
}

}  // namespace twinfer::protocol
