// What a bundle holds if the pair generates it without a dealer, and the functions that fill one party's half.
//
//   Per opening:      the share A_i of the input mask.
//   Per convolution:  the share C_i of C = (B_0 - B_1) * (A_1 - A_0), which is symmetric in the parties.
//   Per Product:      the masks of both factors, and a share of their product (triples/triple_exchange.h).
//   Per gate:         the pads and choice bits of random OTs (ot_gates/ot_gate.h).
//
// The triple generator returns each C_i with a guard bit m_i, such that C = C_0 + C_1 + m_0 m_1. If a product's only
// use is a gate that shifts, that gate takes m_i as one more low bit. All products of one gate are generated as one
// sum. Otherwise one OT per element shares m_0 m_1. Those guard bits and OTs are in chunks of their own, which no scan
// sees.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "protocol/material.h"
#include "protocol/ot_gates/ot_gate.h"
#include "protocol/triples/matrix_layout.h"
#include "protocol/triples/triple_exchange.h"
#include "ring/shape.h"

namespace twinfer::protocol {

// The OTs of one gate on one tensor. The gate's side 0 has `first_role`.
struct PadRecord {
  std::shared_ptr<const OtGate> gate;
  Role first_role{};
  Material pads;

  Side get_side(Role role) const { return role == first_role ? 0 : 1; }
  ByRole<size_t> get_message_bytes_per_block(size_t round_index) const {
    return {gate->get_message_bytes_per_block(get_side(kRole0), round_index),
            gate->get_message_bytes_per_block(get_side(kRole1), round_index)};
  }
};

// A convolution that reads an opening as its input channels from `first_input_channel` on.
struct OpeningUse {
  uint32_t weight_layer = 0;
  uint32_t first_input_channel = 0;
};

// A tensor that is opened once for all its convolutions, including those of concatenations that contain it.
struct OpeningRecord {
  ring::Shape shape;
  unsigned ring_bits = 0;        // At least the ring of every use.
  std::vector<OpeningUse> uses;  // A concatenation that contains the tensor twice has two.
  Material mask;                 // A_i.
};

// The removal of the guard bits of consecutive blocks of one product. Both materials are in the guard chunks.
struct GuardRecord {
  uint32_t weight_layer = 0;
  size_t first_block_index = 0;
  Material guard_bits;
  PadRecord ots;
};

// One convolution. The uses with its weight layer cover each of its input channels exactly once.
struct ProductRecord {
  ring::ConvolutionShape shape;
  unsigned ring_bits = 0;
  // The later weight layer whose `share` includes this product. This record then has no material.
  std::optional<uint32_t> sum_layer;
  Material share;                      // C_i.
  std::optional<Material> guard_bits;  // Only if a gate takes them.
};

// The triple of one matrix Product. Its C has the form of a convolution's, and guard bits.
struct MatrixRecord {
  MatrixLayout layout;
  std::array<Material, 2> masks;  // By TriplePart.
  ProductRecord product;
};

// In place of a weight layer, this plus an index of PairBundleLayout::matrices selects that record's product.
inline constexpr uint32_t kFirstMatrixIndex = model::kMaxNodeCount;

// The triple of any other Product.
struct TripleRecord {
  std::shared_ptr<const TripleExchange> exchange;
  unsigned ring_bits = 0;
  PadRecord ots;  // In the guard chunks.
  std::array<Material, kTriplePartCount> parts;
};

// Immutable. Both parties derive the same layout from the program.
struct PairBundleLayout {
  std::vector<OpeningRecord> openings;
  std::vector<ProductRecord> products;  // Indexed by weight layer.
  std::vector<PadRecord> gates;
  std::vector<MatrixRecord> matrices;
  std::vector<TripleRecord> triples;
  std::vector<GuardRecord> guards;  // In the order of the weight layers and their blocks.
  ByRole<std::vector<size_t>> chunk_byte_counts;
  ByRole<std::vector<size_t>> guard_chunk_byte_counts;

  const ProductRecord& get_product(uint32_t weight_layer) const {
    return weight_layer < kFirstMatrixIndex ? products[weight_layer]
                                            : matrices[weight_layer - kFirstMatrixIndex].product;
  }
  // The number of OT blocks whose receiver has `receiver_role`, including those of `guards` and `triples`.
  size_t count_ot_blocks(Role receiver_role) const;
  // What the draft of `role` holds before it has pads.
  size_t count_triple_bytes(Role role) const;
};

// One party's half while it is generated. Calls for different blocks may run concurrently. Move-only, and wiped at
// destruction.
class BundleDraft {
 public:
  enum class Pads { kAllocated, kDeferred };

  // Allocates the chunks and the guard chunks of `role`.
  BundleDraft(std::shared_ptr<const PairBundleLayout> layout, Role role, Pads pads = Pads::kAllocated);
  BundleDraft(BundleDraft&&) noexcept;
  ~BundleDraft();

  const PairBundleLayout& get_layout() const;
  Role get_role() const;

  // With Pads::kDeferred, it precedes every call but store_mask() and store_product(), once.
  void allocate_pads();
  // The 32-bit words that a gate takes from each pad of an OT block.
  size_t get_pad_word_count(Role receiver_role, size_t ot_block_index) const;
  // Returns the same, and loads the block's destination into the cache while the caller computes its pads.
  size_t prefetch_ot_block(Role receiver_role, size_t ot_block_index) const;
  // Each takes every `ot_block_index` below count_ot_blocks() of its direction exactly once. The receiver's pad equals
  // pads_0 or pads_1, as bit 0 of its word in `choices` selects.
  void store_sender_pads(size_t ot_block_index, OtBlockPads pads_0, OtBlockPads pads_1);
  void store_receiver_pads(size_t ot_block_index, OtBlockWords choices, OtBlockPads pads);
  // Declares that all OTs are stored and have passed their checks. Until then nothing reads them.
  void accept_pads();

  // Both take the elements of a channels-last tensor from `first_element_index` on, which is a multiple of
  // ring::kBlockElementCount. The elements end at such a multiple or at the tensor's end. Bits above the record's ring
  // are ignored. Bit 0 of each word in `guard_bits` is m_i.
  void store_mask(size_t opening_index, size_t first_element_index, std::span<const uint32_t> mask);
  void store_product(uint32_t weight_layer, size_t first_element_index, std::span<const uint32_t> share,
                     std::span<const uint32_t> guard_bits);
  // The same, also for rings of more than 32 bits.
  void store_wide_mask(size_t opening_index, size_t first_element_index, std::span<const uint64_t> mask);
  void store_wide_product(uint32_t weight_layer, size_t first_element_index, std::span<const uint64_t> share,
                          std::span<const uint32_t> guard_bits);

  void store_matrix_mask(size_t matrix_index, TriplePart part, size_t first_element_index,
                         std::span<const uint64_t> mask);

  // One round of a guard record's gate, on `blocks` of that record. Requires that every block is stored. A party's
  // last round adds its share of m_0 m_1 to C_i, and wipes the OTs. Aborts if a round runs twice.
  void run_guard_round(size_t guard_index, size_t round_index, ring::Range blocks, Bytes received,
                       MutableBytes message);

  // See TripleDraft::run_round(). Requires accept_pads().
  void run_triple_round(size_t triple_index, size_t round_index, size_t unit_index, Bytes received,
                        MutableBytes message);

  // BundleHalf::checksums, of the values as they were stored. Null if a guard chunk or a guard gate's state had changed
  // in memory at its last use. Requires what release_chunks() does.
  std::shared_ptr<ChunkChecksums> collect_checksums() const;
  // The guard chunks that are not wiped yet, and the guard gates' states. For tests that inject memory faults.
  std::vector<Bytes> list_guard_chunks() const;
  std::vector<Bytes> list_guard_states() const;
  // BundleHalf::chunks. Requires that every block is stored, that every guard bit is removed, and that every triple is
  // complete.
  std::vector<Buffer> release_chunks() &&;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace twinfer::protocol
