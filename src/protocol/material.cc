#include "protocol/material.h"

#include <bit>

#include "base/check.h"
#include "ring/elementwise.h"

namespace twinfer::protocol {

Material append_material(ByRole<std::vector<size_t>>& chunk_byte_counts, size_t block_count,
                         ByRole<size_t> bytes_per_block) {
  const size_t block_bytes = std::ranges::max(bytes_per_block);
  TWINFER_CHECK(block_bytes > 0 && block_bytes <= kMaxChunkBytes);
  const size_t fitting_block_count = kMaxChunkBytes / block_bytes;
  const size_t piece_block_count = std::min(std::bit_floor(fitting_block_count), kMaxPieceBlockCount);
  const Material material{chunk_byte_counts[kRole1].size(), fitting_block_count / piece_block_count * piece_block_count,
                          block_count, bytes_per_block};
  for (const Role role : kRoles) {
    TWINFER_CHECK(chunk_byte_counts[role].size() == (bytes_per_block[role] == 0 ? 0 : material.first_chunk_index));
    for (size_t begin = 0; begin < block_count && bytes_per_block[role] > 0; begin += material.blocks_per_chunk) {
      chunk_byte_counts[role].push_back(std::min(material.blocks_per_chunk, block_count - begin) *
                                        bytes_per_block[role]);
    }
  }
  return material;
}

void ChunkChecksums::add_chunks(std::span<const Buffer> chunks) {
  for (const Buffer& chunk : chunks.subspan(checksums_.size())) {
    checksums_.push_back(ring::compute_array_checksum(chunk));
  }
}

void ChunkChecksums::check_chunk(size_t chunk_index, const Buffer& chunk) {
  if (ring::compute_array_checksum(chunk) != checksums_.at(chunk_index)) {
    has_mismatch_ = true;
  }
}

MutableBytes ChunkStore::get_piece(const Material& material, ring::Range piece) {
  const size_t bytes_per_block = material.bytes_per_block[role_];
  if (bytes_per_block == 0) {
    return {};
  }
  TWINFER_CHECK(piece.begin < piece.end && piece.end <= material.block_count);
  const MutableBytes chunk = chunks_[material.get_chunk_index(piece.begin)];
  const size_t byte_offset = piece.begin % material.blocks_per_chunk * bytes_per_block;
  const size_t byte_count = piece.get_size() * bytes_per_block;
  TWINFER_CHECK(byte_offset + byte_count <= chunk.size());
  return chunk.subspan(byte_offset, byte_count);
}

void ChunkStore::consume_piece(const Material& material, ring::Range piece) {
  const size_t byte_count = get_piece(material, piece).size();
  if (byte_count == 0) {
    return;
  }
  const size_t chunk_index = material.get_chunk_index(piece.begin);
  const size_t chunk_byte_count = chunks_[chunk_index].size();
  if ((consumed_byte_counts_[chunk_index] += byte_count) == chunk_byte_count) {
    if (checksums_ != nullptr) {
      checksums_->check_chunk(chunk_index, chunks_[chunk_index]);
    }
    chunks_[chunk_index] = {};
  }
}

}  // namespace twinfer::protocol
