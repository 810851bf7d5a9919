#include "protocol/pair_bundle.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <functional>
#include <numeric>

#include "base/check.h"
#include "protocol/draft_chunks.h"
#include "protocol/ot_gates/halves.h"
#include "protocol/tensor_store.h"
#include "protocol/triples/triple_draft.h"
#include "ring/elementwise.h"

namespace twinfer::protocol {
namespace {

size_t count_record_ot_blocks(const PadRecord& record, Role receiver_role) {
  return record.pads.block_count * record.gate->get_slot_indexes(record.get_side(receiver_role)).size();
}

// The sizes of the chunks and of the guard chunks, with 0 for those that the lattice exchange does not fill.
std::array<std::vector<size_t>, 2> list_triple_chunk_sizes(const PairBundleLayout& layout, Role role) {
  const std::array all_sizes{&layout.chunk_byte_counts[role], &layout.guard_chunk_byte_counts[role]};
  std::array sizes{std::vector<size_t>(all_sizes[0]->size()), std::vector<size_t>(all_sizes[1]->size())};
  const auto add_material = [&](const Material& material, size_t store_index) {
    if (material.bytes_per_block[role] > 0) {
      std::copy_n(all_sizes[store_index]->data() + material.first_chunk_index,
                  ring::divide_rounding_up(material.block_count, material.blocks_per_chunk),
                  sizes[store_index].data() + material.first_chunk_index);
    }
  };
  for (const OpeningRecord& opening : layout.openings) {
    add_material(opening.mask, 0);
  }
  for (const ProductRecord& product : layout.products) {
    add_material(product.share, 0);
    add_material(product.guard_bits.value_or(Material()), 0);
  }
  for (const MatrixRecord& matrix : layout.matrices) {
    for (const Material& material : {matrix.masks[kLeftMask], matrix.masks[kRightMask], matrix.product.share}) {
      add_material(material, 0);
    }
  }
  for (const GuardRecord& guard : layout.guards) {
    add_material(guard.guard_bits, 1);
  }
  return sizes;
}

// Packs `values`, which start at the material's block `first_block_index`. The last block is padded with zeros.
template <ring::RingWord Word>
void pack_values(std::span<const Word> values, unsigned bit_count, DraftChunks& chunks, const Material& material,
                 size_t first_block_index) {
  const ring::Range blocks{first_block_index, first_block_index + count_blocks(values.size())};
  TWINFER_CHECK(values.size() % ring::kBlockElementCount == 0 || blocks.end == material.block_count);
  visit_pieces(blocks, [&](ring::Range piece, ring::Range relative_piece) {
    BasicPieceWords<Word> words;
    const std::span<Word> padded = words.get_blocks(piece);
    const std::span<const Word> rest = values.subspan(get_block_elements(relative_piece).begin);
    std::fill(std::copy_n(rest.begin(), std::min(rest.size(), padded.size()), padded.begin()), padded.end(), 0);
    ring::pack_bits(padded, bit_count, chunks.get_piece(material, piece));
    chunks.add_piece(material, piece);
  });
}

size_t get_block_index(size_t element_index) {
  TWINFER_CHECK(element_index % ring::kBlockElementCount == 0);
  return element_index / ring::kBlockElementCount;
}

}  // namespace

size_t PairBundleLayout::count_ot_blocks(Role receiver_role) const {
  size_t count = 0;
  for (const PadRecord& record : gates) {
    count += count_record_ot_blocks(record, receiver_role);
  }
  for (const GuardRecord& guard : guards) {
    count += count_record_ot_blocks(guard.ots, receiver_role);
  }
  for (const TripleRecord& triple : triples) {
    count += count_record_ot_blocks(triple.ots, receiver_role);
  }
  return count;
}

size_t PairBundleLayout::count_triple_bytes(Role role) const {
  size_t byte_count = 0;
  for (const std::vector<size_t>& byte_counts : list_triple_chunk_sizes(*this, role)) {
    byte_count = std::reduce(byte_counts.begin(), byte_counts.end(), byte_count);
  }
  return byte_count;
}

struct BundleDraft::State {
  // One thread stores about this many consecutive OT blocks.
  static constexpr size_t kBlocksPerGroup = 512;

  // The OT blocks of one record and direction, in the order of the record's blocks and then of its slots.
  struct OtRange {
    ring::Range indexes;
    std::vector<const OtSlot*> slots;
    Material pads;
    DraftChunks* chunks = nullptr;
  };

  struct Direction {
    std::vector<OtRange> ranges;
    // For each kBlocksPerGroup OT blocks: the range of the first. The LPN code evicts these tables from the cache
    // between two blocks, so each further step of a search would be a cache miss.
    std::vector<uint32_t> range_indexes;
    std::vector<uint8_t> is_stored;
  };

  struct Guard {
    Buffer gate_state;
    std::vector<uint8_t> next_round_indexes;  // Per block.
  };

  State(std::shared_ptr<const PairBundleLayout> bundle_layout, Role own_role)
      : layout(std::move(bundle_layout)),
        role(own_role),
        chunks(role, layout->chunk_byte_counts[role].size()),
        guard_chunks(role, layout->guard_chunk_byte_counts[role].size()) {
    const std::array<std::vector<size_t>, 2> byte_counts = list_triple_chunk_sizes(*layout, role);
    chunks.allocate_chunks(byte_counts[0]);
    guard_chunks.allocate_chunks(byte_counts[1]);
    for (const OpeningRecord& opening : layout->openings) {
      missing_block_count += opening.mask.block_count;
    }
    for (const ProductRecord& product : layout->products) {
      missing_block_count += product.share.block_count;
    }
    for (const MatrixRecord& matrix : layout->matrices) {
      missing_block_count +=
          matrix.masks[kLeftMask].block_count + matrix.masks[kRightMask].block_count + matrix.product.share.block_count;
    }
  }

  void allocate_pads() {
    TWINFER_CHECK(!std::exchange(has_allocated_pads, true));
    chunks.allocate_chunks(layout->chunk_byte_counts[role]);
    guard_chunks.allocate_chunks(layout->guard_chunk_byte_counts[role]);
    for (const PadRecord& record : layout->gates) {
      add_ot_ranges(record, chunks);
    }
    for (const GuardRecord& guard : layout->guards) {
      add_ot_ranges(guard.ots, guard_chunks);
      const Side side = guard.ots.get_side(role);
      const size_t block_count = guard.ots.pads.block_count;
      guards.push_back({Buffer(block_count * guard.ots.gate->get_state_bytes_per_block(side)),
                        std::vector<uint8_t>(block_count, side)});
      guarded_block_count += block_count;
    }
    for (const TripleRecord& triple : layout->triples) {
      add_ot_ranges(triple.ots, guard_chunks);
      triples.emplace_back(triple, role, chunks, guard_chunks);
    }
  }

  void add_ot_ranges(const PadRecord& record, DraftChunks& store) {
    for (const Role receiver_role : kRoles) {
      Direction& direction = directions[receiver_role];
      const size_t first_index = direction.is_stored.size();
      const size_t end_index = first_index + count_record_ot_blocks(record, receiver_role);
      direction.is_stored.resize(end_index);
      direction.range_indexes.resize(ring::divide_rounding_up(end_index, kBlocksPerGroup), direction.ranges.size());
      OtRange& range = direction.ranges.emplace_back(OtRange{{first_index, end_index}, {}, record.pads, &store});
      for (const size_t slot_index : record.gate->get_slot_indexes(record.get_side(receiver_role))) {
        range.slots.push_back(&record.gate->get_slots(record.get_side(role))[slot_index]);
      }
    }
  }

  struct OtLocation {
    const OtSlot& slot;
    MutableBytes planes;
    ring::ChecksumBalance& balance;
  };

  OtLocation locate_ot_block(Role receiver_role, size_t ot_block_index) const {
    const Direction& direction = directions[receiver_role];
    TWINFER_CHECK(ot_block_index < direction.is_stored.size());
    const OtRange* range = &direction.ranges[direction.range_indexes[ot_block_index / kBlocksPerGroup]];
    while (range->indexes.end <= ot_block_index) {
      ++range;
    }
    const size_t index = ot_block_index - range->indexes.begin;
    const size_t block_index = index / range->slots.size();
    return {*range->slots[index % range->slots.size()],
            range->chunks->get_piece(range->pads, {block_index, block_index + 1}),
            range->chunks->get_balance(range->pads, block_index, ot_block_index / kBlocksPerGroup)};
  }

  // Calls `store(slot, planes)` for the location of an OT block. It returns the checksum of what it has written.
  template <typename Store>
  void store_ot_block(Role receiver_role, size_t ot_block_index, const Store& store) {
    const auto [slot, planes, balance] = locate_ot_block(receiver_role, ot_block_index);
    TWINFER_CHECK(!std::exchange(directions[receiver_role].is_stored[ot_block_index], 1));
    balance.add_checksum(store(slot, planes));
  }

  template <ring::RingWord Word>
  void store_mask(size_t opening_index, size_t first_element_index, std::span<const Word> mask) {
    const OpeningRecord& opening = layout->openings[opening_index];
    pack_values(mask, opening.ring_bits, chunks, opening.mask, get_block_index(first_element_index));
    missing_block_count -= count_blocks(mask.size());
  }

  template <ring::RingWord Word>
  void store_product(uint32_t weight_layer, size_t first_element_index, std::span<const Word> share,
                     std::span<const uint32_t> guard_bits) {
    TWINFER_CHECK(share.size() == guard_bits.size());
    const ProductRecord& product = layout->get_product(weight_layer);
    TWINFER_CHECK(!product.sum_layer);
    pack_values(share, product.ring_bits, chunks, product.share, get_block_index(first_element_index));
    if (product.guard_bits) {
      pack_values(guard_bits, 1, chunks, *product.guard_bits, get_block_index(first_element_index));
    }
    for (const GuardRecord& guard :
         std::span(std::ranges::lower_bound(layout->guards, weight_layer, {}, &GuardRecord::weight_layer),
                   std::ranges::upper_bound(layout->guards, weight_layer, {}, &GuardRecord::weight_layer))) {
      const ring::Range elements =
          get_block_elements({guard.first_block_index, guard.first_block_index + guard.guard_bits.block_count});
      const size_t begin = std::max(elements.begin, first_element_index);
      const size_t end = std::min(elements.end, first_element_index + guard_bits.size());
      if (begin < end) {
        pack_values(guard_bits.subspan(begin - first_element_index, end - begin), 1, guard_chunks, guard.guard_bits,
                    get_block_index(begin - elements.begin));
      }
    }
    missing_block_count -= count_blocks(share.size());
  }

  // `halves` is a gate's output in the product's ring.
  void add_to_product(const ProductRecord& product, size_t first_block_index, std::span<const uint32_t> halves) {
    const size_t half_count = count_halves(product.ring_bits);
    visit_word_type(32 * half_count, [&]<typename Word>(Word) {
      const ring::Range blocks{first_block_index, first_block_index + count_blocks(halves.size()) / half_count};
      visit_pieces(blocks, [&](ring::Range piece, ring::Range relative_piece) {
        std::array<BasicPieceWords<Word>, 2> words;
        const std::span<Word> share = words[0].get_blocks(piece);
        const std::span<Word> addend = words[1].get_blocks(piece);
        join_halves(select_units(halves, relative_piece, half_count * ring::kBlockElementCount), addend);
        ring::unpack_bits(chunks.get_piece(product.share, piece), product.ring_bits, share);
        chunks.subtract_piece(product.share, piece);
        ring::multiply_add(addend, 1, share);
        ring::pack_bits(share, product.ring_bits, chunks.get_piece(product.share, piece));
        chunks.add_piece(product.share, piece);
      });
    });
  }

  std::shared_ptr<const PairBundleLayout> layout;
  Role role;
  DraftChunks chunks;
  DraftChunks guard_chunks;
  ring::ChecksumBalance state_checksum;  // Of the guard gates' states.
  ByRole<Direction> directions;          // By receiver.
  std::vector<Guard> guards;
  bool has_allocated_pads = false;
  std::deque<TripleDraft> triples;
  std::atomic<size_t> missing_block_count = 0;  // Of the masks and products.
  std::atomic<bool> has_checked_pads = false;
  std::atomic<size_t> guarded_block_count = 0;
};

BundleDraft::BundleDraft(std::shared_ptr<const PairBundleLayout> layout, Role role, Pads pads)
    : state_(std::make_unique<State>(std::move(layout), role)) {
  if (pads == Pads::kAllocated) {
    allocate_pads();
  }
}

BundleDraft::BundleDraft(BundleDraft&&) noexcept = default;
BundleDraft::~BundleDraft() = default;

const PairBundleLayout& BundleDraft::get_layout() const { return *state_->layout; }
Role BundleDraft::get_role() const { return state_->role; }

void BundleDraft::allocate_pads() { state_->allocate_pads(); }

size_t BundleDraft::get_pad_word_count(Role receiver_role, size_t ot_block_index) const {
  return state_->locate_ot_block(receiver_role, ot_block_index).slot.get_pad_word_count();
}

size_t BundleDraft::prefetch_ot_block(Role receiver_role, size_t ot_block_index) const {
  const auto [slot, planes, balance] = state_->locate_ot_block(receiver_role, ot_block_index);
  slot.prefetch_planes(receiver_role == get_role(), planes);
  return slot.get_pad_word_count();
}

void BundleDraft::store_sender_pads(size_t ot_block_index, OtBlockPads pads_0, OtBlockPads pads_1) {
  state_->store_ot_block(get_other_role(get_role()), ot_block_index, [&](const OtSlot& slot, MutableBytes planes) {
    return slot.store_sender_pads(pads_0, pads_1, planes);
  });
}

void BundleDraft::store_receiver_pads(size_t ot_block_index, OtBlockWords choices, OtBlockPads pads) {
  state_->store_ot_block(get_role(), ot_block_index, [&](const OtSlot& slot, MutableBytes planes) {
    return slot.store_receiver_pads(choices, pads, planes);
  });
}

void BundleDraft::accept_pads() {
  TWINFER_CHECK(state_->has_allocated_pads);
  for (const State::Direction& direction : state_->directions) {
    TWINFER_CHECK(std::ranges::count(direction.is_stored, 0) == 0);
  }
  state_->has_checked_pads = true;
}

void BundleDraft::store_mask(size_t opening_index, size_t first_element_index, std::span<const uint32_t> mask) {
  state_->store_mask(opening_index, first_element_index, mask);
}

void BundleDraft::store_wide_mask(size_t opening_index, size_t first_element_index, std::span<const uint64_t> mask) {
  state_->store_mask(opening_index, first_element_index, mask);
}

void BundleDraft::store_product(uint32_t weight_layer, size_t first_element_index, std::span<const uint32_t> share,
                                std::span<const uint32_t> guard_bits) {
  state_->store_product(weight_layer, first_element_index, share, guard_bits);
}

void BundleDraft::store_wide_product(uint32_t weight_layer, size_t first_element_index, std::span<const uint64_t> share,
                                     std::span<const uint32_t> guard_bits) {
  state_->store_product(weight_layer, first_element_index, share, guard_bits);
}

void BundleDraft::store_matrix_mask(size_t matrix_index, TriplePart part, size_t first_element_index,
                                    std::span<const uint64_t> mask) {
  const MatrixRecord& matrix = get_layout().matrices[matrix_index];
  pack_values(mask, matrix.layout.ring_bits, state_->chunks, matrix.masks[part], get_block_index(first_element_index));
  state_->missing_block_count -= count_blocks(mask.size());
}

void BundleDraft::run_guard_round(size_t guard_index, size_t round_index, ring::Range blocks, Bytes received,
                                  MutableBytes message) {
  TWINFER_CHECK(state_->has_checked_pads);
  TWINFER_CHECK(state_->missing_block_count == 0);
  const GuardRecord& record = get_layout().guards[guard_index];
  const OtGate& gate = *record.ots.gate;
  const Side side = record.ots.get_side(get_role());
  if (!gate.has_round(side, round_index)) {
    return;
  }
  State::Guard& guard = state_->guards[guard_index];
  // Two messages under one pad would reveal a difference of guard bits.
  for (uint8_t& next_round_index : select_units(std::span(guard.next_round_indexes), blocks, 1)) {
    TWINFER_CHECK(std::exchange(next_round_index, round_index + 2) == round_index);
  }
  DraftChunks& guard_chunks = state_->guard_chunks;
  visit_pieces(blocks, [&](ring::Range piece, ring::Range relative_piece) {
    PieceWords guard_bits;
    PieceHalves product;
    OtGateTile tile = gate.select_tile(side, round_index, piece, relative_piece, guard.gate_state, received, message);
    tile.pads = guard_chunks.get_piece(record.ots.pads, piece);
    if (round_index == side) {
      ring::unpack_bits(guard_chunks.get_piece(record.guard_bits, piece), 1, guard_bits.get_blocks(piece));
      guard_chunks.subtract_piece(record.guard_bits, piece);
      guard_chunks.consume_piece(record.guard_bits, piece);
      tile.input = guard_bits.get_blocks(piece);
    }
    if (round_index == gate.get_last_round_index(side)) {
      tile.output = product.get_blocks(piece, gate.count_output_halves());
    }
    state_->state_checksum.update_state(tile.state, round_index == side, !tile.output.empty(),
                                        [&] { gate.evaluate_round(side, round_index, tile); });
    if (!tile.output.empty()) {
      guard_chunks.subtract_piece(record.ots.pads, piece);
      guard_chunks.consume_piece(record.ots.pads, piece);
      state_->add_to_product(get_layout().get_product(record.weight_layer), record.first_block_index + piece.begin,
                             tile.output);
      state_->guarded_block_count -= piece.get_size();
    }
  });
}

void BundleDraft::run_triple_round(size_t triple_index, size_t round_index, size_t unit_index, Bytes received,
                                   MutableBytes message) {
  TWINFER_CHECK(state_->has_checked_pads);
  state_->triples[triple_index].run_round(round_index, unit_index, received, message);
}

std::shared_ptr<ChunkChecksums> BundleDraft::collect_checksums() const {
  const bool is_intact = state_->state_checksum.get_balance() == 0 &&
                         std::ranges::all_of(state_->guard_chunks.list_checksums(), std::logical_not());
  return is_intact ? std::make_shared<ChunkChecksums>(state_->chunks.list_checksums()) : nullptr;
}

std::vector<Bytes> BundleDraft::list_guard_chunks() const {
  std::vector<Bytes> chunks;
  std::ranges::copy_if(state_->guard_chunks.get_chunks(), std::back_inserter(chunks), &Buffer::size);
  return chunks;
}

std::vector<Bytes> BundleDraft::list_guard_states() const {
  std::vector<Bytes> states;
  std::ranges::transform(state_->guards, std::back_inserter(states), &State::Guard::gate_state);
  return states;
}

std::vector<Buffer> BundleDraft::release_chunks() && {
  const std::unique_ptr<State> state = std::move(state_);
  TWINFER_CHECK(state->has_checked_pads);
  TWINFER_CHECK(state->missing_block_count == 0);
  TWINFER_CHECK(state->guarded_block_count == 0);
  TWINFER_CHECK(std::ranges::all_of(state->triples, &TripleDraft::is_complete));
  return std::move(state->chunks).release_chunks();
}

}  // namespace twinfer::protocol
