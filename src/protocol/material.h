// The correlated randomness of one bundle half, in chunks that are wiped after their last use.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "protocol/role.h"
#include "ring/range.h"

namespace twinfer::protocol {

inline constexpr size_t kMaxChunkBytes = size_t{1} << 20;

// The most blocks that a step handles at once, so that its temporary values stay in the cache.
inline constexpr size_t kMaxPieceBlockCount = 16;

// Calls `visit(piece, relative_piece)` for the pieces of `blocks`. `relative_piece` counts from `blocks.begin`. Pieces
// end at multiples of `piece_block_count`, which divides kMaxPieceBlockCount.
template <typename Visitor>
void visit_pieces(ring::Range blocks, const Visitor& visit, size_t piece_block_count = kMaxPieceBlockCount) {
  for (size_t begin = blocks.begin; begin < blocks.end;) {
    const size_t end = std::min(blocks.end, (begin / piece_block_count + 1) * piece_block_count);
    visit(ring::Range{begin, end}, ring::Range{begin - blocks.begin, end - blocks.begin});
    begin = end;
  }
}

// The location of one step's `block_count` blocks, in consecutive chunks of `blocks_per_chunk` blocks. The last chunk
// may have fewer. No piece spans two chunks.
struct Material {
  size_t first_chunk_index = 0;
  size_t blocks_per_chunk = 0;
  size_t block_count = 0;
  ByRole<size_t> bytes_per_block{};  // 0 for a role that has no chunks.

  size_t get_chunk_index(size_t block_index) const { return first_chunk_index + block_index / blocks_per_chunk; }
  size_t get_piece_block_count() const { return std::min(blocks_per_chunk, kMaxPieceBlockCount); }
};

// Appends the material's chunks to `chunk_byte_counts`.
Material append_material(ByRole<std::vector<size_t>>& chunk_byte_counts, size_t block_count,
                         ByRole<size_t> bytes_per_block);

// Finds a bit that flips between a chunk's write or arrival and its last use.
class ChunkChecksums {
 public:
  explicit ChunkChecksums(std::vector<uint64_t> checksums = {}) : checksums_(std::move(checksums)) {}

  // Computes the checksums of those of `chunks` that have none yet.
  void add_chunks(std::span<const Buffer> chunks);
  // Thread-safe.
  void check_chunk(size_t chunk_index, const Buffer& chunk);
  bool has_mismatch() const { return has_mismatch_; }
  uint64_t get_last_checksum() const { return checksums_.back(); }

 private:
  std::vector<uint64_t> checksums_;
  std::atomic<bool> has_mismatch_ = false;
};

// Thread-safe for different blocks.
class ChunkStore {
 public:
  // With `checksums`, each chunk is checked before it is wiped.
  ChunkStore(Role role, std::vector<Buffer> chunks, std::shared_ptr<ChunkChecksums> checksums = nullptr)
      : chunks_(std::move(chunks)),
        role_(role),
        consumed_byte_counts_(chunks_.size()),
        checksums_(std::move(checksums)) {}

  // Empty if the role has no chunks. Requires that the piece's chunk is not wiped.
  MutableBytes get_piece(const Material& material, ring::Range piece);
  // Declares the last use of `piece`. A chunk is wiped after the last use of all its pieces.
  void consume_piece(const Material& material, ring::Range piece);

  std::span<const Buffer> get_chunks() const { return chunks_; }
  std::vector<Buffer> release_chunks() && { return std::move(chunks_); }

 protected:
  std::vector<Buffer> chunks_;

 private:
  Role role_;
  std::vector<std::atomic<size_t>> consumed_byte_counts_;
  std::shared_ptr<ChunkChecksums> checksums_;
};

}  // namespace twinfer::protocol
