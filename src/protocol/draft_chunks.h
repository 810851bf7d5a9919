// The chunks of a bundle half while it is generated. Their checksums follow each write, so that a complete bundle needs
// no pass over its memory.
#pragma once

#include <array>
#include <vector>

#include "protocol/material.h"
#include "ring/checksum_balance.h"

namespace twinfer::protocol {

// Thread-safe for different blocks.
class DraftChunks : public ChunkStore {
 public:
  DraftChunks(Role role, size_t chunk_count)
      : ChunkStore(role, std::vector<Buffer>(chunk_count)), balances_(chunk_count + 1) {}

  // Allocates the chunks that are empty. Requires that none is wiped yet. Other chunks may be in use.
  void allocate_chunks(std::span<const size_t> byte_counts);

  // A piece is added after its write, and subtracted after its last read or before it is overwritten.
  void add_piece(const Material& material, ring::Range piece) {
    get_balance(material, piece.begin, 0).add_values(get_piece(material, piece));
  }
  void subtract_piece(const Material& material, ring::Range piece) {
    get_balance(material, piece.begin, 0).subtract_values(get_piece(material, piece));
  }
  // Of the chunk of a block. Threads that pass different values of `stripe_index` mostly share no cache line.
  ring::ChecksumBalance& get_balance(const Material& material, size_t block_index, size_t stripe_index) {
    // A role without chunks of `material` has only empty pieces.
    const size_t chunk_index = std::min(material.get_chunk_index(block_index), chunks_.size());
    return balances_[chunk_index][stripe_index % kStripeCount];
  }

  // By chunk: what was added, less what was subtracted.
  std::vector<uint64_t> list_checksums() const;

 private:
  static constexpr size_t kStripeCount = 4;
  struct alignas(64) Stripe : ring::ChecksumBalance {};

  std::vector<std::array<Stripe, kStripeCount>> balances_;
};

}  // namespace twinfer::protocol
